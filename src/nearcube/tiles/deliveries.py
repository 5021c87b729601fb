"""Receives packs into a tile store, within the node's disk budget."""

import asyncio
import threading

from aiohttp import StreamReader, web

from nearcube.errors import OutOfSpaceError, UnavailableError
from nearcube.service.failpoints import check_failpoint
from nearcube.service.server import create_message_response
from nearcube.spec.encoding import decode
from nearcube.storage.disk import DiskBudget
from nearcube.storage.threads import ThreadPool
from nearcube.tiles.messages import DELIVERY_SIZE, Delivery, DeliveryBatch, DeliveryStatus
from nearcube.tiles.store import TileStore, delete_files

_THREADS = ThreadPool("tile-writes", 4)
_RECEIVE_BYTES = 4 << 20
_RECEIVE_TIMEOUT = 60.0  # For each `_RECEIVE_BYTES`.


class DeliveryReceiver:
    """Stages the packs of deliveries and installs them."""

    def __init__(self, store: TileStore, disk: DiskBudget) -> None:
        self._store = store
        self._disk = disk
        self._lock = threading.Lock()  # Two units may copy packs of the same name at once.

    def store_packs(self, deliveries: list[Delivery], data: bytes | None) -> list[DeliveryStatus]:
        """Store packs whose concatenation is `data`, or, for None, that are staged. Blocks."""
        sizes = self._get_staged_sizes(deliveries)
        with self._lock:
            try:
                with self._disk.reserve(sum(sizes.values())):
                    if data is not None:
                        _write_pieces([(path, 0, size) for path, size in sizes.items()], data)
                    return self._install_packs(deliveries)
            except BaseException:
                delete_files(sizes)
                raise

    async def receive_batch(self, request: web.Request) -> web.Response:
        """Handle DELIVERY_PATH."""
        stream = request.content
        (message_size,) = DELIVERY_SIZE.unpack(await _read_bytes(stream, DELIVERY_SIZE.size))
        batch = decode(await _read_bytes(stream, message_size), DeliveryBatch)
        byte_count = sum(size for delivery in batch.deliveries for size in delivery.packs.values())
        try:
            if batch.is_staged or byte_count <= _RECEIVE_BYTES:
                data = None if batch.is_staged else await _read_bytes(stream, byte_count)
                statuses = await _THREADS.run(self.store_packs, batch.deliveries, data)
            else:
                statuses = await self._stream_packs(batch.deliveries, stream)
        except OutOfSpaceError:
            await request.release()  # The sender reads the reply only after it has sent everything.
            statuses = ["full"] * len(batch.deliveries)
        return create_message_response(statuses)

    async def _stream_packs(self, deliveries: list[Delivery], stream: StreamReader) -> list[DeliveryStatus]:
        sizes = self._get_staged_sizes(deliveries)
        remaining_bytes = sum(sizes.values())
        pieces, piece_bytes = [], 0  # Small packs share one read and one call of a thread.
        try:
            with await _THREADS.run(self._disk.reserve, remaining_bytes):
                for path, size in sizes.items():
                    for offset in range(0, size, _RECEIVE_BYTES):
                        pieces.append((path, offset, min(_RECEIVE_BYTES, size - offset)))
                        piece_bytes += pieces[-1][2]
                        if piece_bytes >= min(_RECEIVE_BYTES, remaining_bytes):
                            await _THREADS.run(_write_pieces, pieces, await _read_bytes(stream, piece_bytes))
                            remaining_bytes -= piece_bytes
                            pieces, piece_bytes = [], 0
                return await _THREADS.run(self._install_packs, deliveries)
        except BaseException:
            await _THREADS.run(delete_files, sizes)
            raise

    def _install_packs(self, deliveries: list[Delivery]) -> list[DeliveryStatus]:
        protocol = "spare" if all(delivery.is_spare for delivery in deliveries) else "fetch"
        check_failpoint(f"{protocol}.packs_received")
        statuses = self._store.install_deliveries(deliveries)
        check_failpoint(f"{protocol}.packs_installed")
        if "stale" in statuses:
            delete_files(self._get_staged_sizes(deliveries))
        return statuses

    def _get_staged_sizes(self, deliveries: list[Delivery]) -> dict[str, int]:
        get_path = self._store.paths.get_staged_path
        return {get_path(name): size for delivery in deliveries for name, size in delivery.packs.items()}


async def _read_bytes(stream: StreamReader, size: int) -> bytes:
    try:
        async with asyncio.timeout(_RECEIVE_TIMEOUT):
            return await stream.readexactly(size)
    except (asyncio.IncompleteReadError, TimeoutError) as error:
        raise UnavailableError("the delivery ended early or stalled") from error


def _write_pieces(pieces: list[tuple[str, int, int]], data: bytes) -> None:
    """Write consecutive (path, offset, size) pieces of `data`; an offset is 0 or the file's length."""
    remainder = memoryview(data)
    for path, offset, size in pieces:
        with open(path, "ab" if offset else "wb") as file:
            file.write(remainder[:size])
        remainder = remainder[size:]
