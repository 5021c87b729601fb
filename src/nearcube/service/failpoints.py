"""Named points at which a fault test can crash or pause a daemon.

Off unless NEARCUBE_FAILPOINTS names a directory. Only fault tests set it: it lets them stop a daemon at an
exact protocol step, which timing alone rarely does (journal/commit-protocol.md).

A file `<name>.kill` or `<name>.stop` in that directory arms the point `<name>`. The first process that
reaches the point deletes the file, appends "<name> <process group id>" to `triggered.log` there, and sends
SIGKILL or SIGSTOP to its own process group.
"""

import os
import signal
import time
from pathlib import Path

_DIRECTORY = os.environ.get("NEARCUBE_FAILPOINTS")
_SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP}


def check_failpoint(name: str) -> None:
    """Signal the caller's process group if the point `name` is armed."""
    if not _DIRECTORY:
        return
    for suffix, signal_number in _SIGNALS.items():
        try:
            Path(_DIRECTORY, f"{name}.{suffix}").unlink()
        except FileNotFoundError:
            continue
        with Path(_DIRECTORY, "triggered.log").open("a") as log:
            log.write(f"{name} {os.getpgrp()}\n")
        os.killpg(os.getpgrp(), signal_number)
        time.sleep(0.5)  # Another thread may receive SIGSTOP, and this one runs until that one is scheduled.
