"""A node's tile store: pack files with an index, evicted least recently used first.

It is a cache, so nothing is fsynced. Instead nothing is trusted: opening the store compares the index with
the files, every read verifies checksums, and an entry with one bad pack is deleted whole.
"""

import logging
import os
import shutil
import sqlite3
import threading
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from nearcube.errors import OutOfSpaceError, UnavailableError
from nearcube.spec.node_calls import Holdings
from nearcube.tiles.index import Entry, EntryKey, TileIndex
from nearcube.tiles.messages import Delivery, DeliveryStatus
from nearcube.tiles.receipts import Receipt

logger = logging.getLogger(__name__)


class TilePaths:
    """The layout of the tile store in `data_directory`."""

    def __init__(self, data_directory: str) -> None:
        self.index = Path(data_directory, "tiles", "index.sqlite")
        self.packs = f"{data_directory}/tiles/packs"
        self.staging = f"{data_directory}/tiles/staging"

    def get_pack_path(self, name: str) -> str:
        """Return the path of a stored pack."""
        return f"{self.packs}/{name[:2]}/{name}"

    def get_staged_path(self, name: str) -> str:
        """Return the path of a file in the staging directory."""
        return f"{self.staging}/{name}"


def delete_files(paths: Iterable[str]) -> None:
    """Delete those of `paths` that exist."""
    for path in paths:
        with suppress(FileNotFoundError):
            os.unlink(path)


class TileStore:
    """Thread-safe; every method may block."""

    def __init__(self, data_directory: str) -> None:
        """Open the store. The caller has the directory's lock, so every staged file is a leftover."""
        self.paths = TilePaths(data_directory)
        self.size_bytes = 0
        self._lock = threading.Lock()
        self._use_counts: Counter[EntryKey] = Counter()
        shutil.rmtree(self.paths.staging, ignore_errors=True)
        for directory in (self.paths.staging, self.paths.packs):
            os.makedirs(directory, 0o700, exist_ok=True)
        try:
            self._open_index()
        except sqlite3.DatabaseError as error:
            self._reset_index(error)

    def close(self) -> None:
        """Close the index."""
        with self._lock:
            self._index.close()

    def filter_holdings(self, query: Holdings) -> Holdings:
        """Return the groups and scenes of `query` that have an entry."""
        with self._lock_index() as index:
            return Holdings(*index.filter_keys(query.group_keys, query.scene_keys))

    def find_by_group(self, group_key: str) -> dict[EntryKey, Entry]:
        """Return the entries of a group."""
        with self._lock_index() as index:
            return index.find_by_group(group_key)

    def find_by_scene(self, scene_key: str) -> dict[EntryKey, Entry]:
        """Return the entries of a scene."""
        with self._lock_index() as index:
            return index.find_by_scene(scene_key)

    def install_deliveries(self, deliveries: Iterable[Delivery]) -> list[DeliveryStatus]:
        """Move the staged packs of `deliveries` into the store."""
        statuses: list[DeliveryStatus] = []
        entries: dict[EntryKey, Entry] = {}
        moved_names: list[str] = []
        spare_keys: list[EntryKey] = []
        added_bytes = 0
        with self._lock_index() as index:
            for delivery in deliveries:
                key = delivery.group_key, delivery.scene_key
                entry = entries.get(key) or index.get_entry(key)
                if not (delivery.base_packs <= entry.packs.keys() and self._move_packs(delivery.packs)):
                    statuses.append("stale")
                    continue
                moved_names += delivery.packs
                if delivery.is_spare and not entry.packs:
                    spare_keys.append(key)
                receipts = {
                    rule_hash: receipt.merge(entry.receipts.get(rule_hash, Receipt()))
                    for rule_hash, receipt in delivery.receipts.items()
                }
                entries[key] = Entry(entry.packs | delivery.packs, entry.receipts | receipts)
                added_bytes += entries[key].size - entry.size
                statuses.append("stored")
            try:
                index.put_entries(entries)
            except sqlite3.DatabaseError:
                delete_files(map(self.paths.get_pack_path, moved_names))
                raise
            self.size_bytes += added_bytes
            if spare_keys:
                index.mark_unused(spare_keys)
        return statuses

    @contextmanager
    def protect_entries(self, keys: Collection[EntryKey]) -> Iterator[None]:
        """Exempt the entries of `keys` from eviction. Does not block; use it in one thread only."""
        self._use_counts.update(keys)
        try:
            yield
        finally:
            self._use_counts.subtract(keys)
            for key in keys:
                if not self._use_counts[key]:
                    del self._use_counts[key]

    def use_entries(self, group_key: str, scene_keys: Collection[str]) -> dict[str, list[str]]:
        """Return the pack paths by scene key, and make their entries the most recently used."""
        with self._lock_index() as index:
            entries = {
                key: entry for key, entry in index.find_by_group(group_key).items() if key[1] in scene_keys
            }
            index.mark_used(entries)
        damaged = {key for key, entry in entries.items() if not self._has_files(entry)}
        self.delete_entries(damaged)
        return {
            key[1]: [self.paths.get_pack_path(name) for name in entry.packs]
            for key, entry in entries.items()
            if key not in damaged
        }

    def find_pack_owners(self, names: Collection[str]) -> list[EntryKey]:
        """Return the keys of the entries that have one of the packs `names`. Scans the whole index."""
        with self._lock_index() as index:
            return [key for key, entry in index.iterate_by_use() if not entry.packs.keys().isdisjoint(names)]

    def delete_entries(self, keys: Iterable[EntryKey]) -> None:
        """Delete entries with their packs, even if they are in use."""
        with self._lock_index() as index:
            self._delete_entries({key: index.get_entry(key) for key in keys})

    def evict(self, byte_count: int) -> int:
        """Delete unprotected entries until `byte_count` bytes are freed. Return the bytes freed."""
        evicted_entries, freed_bytes = {}, 0
        with self._lock_index() as index:
            for key, entry in index.iterate_by_use():
                if freed_bytes >= byte_count:
                    break
                if key not in self._use_counts:
                    evicted_entries[key] = entry
                    freed_bytes += entry.size
            self._delete_entries(evicted_entries)
        return freed_bytes

    @contextmanager
    def _lock_index(self) -> Iterator[TileIndex]:
        with self._lock:
            try:
                yield self._index
            except sqlite3.DatabaseError as error:
                code = getattr(error, "sqlite_errorcode", 0) & 0xFF
                if code == sqlite3.SQLITE_FULL:
                    raise OutOfSpaceError(f"cannot write {self.paths.index}: {error}") from error
                if code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
                    self._index.close()
                    self._reset_index(error)
                raise UnavailableError(f"cannot use {self.paths.index}: {error}") from error

    def _reset_index(self, error: Exception) -> None:
        logger.error("Emptying the tile store, whose index is damaged: %s", error)
        delete_files(f"{self.paths.index}{suffix}" for suffix in ("", "-wal", "-shm"))
        self._open_index()

    def _open_index(self) -> None:
        """Open the index, and delete the entries and files that do not match each other."""
        self._index = TileIndex(self.paths.index)
        sizes: dict[str, int] = {}
        damaged = []
        try:
            for key, entry in self._index.iterate_by_use():
                if entry.receipts and self._has_files(entry):
                    sizes.update(entry.packs)
                else:
                    damaged.append(key)
            self._index.delete_entries(damaged)
        except sqlite3.DatabaseError:
            self._index.close()
            raise
        for directory, _, names in os.walk(self.paths.packs):
            delete_files(f"{directory}/{name}" for name in names if name not in sizes)
        self.size_bytes = sum(sizes.values())

    def _has_files(self, entry: Entry) -> bool:
        try:
            return all(
                os.stat(self.paths.get_pack_path(name)).st_size == size for name, size in entry.packs.items()
            )
        except FileNotFoundError:
            return False

    def _move_packs(self, names: Collection[str]) -> bool:
        """Move all staged packs `names`, or none: their fill deletes them when it is cancelled."""
        try:
            for name in names:
                self._move_pack(name)
        except OSError:
            delete_files(map(self.paths.get_pack_path, names))
            return False
        return True

    def _move_pack(self, name: str) -> None:
        staged_path, path = self.paths.get_staged_path(name), self.paths.get_pack_path(name)
        try:
            os.rename(staged_path, path)
        except FileNotFoundError:
            os.makedirs(os.path.dirname(path), exist_ok=True)
            os.rename(staged_path, path)

    def _delete_entries(self, entries: dict[EntryKey, Entry]) -> None:
        # Files first: on a full disk the index can be written only afterwards.
        delete_files(self.paths.get_pack_path(name) for entry in entries.values() for name in entry.packs)
        self._index.delete_entries(entries)
        self.size_bytes -= sum(entry.size for entry in entries.values())
