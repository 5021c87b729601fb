"""Progress display for terminals, notebooks and log files."""

import importlib
import os
import sys
import time
from typing import Any

from nearcube.spec.results import JobStatus

_BAR_WIDTH = 20
_LOG_INTERVAL = 10.0  # Seconds between lines when stderr is not a terminal.
_REDRAW_INTERVAL = 0.1


def format_bytes(byte_count: float) -> str:
    """Format `byte_count` with a decimal unit."""
    exponent = min((len(str(int(byte_count))) - 1) // 3, 4)
    return f"{byte_count / 1000**exponent:.{min(exponent, 1)}f} {('B', 'kB', 'MB', 'GB', 'TB')[exponent]}"


def format_duration(seconds: float) -> str:
    """Format `seconds` in seconds, minutes or hours."""
    if seconds < 100:
        return f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 6000 else f"{seconds / 3600:.1f} h"


def describe_progress(status: JobStatus) -> str:
    """Describe in one line how far a job is and what it waits for."""
    if status.state == "planning":
        return "planning"
    if status.kind == "export":
        return f"export {status.state}"
    cells, progress = status.cells, status.progress
    parts = {
        f"{cells.done:,}/{cells.total:,} cells done": True,
        f"{cells.failed:,} failed": cells.failed,
        f"archive {progress.archive_state}": cells.pending and progress.archive_state != "ok",
        f"{progress.cells_waiting:,} waiting for {progress.scenes_pending:,} scenes": progress.cells_waiting,
        f"{progress.cells_running:,} running": progress.cells_running,
        f"{format_bytes(progress.bytes_fetched)} fetched": progress.bytes_fetched,
    }
    return ", ".join(text for text, is_shown in parts.items() if is_shown)


class ProgressLine:
    """A bar and a text, redrawn in place in a terminal or a notebook, and logged to stderr elsewhere."""

    def __init__(self, enabled: bool = True) -> None:
        self._enabled = enabled
        self._is_notebook = "ipykernel" in sys.modules
        self._is_terminal = not self._is_notebook and sys.stderr.isatty()
        self._display_handle: Any = None
        self._line = self._drawn_line = ""
        self._next_draw_time = 0.0

    def update(self, completed: float, total: float, text: str) -> None:
        """Show that `completed` of `total` units of work are finished."""
        bar = ("#" * int(_BAR_WIDTH * completed / (total or 1))).ljust(_BAR_WIDTH, "-")
        self._line = f"[{bar}] {text}"
        if time.monotonic() >= self._next_draw_time:
            self._draw_line()

    def close(self) -> None:
        """Show the last update and end the line."""
        self._draw_line()
        if self._is_terminal and self._drawn_line:
            print(file=sys.stderr)

    def _draw_line(self) -> None:
        if not self._enabled or self._line == self._drawn_line:
            return
        line = self._drawn_line = self._line
        is_interactive = self._is_notebook or self._is_terminal
        self._next_draw_time = time.monotonic() + (_REDRAW_INTERVAL if is_interactive else _LOG_INTERVAL)
        if self._display_handle:
            self._display_handle.update({"text/plain": line}, raw=True)
        elif self._is_notebook:
            display = importlib.import_module("IPython.display").display
            self._display_handle = display({"text/plain": line}, raw=True, display_id=True)
        elif self._is_terminal:
            column_count = os.get_terminal_size(sys.stderr.fileno()).columns or 80
            print(f"\r{line[: column_count - 1]}\x1b[K", end="", file=sys.stderr, flush=True)
        else:
            print(line, file=sys.stderr, flush=True)
