"""Imported by the fork server of the ingest processes, so that each starts with its kernels loaded."""

import gc

import numpy as np

import nearcube.tiles.ingest  # noqa: F401
from nearcube.raster.compilation import compile_kernels
from nearcube.raster.kernels.predictor import accumulate_rows
from nearcube.service.priority import lower_priority

compile_kernels()
for _dtype in (np.uint8, np.uint16):
    accumulate_rows(np.zeros((16, 16), _dtype), np.zeros((16, 16), _dtype), 0, 0)
lower_priority()
gc.freeze()
