"""The object files on one node's disk. The directory tree is the only index."""

import errno
import os
import re
import secrets
import shutil
import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from nearcube.errors import InvalidRequestError
from nearcube.service.files import create_private_directory, sync_directory
from nearcube.spec.records import ObjectRecord
from nearcube.storage.disk import DiskBudget
from nearcube.storage.marker import CorruptObjectError
from nearcube.storage.object_file import ObjectReader, create_record
from nearcube.storage.threads import DISK_THREADS

_OBJECT_DIRECTORY = "objects"
_PREFIX_LENGTH = 3  # 4,096 directories: with 2 million objects, a lookup by id lists 500 names.
MAX_CACHED_BYTES = 4 << 20
_FILE_NAME = re.compile(r"([0-9a-f]{64})\.([0-9a-z]{1,32})")


class Copy(NamedTuple):
    """One attempt of an object on this node."""

    id: str
    attempt: str


def create_attempt() -> str:
    """Return a new attempt id."""
    return secrets.token_hex(6)


def get_copy_path(data_directory: str | Path, object_id: str, attempt: str) -> str:
    """Return the path of a copy on the node of `data_directory`. The ids may come from a request."""
    name = f"{object_id}.{attempt}"
    if not _FILE_NAME.fullmatch(name):
        raise InvalidRequestError(f"invalid object id {object_id!r} or attempt {attempt!r}")
    return f"{data_directory}/{_OBJECT_DIRECTORY}/{name[:_PREFIX_LENGTH]}/{name}"


class ObjectStore:
    """Installs, lists, verifies and deletes copies. The methods block and are thread-safe."""

    def __init__(self, data_directory: Path, disk: DiskBudget) -> None:
        """Open the store. The caller has the directory's lock, so every staged file is a leftover."""
        self.disk = disk
        self._staging_directory = data_directory / "staging"
        self._data_directory = str(data_directory)
        self._directory = str(data_directory / _OBJECT_DIRECTORY)
        self._lock = threading.Lock()
        self._staged_paths: set[str] = set()
        self._deletion_candidates: set[Copy] = set()
        self._pin_counts: Counter[str] = Counter()
        self._durable_directories: set[str] = set()
        shutil.rmtree(self._staging_directory, ignore_errors=True)
        create_private_directory(self._staging_directory)
        create_private_directory(Path(self._directory))

    def get_path(self, copy: Copy) -> str:
        """Return the path of `copy`."""
        return get_copy_path(self._data_directory, *copy)

    @contextmanager
    def create_staging_paths(self, count: int) -> Iterator[list[str]]:
        """Yield unused paths in the staging directory, and afterwards delete them in the background."""
        prefix = f"{self._staging_directory}/{secrets.token_hex(8)}"
        paths = [f"{prefix}-{index}" for index in range(count)]
        self._staged_paths.update(paths)
        try:
            yield paths
        finally:
            self._staged_paths.difference_update(paths)
            DISK_THREADS.start(_remove_paths, paths)

    def remove_staging_leftovers(self) -> None:
        """Delete staged files without an owner, such as one that a thread created after its cancellation."""
        paths = [entry.path for entry in os.scandir(self._staging_directory)]
        _remove_paths([path for path in paths if path not in self._staged_paths])

    @contextmanager
    def pin_object(self, object_id: str) -> Iterator[None]:
        """Keep sweeps from deleting `object_id` during its commit. Use it in the event loop's thread."""
        self._pin_counts[object_id] += 1
        try:
            yield
        finally:
            self._pin_counts[object_id] -= 1
            if not self._pin_counts[object_id]:
                del self._pin_counts[object_id]

    def install_copy(self, copy: Copy, staged_path: str) -> None:
        """Make the finished object file at `staged_path` durable, and then visible as `copy`."""
        path = self.get_path(copy)
        directory = os.path.dirname(path)
        if directory not in self._durable_directories:
            os.makedirs(directory, exist_ok=True)
        with open(staged_path, "rb", buffering=0) as file:
            os.fsync(file.fileno())
            size = os.fstat(file.fileno()).st_size
        with self._lock:
            replaced_size = self.get_size(copy) or 0
            os.replace(staged_path, path)
            self._deletion_candidates.discard(copy)
            self.disk.object_bytes += size - replaced_size
        self.sync_name(copy)

    def sync_name(self, copy: Copy) -> None:
        """Make the name of `copy` durable; a crash may have interrupted `install_copy` after the rename."""
        directory = os.path.dirname(self.get_path(copy))
        sync_directory(directory)
        if directory not in self._durable_directories:
            sync_directory(self._directory)
            self._durable_directories.add(directory)

    def release_page_cache(self, copy: Copy, size: int) -> None:
        """Drop a large, unpinned `copy` from the page cache, so that the next object reuses its pages."""
        if size > MAX_CACHED_BYTES and copy.id not in self._pin_counts and hasattr(os, "posix_fadvise"):
            with suppress(FileNotFoundError), open(self.get_path(copy), "rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def get_size(self, copy: Copy) -> int | None:
        """Return the size of `copy`, or None if it is absent."""
        try:
            return os.stat(self.get_path(copy)).st_size
        except FileNotFoundError:
            return None

    def list_copies(self, id_prefix: str) -> list[Copy]:
        """Return the copies whose id starts with `id_prefix`."""
        if len(id_prefix) >= _PREFIX_LENGTH:
            directories = [id_prefix[:_PREFIX_LENGTH]]
        else:
            directories = [name for name in os.listdir(self._directory) if name.startswith(id_prefix)]
        copies = []
        for directory in directories:
            with suppress(FileNotFoundError, NotADirectoryError):
                for name in os.listdir(f"{self._directory}/{directory}"):
                    if name.startswith(id_prefix) and (match := _FILE_NAME.fullmatch(name)):
                        copies.append(Copy(*match.groups()))
        return copies

    def open_copy(self, copy: Copy) -> ObjectReader:
        """Return a reader of `copy`, or raise `FileNotFoundError` or `CorruptObjectError`."""
        reader = ObjectReader(self.get_path(copy))
        header = reader.marker.header
        if (header.id, header.attempt) != copy:
            reader.close()
            raise CorruptObjectError(reader.path, f"the marker belongs to {header.id}.{header.attempt}")
        return reader

    def verify_copy(self, copy: Copy) -> ObjectRecord | None:
        """Read all of `copy`. Return its record without nodes, or None if it is absent or damaged."""
        try:
            with self.open_copy(copy) as reader:
                for _, extent in reader.marker.list_extents():
                    reader.read_extent(extent)
                self.release_page_cache(copy, reader.size)
                return create_record(reader.marker.header, reader.marker_digest, reader.size)
        except (OSError, CorruptObjectError) as error:
            if is_copy_damaged(error):
                return None
            raise

    def confirm_copies(self, copies: Iterable[Copy]) -> frozenset[str]:
        """Return the ids of those `copies` that exist, and exempt them from the running sweep."""
        with self._lock:
            present = [copy for copy in copies if self.get_size(copy) is not None]
            self._deletion_candidates.difference_update(present)
        return frozenset(copy.id for copy in present)

    def set_deletion_candidates(self, copies: Iterable[Copy]) -> None:
        """Make `copies` the only ones that `delete_candidate` may delete."""
        with self._lock:
            self._deletion_candidates = set(copies)

    def delete_candidate(self, copy: Copy) -> int:
        """Delete `copy` if it is still a deletion candidate and is not pinned; return the bytes freed."""
        with self._lock:
            return (
                self._unlink(copy)
                if copy in self._deletion_candidates and copy.id not in self._pin_counts
                else 0
            )

    def delete_copy(self, copy: Copy) -> None:
        """Delete the damaged `copy`."""
        with self._lock:
            self._unlink(copy)

    def _unlink(self, copy: Copy) -> int:
        size = self.get_size(copy)
        if size is None:
            return 0
        os.unlink(self.get_path(copy))
        self.disk.object_bytes -= size
        return size


def _remove_paths(paths: list[str]) -> None:
    for path in filter(os.path.lexists, paths):
        if os.path.isdir(path):
            shutil.rmtree(path, ignore_errors=True)
        else:
            Path(path).unlink(missing_ok=True)


def is_copy_damaged(error: BaseException) -> bool:
    """Return whether a read's `error` is the copy's fault, and not a shortage of memory or descriptors."""
    if isinstance(error, OSError):
        return error.errno in (errno.ENOENT, errno.EIO, errno.EBADMSG)
    return isinstance(error, CorruptObjectError)
