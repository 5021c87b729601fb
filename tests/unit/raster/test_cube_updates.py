"""Cubes assembled from an earlier cube. Withholding packs proves that their time steps were copied."""

import datetime

import numpy as np
import pytest
from msgspec.structs import replace

from nearcube.spec.recipe import OutputBand
from nearcube.storage.object_file import ObjectReader
from tests.support.rasters import (
    CELL,
    SCL_RULE,
    START,
    build_object,
    create_recipe,
    create_scene,
    fill_packs,
    read_stored_values,
)


@pytest.fixture
def sources():
    return [create_scene(seed, 9 * seed) for seed in range(12)]


def check_update(directory, base_path, recipe, sources, readable_sources, cell=CELL):
    packs = fill_packs(directory, readable_sources, recipe.read_rule, cell)
    with ObjectReader(base_path) as base:
        path = build_object(directory, recipe, sources, cell, packs, base=base)
    expected = read_stored_values(build_object(directory, recipe, sources, cell))
    np.testing.assert_equal(read_stored_values(path), expected)
    return path


@pytest.mark.parametrize(
    ("period", "max_gap", "first_read"), [(None, 0, 10), ("month", 0, 8), ("10d", 2, 9), ("all", 0, 0)]
)
def test_later_end_date(tmp_path, sources, period, max_gap, first_read):
    recipe = create_recipe(period, max_gap=max_gap)
    base_path = build_object(tmp_path, replace(recipe, end=START + datetime.timedelta(85)), sources[:10])
    path = check_update(tmp_path, base_path, recipe, sources, sources[first_read:])
    check_update(tmp_path, path, recipe, sources, [])


@pytest.mark.parametrize("dtype", ["int16", "float32"])
@pytest.mark.parametrize("max_gap", [0, 1, 3])
def test_reprocessed_and_withdrawn_scenes(tmp_path, sources, max_gap, dtype):
    recipe = create_recipe(max_gap=max_gap, dtype=dtype)
    base_path = build_object(tmp_path, recipe, sources)
    sources[1:3] = [create_scene(99, 9)]
    check_update(tmp_path, base_path, recipe, sources, sources[1:2])


def test_added_band_reads_only_that_band(tmp_path, sources):
    recipe = create_recipe("month")
    base_path = build_object(tmp_path, replace(recipe, bands=(OutputBand("B11", (1,)),)), sources)
    expected = read_stored_values(build_object(tmp_path, recipe, sources))
    for source in sources:
        del source.bands[1]
    with ObjectReader(base_path) as base:
        np.testing.assert_equal(
            read_stored_values(build_object(tmp_path, recipe, sources, base=base)), expected
        )


@pytest.mark.parametrize(
    "changes",
    [
        {"method": "mean"},
        {"period": "30d"},
        {"period": None},
        {"resampling": "bilinear"},
        {"mask": replace(SCL_RULE, keep=(4,))},
        {"mask": None},
        {"max_gap": 1},
        {"dtype": "float32"},
        {"start": START + datetime.timedelta(10)},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_changed_settings_copy_no_stale_chunk(tmp_path, sources, changes):
    base_path = build_object(tmp_path, create_recipe("month"), sources)
    check_update(tmp_path, base_path, create_recipe(**{"period": "month"} | changes), sources, sources)


def test_changed_cell_or_offset_copies_no_stale_chunk(tmp_path, sources):
    recipe = create_recipe("month")
    base_path = build_object(tmp_path, recipe, sources)
    cell = replace(CELL, geobox=replace(CELL.geobox, left=CELL.geobox.left + 10))
    check_update(tmp_path, base_path, recipe, sources, sources, cell)
    scene = sources[0].scene
    sources[0].scene = replace(scene, bands=(replace(scene.bands[0], offset=0.5), *scene.bands[1:]))
    check_update(tmp_path, base_path, recipe, sources, sources[:1])
