"""Cube pixels against the reference implementation, built from the smallest packs that a fill makes."""

import numpy as np
import pytest
from msgspec.structs import replace

from nearcube.raster import composites, cube, scene_layers
from nearcube.raster.pixel_maps import get_source_grid
from nearcube.spec.encoding import digest_bytes
from nearcube.spec.recipe import MaskRule, OutputBand
from nearcube.spec.stamps import ALGORITHM_VERSION
from tests.support.cube_reference import compute_reference
from tests.support.rasters import (
    CELL,
    SCL_RULE,
    assemble_scene,
    build_object,
    create_patches,
    create_raster,
    create_recipe,
    create_scene,
    find_corner,
    read_stored_values,
)

BUFFERED_RULE = replace(SCL_RULE, buffer=45.0)
INDICES = (OutputBand("NDVI", (1, 0)), OutputBand("B01", (2,)), OutputBand("EVI", (0, 1, 2)))
RECIPES = {
    "every date": create_recipe(),
    "no mask": create_recipe(mask=None),
    "monthly median": create_recipe("month"),
    "10-day mean": create_recipe("10d", "mean"),
    "whole range without mask": create_recipe("all", mask=None),
    "buffer": create_recipe(mask=BUFFERED_RULE),
    "bilinear": create_recipe(resampling="bilinear"),
    "bilinear without mask": create_recipe(mask=None, resampling="bilinear"),
    "bilinear median with buffer": create_recipe("all", mask=BUFFERED_RULE, resampling="bilinear"),
    "indices": create_recipe("month", bands=INDICES),
    "gaps between dates": create_recipe(max_gap=1),
    "gaps between periods": create_recipe("7d", max_gap=5),
    "float32": create_recipe("10d", bands=INDICES, dtype="float32", max_gap=2),
}
# Never edit a digest. If pixels change, increment ALGORITHM_VERSION and add one.
GOLDEN_DIGESTS = {1: "d076a9499a471667715bf82420d084e7fefc172120ba168fa4eb1a0864b6bb93"}


@pytest.fixture(scope="module")
def sources():
    return [
        create_scene(0, 0),
        create_scene(1, 2, shift=(700, 0), block_size=64),
        create_scene(2, 2, shift=(-500, -600), block_size=32),
        create_scene(3, 5, classes=(9,)),
        create_scene(4, 8, shift=(0, 900)),
        create_scene(5, 8, epsg=32633),
        create_scene(6, 9, shift=(5000, 0)),
        create_scene(7, 12, epsg=32633, shift=(-800, 700), block_size=64),
        *(create_scene(seed, seed * 3) for seed in range(13, 21)),
        create_scene(21, 99, classes=(4,)),
    ]


def check_cube(directory, recipe, sources, cell=CELL):
    actual = read_stored_values(build_object(directory, recipe, sources, cell))
    expected = compute_reference(recipe, sources, cell)
    assert actual.keys() == expected.keys()
    tolerance = (recipe.read_rule.resampling == "bilinear") * (1 if recipe.dtype == "int16" else 1e-5)
    for name, values in expected.items():
        assert np.nanmax(np.abs(values)) > 0
        np.testing.assert_allclose(actual[name], values, rtol=0, atol=tolerance, err_msg=name)


@pytest.mark.parametrize("name", RECIPES)
def test_recipe_matches_reference(tmp_path, sources, name):
    check_cube(tmp_path, RECIPES[name], sources)


@pytest.mark.parametrize("name", RECIPES)
def test_pixels_do_not_depend_on_memory_limits(tmp_path, monkeypatch, sources, name):
    expected = read_stored_values(build_object(tmp_path, RECIPES[name], sources))
    monkeypatch.setattr(composites, "BATCH_PIXEL_COUNT", 20_000)
    monkeypatch.setattr(composites, "MAX_STACK_BYTES", 26_000)
    monkeypatch.setattr(cube, "MAX_RETAINED_BYTES", 30_000)
    monkeypatch.setattr(scene_layers, "MAX_OPEN_PACKS", 1)
    np.testing.assert_equal(read_stored_values(build_object(tmp_path, RECIPES[name], sources)), expected)


@pytest.mark.parametrize("resampling", ["nearest", "bilinear"])
@pytest.mark.parametrize(
    "changes",
    [
        {"resolution": 20.0, "width": 40, "height": 33},
        {"resolution": 35.0, "width": 64, "height": 16},
        {"resolution": 3.0, "left": 720_031.7, "width": 131},
        {"width": 1, "height": 1},
        {"epsg": 32732, "top": 15_330_010.0},
    ],
    ids=str,
)
def test_output_grids(tmp_path, sources, changes, resampling):
    cell = replace(CELL, geobox=replace(CELL.geobox, **changes))
    check_cube(tmp_path, create_recipe(resampling=resampling), sources[:8] + sources[-1:], cell)


def test_bilinear_has_no_seam_between_cells(tmp_path, sources):
    recipe = create_recipe(mask=BUFFERED_RULE, resampling="bilinear")
    whole = read_stored_values(build_object(tmp_path, recipe, sources[:4]))
    geobox = replace(CELL.geobox, left=CELL.geobox.left + 310, top=CELL.geobox.top - 170, width=23, height=29)
    part = read_stored_values(build_object(tmp_path, recipe, sources[:4], replace(CELL, geobox=geobox)))
    np.testing.assert_equal(part, {name: values[:, 17:46, 31:54] for name, values in whole.items()})


def test_bilinear_radius_follows_the_true_pixel_size(sources):
    """At 48 degrees north, 15 units of Web Mercator are 10 m, so the kernel must not widen."""
    geobox = replace(CELL.geobox, epsg=3857, resolution=15.0)
    assert get_source_grid(sources[0].bands[0].layer).compute_ratios(geobox) == pytest.approx(
        [1, 1], abs=0.01
    )


def test_landsat_bits_and_scale(tmp_path):
    random = np.random.default_rng(0)
    left, top = find_corner(32632)
    grid = "EPSG:32632", (30, 0, left + 15, 0, -30, top + 15)
    pixels = random.integers(0, 65536, (3, 40, 40), "uint16")
    bands = [
        create_raster("SR", pixels[index], *grid, band_index=index, scale=2.75e-5, offset=-0.2)
        for index in range(3)
    ]
    quality = create_patches(random, (1, 21824, 21952, 22280, 55052), 40, 3).astype("uint16")
    source = assemble_scene("landsat", 0, bands, create_raster("QA", quality, *grid, nodata=None))
    check_cube(tmp_path, create_recipe(mask=MaskRule(reject_bits=0b11110, nodata_bits=1)), [source])


@pytest.mark.parametrize("cube_dtype", ["int16", "float32"])
@pytest.mark.parametrize("dtype", ["u1", "i1", "u2", "i2", "u4", "i4", "u8", "i8", "f4", "f8"])
def test_source_types_do_not_wrap(tmp_path, dtype, cube_dtype):
    random = np.random.default_rng(1)
    if dtype[0] == "f":
        values = np.array([np.nan, np.inf, -np.inf, -1e30, 0.25, 7, 1234.5], dtype)
    else:
        values = np.array([np.iinfo(dtype).min, np.iinfo(dtype).max, 1, 7, 100], dtype)
    left, top = find_corner(32632)
    grid = "EPSG:32632", (9.7, 0, left + 3, 0, -14.1, top)
    bands = [
        create_raster(f"band{offset}", random.choice(values, (90, 90)), *grid, 7, scale=1e-4, offset=offset)
        for offset in (0, -0.1, 0.05)
    ]
    mask = create_raster("mask", create_patches(random, (0, 1, 2), 90).astype(dtype), *grid, 0)
    recipe = create_recipe(mask=MaskRule(keep=(0, 2)), dtype=cube_dtype)
    check_cube(tmp_path, recipe, [assemble_scene("generic", 0, bands, mask)])


def test_geographic_rotated_and_flipped_sources(tmp_path):
    random = np.random.default_rng(2)
    left, top = find_corner(32632)
    grids = [
        ("EPSG:4326", (2e-4, 0, 11.95, 0, -1e-4, 48.09)),
        ("EPSG:32632", (10.1, 3.3, left, 2.9, -9.8, top)),
        ("EPSG:32632", (-10, 0, left + 1000, 0, 10, top - 1200)),
    ]
    bands = [
        create_raster(str(grid), random.integers(1, 9999, (100, 100), "uint16"), *grid, scale=1e-4)
        for grid in grids
    ]
    check_cube(tmp_path, create_recipe(mask=None), [assemble_scene("generic", 0, bands, None)])


@pytest.mark.parametrize("depth", [*range(1, 12), 16, 17, 31, 110])
def test_median_of_any_depth(depth):
    stack = np.random.default_rng(depth).integers(-60000, 32768, (depth, 2048)).clip(-32768).astype("i2")
    output = np.empty((1, 2048), "i2")
    composites.compute_medians(stack, np.array([0, depth]), -32768.0, output)
    expected = np.ma.median(np.ma.masked_equal(stack.astype(float), -32768), axis=0)
    np.testing.assert_array_equal(output[0], np.rint(expected.filled(-32768)))


def test_pixels_match_algorithm_version(tmp_path, sources):
    cubes = [read_stored_values(build_object(tmp_path, recipe, sources)) for recipe in RECIPES.values()]
    arrays = [np.nan_to_num(cube[name], nan=1e9).astype("<f4") for cube in cubes for name in sorted(cube)]
    assert digest_bytes(b"".join(array.tobytes() for array in arrays)) == GOLDEN_DIGESTS[ALGORITHM_VERSION]
