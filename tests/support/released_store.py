"""Writes the small store that later releases must open: `python -m tests.support.released_store PATH`.

Run it once for each release that changes a stored format, and keep the earlier files.
"""

import datetime
import json
import sqlite3
import sys
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

import nearcube
from nearcube.simulator.archive import start_archive
from nearcube.simulator.settings import Imagery
from nearcube.spec.encoding import digest_bytes
from tests.support.cluster import start_cluster

MODEL = "def predict(cube):\n    return cube['B04'].max('time').values\n"
REQUEST = {
    "source": "local",
    "region": {"bbox": [11.502, 48.002, 11.503, 48.003]},
    "dates": {"start": "2024-04-01", "end": "2024-04-12"},
    "bands": ["B04"],
    "grid": {"cell_size": [16, 16]},
}
IMAGERY = Imagery(
    bbox=(11.502, 48.002, 11.503, 48.003),
    end=datetime.date(2024, 4, 12),
    bands=("B04", "SCL"),
    tile_size=96,
    tile_overlap=0,
    overviews=False,
    cloud_cover=0.1,
    swath_edge_fraction=0,
)
CATALOG_PATH = "data/controller0/catalog/catalog.sqlite"


def describe_results(job):
    """Return the cells of `job` with digests of their pixels, as JSON values."""

    def digest_pixels(array):
        assert np.isfinite(array).any()
        return digest_bytes(np.rint(array.fillna(-1).values * 1e4).astype("<i4").tobytes())

    return [
        {
            "cell": msgspec.to_builtins(cell),
            "cube": digest_pixels(job.open_cube(cell.cell_id)["B04"]),
            "prediction": digest_pixels(job.open_prediction(cell.cell_id)),
        }
        for cell in job.list_cells()
    ]


def write_store(output_path, directory):
    (directory / "model.py").write_text(MODEL)
    with start_archive(IMAGERY) as archive, start_cluster(directory / "cluster") as cluster:
        archive.download_items(directory / "items")
        cluster.run_cli("source", "add", "local", "--profile", archive.profile)
        cluster.run_cli("store", "import", "--source", "local", directory / "items")
        with nearcube.Client(config=cluster.config_path) as client:
            job = client.submit(REQUEST | {"model": {"path": str(directory / "model.py")}})
            assert job.wait().state == "done"
            (cluster.directory / "expected.json").write_text(json.dumps(describe_results(job)))
        cluster.stop()
    with closing(sqlite3.connect(cluster.directory / CATALOG_PATH)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    with tarfile.open(output_path, "w:xz") as output:
        for name in ("expected.json", CATALOG_PATH, "data/node0/node/objects", "data/node0/node/tiles"):
            output.add(cluster.directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch_directory:
        write_store(sys.argv[1], Path(scratch_directory))
