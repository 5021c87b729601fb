"""Object files: checksummed extents of named logical files, followed by the marker and a footer."""

import io
import os
import struct
from collections.abc import Iterator
from typing import Any, Self

import xxhash

from nearcube.spec.encoding import digest_bytes, encode
from nearcube.spec.records import ObjectRecord
from nearcube.storage.block_writer import BlockWriter
from nearcube.storage.marker import (
    FORMAT_VERSION,
    CorruptObjectError,
    Extent,
    Marker,
    ObjectHeader,
    decode_marker,
)

MAX_EXTENT_BYTES = 1 << 20  # Bounds the bytes that a verified read of a small range has to checksum.
_MAGIC = b"NEARCUBE"
_FOOTER = struct.Struct("<Q32s8s")  # Marker size, marker digest, magic number.
FOOTER_BYTES = _FOOTER.size


def encode_footer(marker_size: int, marker_digest: str) -> bytes:
    """Return the bytes that follow the marker."""
    return _FOOTER.pack(marker_size, bytes.fromhex(marker_digest), _MAGIC)


def create_record(header: ObjectHeader, marker_digest: str, size: int) -> ObjectRecord:
    """Return the catalog record of an object, without nodes."""
    return ObjectRecord(header.kind, header.attempt, marker_digest, size, (), header.job_id, header.lineage)


class ObjectWriter:
    """Writes a new object file. The object store makes the finished file durable."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._file = BlockWriter(path)
        self._files: dict[str, list[Extent]] = {}
        self._size = 0

    def append(self, name: str, data: Any) -> int:
        """Append the C-contiguous buffer `data` to the logical file `name`, and return its offset there.

        Appends to different files may interleave. The caller may reuse the buffer after the call.
        """
        view = memoryview(data).cast("B")
        extents = self._files.setdefault(name, [])
        start = extents[-1].start + extents[-1].size if extents else 0
        for index in range(0, len(view) if extents else max(len(view), 1), MAX_EXTENT_BYTES):
            part = view[index : index + MAX_EXTENT_BYTES]
            extents.append(Extent(start + index, self._size, len(part), xxhash.xxh3_64_intdigest(part)))
            self._size += self._file.write(part)
        return start

    def finish(self, header: ObjectHeader) -> ObjectRecord:
        """Write the marker, close the file and return its record, without nodes."""
        marker_data = encode(Marker(FORMAT_VERSION, header, self._files))
        marker_digest = digest_bytes(marker_data)
        self._size += self._file.write(marker_data + encode_footer(len(marker_data), marker_digest))
        self._file.finish()
        return create_record(header, marker_digest, self._size)

    def close(self) -> None:
        """Close the file. Without `finish`, it has no marker and cannot be read."""
        self._file.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


class ObjectReader:
    """Reads an object file and verifies every byte that it returns. Reads are thread-safe.

    Damage raises `CorruptObjectError`, and so does a marker that differs from a given `marker_digest`.
    """

    def __init__(self, path: str | os.PathLike[str], marker_digest: str | None = None) -> None:
        self.path = os.fspath(path)
        self.file = io.FileIO(self.path)
        try:
            self.size = os.fstat(self.file.fileno()).st_size
            self.marker_data, self.marker_digest = self._read_trailer()
            if marker_digest not in (None, self.marker_digest):
                raise CorruptObjectError(self.path, f"the marker digest is not {marker_digest}")
            self.marker = decode_marker(self.marker_data, self.marker_digest, self.path)
        except BaseException:
            self.close()
            raise

    def get_file_size(self, name: str) -> int:
        """Return the size of the logical file `name`."""
        return self.marker.get_file_size(name)

    def read_extent(self, extent: Extent) -> bytes:
        """Return the content of `extent`."""
        data = os.pread(self.file.fileno(), extent.size, extent.offset)
        extent.verify_data(data, self.path)
        return data

    def iterate_file(self, name: str, start: int = 0, end: int | None = None) -> Iterator[bytes]:
        """Yield `file[start:end]` of the logical file `name`, one extent at a time."""
        start, end = self.marker.resolve_range(name, start, end)
        for extent in self.marker.select_extents(name, start, end):
            yield self.read_extent(extent)[max(start - extent.start, 0) : end - extent.start]

    def read_file(self, name: str, start: int = 0, end: int | None = None) -> bytes:
        """Return `file[start:end]` of the logical file `name`. A whole single extent is not copied."""
        return b"".join(self.iterate_file(name, start, end))

    def close(self) -> None:
        """Close the file."""
        self.file.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _read_trailer(self) -> tuple[bytes, str]:
        footer_offset = self.size - _FOOTER.size
        if footer_offset >= 0:
            size, digest, magic = _FOOTER.unpack(os.pread(self.file.fileno(), _FOOTER.size, footer_offset))
            if magic == _MAGIC and size <= footer_offset:
                return os.pread(self.file.fileno(), size, footer_offset - size), digest.hex()
        raise CorruptObjectError(self.path, "the file does not end with a marker")
