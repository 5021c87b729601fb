"""Pins: what the first fetch of each granule saw. No tile is stored before its pin is in the catalog."""

from typing import NamedTuple

from nearcube.catalog import keys
from nearcube.catalog.interface import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS, Catalog
from nearcube.catalog.retry import retry_unavailable
from nearcube.errors import UnavailableError
from nearcube.spec.encoding import Record, decode, encode
from nearcube.tiles.batching import Batcher
from nearcube.tiles.peers import TilePeers

_MAX_BATCH_BYTES = MAX_TRANSACTION_BYTES // 2
_MIN_WRITE_BYTES = _MAX_BATCH_BYTES // MAX_TRANSACTION_OPERATIONS + 1  # Bounds the writes of a batch too.


class Pin(Record, frozen=True, array_like=True):
    """The identity of a granule's bytes."""

    size: int
    etag: str | None  # Strong.
    checksum: str | None  # Multihash of the whole file, if it was computed or the ETag states it.
    header_digest: int | None  # Of the TIFF header, which lists the compressed size of every tile.

    def matches(self, other: "Pin") -> bool:
        """Return whether both describe the same bytes."""
        if self.checksum and other.checksum:
            return self.checksum == other.checksum
        return self.etag is not None and (self.size, self.etag, self.header_digest) == (
            other.size,
            other.etag,
            other.header_digest,
        )


class ScenePins(NamedTuple):
    """The catalog record of a scene."""

    pins: dict[str, Pin]  # By granule id.
    revision: int


class PinTable:
    """The first pin of a granule wins, and is never changed."""

    def __init__(self, catalog: Catalog, peers: TilePeers) -> None:
        self._catalog = catalog
        self._peers = peers
        self._writes = Batcher(self._commit_batch, _MAX_BATCH_BYTES)

    async def read_pins(self, scene_key: str) -> ScenePins:
        """Return the pins of a scene."""
        entry = await self._peers.read_entry(keys.PINS + scene_key)
        return ScenePins(decode(entry.value, dict[str, Pin]), entry.revision) if entry else ScenePins({}, 0)

    async def add_pins(self, scene_key: str, known: ScenePins, pins: dict[str, Pin]) -> None:
        """Make `pins` durable. Raise `UnavailableError` if another fetch pinned other bytes since `known`."""
        while True:
            if not all(pin.matches(known.pins[key]) for key, pin in pins.items() if key in known.pins):
                raise UnavailableError(f"another node pinned a different version of scene {scene_key}")
            if pins.keys() <= known.pins.keys():
                return
            value = encode(pins | known.pins)
            if await self._writes.submit(
                (keys.PINS + scene_key, known.revision, value), max(len(value), _MIN_WRITE_BYTES)
            ):
                return
            known = await self.read_pins(scene_key)

    async def _commit_batch(self, writes: list[tuple[str, int, bytes]]) -> list[bool]:
        latest = {write[0]: write for write in writes}
        conditions = {key: revision for key, revision, _ in latest.values()}
        values = {key: value for key, _, value in latest.values()}
        is_committed = await retry_unavailable(self._catalog.commit, conditions, values) is not None
        return [is_committed and latest[write[0]] is write for write in writes]
