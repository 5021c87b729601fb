"""Custom grids: cells and ids from the user's own polygons."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np
import shapely

from nearcube.errors import InvalidRequestError
from nearcube.spec import limits
from nearcube.spec.cells import MAX_GROUP_CELLS, Cell, CellGroup, GeoBox
from nearcube.spec.encoding import digest_value
from nearcube.spec.grid_layout import (
    check_cell_extent,
    compute_hilbert_indices,
    compute_longitudes,
    get_group_side,
)
from nearcube.spec.grid_zones import find_zones
from nearcube.spec.region import Indices, Region, get_crs, load_region, project_region, project_vertices
from nearcube.spec.region_forms import WGS84, FeatureCollection
from nearcube.spec.request_sections import GridOptions
from nearcube.spec.request_values import normalize_crs

_TOLERANCE_PIXELS = 0.02  # Covers coordinates that were saved in degrees with six decimals.
_CELL_ID = re.compile(r"(?!(?i:con|prn|aux|nul|com\d|lpt\d)(\.|$))\w([\w.+-]{0,98}\w)?", re.ASCII)


def _read_ids(cells: FeatureCollection, id_column: str | None) -> list[str]:
    if id_column is None and "cell_id" in cells.get_column_names():
        id_column = "cell_id"
    ids = []
    for index, value in enumerate(cells.get_ids(id_column)):
        cell_id = str(int(value) if isinstance(value, float) and value.is_integer() else value).strip()
        if value is None or not _CELL_ID.fullmatch(cell_id):
            raise InvalidRequestError(
                f"grid.cells: id {value!r:.120} of feature {index} is not a portable file name; use at most "
                "100 letters, digits and '_', with '.', '+' and '-' only between them"
            )
        ids.append(cell_id)
    duplicate, count = Counter(cell_id.lower() for cell_id in ids).most_common(1)[0]
    if count > 1:
        raise InvalidRequestError(f"grid.cells: {count} features have the id {duplicate!r}, ignoring case")
    return ids


def _read_epsg_codes(grid: GridOptions, cells: FeatureCollection, outlines: Region) -> Indices:
    """Return each cell's CRS: `crs_column`, `grid.crs`, the file's projected CRS, or the UTM zone."""
    if grid.crs_column:
        names = [str(normalize_crs(value)) for value in cells.get_column(grid.crs_column)]
    elif grid.crs != "utm" or get_crs(cells.crs).is_projected:
        names = [cells.crs if grid.crs == "utm" else grid.crs] * len(cells.features)
    else:
        codes = np.zeros(len(cells.features), dtype=np.int64)
        by_area = outlines.select_parts(np.argsort(shapely.area(outlines.parts), kind="stable"))
        codes[by_area.feature_indices] = find_zones(
            *shapely.get_coordinates(shapely.centroid(by_area.parts)).T
        )
        return codes
    for name in set(names):
        if not re.fullmatch(r"EPSG:\d{1,9}", name):
            raise InvalidRequestError(f"grid.cells: {name[:40]!r} is not an EPSG code; set grid.crs")
    return np.array([int(name.removeprefix("EPSG:")) for name in names])


def _create_geoboxes(outlines: Region, epsg: int, resolution: float) -> list[GeoBox]:
    """Return a GeoBox for each feature of `outlines`, in the order of the feature indices.

    Bounds of a whole number of pixels are kept. Any others are extended to multiples of `resolution`.
    """
    starts = np.unique(outlines.feature_indices, return_index=True)[1]
    bounds = shapely.bounds(outlines.parts) / resolution
    bounds = np.where(np.abs(bounds - np.round(bounds)) <= _TOLERANCE_PIXELS, np.round(bounds), bounds)
    lower, upper = np.minimum.reduceat(bounds[:, :2], starts), np.maximum.reduceat(bounds[:, 2:], starts)
    is_whole = (np.abs(upper - lower - np.round(upper - lower)) <= _TOLERANCE_PIXELS).all(axis=1)[:, None]
    lower, upper = np.where(is_whole, lower, np.floor(lower)), np.where(is_whole, upper, np.ceil(upper))
    sizes = np.maximum(np.round(upper - lower), 1).astype(np.int64)
    if sizes.max() > limits.MAX_CELL_SIDE:
        raise InvalidRequestError(
            f"grid.cells: a cell is {sizes.max():,} pixels across; the limit is {limits.MAX_CELL_SIDE:,}"
        )
    check_cell_extent(epsg, sizes.max() * resolution)
    corners = np.round(
        np.column_stack([lower[:, 0], upper[:, 1]]) * resolution, 7 if resolution >= 0.01 else 12
    )
    return [
        GeoBox(epsg, left + 0.0, top + 0.0, resolution, width, height)
        for (left, top), (width, height) in zip(corners.tolist(), sizes.tolist(), strict=True)
    ]


def _select_features(outlines: Region, nearby: Region, resolution: float) -> set[int]:
    """Return the features of `outlines` that share area with `nearby` or contain one of its points."""
    margin = _TOLERANCE_PIXELS * resolution
    is_point = shapely.get_dimensions(nearby.parts) == 0
    interiors = shapely.buffer(outlines.parts, -margin, join_style="mitre")
    interiors = np.where(shapely.is_empty(interiors), outlines.parts, interiors)
    by_area = shapely.STRtree(interiors).query(nearby.parts[~is_point], predicate="intersects")[1]
    # Like a pixel, a cell contains its left and top edges.
    points = shapely.points(
        shapely.get_coordinates(nearby.parts[is_point]) + np.array([1, -1]) * margin / 2000
    )
    by_point = shapely.STRtree(outlines.parts).query(points, predicate="intersects")[1]
    return set(outlines.feature_indices[np.concatenate([by_area, by_point])].tolist())


def _group_cells(epsg: int, geoboxes: list[GeoBox], ids: list[str | None]) -> Iterator[CellGroup]:
    """Group all cells of one CRS, and yield the groups without the cells whose id is None.

    The key is the digest of every member's GeoBox, so key and index determine a cell in any request.
    """
    bounds = np.array([geobox.bounds for geobox in geoboxes])
    centres = (bounds[:, :2] + bounds[:, 2:]) / 2
    longitudes = compute_longitudes(epsg, centres[:, 0], centres[:, 1])
    median_size = np.median([(geobox.width, geobox.height) for geobox in geoboxes], axis=0)
    group_extent = median_size * [get_group_side(side) for side in median_size] * geoboxes[0].resolution
    curve_indices = compute_hilbert_indices((centres // group_extent).astype(np.int64))
    blocks = defaultdict(list)
    for index in np.lexsort((*bounds.T, curve_indices)).tolist():
        blocks[curve_indices[index]].append(index)
    for block in blocks.values():
        for start in range(0, len(block), MAX_GROUP_CELLS):
            members = block[start : start + MAX_GROUP_CELLS]
            cells = tuple(
                Cell(cell_id, bit, geoboxes[index], longitudes[index])
                for bit, index in enumerate(members)
                if (cell_id := ids[index]) is not None
            )
            if cells:
                digest = digest_value([geoboxes[index] for index in members])[:32]
                yield CellGroup(f"{epsg}_{digest}_{start}", cells)


def select_custom_groups(
    grid: GridOptions, cells: FeatureCollection, region: Region | None
) -> list[CellGroup]:
    """Return the groups of the custom grid `cells` that `region` selects; None selects every cell."""
    limits.check_cell_count(len(cells.features))
    ids = _read_ids(cells, grid.id_column)
    outlines = load_region(cells)
    outlines = outlines.select_parts(shapely.get_dimensions(outlines.parts) == 2)
    if len(missing := np.setdiff1d(np.arange(len(ids)), outlines.feature_indices)):
        raise InvalidRequestError(f"grid.cells: cell {ids[missing[0]]!r} has no polygon")
    epsg_codes = _read_epsg_codes(grid, cells, outlines)
    if region is not None:
        region_in_degrees = project_region(region, WGS84)
        region_index = shapely.STRtree(region_in_degrees.parts)
    groups: list[CellGroup] = []
    for epsg in np.unique(epsg_codes).tolist():
        members = outlines.select_parts(epsg_codes[outlines.feature_indices] == epsg)
        projected = project_vertices(members, f"EPSG:{epsg}")
        feature_indices = np.unique(projected.feature_indices).tolist()
        geoboxes = _create_geoboxes(projected, epsg, grid.resolution)
        selected = set(feature_indices)
        if region is not None:
            nearby_parts = region_index.query(project_region(members, WGS84).parts)[1]
            is_nearby = np.isin(region.feature_indices, region_in_degrees.feature_indices[nearby_parts])
            nearby = project_region(region.select_parts(is_nearby), projected.crs)
            selected = _select_features(projected, nearby, grid.resolution)
        groups += _group_cells(
            epsg, geoboxes, [ids[index] if index in selected else None for index in feature_indices]
        )
    return groups
