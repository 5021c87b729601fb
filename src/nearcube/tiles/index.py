"""The SQLite index of a tile store: one checksummed entry for each scene and group."""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing
from pathlib import Path

import msgspec
import xxhash

from nearcube.errors import NearcubeError
from nearcube.spec.encoding import Record, decode, encode
from nearcube.tiles.receipts import Receipt

FORMAT_VERSION = 1

EntryKey = tuple[str, str]  # Group key and scene key.

_SCHEMA = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS entries (
    group_key TEXT NOT NULL, scene_key TEXT NOT NULL, last_use INTEGER NOT NULL, entry BLOB NOT NULL,
    PRIMARY KEY (group_key, scene_key)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS entries_by_scene ON entries (scene_key);
CREATE INDEX IF NOT EXISTS entries_by_use ON entries (last_use);
PRAGMA user_version = {FORMAT_VERSION};
"""
_CHECKSUM_BYTES = 8


class Entry(Record, frozen=True, array_like=True):
    """The packs of one scene and group. The receipts hold only as long as all of the packs exist."""

    packs: dict[str, int] = {}  # Size by name, oldest first.
    receipts: dict[int, Receipt] = {}  # By `hash_rule`.

    @property
    def size(self) -> int:
        """Bytes of the packs."""
        return sum(self.packs.values())


class TileIndex:
    """Not thread-safe. An entry that fails its checksum reads as empty."""

    def __init__(self, path: Path) -> None:
        self._connection = sqlite3.connect(path, check_same_thread=False)
        try:
            (version,) = self._connection.execute("PRAGMA user_version").fetchone()
            if version > FORMAT_VERSION:
                raise NearcubeError(
                    f"{path} has format version {version}; this release reads up to {FORMAT_VERSION}."
                    f" Upgrade nearcube, or delete {path.parent}, which is only a cache"
                )
            self._connection.executescript(_SCHEMA)
            (last_use,) = self._connection.execute("SELECT max(last_use) FROM entries").fetchone()
        except BaseException:
            self.close()
            raise
        self._use_counter: int = last_use or 0

    def close(self) -> None:
        """Close the database."""
        self._connection.close()

    def get_entry(self, key: EntryKey) -> Entry:
        """Return the entry of `key`, which is empty if there is none."""
        return dict(self._select_entries("WHERE group_key = ? AND scene_key = ?", *key)).get(key, Entry())

    def find_by_group(self, group_key: str) -> dict[EntryKey, Entry]:
        """Return the entries of a group."""
        return dict(self._select_entries("WHERE group_key = ?", group_key))

    def find_by_scene(self, scene_key: str) -> dict[EntryKey, Entry]:
        """Return the entries of a scene."""
        return dict(self._select_entries("WHERE scene_key = ?", scene_key))

    def iterate_by_use(self) -> Iterator[tuple[EntryKey, Entry]]:
        """Yield every entry, least recently used first."""
        return self._select_entries("ORDER BY last_use")

    def filter_keys(self, group_keys: list[str], scene_keys: list[str]) -> tuple[list[str], list[str]]:
        """Return those of `group_keys` and of `scene_keys` that have an entry."""

        def filter_column(column: str, values: list[str]) -> list[str]:
            query = (
                f"SELECT value FROM json_each(?) WHERE EXISTS (SELECT 1 FROM entries WHERE {column} = value)"
            )
            return [row[0] for row in self._connection.execute(query, [msgspec.json.encode(values).decode()])]

        return filter_column("group_key", group_keys), filter_column("scene_key", scene_keys)

    def put_entries(self, entries: dict[EntryKey, Entry]) -> None:
        """Write `entries` as the most recently used."""
        self._use_counter += 1
        values = ((key, encode(entry)) for key, entry in entries.items())
        rows = [(*key, self._use_counter, _compute_checksum(key, data) + data) for key, data in values]
        self._execute_many("INSERT OR REPLACE INTO entries VALUES (?, ?, ?, ?)", rows)

    def mark_used(self, keys: Iterable[EntryKey]) -> None:
        """Make the entries of `keys` the most recently used."""
        self._use_counter += 1
        rows = [(self._use_counter, *key) for key in keys]
        self._execute_many("UPDATE entries SET last_use = ? WHERE group_key = ? AND scene_key = ?", rows)

    def mark_unused(self, keys: Iterable[EntryKey]) -> None:
        """Make the entries of `keys` the least recently used."""
        self._execute_many("UPDATE entries SET last_use = 0 WHERE group_key = ? AND scene_key = ?", keys)

    def delete_entries(self, keys: Iterable[EntryKey]) -> None:
        """Delete the entries of `keys`."""
        self._execute_many("DELETE FROM entries WHERE group_key = ? AND scene_key = ?", keys)

    def _execute_many(self, statement: str, rows: Iterable[tuple[object, ...]]) -> None:
        with self._connection:
            self._connection.executemany(statement, rows)

    def _select_entries(self, clause: str, *parameters: str) -> Iterator[tuple[EntryKey, Entry]]:
        query = f"SELECT group_key, scene_key, CAST(entry AS BLOB) FROM entries {clause}"
        with closing(self._connection.execute(query, parameters)) as rows:
            for group_key, scene_key, value in rows:
                key, data = (group_key, scene_key), value[_CHECKSUM_BYTES:]
                is_intact = value[:_CHECKSUM_BYTES] == _compute_checksum(key, data)
                yield key, decode(data, Entry) if is_intact else Entry()


def _compute_checksum(key: EntryKey, data: bytes) -> bytes:
    return xxhash.xxh3_64_digest(f"{key[0]}/{key[1]}".encode() + data)
