"""Commit notifications between the processes that share a SQLite catalog.

Each watching process owns a FIFO in one directory, and a committer writes a byte to every FIFO.
Notifications only reduce latency: watchers also poll, in case a committer dies before it notifies.
"""

import asyncio
import contextlib
import errno
import os
import secrets
from pathlib import Path


def notify_listeners(directory: Path) -> None:
    """Wake every listener in `directory`, and delete the FIFOs of processes that have exited."""
    for path in directory.glob("*.fifo"):
        try:
            with open(os.open(path, os.O_WRONLY | os.O_NONBLOCK), "wb", buffering=0) as fifo:
                fifo.write(b"\0")
        except OSError as error:
            if error.errno == errno.ENXIO:
                path.unlink(missing_ok=True)


class CommitListener:
    """Receives notifications. `next_commit` is set, and replaced by a new event, at each one."""

    def __init__(self, directory: Path) -> None:
        self.next_commit = asyncio.Event()
        self._path = directory / f"{secrets.token_hex(8)}.fifo"
        directory.mkdir(mode=0o700, exist_ok=True)
        # Opened under another name, because committers delete a FIFO that has no reader.
        staging_path = self._path.with_suffix(".new")
        os.mkfifo(staging_path, 0o600)
        self._descriptor = os.open(staging_path, os.O_RDWR | os.O_NONBLOCK)
        staging_path.rename(self._path)
        asyncio.get_running_loop().add_reader(self._descriptor, self._handle_notification)

    def _handle_notification(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.read(self._descriptor, 65536)
        self.next_commit.set()
        self.next_commit = asyncio.Event()

    def close(self) -> None:
        """Stop listening and delete the FIFO."""
        asyncio.get_running_loop().remove_reader(self._descriptor)
        self._path.unlink(missing_ok=True)
        os.close(self._descriptor)
