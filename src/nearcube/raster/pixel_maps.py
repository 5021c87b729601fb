"""Locates the centres of a cell's pixels in a source raster."""

import math
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
import pyproj
from numpy.typing import NDArray

from nearcube.raster.kernels.lattice import interpolate_lattice
from nearcube.raster.kernels.simd import LANES
from nearcube.raster.pack_blocks import Layer, Transform
from nearcube.raster.workspace import round_up
from nearcube.spec.cells import GeoBox

_EDGE_TOLERANCE = 1e-8  # A position this many pixels before a pixel edge counts as on the edge.
_MAX_LATTICE_ERROR = 1e-3  # In source pixels. Beyond it, every pixel is transformed.
_EARTH_RADIUS = 6378137.0

Floats = NDArray[np.float64]


@dataclass(frozen=True, eq=False)
class SourceGrid:
    """The pixels and blocks of a layer. Layers with equal grids share an instance, which hashes cheaply."""

    crs: str
    transform: Transform
    height: int
    width: int
    block_size: int
    pixel_size: tuple[float, float]  # Height and width in metres.
    is_geographic: bool

    @property
    def is_rotated(self) -> bool:
        """Whether rows and columns do not follow the axes of the CRS."""
        return bool(self.transform[1] or self.transform[3])

    def compute_ratios(self, geobox: GeoBox) -> list[float]:
        """Return the size of a pixel of `geobox` in rows and in columns of this grid."""
        return _compute_ratios(self, geobox.epsg, geobox.resolution)

    def locate_points(self, x: Floats, y: Floats) -> tuple[Floats, Floats]:
        """Return the fractional (row, column) of points in the grid's CRS."""
        a, b, c, d, e, f = self.transform
        if self.is_geographic:
            x = x - 360 * np.round((x - c - a * self.width / 2) / 360)
        if not self.is_rotated:
            return (y - f) / e, (x - c) / a
        determinant = a * e - b * d
        return (a * (y - f) - d * (x - c)) / determinant, (e * (x - c) - b * (y - f)) / determinant


@dataclass(frozen=True, eq=False)
class PixelMap:
    """The source pixel under each target pixel, and the position relative to that pixel's centre.

    The arrays are (height, stride), or (height, 1) and (1, stride) if the map is separable; the stride is
    the width rounded up to `LANES`. Indices outside the raster are clamped to -1 and its length.
    """

    rows: NDArray[np.int32]
    row_fractions: NDArray[np.float32]
    columns: NDArray[np.int32]
    column_fractions: NDArray[np.float32]

    @property
    def is_separable(self) -> bool:
        """Whether the source row depends on the target row alone, and likewise for columns."""
        return bool(self.rows.shape[1] == 1)


def get_source_grid(layer: Layer) -> SourceGrid:
    """Return the grid of `layer`."""
    header = layer.header
    return _create_grid(header.crs, tuple(header.transform), header.height, header.width, layer.block_size)


@lru_cache(maxsize=4096)
def _create_grid(crs: str, transform: Transform, height: int, width: int, block_size: int) -> SourceGrid:
    a, b, _, d, e, f = transform
    is_geographic, unit = _describe_crs(crs)
    x_unit = unit * math.cos(math.radians(f + (d * width + e * height) / 2)) if is_geographic else unit
    pixel_size = math.hypot(b * x_unit, e * unit), math.hypot(a * x_unit, d * unit)
    return SourceGrid(crs, transform, height, width, block_size, pixel_size, is_geographic)


@lru_cache(maxsize=256)
def _describe_crs(crs: str) -> tuple[bool, float]:
    definition = pyproj.CRS(crs)
    unit = definition.axis_info[0].unit_conversion_factor
    return definition.is_geographic, unit * _EARTH_RADIUS if definition.is_geographic else unit


@lru_cache(maxsize=256)
def _get_transformer(epsg: int, crs: str) -> pyproj.Transformer | None:
    if crs == f"EPSG:{epsg}":
        return None
    return pyproj.Transformer.from_crs(epsg, crs, always_xy=True)


@lru_cache(maxsize=1024)
def _compute_ratios(grid: SourceGrid, epsg: int, resolution: float) -> list[float]:
    """Measure at the centre of the raster: a ratio that differed between cells would make seams."""
    a, b, c, d, e, f = grid.transform
    centre = c + (a * grid.width + b * grid.height) / 2, f + (d * grid.width + e * grid.height) / 2
    transformer = _get_transformer(epsg, grid.crs)
    if transformer:
        centre = transformer.transform(*centre, direction="INVERSE")
    x, y = centre[0] + np.array([0, resolution, 0]), centre[1] - np.array([0, 0, resolution])
    with np.errstate(invalid="ignore"):
        positions = grid.locate_points(*(transformer.transform(x, y) if transformer else (x, y)))
        ratios = [math.hypot(*(axis[1:] - axis[0])) for axis in positions]
    return [round(ratio, 6) if math.isfinite(ratio) else 1.0 for ratio in ratios]


def split_positions(positions: Floats, length: int) -> tuple[NDArray[np.int32], NDArray[np.float32]]:
    """Return the clamped index of the pixel at each position, and the offset from its centre."""
    positions = np.fmin(np.fmax(positions, -0.5), length + 0.5)
    indices = np.floor(positions + _EDGE_TOLERANCE)
    return indices.astype(np.int32), (positions - indices - 0.5).astype(np.float32)


def compute_pixel_map(geobox: GeoBox, grid: SourceGrid) -> PixelMap:
    """Return the map from `geobox` to `grid`. Its indices are those of an exact transformation."""
    transformer = _get_transformer(geobox.epsg, grid.crs)
    stride = round_up(geobox.width, LANES)

    def locate_pixels(rows: NDArray[np.int64], columns: NDArray[np.int64]) -> tuple[Floats, Floats]:
        x = geobox.left + (columns + 0.5) * geobox.resolution
        y = geobox.top - (rows + 0.5) * geobox.resolution
        if transformer is not None:
            x, y = transformer.transform(x + 0 * y, y + 0 * x)
        return grid.locate_points(x, y)

    def create_separable_map(rows: Floats, columns: Floats) -> PixelMap:
        return PixelMap(*split_positions(rows, grid.height), *split_positions(columns, grid.width))

    all_rows = np.arange(geobox.height)[:, None]
    all_columns = np.minimum(np.arange(stride), geobox.width - 1)[None]
    if transformer is None and not grid.is_rotated:
        return create_separable_map(*locate_pixels(all_rows, all_columns))

    with np.errstate(invalid="ignore"):  # Points outside the domain of the source CRS are infinite.
        node_rows = np.arange(0, geobox.height + 2 * LANES, LANES)[:, None]
        lattices = locate_pixels(node_rows, np.arange(0, stride + 2 * LANES, LANES)[None])
        skew = np.ptp(lattices[0], axis=1).max() + np.ptp(lattices[1], axis=0).max()
        if skew < _EDGE_TOLERANCE:  # Such as the two hemispheres of a UTM zone.
            rows, _ = locate_pixels(all_rows, all_columns[:, :1])
            return create_separable_map(rows, locate_pixels(all_rows[:1], all_columns)[1])

        axes = []
        for axis, (lattice, length) in enumerate(zip(lattices, (grid.height, grid.width), strict=True)):
            # Linear interpolation errs by an eighth of the second differences; this bound is four times that.
            error = sum(np.abs(np.diff(lattice, 2, direction)).max() for direction in (0, 1)) / 2 + 1e-6
            if error < _MAX_LATTICE_ERROR:
                indices = np.empty((geobox.height, stride), np.int32)
                fractions = np.empty(indices.shape, np.float32)
                interpolate_lattice(np.ascontiguousarray(lattice), length, indices, fractions)
                is_doubtful = (fractions > np.float32(0.5 - error)) | (fractions < np.float32(error - 0.5))
                doubtful = np.divmod(np.flatnonzero(is_doubtful), stride)
                indices[doubtful], fractions[doubtful] = split_positions(
                    locate_pixels(*doubtful)[axis], length
                )
                for array in (indices, fractions):
                    array[:, geobox.width :] = array[:, geobox.width - 1, None]
            else:
                indices, fractions = split_positions(locate_pixels(all_rows, all_columns)[axis], length)
            axes.append((indices, fractions))
    return PixelMap(*axes[0], *axes[1])
