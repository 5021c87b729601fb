"""Arithmetic common to the regular grid and to custom grids."""

import numpy as np
from numpy.typing import NDArray

from nearcube.errors import InvalidRequestError
from nearcube.spec.grid_zones import get_central_meridian
from nearcube.spec.region import Indices, get_crs, get_transformer
from nearcube.spec.region_forms import WGS84

_GROUP_PIXELS = 3000
_MAX_GROUP_SIDE = 8  # The square root of MAX_GROUP_CELLS.
_MAX_CELL_METRES = 2_000_000
_METRES_PER_DEGREE = 111_320


def get_group_side(cell_side: float) -> int:
    """Return the number of cells along a side of a group, for cells of `cell_side` pixels."""
    return min(_MAX_GROUP_SIDE, max(1, round(_GROUP_PIXELS / cell_side)))


def check_cell_extent(epsg: int, extent: float) -> None:
    """Refuse cells whose side, `extent` in the units of `epsg`, is too long to be intended."""
    crs = get_crs(f"EPSG:{epsg}")
    axis = crs.axis_info[0]
    if extent * (_METRES_PER_DEGREE if crs.is_geographic else axis.unit_conversion_factor) > _MAX_CELL_METRES:
        raise InvalidRequestError(
            f"a cell would be {extent:g} units across; the limit is {_MAX_CELL_METRES // 1000:,} km. "
            f"grid.resolution is in the unit of EPSG:{epsg}, the {axis.unit_name}"
        )


def compute_longitudes(epsg: int, x: NDArray[np.float64], y: NDArray[np.float64]) -> list[float]:
    """Return `Cell.longitude` for the cell centres (x, y)."""
    longitudes = np.asarray(get_transformer(f"EPSG:{epsg}", WGS84).transform(x, y)[0])
    if not np.isfinite(longitudes).all():
        raise InvalidRequestError(f"the region reaches outside the valid area of grid.crs EPSG:{epsg}")
    if (meridian := get_central_meridian(epsg)) is not None:
        longitudes = longitudes - 360 * np.round((longitudes - meridian) / 360)
    # Rounding keeps solar days independent of the last digits of a PROJ release.
    rounded: list[float] = np.round(longitudes, 6).tolist()
    return rounded


def compute_hilbert_indices(positions: Indices) -> Indices:
    """Return the index of each (column, row) along a Hilbert curve, on which neighbours are adjacent."""
    offsets = positions - positions.min(axis=0)
    bit_count = int(offsets.max()).bit_length()
    x, y = (offsets >> max(0, bit_count - 31)).T
    indices = np.zeros(len(positions), dtype=np.int64)
    for bit in reversed(range(min(bit_count, 31))):
        x_bit, y_bit = x >> bit & 1, y >> bit & 1
        indices = indices * 4 + (3 * x_bit ^ y_bit)
        x, y = np.where(y_bit, x, y ^ -x_bit), np.where(y_bit, y, x ^ -x_bit)
    return indices
