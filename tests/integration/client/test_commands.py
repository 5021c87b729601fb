"""The job commands and their Python equivalents, against a real cluster."""

from concurrent.futures import ThreadPoolExecutor

import geopandas
import numpy as np
import pytest
import rioxarray
import xarray

import nearcube
from nearcube.errors import AuthenticationError, NotFoundError
from nearcube.simulator.delay_proxy import start_delay_proxy
from tests.support.cluster import run_cli, wait_until


def test_failed_cells_are_reported_within_eight_round_trips(deployment, failed_job):
    with start_delay_proxy(deployment.cluster.url, 0.0) as proxy:
        environment = {"NEARCUBE_URL": proxy.url, "NEARCUBE_TOKEN": deployment.cluster.token}
        result = run_cli(
            "submit",
            deployment.directory / "values.json",
            "--wait",
            environment=environment,
            expected_status=3,
        )

    assert proxy.round_trip_count <= 8
    assert "model_error" in result.stdout and "zone 33" in result.stdout
    assert "\x1b" not in result.stdout


def test_reports_have_the_documented_json_shapes(deployment, failed_job):
    run_json = deployment.cluster.run_json
    status = run_json("wait", failed_job.id, expected_status=3)
    cells = run_json("cells", failed_job.id)

    assert status == run_json("status", failed_job.id)
    assert status in run_json("jobs")
    assert status["cubes"].keys() == status["predictions"].keys() == {"built", "reused"}
    states = [cell["state"] for cell in cells]
    assert status["cells"] == {
        "total": len(cells),
        "done": states.count("done"),
        "failed": states.count("failed"),
        "pending": 0,
    }
    assert cells[0].keys() >= {"cell_id", "state", "reason", "message", "cube_stamp", "prediction_stamp"}
    assert run_json("fetch-plan", failed_job.id) == {"granules": [], "searches": []}


def test_errors_have_distinct_exit_statuses(deployment):
    invalid_request = deployment.write_request("invalid", bands=["B99"])
    assert "B99" in deployment.cluster.run_cli("submit", invalid_request, expected_status=2).stderr
    result = deployment.cluster.run_cli("status", "../cluster", expected_status=1)
    assert result.stderr.startswith("Error: ") and not result.stdout


def test_missing_imagery_gives_a_fetch_plan_and_retry_completes_the_trial(deployment):
    cluster, request = deployment.cluster, deployment.write_request("swir", bands=["B11"], model=None)
    deployment.archive.set_conditions(missing=["*/B11"])
    status = cluster.run_json("submit", request, "--trial", 2, "--wait", expected_status=3)
    deployment.archive.reset_state()

    assert "imagery_missing" in cluster.run_cli("fetch-plan", status["job_id"]).stdout
    assert cluster.run_json("retry", status["job_id"], "--wait")["cells"]["done"] == 2
    assert cluster.run_json("prefetch", request, "--wait")["cubes"] == {"built": 0, "reused": 0}
    assert "0 B to fetch" in cluster.run_cli("plan", request).stdout


def test_job_outlives_a_wait_timeout_and_can_be_cancelled_and_deleted(deployment):
    deployment.archive.set_conditions(search_outage=True)
    try:
        job = deployment.client.submit(deployment.write_request("stalled"))
        with pytest.raises(TimeoutError):
            job.wait(0.1)
        deployment.cluster.run_cli("cancel", job.id)
        assert job.wait(60).state == "cancelled"
    finally:
        deployment.archive.reset_state()
    deployment.cluster.run_cli("delete", job.id)
    with pytest.raises(NotFoundError):
        job.get_status()


def test_wait_survives_a_controller_restart(deployment):
    deployment.archive.set_conditions(search_outage=True)
    try:
        statuses = deployment.client.submit(deployment.write_request("restart"), trial=1).follow_status(300)
        assert next(statuses).state == "planning"
        deployment.cluster.kill_daemon("controller0")
    finally:
        deployment.archive.reset_state()
    with ThreadPoolExecutor() as executor:
        executor.submit(deployment.cluster.start)
        assert list(statuses)[-1].state == "done"


def test_pinned_request_reproduces_the_stamps_while_the_archive_is_down(deployment):
    request = deployment.write_request("scaled", model={"path": "model.py", "params": {"scale": 1e-7}})
    job = deployment.client.submit(request, trial=2)
    job.wait(300)
    deployment.cluster.run_cli("pin", job.id, deployment.directory / "pinned.yaml")
    deployment.archive.set_conditions(search_outage=True, outage=True)
    try:
        pinned_job = deployment.client.submit(deployment.directory / "pinned.yaml")
        assert pinned_job.wait(60).predictions.reused == 2
    finally:
        deployment.archive.reset_state()
    assert pinned_job.list_cells() == job.list_cells()


def test_token_works_until_it_is_revoked(deployment):
    token = deployment.cluster.run_cli("token", "create", "ada").stdout.strip()
    client = nearcube.Client(deployment.cluster.url, token)
    assert len(client.get_cluster_status()["nodes"]) == 2
    assert {"user": "ada", "role": "user"} in deployment.cluster.run_json("token", "list")

    deployment.cluster.run_cli("token", "revoke", "ada")
    with pytest.raises(AuthenticationError):
        wait_until(lambda: not client.get_cluster_status())


def test_retained_job_verifies_after_garbage_collection(deployment, job):
    assert "Deleted" in deployment.cluster.run_cli("gc").stdout
    report = deployment.cluster.run_json("verify", job.id)
    assert report["checked"] >= 2 * job.get_status().cells.total
    assert not report["damaged"] and not report["lost"]


def test_remote_artifacts_equal_the_download_in_plain_readers(job, tmp_path):
    job.download(tmp_path)
    cells = job.get_cells()
    assert isinstance(cells, geopandas.GeoDataFrame)

    for index, cell in cells.drop_duplicates("epsg").iterrows():
        cube, prediction = job.open_cube(cell.cell_id), job.open_prediction(cell.cell_id)
        expected_cube = xarray.open_zarr(tmp_path / cell.cell_id / "cube.zarr").astype("float32")
        assert cube.B04.dtype == cube.B04[0, 0, 0].values.dtype == np.float32
        xarray.testing.assert_identical(cube.isel(time=1), expected_cube.isel(time=1))
        xarray.testing.assert_identical(cube.copy(deep=True), expected_cube)
        raster = rioxarray.open_rasterio(tmp_path / cell.cell_id / "prediction.tif")[0]
        expected_bounds = pytest.approx(cells.to_crs(cell.epsg).geometry[index].bounds, abs=0.01)
        for array in (cube, prediction, raster):
            assert (array.rio.crs.to_epsg(), array.rio.bounds()) == (cell.epsg, expected_bounds)
        np.testing.assert_array_equal([prediction, raster], [cube.B08.max("time")] * 2)


def test_prediction_of_a_failed_cell_names_the_failure(failed_job):
    cell_ids = {cell.state: cell.cell_id for cell in failed_job.list_cells()}
    expected_mean = float(failed_job.open_cube(cell_ids["done"]).B08.mean())
    assert failed_job.open_prediction(cell_ids["done"]) == {"mean": pytest.approx(expected_mean)}
    with pytest.raises(NotFoundError, match="model_error"):
        failed_job.open_prediction(cell_ids["failed"])


def test_shell_completes_job_ids(deployment, job):
    variables = {
        "_NEARCUBE_COMPLETE": "complete_bash",
        "COMP_WORDS": f"nearcube status {job.id[:-1]}",
        "COMP_CWORD": "2",
    }
    assert run_cli(environment=deployment.cluster.environment | variables).stdout.split() == [job.id]
