"""Durable, private files and directory locks."""

import fcntl
import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

from nearcube.errors import ConflictError

LOCK_FILE_NAME = "lock"


def sync_directory(directory: Path | str) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_private_directory(directory: Path) -> None:
    """Durably create `directory` and its missing parents, with mode 0700."""
    if not directory.is_dir():
        create_private_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)


@contextmanager
def open_private_file(path: Path) -> Iterator[IO[bytes]]:
    """Yield a file of mode 0600 that atomically and durably replaces `path` if the block succeeds."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            yield file
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    sync_directory(path.parent)


def write_private_file(path: Path, data: bytes) -> None:
    """Atomically and durably replace `path` with a file of mode 0600 that holds `data`."""
    with open_private_file(path) as file:
        file.write(data)


def update_private_file(path: Path, data: bytes) -> None:
    """Write `data` to `path` with mode 0600, creating its directory, unless the file already holds it."""
    if not path.exists() or path.read_bytes() != data:
        create_private_directory(path.parent)
        write_private_file(path, data)


@contextmanager
def lock_directory(directory: Path, timeout: float = 5) -> Iterator[None]:
    """Create `directory` and hold its exclusive lock, waiting up to `timeout` seconds for another process.

    A POSIX record lock is not inherited, so an orphaned child process cannot block a restart.
    """
    create_private_directory(directory)
    deadline = time.monotonic() + timeout
    with (directory / LOCK_FILE_NAME).open("ab") as file:
        while True:
            try:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except (BlockingIOError, PermissionError):
                if time.monotonic() > deadline:
                    raise ConflictError(f"{directory} is locked by another process") from None
                time.sleep(0.05)
        yield
