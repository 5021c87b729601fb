"""`cluster up`, `down` and `status`."""

import os
import signal
import socket

import psutil

import nearcube
from tests.support.cluster import run_cli, start_cluster, wait_until


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_up_restarts_only_what_died_and_down_keeps_the_data(tmp_path):
    with start_cluster(tmp_path / "my cluster", nodes=2, catalog="etcd") as cluster:
        status, pids, client_file = cluster.get_status(), cluster.get_pids(), cluster.config_path.read_text()
        daemons = status["nodes"] + status["controllers"] + status["catalog"]
        assert {daemon["name"]: os.getpgid(daemon["pid"]) for daemon in daemons} == pids
        assert [node["state"] for node in status["nodes"]] == ["up", "up"]
        assert sorted(controller["leader"] for controller in status["controllers"]) == [False, True]
        cluster.run_cli("token", "create", "ada")

        orphans = psutil.Process(pids["node0"]).children(recursive=True)
        cluster.send_signal("node0", signal.SIGSTOP)
        os.kill(pids["node0"], signal.SIGKILL)
        cluster.kill_daemon("catalog1")
        run_cli("cluster", "up", "--dir", "my cluster", cwd=tmp_path)
        assert {name for name, pid in cluster.get_pids().items() if pid != pids[name]} == {
            "node0",
            "catalog1",
        }
        assert not any(map(is_alive, orphans))

        nearcube.Client(cluster.url, cluster.token).list_jobs()
        cluster.kill_daemon("controller0")
        assert nearcube.Client(cluster.url, cluster.token).list_jobs() == []  # Served by controller1.
        cluster.start()

        leaders = list(map(psutil.Process, cluster.get_pids().values()))
        processes = leaders + [child for leader in leaders for child in leader.children(recursive=True)]
        cluster.send_signal("node1", signal.SIGSTOP)
        cluster.stop()
        wait_until(lambda: not any(map(is_alive, processes)))

        cluster.start()
        assert cluster.config_path.read_text() == client_file
        assert sorted(token["user"] for token in cluster.run_json("token", "list")) == ["ada", "admin"]


def test_up_reports_why_a_daemon_exited(tmp_path):
    with start_cluster(tmp_path, arguments=["--catalog-only"]) as cluster:
        with socket.create_server(("127.0.0.1", cluster.configuration.machines["controller0"].port)):
            result = cluster.run_cli("cluster", "up", "--dir", tmp_path, expected_status=1)
        assert "controller0 exited" in result.stderr
        assert "address already in use" in result.stderr
