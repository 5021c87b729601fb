"""Which cells of a regular grid a set of geometries selects.

Every polygon descends a quadtree of cells, all polygons at once. A block inside a polygon is not divided, so
the work follows the length of the boundary, and an oversized region is refused after a few levels.
"""

import numpy as np
import shapely
from numpy.typing import NDArray

from nearcube.spec.limits import check_cell_count
from nearcube.spec.region import Geometries, Indices

# An overlap narrower than this many pixels is rounding error, not shared area.
TOLERANCE_PIXELS = 1e-5
_QUADRANTS = np.array([(0, 0), (1, 0), (0, 1), (1, 1)])


def _encode_positions(positions: Indices) -> NDArray[np.complex128]:
    """Return one scalar for each (column, row), for set operations."""
    return np.ascontiguousarray(positions, dtype=np.float64).view(np.complex128)[:, 0]


def _find_unique(positions: Indices) -> Indices:
    return positions[np.unique(_encode_positions(positions), return_index=True)[1]]


def _divide_blocks(blocks: Indices) -> Indices:
    children: Indices = (blocks[:, None] * 2 + _QUADRANTS).reshape(-1, 2)
    return children


def select_positions(
    parts: Geometries, resolution: float, cell_size: tuple[int, int], previous_count: int
) -> Indices:
    """Return the distinct (column, row) of the cells that share area with a polygon or contain a point.

    Column 0 starts at x = 0 and row 0 at y = 0, and rows count northwards. Like a pixel, a cell contains its
    left and top edges. `previous_count` cells of other UTM zones count towards MAX_CELL_COUNT.
    """
    extent = np.array(cell_size) * resolution
    tolerance = TOLERANCE_PIXELS * resolution
    bounds = shapely.bounds(parts)
    is_point = shapely.get_dimensions(parts) == 0
    scaled_points = (bounds[is_point, :2] + (tolerance, -tolerance)) / extent
    polygons, bounds = parts[~is_point], bounds[~is_point]
    first = np.floor((bounds[:, :2] + tolerance) / extent).astype(np.int64)
    last = np.maximum(first, np.floor((bounds[:, 2:] - tolerance) / extent).astype(np.int64))
    spans = (last - first).max(axis=1)
    check_cell_count(previous_count + int(spans.max(initial=-1)) + 1)
    known_positions = np.concatenate([np.floor(scaled_points).astype(np.int64), first[spans == 0]])

    # A polygon enters at the level at which 2 x 2 blocks cover its bounds.
    entry_levels = np.where(spans == 0, -1, np.frexp(spans - 1)[1])
    shapely.prepare(polygons[spans > 0])
    owners = np.empty(0, dtype=np.int64)  # The polygon of each candidate block.
    blocks = interior = np.empty((0, 2), dtype=np.int64)
    for level in range(entry_levels.max(initial=-1), -1, -1):
        entering = np.flatnonzero(entry_levels == level)
        owners = np.concatenate([owners, entering]).repeat(4)
        entry_blocks = ((first[entering] >> level)[:, None] + _QUADRANTS).reshape(-1, 2)
        blocks, interior = np.concatenate([_divide_blocks(blocks), entry_blocks]), _divide_blocks(interior)
        selected = interior if level else np.concatenate([interior, known_positions])
        is_candidate = ((blocks >= first[owners] >> level) & (blocks <= last[owners] >> level)).all(axis=1)
        is_candidate &= ~np.isin(_encode_positions(blocks), _encode_positions(selected))
        owners, blocks = owners[is_candidate], blocks[is_candidate]

        lower, upper = (blocks << level) * extent + tolerance, ((blocks + 1) << level) * extent - tolerance
        boxes = shapely.box(*lower.T, *upper.T)
        intersects = shapely.intersects(polygons[owners], boxes)
        owners, blocks, boxes = owners[intersects], blocks[intersects], boxes[intersects]
        if level:
            is_interior = shapely.contains_properly(polygons[owners], boxes)
            interior = np.concatenate([interior, _find_unique(blocks[is_interior])])
            owners, blocks = owners[~is_interior], blocks[~is_interior]
            check_cell_count(previous_count + len(interior) * 4**level + len(_find_unique(blocks)))

    positions = _find_unique(np.concatenate([known_positions, interior, blocks]))
    check_cell_count(previous_count + len(positions))
    return positions
