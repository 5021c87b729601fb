"""Bad input, lost metadata and killed helper processes affect one job at most."""

import asyncio
import json
import os

import psutil
import pytest
import urllib3

import nearcube
from nearcube.catalog import keys
from nearcube.catalog.connect import open_catalog
from nearcube.catalog.limits import split_writes
from nearcube.spec.encoding import decode, encode
from nearcube.spec.records import ImportRecord, JobRecord, ObjectRecord
from nearcube.storage.node_records import MAX_SCANNED_RECORDS
from nearcube.storage.records import replace_nodes
from tests.support.cluster import start_cluster, wait_until

EXPORT_BODY = '{"job_id": "a", "format": "csv", "options": {"a": %s}}'
MULTIPART_HEADERS = {"Content-Type": "multipart/form-data; boundary=a"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, shared_archive):
    environment = {"TMPDIR": str(tmp_path_factory.mktemp("tmp"))}
    with start_cluster(tmp_path_factory.mktemp("cluster"), environment=environment) as running:
        options = ("--url", shared_archive.url, "--collection", shared_archive.collection)
        running.run_cli("source", "add", "s2", *options, "--profile", shared_archive.profile)
        yield running


@pytest.fixture
def client(cluster, archive):
    with nearcube.Client(config=cluster.config_path) as connected:
        yield connected


def create_request(cell_width):
    return {
        "source": "s2",
        "region": {"bbox": [721_801, 5_321_401, 721_802, 5_321_402], "crs": "EPSG:32632"},
        "dates": {"start": "2024-04-01", "end": "2024-04-10"},
        "bands": ["B04"],
        "grid": {"cell_size": [cell_width, 20]},
    }


def call_catalog(cluster, operation):
    async def run_operation():
        catalog = await open_catalog(cluster.catalog_settings)
        try:
            return await operation(catalog)
        finally:
            await catalog.close()

    return asyncio.run(run_operation())


def read_values(cluster, prefix, value_type):
    entries = call_catalog(cluster, lambda catalog: catalog.read_prefix(prefix))
    return [decode(entry.value, value_type) for entry in entries]


def write_values(cluster, values):
    batches = split_writes((key, encode(value)) for key, value in values.items())
    call_catalog(cluster, lambda catalog: asyncio.gather(*(catalog.commit({}, batch) for batch in batches)))


def delete_copy(cluster, object_id):
    (path,) = cluster.get_data_directory("node0").glob(f"objects/*/{object_id}.*")
    path.unlink()


def start_blocked_job(cluster, client, archive, request):
    """Return a planned job that waits for the archive's outage to end, and its record."""
    client.collect_garbage(evict_tiles=True)
    archive.set_conditions(outage=True)
    job = client.submit(request)
    wait_until(lambda: job.get_status().state == "running")
    return job, *read_values(cluster, keys.JOBS + job.id, JobRecord)


@pytest.mark.parametrize(
    ("path", "body", "headers"),
    [
        pytest.param("/v1/exports", EXPORT_BODY % 2**70, {}, id="large integer"),
        pytest.param("/v1/exports", EXPORT_BODY % ("[" * 100_000), {}, id="deep nesting"),
        pytest.param("/v1/jobs", "{}", {"Content-Encoding": "gzip"}, id="false encoding"),
        pytest.param("/v1/jobs", "--a\r\nheader\r\n\r\n{}\r\n--a--\r\n", MULTIPART_HEADERS, id="part header"),
        pytest.param(
            "/v1/sources/s2/imports",
            json.dumps([{"item_id": "a", "date": "2024-04-05", "item": "AAAA", "object_ids": []}]),
            {},
            id="import item",
        ),
    ],
)
def test_a_malformed_body_is_refused(cluster, path, body, headers):
    headers = headers | {"Authorization": f"Bearer {cluster.token}", "Connection": "close"}
    assert urllib3.request("POST", cluster.url + path, body=body, headers=headers).status == 400


def test_an_empty_job_id_does_not_let_a_user_verify_the_cluster(cluster, client):
    headers = {"Authorization": f"Bearer {client.create_token('ada')['token']}"}
    assert (
        urllib3.request("POST", f"{cluster.url}/v1/verify", json={"job_id": ""}, headers=headers).status
        == 403
    )


def test_a_lost_bundle_fails_only_its_job(cluster, client, archive, tmp_path):
    (tmp_path / "model.py").write_text("def predict(cube):\n    return {}\n")
    request = create_request(20) | {"model": {"path": str(tmp_path / "model.py")}}
    job, record = start_blocked_job(cluster, client, archive, request)
    other_job = client.submit(create_request(21))
    delete_copy(cluster, record.bundle)
    assert client.verify_objects(job.id)["lost"] == [record.bundle]
    archive.set_conditions(outage=False)
    assert record.bundle in job.wait(timeout=60).error
    assert [cell.state for cell in job.list_cells()] == ["failed"]
    assert other_job.wait(timeout=60).state == "done"
    job.delete()


def test_a_killed_planner_does_not_fail_its_job(cluster, client, archive):
    archive.set_conditions(search_outage=True)
    job = client.submit(create_request(22))
    controller = psutil.Process(cluster.get_pids()["controller0"])
    planners = wait_until(lambda: [child for child in controller.children(True) if child.net_connections()])
    planners[0].kill()
    archive.set_conditions(search_outage=False)
    assert job.wait(timeout=60).state == "done"


def test_a_job_whose_plan_is_lost_can_be_cancelled(cluster, client, archive):
    job, record = start_blocked_job(cluster, client, archive, create_request(23))
    cluster.kill_daemon("controller0")
    (plan_record,) = read_values(cluster, keys.OBJECTS + record.plan, ObjectRecord)
    write_values(cluster, {keys.OBJECTS + record.plan: replace_nodes(plan_record, ["removed"])})
    cluster.start()
    job.cancel()
    assert job.wait(timeout=60).state == "cancelled"
    assert client.verify_objects(job.id)["lost"] == [record.plan]
    job.delete()


def test_deleting_a_job_deletes_the_failures_that_a_failover_left(cluster, client):
    job = client.submit(create_request(24))
    job.wait(timeout=60)
    write_values(cluster, {f"{keys.FAILURES}{job.id}/unit": []})
    job.delete()
    assert read_values(cluster, keys.FAILURES, list) == []


def test_verify_reports_a_lost_import(cluster, client):
    object_id = "f" * 64
    write_values(cluster, {f"{keys.IMPORTS}local/a": ImportRecord("a", "2024-04-05", b"", (object_id,))})
    assert client.verify_objects()["lost"] == [object_id]


def test_a_node_reconciles_a_large_catalog_through_the_leader(cluster):
    cluster.kill_all_daemons()
    record = ObjectRecord("cube", "a", "0" * 64, 1, ("node0", "other"))
    write_values(cluster, {f"{keys.OBJECTS}{index:064x}": record for index in range(MAX_SCANNED_RECORDS + 1)})
    cluster.start()
    records = read_values(cluster, keys.OBJECTS + "0" * 32, ObjectRecord)
    assert [record.nodes for record in records] == [("other",)] * (MAX_SCANNED_RECORDS + 1)


def test_killed_daemons_leave_no_temporary_files(cluster, client):
    assert client.submit(create_request(25)).wait(timeout=60).state == "done"
    cluster.kill_all_daemons()
    cluster.start()
    assert os.listdir(cluster.environment["TMPDIR"]) == []
