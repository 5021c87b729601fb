"""Jobs on a real cluster: reuse, sharing, cancellation, resumption and housekeeping."""

import copy
import itertools
import re
from collections import Counter

import pytest
import shapely
import urllib3

import nearcube
from nearcube.errors import AuthenticationError, ConflictError, NotFoundError, PermissionDeniedError
from nearcube.simulator.delay_proxy import start_delay_proxy
from tests.support.cluster import start_cluster, wait_until
from tests.support.storage import flip_bit

MODEL = """
import os, time

def predict(cube, log_path, gate_path, open_count):
    while len(open(log_path).readlines()) >= open_count and not os.path.exists(gate_path):
        time.sleep(0.05)
    with open(log_path, "a") as log:
        log.write(f"{float(cube.x[0])},{float(cube.y[0])}\\n")
    return {"steps": cube.sizes["time"]}
"""
CELL_HEIGHTS = itertools.count(50)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, shared_archive):
    with start_cluster(tmp_path_factory.mktemp("cluster"), nodes=2) as running:
        options = ("--url", shared_archive.url, "--collection", shared_archive.collection)
        running.run_cli("source", "add", "s2", *options, "--profile", shared_archive.profile)
        yield running


@pytest.fixture
def client(cluster, archive):
    with nearcube.Client(config=cluster.config_path) as connected:
        yield connected


@pytest.fixture
def build_request():
    """A request on a grid that no other test uses."""
    return {
        "source": "s2",
        "region": {"bbox": [11.962, 48.002, 11.99, 48.015]},
        "dates": {"start": "2024-05-01", "end": "2024-05-20"},
        "bands": ["B04", "B08"],
        "grid": {"cell_size": [60, next(CELL_HEIGHTS)]},
    }


def add_model(build_request, directory, open_count=1000):
    """Return the request with a model that blocks after `open_count` cells until `directory`/gate exists."""
    (directory / "model.py").write_text(MODEL)
    (directory / "log").touch()
    params = {
        "log_path": str(directory / "log"),
        "gate_path": str(directory / "gate"),
        "open_count": open_count,
    }
    return build_request | {"model": {"path": str(directory / "model.py"), "params": params}}


def count_requests(cluster, url, route_pattern):
    headers = {"Authorization": f"Bearer {cluster.token}"}
    metrics = urllib3.request("GET", f"{url}/metrics", headers=headers).data.decode()
    pattern = rf'^nearcube_http_requests_total{{.*route="(?:{route_pattern})".*}} (\S+)$'
    return sum(map(float, re.findall(pattern, metrics, re.MULTILINE)))


def test_rerun_rebuilds_a_cube_whose_copies_are_all_damaged(client, cluster, build_request):
    job = client.submit(build_request)
    job.wait(300, progress=False)
    paths = list(cluster.directory.glob(f"data/*/node/objects/*/{job.list_cells()[0].cube_stamp}.*"))
    assert len(paths) == 2
    for path in paths:
        flip_bit(path, 0)
    assert client.submit(build_request).wait(300, progress=False).cubes.built == 1


def test_reruns_build_only_what_changed(client, archive, build_request, tmp_path):
    first = client.submit(build_request).wait()
    total = first.cells.total
    assert (first.state, first.cubes.built) == ("done", total)

    unchanged = client.submit(build_request).wait()
    assert (unchanged.cubes.reused, unchanged.progress.units_dispatched) == (total, 0)

    with_model = add_model(build_request, tmp_path)
    status = client.submit(with_model).wait()
    assert (status.cubes.reused, status.predictions.built) == (total, total)
    (tmp_path / "model.py").touch()
    assert client.submit(with_model).wait().predictions.reused == total

    new_model = copy.deepcopy(with_model)
    new_model["model"]["version"] = "2"
    assert set(map(tuple, client.plan(new_model).stale.values())) == {("model",)}
    later = build_request | {"dates": {"start": "2024-05-01", "end": "2024-05-31"}}
    assert set(map(tuple, client.plan(later).stale.values())) == {("scenes", "dates.end")}


def test_a_reprocessed_scene_rebuilds_only_its_cells(client, archive, build_request):
    build_request["region"] = {"bbox": [11.962, 48.002, 12.038, 48.006]}
    job = client.submit(build_request)
    job.wait()
    pinned_request = job.get_request(pinned=True)
    item_id = min(pinned_request["pin"]["scenes"])
    item = next(item for item in archive.get_items() if item["id"] == item_id)
    cells = job.get_cells()
    expected_ids = set(cells[cells.intersects(shapely.geometry.shape(item["geometry"]))].cell_id)
    assert 0 < len(expected_ids) < len(cells)

    archive.reprocess_scene(item_id)
    assert client.plan(build_request).stale == {cell_id: ["scenes"] for cell_id in expected_ids}
    assert client.submit(build_request).wait().cubes.built == len(expected_ids)

    archive.set_conditions(outage=True, search_outage=True)
    pinned_job = client.submit(pinned_request)
    pinned_job.wait()
    assert pinned_job.list_cells() == job.list_cells()

    archive.set_conditions(outage=False, search_outage=False)
    pinned_request["pin"]["plan"] = "0" * 64  # As on another cluster.
    searched_job = client.submit(pinned_request)
    searched_job.wait()
    assert searched_job.list_cells() == job.list_cells()


def test_round_trips_do_not_grow_with_the_cell_count(cluster, client, archive, build_request):
    archive.set_conditions(missing=["*/B04"])
    build_request |= {"dates": {"start": "2024-06-11", "end": "2024-06-15"}, "mask": "none", "bands": ["B04"]}
    build_request["region"] = {"bbox": [721600, 5321000, 723200, 5322000], "crs": "EPSG:32632"}
    node_urls = [node["url"] for node in client.get_cluster_status()["nodes"]]
    leader_routes = "/internal/tiles/(?:holdings|coverage)|/internal/objects/check|/v1/.*"
    round_trip_counts = []
    for cell_count, cell_side in ((40, 20), (4000, 2)):
        build_request["grid"] = {"cell_size": [cell_side, cell_side]}
        calls_before = sum(count_requests(cluster, url, leader_routes) for url in node_urls)
        with (
            start_delay_proxy(cluster.url, 0.15) as proxy,
            nearcube.Client(proxy.url, cluster.token) as remote,
        ):
            job = remote.submit(build_request)
            assert job.wait().cells.failed == cell_count
            assert {cell.reason for cell in job.list_cells()} == {"imagery_missing"}
            assert (
                len({name for item in job.get_fetch_plan().granules for name in item.cell_ids}) == cell_count
            )
            round_trip_counts.append(proxy.round_trip_count)
        assert sum(count_requests(cluster, url, leader_routes) for url in node_urls) - calls_before <= 12
    assert round_trip_counts[0] == round_trip_counts[1] <= 8


def test_cells_without_scenes_fail_with_a_search(client, build_request):
    job = client.submit(build_request | {"region": {"bbox": [179.99, -17.0, -179.99, -16.99]}})
    status = job.wait()
    assert (status.state, status.failures) == ("failed", {"no_imagery": status.cells.total})
    searches = job.get_fetch_plan().searches
    assert sum(len(search.cell_ids) for search in searches) == status.cells.total
    assert all((search.bbox[2] - search.bbox[0]) % 360 < 1 for search in searches)


def test_cancelling_a_job_does_not_strand_another_that_shares_its_cells(client, build_request, tmp_path):
    request = add_model(build_request, tmp_path, open_count=2)
    cancelled = client.submit(request)
    wait_until(lambda: cancelled.get_status().cells.done >= 2)
    other = client.submit(request)
    cancelled.cancel()
    status = cancelled.wait()
    assert (status.state, status.cells.pending) == ("cancelled", 0)
    assert Counter(cell.reason for cell in cancelled.list_cells()) == {
        None: status.cells.done,
        "cancelled": status.cells.failed,
    }
    (tmp_path / "gate").touch()
    assert other.wait().state == "done"


def test_a_job_can_be_cancelled_while_its_search_waits_for_the_archive(client, archive, build_request):
    archive.set_conditions(search_outage=True)
    job = client.submit(build_request)
    job.cancel()
    assert job.wait().state == "cancelled"
    assert {cell.reason for cell in job.list_cells()} == {"cancelled"}


def test_a_bad_model_fails_before_anything_is_fetched(client, archive, build_request, tmp_path):
    (tmp_path / "model.py").write_text("import absent_library\n")
    status = client.submit(build_request | {"model": {"path": str(tmp_path / "model.py")}}).wait()
    assert status.failures == {"model_error": status.cells.total}
    assert "absent_library" in status.error
    assert archive.get_transfers() == []


@pytest.mark.parametrize("daemon_name", ["controller0", "node0"])
def test_a_restart_rebuilds_no_completed_cell(cluster, client, build_request, tmp_path, daemon_name):
    job = client.submit(add_model(build_request, tmp_path, open_count=4))
    wait_until(lambda: job.get_status().cells.done >= 4)
    saved_before = job.get_manifest().objects
    cluster.kill_daemon(daemon_name)
    cluster.start()
    (tmp_path / "gate").touch()
    status = job.wait()
    assert status.state == "done"
    saved_after = job.get_manifest().objects
    assert all(saved_after[name].attempt == location.attempt for name, location in saved_before.items())
    invocations = (tmp_path / "log").read_text().splitlines()
    assert len(set(invocations)) == status.cells.total
    assert sum(invocations.count(cell) == 1 for cell in invocations[:5]) >= 4


def test_gc_keeps_what_a_retained_job_shares_with_a_deleted_one(client, build_request):
    deleted = client.submit(build_request)
    retained = client.submit(build_request | {"region": {"bbox": [11.97, 48.005, 11.975, 48.008]}})
    total, retained_count = deleted.wait().cells.total, retained.wait().cells.total
    deleted.delete()
    with pytest.raises(NotFoundError):
        deleted.get_status()
    assert client.collect_garbage()["deleted_objects"] >= total - retained_count
    assert client.verify_objects(retained.id)["lost"] == []
    cubes = client.submit(build_request).wait().cubes
    assert (cubes.reused, cubes.built) == (retained_count, total - retained_count)


def test_a_user_cannot_administer_or_change_the_jobs_of_others(cluster, client, build_request):
    job = client.submit(build_request)
    job.wait()
    with nearcube.Client(cluster.url, client.create_token("ada")["token"]) as user:
        assert user.get_job(job.id).get_status().state == "done"
        other_job = user.get_job(job.id)
        for call in (
            other_job.cancel,
            other_job.delete,
            user.collect_garbage,
            lambda: user.create_token("b"),
        ):
            with pytest.raises(PermissionDeniedError):
                call()
        client.revoke_tokens("ada")

        def is_refused():
            try:
                user.list_jobs()
            except AuthenticationError:
                return True

        wait_until(is_refused)
    with pytest.raises(ConflictError, match="only administrator"):
        client.revoke_tokens(client.list_tokens()[0]["user"])


def test_a_removed_import_leaves_later_jobs_but_not_pinned_ones(
    cluster, client, archive, build_request, tmp_path
):
    archive.download_items(tmp_path)
    cluster.run_cli("source", "add", "local", "--profile", archive.profile)
    cluster.run_cli("store", "import", "--source", "local", tmp_path)
    build_request["source"] = "local"
    job = client.prefetch(build_request)
    assert job.wait().state == "done"
    item_ids = [item["id"] for item in archive.get_items()]
    result = cluster.run_json("store", "remove", "--source", "local", "unknown", *item_ids)
    assert result == {"removed": len(item_ids), "absent": ["unknown"]}
    assert client.collect_garbage(evict_tiles=True)["deleted_objects"] > 0
    assert list(client.submit(build_request).wait().failures) == ["no_imagery"]
    assert client.submit(job.get_request(pinned=True)).wait().state == "done"


def test_a_damaged_model_file_never_reaches_a_prediction(cluster, client, build_request, tmp_path):
    (tmp_path / "model.py").write_text(
        "def predict(cube):\n    return {'weight': int(open('weight').read())}\n"
    )
    (tmp_path / "weight").write_text("1")
    request = build_request | {"model": {"path": str(tmp_path)}}
    assert client.submit(request, trial=1).wait().state == "done"
    paths = list(cluster.directory.glob("**/bundles/*/weight"))
    assert paths
    for path in paths:
        path.chmod(0o600)
        path.write_text("3")
    job = client.submit(request)
    assert job.wait().state == "done"
    assert {job.open_prediction(cell.cell_id)["weight"] for cell in job.list_cells()} == {1}
