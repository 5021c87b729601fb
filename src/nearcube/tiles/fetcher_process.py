"""The node daemon's handle on its fetcher: a child process, started on demand, that runs fetch units."""

import asyncio
import itertools
import os
import socket
import struct
import subprocess
import sys
import time
from typing import TypeVar

from nearcube.spec.encoding import Record, decode, encode
from nearcube.spec.settings import NodeSettings
from nearcube.spec.units import FetchUnit, UnitReport

T = TypeVar("T")

_FRAME_SIZE = struct.Struct("<I")
_IDLE_TIMEOUT = 300.0
# Not `-m`: multiprocessing would import the main module again in every ingest process.
_COMMAND = (sys.executable, "-P", "-c", "from nearcube.tiles.fetcher import main; main()")
_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    # With glibc's defaults, each freed buffer goes back to the kernel and is page-faulted in again.
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
}


class Command(Record, frozen=True):
    """Starts a unit, or, without `unit`, cancels it."""

    call_id: int
    unit: FetchUnit | None


class Reply(Record, frozen=True):
    """The end of a unit that was not cancelled."""

    call_id: int
    report: UnitReport


def write_frame(writer: asyncio.StreamWriter, message: object) -> None:
    """Send one message."""
    data = encode(message)
    writer.write(_FRAME_SIZE.pack(len(data)) + data)


async def read_frame(reader: asyncio.StreamReader, message_type: type[T]) -> T | None:
    """Return the next message, or None if the other process has ended."""
    try:
        (size,) = _FRAME_SIZE.unpack(await reader.readexactly(_FRAME_SIZE.size))
        return decode(await reader.readexactly(size), message_type)
    except (asyncio.IncompleteReadError, ConnectionError):
        return None


class FetcherProcess:
    """The child ends when its socket closes, so it never outlives the daemon."""

    def __init__(self, settings: NodeSettings) -> None:
        self._settings = settings
        self._call_ids = itertools.count()
        self._reports: dict[int, asyncio.Future[UnitReport]] = {}
        self._start_lock = asyncio.Lock()
        self._last_use_time = 0.0
        self._writer: asyncio.StreamWriter | None = None
        self._receiver: asyncio.Task[None] | None = None

    async def run_unit(self, unit: FetchUnit) -> UnitReport:
        """Return the report of `unit`. A unit whose `source` is empty only copies from its holders."""
        async with self._start_lock:
            writer = self._writer or await self._start_process()
        call_id = next(self._call_ids)
        report = self._reports[call_id] = asyncio.Future[UnitReport]()
        write_frame(writer, Command(call_id, unit))
        try:
            return await report
        finally:
            del self._reports[call_id]
            self._last_use_time = time.monotonic()
            if report.cancelled() and not writer.is_closing():
                write_frame(writer, Command(call_id, None))

    async def stop_if_idle(self) -> None:
        """Free the memory of the child processes if no unit has run for `_IDLE_TIMEOUT`."""
        async with self._start_lock:
            if not self._reports and time.monotonic() - self._last_use_time > _IDLE_TIMEOUT:
                await self.close()

    async def close(self) -> None:
        """End the child process."""
        if self._writer:
            self._writer.transport.abort()
        if self._receiver:
            await self._receiver

    async def _start_process(self) -> asyncio.StreamWriter:
        parent_socket, child_socket = socket.socketpair()
        with child_socket:
            process = subprocess.Popen(_COMMAND, stdin=child_socket.fileno(), env=_ENVIRONMENT | os.environ)
        reader, self._writer = await asyncio.open_connection(sock=parent_socket)
        write_frame(self._writer, self._settings)
        self._receiver = asyncio.create_task(self._receive_replies(process, reader, self._writer))
        return self._writer

    async def _receive_replies(
        self, process: subprocess.Popen[bytes], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        try:
            while reply := await read_frame(reader, Reply):
                self._set_report(reply.call_id, reply.report)
        finally:
            self._writer = None
            writer.close()
            process.kill()
            for call_id in self._reports:
                self._set_report(call_id, UnitReport(error="the fetcher process ended"))
            await asyncio.to_thread(process.wait)

    def _set_report(self, call_id: int, report: UnitReport) -> None:
        if call_id in self._reports and not self._reports[call_id].done():
            self._reports[call_id].set_result(report)
