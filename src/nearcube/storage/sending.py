"""Sending a response body that a blocking iterator produces (journal/node-io.md)."""

import asyncio
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import chain

from aiohttp import web

from nearcube.service.tls import SharedTlsSession
from nearcube.storage import metrics
from nearcube.storage.threads import READ_THREADS

_LOOP_BLOCK_BYTES = 1 << 20  # Amortizes the switch between a thread and the event loop.
_SOCKET_BLOCK_BYTES = 64 << 10
_TIME_SLICE = 0.05  # A thread sends for this long, so that slow clients cannot occupy the pool.

_Encoder = Callable[[bytes], bytes]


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

    def send_blocks(self, connection: socket.socket, encode_block: _Encoder) -> memoryview:
        """Send for one time slice, close `connection` and return the unsent rest of the encoded block."""
        deadline = time.monotonic() + _TIME_SLICE
        block = memoryview(b"")
        with connection:
            connection.settimeout(_TIME_SLICE)
            while (
                block := block or memoryview(encode_block(self.read_block(_SOCKET_BLOCK_BYTES)))
            ) and time.monotonic() < deadline:
                with suppress(TimeoutError):
                    block = block[connection.send(block) :]
        return block

    def unread_block(self, block: bytes) -> None:
        self._parts = chain([block], self._parts)
        self.byte_count -= len(block)


def _get_socket_encoder(transport: asyncio.Transport) -> _Encoder | None:
    """Return how to encode data for the socket of `transport`, or None if it may have unsent data."""
    if transport.is_closing() or transport.get_write_buffer_size():
        return None
    session = transport.get_extra_info("ssl_object")
    if session is None:
        return bytes
    # asyncio has no public access to the buffer below TLS.
    tcp_transport = getattr(getattr(transport, "_ssl_protocol", None), "_transport", None)
    if isinstance(session, SharedTlsSession) and tcp_transport and _get_socket_encoder(tcp_transport):
        return session.encrypt_data
    return None


async def send_parts(
    request: web.Request, response: web.StreamResponse, parts: Iterator[bytes]
) -> web.StreamResponse:
    """Send `parts` as the body of `response`. If they end before its length, close the connection."""
    body = _Body(parts)
    # Read before the headers are sent, so that an error has a status.
    block = await READ_THREADS.run(body.read_block, _LOOP_BLOCK_BYTES)
    await response.prepare(request)
    while block:
        await response.write(block[:1] if len(block) >= _LOOP_BLOCK_BYTES else block)  # Flushes the headers.
        if len(block) < _LOOP_BLOCK_BYTES:
            break
        if request.transport and (encode_block := _get_socket_encoder(request.transport)):
            # The thread that verified a block encrypts and sends it while it is in that core's cache.
            body.unread_block(block[1:])
            with request.transport.get_extra_info("socket").dup() as connection:
                while unsent := await READ_THREADS.run(body.send_blocks, connection.dup(), encode_block):
                    await asyncio.get_running_loop().sock_sendall(connection, unsent)
            break
        await response.write(block[1:])
        block = await READ_THREADS.run(body.read_block, _LOOP_BLOCK_BYTES)
    metrics.SENT_BYTES.inc(body.byte_count)
    if body.byte_count != response.content_length:
        response.force_close()
    return response
