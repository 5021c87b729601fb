"""Sending a response body that a blocking iterator produces (journal/node-io.md)."""

import socket
import time
from collections.abc import Iterator
from contextlib import suppress

from aiohttp import web

from nearcube.storage import metrics
from nearcube.storage.threads import READ_THREADS

_LOOP_BLOCK_BYTES = 1 << 20  # Amortizes the switch between a thread and the event loop.
_SOCKET_BLOCK_BYTES = 64 << 10
_TIME_SLICE = 0.05  # A thread sends for this long, so that slow clients cannot occupy the pool.


class _Body:
    """Joins small parts into blocks. An empty block is the end."""

    def __init__(self, parts: Iterator[bytes]) -> None:
        self.byte_count = 0
        self._parts = parts

    def read_block(self, min_size: int) -> bytes:
        block, end = [], self.byte_count + min_size
        for part in self._parts:
            block.append(part)
            self.byte_count += len(part)
            if self.byte_count >= end:
                break
        return b"".join(block)

    def send_blocks(self, connection: socket.socket) -> memoryview:
        """Send for one time slice, close `connection` and return the unsent rest of the current block."""
        deadline = time.monotonic() + _TIME_SLICE
        block = memoryview(b"")
        with connection:
            connection.settimeout(_TIME_SLICE)
            while (
                block := block or memoryview(self.read_block(_SOCKET_BLOCK_BYTES))
            ) and time.monotonic() < deadline:
                with suppress(TimeoutError):
                    block = block[connection.send(block) :]
        return block


async def send_parts(
    request: web.Request, response: web.StreamResponse, parts: Iterator[bytes]
) -> web.StreamResponse:
    """Send `parts` as the body of `response`. If they end before its length, close the connection."""
    body = _Body(parts)
    # Read before the headers are sent, so that an error has a status.
    block: bytes | memoryview = await READ_THREADS.run(body.read_block, _LOOP_BLOCK_BYTES)
    await response.prepare(request)
    while block:
        await response.write(block)
        if body.byte_count < _LOOP_BLOCK_BYTES:  # The first block was the whole body.
            break
        transport = request.transport
        if transport is None or transport.get_extra_info("sslcontext"):
            block = await READ_THREADS.run(body.read_block, _LOOP_BLOCK_BYTES)
        else:
            # The thread that verified a block sends it while it is in that core's cache.
            transport.set_write_buffer_limits(0)
            await request.writer.drain()
            if transport.is_closing():
                break
            block = await READ_THREADS.run(body.send_blocks, transport.get_extra_info("socket").dup())
    metrics.SENT_BYTES.inc(body.byte_count)
    if body.byte_count != response.content_length:
        response.force_close()
    return response
