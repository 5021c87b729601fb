"""Disk space accounting for one node."""

import errno
import os
import shutil
import threading
from collections.abc import Callable
from types import TracebackType
from typing import Protocol, Self

from nearcube.errors import OutOfSpaceError

# Left free for the catalog and the logs, which may share the file system: the smaller of the two values.
_HEADROOM_BYTES = 512 << 20
_HEADROOM_FRACTION = 0.05
# A job must store its results to end, and must end to be deleted. Only job metadata may therefore use half of
# the headroom, and this part of a quota.
_METADATA_BYTES = 256 << 20
_METADATA_FRACTION = 0.1


class EvictableCache(Protocol):
    """Data that can be deleted to make space. Both members are used from any thread."""

    @property
    def size_bytes(self) -> int:
        """Bytes on disk."""

    def evict(self, byte_count: int, /) -> int:
        """Delete at least `byte_count` bytes, or as many as are not in use; return the bytes freed."""


def is_out_of_space(error: BaseException | None) -> bool:
    """Return whether `error` reports a full file system or an exhausted quota."""
    if isinstance(error, OSError):
        return error.errno in (errno.ENOSPC, errno.EDQUOT)
    return isinstance(error, OutOfSpaceError)


class Reservation:
    """Reserved space. Leaving the context releases it, and converts ENOSPC to `OutOfSpaceError`."""

    def __init__(self, byte_count: int, adjust: Callable[[int], None]) -> None:
        adjust(byte_count)
        self._byte_count = byte_count
        self._adjust = adjust
        self._is_released = False
        self._lock = threading.Lock()

    def resize(self, byte_count: int) -> None:
        """Change the reservation to `byte_count`, or raise `OutOfSpaceError`.

        A coroutine reserves 0 bytes and runs this method in a thread, so that its cancellation leaks nothing.
        """
        difference = byte_count - self._byte_count
        self._adjust(difference)
        with self._lock:
            if self._is_released:
                self._adjust(-difference)
            else:
                self._byte_count = byte_count

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, error_type: type | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        with self._lock:
            self._is_released = True
            self._adjust(-self._byte_count)
        if isinstance(error, OSError) and is_out_of_space(error):
            raise OutOfSpaceError(str(error)) from error


class DiskBudget:
    """Admits writes within the file system's free space and `quota_bytes`. Thread-safe.

    A writer holds a reservation until its bytes are counted in `object_bytes` or `cache.size_bytes`.
    """

    def __init__(self, directory: str | os.PathLike[str], quota_bytes: int | None = None) -> None:
        self.cache: EvictableCache | None = None
        self.object_bytes = 0  # Maintained by the object store.
        self._directory = directory
        self._quota_bytes = quota_bytes
        self._reserved_bytes = 0
        self._lock = threading.Lock()

    @property
    def cache_bytes(self) -> int:
        """Size of the evictable cache."""
        return 0 if self.cache is None else self.cache.size_bytes

    def get_free_bytes(self, is_metadata: bool = False) -> int:
        """Return the bytes that can be reserved without eviction; negative if the budget is exceeded."""
        usage = shutil.disk_usage(self._directory)
        headroom_bytes = min(_HEADROOM_BYTES, int(usage.total * _HEADROOM_FRACTION))
        free_bytes = usage.free - (headroom_bytes // 2 if is_metadata else headroom_bytes)
        if (quota_bytes := self._quota_bytes) is not None:
            if not is_metadata:
                quota_bytes -= min(_METADATA_BYTES, int(quota_bytes * _METADATA_FRACTION))
            free_bytes = min(free_bytes, quota_bytes - self.object_bytes - self.cache_bytes)
        return free_bytes - self._reserved_bytes

    def reserve(self, byte_count: int, is_metadata: bool = False) -> Reservation:
        """Reserve `byte_count` bytes, or raise `OutOfSpaceError`.

        If space is short, `cache.evict` runs in the calling thread, while this object holds no lock.
        """
        return Reservation(byte_count, lambda difference: self._adjust_reserved(difference, is_metadata))

    def _adjust_reserved(self, byte_count: int, is_metadata: bool) -> None:
        previous_cache_bytes = None
        while True:
            with self._lock:
                shortfall = byte_count - self.get_free_bytes(is_metadata) if byte_count > 0 else 0
                if shortfall <= 0:
                    self._reserved_bytes += byte_count
                    return
            cache_bytes = self.cache_bytes
            if self.cache is None or shortfall > cache_bytes or cache_bytes == previous_cache_bytes:
                raise OutOfSpaceError(
                    f"cannot reserve {byte_count} bytes in {self._directory}: {shortfall} more are required"
                )
            previous_cache_bytes = cache_bytes
            self.cache.evict(shortfall)
