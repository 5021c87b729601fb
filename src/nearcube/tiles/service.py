"""The tile store's face to the node daemon, the leader and other nodes."""

import asyncio
import os
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from aiohttp import StreamReader, web
from prometheus_client import Counter

from nearcube.catalog.interface import Catalog
from nearcube.errors import OutOfSpaceError, UnavailableError
from nearcube.service.failpoints import check_failpoint
from nearcube.service.peers import PeerSession
from nearcube.service.server import create_message_response, read_message
from nearcube.spec.cells import CellGroup
from nearcube.spec.encoding import decode
from nearcube.spec.node_calls import CoverageQuery, Holdings
from nearcube.spec.scenes import unpack_scene
from nearcube.spec.settings import NodeSettings
from nearcube.spec.units import BuildUnit, FetchUnit, FillTarget, SceneFill, UnitReport
from nearcube.storage.disk import DiskBudget
from nearcube.storage.threads import ThreadPool
from nearcube.tiles import messages, queries
from nearcube.tiles.fetcher_process import FetcherProcess
from nearcube.tiles.store import TileStore, delete_files

_THREADS = ThreadPool("tiles", 8)
_RECEIVE_BYTES = 4 << 20
_RECEIVE_TIMEOUT = 60.0  # For each `_RECEIVE_BYTES`.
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
        self._fetcher = FetcherProcess(settings)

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
        application.router.add_post(messages.DELIVERY_PATH, self._receive_deliveries)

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
    async def open_tiles(self, unit: BuildUnit) -> AsyncIterator[dict[str, list[Path]]]:
        """Yield the local pack paths of `unit` by scene key, protected from eviction.

        Copying them from another `tile_node` may raise `UnavailableError` or `OutOfSpaceError`.
        """
        scene_keys = {unpack_scene(packed).key for packed in unit.scenes}
        with self._store.protect_entries([(unit.group_key, scene_key) for scene_key in scene_keys]):
            if unit.tile_node != self._node_name:
                await self._copy_tiles(unit)
            paths = await _THREADS.run(self._store.use_entries, unit.group_key, scene_keys)
            yield {scene_key: list(map(Path, scene_paths)) for scene_key, scene_paths in paths.items()}

    async def discard_packs(self, paths: Iterable[str | Path]) -> None:
        """Delete packs that a reader found damaged, and any other damaged pack of their groups."""
        if names := {os.path.basename(path) for path in paths}:
            await _THREADS.run(queries.discard_damaged_packs, self._store, names)

    async def _copy_tiles(self, unit: BuildUnit) -> None:
        cells = [(item.cell, set(item.scene_indices)) for item in unit.cells if item.saved_cube is None]
        fills = []
        for index, packed in enumerate(unit.scenes):
            if readers := tuple(cell for cell, scene_indices in cells if index in scene_indices):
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

    async def _receive_deliveries(self, request: web.Request) -> web.Response:
        (size,) = messages.DELIVERY_SIZE.unpack(
            await _read_bytes(request.content, messages.DELIVERY_SIZE.size)
        )
        batch = decode(await _read_bytes(request.content, size), messages.DeliveryBatch)
        sizes = {
            self._store.paths.get_staged_path(name): size
            for delivery in batch.deliveries
            for name, size in delivery.packs.items()
        }
        statuses: list[messages.DeliveryStatus] = []
        try:
            with await _THREADS.run(self._disk.reserve, sum(sizes.values())):
                if not batch.is_staged:
                    await _receive_files(request.content, sizes)
                check_failpoint("fetch.packs_received")
                statuses = await _THREADS.run(self._store.install_deliveries, batch.deliveries)
                check_failpoint("fetch.packs_installed")
        except OutOfSpaceError:
            await request.release()  # The sender reads the reply only after it has sent everything.
            statuses = ["full"] * len(batch.deliveries)
        finally:
            if set(statuses) != {"stored"}:
                await _THREADS.run(delete_files, sizes)
        return create_message_response(statuses)


async def _read_bytes(stream: StreamReader, size: int) -> bytes:
    try:
        async with asyncio.timeout(_RECEIVE_TIMEOUT):
            return await stream.readexactly(size)
    except (asyncio.IncompleteReadError, TimeoutError) as error:
        raise UnavailableError("the delivery ended early or stalled") from error


async def _receive_files(stream: StreamReader, sizes: dict[str, int]) -> None:
    """Write consecutive files from `stream`. Small files share one read and one call of a thread."""
    pieces: list[tuple[str, int]] = []
    piece_bytes = 0
    for path, size in sizes.items():
        for offset in range(0, size, _RECEIVE_BYTES):
            pieces.append((path, min(_RECEIVE_BYTES, size - offset)))
            piece_bytes += pieces[-1][1]
            if piece_bytes >= _RECEIVE_BYTES:
                await _THREADS.run(_append_pieces, pieces, await _read_bytes(stream, piece_bytes))
                pieces, piece_bytes = [], 0
    await _THREADS.run(_append_pieces, pieces, await _read_bytes(stream, piece_bytes))


def _append_pieces(pieces: list[tuple[str, int]], data: bytes) -> None:
    remainder = memoryview(data)
    for path, size in pieces:
        with open(path, "ab") as file:
            file.write(remainder[:size])
        remainder = remainder[size:]
