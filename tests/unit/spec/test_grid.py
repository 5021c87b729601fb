import itertools
import re

import numpy as np
import pyproj
import pytest
import shapely

from nearcube.errors import InvalidRequestError
from nearcube.spec.cells import GeoBox
from nearcube.spec.grid import compute_footprints, select_groups
from tests.support.requests import create_features, create_request, select_cells


def transform_geometry(geometry, source_epsg, target_epsg):
    transformer = pyproj.Transformer.from_crs(source_epsg, target_epsg, always_xy=True)
    return shapely.transform(geometry, transformer.transform, interleaved=False)


@pytest.mark.parametrize("seed", range(20))
def test_selection_equals_exhaustive_search(seed):
    random = np.random.default_rng(seed)
    # Vertices on a lattice of half cells make exact contacts with edges and corners common.
    triangles = shapely.polygons(random.integers(-40, 40, (3, 3, 2)) * (50, 35))
    corners = random.integers(-40, 36, (10, 2))
    boxes = shapely.box(*(corners * (50, 35)).T, *((corners + random.integers(1, 5, (10, 2))) * (50, 35)).T)
    centre = shapely.Point(random.uniform(-300, 300, 2))
    polygons = [*triangles[shapely.area(triangles) > 0], *boxes, centre.buffer(1000) - centre.buffer(500)]
    columns, rows = np.mgrid[-21:21, -21:21].reshape(2, -1)
    cells = shapely.box(columns * 100, rows * 70, columns * 100 + 100, rows * 70 + 70)
    overlaps = (shapely.area(shapely.intersection(cells[:, None], polygons)) > 1e-6).any(axis=1)
    expected = {
        f"3857_x{column}_y{row}" for column, row in zip(columns[overlaps], rows[overlaps], strict=True)
    }
    grid = {"crs": 3857, "cell_size": [10, 7]}
    assert set(select_cells(region=create_features(polygons, 3857), grid=grid)) == expected


@pytest.mark.parametrize("epsg", [32631, 32734])
@pytest.mark.parametrize("is_utm", [True, False])
def test_bbox_on_cell_edges_selects_no_extra_cell(epsg, is_utm):
    region = {"bbox": [600_000, 5_500_000, 612_000, 5_505_500], "crs": epsg}
    cells = select_cells(region=region, grid={"crs": "utm" if is_utm else epsg})
    assert {cell_id: cell.geobox for cell_id, cell in cells.items()} == {
        f"{epsg}_x100_y1000": GeoBox(epsg, 600_000, 5_505_500, 10, 600, 550),
        f"{epsg}_x101_y1000": GeoBox(epsg, 606_000, 5_505_500, 10, 600, 550),
    }


def test_projected_bbox_is_divided_between_zones():
    cells = select_cells(region={"bbox": [702_000, 5_500_000, 738_000, 5_505_500], "crs": 32631})
    # The zone ends at x = 716.6 km here.
    assert [cell_id for cell_id in cells if "32631" in cell_id] == [
        f"32631_x{x}_y1000" for x in (117, 118, 119)
    ]
    assert {cell.geobox.epsg for cell in cells.values()} == {32631, 32632}


@pytest.mark.parametrize(
    ("region", "expected"),
    [
        ({"bbox": [5.9, 0, 6, 0.1]}, {32631}),
        ({"bbox": [6, -0.1, 6.1, 0]}, {32732}),
        ({"bbox": [5.9, -0.1, 6.1, 0.1]}, {32631, 32632, 32731, 32732}),
        ({"bbox": [600_000, 0, 606_000, 5500], "crs": 32631}, {32631}),
        ({"bbox": [600_000, -5500, 606_000, 0], "crs": 32631}, {32731}),
        (shapely.Point(6, 45), {32632}),
        (shapely.Point(180, -17), {32701}),
        (shapely.Point(3, 0), {32731}),
    ],
)
def test_zones_of_region(region, expected):
    assert {cell.geobox.epsg for cell in select_cells(region=region).values()} == expected


def test_point_on_corner_selects_cell_of_its_pixel():
    region = create_features([shapely.Point(600_000, 5_505_500)], 32631)
    assert list(select_cells(region=region)) == ["32631_x100_y1000"]


def test_antimeridian_spellings_agree():
    cells = select_cells(region={"bbox": [179.9, -17, -179.9, -16.9]})
    halves = shapely.MultiPolygon(
        [shapely.box(179.9, -17, 180, -16.9), shapely.box(-180, -17, -179.9, -16.9)]
    )
    unsplit = shapely.Polygon([(179.9, -17), (-179.9, -17), (-179.9, -16.9), (179.9, -16.9)])
    pacific_mercator = create_features([transform_geometry(unsplit, 4326, 3832)], 3832)
    for region in (halves, unsplit, shapely.box(179.9, -17, 180.1, -16.9), pacific_mercator):
        assert select_cells(region=region) == cells
    assert {(cell.geobox.epsg, round(cell.longitude)) for cell in cells.values()} == {
        (32760, 180),
        (32701, -180),
    }
    footprints = compute_footprints(cells.values())
    assert shapely.union_all(footprints).contains(halves)
    assert shapely.area(footprints) == pytest.approx(0.0028, rel=0.02)
    assert np.abs(shapely.get_coordinates(footprints)[:, 0]).max() == 180


def test_cell_and_group_do_not_depend_on_region():
    def index_cells(bbox, **grid):
        groups = select_groups(create_request(region={"bbox": bbox}, grid=grid))
        return {(group.key, cell.index): cell for group in groups for cell in group.cells}

    small, large = index_cells([5.9, 45, 6.1, 45.1]), index_cells([5, 44, 7, 46])
    assert small.items() <= large.items()
    assert all(re.fullmatch(r"[\w-]+", cell.id) for cell in large.values())
    assert not large.keys() & index_cells([5, 44, 7, 46], resolution=10.001).keys()
    assert not large.keys() & index_cells([5, 44, 7, 46], cell_size=[600, 551]).keys()


@pytest.mark.parametrize(("cell_side", "group_side"), [(600, 5), (20, 8), (4000, 1)])
def test_groups_are_aligned_and_consecutive_groups_adjacent(cell_side, group_side):
    extent = 8 * group_side * cell_side * 10
    region, grid = {"bbox": [0, 0, extent, extent], "crs": 3857}, {"crs": 3857, "cell_size": cell_side}
    groups = select_groups(create_request(region=region, grid=grid))
    assert [group.cell_mask for group in groups] == [(1 << group_side**2) - 1] * 64
    for first, second in itertools.pairwise(group.cells[0].geobox for group in groups):
        assert abs(first.left - second.left) + abs(first.top - second.top) == extent / 8


def test_trial_spreads_and_cells_restricts():
    keys = {"region": {"bbox": [0, 0, 240_000, 220_000], "crs": 3857}, "grid": {"crs": 3857}}
    trial = select_cells(**keys, trial=4)
    assert len({(cell.geobox.left < 120_000, cell.geobox.top <= 110_000) for cell in trial.values()}) == 4
    assert select_cells(**keys, cells=sorted(trial)) == trial
    assert len(select_cells(**keys, trial=5000)) == 1600
    with pytest.raises(InvalidRequestError, match="'3857_x40_y0' is not a cell"):
        select_cells(**keys, cells=["3857_x40_y0"])


def test_cell_limit_is_exact():
    grid = {"crs": 3857, "cell_size": 1}
    box = shapely.box(0, 0, 4000, 2500)
    assert len(select_cells(region=create_features([box, box], 3857), grid=grid)) == 100_000
    for keys in (
        {"region": create_features([box, shapely.Point(-5, 5)], 3857), "grid": grid},
        {"region": {"bbox": [-180, -90, 180, 90]}},
        {"grid": {"resolution": 0.0001, "cell_size": 1}},
    ):
        with pytest.raises(InvalidRequestError, match="the limit is 100,000"):
            select_cells(**keys)


def test_geographic_grid_needs_resolution_in_degrees():
    assert len(select_cells(grid={"crs": 4326, "resolution": 0.0001, "cell_size": 500})) == 4
    with pytest.raises(InvalidRequestError, match="the degree"):
        select_cells(grid={"crs": 4326})


CUSTOM_BOXES = [shapely.box(x, 5_500_005, x + 1000, 5_500_805) for x in range(600_005, 610_005, 1000)]
CUSTOM_IDS = [f"plot-{index:02}" for index in range(10)]


def test_custom_grid_keeps_ids_and_bounds():
    grid = {"cells": create_features(CUSTOM_BOXES, 32631, name=CUSTOM_IDS), "id_column": "name"}
    cells = select_cells(region=None, grid=grid)
    assert list(cells) == CUSTOM_IDS
    assert cells["plot-03"].geobox == GeoBox(32631, 603_005, 5_500_805, 10, 100, 80)
    region = create_features([CUSTOM_BOXES[3], shapely.Point(607_005, 5_500_400)], 32631)
    assert select_cells(region=region, grid=grid) == {name: cells[name] for name in ("plot-03", "plot-07")}
    with pytest.raises(InvalidRequestError, match="selects no cell"):
        select_cells(grid=grid)


def test_custom_group_key_and_index_determine_geobox():
    def index_geoboxes(boxes):
        groups = select_groups(create_request(region=None, grid={"cells": create_features(boxes, 32631)}))
        return {(group.key, cell.index): cell.geobox for group in groups for cell in group.cells}

    original, edited = index_geoboxes(CUSTOM_BOXES), index_geoboxes(CUSTOM_BOXES[1:])
    assert index_geoboxes(CUSTOM_BOXES[::-1]) == original
    assert all(original.get(key, geobox) == geobox for key, geobox in edited.items())
    crowded = index_geoboxes(CUSTOM_BOXES[:1] * 200)
    assert (len(crowded), max(index for _, index in crowded)) == (200, 63)


def test_custom_grid_in_degrees_recovers_utm_cells():
    box = shapely.box(600_000, 5_500_000, 606_000, 5_505_500)
    triangle = shapely.Polygon([(600_001, 5_500_001), (600_095, 5_500_001), (600_001, 5_500_033)])
    outlines = [transform_geometry(box, 32631, 4326), transform_geometry(triangle, 32733, 4326)]
    features = create_features(shapely.set_precision(outlines, 1e-6), cell_id=[7, 8.0])
    assert {
        name: cell.geobox for name, cell in select_cells(region=None, grid={"cells": features}).items()
    } == {
        "7": GeoBox(32631, 600_000, 5_505_500, 10, 600, 550),
        "8": GeoBox(32733, 600_000, 5_500_040, 10, 10, 4),
    }


def test_custom_grid_takes_crs_from_column():
    features = create_features(CUSTOM_BOXES[:2], 32631, zone=[32631, "EPSG:32632"])
    cells = select_cells(region=None, grid={"cells": features, "crs_column": "zone"})
    assert [cell.geobox.epsg for cell in cells.values()] == [32631, 32632]


@pytest.mark.parametrize("ids", [["a", "A"], ["a", "../b"], ["a", None], ["a", "nul"], ["a", "=1+1"]])
def test_unsafe_custom_ids_are_refused(ids):
    with pytest.raises(InvalidRequestError, match=r"grid\.cells"):
        select_cells(region=None, grid={"cells": create_features(CUSTOM_BOXES[:2], 32631, cell_id=ids)})
