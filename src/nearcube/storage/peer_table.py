"""The other nodes, as the catalog describes them."""

import asyncio
import time
from typing import NamedTuple

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog, Entry
from nearcube.catalog.retry import retry_unavailable
from nearcube.spec.encoding import decode
from nearcube.spec.records import HEARTBEAT_INTERVAL, Heartbeat, NodeRecord
from nearcube.storage.registration import Registration

_READS_PER_SECOND = 6.0  # Of all nodes together.
_MAX_AGE = 20.0


class Peer(NamedTuple):
    """A registered node."""

    name: str
    url: str
    is_live: bool
    is_draining: bool
    free_bytes: int


class PeerTable:
    """Reads the membership on demand. A watch would send every heartbeat to every node, even when idle."""

    def __init__(self, catalog: Catalog, registration: Registration) -> None:
        self._catalog = catalog
        self._registration = registration
        self._nodes: dict[str, Peer] = {}
        self._read_time = -float("inf")
        self._lock = asyncio.Lock()

    async def get_nodes(self, max_age: float | None = None) -> dict[str, Peer]:
        """Return every node, this one included, as it was at most `max_age` seconds ago.

        The default age grows with the cluster, because every node reads every node's records.
        """
        if max_age is None:
            max_age = min(max(len(self._nodes) / _READS_PER_SECOND, HEARTBEAT_INTERVAL), _MAX_AGE)
        oldest_time = time.monotonic() - max_age
        async with self._lock:
            if self._read_time <= oldest_time:
                self._nodes = await retry_unavailable(self._read_nodes)
                self._read_time = time.monotonic()
        return self._nodes

    async def _read_nodes(self) -> dict[str, Peer]:
        liveness_revision = self._registration.liveness_revision
        registrations, heartbeats, drains = await asyncio.gather(
            *map(self._read_prefix, (keys.NODES, keys.HEARTBEATS, keys.DRAINS))
        )
        nodes = {}
        for name, entry in registrations.items():
            record = decode(entry.value, NodeRecord)
            is_live, free_bytes = False, 0
            if name in heartbeats:
                heartbeat = decode(heartbeats[name].value, Heartbeat)
                is_live = (
                    heartbeat.boot_id == record.boot_id and heartbeats[name].revision >= liveness_revision
                )
                free_bytes = heartbeat.free_bytes
            nodes[name] = Peer(name, record.url, is_live, name in drains, free_bytes)
        return nodes

    async def _read_prefix(self, prefix: str) -> dict[str, Entry]:
        return {entry.key.removeprefix(prefix): entry for entry in await self._catalog.read_prefix(prefix)}
