"""The cells that a request selects, in groups."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import shapely

from nearcube.errors import InvalidRequestError
from nearcube.spec.cells import Cell, CellGroup, GeoBox
from nearcube.spec.grid_custom import select_custom_groups
from nearcube.spec.grid_layout import (
    check_cell_extent,
    compute_hilbert_indices,
    compute_longitudes,
    get_group_side,
)
from nearcube.spec.grid_selection import select_positions
from nearcube.spec.grid_zones import split_by_zone
from nearcube.spec.region import (
    Geometries,
    Indices,
    Region,
    get_transformer,
    load_region,
    project_region,
    split_at_antimeridian,
)
from nearcube.spec.region_forms import WGS84, FeatureCollection
from nearcube.spec.request import Request
from nearcube.spec.request_sections import GridOptions
from nearcube.spec.request_values import suggest_name

_FOOTPRINT_SEGMENT_METRES = 3000  # Such a segment deviates from the cell's edge by about 20 cm.


def _project_to_grid(region: Region, crs: str) -> Iterable[tuple[int, Region]]:
    if crs == "utm":
        return split_by_zone(region)
    if region.crs != crs:
        region = project_region(project_region(region, WGS84), crs)  # Splits at the antimeridian on the way.
    return [(int(crs.removeprefix("EPSG:")), region)]


def _create_groups(grid: GridOptions, epsg: int, positions: Indices) -> Iterator[CellGroup]:
    """Yield the groups of the cells at `positions`, along a Hilbert curve."""
    width, height = grid.cell_size
    resolution = grid.resolution
    column_count, row_count = get_group_side(width), get_group_side(height)
    group_positions, offsets = np.divmod(positions, (column_count, row_count))
    indices = (row_count - 1 - offsets[:, 1]) * column_count + offsets[:, 0]  # From the top left.
    order = np.lexsort((indices, *group_positions.T, compute_hilbert_indices(group_positions)))
    group_positions, indices = group_positions[order], indices[order]
    columns, rows = positions[order].T
    lefts, tops = columns * width * resolution, (rows + 1) * height * resolution
    longitudes = compute_longitudes(epsg, lefts + width * resolution / 2, tops - height * resolution / 2)
    cells = tuple(
        Cell(f"{epsg}_x{column}_y{row}", index, GeoBox(epsg, left, top, resolution, width, height), longitude)
        for column, row, index, left, top, longitude in zip(
            columns.tolist(),
            rows.tolist(),
            indices.tolist(),
            lefts.tolist(),
            tops.tolist(),
            longitudes,
            strict=True,
        )
    )
    starts = [0, *(np.flatnonzero(np.diff(group_positions, axis=0).any(axis=1)) + 1).tolist()]
    prefix = f"{epsg}_{repr(resolution).removesuffix('.0')}_{width}x{height}"
    for start, end, (column, row) in zip(
        starts, [*starts[1:], len(cells)], group_positions[starts].tolist(), strict=True
    ):
        yield CellGroup(f"{prefix}_{column}_{row}", cells[start:end])


def _select_regular_groups(grid: GridOptions, region: Region) -> list[CellGroup]:
    positions_by_epsg: dict[int, Indices] = {}
    for epsg, part in _project_to_grid(region, grid.crs):
        check_cell_extent(epsg, max(grid.cell_size) * grid.resolution)
        previous_count = sum(map(len, positions_by_epsg.values()))
        if len(positions := select_positions(part.parts, grid.resolution, grid.cell_size, previous_count)):
            positions_by_epsg[epsg] = positions
    return [
        group
        for epsg, positions in positions_by_epsg.items()
        for group in _create_groups(grid, epsg, positions)
    ]


def _restrict_groups(groups: list[CellGroup], request: Request) -> list[CellGroup]:
    """Apply the request's `cells` and then its `trial`."""
    ids = [cell.id for group in groups for cell in group.cells]
    if request.cells:
        requested = set(request.cells)
        if unknown := requested.difference(ids):
            hint = suggest_name(min(unknown), ids[:2000])
            raise InvalidRequestError(f"cells: {min(unknown)!r} is not a cell of the region; {hint}")
        ids = [cell_id for cell_id in ids if cell_id in requested]
    if request.trial and request.trial < len(ids):
        # Equal intervals of a Hilbert curve are compact areas; take the middle cell of each.
        ids = [ids[(2 * index + 1) * len(ids) // (2 * request.trial)] for index in range(request.trial)]
    selected = set(ids)
    restricted = (
        CellGroup(group.key, tuple(cell for cell in group.cells if cell.id in selected)) for group in groups
    )
    return [group for group in restricted if group.cells]


def select_groups(request: Request) -> list[CellGroup]:
    """Return the cells of a request in wire form, grouped, with neighbouring groups close in the list.

    Raises InvalidRequestError if the geometry is invalid, selects no cell, or selects too many.
    """
    grid = request.grid
    if isinstance(grid.cells, FeatureCollection):
        region = None if request.region == grid.cells else load_region(request.region)
        groups = select_custom_groups(grid, grid.cells, region)
    else:
        groups = _select_regular_groups(grid, load_region(request.region))
    if not groups:
        raise InvalidRequestError("the region selects no cell of the grid")
    return _restrict_groups(groups, request) if request.cells or request.trial else groups


def compute_geobox_footprints(geoboxes: Sequence[GeoBox]) -> Geometries:
    """Return the outline of each GeoBox in EPSG:4326, as two polygons where it crosses the antimeridian."""
    # The vertex count depends on the GeoBox alone, so a cell has the same outline in every request.
    batches = defaultdict(list)
    for index, geobox in enumerate(geoboxes):
        extent = max(geobox.width, geobox.height) * geobox.resolution
        batches[geobox.epsg, min(32, -int(-extent // _FOOTPRINT_SEGMENT_METRES))].append(index)
    footprints = np.empty(len(geoboxes), dtype=object)
    for (epsg, segment_count), indices in batches.items():
        left, bottom, right, top = np.array([geoboxes[index].bounds for index in indices]).T[:, :, None]
        distances = np.arange(4 * segment_count) / segment_count
        x = left + (right - left) * np.interp(distances, range(5), (0, 1, 1, 0, 0))
        y = bottom + (top - bottom) * np.interp(distances, range(5), (0, 0, 1, 1, 0))
        coordinates = np.stack(get_transformer(f"EPSG:{epsg}", WGS84).transform(x, y), axis=-1)
        if not np.isfinite(coordinates).all():
            raise InvalidRequestError(f"a cell reaches outside the valid area of EPSG:{epsg}")
        footprints[indices] = shapely.polygons(coordinates)
    return split_at_antimeridian(footprints)


def compute_footprints(cells: Iterable[Cell]) -> Geometries:
    """Return the outline of each cell in EPSG:4326; see `compute_geobox_footprints`."""
    return compute_geobox_footprints([cell.geobox for cell in cells])
