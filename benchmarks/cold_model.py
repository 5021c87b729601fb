"""The cold workload, and the requests that each way of fetching it sends.

The needed blocks are derived from the archive's masks and tile indexes with rasterio, not by nearcube.
"""

import datetime
import itertools
from collections import defaultdict
from typing import NamedTuple

import numpy as np
import rasterio
import shapely
import shapely.geometry

from benchmarks.workloads import CELL_HEIGHT, CELL_WIDTH, PIXEL_EPSG, START, Workload, create_request
from nearcube.simulator.geography import project_geometry
from nearcube.simulator.settings import Imagery
from nearcube.tiles.ranges import TileSpans, choose_max_gap

CONNECTION_COUNT, LATENCY, BYTES_PER_SECOND = 4, 0.2, 20e6
TILE_STRIDE = 99_960  # Metres.
CENTRE = np.array([5, 54]) * TILE_STRIDE + [4920, -4920]  # Of the overlap of four tiles.
BLOCKS_ACROSS = {10: 11, 20: 11, 60: 8}  # By resolution.
BLOCK_METRES = {10: 10240, 20: 10240, 60: 15360}
HEADER_BYTES = 16 << 10


class Levers(NamedTuple):
    """The techniques that a fetch uses."""

    overlaps: bool = False  # Skips a scene for the cells that an earlier scene of the day covers.
    masks: bool = False  # Skips what the mask rejects.
    blocks: bool = False  # Requests ranges, so neither overviews nor blocks outside the cells.
    gaps: bool = False  # Joins ranges across gaps.


ALL_LEVERS = Levers(True, True, True, True)


def create_cold_workload(seed, directory, cell_count, date_count, is_scattered=False, cloud_cover=0.4):
    """Return a lobed region, or scattered points, with about `cell_count` cells on four full-size tiles."""
    generator = np.random.default_rng(seed)
    if is_scattered:
        region = shapely.MultiPoint(CENTRE + generator.uniform(-95_000, 95_000, (cell_count, 2)))
    else:
        angles = np.linspace(0, 2 * np.pi, 240, endpoint=False)
        phases = generator.uniform(0, 2 * np.pi, 2)
        radii = 1 + 0.3 * np.sin(3 * angles + phases[0]) + 0.15 * np.sin(7 * angles + phases[1])
        radii *= 0.88 * np.sqrt(cell_count * CELL_WIDTH * CELL_HEIGHT / np.pi)
        region = shapely.Polygon(CENTRE + np.transpose([radii * np.cos(angles), radii * np.sin(angles)]))
    (directory / "region.geojson").write_text(shapely.to_geojson(project_geometry(region, PIXEL_EPSG, 4326)))
    imagery = Imagery(
        seed=seed,
        bbox=project_geometry(shapely.Point(CENTRE).buffer(30_000), PIXEL_EPSG, 4326).bounds,
        start=START,
        end=START + datetime.timedelta(5 * (date_count - 1)),
        tile_size=10980,
        tile_overlap=984,
        block_size=1024,
        cloud_cover=cloud_cover,
        reprocessed_fraction=0,
        checksums=False,
        pooled=True,
    )
    request = create_request(imagery, str(directory / "region.geojson"))
    return Workload(imagery, request | {"composite": {"period": "all", "method": "median"}})


def compute_archive_seconds(byte_count, request_count):
    """Return the least time in which the archive can serve this traffic."""
    return (byte_count / BYTES_PER_SECOND + request_count * LATENCY) / CONNECTION_COUNT


def read_block_spans(href):
    """Return the (start, end) byte offsets of a file's full-resolution blocks, by row and column."""
    with rasterio.open(href) as dataset:
        values = [
            [
                int(dataset.get_tag_item(f"BLOCK_{name}_{column}_{row}", "TIFF", 1))
                for name in ("OFFSET", "SIZE")
            ]
            for (row, column), _ in dataset.block_windows()
        ]
        return np.cumsum(values, axis=1).reshape(BLOCKS_ACROSS[dataset.res[0]], -1, 2)


class SceneModel:
    """The blocks of one scene that cells with the bounds `cell_bounds` read, with and without each lever."""

    def __init__(self, item, cell_bounds, covered_cells):
        """Add to `covered_cells`, which has the cells that earlier scenes of the day cover."""
        self._files = {
            key: (int(asset["gsd"]), read_block_spans(asset["href"])) for key, asset in item["assets"].items()
        }
        with rasterio.open(item["assets"]["scl"]["href"]) as dataset:
            classes, origin = dataset.read(1), dataset.bounds
        footprint = project_geometry(shapely.geometry.shape(item["geometry"]), 4326, PIXEL_EPSG)
        self._blocks = defaultdict(set)  # By `Levers.overlaps`, `Levers.masks` and resolution.
        for bounds in cell_bounds:
            left, bottom, right, top = bounds
            rows = np.arange((origin.top - top) // 20, -((bottom - origin.top) // 20), dtype=int)
            columns = np.arange((left - origin.left) // 20, -((origin.left - right) // 20), dtype=int)
            pixel_count = len(rows) * len(columns)
            rows, columns = (axis[(axis >= 0) & (axis < len(classes))] for axis in (rows, columns))
            window = classes[np.ix_(rows, columns)]
            if not window.size or not footprint.intersects(shapely.box(*bounds)):
                continue
            for uses_mask, resolution in itertools.product((False, True), BLOCK_METRES):
                is_read = (window >= 4) & (window <= 7) | (not uses_mask)
                block_rows, block_columns = (
                    axis * 20 // BLOCK_METRES[resolution] for axis in (rows, columns)
                )
                ids = np.add.outer(block_rows * BLOCKS_ACROSS[resolution], block_columns)[is_read]
                for skips_overlaps in (False,) if bounds in covered_cells else (False, True):
                    self._blocks[skips_overlaps, uses_mask, resolution].update(
                        np.flatnonzero(np.bincount(ids))
                    )
            if np.count_nonzero(window) == pixel_count:
                covered_cells.add(bounds)

    def list_needed_spans(self, levers):
        """Return the blocks to fetch from each file that has any, by asset key."""
        files = {}
        for key, (resolution, spans) in self._files.items():
            if ids := sorted(self._blocks[levers.overlaps, levers.masks and key != "scl", resolution]):
                files[key] = TileSpans(spans.reshape(-1, 2)[ids], np.empty((0, 2), np.int64))
        return files

    def list_request_sizes(self, levers):
        """Return the bytes of each request."""
        files = self.list_needed_spans(levers)
        if not levers.blocks:
            return [int(self._files[key][1].max()) for key in files]
        max_gap = choose_max_gap(files.values(), LATENCY * BYTES_PER_SECOND * levers.gaps)
        return [HEADER_BYTES] * len(files) + [
            end - start for file in files.values() for start, end in file.coalesce(max_gap)
        ]


def create_scene_models(items, cell_bounds):
    """Return a model of each of `items`."""
    covered_cells = defaultdict(set)
    with rasterio.Env(GDAL_DISABLE_READDIR_ON_OPEN="EMPTY_DIR"):
        return [
            SceneModel(item, cell_bounds, covered_cells[item["properties"]["datetime"][:10]])
            for item in sorted(items, key=lambda item: item["properties"]["grid:code"])
        ]


def count_needed_bytes(models):
    return sum(file.byte_count for model in models for file in model.list_needed_spans(ALL_LEVERS).values())


def summarize_traffic(sizes):
    """Describe requests that transfer `sizes` bytes."""
    return {
        "fetched_mb": sum(sizes) / 1e6,
        "request_count": len(sizes),
        "archive_seconds": compute_archive_seconds(sum(sizes), len(sizes)),
    }


def predict_traffic(models, levers):
    return summarize_traffic([size for model in models for size in model.list_request_sizes(levers)])
