"""The seeded reference workloads: imagery for the simulator and a request over it."""

import datetime
import math
import random
from typing import NamedTuple

import numpy as np
import shapely

from benchmarks import max_ndvi_model
from benchmarks.harness import SOURCE_NAME
from nearcube.simulator.bands import BANDS, MASK_BAND
from nearcube.simulator.geography import project_geometry
from nearcube.simulator.settings import Imagery

MONTHLY = {"composite": {"period": "month", "method": "median"}}
PRODUCTS = {"every_date": {}, "monthly": MONTHLY}
CELL_WIDTH, CELL_HEIGHT = 6000, 5500  # Metres.
START = datetime.date(2024, 1, 1)
PIXEL_EPSG = 32632
ROUND_TRIP_TIME = 0.15  # Of the reference request's link.
REFERENCE_BBOX = (8.7, 46.1, 15.3, 49.6)  # 40 tiles in UTM zones 32 and 33; the region touches 34.


class Workload(NamedTuple):
    imagery: Imagery
    request: dict


def create_request(imagery, region):
    """Return an every-date request for all dates and bands of `imagery`, with the maximum-NDVI model."""
    return {
        "source": SOURCE_NAME,
        "region": region,
        "dates": {"start": str(imagery.start), "end": str(imagery.end)},
        "bands": [band for band in BANDS if band in imagery.bands and band != MASK_BAND],
        "model": {"path": max_ndvi_model.__file__},
    }


def create_pixel_workload(seed, side=10, date_count=48, revisit_days=5, pooled=False):
    """Return `side` x `side` full-size cells inside one tile, not aligned with its blocks.

    A pooled tile extends a block beyond the cells and has overviews. A rendered tile takes disk space, so it
    ends with the cells and has none.
    """
    stride = side * CELL_WIDTH - 60
    tile_left, tile_top = 500_000 // stride * stride, 5_400_000 // stride * stride
    left, top = math.ceil(tile_left / CELL_WIDTH) * CELL_WIDTH, tile_top // CELL_HEIGHT * CELL_HEIGHT
    right, bottom = left + side * CELL_WIDTH, top - side * CELL_HEIGHT
    tile_size = math.ceil(max(right - tile_left, tile_top - bottom) / 60) * 6 + 1026 * pooled
    centre = shapely.Point(tile_left + stride / 2, tile_top - stride / 2)
    imagery = Imagery(
        seed=seed,
        bbox=project_geometry(centre.buffer(100), PIXEL_EPSG, 4326).bounds,
        start=START,
        end=START + datetime.timedelta(math.floor((date_count - 1) * revisit_days)),
        revisit_days=revisit_days,
        tile_size=tile_size,
        tile_overlap=tile_size - stride // 10,
        block_size=1024,
        overviews=pooled,
        reprocessed_fraction=0,
        checksums=False,
        pooled=pooled,
    )
    return Workload(
        imagery, create_request(imagery, {"bbox": [left, bottom, right, top], "crs": f"EPSG:{PIXEL_EPSG}"})
    )


def _count_cells(region):
    cell_count = 0
    for epsg, west in ((32632, 6), (32633, 12)):
        part = project_geometry((region & shapely.box(west, 0, west + 6, 84)).segmentize(0.05), 4326, epsg)
        left, bottom, right, top = part.bounds
        x, y = np.meshgrid(
            np.arange(left // CELL_WIDTH * CELL_WIDTH, right, CELL_WIDTH),
            np.arange(bottom // CELL_HEIGHT * CELL_HEIGHT, top, CELL_HEIGHT),
        )
        shapely.prepare(part)
        cell_count += shapely.intersects(part, shapely.box(x, y, x + CELL_WIDTH, y + CELL_HEIGHT)).sum()
    return cell_count


def create_irregular_region(seed, cell_count):
    """Return a lobed polygon in the middle of REFERENCE_BBOX that selects about `cell_count` cells."""
    angles = np.linspace(0, 2 * np.pi, 240, endpoint=False)
    phases = np.random.default_rng(seed).uniform(0, 2 * np.pi, 2)
    # The four main lobes point at the corners of the box.
    radii = (
        1
        - 0.35 * np.cos(4 * angles)
        + 0.06 * np.sin(7 * angles + phases[0])
        + 0.04 * np.sin(17 * angles + phases[1])
    )
    lower, upper = np.reshape(REFERENCE_BBOX, (2, 2))
    offsets = np.transpose([radii * np.cos(angles), radii * np.sin(angles)]) * (upper - lower) / 2
    scale = 1.0
    for step in 0.5 ** np.arange(1, 20):
        if _count_cells(shapely.Polygon((lower + upper) / 2 + offsets * (scale - step))) >= cell_count:
            scale -= step
    return shapely.Polygon((lower + upper) / 2 + offsets * scale)


def create_reference_workload(seed, directory, scale=50, cell_count=4000):
    """Return the reference request with pixels `scale` times as wide; its region is saved in `directory`.

    A `scale` of 1 is the full size, with pooled files.
    """
    imagery = Imagery(
        seed=seed,
        bbox=REFERENCE_BBOX,
        start=START,
        end=datetime.date(2025, 6, 30),
        revisit_days=2.45,
        resolution=10 * scale,
        tile_size=round(10980 / scale / 6) * 6,
        tile_overlap=math.ceil(984 / scale / 6) * 6,
        block_size=1024 if scale == 1 else 256,
        checksums=scale != 1,
        pooled=scale == 1,
    )
    region_path = directory / "region.geojson"
    region_path.write_text(shapely.to_geojson(create_irregular_region(seed, cell_count)))
    grid = {"resolution": 10 * scale, "cell_size": [600 // scale, 550 // scale]}
    return Workload(imagery, create_request(imagery, str(region_path)) | MONTHLY | {"grid": grid})


def choose_hidden_ids(items, seed):
    """Return the item ids of a third of the acquisitions, which the reference request must fetch."""

    def is_hidden(properties):
        return random.Random(f"{seed} {properties['grid:code']} {properties['datetime']}").random() < 1 / 3

    return {item["id"] for item in items if is_hidden(item["properties"])}
