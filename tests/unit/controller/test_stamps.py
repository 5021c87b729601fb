"""Each input that affects a result changes the stamps of the cells that it reaches; nothing else does."""

import datetime
import json

import pytest
import shapely
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from nearcube.controller import planner
from nearcube.spec.grid import compute_footprints, select_groups
from nearcube.spec.request import parse_request
from nearcube.spec.scenes import Granule, Scene
from nearcube.spec.source import Source

SOURCE = Source("s2", "http://127.0.0.1:1/", "sentinel-2-l2a", "sentinel-2-l2a")
MODEL = {"path": "model.py", "entry_point": "predict", "version": "1", "params": {"a": 1, "b": 2}}
REQUEST = {
    "source": "s2",
    "region": {"bbox": [498100, 5500100, 515900, 5505400], "crs": "EPSG:32632"},
    "dates": {"start": "2024-01-01", "end": "2024-03-31"},
    "bands": ["B04", "B08"],
    "composite": {"period": "month", "method": "median"},
    "model": MODEL,
}
WHOLE_AREA = shapely.box(8, 49, 10, 50)
FIRST_CELL_AREA = shapely.box(8, 49, 9.0, 50)

CUBE_CHANGES = [
    {"dates": {"start": "2024-01-02", "end": "2024-03-31"}},
    {"dates": {"start": "2024-01-01", "end": "2024-04-01"}},
    {"bands": ["B08", "B04"]},
    {"bands": ["B04", "B08", "NDVI"]},
    {"mask": {"keep": [4, 5]}},
    {"mask": {"buffer": 40}},
    {"mask": "none"},
    {"resampling": "bilinear"},
    {"composite": {"period": "10d", "method": "median"}},
    {"composite": {"period": "month", "method": "mean"}},
    {"gap_fill": {"max_gap": 1}},
    {"grid": {"resolution": 20}},
    {"grid": {"cell_size": [300, 550]}},
    {"grid": {"crs": "EPSG:3035"}},
    {"reuse": "request"},
]
NEUTRAL_CHANGES = [
    {"bands": ["red", "b8"]},
    {"mask": {"keep": [7, 6, 5, 4]}},
    {"grid": {"resolution": 10.0, "cell_size": [600, 550], "crs": "utm"}},
    {"grid": {"crs": "EPSG:32632"}},
    {"region": {"bbox": [499000, 5501000, 515000, 5502000], "crs": "EPSG:32632"}},
    {"resampling": "nearest", "reuse": "cell"},
    {"model": MODEL | {"params": {"b": 2, "a": 1}, "version": 1}},
    {"model": MODEL | {"timeout": 5, "memory": "1GB"}},
]


def create_scene(day, footprint=WHOLE_AREA, tile="32UNA"):
    time = datetime.datetime(2024, 2, day, 10, 30, tzinfo=datetime.UTC).timestamp()
    mask, *bands = (Granule(f"{tile}{day}{name}", name, f"http://a/{name}") for name in ("SCL", "B04", "B08"))
    return Scene(f"{tile}{day}", f"{tile}_{day}", time, tile, 32632, tuple(bands), mask), footprint


SCENES = [create_scene(1, FIRST_CELL_AREA), create_scene(1, tile="32UMA"), create_scene(6), create_scene(11)]


def compute_stamps(changes=None, scenes=SCENES, bundle_id="a" * 64, library_versions=None, source=SOURCE):
    """Return the cube ids and the prediction ids, in cell order."""
    request_json = json.dumps(REQUEST | (changes or {})).encode()
    summary = planner.summarize_request(request_json, {"s2": source}, bundle_id)
    request = parse_request(summary.request_json)
    groups = select_groups(request)
    footprints = compute_footprints([cell for group in groups for cell in group.cells])
    inputs = planner.PlanningInput(summary, library_versions or {}, [], {}, None)
    plan = planner.assemble_plan(inputs, request, groups, footprints, scenes)
    cells = sorted(
        (cell for group in plan.groups for cell in group.cells), key=lambda item: item.cell.geobox.left
    )
    return [cell.cube_id for cell in cells], [cell.prediction_id for cell in cells]


def merge_changes(changes):
    return {key: value for change in changes for key, value in change.items()}


@settings(deadline=None, max_examples=60)
@given(*[st.lists(st.sampled_from(CUBE_CHANGES), max_size=3).map(merge_changes)] * 2)
def test_cubes_share_a_stamp_only_if_their_settings_are_equal(first, second):
    for first_ids, second_ids in zip(compute_stamps(first), compute_stamps(second), strict=True):
        assert first_ids == second_ids if first == second else set(first_ids).isdisjoint(second_ids)


@pytest.mark.parametrize("change", CUBE_CHANGES, ids=json.dumps)
def test_each_cube_setting_changes_every_stamp(change):
    for changed_ids, original_ids in zip(compute_stamps(change), compute_stamps(), strict=True):
        assert set(changed_ids).isdisjoint(original_ids)


@settings(deadline=None, max_examples=40)
@given(
    st.lists(st.sampled_from(NEUTRAL_CHANGES)).map(merge_changes),
    st.permutations(SCENES),
    st.text(),
    st.integers(1, 64),
)
def test_spelling_locations_resources_and_search_order_change_no_stamp(changes, scenes, suffix, connections):
    def move_granules(scene):
        return replace(scene, bands=tuple(replace(band, href=band.href + suffix) for band in scene.bands))

    scenes = [(move_granules(scene), footprint) for scene, footprint in scenes]
    source = replace(SOURCE, url="http://127.0.0.1:2/", max_connections=connections)
    assert compute_stamps(changes, scenes, source=source) == compute_stamps()


@pytest.mark.parametrize(
    "options",
    [
        {"changes": {"model": MODEL | {"version": "2"}}},
        {"changes": {"model": MODEL | {"entry_point": "other"}}},
        {"changes": {"model": MODEL | {"params": {"a": 1, "b": 3}}}},
        {"changes": {"model": MODEL | {"params": {"a": True, "b": 2}}}},
        {"bundle_id": "b" * 64},
        {"library_versions": {"scikit-learn": "9.0"}},
    ],
)
def test_a_model_change_keeps_cubes_and_changes_predictions(options):
    cube_ids, prediction_ids = compute_stamps(**options)
    assert cube_ids == compute_stamps()[0]
    assert set(prediction_ids).isdisjoint(compute_stamps()[1])


@pytest.mark.parametrize(
    "fields", [{"id": "reprocessed"}, {"offset": -0.1}, {"scale": 2.0}, {"nodata": 0.0}, {"band_index": 1}]
)
def test_a_granule_change_reaches_only_the_cells_under_its_scene(fields):
    scene, footprint = SCENES[0]
    changed = replace(scene, bands=(replace(scene.bands[0], **fields), scene.bands[1]))
    cube_ids, original_ids = (
        compute_stamps(scenes=[(changed, footprint), *SCENES[1:]])[0],
        compute_stamps()[0],
    )
    assert [new != old for new, old in zip(cube_ids, original_ids, strict=True)] == [True, False, False]


def test_the_acquisition_time_matters_only_through_its_solar_day():
    scene, footprint = SCENES[-1]

    def compute_shifted(seconds):
        return compute_stamps(scenes=[*SCENES[:-1], (replace(scene, time=scene.time + seconds), footprint)])

    assert compute_shifted(60) == compute_stamps()
    assert set(compute_shifted(86400)[0]).isdisjoint(compute_stamps()[0])


def test_reuse_request_stamps_the_whole_region():
    smaller = {"reuse": "request", **NEUTRAL_CHANGES[4]}
    assert set(compute_stamps(smaller)[0]).isdisjoint(compute_stamps({"reuse": "request"})[0])
