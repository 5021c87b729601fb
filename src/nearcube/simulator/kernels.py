"""Numba kernels that evaluate fields, clouds and sensor noise as pure functions of position."""

import math
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar, cast

import numba
import numpy as np
from numpy.typing import NDArray

from nearcube.simulator.bands import COARSEST_FACTOR
from nearcube.simulator.geography import POLYNOMIAL_UNIT

Function = TypeVar("Function", bound=Callable[..., Any])

FIELD_TYPE_COUNT = 256
FIELD_SHEAR = 0.25  # Tilts the field boundaries against the pixel grid.
SWATH_SLOPE = 0.22  # Eastward shift of a swath edge per metre north.
_NOISE_GAIN = 0.45  # Calibrated so that DEFLATE with predictor 2 compresses about 1.5 times.


class Raster(NamedTuple):
    """The arguments of `render_raster`. Lengths are in metres."""

    left: float
    top: float
    resolution: float  # Of the finest bands.
    factor: int
    centre_x: float
    centre_y: float
    field_seed: int
    field_size: float
    cloud_seed: int
    cloud_size: float
    cloud_threshold: float
    swath_west: float  # Bounds of x - SWATH_SLOPE * y in the world plane.
    swath_east: float
    noise_seed: int
    value_offset: float
    is_mask: bool


def _compile_kernel(function: Function) -> Function:
    return cast(Function, numba.njit(cache=True, error_model="numpy")(function))


@_compile_kernel
def hash_position(seed: int, column: int, row: int) -> int:
    """Return 32 pseudorandom bits."""
    state = np.uint64(seed + column * 0x1E3779B97F4A7C15 + row * 0x42B2AE3D27D4EB4F)
    state = (state ^ (state >> np.uint64(31))) * np.uint64(0x3F58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(29))) * np.uint64(0x14D049BB133111EB)
    return int(np.int64(state >> np.uint64(32)))


@_compile_kernel
def get_field_width(seed: int, strip: int) -> float:
    """Return the width of the fields of `strip`, relative to the strip's height."""
    return 0.6 + hash_position(seed, -1, strip) / 2**32


@_compile_kernel
def get_field_type(seed: int, column: int, strip: int) -> int:
    """Return a field's index into the tables of `nearcube.simulator.fields`."""
    return hash_position(seed, column, strip) % FIELD_TYPE_COUNT


@_compile_kernel
def _compute_value_noise(seed: int, x: float, y: float) -> float:
    column, row = math.floor(x), math.floor(y)
    u, v = x - column, y - row
    u, v = u * u * (3 - 2 * u), v * v * (3 - 2 * v)
    lower = hash_position(seed, column, row) * (1 - u) + hash_position(seed, column + 1, row) * u
    upper = hash_position(seed, column, row + 1) * (1 - u) + hash_position(seed, column + 1, row + 1) * u
    return (lower * (1 - v) + upper * v) / 2**32


@_compile_kernel
def compute_cloud_density(seed: int, x: float, y: float) -> float:
    """Return a value between 0 and 1 for a position in units of the cloud size."""
    return (
        0.4 * _compute_value_noise(seed, x / 7, y / 7)
        + 0.4 * _compute_value_noise(seed + 1, 0.8 * x + 0.6 * y, 0.8 * y - 0.6 * x)
        + 0.15 * _compute_value_noise(seed + 2, x * 3, y * 3)
        + 0.05 * _compute_value_noise(seed + 3, x * 9, y * 9)
    )


@_compile_kernel
def _evaluate_lattice_row(
    nodes: NDArray[np.float64], raster: Raster, coefficients: NDArray[np.float64], row: int
) -> None:
    """Fill `nodes` with world x, world y, and the cloud density above the threshold here and sunward."""
    step = raster.resolution * COARSEST_FACTOR
    v = (raster.top - row * step - raster.centre_y) / POLYNOMIAL_UNIT
    for column in range(len(nodes)):
        u = (raster.left + column * step - raster.centre_x) / POLYNOMIAL_UNIT
        for axis in range(2):
            total = 0.0
            for power in range(3, -1, -1):
                terms = coefficients[axis, power]
                total = total * u + terms[0] + v * (terms[1] + v * (terms[2] + v * terms[3]))
            nodes[column, axis] = total
        x, y = nodes[column, 0] / raster.cloud_size, nodes[column, 1] / raster.cloud_size
        density = sunward_density = 0.5
        if 0 < raster.cloud_threshold < 1:
            density = compute_cloud_density(raster.cloud_seed, x, y)
            sunward_density = compute_cloud_density(raster.cloud_seed, x + 0.05, y - 0.1)
        nodes[column, 2] = density - raster.cloud_threshold
        nodes[column, 3] = sunward_density - raster.cloud_threshold


@_compile_kernel
def render_raster(
    pixels: NDArray[np.uint16], raster: Raster, coefficients: NDArray[np.float64], table: NDArray[np.float64]
) -> None:
    """Write the part of `pixels` that is inside the swath. `table` has the clear value of each field type.

    Smooth quantities are interpolated from the corners of the coarsest pixels. Those corners coincide in
    all bands and all tiles of a zone, so overlapping tiles agree exactly.
    """
    span = COARSEST_FACTOR // raster.factor
    node_count = len(pixels) // span + 1
    upper, lower, nodes = np.empty((node_count, 4)), np.empty((node_count, 4)), np.empty((node_count, 4))
    first_column = round(raster.left / (raster.resolution * raster.factor))
    first_row = -round(raster.top / (raster.resolution * raster.factor))
    field_scale, pixel_fraction = 1 / raster.field_size, 1 / span
    strip, field_column, column_scale, surface = -(2**40), 0, 0.0, 0.0
    _evaluate_lattice_row(lower, raster, coefficients, 0)
    for row in range(len(pixels)):
        if row % span == 0:
            upper, lower = lower, upper
            _evaluate_lattice_row(lower, raster, coefficients, row // span + 1)
        weight = (row % span + 0.5) * pixel_fraction
        for node in range(node_count):
            for index in range(4):
                nodes[node, index] = upper[node, index] + weight * (lower[node, index] - upper[node, index])
        for node in range(node_count - 1):
            for index in range(span):
                column, weight = node * span + index, (index + 0.5) * pixel_fraction
                x = nodes[node, 0] + weight * (nodes[node + 1, 0] - nodes[node, 0])
                y = nodes[node, 1] + weight * (nodes[node + 1, 1] - nodes[node, 1])
                cloud = nodes[node, 2] + weight * (nodes[node + 1, 2] - nodes[node, 2])
                shadow = nodes[node, 3] + weight * (nodes[node + 1, 3] - nodes[node, 3])
                if not raster.swath_west <= x - SWATH_SLOPE * y <= raster.swath_east:
                    continue
                next_strip = math.floor((y - FIELD_SHEAR * x) * field_scale)
                if next_strip != strip:
                    column_scale = field_scale / get_field_width(raster.field_seed, next_strip)
                next_column = math.floor((x + FIELD_SHEAR * y) * column_scale)
                if next_strip != strip or next_column != field_column:
                    strip, field_column = next_strip, next_column
                    surface = table[get_field_type(raster.field_seed, field_column, strip)]
                if not raster.is_mask:
                    value = surface * 0.4 if shadow > 0 else surface
                    if cloud > 0:
                        value += min(0.3 + cloud * 12, 1.0) * (5500 + 3000 * cloud - value)
                    bits = hash_position(raster.noise_seed, first_column + column, first_row + row)
                    noise = ((bits & 255) + (bits >> 8 & 255) - 255) * _NOISE_GAIN
                    pixels[row, column] = int(max(value + noise + raster.value_offset, 1.0))
                elif cloud > 0:
                    pixels[row, column] = 9 if cloud > 0.04 else 8 if cloud > 0.01 else 10
                else:
                    pixels[row, column] = 3 if shadow > 0 else int(surface)
