"""Fills on a three-node cluster, judged by the archive's log and by the oracle."""

import datetime
import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

import nearcube
from nearcube.simulator.archive import start_archive
from nearcube.simulator.settings import Imagery
from tests.support import oracle
from tests.support.archive import count_repeated_bytes
from tests.support.cluster import start_cluster, wait_until

# One tile whose band files are large enough to be fetched by range.
LARGE_IMAGERY = Imagery(
    bbox=(9.1, 48.65, 9.101, 48.651),
    end=datetime.date(2024, 4, 6),
    bands=("B04", "SCL"),
    tile_size=2004,
    tile_overlap=6,
    block_size=256,
    cloud_cover=0.0,
    swath_edge_fraction=0.0,
    reprocessed_fraction=0.0,
    checksums=False,
    etags="opaque",
)
LEFT, TOP = 499_500, 5_394_600
FAILPOINTS = (
    "header_received",
    "file_received",
    "first_stage_received",
    "ranges_received",
    "packs_staged",
    "pinned",
    "packs_received",
    "packs_installed",
    "delivered",
)
source_names = (f"source{index}" for index in itertools.count())


@pytest.fixture(scope="module")
def failpoints(tmp_path_factory):
    return tmp_path_factory.mktemp("failpoints")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, failpoints):
    environment = {"NEARCUBE_FAILPOINTS": str(failpoints)}
    with start_cluster(
        tmp_path_factory.mktemp("cluster"), nodes=3, environment=environment
    ) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def client(cluster):
    with nearcube.Client(config=cluster.config_path) as open_client:
        yield open_client


@pytest.fixture(scope="module")
def shared_large_archive():
    with start_archive(LARGE_IMAGERY) as running_archive:
        yield running_archive


@pytest.fixture
def large_archive(shared_large_archive):
    shared_large_archive.reset_state()
    shared_large_archive.set_conditions(bytes_per_second=5e6)  # Slow enough that ranges always pay.
    return shared_large_archive


def create_request(client, archive, **settings):
    """Register `archive` under a new name, so that nothing is cached, and return a request for it."""
    name = next(source_names)
    source = {"name": name, "url": archive.url, "collection": archive.collection, "profile": archive.profile}
    client.connection.call("PUT", f"/v1/sources/{name}", source | settings)
    return {
        "source": name,
        "region": {"bbox": [11.965, 48.002, 12.035, 48.018]},
        "dates": {"start": "2024-04-01", "end": "2024-04-20"},
        "bands": ["B04"],
        "grid": {"cell_size": [150, 150]},
    }


def select_area(request, row, column, size=1):
    """Return `request` for a square of the large tile; the unit is 3 km."""
    left, top = LEFT + 1600 + 3000 * column, TOP - 2200 - 3000 * row
    return request | {
        "region": {"bbox": [left, top - 2800 * size, left + 2800 * size, top], "crs": "EPSG:32632"}
    }


def wait_for_job(job):
    return job.wait(300, progress=False)


def check_cubes(job, archive, request, cell_count=4, items=None):
    assert wait_for_job(job).state == "done", job.list_cells(failed_only=True)[:1]
    cells, items = job.list_cells(), items or archive.get_items()
    for cell in cells[:: -(-len(cells) // cell_count)]:
        expected = oracle.build_expected_cube(items, cell.geobox, request)
        assert oracle.list_differences(job.open_cube(cell.cell_id), expected) == []


def test_concurrent_jobs_cause_one_transfer_of_each_granule(client, archive):
    request = create_request(client, archive) | {"grid": {"cell_size": [18, 18]}, "bands": ["B04", "B08"]}
    requests = request, request | {"composite": {"period": "all", "method": "median"}}
    archive.set_conditions(latency=0.02, max_connections=4)
    for job, job_request in zip(list(map(client.submit, requests)), requests, strict=True):
        check_cubes(job, archive, job_request)
        assert job.get_status().cells.done >= 300
    transfers = archive.get_transfers()
    assert set(Counter(transfer.granule for transfer in transfers).values()) == {1}
    assert all(transfer.sent_bytes == transfer.file_size > 0 for transfer in transfers)


def test_ten_overlapping_jobs_fetch_no_byte_twice(client, large_archive):
    request = create_request(client, large_archive)
    requests = [select_area(request, index % 3, index // 3, size=2) for index in range(10)]
    large_archive.set_conditions(max_connections=4)
    for job, job_request in zip(list(map(client.submit, requests)), requests, strict=True):
        check_cubes(job, large_archive, job_request, cell_count=1)
    transfers = large_archive.get_transfers()
    assert count_repeated_bytes(transfers) == 0
    assert {transfer.status for transfer in transfers if transfer.band == "B04"} == {206}


def test_pixels_do_not_depend_on_the_cache(client):
    imagery = replace(LARGE_IMAGERY, cloud_cover=0.5, end=datetime.date(2024, 4, 16), pooled=True)
    with start_archive(imagery) as archive:
        base = create_request(client, archive)
        request = select_area(base, 1, 1, size=2) | {"resampling": "nearest", "mask": {"buffer": 60}}

        def build_cubes():
            job = client.submit(request)
            check_cubes(job, archive, request)
            assert job.get_status().cubes.reused == 0
            cubes = {
                cell.cube_stamp: job.open_cube(cell.cell_id)["B04"].values.tobytes()
                for cell in job.list_cells()
            }
            job.delete()
            client.collect_garbage(evict_tiles=True)
            return cubes

        from_nothing = build_cubes()
        for changes in {"mask": {"keep": [8, 9]}}, {"grid": {"cell_size": [70, 90], "resolution": 20}}:
            assert wait_for_job(client.prefetch(select_area(base, 0, 0, size=2) | changes)).state == "done"
        assert build_cubes() == from_nothing


def test_job_survives_archive_faults(client, archive):
    request = create_request(client, archive, max_connections=6)
    archive.set_conditions(
        outage=True, max_connections=2, retry_after=0, error_fraction=0.2, truncate_fraction=0.3
    )
    job = client.submit(request)
    wait_until(lambda: job.get_status().progress.archive_state == "outage")
    archive.set_conditions(outage=False)
    check_cubes(job, archive, request)


def test_lasting_outage_fails_cells_until_a_retry(client, archive):
    request = create_request(client, archive, outage_timeout=3)
    archive.set_conditions(outage=True)
    job = client.submit(request)
    assert set(wait_for_job(job).failures) == {"archive_unavailable"}
    assert {granule.asset for granule in job.get_fetch_plan().granules} == {"red", "scl"}
    archive.set_conditions(outage=False)
    check_cubes(job.retry(), archive, request)


def test_replaced_granule_fails_cells_until_a_retry(client, large_archive, tmp_path):
    request = create_request(client, large_archive)
    assert wait_for_job(client.submit(select_area(request, 1, 1))).state == "done"
    large_archive.replace_file(large_archive.get_items()[0]["id"], "B04")
    larger_request = select_area(request, 1, 1, size=2)
    job = client.submit(larger_request)
    assert set(wait_for_job(job).failures) == {"source_changed"}
    items = large_archive.download_items(tmp_path)  # The oracle's GDAL has cached the old file by URL.
    check_cubes(job.retry(), large_archive, larger_request, cell_count=16, items=items)


@pytest.mark.parametrize("failpoint", FAILPOINTS)
def test_granule_replaced_across_a_crash_is_never_mixed(
    cluster, client, large_archive, failpoints, tmp_path, failpoint
):
    request = select_area(create_request(client, large_archive), 2, 2)
    request["dates"] = {"start": "2024-04-01", "end": "2024-04-01"}
    versions = [large_archive.download_items(tmp_path / "old")]
    running_count = len(cluster.get_pids())
    (failpoints / f"fetch.{failpoint}.kill").touch()
    job = client.submit(request)
    wait_until(lambda: len(cluster.get_pids()) < running_count)
    large_archive.replace_file(versions[0][0]["id"], "B04")
    cluster.start()
    versions.append(large_archive.download_items(tmp_path / "new"))
    if failures := wait_for_job(job).failures:
        assert set(failures) == {"source_changed"}
        job, versions = job.retry(), versions[1:]
        assert wait_for_job(job).state == "done"
    elif FAILPOINTS.index(failpoint) >= FAILPOINTS.index("pinned"):
        versions = versions[:1]
    cubes = {cell.geobox: job.open_cube(cell.cell_id) for cell in job.list_cells()}

    def matches_version(items):
        return not any(
            oracle.list_differences(cube, oracle.build_expected_cube(items, geobox, request))
            for geobox, cube in cubes.items()
        )

    assert sum(map(matches_version, versions)) == 1
