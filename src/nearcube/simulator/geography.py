"""The tile grid, and the world plane in which fields, clouds and swaths are defined for all zones."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache

import numpy as np
import pyproj
import shapely
from numpy.typing import NDArray

from nearcube.errors import InvalidRequestError
from nearcube.simulator.settings import Imagery

_LETTERS = "ABCDEFGHJKLMNPQRSTUVWXYZ"
POLYNOMIAL_UNIT = 1e5  # Metres; keeps the least-squares fit well conditioned.


@dataclass(frozen=True, eq=False)
class Zone:
    """A UTM zone, with a cubic polynomial that maps its coordinates to the world plane."""

    epsg: int
    centre: tuple[float, float]
    coefficients: NDArray[np.float64]  # [world axis, power of x, power of y], relative to `centre`.


@dataclass(frozen=True, eq=False)
class Tile:
    """One square of the tile grid."""

    name: str  # Has the form of an MGRS tile name.
    zone: Zone
    left: float
    top: float
    outline: shapely.Polygon  # In the world plane.


@cache
def _get_transformer(source_epsg: int, target_epsg: int) -> pyproj.Transformer:
    return pyproj.Transformer.from_crs(source_epsg, target_epsg, always_xy=True)


def project_geometry(geometry: shapely.Geometry, source_epsg: int, target_epsg: int) -> shapely.Geometry:
    """Transform the vertices of a geometry, or of an array of geometries."""
    transformer = _get_transformer(source_epsg, target_epsg)
    return shapely.transform(geometry, transformer.transform, interleaved=False)


def _split_extent(imagery: Imagery) -> Iterator[tuple[int, shapely.Polygon]]:
    extent = shapely.box(*imagery.bbox)
    for base_epsg, south, north in ((32600, 0, 90), (32700, -90, 0)):
        for number in range(1, 61):
            part = extent & shapely.box(number * 6 - 186, south, number * 6 - 180, north)
            if part.area > 0:
                yield base_epsg + number, project_geometry(part.segmentize(0.1), 4326, base_epsg + number)


def get_world_epsg(imagery: Imagery) -> int:
    """Return the CRS of the world plane, which is the extent's first UTM zone."""
    return next(_split_extent(imagery))[0]


def _fit_zone(epsg: int, area: shapely.Polygon, world_epsg: int) -> Zone:
    left, bottom, right, top = area.bounds
    centre = (left + right) / 2, (bottom + top) / 2
    x, y = (axis.ravel() for axis in np.meshgrid(np.linspace(left, right, 9), np.linspace(bottom, top, 9)))
    terms = np.polynomial.polynomial.polyvander2d(
        (x - centre[0]) / POLYNOMIAL_UNIT, (y - centre[1]) / POLYNOMIAL_UNIT, [3, 3]
    )
    solution = np.linalg.lstsq(terms, np.transpose(_get_transformer(epsg, world_epsg).transform(x, y)))[0]
    # Rounding removes the last bits, which depend on the machine's BLAS kernels.
    return Zone(epsg, centre, np.ascontiguousarray(solution.T.round().reshape(2, 4, 4), np.float64))


def create_tiles(imagery: Imagery) -> list[Tile]:
    """Return, for each UTM zone, the tiles that are needed to cover its part of the extent."""
    world_epsg = get_world_epsg(imagery)
    size = imagery.tile_size * imagery.resolution
    stride = (imagery.tile_size - imagery.tile_overlap) * imagery.resolution
    tiles = []
    for epsg, area in _split_extent(imagery):
        zone = _fit_zone(epsg, area.buffer(max(size, POLYNOMIAL_UNIT)), world_epsg)
        first_column, first_row, last_column, last_row = (math.floor(bound / stride) for bound in area.bounds)
        columns, rows = range(first_column, last_column + 1), range(first_row, last_row + 1)
        if max(len(columns), len(rows)) > len(_LETTERS):
            raise InvalidRequestError(f"bbox spans more than {len(_LETTERS)} tiles; increase tile_size")
        for column, row in itertools.product(columns, rows):
            left, top = column * stride, (row + 1) * stride
            if not area.intersects(shapely.box(left, top - stride, left + stride, top)):
                continue
            square = shapely.box(left, top - size, left + size, top).segmentize(size / 4)
            latitude = project_geometry(square.centroid, epsg, 4326).y
            letters = (min(int(latitude + 80) // 8 + 2, 21), column, row)
            name = f"{epsg % 100:02}" + "".join(_LETTERS[index % len(_LETTERS)] for index in letters)
            tiles.append(Tile(name, zone, left, top, project_geometry(square, epsg, world_epsg)))
    return tiles
