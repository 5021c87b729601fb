"""Stores written by released versions open whole."""

import json
import tarfile
from pathlib import Path

import pytest

import nearcube
from tests.support.cluster import start_cluster
from tests.support.released_store import REQUEST, describe_results

STORE_PATHS = sorted((Path(__file__).parents[1] / "data").glob("store-*.tar.xz"))


@pytest.mark.parametrize("store_path", STORE_PATHS, ids=lambda path: path.name)
def test_a_released_store_keeps_its_jobs_artifacts_and_imports(store_path, tmp_path):
    with tarfile.open(store_path) as store:
        store.extractall(tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    with start_cluster(tmp_path) as cluster, nearcube.Client(config=cluster.config_path) as client:
        [status] = client.list_jobs()
        job = client.get_job(status.job_id)
        assert describe_results(job) == expected
        verification = client.verify_objects()
        assert (verification["damaged"], verification["lost"]) == ([], [])

        rerun = job.retry().wait()
        assert (rerun.state, rerun.predictions.reused) == ("done", len(expected))

        assert client.collect_garbage(evict_tiles=True)["deleted_objects"] == 0
        assert client.submit(REQUEST | {"mask": "none"}).wait().cubes.built == len(expected)
