"""Rates of the arithmetic that a build cannot omit, each on a small sample that stays in the L2 cache.

Except for the checksum, these are nearcube's own kernels. They show what is lost to cache misses and to the
interpreter, not what a better algorithm could gain.
"""

import time
import timeit
from types import SimpleNamespace

import numpy as np
import xxhash

from nearcube.raster.composites import compute_medians
from nearcube.raster.kernels.codec import decode_blocks
from nearcube.raster.kernels.tables import NODATA
from nearcube.raster.pack_blocks import Layer, RasterHeader
from nearcube.raster.pack_codec import encode_blocks
from nearcube.raster.shards import ShardWriter
from nearcube.raster.variables import list_variables
from nearcube.raster.work_grids import get_full_grid
from nearcube.raster.workspace import get_buffer
from nearcube.spec.cells import GeoBox
from tests.support.rasters import create_recipe

SAMPLE_SIDE = 256
MEDIAN_DEPTH = 6


def measure_rate(function, byte_count):
    return byte_count * 50 / min(timeit.repeat(function, timer=time.process_time, number=50, repeat=5))


def measure_arithmetic_rates(pixels):
    """Return bytes per CPU second: encoded bytes for `encode`, and pixel bytes for the others."""
    sample = np.ascontiguousarray(pixels[:SAMPLE_SIDE, :SAMPLE_SIDE])
    header = RasterHeader("EPSG:32632", (10, 0, 0, 0, -10, 0), *sample.shape, "uint16", None)
    blocks = encode_blocks(Layer("", 0, header, 64), sample)
    data, offsets = np.pad(blocks.data, 32), blocks.offsets + 32
    planes = get_buffer("sample", (len(blocks.ids), 1, 64, 64), np.int16)
    rates = {"decode": measure_rate(lambda: decode_blocks(data, offsets, planes), sample.nbytes)}
    rates["checksum"] = measure_rate(lambda: xxhash.xxh3_64_intdigest(sample), sample.nbytes)

    plane, sizes = planes.reshape(1, -1), []
    plane[:] = sample.ravel()
    writer = SimpleNamespace(append=lambda name, frame: sizes.append(len(frame)) or 0)
    shard = ShardWriter(writer, list_variables(create_recipe())[0], GeoBox(32632, 0, 0, 10, *sample.shape), 1)
    work_grid = get_full_grid(range(SAMPLE_SIDE), SAMPLE_SIDE)
    shard.write_planes([0], plane, work_grid)
    rates["encode"] = measure_rate(lambda: shard.write_planes([0], plane, work_grid), sizes[0])

    stack, bounds = plane.repeat(MEDIAN_DEPTH, axis=0), np.array([0, MEDIAN_DEPTH])
    rates["median"] = measure_rate(lambda: compute_medians(stack, bounds, float(NODATA), plane), stack.nbytes)
    return rates
