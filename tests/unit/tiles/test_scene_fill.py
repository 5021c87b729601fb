"""Fetch units against real tile stores, ingest processes and a scripted archive."""

import asyncio
import hashlib
import os
from contextlib import AsyncExitStack
from functools import cache
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from nearcube.catalog import keys
from nearcube.raster.pack import Pack, get_offset_applied
from nearcube.spec.encoding import encode
from nearcube.spec.recipe import MaskRule, ReadRule
from nearcube.spec.scenes import Granule, Scene, pack_scene
from nearcube.spec.source import Source
from nearcube.spec.units import FetchUnit, FillTarget, SceneFill
from nearcube.tiles.fetcher import Fetcher
from nearcube.tiles.store import TilePaths
from tests.support.tiles import CELL_SIZE, create_group, encode_raster, start_tile_node

RULE = ReadRule(MaskRule(keep=(4, 5), nodata_values=(0,)), "nearest")
CLOUDY, OUTSIDE_SWATH = (6, 6), (7, 7)
FIRST, SECOND = (1, 1), (4, 5)


@cache
def create_pixels(seed=0):
    return np.random.default_rng(seed).integers(1000, 9000, (1024, 1024), np.uint16)


@cache
def create_band_file(seed=0, **options):
    return encode_raster(create_pixels(seed), **options)


@cache
def create_mask_file():
    classes = np.full((8, 8), 4, np.uint8)
    classes[CLOUDY], classes[OUTSIDE_SWATH] = 9, 0
    return encode_raster(classes.repeat(64, 0).repeat(64, 1), resolution=20.0)


class Harness:
    """Nodes "a" and "b". Node "a" fetches one scene with the files "mask" and "band"."""

    def __init__(self, server, catalog, start_node):
        self.server, self.catalog, self.start_node = server, catalog, start_node
        self.nodes = {}
        self.connection_count = 2
        self.source = Source("archive", server.url)
        server.files |= {"mask": create_mask_file(), "band": create_band_file()}
        band, mask = (Granule(name, name, f"{server.url}/{name}") for name in ("band", "mask"))
        self.scene = Scene("scene", "item", 0.0, "", None, (band,), mask)

    def update_band(self, **fields):
        self.scene = replace(self.scene, bands=(replace(self.scene.bands[0], **fields),))

    def declare_checksum(self):
        self.update_band(checksum="1220" + hashlib.sha256(self.server.files["band"]).hexdigest())

    async def fill(self, *positions, node="a", group_key="group", rule=RULE):
        return await self.fill_targets([FillTarget(create_group(group_key, *positions), node)], rule)

    async def fill_targets(self, targets, rule=RULE):
        await self.catalog.commit({}, {keys.SOURCES + "archive": encode(self.source)})
        fill = SceneFill(pack_scene(self.scene), tuple(targets), tuple(self.nodes))
        report = await self.fetcher.run_unit(
            FetchUnit("job", "user", "archive", self.connection_count, rule, (fill,))
        )
        assert report.error is None
        assert not os.listdir(TilePaths(self.nodes["a"].settings.data_dir).staging)
        return report.fills[0]

    async def is_stored(self, position, node="a", group_key="group", rule=RULE):
        stored_mask = await self.nodes[node].get_stored_mask(self.scene, group_key, rule)
        return bool(stored_mask & create_group(group_key, position).cell_mask)

    async def check_cell(self, position, node="a", group_key="group", pixels=None):
        assert await self.is_stored(position, node, group_key)
        row, column = position
        pixels = (create_pixels() if pixels is None else pixels).reshape(-1, 8, CELL_SIZE, 8, CELL_SIZE)
        for band in self.scene.bands:
            actual = await self.nodes[node].read_cell(self.scene, group_key, band, row, column)
            assert np.array_equal(actual, pixels[band.band_index, row, :, column])


@pytest.fixture
async def harness(tmp_path, server, catalog, catalog_settings, monkeypatch):
    # The measured value varies with the machine's load, and the tests count requests.
    monkeypatch.setattr("nearcube.sources.transfer_limits.LinkEstimate.request_cost_bytes", 0)
    async with AsyncExitStack() as stack:

        async def start_node(name, **options):
            node = start_tile_node(name, tmp_path, catalog, catalog_settings, **options)
            instance.nodes[name] = await stack.enter_async_context(node)

        instance = Harness(server, catalog, start_node)
        await start_node("a")
        await start_node("b")
        instance.fetcher = Fetcher(instance.nodes["a"].settings, catalog, instance.nodes["a"].session)
        yield instance


def get_reasons(result):
    return {failure.granule_id: failure.reason for failure in result.failures}


def flip_byte(path, offset=-5):
    data = bytearray(Path(path).read_bytes())
    data[offset] ^= 0x10
    Path(path).write_bytes(data)


async def test_each_target_gets_its_cells_from_ranges(harness):
    harness.update_band(size=len(create_band_file()))
    groups = create_group("west", FIRST, OUTSIDE_SWATH), create_group("east", SECOND, CLOUDY)
    result = await harness.fill_targets([FillTarget(groups[0], "a"), FillTarget(groups[1], "b")])
    assert result.covered_masks == (create_group("", FIRST).cell_mask, groups[1].cell_mask)
    await harness.check_cell(FIRST, "a", "west")
    await harness.check_cell(SECOND, "b", "east")
    assert await harness.is_stored(CLOUDY, "b", "east")
    assert not await harness.is_stored(SECOND, "a", "west")
    assert [exchange.name for exchange in harness.server.exchanges] == ["mask", "band", "band", "band"]
    assert harness.server.count_sends("band").sum() < len(create_band_file()) / 20
    assert result.bytes_fetched == sum(len(exchange.body) for exchange in harness.server.exchanges)
    assert all("If-Match" in exchange.request_headers for exchange in harness.server.exchanges[2:])


async def test_overcast_cells_fetch_no_band(harness):
    await harness.fill(CLOUDY, OUTSIDE_SWATH)
    assert [exchange.name for exchange in harness.server.exchanges] == ["mask"]
    assert await harness.is_stored(CLOUDY)
    cloud_rule = ReadRule(MaskRule(keep=(9,), nodata_values=(0,)), "nearest")
    assert not await harness.is_stored(CLOUDY, rule=cloud_rule)
    await harness.fill(CLOUDY, rule=cloud_rule)
    await harness.check_cell(CLOUDY)
    assert len(harness.server.list_exchanges("mask")) == 1


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"overviews": "none"},
        {"compress": "lzw", "bigtiff": "yes"},
        {"driver": "GTiff", "tiled": True, "blockxsize": 16, "blockysize": 16},
        {"driver": "GTiff", "compress": "deflate"},
        {"driver": "JP2OpenJPEG", "codec": "JP2", "reversible": True, "quality": 100},
    ],
    ids=["cog", "no overviews", "lzw bigtiff", "long header", "strips", "jpeg 2000"],
)
async def test_successive_fills_fetch_no_byte_twice(harness, options):
    harness.server.files["band"] = create_band_file(**options)
    for node, positions in ("a", [FIRST, (1, 3)]), ("b", [(0, 0), FIRST, (1, 2)]), ("a", np.ndindex(6, 8)):
        positions = list(positions)
        assert not (await harness.fill(*positions, node=node)).failures
        for position in positions[:: 1 + len(positions) // 8]:
            await harness.check_cell(position, node)
    assert harness.server.count_sends("band").max() == harness.server.count_sends("mask").max() == 1


@pytest.mark.parametrize("interleave", ["pixel", "band"])
async def test_other_bands_of_a_file_are_kept(harness, interleave):
    pixels = np.stack([create_pixels(0), create_pixels(1)]).astype(np.float32)
    harness.server.files["band"] = encode_raster(pixels, driver="GTiff", tiled=True, interleave=interleave)
    await harness.fill(SECOND)
    request_count = len(harness.server.exchanges)
    harness.update_band(band_index=1)
    await harness.fill(SECOND, node="b")
    await harness.check_cell(SECOND, "b", pixels=pixels)
    assert len(harness.server.exchanges) == request_count
    harness.update_band(band_index=2)
    assert "no band 3" in (await harness.fill(SECOND)).failures[0].message


async def test_scene_is_split_over_several_tasks(harness, monkeypatch):
    monkeypatch.setattr("nearcube.tiles.scene_fill._BATCH_BYTES", 1000)
    band = harness.scene.bands[0]
    harness.scene = replace(
        harness.scene, bands=tuple(replace(band, id=f"band{index}") for index in range(3))
    )
    await harness.fill(FIRST, SECOND, node="b")
    assert len(await harness.nodes["b"].list_pack_paths(harness.scene)) == 4
    await harness.check_cell(SECOND, "b")


async def test_scene_without_mask(harness):
    harness.scene = replace(harness.scene, mask=None)
    rule = ReadRule(None, "nearest")
    assert (await harness.fill(CLOUDY, rule=rule)).covered_masks == (0,)
    assert await harness.is_stored(CLOUDY, rule=rule)
    assert not await harness.is_stored(FIRST, rule=rule)


@pytest.mark.parametrize("cause", ["mirror", "range ignored", "no etag", "weak etag", "checksum"])
async def test_whole_file_serves_every_later_fill(harness, cause):
    if cause == "mirror":
        harness.source = replace(harness.source, whole_granules=True)
    elif cause == "range ignored":
        harness.server.ignored_headers = ("Range",)
    elif cause == "checksum":
        harness.declare_checksum()
    else:
        harness.server.create_etag = lambda data: 'W/"1"' if cause == "weak etag" else None
    await harness.fill(CLOUDY if cause == "mirror" else FIRST)
    assert set(harness.server.count_sends("band").tobytes()) == {1}
    harness.server.files.clear()
    assert not (await harness.fill(SECOND, node="b", group_key="other")).failures
    await harness.check_cell(SECOND, "b", "other")


@pytest.mark.parametrize("cause", ["etag", "setting", "pin"])
async def test_declared_checksum_allows_ranges(harness, cause):
    harness.declare_checksum()
    if cause == "etag":
        harness.server.create_etag = lambda data: f'"{hashlib.sha256(data).hexdigest()}"'
    elif cause == "setting":
        harness.source = replace(harness.source, unverified_ranges=True)
    else:
        await harness.fill(FIRST)
        harness.nodes["a"].service.evict(1 << 40)
        harness.server.exchanges.clear()
    await harness.fill(SECOND)
    await harness.check_cell(SECOND)
    assert harness.server.count_sends("band").mean() < 0.5


@pytest.mark.parametrize("etag_is_checksum", [False, True])
async def test_file_replaced_after_planning_is_refused(harness, etag_is_checksum):
    harness.declare_checksum()
    if etag_is_checksum:
        harness.server.create_etag = lambda data: f'"{hashlib.sha256(data).hexdigest()}"'
    harness.server.files["band"] = create_band_file(1)
    assert get_reasons(await harness.fill(FIRST)) == {"band": "source_changed"}
    assert not await harness.is_stored(FIRST)
    harness.server.files["band"] = create_band_file()
    await harness.fill(FIRST)
    await harness.check_cell(FIRST)


@pytest.mark.parametrize("server_fault", ["none", "If-Match ignored", "constant etag"])
@pytest.mark.parametrize("loss", ["none", "tiles", "pins"])
async def test_file_replaced_between_fills_is_never_mixed(harness, server_fault, loss):
    if server_fault == "If-Match ignored":
        harness.server.ignored_headers = ("If-Match",)
    elif server_fault == "constant etag":
        harness.server.create_etag = lambda data: '"constant"'
    size = len(create_band_file()) + 10_000
    harness.server.files["band"] = create_band_file().ljust(size, b"\0")
    await harness.fill(FIRST)
    harness.server.files["band"] = create_band_file(1).ljust(size, b"\0")
    if loss == "tiles":
        harness.nodes["a"].service.evict(1 << 40)
    elif loss == "pins":
        await harness.catalog.commit({}, {keys.PINS + harness.scene.key: None})
    reasons = get_reasons(await harness.fill(SECOND))
    assert reasons["band"] in (
        ("source_changed", "source_corrupt") if "etag" in server_fault else ("source_changed",)
    )
    assert not await harness.is_stored(SECOND)


async def test_file_replaced_between_two_ranges_is_never_mixed(harness):
    def replace_file(exchange):
        if exchange.start:
            harness.server.files["band"] = create_band_file(1)
            exchange.body = exchange.body[:1000]

    harness.server.intercept = replace_file
    assert get_reasons(await harness.fill((3, 0), SECOND)) == {"band": "source_changed"}
    (path,) = await harness.nodes["a"].list_pack_paths(harness.scene)
    assert list(Pack(path).layers) == [("mask", 0)]


async def test_same_bytes_under_a_new_etag_are_accepted(harness):
    harness.declare_checksum()
    await harness.fill(FIRST)
    harness.nodes["a"].service.evict(1 << 40)
    harness.server.create_etag = lambda data: '"uploaded-again"'
    assert not (await harness.fill(SECOND)).failures
    await harness.check_cell(SECOND)


@pytest.mark.parametrize("has_checksum", [False, True])
@pytest.mark.parametrize("is_permanent", [False, True])
async def test_damaged_bytes_are_fetched_again_or_refused(harness, has_checksum, is_permanent):
    def damage_body(exchange):
        if exchange.start or exchange.status == 200:
            exchange.body = exchange.body[:-200] + bytes(8) + exchange.body[-192:]
            if not is_permanent:
                harness.server.intercept = lambda exchange: None

    if has_checksum:
        harness.declare_checksum()
    harness.server.intercept = damage_body
    assert get_reasons(await harness.fill(SECOND)) == ({"band": "source_corrupt"} if is_permanent else {})
    assert await harness.is_stored(SECOND) != is_permanent


async def test_truncated_file_is_refused(harness):
    harness.server.files["band"] = create_band_file()[:1_200_000]
    assert get_reasons(await harness.fill(SECOND)) == {"band": "source_corrupt"}


@pytest.mark.parametrize("href", ["", "file://{path}", "{path}", "/vsigzip/{path}", "{url}/absent"])
async def test_absent_or_local_href_is_missing_imagery(harness, tmp_path, href):
    (tmp_path / "band.tif").write_bytes(create_band_file())
    harness.update_band(href=href.format(path=tmp_path / "band.tif", url=harness.server.url))
    assert get_reasons(await harness.fill(FIRST, CLOUDY)) == {"band": "imagery_missing"}
    assert not await harness.is_stored(FIRST)
    assert await harness.is_stored(CLOUDY)


async def test_missing_mask_reports_the_missing_bands_too(harness):
    del harness.server.files["mask"]
    assert get_reasons(await harness.fill(FIRST)) == {"mask": "imagery_missing"}
    del harness.server.files["band"]
    assert get_reasons(await harness.fill(FIRST)) == {"mask": "imagery_missing", "band": "imagery_missing"}


@pytest.mark.parametrize("holder", ["a", "b"])
async def test_damaged_pack_is_deleted_and_not_copied(harness, holder):
    await harness.fill(SECOND, node=holder)
    (path,) = await harness.nodes[holder].list_pack_paths(harness.scene)
    flip_byte(path)
    await harness.fill(SECOND, group_key="other")
    await harness.check_cell(SECOND, group_key="other")
    assert not await harness.is_stored(SECOND, holder)


async def test_unreachable_and_full_targets_do_not_stop_the_others(harness):
    await harness.start_node("full", disk_bytes=1000)
    result = await harness.fill_targets(
        [FillTarget(create_group(node, FIRST), node) for node in ("gone", "full", "b")]
    )
    assert result.covered_masks == (None, None, create_group("", FIRST).cell_mask)
    assert result.full_nodes == ("full",)
    await harness.check_cell(FIRST, "b", "b")


async def test_copies_continue_during_an_outage(harness):
    await harness.fill(FIRST)
    harness.server.intercept = lambda exchange: exchange.set_response(503)
    target = FillTarget(create_group("group", FIRST), "a")
    fills = tuple(
        SceneFill(pack_scene(replace(harness.scene, key=str(index))), (target,), ()) for index in range(40)
    )
    blocked = asyncio.create_task(
        harness.fetcher.run_unit(FetchUnit("job", "user", "archive", 2, RULE, fills))
    )
    await harness.fill(FIRST, node="b")
    await harness.check_cell(FIRST, "b")
    harness.connection_count = 0
    assert not (await harness.fill(FIRST, node="b", group_key="other")).needs_archive
    await harness.check_cell(FIRST, "b", "other")
    assert (await harness.fill((7, 0), node="b")).needs_archive
    assert not blocked.done()
    blocked.cancel()
    await asyncio.wait([blocked])


async def test_fetcher_process_is_replaced_after_a_crash(harness):
    await harness.catalog.commit({}, {keys.SOURCES + "archive": encode(harness.source)})
    fill = SceneFill(pack_scene(harness.scene), (FillTarget(create_group("group", FIRST), "b"),), ())
    unit = FetchUnit("job", "user", "archive", 2, RULE, (fill,))
    earlier_children = set(psutil.Process().children())
    harness.server.intercept = lambda exchange: (
        (set(psutil.Process().children()) - earlier_children).pop().kill()
    )
    assert "ended" in (await harness.nodes["b"].service.run_fetch_unit(unit)).error
    harness.server.intercept = lambda exchange: None
    assert (await harness.nodes["b"].service.run_fetch_unit(unit)).error is None
    await harness.check_cell(FIRST, "b")


@pytest.mark.parametrize("is_entry_small", [False, True])
async def test_stolen_unit_copies_its_cells(harness, is_entry_small):
    harness.update_band(size=len(create_band_file()))
    await harness.fill(*np.ndindex(4, 2 if is_entry_small else 8))
    request_count = len(harness.server.exchanges)
    cells = [
        SimpleNamespace(cell=cell, scene_indices=(0,), saved_cube=None)
        for cell in create_group("", FIRST, SECOND).cells
    ]
    unit = SimpleNamespace(
        job_id="job",
        user="user",
        group_key="group",
        recipe=SimpleNamespace(read_rule=RULE),
        scenes=(pack_scene(harness.scene),),
        cells=cells,
        tile_node="a",
    )
    owner, thief = harness.nodes["a"].service, harness.nodes["b"].service
    async with thief.open_tiles(unit), thief.open_tiles(unit) as paths:
        assert thief.evict(1 << 40) == 0
        assert list(map(os.path.getsize, paths["scene"])) == [thief.size_bytes]
    await harness.check_cell(FIRST, "b")
    assert not await harness.is_stored(SECOND, "b")
    assert (
        thief.size_bytes == owner.size_bytes if is_entry_small else thief.size_bytes < owner.size_bytes / 10
    )
    assert len(harness.server.exchanges) == request_count
    assert thief.evict(1) > 0


@pytest.mark.parametrize(("shift", "expected_verdict"), [(0, False), (-900, True), (3000, None)])
async def test_offset_verdict_does_not_depend_on_the_cells(harness, shift, expected_verdict):
    pixels = (create_pixels().astype(int) + shift).astype(np.uint16)
    pixels[512:, 512:] = 5000  # Under SECOND, which alone would be no evidence.
    harness.server.files["band"] = encode_raster(pixels)
    harness.scene = replace(harness.scene, offset_evidence=(harness.scene.bands[0], harness.scene.mask))
    for node, position in ("a", SECOND), ("b", FIRST):
        result = await harness.fill(position, node=node)
        (path,) = await harness.nodes[node].list_pack_paths(harness.scene)
        assert get_offset_applied(harness.scene, Pack(path).attachments) is expected_verdict
        assert await harness.is_stored(position, node) == (expected_verdict is not None)
        assert get_reasons(result) == ({"band": "offset_unknown"} if expected_verdict is None else {})
        assert all("--boa-offset" in failure.message for failure in result.failures)
    assert harness.server.count_sends("band").max() == 1
