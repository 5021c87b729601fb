"""A TCP proxy that adds the delay of a long link and counts round trips."""

import asyncio
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import closing, contextmanager, suppress
from urllib.parse import urlsplit

_READ_SIZE = 1 << 18
_MAX_QUEUED_CHUNKS = 1024  # Up to 256 MiB in flight each way, which exceeds loopback's rate times the delay.


class DelayProxy:
    """Forwards connections to the host and port of `target_url`, half of `round_trip_time` late each way.

    A new connection carries no data for one round trip, like a TCP handshake. An exchange is counted each
    time a server sends data after its client did.
    """

    def __init__(self, target_url: str, round_trip_time: float) -> None:
        self.url = ""  # `target_url` with the proxy's address.
        self.round_trip_time = round_trip_time
        self.connection_count = 0
        self.exchange_count = 0
        self._target = urlsplit(target_url)

    @property
    def round_trip_count(self) -> int:
        """Handshakes and exchanges, on all connections."""
        return self.connection_count + self.exchange_count

    def reset_counts(self) -> None:
        """Set the counters to zero."""
        self.connection_count = self.exchange_count = 0

    async def start_server(self, port: int) -> asyncio.Server:
        """Listen on loopback and set `url`."""
        server = await asyncio.start_server(self._forward_connection, "127.0.0.1", port, limit=_READ_SIZE)
        self.url = self._target._replace(netloc=f"127.0.0.1:{server.sockets[0].getsockname()[1]}").geturl()
        return server

    async def _forward_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.connection_count += 1
        established_time = time.monotonic() + self.round_trip_time
        is_reply_pending = False

        def record_request() -> None:
            nonlocal is_reply_pending
            is_reply_pending = True

        def record_reply() -> None:
            nonlocal is_reply_pending
            self.exchange_count += is_reply_pending
            is_reply_pending = False

        port = self._target.port or (443 if self._target.scheme == "https" else 80)
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            target_reader, target_writer = await asyncio.open_connection(
                self._target.hostname, port, limit=_READ_SIZE
            )
            with closing(target_writer):
                await asyncio.gather(
                    self._forward_stream(reader, target_writer, established_time, record_request),
                    self._forward_stream(target_reader, writer, established_time, record_reply),
                )

    async def _forward_stream(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        established_time: float,
        record_data: Callable[[], None],
    ) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(_MAX_QUEUED_CHUNKS)

        async def enqueue_chunk(chunk: bytes) -> None:
            await queue.put((max(time.monotonic(), established_time) + self.round_trip_time / 2, chunk))

        async def read_chunks() -> None:
            with suppress(OSError):
                while chunk := await reader.read(_READ_SIZE):
                    record_data()
                    await enqueue_chunk(chunk)
            await enqueue_chunk(b"")

        read_task = asyncio.create_task(read_chunks())
        try:
            while True:
                delivery_time, chunk = await queue.get()
                await asyncio.sleep(delivery_time - time.monotonic())
                if not chunk:
                    writer.write_eof()
                    return
                writer.write(chunk)
                await writer.drain()
        finally:
            read_task.cancel()


@contextmanager
def start_delay_proxy(target_url: str, round_trip_time: float = 0.15, port: int = 0) -> Iterator[DelayProxy]:
    """Run a `DelayProxy` in a thread until the context ends."""
    proxy = DelayProxy(target_url, round_trip_time)
    started: Future[None] = Future()
    stopped: Future[None] = Future()

    async def serve_connections() -> None:
        try:
            server = await proxy.start_server(port)
        except (OSError, OverflowError) as error:
            started.set_exception(error)
            return
        with closing(server):
            started.set_result(None)
            await asyncio.wrap_future(stopped)

    thread = threading.Thread(target=asyncio.run, args=(serve_connections(),), daemon=True)
    thread.start()
    try:
        started.result()
        yield proxy
    finally:
        stopped.set_result(None)
        thread.join()
