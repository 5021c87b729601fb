"""The catalog interface: range read, conditional transaction and watch.

Reads are linearizable. Every method has a deadline and raises `UnavailableError` when it passes.
"""

from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Mapping, Sequence

from nearcube.errors import NearcubeError
from nearcube.spec.encoding import Record

MAX_TRANSACTION_OPERATIONS = 128  # Applies to conditions and to writes separately.
MAX_TRANSACTION_BYTES = 1_400_000


class CompactedError(NearcubeError):
    """The requested revision is no longer in the history; read the keys again."""


class Entry(Record, frozen=True):
    """A key with the revision of its last change. In a watch, `deleted` marks a deletion."""

    key: str
    value: bytes
    revision: int
    deleted: bool = False


class Catalog(ABC):
    """An ordered key-value store with one revision counter."""

    @abstractmethod
    async def get_revision(self) -> int:
        """Return the current revision."""

    @abstractmethod
    async def get_entries(self, keys: Sequence[str]) -> dict[str, Entry]:
        """Return those of `keys` that exist. Any number of keys is allowed."""

    async def get_entry(self, key: str) -> Entry | None:
        """Return the entry of `key`, or None."""
        return (await self.get_entries([key])).get(key)

    @abstractmethod
    def scan_range(self, start: str, end: str) -> AsyncIterator[list[Entry]]:
        """Yield pages of the entries with `start <= key < end`, in key order.

        Each page is current when it is read. For a consistent copy, call `get_revision`, scan, and then
        apply a watch from that revision.
        """

    def scan_prefix(self, prefix: str) -> AsyncIterator[list[Entry]]:
        """Yield pages of the entries whose key starts with `prefix`."""
        return self.scan_range(prefix, prefix + "\U0010ffff")

    async def read_prefix(self, prefix: str) -> list[Entry]:
        """Return the entries of `scan_prefix` as one list."""
        return [entry async for page in self.scan_prefix(prefix) for entry in page]

    @abstractmethod
    async def commit(self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None]) -> int | None:
        """Apply `writes` (None deletes) if each key in `conditions` has that revision (0 means absent).

        Return the new revision once it is durable, or None if a condition is false.
        """

    @abstractmethod
    def watch_prefix(self, prefix: str, after_revision: int) -> AsyncIterator[list[Entry]]:
        """Yield every change under `prefix` after `after_revision`, in order, in whole transactions.

        Reconnects by itself, also when a member stops answering. Raises only `CompactedError`.
        """

    @abstractmethod
    async def close(self) -> None:
        """Release connections."""
