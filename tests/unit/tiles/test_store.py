"""The tile store's accounting, eviction and recovery."""

import os
import secrets
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from nearcube.errors import NearcubeError
from nearcube.raster.pack import encode_pack
from nearcube.raster.pack_blocks import Layer, RasterHeader
from nearcube.raster.pack_codec import encode_blocks
from nearcube.spec.node_calls import Holdings
from nearcube.tiles.messages import Delivery
from nearcube.tiles.queries import discard_damaged_packs
from nearcube.tiles.receipts import Receipt
from nearcube.tiles.store import TileStore

SCENES = ["a", "b", "c"]


def add_pack(store, scene_key, base_packs=()):
    layer = Layer("granule", 0, RasterHeader("EPSG:32633", (10, 0, 0, 0, -10, 0), 64, 64, "uint16", None), 64)
    data = b"".join(encode_pack([encode_blocks(layer, np.arange(4096, dtype=np.uint16).reshape(64, 64))]))
    name = secrets.token_hex(12)
    Path(store.paths.get_staged_path(name)).write_bytes(data)
    delivery = Delivery("group", scene_key, {name: len(data)}, frozenset(base_packs), {0: Receipt(1)})
    return store.install_deliveries([delivery])[0]


def list_scenes(store):
    assert store.size_bytes == sum(path.stat().st_size for path in Path(store.paths.packs).glob("*/*"))
    return store.filter_holdings(Holdings([], SCENES)).scene_keys


def get_pack_path(store, scene_key):
    return Path(store.use_entries("group", [scene_key])[scene_key][0])


@pytest.fixture
def store(tmp_path):
    with closing(TileStore(str(tmp_path))) as open_store:
        for scene_key in SCENES * 2:
            assert add_pack(open_store, scene_key) == "stored"
        yield open_store


def test_eviction_takes_the_least_recently_used_unprotected_entry(store, tmp_path):
    store.use_entries("group", ["a"])
    store.close()
    with closing(TileStore(str(tmp_path))) as store:
        with store.protect_entries([("group", "b")]):
            assert store.evict(1) == store.size_bytes / 2
            assert list_scenes(store) == ["a", "b"]
        store.evict(1)
        assert list_scenes(store) == ["a"]


def test_delivery_is_refused_after_its_base_is_evicted(store):
    name = get_pack_path(store, "a").name
    assert add_pack(store, "a", [name]) == "stored"
    store.evict(1 << 40)
    assert add_pack(store, "a", [name]) == "stale"
    assert list_scenes(store) == []


def test_opening_deletes_entries_whose_writes_were_lost(store, tmp_path):
    os.truncate(get_pack_path(store, "a"), 0)
    get_pack_path(store, "b").unlink()
    Path(store.paths.get_staged_path("leftover")).touch()
    store.close()
    with closing(TileStore(str(tmp_path))) as store:
        assert list_scenes(store) == ["c"]
        assert not os.listdir(store.paths.staging)


def test_old_index_keeps_only_what_still_matches(store, tmp_path):
    store.close()
    shutil.copy(store.paths.index, tmp_path / "old")
    with closing(TileStore(str(tmp_path))) as store:
        store.evict(1)
        add_pack(store, "a")
    shutil.copy(tmp_path / "old", store.paths.index)
    with closing(TileStore(str(tmp_path))) as store:
        assert list_scenes(store) == ["b", "c"]


@pytest.mark.parametrize("part", ["entry", "database header"])
def test_damaged_index_is_not_trusted(store, tmp_path, part):
    original = get_pack_path(store, "a").name.encode() if part == "entry" else b"SQLite format"
    store.close()
    store.paths.index.write_bytes(store.paths.index.read_bytes().replace(original, original[::-1]))
    with closing(TileStore(str(tmp_path))) as store:
        assert list_scenes(store) == (["b", "c"] if part == "entry" else [])


def test_one_damaged_pack_causes_a_check_of_its_group(store):
    paths = [get_pack_path(store, scene_key) for scene_key in ("a", "b")]
    for path in paths:
        data = path.read_bytes()
        path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    discard_damaged_packs(store, [paths[0].name])
    assert list_scenes(store) == ["c"]


def test_newer_format_is_refused(store, tmp_path):
    store.close()
    with closing(sqlite3.connect(store.paths.index)) as connection:
        connection.execute("PRAGMA user_version = 2")
    with pytest.raises(NearcubeError, match="format version 2"):
        TileStore(str(tmp_path))
