"""Sequential writes in aligned blocks, which cost the kernel least CPU (journal/node-io.md)."""

import errno
import fcntl
import io
import mmap
import os
from contextlib import suppress

_BLOCK_BYTES = 1 << 20
_HUGE_PAGE_BYTES = 2 << 20
_DIRECT_FLAG = getattr(os, "O_DIRECT", 0)

# Mapping and touching a new buffer costs more than writing a small object.
_free_buffers: list[memoryview] = []


def _create_buffer() -> memoryview:
    """Return a huge page if possible: a direct write from scattered pages is split into many requests."""
    buffer = mmap.mmap(-1, _HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    with suppress(OSError, AttributeError):
        buffer.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(buffer)


class BlockWriter:
    """Writes a new file. With `is_direct`, whole blocks bypass the page cache where that is supported."""

    def __init__(self, path: str | os.PathLike[str], is_direct: bool = False) -> None:
        self._file = io.FileIO(path, "x")
        self._block_bytes = _HUGE_PAGE_BYTES if is_direct else _BLOCK_BYTES
        self._buffered_bytes = 0
        try:
            self._buffer = _free_buffers.pop()
        except IndexError:
            self._buffer = _create_buffer()
        self._is_direct = False
        if is_direct:
            with suppress(OSError):
                self._set_direct(True)

    def write(self, data: bytes | memoryview) -> int:
        """Append `data` and return its size."""
        remainder = memoryview(data)
        while remainder:
            size = min(len(remainder), self._block_bytes - self._buffered_bytes)
            self._buffer[self._buffered_bytes : self._buffered_bytes + size] = remainder[:size]
            self._buffered_bytes += size
            remainder = remainder[size:]
            if self._buffered_bytes == self._block_bytes:
                self._write_buffer()
        return len(data)

    def finish(self) -> None:
        """Write the last, partial block and close the file."""
        if self._is_direct:
            self._set_direct(False)
        self._write_buffer()
        self.close()
        # Not in `close`, which a cancelled coroutine may call while a thread still writes.
        _free_buffers.append(self._buffer)
        del self._buffer

    def close(self) -> None:
        """Close the file, which is incomplete unless `finish` was called."""
        self._file.close()

    def _write_buffer(self) -> None:
        offset = 0
        while offset < self._buffered_bytes:
            try:
                offset += self._file.write(self._buffer[offset : self._buffered_bytes])
            except OSError as error:
                if not self._is_direct or error.errno != errno.EINVAL:
                    raise
                self._set_direct(False)  # The device needs another alignment, or a short write lost it.
        self._buffered_bytes = 0

    def _set_direct(self, is_direct: bool) -> None:
        fcntl.fcntl(self._file, fcntl.F_SETFL, _DIRECT_FLAG if is_direct else 0)
        self._is_direct = is_direct
