"""Which packs and granules a cell needs, and what happens when they are absent or damaged."""

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from nearcube.raster.errors import CorruptPackError, MissingTilesError, UnavailableGranulesError
from nearcube.raster.needs import GroupNeeds
from nearcube.raster.pack import create_offset_attachment
from nearcube.raster.pack_codec import encode_blocks
from nearcube.spec.units import GranuleFailure
from tests.support.rasters import (
    CELL,
    build_object,
    create_recipe,
    create_scene,
    encode_needed_blocks,
    fill_packs,
    read_stored_values,
    write_pack,
)

RECIPE = create_recipe()


def list_failures(source, granules=None):
    scene = source.scene
    return [
        GranuleFailure(item.id, scene.key, "imagery_missing", "404") for item in granules or scene.granules
    ]


@pytest.mark.parametrize("resampling", ["nearest", "bilinear"])
def test_pixels_do_not_depend_on_the_packs(tmp_path, resampling):
    recipe, source = create_recipe(resampling=resampling), create_scene(1, 0)
    layers = [encode_blocks(raster.layer, raster.pixels) for raster in (source.mask, *source.bands)]
    paths = [
        write_pack(tmp_path, [blocks.select_blocks(blocks.ids[blocks.ids % 5 != part]) for blocks in layers])
        for part in (0, 3)
    ]
    packs = {source.scene.key: [tmp_path / "deleted", *paths]}
    np.testing.assert_equal(
        read_stored_values(build_object(tmp_path, recipe, [source], packs=packs)),
        read_stored_values(build_object(tmp_path, recipe, [source])),
    )


@pytest.mark.parametrize("epsg", [32632, 32633])
def test_each_absent_block_is_reported(tmp_path, epsg):
    source = create_scene(1, 0, epsg)
    parts = encode_needed_blocks(source, RECIPE.read_rule)
    descriptor_count = psutil.Process().num_fds()
    for blocks in parts:
        for block_id in blocks.ids:
            remaining = [part for part in parts if part is not blocks]
            path = write_pack(
                tmp_path, [*remaining, blocks.select_blocks(blocks.ids[blocks.ids != block_id])]
            )
            with pytest.raises(MissingTilesError, match=blocks.layer.granule_id):
                build_object(tmp_path, RECIPE, [source], packs={source.scene.key: [path]})
    assert psutil.Process().num_fds() <= descriptor_count


@pytest.mark.parametrize("layer_index", range(4))
def test_damage_after_a_build_names_the_pack(tmp_path, layer_index):
    source = create_scene(1, 0)
    paths = [write_pack(tmp_path, [part]) for part in encode_needed_blocks(source, RECIPE.read_rule)]
    build_object(tmp_path, RECIPE, [source], packs={source.scene.key: paths})
    data = paths[layer_index].read_bytes()
    for damaged in (data[:-1] + bytes([data[-1] ^ 1]), data[:-1], b""):
        paths[layer_index].write_bytes(damaged)
        with pytest.raises(CorruptPackError) as error:
            build_object(tmp_path, RECIPE, [source], packs={source.scene.key: paths})
        assert error.value.path == str(paths[layer_index])


def test_packs_with_different_block_sizes_are_refused(tmp_path):
    sources = [create_scene(1, 0, block_size=size) for size in (16, 32)]
    paths = [write_pack(tmp_path, encode_needed_blocks(source, RECIPE.read_rule)) for source in sources]
    with pytest.raises(CorruptPackError, match="block size"):
        build_object(tmp_path, RECIPE, sources[:1], packs={sources[0].scene.key: paths})


def test_pack_replaced_at_the_same_path_is_read_again(tmp_path):
    source = create_scene(1, 0)
    path = write_pack(tmp_path, [])
    with pytest.raises(MissingTilesError):
        build_object(tmp_path, RECIPE, [source], packs={source.scene.key: [path]})
    write_pack(tmp_path, encode_needed_blocks(source, RECIPE.read_rule)).replace(path)
    assert build_object(tmp_path, RECIPE, [source], packs={source.scene.key: [path]}).exists()


def test_covered_and_overcast_granules_are_not_needed(tmp_path):
    first, covered, overcast = (
        create_scene(1, 0, classes=(4, 9)),
        create_scene(2, 0),
        create_scene(3, 1, classes=(9,)),
    )
    packs = fill_packs(tmp_path, [first, overcast], RECIPE.read_rule)
    unavailable = list_failures(covered) + list_failures(overcast, overcast.scene.bands)
    sources = [first, covered, overcast]
    np.testing.assert_equal(
        read_stored_values(build_object(tmp_path, RECIPE, sources, packs=packs, unavailable=unavailable)),
        read_stored_values(build_object(tmp_path, RECIPE, sources)),
    )


def test_failure_lists_every_needed_granule(tmp_path):
    sources = [create_scene(1, 0), create_scene(2, 40, classes=(4,)), create_scene(3, 40)]
    mask, _, *bands = encode_needed_blocks(sources[1], RECIPE.read_rule)
    packs = {sources[1].scene.key: [write_pack(tmp_path, [mask, *bands])]}
    needed = list_failures(sources[0]) + list_failures(sources[1], sources[1].scene.bands[:1])
    with pytest.raises(UnavailableGranulesError, match="404") as error:
        build_object(tmp_path, RECIPE, sources, packs=packs, unavailable=needed + list_failures(sources[2]))
    assert set(error.value.granules) == set(needed)


def test_without_a_mask_a_later_scene_is_needed_only_for_gaps(tmp_path):
    recipe, sources = create_recipe(mask=None), [create_scene(1, 0), create_scene(2, 0)]
    for band in sources[0].bands[1:]:
        band.pixels[:] = 1
    packs = fill_packs(tmp_path, sources[:1], recipe.read_rule)
    with pytest.raises(UnavailableGranulesError) as error:
        build_object(tmp_path, recipe, sources, packs=packs, unavailable=list_failures(sources[1]))
    assert [failure.granule_id for failure in error.value.granules] == [sources[1].scene.bands[0].id]


def test_offset_verdict_decides_the_values(tmp_path):
    source = create_scene(1, 0)
    source.scene = replace(source.scene, offset_evidence=(source.scene.bands[0], source.scene.mask))
    path = write_pack(tmp_path, encode_needed_blocks(source, RECIPE.read_rule))
    with pytest.raises(MissingTilesError):
        build_object(tmp_path, RECIPE, [source], packs={source.scene.key: [path]})
    means = []
    for offset_applied in (False, True):
        verdict = write_pack(tmp_path, [], create_offset_attachment(source.scene, offset_applied))
        cube_path = build_object(tmp_path, RECIPE, [source], packs={source.scene.key: [path, verdict]})
        means.append(np.nanmean(read_stored_values(cube_path)["B11"]))
    assert means[1] - means[0] == pytest.approx(1000)


def test_group_needs_tell_cells_apart():
    source = create_scene(1, 0, classes=(4,))
    source.mask.pixels[:, 32:] = 9
    source.mask.pixels[15, 70] = 0
    _, _, left, _, _, top = source.mask.layer.header.transform
    cells = [
        replace(CELL, index=index, geobox=replace(CELL.geobox, left=left + x, top=top, width=20, height=32))
        for index, x in ((0, 0), (1, 640), (2, 1280), (63, 9000))
    ]
    needs = GroupNeeds(cells, RECIPE.read_rule)
    mask_needs = needs.find_mask_blocks(source.mask.layer)
    assert (mask_needs.ids.tolist(), mask_needs.cell_masks.tolist()) == ([0, 2, 4], [1, 2, 4])
    assert mask_needs.find_incomplete_cells([0, 4]) == 2
    needs.apply_mask(source.mask.granule, encode_blocks(source.mask.layer, source.mask.pixels))
    assert (needs.evaluated_mask, needs.covered_mask, needs.clear_mask) == (7 | 1 << 63, 3, 1)
    assert needs.find_band_blocks(source.bands[0].layer).ids.tolist() == [0, 1, 10, 11]
    needs.apply_mask(source.mask.granule, encode_blocks(source.mask.layer, source.mask.pixels, ids=[2]))
    assert (needs.evaluated_mask, needs.covered_mask, needs.clear_mask) == (2 | 1 << 63, 2, 0)
