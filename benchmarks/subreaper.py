"""Runs a command, prints its exit status, and stays the ancestor of every process that it leaves behind.

The kernel adds the CPU time of each reaped process to its parent, so the tree below this process accounts
for daemons and for children that have exited. Linux only.
"""

import contextlib
import ctypes
import os
import subprocess
import sys

PR_SET_CHILD_SUBREAPER = 36

if __name__ == "__main__":
    if ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        raise OSError("prctl(PR_SET_CHILD_SUBREAPER) failed")
    print(subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL).returncode, flush=True)
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()
    sys.stdin.read()
