"""Assembly of the command line."""

import importlib
import subprocess
import sys

import pytest

from nearcube.cli.main import COMMAND_MODULES


@pytest.mark.parametrize("module_name", COMMAND_MODULES)
def test_command_table_matches_the_modules(module_name):
    commands = importlib.import_module(f"nearcube.cli.{module_name}").app.registered_commands
    assert {command.name for command in commands} == set(COMMAND_MODULES[module_name])


def test_command_modules_import_no_heavy_library():
    script = "import sys; from nearcube.cli.main import create_app; create_app(); print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert not {"aiohttp", "numpy", "pydantic", "rich"} & set(modules)
