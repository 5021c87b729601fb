"""Tells an imported crop of an archive's asset from the whole asset."""

import math
from typing import Any

import numpy as np
import shapely

from nearcube.sources.footprints import create_footprint
from nearcube.sources.stac import Item

# Degrees, about 3 m: rounded coordinates, and straight edges in place of projected ones, differ this much.
_MAX_TOLERANCE = 3e-5


def find_crop_extent(
    listed: Item, listed_key: str, imported: Item, imported_key: str
) -> shapely.Geometry | None:
    """Return the extent of an imported file in EPSG:4326, or None if it spans the `listed` item."""
    grid = imported.decode_grid(imported_key)
    outline = Item(geometry={"type": "Polygon", "coordinates": [grid.outline]}) if grid.outline else imported
    extent = create_footprint(outline)
    if listed_key in listed.assets and _spans_declared_grid(listed, listed_key, imported, imported_key):
        return None
    pixel_size = math.sqrt(extent.area / math.prod(grid.shape or (1,)))
    extent = extent.buffer(min(_MAX_TOLERANCE, pixel_size / 2), join_style="mitre")
    footprint = create_footprint(listed)
    # A footprint's long edges leave a projected tile by hundreds of metres, and so does its bounding box.
    if extent.covers(shapely.extract_unique_points(footprint)) or (
        footprint.equals(footprint.envelope) and extent.envelope.covers(footprint)
    ):
        return None
    return extent


def _spans_declared_grid(listed: Item, listed_key: str, imported: Item, imported_key: str) -> bool:
    """Return whether the imported file contains the grid that `listed` declares, to half a pixel."""
    declared, grid = listed.decode_grid(listed_key), imported.decode_grid(imported_key)
    if not (declared.shape and declared.transform and grid.shape and grid.transform):
        return False
    if listed.get_epsg(listed.decode_asset(listed_key)) != imported.get_epsg(
        imported.decode_asset(imported_key)
    ):
        return False
    height, width = declared.shape
    corners = _create_matrix(declared.transform) @ [[0, 0, width, width], [0, height, 0, height], [1] * 4]
    positions = np.linalg.solve(_create_matrix(grid.transform), corners)[1::-1].T  # (row, column).
    return bool(((positions >= -0.5) & (positions <= np.add(grid.shape, 0.5))).all())


def _create_matrix(transform: list[float]) -> np.ndarray[Any, Any]:
    return np.array([*transform[:6], 0, 0, 1], float).reshape(3, 3)
