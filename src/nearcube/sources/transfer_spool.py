"""Temporary storage for the fetched parts of one file."""

import hashlib
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

# Creating, reopening and deleting a file costs more than decoding a file of this size.
MAX_MEMORY_BYTES = 1 << 20


class Spool:
    """Holds each byte at its own offset: in `data` if the file is small, else in the sparse file `path`."""

    def __init__(self, path: str) -> None:
        self.path = path
        self.data: bytearray | None = None
        self.is_on_disk = False

    @contextmanager
    def open_writer(self, file_size: int | None) -> Iterator[Callable[[int, bytes | memoryview], None]]:
        """Yield a function that writes a chunk at an offset. After the first, writers may be concurrent."""
        if (
            self.data is None
            and not self.is_on_disk
            and file_size is not None
            and file_size <= MAX_MEMORY_BYTES
        ):
            self.data = bytearray(file_size)
        if (data := self.data) is not None:
            yield lambda offset, chunk: data.__setitem__(slice(offset, offset + len(chunk)), chunk)
            return
        self.is_on_disk = True
        with open(os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:

            def write_chunk(offset: int, chunk: bytes | memoryview) -> None:
                file.seek(offset)
                file.write(chunk)

            yield write_chunk

    def read_prefix(self, size: int) -> bytes:
        """Return the first `size` bytes."""
        if self.data is not None:
            return bytes(self.data[:size])
        with open(self.path, "rb") as file:
            return file.read(size)

    def compute_digest(self, hash_function: Callable[..., Any]) -> str:
        """Return the hexadecimal digest of the content."""
        if self.data is not None:
            return str(hash_function(self.data).hexdigest())
        with open(self.path, "rb", buffering=0) as file:
            return str(hashlib.file_digest(file, hash_function).hexdigest())

    def discard(self) -> None:
        """Delete the content."""
        if self.is_on_disk:
            with suppress(FileNotFoundError):
                os.unlink(self.path)
        self.data, self.is_on_disk = None, False


class NullSpool(Spool):
    """Drops what is written."""

    def __init__(self) -> None:
        super().__init__("")

    @contextmanager
    def open_writer(self, file_size: int | None) -> Iterator[Callable[[int, bytes | memoryview], None]]:
        yield lambda offset, chunk: None
