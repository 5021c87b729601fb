"""Sends a spare copy of a cell group's packs to another node (journal/tile-replication.md)."""

import asyncio

from aiohttp import web

from nearcube.catalog.interface import Catalog
from nearcube.service.peers import PeerSession
from nearcube.service.server import create_message_response, read_message
from nearcube.spec.node_calls import TILE_COPY_BYTES, TileCopy
from nearcube.spec.settings import NodeSettings
from nearcube.tiles.batching import gather_results
from nearcube.tiles.index import Entry, EntryKey
from nearcube.tiles.messages import Delivery
from nearcube.tiles.peers import TilePeers
from nearcube.tiles.store import TileStore

_GROUP_PATH = "/internal/tiles/group"  # A group key -> dict[str, Entry] by scene key.


class TileReplicator:
    """Both ends of a copy. It keeps no state, so a repeated call continues an interrupted copy."""

    def __init__(
        self, settings: NodeSettings, catalog: Catalog, session: PeerSession, store: TileStore
    ) -> None:
        self._session = session
        self._store = store
        self._peers = TilePeers(settings, catalog, session, store.paths.get_pack_path)

    def add_routes(self, application: web.Application) -> None:
        """Add the endpoints."""
        application.router.add_post("/internal/tiles/copy", self._copy_group)
        application.router.add_post(_GROUP_PATH, self._list_entries)

    async def _list_entries(self, request: web.Request) -> web.Response:
        entries = await asyncio.to_thread(self._store.find_by_group, await read_message(request, str))
        return create_message_response({scene_key: entry for (_, scene_key), entry in entries.items()})

    async def _copy_group(self, request: web.Request) -> web.Response:
        copy = await read_message(request, TileCopy)
        url = await self._peers.get_url(copy.node)
        held_entries = await self._session.call(url, _GROUP_PATH, copy.group_key, dict[str, Entry])
        deliveries = [
            delivery
            for key, entry in (await asyncio.to_thread(self._store.find_by_group, copy.group_key)).items()
            if (delivery := _create_delivery(key, entry, held_entries.get(key[1], Entry())))
        ]
        batch, byte_count = [], 0
        for delivery in deliveries:
            if byte_count < TILE_COPY_BYTES:
                batch.append(delivery)
            byte_count += sum(delivery.packs.values())
        if byte_count > copy.max_bytes:
            return create_message_response(False)
        statuses = await gather_results(self._peers.deliver_packs(copy.node, delivery) for delivery in batch)
        return create_message_response(len(batch) < len(deliveries) and set(statuses) == {"stored"})


def _create_delivery(key: EntryKey, entry: Entry, held: Entry) -> Delivery | None:
    """Return what turns `held` into a copy of `entry`, or None if it can already build the same cells."""
    if all(
        rule_hash in held.receipts and receipt.merge(held.receipts[rule_hash]) == held.receipts[rule_hash]
        for rule_hash, receipt in entry.receipts.items()
    ):
        return None
    sizes = {name: size for name, size in entry.packs.items() if name not in held.packs}
    return Delivery(*key, sizes, frozenset(entry.packs.keys() - sizes), entry.receipts, is_spare=True)
