"""Reads of a tile store: coverage for the leader, and pack listings and blocks for fills. They all block."""

import logging
from collections.abc import Collection, Iterable

import numpy as np

from nearcube.errors import NotFoundError
from nearcube.raster.errors import CorruptPackError
from nearcube.raster.pack import Pack, encode_pack
from nearcube.spec.node_calls import Coverage, CoverageQuery
from nearcube.spec.scenes import unpack_scene
from nearcube.tiles.index import Entry
from nearcube.tiles.messages import (
    BlockSelection,
    Delivery,
    EntryCopies,
    EntryQuery,
    InventoryQuery,
    PackListing,
)
from nearcube.tiles.receipts import hash_rule, list_input_hashes
from nearcube.tiles.store import TileStore

logger = logging.getLogger(__name__)

PACK_ERRORS = (CorruptPackError, FileNotFoundError)
_SMALL_ENTRY_BYTES = 512 << 10  # Sending this much costs less than selecting some cells' blocks from it.
_MAX_COPY_BYTES = 64 << 20


def compute_coverage(store: TileStore, query: CoverageQuery) -> dict[str, Coverage]:
    """Answer `query` from the receipts in the index."""
    scenes = {}
    for index, packed in query.scenes.items():
        scene = unpack_scene(packed)
        scenes[index] = scene.key, hash_rule(query.read_rule, scene), list_input_hashes(scene)
    coverages = {}
    for group_key, scene_indices in query.groups.items():
        if not (entries := store.find_by_group(group_key)):
            continue
        stored_masks, covered_masks = np.zeros((2, len(scene_indices)), "<u8")
        for position, index in enumerate(scene_indices):
            scene_key, rule_hash, input_hashes = scenes[index]
            entry = entries.get((group_key, scene_key))
            if entry and (receipt := entry.receipts.get(rule_hash)):
                stored_masks[position] = receipt.compute_stored_mask(input_hashes)
                covered_masks[position] = receipt.covered_mask
        coverages[group_key] = Coverage(stored_masks.tobytes(), covered_masks.tobytes())
    return coverages


def list_packs(store: TileStore, query: InventoryQuery) -> list[PackListing]:
    """Return the packs that `query` asks for. An entry with an unreadable pack is deleted instead."""

    def list_pack(group_key: str, name: str) -> PackListing:
        pack = Pack(store.paths.get_pack_path(name))
        layers = [
            (index.layer, index.ids.tobytes())
            for key, index in pack.layers.items()
            if key[0] in query.granule_ids
        ]
        return PackListing(name, group_key, layers, pack.attachments)

    listings = []
    for key, entry in store.find_by_scene(query.scene_key).items():
        if query.group_key in (None, key[0]):
            try:
                listings += [list_pack(key[0], name) for name in entry.packs]
            except PACK_ERRORS as error:
                logger.warning("Deleting tiles: %s", error)
                store.delete_entries([key])
    return listings


def extract_blocks(store: TileStore, selections: Iterable[BlockSelection]) -> bytes:
    """Return a pack with the selected blocks, or raise `NotFoundError`."""
    parts = []
    packs: dict[str, Pack] = {}
    for selection in selections:
        name = selection.name
        try:
            pack = packs.get(name) or packs.setdefault(name, Pack(store.paths.get_pack_path(name)))
            parts.append(pack.read_blocks(selection.layer_key, np.frombuffer(selection.block_ids, np.uint32)))
        except PACK_ERRORS as error:
            logger.warning("Deleting tiles: %s", error)
            store.delete_entries(store.find_pack_owners([name]))
            raise NotFoundError(f"pack {name} is absent or damaged") from error
    return b"".join(encode_pack(parts))


def copy_small_entries(store: TileStore, query: EntryQuery) -> EntryCopies:
    """Answer `query` with verified packs. A damaged entry is deleted instead."""
    deliveries, data, omitted_scene_keys = [], bytearray(), set()
    for key, entry in store.find_by_group(query.group_key).items():
        if key[1] not in query.scene_keys:
            continue
        sizes = {name: size for name, size in entry.packs.items() if name not in query.held_packs}
        if sum(sizes.values()) > min(_SMALL_ENTRY_BYTES, _MAX_COPY_BYTES - len(data)):
            omitted_scene_keys.add(key[1])
            continue
        try:
            data += b"".join(_read_verified_pack(store, name) for name in sizes)
            deliveries.append(Delivery(*key, sizes, frozenset(entry.packs.keys() - sizes), entry.receipts))
        except PACK_ERRORS:
            store.delete_entries([key])
    return EntryCopies(deliveries, bytes(data), omitted_scene_keys)


def discard_damaged_packs(store: TileStore, names: Collection[str]) -> None:
    """Delete the packs `names`, and verify the other packs of their groups.

    Damage seldom comes alone, and a cell that met the bad packs one by one would use up its attempts.
    """
    keys = store.find_pack_owners(names)
    store.delete_entries(keys)
    for group_key in {key[0] for key in keys}:
        entries = store.find_by_group(group_key)
        store.delete_entries([key for key, entry in entries.items() if not _is_intact(store, entry)])


def _read_verified_pack(store: TileStore, name: str) -> bytes:
    with open(store.paths.get_pack_path(name), "rb", buffering=0) as file:
        data = file.readall()
    Pack(data).verify_blocks()
    return data


def _is_intact(store: TileStore, entry: Entry) -> bool:
    try:
        for name in entry.packs:
            _read_verified_pack(store, name)
    except PACK_ERRORS:
        return False
    return True
