"""Entry point: assembles the commands and turns errors into exit statuses."""

import gc
import importlib
import os
import sys

import typer

from nearcube.cli.output import ExitStatus, print_progress
from nearcube.errors import InvalidRequestError, NearcubeError

# Modules of this package whose `app` holds top-level commands, with the names of those commands.
COMMAND_MODULES = {
    "build": ("plan", "submit", "prefetch", "retry", "schema"),
    "jobs": ("jobs", "status", "wait", "cells", "fetch-plan", "cancel", "delete"),
    "results": ("download", "export", "sample", "pin"),
    "demo": ("demo",),
    "maintenance": ("verify", "gc"),
}
# Modules of this package whose `app` is the command group of the same name.
GROUP_MODULES = ("cluster", "node", "catalog", "source", "store", "token", "simulator")


def create_app(command_name: str | None = None) -> typer.Typer:
    """Create the application. If `command_name` is a known command, only its module is imported."""
    app = typer.Typer(
        name="nearcube", no_args_is_help=True, pretty_exceptions_enable=False, rich_markup_mode=None
    )
    app.callback()(_handle_global_options)
    modules = {**COMMAND_MODULES, **{name: (name,) for name in GROUP_MODULES}}
    selected = [name for name, commands in modules.items() if command_name in commands]
    for name in selected or modules:
        module = importlib.import_module(f"nearcube.cli.{name}")
        app.add_typer(module.app, name=name if name in GROUP_MODULES else None)
    return app


def _print_version(requested: bool) -> None:
    if requested:
        from importlib.metadata import version

        print(version("nearcube"))
        raise typer.Exit


def _handle_global_options(
    version: bool = typer.Option(False, "--version", callback=_print_version, help="Print the version."),
) -> None:
    """Build analysis-ready cubes and predictions on the machines that store the imagery."""


def main() -> None:
    """Run the command in `sys.argv`."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # Importing NumPy starts a spinning thread per core.
    try:
        create_app(sys.argv[1] if len(sys.argv) > 1 else None)(prog_name="nearcube")
    except BrokenPipeError:
        # The reader of stdout has exited; this keeps the interpreter's final flush from failing too.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        sys.exit(ExitStatus.ERROR)
    except (NearcubeError, OSError) as error:
        print_progress(f"Error: {error}")
        sys.exit(ExitStatus.INVALID_USAGE if isinstance(error, InvalidRequestError) else ExitStatus.ERROR)
    finally:
        gc.freeze()  # The collections at interpreter exit would take a fifth of a short command's CPU time.
