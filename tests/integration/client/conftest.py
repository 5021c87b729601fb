"""One cluster, archive and finished job, shared by the client's tests."""

import json
from types import SimpleNamespace

import pytest

import nearcube
from nearcube.simulator.archive import start_archive
from nearcube.simulator.settings import Imagery
from tests.support.cluster import start_cluster

MODEL = """
def predict(cube, scale=1.0):
    return cube["B08"].max("time") * scale

def summarize(cube):
    if cube.x[0] < 500_000:
        raise ValueError("<img src=x onerror='window.injected=1'> \\x1b[31mzone 33")
    return {"mean": float(cube["B08"].mean())}
"""


@pytest.fixture(scope="package")
def deployment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("client")
    (directory / "model.py").write_text(MODEL)

    def write_request(name, **overrides):
        request = {
            "source": "s2",
            "region": {"bbox": [11.98, 48.004, 12.02, 48.016]},
            "dates": {"start": "2024-04-01", "end": "2024-05-31"},
            "bands": ["B04", "B08"],
            "grid": {"cell_size": [60, 55]},
            "composite": {"period": "month"},
            "model": {"path": "model.py"},
        }
        path = directory / f"{name}.json"
        path.write_text(json.dumps(request | overrides))
        return path

    with (
        start_archive(Imagery(bands=("B04", "B08", "B11", "SCL"))) as archive,
        start_cluster(directory / "cluster", nodes=2) as cluster,
        nearcube.Client(config=cluster.config_path) as client,
    ):
        cluster.run_cli(
            "source",
            "add",
            "s2",
            "--url",
            archive.url,
            "--collection",
            archive.collection,
            "--profile",
            archive.profile,
        )
        yield SimpleNamespace(
            archive=archive, cluster=cluster, client=client, write_request=write_request, directory=directory
        )


@pytest.fixture(scope="package")
def job(deployment):
    """A done job with raster predictions in two UTM zones."""
    job = deployment.client.submit(deployment.write_request("raster"))
    assert job.wait(300).state == "done", job.list_cells(failed_only=True)
    return job


@pytest.fixture(scope="package")
def failed_job(deployment):
    """A job with per-cell values, whose model raises in UTM zone 33."""
    model = {"path": "model.py", "entry_point": "summarize"}
    job = deployment.client.submit(deployment.write_request("values", model=model))
    assert job.wait(300).state == "failed"
    return job
