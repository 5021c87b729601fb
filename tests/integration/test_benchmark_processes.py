"""The benchmarks' CPU accounting."""

import os
import sys

import pytest

from benchmarks.processes import ProcessTree
from tests.support.cluster import wait_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs a child subreaper")

DAEMON_SCRIPT = """
import os, pathlib, sys, time
if pid := os.fork():
    pathlib.Path(sys.argv[1]).write_text(str(pid))
else:
    os.setsid()
    while time.process_time() < 0.5:
        pass
"""


def test_cpu_time_includes_a_daemon_that_has_exited(tmp_path):
    pid_path = tmp_path / "pid"
    with ProcessTree([sys.executable, "-c", DAEMON_SCRIPT, pid_path], os.sched_getaffinity(0)) as tree:
        tree.wait_for_command()
        wait_until(lambda: not os.path.exists(f"/proc/{pid_path.read_text()}"))
        assert sum(tree.get_cpu_seconds().values()) >= 0.48
