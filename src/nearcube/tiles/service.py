"""The tile store's face to the node daemon, the leader and other nodes."""

import asyncio
import os
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress
from functools import lru_cache
from pathlib import Path
from weakref import WeakValueDictionary

from aiohttp import web
from prometheus_client import Counter

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog
from nearcube.errors import OutOfSpaceError, UnavailableError
from nearcube.service.peers import PeerSession
from nearcube.service.server import create_message_response, read_message
from nearcube.spec.cells import CellGroup
from nearcube.spec.encoding import decode
from nearcube.spec.node_calls import CoverageQuery, Holdings
from nearcube.spec.records import NodeRecord
from nearcube.spec.scenes import unpack_scene
from nearcube.spec.settings import NodeSettings
from nearcube.spec.units import BuildUnit, FetchUnit, FillTarget, SceneFill, UnitReport
from nearcube.storage.disk import DiskBudget
from nearcube.storage.threads import ThreadPool
from nearcube.tiles import messages, queries
from nearcube.tiles.deliveries import DeliveryReceiver
from nearcube.tiles.fetcher_process import FetcherProcess
from nearcube.tiles.replication import TileReplicator
from nearcube.tiles.store import TileStore

_THREADS = ThreadPool("tiles", 8)
_STAGING_INTERVAL = 1.0

_FETCHED_BYTES = Counter("nearcube_archive_fetched_bytes", "Bytes received from archives", ["source"])
_EVICTED_BYTES = Counter("nearcube_tile_evicted_bytes", "Bytes of tile packs deleted to make space")


class TileService:
    """Stores tile packs, and runs fetch units in child processes."""

    def __init__(
        self, settings: NodeSettings, catalog: Catalog, peers: PeerSession, disk: DiskBudget
    ) -> None:
        self._node_name = settings.name
        self._disk = disk
        self._store = TileStore(settings.data_dir)
        self._catalog = catalog
        self._peers = peers
        self._receiver = DeliveryReceiver(self._store, disk)
        self._replicator = TileReplicator(settings, catalog, peers, self._store)
        self._fetcher = FetcherProcess(settings)
        self._copy_locks: WeakValueDictionary[tuple[str, str], asyncio.Lock] = WeakValueDictionary()

    @property
    def size_bytes(self) -> int:
        """Bytes of the stored packs."""
        return self._store.size_bytes

    def evict(self, byte_count: int) -> int:
        """Delete unused packs until `byte_count` bytes are freed; return the bytes freed. Blocks."""
        freed_bytes = self._store.evict(byte_count)
        _EVICTED_BYTES.inc(freed_bytes)
        return freed_bytes

    def add_routes(self, application: web.Application) -> None:
        """Add the endpoints under /internal/tiles."""
        application.router.add_post("/internal/tiles/holdings", self._answer_holdings)
        application.router.add_post("/internal/tiles/coverage", self._answer_coverage)
        application.router.add_post(messages.INVENTORY_PATH, self._answer_inventory)
        application.router.add_post(messages.BLOCKS_PATH, self._send_blocks)
        application.router.add_post(messages.ENTRIES_PATH, self._send_entries)
        application.router.add_post(messages.DELIVERY_PATH, self._receiver.receive_batch)
        self._replicator.add_routes(application)

    async def run(self) -> None:
        """Keep disk space reserved for the staged files of running fills. Cancel it to stop the service."""
        try:
            with self._disk.reserve(0) as reservation:
                while True:
                    await asyncio.sleep(_STAGING_INTERVAL)
                    await self._fetcher.stop_if_idle()
                    with suppress(OutOfSpaceError, FileNotFoundError):
                        await _THREADS.run(lambda: reservation.resize(self._measure_staging()))
        finally:
            await self.close()

    async def close(self) -> None:
        """End the child processes and close the index."""
        await self._fetcher.close()
        self._store.close()

    async def run_fetch_unit(self, unit: FetchUnit) -> UnitReport:
        """Fill the scenes of `unit`. Cancelling the call interrupts its transfers."""
        report = await self._fetcher.run_unit(unit)
        _FETCHED_BYTES.labels(unit.source).inc(sum(fill.bytes_fetched for fill in report.fills))
        return report

    @asynccontextmanager
    async def open_tiles(self, unit: BuildUnit) -> AsyncIterator[dict[str, list[str]]]:
        """Yield the local pack paths of `unit` by scene key, protected from eviction.

        Copying them from another `tile_node` may raise `UnavailableError` or `OutOfSpaceError`.
        """
        scene_keys = set(map(_get_scene_key, unit.scenes))
        with self._store.protect_entries([(unit.group_key, scene_key) for scene_key in scene_keys]):
            if unit.tile_node != self._node_name:
                # Concurrent units of one group would each copy the same entries.
                async with self._copy_locks.setdefault((unit.group_key, unit.tile_node), asyncio.Lock()):
                    remaining_keys = await self._copy_small_entries(unit, scene_keys)
                await self._copy_blocks(unit, remaining_keys)
            yield await _THREADS.run(self._store.use_entries, unit.group_key, scene_keys)

    async def discard_packs(self, paths: Iterable[str | Path]) -> None:
        """Delete packs that a reader found damaged, and any other damaged pack of their groups."""
        if names := {os.path.basename(path) for path in paths}:
            await _THREADS.run(queries.discard_damaged_packs, self._store, names)

    async def _copy_small_entries(self, unit: BuildUnit, scene_keys: set[str]) -> set[str]:
        """Copy the entries that are not worth selecting blocks from. Return the keys of the other scenes."""
        registration = await self._catalog.get_entry(keys.NODES + unit.tile_node)
        if registration is None:
            raise UnavailableError(f"node {unit.tile_node} is not registered")
        entries = await _THREADS.run(self._store.find_by_group, unit.group_key)
        query = messages.EntryQuery(
            unit.group_key, scene_keys, {name for entry in entries.values() for name in entry.packs}
        )
        url = decode(registration.value, NodeRecord).url
        copies = await self._peers.call(url, messages.ENTRIES_PATH, query, messages.EntryCopies)
        statuses = await _THREADS.run(self._receiver.store_packs, copies.deliveries, copies.data)
        return scene_keys if "stale" in statuses else copies.omitted_scene_keys

    async def _copy_blocks(self, unit: BuildUnit, scene_keys: set[str]) -> None:
        cells = [(item.cell, set(item.scene_indices)) for item in unit.cells if item.saved_cube is None]
        fills = []
        for index, packed in enumerate(unit.scenes):
            readers = tuple(cell for cell, scene_indices in cells if index in scene_indices)
            if readers and _get_scene_key(packed) in scene_keys:
                target = FillTarget(CellGroup(unit.group_key, readers), self._node_name)
                fills.append(SceneFill(packed, (target,), (unit.tile_node,)))
        if not fills:
            return
        copy_unit = FetchUnit(unit.job_id, unit.user, "", 0, unit.recipe.read_rule, tuple(fills))
        report = await self._fetcher.run_unit(copy_unit)
        if any(fill.full_nodes for fill in report.fills):
            raise OutOfSpaceError(f"no space for the tiles of group {unit.group_key}")
        if report.error or any(None in fill.covered_masks for fill in report.fills):
            raise UnavailableError(f"cannot copy tiles from {unit.tile_node}: {report.error or 'no answer'}")

    def _measure_staging(self) -> int:
        with os.scandir(self._store.paths.staging) as entries:
            byte_count = 0
            for entry in entries:
                with suppress(FileNotFoundError):
                    byte_count += entry.stat().st_blocks * 512 if entry.name.endswith(".source") else 0
        return byte_count

    async def _answer_holdings(self, request: web.Request) -> web.Response:
        query = await read_message(request, Holdings)
        return create_message_response(await _THREADS.run(self._store.filter_holdings, query))

    async def _answer_coverage(self, request: web.Request) -> web.Response:
        query = await read_message(request, CoverageQuery)
        return create_message_response(await _THREADS.run(queries.compute_coverage, self._store, query))

    async def _answer_inventory(self, request: web.Request) -> web.Response:
        batch = await read_message(request, list[messages.InventoryQuery])
        listings = await _THREADS.map(lambda query: queries.list_packs(self._store, query), batch)
        return create_message_response(listings)

    async def _send_blocks(self, request: web.Request) -> web.Response:
        selections = await read_message(request, list[messages.BlockSelection])
        return web.Response(body=await _THREADS.run(queries.extract_blocks, self._store, selections))

    async def _send_entries(self, request: web.Request) -> web.Response:
        query = await read_message(request, messages.EntryQuery)
        return create_message_response(await _THREADS.run(queries.copy_small_entries, self._store, query))


@lru_cache(8192)
def _get_scene_key(packed_scene: bytes) -> str:
    return unpack_scene(packed_scene).key
