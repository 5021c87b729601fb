"""Child processes for CPU-bound calls, which would otherwise stall an event loop."""

import asyncio
import multiprocessing
import pickle
import socket
import struct
import traceback
from collections.abc import Callable
from multiprocessing.process import BaseProcess
from typing import NamedTuple, ParamSpec, TypeVar

from nearcube.errors import NearcubeError

P = ParamSpec("P")
T = TypeVar("T")

_LENGTH = struct.Struct("<Q")
_LARGE_RESULT_BYTES = 32 << 20  # A process that returns more is ended, which frees its memory.


class _Child(NamedTuple):
    process: BaseProcess
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    def stop(self) -> None:
        self.process.kill()
        self.writer.close()


def _serve_calls(connection: socket.socket) -> None:
    stream = connection.makefile("rb")
    while stream.peek(1):
        function, args, kwargs = pickle.load(stream)
        try:
            result = function(*args, **kwargs)
        except NearcubeError as error:
            result = error
        except Exception as error:
            traceback.print_exc()
            result = NearcubeError(f"{function.__name__} failed: {type(error).__name__}: {error}")
        data = pickle.dumps(result)
        del result
        connection.sendall(_LENGTH.pack(len(data)))
        connection.sendall(data)


class ProcessPool:
    """Reusable processes. Unlike with an executor, cancelling a call ends it, even during an outage."""

    def __init__(self, preloaded_module: str, max_idle_count: int = 8) -> None:
        self._max_idle_count = max_idle_count
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload([preloaded_module, __name__])
        self._idle: list[_Child] = []

    async def run(self, function: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
        """Return the result of the call in a child process, or raise its `NearcubeError`."""
        while self._idle and self._idle[-1].reader.at_eof():
            self._idle.pop().stop()
        child = self._idle.pop() if self._idle else await self._start_child()
        is_reusable = False
        try:
            child.writer.write(pickle.dumps((function, args, kwargs)))
            (size,) = _LENGTH.unpack(await child.reader.readexactly(_LENGTH.size))
            result: T | NearcubeError = pickle.loads(await child.reader.readexactly(size))
            is_reusable = size < _LARGE_RESULT_BYTES and len(self._idle) < self._max_idle_count
        except (asyncio.IncompleteReadError, ConnectionError) as error:
            message = f"The process of {function.__name__} ended; it may have run out of memory"
            raise NearcubeError(message) from error
        finally:
            if is_reusable:
                self._idle.append(child)
            else:
                child.stop()
        if isinstance(result, NearcubeError):
            raise result
        return result

    async def _start_child(self) -> _Child:
        parent_socket, child_socket = socket.socketpair()
        with child_socket:
            process = self._context.Process(target=_serve_calls, args=(child_socket,), daemon=True)
            await asyncio.to_thread(process.start)
        return _Child(process, *await asyncio.open_connection(sock=parent_socket, limit=1 << 24))
