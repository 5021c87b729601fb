"""Interpolates source positions from a lattice with a node every `LANES` target pixels."""

import numpy as np

from nearcube.raster.kernels.jit import kernel
from nearcube.raster.kernels.memory import Array, get_pointer
from nearcube.raster.kernels.simd import LANES, convert, floor, load, maximum, minimum, store

_LANE_WEIGHTS = np.arange(LANES) / LANES


@kernel
def interpolate_lattice(lattice: Array, length: int, indices: Array, fractions: Array) -> None:
    """Write each target pixel's int32 source index, clamped to -1..`length`, and offset from its centre."""
    height, stride = indices.shape
    lane_weights = load(get_pointer(_LANE_WEIGHTS, np.float64), 0)
    for row in range(height):
        node_row, weight = row // LANES, row % LANES / LANES
        right = lattice[node_row, 0] * (1 - weight) + lattice[node_row + 1, 0] * weight
        for node in range(1, stride // LANES + 1):
            left = right
            right = lattice[node_row, node] * (1 - weight) + lattice[node_row + 1, node] * weight
            positions = left + (right - left) * lane_weights
            whole = floor(positions)
            index = row * stride + (node - 1) * LANES
            clamped = minimum(maximum(whole, -1), length)
            store(get_pointer(indices, np.int32), index, convert(clamped, np.int32))
            store(get_pointer(fractions, np.float32), index, convert(positions - whole - 0.5, np.float32))
