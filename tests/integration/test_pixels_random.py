"""Seeded sequences of random requests on one store equal the oracle, whatever earlier requests cached.

Set NEARCUBE_PIXEL_SEEDS to a comma-separated list to run other seeds.
"""

import datetime
import os
import random

import pytest

import nearcube
from nearcube.simulator.archive import start_archive
from nearcube.simulator.settings import Imagery
from tests.support import oracle
from tests.support.archive import register_archive
from tests.support.cluster import start_cluster

pytestmark = pytest.mark.filterwarnings("ignore:Use `@` matmul:PendingDeprecationWarning")

SEEDS = [int(seed) for seed in os.environ.get("NEARCUBE_PIXEL_SEEDS", "0").split(",")]
REQUEST_COUNT = 16
CHECKED_CELL_COUNT = 3
# All on zone borders: where the solar day differs from the UTC day, on the equator, far north and far west.
CENTRES = [(174, -39), (36, 0), (18, 69), (-120, 36)]
START = datetime.date(2023, 12, 20)


def draw_imagery(generator, seed):
    longitude, latitude = CENTRES[seed % len(CENTRES)]
    return Imagery(
        seed=seed,
        bbox=(longitude - 0.02, latitude - 0.01, longitude + 0.02, latitude + 0.01),
        start=START,
        end=START + datetime.timedelta(24),
        revisit_days=2.5,
        bands=("B01", "B04", "B05", "B08", "SCL"),
        tile_size=generator.choice([294, 402]),
        tile_overlap=generator.choice([0, 36]),
        block_size=generator.choice([64, 128, 192]),
        swath_edge_fraction=0.4,
        reprocessed_fraction=0.15,
        checksums=generator.random() < 0.3,
        etags=generator.choice(["sha256", "opaque", "opaque", "none"]),
        tile_variation=True,
    )


def draw_request(generator, imagery):
    west, east = sorted(generator.uniform(*imagery.bbox[::2]) for _ in range(2))
    south, north = sorted(generator.uniform(*imagery.bbox[1::2]) for _ in range(2))
    start, end = (START + datetime.timedelta(generator.randint(*days)) for days in ((-2, 0), (12, 26)))
    composite = {
        "period": generator.choice(["month", "all", "7d"]),
        "method": generator.choice(["median", "mean"]),
    }
    resampling = generator.choice(["nearest", "nearest", "bilinear"])
    # An index would amplify the rounding differences that bilinear resampling is allowed.
    indices = ["NDVI", "NDRE"] if resampling == "nearest" else []
    return {
        "source": "simulated",
        "region": {"bbox": [west, south, east, north]},
        "dates": {"start": str(start), "end": str(end)},
        "bands": generator.sample(["B01", "B04", "B05", "B08", *indices], generator.randint(1, 3)),
        "grid": generator.choice(
            [
                {"cell_size": [60, 55]},
                {"cell_size": [60, 55]},
                {"cell_size": [41, 33], "resolution": generator.choice([5, 20, 25, 60])},
                {"cell_size": [70, 64], "crs": "EPSG:3857", "resolution": 15},
            ]
        ),
        "mask": generator.choice(
            [{}, {}, "none", {"keep": [4, 9]}, {"buffer": generator.choice([20, 90, 250])}]
        ),
        "resampling": resampling,
        "composite": generator.choice(["none", composite, composite]),
        "gap_fill": {"max_gap": generator.choice([0, 0, 2])},
    }


@pytest.mark.parametrize("seed", SEEDS)
def test_random_requests_equal_the_oracle(seed, tmp_path):
    generator = random.Random(seed)
    imagery = draw_imagery(generator, seed)
    with (
        start_archive(imagery) as archive,
        start_cluster(tmp_path / "cluster", nodes=2) as cluster,
        nearcube.Client(config=cluster.config_path) as client,
    ):
        register_archive(cluster, archive)
        items = archive.download_items(tmp_path / "items")
        for _ in range(REQUEST_COUNT):
            request = draw_request(generator, imagery)
            job = client.submit(request)
            assert job.wait(300, progress=False).state == "done", (request, job.list_cells(failed_only=True))
            cells = job.list_cells()
            cells = generator.sample(cells, min(CHECKED_CELL_COUNT, len(cells)))
            differences = oracle.list_job_differences(job, cells, items, request)
            assert not differences, "\n".join([str(request), *differences])
