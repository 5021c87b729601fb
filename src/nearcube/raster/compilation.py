"""Compiles the kernels of a default request before the first cell needs them."""

import numpy as np

from nearcube.raster.composites import compute_medians
from nearcube.raster.kernels.blosc import encode_frames
from nearcube.raster.kernels.resampling import resample_planes
from nearcube.raster.kernels.temporal import count_values
from nearcube.raster.needs import GroupNeeds
from nearcube.raster.pack_blocks import Layer, RasterHeader
from nearcube.raster.pack_codec import encode_blocks
from nearcube.raster.work_grids import get_full_grid
from nearcube.spec.cells import Cell, GeoBox
from nearcube.spec.recipe import MaskRule, ReadRule
from nearcube.spec.scenes import Granule


def compile_kernels() -> None:
    """Compile, or load from the disk cache, the kernels of int16 cubes with nearest resampling.

    The others are compiled at their first use.
    """
    header = RasterHeader("EPSG:32631", (10, 1, 0, 1, -10, 0), 16, 16, "uint8", None)
    layer = Layer("", 0, header, 16)
    needs = GroupNeeds([Cell("", 0, GeoBox(32631, 0, 0, 10, 16, 16), 0)], ReadRule(MaskRule(), "nearest"))
    needs.find_mask_blocks(layer)
    needs.apply_mask(Granule("", "", ""), encode_blocks(layer, np.zeros((16, 16), np.uint8)))

    index_map = get_full_grid(range(4), 16).expansion
    planes, bounds, scratch = np.zeros((0, 64), np.int16), np.zeros(2, np.int64), np.zeros(0, np.uint8)
    resample_planes(index_map.address, planes, planes)
    compute_medians(planes, bounds, 0.0, planes)
    count_values(planes, bounds, 0.0, planes)
    encode_frames(planes, index_map.address, 16, False, 1, 0, 0, scratch, scratch, bounds)
