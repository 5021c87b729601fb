"""Output conventions of the command line: results on stdout, progress and errors on stderr."""

import re
import sys
from collections.abc import Iterable, Sequence
from enum import IntEnum
from typing import Annotated

import msgspec
import typer

JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON value on stdout.")]

# Messages can contain other users' text, which must not reach the terminal as escape sequences.
_CONTROL_CHARACTERS = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")


class ExitStatus(IntEnum):
    """Exit status of a command."""

    SUCCESS = 0
    ERROR = 1
    INVALID_USAGE = 2
    FAILED_CELLS = 3


def print_result(value: object, as_json: bool, text: str) -> None:
    """Print `value` as JSON if `as_json` is set, and `text` otherwise."""
    if as_json:
        print_json(value)
    else:
        print_text(text)


def print_json(value: object) -> None:
    """Print `value`, which may contain records, as one line of JSON on stdout."""
    typer.echo(msgspec.json.encode(value, enc_hook=str))


def print_text(text: str) -> None:
    """Print `text` on stdout."""
    print(_CONTROL_CHARACTERS.sub("?", text), flush=True)


def print_progress(text: str) -> None:
    """Print `text` on stderr."""
    print(_CONTROL_CHARACTERS.sub("?", text), file=sys.stderr, flush=True)


def format_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """Format `rows` as left-aligned columns. None is shown as an empty field."""
    lines = [list(headers), *(["" if value is None else str(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)
