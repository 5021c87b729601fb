"""The procedures of docs/operations.md, with a real store."""

import os
import shutil
import signal

import pytest

from nearcube.client.connection import Connection
from nearcube.cluster.member_client import MemberClient
from tests.support.cluster import start_cluster, wait_until
from tests.support.machines import MachineCluster

REQUEST = """
source: s2
region: {bbox: [11.97, 48.005, 11.98, 48.01]}
dates: {start: 2024-01-01, end: 2024-12-31}
bands: [B04]
grid: {cell_size: [64, 64]}
composite: {period: all, method: median}
"""


def add_source(cluster, archive):
    options = ["--url", archive.url, "--collection", archive.collection, "--profile", archive.profile]
    cluster.run_cli("source", "add", "s2", *options)


@pytest.fixture
def request_path(tmp_path):
    path = tmp_path / "request.yaml"
    path.write_text(REQUEST)
    return path


@pytest.fixture
def local_cluster(tmp_path, archive, request_path):
    """A one-machine cluster that holds the request's cubes."""
    with start_cluster(tmp_path / "local") as cluster:
        add_source(cluster, archive)
        assert cluster.run_json("submit", request_path, "--wait")["cubes"]["built"] > 0
        yield cluster


@pytest.fixture
def machines(tmp_path):
    cluster = MachineCluster(tmp_path / "deployed")
    yield cluster
    cluster.kill_machines(*cluster.supervisors)


def check_all_cubes_are_reused(cluster, request_path):
    status = cluster.run_json("submit", request_path, "--wait")
    assert status["cubes"] == {"built": 0, "reused": status["cells"]["total"]}


def wait_for_members(cluster):
    def are_serving():
        return {member.state for member in MemberClient(cluster.configuration).get_statuses()} == {"serving"}

    wait_until(are_serving, interval=0.3)


def wait_for_nodes(cluster, names, dead_pids=()):
    """Wait until exactly `names` are up and every object has two copies. Return the nodes' process ids."""

    def get_node_pids():
        status = Connection(config=cluster.config_path).call("GET", "/v1/cluster")
        pids = {
            node["name"]: node["pid"]
            for node in status["nodes"]
            if node["state"] == "up" and node["pid"] not in dead_pids
        }
        return sorted(pids) == sorted(names) and not status["under_replicated"] and pids

    wait_for_members(cluster)
    return wait_until(get_node_pids, timeout=120, interval=0.3)


def test_store_moves_to_a_cluster_whose_machines_are_then_replaced(
    local_cluster, machines, request_path, tmp_path
):
    names, backup_path = ["node0", "node1", "node2"], tmp_path / "backup"
    (job,) = local_cluster.run_json("jobs")
    local_cluster.stop()
    local_cluster.run_cli("catalog", "backup", backup_path, "--config", local_cluster.directory)

    machines.add_machines(*names)
    machines.start_machines(*names, arguments=["--catalog-only"])
    wait_for_members(machines)
    machines.run_cli("catalog", "restore", backup_path, "--config", machines.directory)
    machines.stop_machines(*names)
    shutil.copytree(
        local_cluster.get_data_directory("node0"),
        machines.get_machine_directory("node0") / "data/node",
        ignore=shutil.ignore_patterns("socket"),
    )
    machines.start_machines(*names)
    pids = wait_for_nodes(machines, names)
    assert machines.run_json("status", job["job_id"])["cells"] == job["cells"]

    # The original holder returns with an empty disk, while another machine's node crashes.
    machines.kill_machines("node0")
    machines.get_machine_directory("node0").rename(tmp_path / "lost disk")
    os.kill(pids["node1"], signal.SIGKILL)
    machines.add_machines("node3")
    machines.start_machines("node0", "node3")
    wait_for_nodes(machines, [*names, "node3"], dead_pids=[pids["node0"], pids["node1"]])

    assert machines.run_json("node", "drain", "node2", "--wait")["state"] == "drained"
    remove_member = ["catalog", "remove-member", "node2", "--config", machines.directory]
    assert "stop it first" in machines.run_cli(*remove_member, expected_status=1).stderr
    machines.stop_machines("node2")
    machines.run_cli("node", "remove", "node2")
    machines.run_cli(*remove_member)
    assert "node2" not in [node["name"] for node in machines.get_status()["nodes"]]
    check_all_cubes_are_reused(machines, request_path)
    machines.run_cli("verify")


def test_index_is_rebuilt_from_markers_after_the_catalog_is_lost(local_cluster, archive, request_path):
    local_cluster.stop()
    shutil.rmtree(os.path.dirname(local_cluster.catalog_settings.sqlite_path))
    local_cluster.start()
    assert "--after-recovery" in local_cluster.run_cli("gc", expected_status=1).stderr
    result = local_cluster.run_json("catalog", "rebuild-index", "--config", local_cluster.directory)
    assert result["adopted"]["node0"] > 0
    local_cluster.run_cli("gc", expected_status=1)
    add_source(local_cluster, archive)
    check_all_cubes_are_reused(local_cluster, request_path)
    local_cluster.run_cli("gc", "--after-recovery")
    assert local_cluster.run_json("gc")["deleted_objects"] == 0
