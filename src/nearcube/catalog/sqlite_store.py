"""The tables of the SQLite catalog, and blocking operations on one connection."""

import os
import sqlite3
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

from nearcube.catalog.interface import CompactedError, Entry
from nearcube.errors import NearcubeError

SCHEMA_VERSION = 1
Transaction = tuple[Mapping[str, int], Mapping[str, bytes | None]]

_PAGE_ENTRIES = 5000
_PAGE_BYTES = 8 << 20
_ROW_OVERHEAD_BYTES = 64

# `end_offset` is the size of all changes ever made, up to and including the row. The last revision is never
# compacted, so the last row of `changes` holds the current revision. A NULL value is a deletion.
_SCHEMA = (
    "CREATE TABLE entries (key TEXT PRIMARY KEY, revision INTEGER NOT NULL, value BLOB NOT NULL)",
    "CREATE TABLE changes"
    " (end_offset INTEGER PRIMARY KEY, revision INTEGER NOT NULL, key TEXT NOT NULL, value BLOB)",
    "CREATE INDEX changes_by_revision ON changes (revision)",
    f"PRAGMA user_version = {SCHEMA_VERSION}",
)


class SqliteStore:
    """One connection, for one thread. A method raises SQLITE_BUSY at once instead of waiting for a lock."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._connection = sqlite3.connect(path, timeout=0, isolation_level=None)
        try:
            os.chmod(path, 0o600)
            self._prepare_schema(path)
        except BaseException:
            self.close()
            raise

    def _prepare_schema(self, path: Path) -> None:
        version = self._query_integer("PRAGMA user_version")
        if version > SCHEMA_VERSION:
            raise NearcubeError(
                f"{path} has schema version {version}; this release reads up to {SCHEMA_VERSION}"
            )
        for pragma in ("journal_mode = WAL", "synchronous = FULL", "fullfsync = ON"):
            self._connection.execute(f"PRAGMA {pragma}")
        if version == 0:
            with self._open_transaction("IMMEDIATE"):
                if self._query_integer("PRAGMA user_version") == 0:
                    for statement in _SCHEMA:
                        self._connection.execute(statement)

    @contextmanager
    def _open_transaction(self, mode: str = "DEFERRED") -> Iterator[None]:
        self._connection.execute(f"BEGIN {mode}")
        with self._connection:
            yield

    def _query_integer(self, statement: str, *parameters: object) -> int:
        row = self._connection.execute(statement, parameters).fetchone()
        return (row and row[0]) or 0

    def get_revision(self) -> int:
        """Return the revision of the last change."""
        return self._query_integer("SELECT max(revision) FROM changes")

    def get_entries(self, keys: Sequence[str]) -> dict[str, Entry]:
        """Return those of `keys` that exist, as of one revision."""
        statement = "SELECT key, value, revision FROM entries WHERE key = ?"
        with self._open_transaction():
            return {key: Entry(*row) for key in keys for row in self._connection.execute(statement, (key,))}

    def read_page(self, start: str, end: str) -> list[Entry]:
        """Return the first entries with `start <= key < end`."""
        statement = "SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        page, size = [], 0
        with closing(self._connection.execute(statement, (start, end, _PAGE_ENTRIES))) as rows:
            for key, value, revision in rows:
                page.append(Entry(key, value, revision))
                size += len(value)
                if size > _PAGE_BYTES:
                    break
        return page

    def read_changes(self, prefix: str, after_revision: int) -> tuple[list[Entry], int, bool]:
        """Return the next changes under `prefix`, the last revision examined, and whether more follow."""
        statement = (
            "SELECT key, value, revision FROM changes WHERE revision > ? AND substr(key, 1, ?) = ?"
            " ORDER BY revision, end_offset"
        )
        changes: list[Entry] = []
        size = 0
        with self._open_transaction():
            if after_revision + 1 < self._query_integer("SELECT min(revision) FROM changes"):
                raise CompactedError(f"Revision {after_revision + 1} has been compacted")
            with closing(self._connection.execute(statement, (after_revision, len(prefix), prefix))) as rows:
                for key, value, revision in rows:
                    is_full = len(changes) >= _PAGE_ENTRIES or size > _PAGE_BYTES
                    if is_full and revision != changes[-1].revision:
                        return changes, revision - 1, True
                    changes.append(Entry(key, value or b"", revision, deleted=value is None))
                    size += len(value or b"")
            return changes, max(after_revision, self.get_revision()), False

    def apply_transactions(self, transactions: Sequence[Transaction], history_bytes: int) -> list[int | None]:
        """Apply `transactions` in order with one fsync, and trim the history to about `history_bytes`."""
        results: list[int | None] = []
        with self._open_transaction("IMMEDIATE"):
            for conditions, writes in transactions:
                is_satisfied = all(
                    self._query_integer("SELECT revision FROM entries WHERE key = ?", key) == revision
                    for key, revision in conditions.items()
                )
                results.append(self._apply_writes(writes) if is_satisfied else None)
            self._connection.execute(
                "DELETE FROM changes WHERE revision < (SELECT revision FROM changes"
                " WHERE end_offset >= (SELECT max(end_offset) FROM changes) - ? ORDER BY end_offset LIMIT 1)",
                (history_bytes,),
            )
        return results

    def _apply_writes(self, writes: Mapping[str, bytes | None]) -> int:
        execute = self._connection.execute
        revision = self.get_revision() + 1
        end_offset = self._query_integer("SELECT max(end_offset) FROM changes")
        for key, value in writes.items():
            if value is not None:
                execute(
                    "INSERT INTO entries VALUES (?, ?, ?)"
                    " ON CONFLICT (key) DO UPDATE SET revision = excluded.revision, value = excluded.value",
                    (key, revision, value),
                )
            elif not execute("DELETE FROM entries WHERE key = ?", (key,)).rowcount:
                continue
            end_offset += _ROW_OVERHEAD_BYTES + len(key) + len(value or b"")
            execute("INSERT INTO changes VALUES (?, ?, ?, ?)", (end_offset, revision, key, value))
        return self.get_revision()

    def close(self) -> None:
        """Close the connection."""
        self._connection.close()
