"""Messages between tile stores and the nodes that fill them."""

import struct
from typing import Annotated, Literal

import msgspec

from nearcube.raster.pack_blocks import Layer, LayerKey
from nearcube.spec.encoding import Record
from nearcube.tiles.receipts import Receipt

INVENTORY_PATH = "/internal/tiles/inventory"  # list[InventoryQuery] -> list[list[PackListing]]
BLOCKS_PATH = "/internal/tiles/blocks"  # list[BlockSelection] -> the bytes of one pack
ENTRIES_PATH = "/internal/tiles/entries"  # EntryQuery -> EntryCopies
# DELIVERY_SIZE, a DeliveryBatch, and then the packs' bytes unless they are staged -> list[DeliveryStatus]
DELIVERY_PATH = "/internal/tiles/deliveries"
DELIVERY_SIZE = struct.Struct("<I")

PackName = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{24}\Z")]  # Random. Copies keep the name.
DeliveryStatus = Literal["stored", "stale", "full"]  # "stale": a pack that it names is gone.


class InventoryQuery(Record, frozen=True):
    """Asks for a node's packs of a scene, with the layers of `granule_ids` only."""

    scene_key: str
    granule_ids: frozenset[str]
    group_key: str | None = None  # None is every group.


class PackListing(Record, frozen=True):
    """The index of a stored pack."""

    name: PackName
    group_key: str
    layers: list[tuple[Layer, bytes]]  # With the block ids, as uint32.
    attachments: dict[str, bytes]


class BlockSelection(Record, frozen=True):
    """Some blocks of a stored pack."""

    name: PackName
    layer_key: LayerKey
    block_ids: bytes  # uint32.


class Delivery(Record, frozen=True):
    """New packs of one scene and group. They are stored all or none."""

    group_key: str
    scene_key: str
    packs: dict[PackName, int]  # Size by name.
    base_packs: frozenset[str]  # Stored packs that `receipts` also count on.
    receipts: dict[int, Receipt]  # By `hash_rule`.
    is_spare: bool = False  # A new entry is then evicted first, until a build uses it.


class EntryQuery(Record, frozen=True):
    """Asks for whole copies of the small entries of a group."""

    group_key: str
    scene_keys: set[str]
    held_packs: set[str]  # The caller has these already.


class EntryCopies(Record, frozen=True):
    """Reply to `EntryQuery`."""

    deliveries: list[Delivery]
    data: bytes  # The packs of `deliveries`, concatenated.
    omitted_scene_keys: set[str]  # Their entries are too large.


class DeliveryBatch(Record, frozen=True):
    """Deliveries to one node."""

    deliveries: list[Delivery]
    is_staged: bool  # The packs are already in the node's staging directory.
