"""Identification of daemons by their process id files."""

import subprocess

from nearcube.cluster.processes import find_daemons, stop_daemons


def test_process_that_reuses_a_daemons_id_is_never_signalled(tmp_path):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, start_new_session=True) as unrelated:
        (tmp_path / "node0.node.pid").write_text(str(unrelated.pid))
        (daemon,) = find_daemons(tmp_path)
        assert daemon.find_pid() is None
        stop_daemons([daemon])
    assert unrelated.returncode == 0
