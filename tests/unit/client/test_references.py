"""The reference pages list every route and command."""

import importlib
import pkgutil
from pathlib import Path

from nearcube.cli.main import COMMAND_MODULES, GROUP_MODULES
from nearcube.controller import api

DOCS_DIRECTORY = Path(__file__).parents[3] / "docs"


def test_every_public_route_is_documented():
    modules = [
        importlib.import_module(f"{api.__name__}.{item.name}") for item in pkgutil.iter_modules(api.__path__)
    ]
    routes = [f"`{method} {path}`" for module in modules for method, path, _ in getattr(module, "ROUTES", ())]
    text = (DOCS_DIRECTORY / "http-api.md").read_text()
    assert routes
    assert [route for route in routes if "/v1/" in route and route not in text] == []


def test_every_command_is_documented():
    text = (DOCS_DIRECTORY / "cli.md").read_text()
    assert [name for name in sum(COMMAND_MODULES.values(), GROUP_MODULES) if f"`{name}" not in text] == []
