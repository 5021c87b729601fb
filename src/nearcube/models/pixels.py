"""The pixels that belong to a point or polygon, for samples and for per-field results."""

import math
from typing import Any

import numpy as np
import shapely
from numpy.typing import NDArray

from nearcube.spec.cells import GeoBox
from nearcube.spec.grid_selection import TOLERANCE_PIXELS
from nearcube.spec.grid_zones import find_zones
from nearcube.spec.region import Indices, get_transformer
from nearcube.spec.region_forms import WGS84


def compute_centres(rows: NDArray[Any], columns: NDArray[Any], geobox: GeoBox) -> tuple[Any, Any]:
    """Return the x and y of pixel centres."""
    return geobox.left + (columns + 0.5) * geobox.resolution, geobox.top - (rows + 0.5) * geobox.resolution


def _compute_index_range(start: float, end: float, geobox: GeoBox, size: int) -> Indices:
    """Return the indices below `size` of the pixels from the distance `start` to the distance `end`."""
    first, last = (math.floor(distance / geobox.resolution + TOLERANCE_PIXELS) for distance in (start, end))
    return np.arange(max(first, 0), min(last + 1, size), dtype=np.int64)


def _find_part_pixels(part: Any, geobox: GeoBox, clip_to_zone: bool) -> Indices:
    left, bottom, right, top = part.bounds
    columns = _compute_index_range(left - geobox.left, right - geobox.left, geobox, geobox.width)
    rows = _compute_index_range(geobox.top - top, geobox.top - bottom, geobox, geobox.height)[:, None]
    indices: Indices = (rows * geobox.width + columns).ravel()
    if part.geom_type == "Point":
        x, y = np.full(len(indices), left), np.full(len(indices), top)
    else:
        # The offsets give a centre on the common edge of two polygons to exactly one of them.
        x, y = compute_centres(rows + TOLERANCE_PIXELS / np.pi, columns + TOLERANCE_PIXELS, geobox)
        shapely.prepare(part)
        indices = indices[shapely.contains_xy(part, x, y).ravel()]
        x, y = compute_centres(indices // geobox.width, indices % geobox.width, geobox)
    if clip_to_zone and len(indices):
        degrees = get_transformer(f"EPSG:{geobox.epsg}", WGS84).transform(x, y)
        indices = indices[find_zones(*np.round(degrees, 11)) == geobox.epsg]  # Without round-trip error.
    return indices


def find_pixels(geometry: Any, geobox: GeoBox, clip_to_zone: bool = False) -> tuple[Indices, Indices]:
    """Return the rows and columns of the pixels that contain a point, or whose centres a polygon contains.

    `geometry` is one geometry, or an array of them, in the CRS of `geobox`. Cells of adjacent UTM zones
    overlap; `clip_to_zone` omits the ground outside the cell's own zone, so that none is counted twice.
    """
    parts = shapely.get_parts(geometry)
    indices = [_find_part_pixels(part, geobox, clip_to_zone) for part in parts[~shapely.is_empty(parts)]]
    if len(indices) != 1:
        indices = [np.unique(np.concatenate([np.empty(0, dtype=np.int64), *indices]))]
    rows, columns = np.divmod(indices[0], geobox.width)
    return rows, columns
