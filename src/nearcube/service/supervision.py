"""Ending a daemon when its supervisor dies."""

import os
import signal
import sys
import threading

SUPERVISED_FLAG = "--supervised"  # Standard input is a pipe whose other end only the supervisor holds.


def _kill_group_at_end_of_input() -> None:
    while os.read(sys.stdin.fileno(), 1):
        pass
    os.killpg(os.getpgrp(), signal.SIGKILL)


def monitor_supervisor() -> None:
    """If the command line has `SUPERVISED_FLAG`, kill this process group once standard input closes."""
    if SUPERVISED_FLAG in sys.argv:
        threading.Thread(target=_kill_group_at_end_of_input, daemon=True).start()
