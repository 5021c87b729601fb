"""Ending a daemon on a signal, or when its supervisor dies."""

import asyncio
import contextlib
import os
import signal
import sys
import threading
from collections.abc import Coroutine
from typing import Any

SUPERVISED_FLAG = "--supervised"  # Standard input is a pipe whose other end only the supervisor holds.


def _kill_group_at_end_of_input() -> None:
    while os.read(sys.stdin.fileno(), 1):
        pass
    os.killpg(os.getpgrp(), signal.SIGKILL)


def monitor_supervisor() -> None:
    """If the command line has `SUPERVISED_FLAG`, kill this process group once standard input closes."""
    if SUPERVISED_FLAG in sys.argv:
        threading.Thread(target=_kill_group_at_end_of_input, daemon=True).start()


async def run_until_signal(main: Coroutine[Any, Any, None]) -> None:
    """Run `main`, and cancel it on SIGTERM or SIGINT."""
    task = asyncio.create_task(main)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        # A repeated signal must not interrupt the cleanup that the first one started.
        asyncio.get_running_loop().add_signal_handler(
            signal_number, lambda: task.cancelling() or task.cancel()
        )
    with contextlib.suppress(asyncio.CancelledError):
        await task
