"""The work split, mask, median, output format and model that the peers share.

The peers handle only cells that are aligned with a single tile, which lets them repeat pixels where a general
tool must warp. They store reflectance plus 0.1 as uint16 with nodata 0, so that masking is a multiplication.
They neither checksum nor fsync their output. journal/peers.md has the tuning.
"""

import datetime
import itertools
import json
import math
from collections import defaultdict
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
import rasterio
import zarr
from zarr.codecs import BloscCodec

from benchmarks.max_ndvi_model import compute_max_ndvi

CELL_SHAPE = (550, 600)
DATES_PER_CHUNK = 6
STORED_OFFSET = 1000
MODEL_BANDS = ("B04", "B08")

# One process runs on each core, and chunks are rarely empty.
zarr.config.set({"threading.max_workers": 1, "array.write_empty_chunks": True})


class Job(NamedTuple):
    """The contents of JOB.json."""

    items: list  # Of one tile, oldest first, with local hrefs.
    assets: dict  # Asset key by band name.
    cells: dict  # (left, top) by cell id.
    is_monthly: bool
    output_directory: str
    process_count: int
    block_side: int  # Cells across the block that one task reads.


class Task(NamedTuple):
    """One time chunk of one block of cells."""

    job: Job  # With the block's cells, and the chunk's items that are not overcast.
    bounds: tuple  # Of the cells, extended to the 60 m grid.
    steps: slice
    item_steps: list  # Of every-date cubes: each item's index within `steps`.


def read_job(path):
    return Job(**json.loads(Path(path).read_text()))


def _label_item(job, item):
    date = datetime.date.fromisoformat(item["properties"]["datetime"][:10])
    return date.replace(day=1) if job.is_monthly else date


def _list_labels(job):
    return sorted({_label_item(job, item) for item in job.items})


def list_tasks(job):
    labels, chunk_length = _list_labels(job), 1 if job.is_monthly else DATES_PER_CHUNK
    first_left, first_top = min(job.cells.values(), default=(0, 0))
    blocks = defaultdict(dict)
    for cell_id, (left, top) in job.cells.items():
        position = (
            (left - first_left) // (6000 * job.block_side),
            (top - first_top) // (5500 * job.block_side),
        )
        blocks[position][cell_id] = left, top
    usable = [
        (labels.index(_label_item(job, item)), item)
        for item in job.items
        if item["properties"]["eo:cloud_cover"] < 100
    ]
    tasks = []
    for cells, start in itertools.product(blocks.values(), range(0, len(labels), chunk_length)):
        lefts, tops = zip(*cells.values(), strict=True)
        lower = (math.floor(edge / 60) * 60 for edge in (min(lefts), min(tops) - 5500))
        upper = (math.ceil(edge / 60) * 60 for edge in (max(lefts) + 6000, max(tops)))
        stop = min(start + chunk_length, len(labels))
        if members := [(step - start, item) for step, item in usable if start <= step < stop]:
            item_steps, items = map(list, zip(*members, strict=True))
            tasks.append(
                Task(job._replace(items=items, cells=cells), (*lower, *upper), slice(start, stop), item_steps)
            )
    return sorted(tasks, key=lambda task: -len(task.job.items))


def create_cube(job, cell_id):
    """Write the metadata of a cell's Zarr store."""
    days = np.array(_list_labels(job), "datetime64[D]").astype(np.int64)
    group = zarr.create_group(Path(job.output_directory, cell_id, "cube.zarr"))
    group.create_array(
        "time", data=days, dimension_names=["time"], attributes={"units": "days since 1970-01-01"}
    )
    for band in job.assets:
        group.create_array(
            band,
            shape=(len(days), *CELL_SHAPE),
            chunks=(1 if job.is_monthly else DATES_PER_CHUNK, *CELL_SHAPE),
            dtype="uint16",
            compressors=BloscCodec(cname="lz4", clevel=5, shuffle="shuffle"),
            dimension_names=["time", "y", "x"],
            attributes={"scale_factor": 1e-4, "add_offset": -STORED_OFFSET / 1e4, "_FillValue": 0},
        )


@cache
def _open_array(output_directory, cell_id, band):
    return zarr.open_array(Path(output_directory, cell_id, "cube.zarr", band), mode="r+", zarr_format=3)


def _repeat_pixels(array, factor):
    return array if factor == 1 else array.repeat(factor, axis=-1).repeat(factor, axis=-2)


def _cut_cell(task, cell_id, stack, resolution):
    """Return the cell's part of `stack`, which covers `task.bounds`, repeated to `resolution`."""
    stack_resolution = round((task.bounds[2] - task.bounds[0]) / stack.shape[2])
    left, top = task.job.cells[cell_id]
    row, row_remainder = divmod(int(task.bounds[3] - top), stack_resolution)
    column = int(left - task.bounds[0]) // stack_resolution
    window = stack[
        :,
        row : row + math.ceil((row_remainder + 5500) / stack_resolution),
        column : column + 6000 // stack_resolution,
    ]
    rows = slice(row_remainder // resolution, (row_remainder + 5500) // resolution)
    return _repeat_pixels(window, stack_resolution // resolution)[:, rows]


def compute_masks(task, classes):
    """Return where each cell is clear, by cell id and resolution."""
    is_clear = (classes >= 4) & (classes <= 7)
    return {
        (cell_id, resolution): _cut_cell(task, cell_id, is_clear, resolution)
        for cell_id in task.job.cells
        for resolution in (10, 20)
    }


def _compute_median(stack):
    """Return the median of the nonzero values, rounded half to even, with a min/max sorting network."""
    planes, length = list(stack), len(stack)
    count = (stack != 0).sum(axis=0, dtype=np.uint8)
    total = np.zeros_like(planes[0])
    for rank in range(length // 2 + 1):  # From the largest value; zeros sort last.
        for index in range(length - 1, rank, -1):
            first, second = planes[index - 1 : index + 1]
            planes[index - 1 : index + 1] = np.maximum(first, second), np.minimum(first, second)
        total += planes[rank] * np.add(count >> 1 == rank, (count - 1) >> 1 == rank, dtype=np.uint8)
    half = total >> 1
    return (half + (total & half & 1))[np.newaxis]


def write_bands(task, masks, stacks):
    """Write `stacks`, arrays by band name, to every cell. For MODEL_BANDS, return predictions by cell."""
    job, predictions = task.job, {}
    offsets = [item["assets"]["red"]["raster:bands"][0]["offset"] for item in job.items]
    shifts = np.rint(np.multiply(offsets, 1e4) + STORED_OFFSET).astype(np.uint16)[:, np.newaxis, np.newaxis]
    for cell_id in job.cells:
        chunks = {}
        for band, stack in stacks.items():
            resolution = min(int(job.items[0]["assets"][job.assets[band]]["gsd"]), 20)
            window = _cut_cell(task, cell_id, stack, resolution)
            chunk = window + shifts
            chunk *= masks[cell_id, resolution] & (window != 0)
            if job.is_monthly:
                chunk = _compute_median(chunk)
            elif len(chunk) < (step_count := task.steps.stop - task.steps.start):
                observations, chunk = chunk, np.zeros((step_count, *chunk.shape[1:]), np.uint16)
                chunk[task.item_steps] = observations
            chunks[band] = _repeat_pixels(chunk, resolution // 10)
            _open_array(job.output_directory, cell_id, band)[task.steps] = chunks[band]
        if tuple(chunks) == MODEL_BANDS:
            predictions[cell_id] = compute_max_ndvi(
                *(chunk.view(np.int16) - STORED_OFFSET for chunk in chunks.values())
            )
    return predictions


def list_band_sets(job):
    """Return the sets of bands that are processed together."""
    return [MODEL_BANDS, *((band,) for band in job.assets if band not in MODEL_BANDS)]


def write_predictions(job, partial_predictions):
    """Reduce the results of `write_bands` over time, and write a GeoTIFF for each of their cells."""
    predictions = {}
    for partial in partial_predictions:
        for cell_id, values in partial.items():
            predictions[cell_id] = np.fmax(predictions.get(cell_id, values), values)
    crs = rasterio.CRS.from_epsg(job.items[0]["properties"]["proj:epsg"])
    for cell_id, values in predictions.items():
        transform = rasterio.transform.from_origin(*job.cells[cell_id], 10, 10)
        path = Path(job.output_directory, cell_id, "prediction.tif")
        with rasterio.open(path, "w", "GTiff", *CELL_SHAPE[::-1], 1, crs, transform, "float32") as dataset:
            dataset.write(values, 1)
