"""The daemon's handles on its worker processes."""

import asyncio
import logging
import os
import pickle
import socket
import subprocess
import sys
from contextlib import suppress

import psutil

from nearcube.errors import NearcubeError
from nearcube.spec.records import ObjectRecord
from nearcube.worker import metrics, tasks

logger = logging.getLogger(__name__)

HANG_TIMEOUT = 120.0  # Seconds without progress, in addition to a model's own timeout.
_EXPORT_HANG_TIMEOUT = 900.0
_POLL_INTERVAL = 1.0
_KILL_TIMEOUT = 1.0
# The node runs one worker for each core, and a library's thread pool does not survive a fork.
_ENVIRONMENT = dict.fromkeys(["OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS"], "1")


class _Worker:
    """One worker process."""

    def __init__(
        self, process: psutil.Process, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._process = process
        self._reader = reader
        self._writer = writer

    @property
    def has_exited(self) -> bool:
        return self._reader.at_eof()

    async def run_task(self, task: tasks.Task) -> ObjectRecord | NearcubeError:
        self._writer.write(tasks.encode_message(task))
        reply = asyncio.create_task(self._read_reply())
        try:
            # Counting polls, not elapsed time, keeps a pause of the whole node from looking like a hang.
            progress, stalled_seconds = 0.0, 0.0
            while not (await asyncio.wait([reply], timeout=_POLL_INTERVAL))[0]:
                previous_progress, progress = progress, self._measure_progress(task)
                stalled_seconds = stalled_seconds + _POLL_INTERVAL if progress == previous_progress else 0
                if stalled_seconds > _get_hang_timeout(task):
                    message = (
                        f"worker process {self._process.pid} made no progress for {stalled_seconds:.0f} s"
                    )
                    raise tasks.TaskFailedError("worker_crashed", message)
            result = reply.result()
            if result is None:
                message = f"worker process {self._process.pid} exited while it wrote a {task.header.kind}"
                raise tasks.TaskFailedError("worker_crashed", message)
            return result
        finally:
            if not reply.done() or reply.result() is None:
                with suppress(psutil.NoSuchProcess):
                    self._process.kill()
                # The caller deletes the staged files next, so the process must no longer create them.
                await asyncio.wait([reply], timeout=_KILL_TIMEOUT)
                self.close()

    def close(self) -> None:
        self._writer.close()

    async def _read_reply(self) -> ObjectRecord | NearcubeError | None:
        try:
            (size,) = tasks.MESSAGE_SIZE.unpack(await self._reader.readexactly(tasks.MESSAGE_SIZE.size))
            reply: ObjectRecord | NearcubeError = pickle.loads(await self._reader.readexactly(size))
        except (asyncio.IncompleteReadError, ConnectionError):
            return None
        return reply

    def _measure_progress(self, task: tasks.Task) -> float:
        with suppress(OSError, psutil.Error):
            if isinstance(task, tasks.ExportTask):
                return self._process.cpu_times().user
            return os.path.getsize(task.output_path)
        return 0


def _get_hang_timeout(task: tasks.Task) -> float:
    if isinstance(task, tasks.PredictionTask):
        return HANG_TIMEOUT + 2 * task.limits.timeout  # Loading the model, and then running it.
    return _EXPORT_HANG_TIMEOUT if isinstance(task, tasks.ExportTask) else HANG_TIMEOUT


class WorkerPool:
    """Runs each task in an idle worker process, or in a new one. The caller limits the concurrency."""

    def __init__(self, node_name: str) -> None:
        self._command = [sys.executable, "-P", "-m", "nearcube.worker.fork_server", node_name]
        self._server: subprocess.Popen[bytes] | None = None
        self._control = socket.socket(socket.AF_UNIX)
        self._control_lock = asyncio.Lock()
        self._idle_workers: list[_Worker] = []  # A stack, so that a light load reuses warm caches.

    async def start(self) -> None:
        """Start the fork server and wait until its kernels are compiled."""
        self._control.close()
        self._control, server_end = socket.socketpair()
        self._control.setblocking(False)
        with server_end:
            self._server = subprocess.Popen(
                self._command, stdin=server_end.fileno(), env=os.environ | _ENVIRONMENT
            )
        await self._receive_control()

    async def run_task(self, task: tasks.Task) -> ObjectRecord:
        """Return the record of the object that `task` wrote. Cancellation kills the worker."""
        worker = await self._get_worker()
        try:
            result = await worker.run_task(task)
        except tasks.TaskFailedError as error:
            logger.error("%s", error.message)
            metrics.WORKER_CRASHES.inc()
            raise
        self._idle_workers.append(worker)
        if isinstance(result, NearcubeError):
            raise result
        return result

    def close(self) -> None:
        """Make the fork server kill the workers and exit."""
        self._control.close()
        for worker in self._idle_workers:
            worker.close()

    async def _get_worker(self) -> _Worker:
        while True:
            while not self._idle_workers:
                # Shielded: an abandoned request would leave its reply to be read as the next one's.
                await asyncio.shield(self._add_worker())
            worker = self._idle_workers.pop()
            if not worker.has_exited:
                return worker
            worker.close()

    async def _add_worker(self) -> None:
        async with self._control_lock:
            try:
                worker = await self._fork_worker()
            except ConnectionError:
                logger.error("The workers' fork server has exited; starting it again")
                await self.start()
                worker = await self._fork_worker()
        self._idle_workers.append(worker)

    async def _fork_worker(self) -> _Worker:
        daemon_end, worker_end = socket.socketpair()
        with daemon_end, worker_end:
            socket.send_fds(self._control, [b"1"], [worker_end.fileno()])
            process = psutil.Process(int(await self._receive_control()))
            return _Worker(process, *await asyncio.open_connection(sock=daemon_end.dup()))

    async def _receive_control(self) -> bytes:
        if reply := await asyncio.get_running_loop().sock_recv(self._control, 32):
            return reply
        raise ConnectionError("the workers' fork server exited; its traceback is earlier in this log")
