"""The completion marker of an object. docs/formats/objects.md specifies the format."""

from bisect import bisect_left, bisect_right
from operator import attrgetter

import xxhash

from nearcube.errors import NearcubeError, NotFoundError
from nearcube.spec.encoding import Record, decode, digest_bytes
from nearcube.spec.records import ObjectKind

FORMAT_VERSION = 1
BLOB_FILE = "data"  # The only logical file of a blob or an export.


class CorruptObjectError(NearcubeError):
    """The bytes read from `origin`, a path or a URL, do not match their checksum."""

    def __init__(self, origin: str, detail: str) -> None:
        super().__init__(origin, detail)
        self.origin = origin

    def __str__(self) -> str:
        return f"object {self.origin} is corrupt: {self.args[1]}"


class NewerFormatError(NearcubeError):
    """An intact object was written by a later release."""


class ObjectHeader(Record, frozen=True):
    """Identity and provenance of one attempt of an object."""

    id: str
    attempt: str
    kind: ObjectKind
    stamp: bytes = b""  # Canonical JSON whose digest is `id`; empty for a blob.
    request: str = ""  # Digest of the producer's request.
    job_id: str = ""
    lineage: str = ""


class Extent(Record, frozen=True, array_like=True):
    """A contiguous part of a logical file."""

    start: int  # In the logical file.
    offset: int  # In the object file.
    size: int
    checksum: int  # XXH3-64.

    def verify_data(self, data: bytes | memoryview, origin: str) -> None:
        """Raise `CorruptObjectError` unless `data` is the content of this extent."""
        if len(data) != self.size or xxhash.xxh3_64_intdigest(data) != self.checksum:
            raise CorruptObjectError(origin, f"checksum mismatch in the extent at offset {self.offset}")


class Marker(Record, frozen=True):
    """The header and the extents of every logical file."""

    version: int
    header: ObjectHeader
    files: dict[str, list[Extent]]  # An empty file has one extent of size 0.

    def get_file_size(self, name: str) -> int:
        """Return the size of the logical file `name`."""
        last_extent = self._get_extents(name)[-1]
        return last_extent.start + last_extent.size

    def select_extents(self, name: str, start: int, end: int) -> list[Extent]:
        """Return the extents of `name` that overlap the byte range from `start` up to `end`."""
        extents = self._get_extents(name)
        if start >= end:
            return []
        get_start = attrgetter("start")
        return extents[
            bisect_right(extents, start, key=get_start) - 1 : bisect_left(extents, end, key=get_start)
        ]

    def resolve_range(self, name: str, start: int, end: int | None) -> tuple[int, int]:
        """Clamp `start` and `end` to the size of `name`, as a slice does."""
        return slice(start, end).indices(self.get_file_size(name))[:2]

    def list_extents(self) -> list[tuple[str, Extent]]:
        """Return every (file name, extent) in the order of the object file."""
        extents = [(name, extent) for name, file_extents in self.files.items() for extent in file_extents]
        return sorted(extents, key=lambda item: (item[1].offset, item[1].size))

    def _get_extents(self, name: str) -> list[Extent]:
        if name not in self.files:
            raise NotFoundError(f"object {self.header.id} has no file {name!r}")
        return self.files[name]


class _Versioned(Record, frozen=True):
    version: int


def decode_marker(data: bytes, marker_digest: str, origin: str) -> Marker:
    """Verify `data` against `marker_digest` and decode it."""
    if digest_bytes(data) != marker_digest:
        raise CorruptObjectError(origin, "the marker does not match its digest")
    version = decode(data, _Versioned).version
    if version > FORMAT_VERSION:
        raise NewerFormatError(
            f"object {origin} has format version {version}, but this release reads up to {FORMAT_VERSION}; "
            "upgrade nearcube"
        )
    return decode(data, Marker)
