"""Crashes, damage, full disks and garbage collection on real two-node clusters."""

import itertools
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families

import nearcube
from nearcube.service.http import HttpClient
from nearcube.storage.marker import CorruptObjectError
from nearcube.storage.object_file import ObjectReader
from tests.support.cluster import start_cluster, wait_until
from tests.support.oracle import build_expected_cube, list_differences
from tests.support.storage import flip_bit

NODES = "node0", "node1"
CELL_WIDTHS = itertools.count(20)


@contextmanager
def start_two_nodes(directory, archive, *arguments):
    environment = {"NEARCUBE_FAILPOINTS": str(directory)}
    with start_cluster(directory / "cluster", 2, arguments=arguments, environment=environment) as cluster:
        source = "--url", archive.url, "--collection", archive.collection, "--profile", archive.profile
        cluster.run_cli("source", "add", "s2", *source)
        yield cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, shared_archive):
    with start_two_nodes(tmp_path_factory.mktemp("nodes"), shared_archive) as cluster:
        yield cluster


@pytest.fixture
def client(cluster, archive):
    with nearcube.Client(config=cluster.config_path) as client:
        yield client


def create_request(extent=1, **fields):
    """Return a request for cells that no other request has; an `extent` of 1 m selects one cell."""
    return {
        "source": "s2",
        "region": {"bbox": [721_801, 5_321_401, 721_801 + extent, 5_321_401 + extent], "crs": "EPSG:32632"},
        "dates": {"start": "2024-04-01", "end": "2024-04-30"},
        "bands": ["B04"],
        "grid": {"cell_size": [next(CELL_WIDTHS), 20]},
        "mask": "none",
    } | fields


def assert_correct(job, request, archive):
    assert job.wait(timeout=120, progress=False).state == "done", job.list_cells(failed_only=True)
    cell = job.list_cells()[0]
    expected = build_expected_cube(archive.get_items(), cell.geobox, request)
    assert list_differences(job.open_cube(cell.cell_id), expected) == []


def submit_with_failpoint(cluster, client, archive, request, file_name):
    client.collect_garbage(evict_tiles=True)
    archive.set_conditions(outage=True)  # Holds the build until the job's own metadata is committed.
    job = client.submit(request)
    wait_until(lambda: job.get_status().state == "running")
    (cluster.directory.parent / file_name).touch()
    archive.set_conditions(outage=False)
    return job


def list_files(cluster, pattern):
    return [path for name in NODES for path in cluster.get_data_directory(name).glob(pattern)]


def sum_metric(cluster, name):
    http = HttpClient(cluster.token)
    pages = [http.request("GET", node["url"] + "/metrics").data for node in cluster.get_status()["nodes"]]
    families = [family for page in pages for family in text_string_to_metric_families(page.decode())]
    return sum(sample.value for family in families for sample in family.samples if sample.name == name)


def find_fork_servers(cluster):
    children = [child for name in NODES for child in psutil.Process(cluster.get_pids()[name]).children()]
    return [child for child in children if "nearcube.worker.fork_server" in child.cmdline()]


def is_running(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE


def test_a_worker_killed_in_the_middle_of_a_2_gb_cube_leaves_nothing_reusable(cluster, client, tmp_path):
    request = create_request(
        grid={"resolution": 0.25, "cell_size": [4096, 4096]},
        dates={"start": "2024-04-01", "end": "2024-06-30"},
        bands=["B02", "B03", "B04", "B08"],
    )
    job = client.submit(request)
    fork_servers = find_fork_servers(cluster)

    def find_writing_worker():
        for worker in (worker for server in fork_servers for worker in server.children()):
            for file in worker.open_files():
                if "/staging/" in file.path and file.position:
                    return worker, Path(file.path)

    worker, partial_path = wait_until(find_writing_worker, timeout=120, interval=0.005)
    worker.suspend()
    (cell,) = job.list_cells()
    assert cell.state != "done" and not job.get_manifest().objects
    assert not list_files(cluster, f"objects/*/{cell.cube_stamp}.*")
    with pytest.raises(CorruptObjectError):
        ObjectReader(shutil.copy(partial_path, tmp_path))
    worker.kill()

    status = job.wait(timeout=300, progress=False)
    assert (status.state, status.cubes.built) == ("done", 1)
    assert sum_metric(cluster, "nearcube_node_worker_crashes_total") == 1
    cube = job.open_cube(cell.cell_id)
    assert sum(2 * cube[band].size for band in request["bands"]) > 2e9
    assert cube.B08[-3:].notnull().any()
    wait_until(lambda: not list_files(cluster, "staging/*"))


@pytest.mark.parametrize(
    ("failpoint", "is_durable"),
    [
        ("commit.data_written", False),
        ("commit.installed", True),
        ("copy.staged", True),
        ("commit.replicated", True),
        ("commit.recorded", True),
    ],
)
def test_a_crash_during_a_commit_rebuilds_no_durable_cube(cluster, client, archive, failpoint, is_durable):
    request = create_request()
    job = submit_with_failpoint(cluster, client, archive, request, f"{failpoint}.kill")
    wait_until(lambda: not cluster.get_pids().keys() >= set(NODES))
    cube_id = job.list_cells()[0].cube_stamp
    attempts = {path.suffix[1:] for path in list_files(cluster, f"objects/*/{cube_id}.*")}
    assert len(attempts) == is_durable
    cluster.kill_all_daemons()
    cluster.start()
    assert_correct(job, request, archive)
    location = job.get_manifest().objects[cube_id]
    assert (location.attempt in attempts) == is_durable
    assert len(list_files(cluster, f"objects/*/{cube_id}.{location.attempt}")) == 2


def test_a_peer_paused_during_the_second_copy_only_delays_the_commit(cluster, client, archive):
    request = create_request()
    job = submit_with_failpoint(cluster, client, archive, request, "copy.staged.stop")
    daemons = [psutil.Process(cluster.get_pids()[name]) for name in NODES]
    (peer,) = wait_until(lambda: [daemon for daemon in daemons if daemon.status() == psutil.STATUS_STOPPED])
    try:
        wait_until(lambda: "down" in [node["state"] for node in client.get_cluster_status()["nodes"]])
        (cell,) = job.list_cells()
        assert cell.state not in ("done", "failed") and not job.get_manifest().objects
        assert len(list_files(cluster, f"objects/*/{cell.cube_stamp}.*")) == 1
    finally:
        os.killpg(peer.pid, signal.SIGCONT)
    assert_correct(job, request, archive)
    location = job.get_manifest().objects[cell.cube_stamp]
    assert len(location.urls) == len(list_files(cluster, f"objects/*/{location.id}.{location.attempt}")) == 2
    assert client.verify_objects(job.id)["damaged"] == []


def test_a_new_model_is_not_blamed_for_a_flipped_bit_in_its_cube(cluster, client, archive, tmp_path):
    request = create_request()
    job = client.submit(request)
    assert_correct(job, request, archive)
    (cell,) = job.list_cells()
    expected_count = int(job.open_cube(cell.cell_id).B04.count())
    for path in list_files(cluster, f"objects/*/{cell.cube_stamp}.*"):
        with ObjectReader(path) as reader:
            flip_bit(path, reader.marker.files["B04/c/0/0/0"][0].offset)
    model_path = tmp_path / "model.py"
    model_path.write_text("def predict(cube):\n    return {'count': int(cube.B04.count())}\n")
    job = client.submit(request | {"model": {"path": str(model_path)}})
    assert_correct(job, request, archive)
    assert job.open_prediction(cell.cell_id) == {"count": expected_count}


def test_a_cube_is_saved_although_its_model_fails(client, tmp_path):
    request = create_request()
    model_path = tmp_path / "model.py"
    model_path.write_text("import os\n\ndef predict(cube):\n    os._exit(1)\n")
    status = client.submit(request | {"model": {"path": str(model_path)}}).wait(timeout=120, progress=False)
    assert status.failures == {"model_crashed": 1}
    assert client.submit(request).wait(timeout=120, progress=False).cubes.reused == 1


def test_garbage_collection_beside_jobs_and_readers_deletes_only_deleted_jobs(cluster, client, archive):
    def run_jobs():
        jobs = []
        for _ in range(3):
            request = create_request(extent=1000)
            jobs.append(client.submit(request))
            assert_correct(jobs[-1], request, archive)
        return jobs

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_jobs)
        wait_until(lambda: client.collect_garbage() and future.done(), timeout=300, interval=0.01)
    deleted_job, *kept_jobs = future.result()
    expected_counts = dict.fromkeys(deleted_job.get_manifest().objects, 0)
    expected_counts |= {object_id: 2 for job in kept_jobs for object_id in job.get_manifest().objects}
    deleted_job.delete()
    client.collect_garbage()
    stored_ids = [path.stem for path in list_files(cluster, "objects/*/*")]
    assert {object_id: stored_ids.count(object_id) for object_id in expected_counts} == expected_counts


def test_workers_are_replaced_after_a_kill_and_die_with_their_daemon(cluster, client, archive):
    for server in find_fork_servers(cluster):
        for process in [*server.children(), server]:
            process.kill()
    request = create_request()
    assert_correct(client.submit(request), request, archive)
    daemons = [psutil.Process(cluster.get_pids()[name]) for name in NODES]
    descendants = [process for daemon in daemons for process in daemon.children(recursive=True)]
    for daemon in daemons:
        os.kill(daemon.pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, descendants)))
    cluster.start()


def test_a_full_disk_fails_cells_as_out_of_space_until_space_is_freed(tmp_path, archive):
    with start_two_nodes(tmp_path, archive, "--disk-limit", "8MB") as cluster:
        client = nearcube.Client(config=cluster.config_path)
        grid = {"resolution": 1, "cell_size": [512, 512]}
        job = client.submit(create_request(extent=1500, grid=grid, resampling="bilinear"))
        status = job.wait(timeout=300, progress=False)
        assert status.cells.done and set(status.failures) == {"out_of_space"}
        tiny_cells_job = client.submit(create_request(extent=2500))
        assert set(tiny_cells_job.wait(timeout=300, progress=False).failures) == {"out_of_space"}
        assert sum(path.stat().st_size for path in list_files(cluster, "objects/*/*")) <= 2 * 8e6
        job.delete()
        client.collect_garbage()
        request = create_request(grid=grid)
        assert_correct(client.submit(request), request, archive)
