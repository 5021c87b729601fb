"""The controller's SQLite copy of the object records, for bulk look-ups in bounded memory."""

import asyncio
import json
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from nearcube.catalog import keys
from nearcube.catalog.interface import Entry
from nearcube.controller.lineage import get_cell_key
from nearcube.spec.encoding import decode
from nearcube.spec.records import ObjectRecord

_SCHEMA = """
CREATE TABLE objects (id TEXT NOT NULL, record BLOB, revision INTEGER, nodes TEXT, cell_key TEXT);
"""
_INDEXES = """
CREATE UNIQUE INDEX objects_by_id ON objects (id);
CREATE INDEX objects_by_nodes ON objects (nodes);
CREATE INDEX objects_by_cell ON objects (cell_key);
"""
_BY_NODE = """
SELECT rowid, id, record FROM objects WHERE rowid IN (
    SELECT rowid FROM objects INDEXED BY objects_by_nodes
    WHERE nodes IN (SELECT value FROM json_each(?)) AND rowid > ? ORDER BY rowid LIMIT ?
) ORDER BY rowid
"""
_PAGE_SIZE = 2000


class IndexedObject(NamedTuple):
    """An object record with its id and catalog revision."""

    id: str
    record: ObjectRecord
    revision: int


def group_ids_by_node(items: Iterable[IndexedObject]) -> dict[str, list[str]]:
    """Return, for each node, the ids of those of `items` that it holds."""
    object_ids: dict[str, list[str]] = {}
    for item in items:
        for name in item.record.nodes:
            object_ids.setdefault(name, []).append(item.id)
    return object_ids


class ObjectIndex:
    """Object records by id, by replica set and by cell."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        self._connection.executescript(_SCHEMA)
        self.replica_sets: set[tuple[str, ...]] = set()  # A superset of the records' `nodes` values.

    def create_indexes(self) -> None:
        """End the initial load. Sorting once is faster than maintaining the indexes row by row."""
        self._connection.executescript(_INDEXES)

    def apply_entry(self, entry: Entry) -> None:
        """Apply a change of an object key."""
        object_id = entry.key.removeprefix(keys.OBJECTS)
        if entry.deleted:
            self._connection.execute("DELETE FROM objects WHERE id = ?", (object_id,))
            return
        record = decode(entry.value, ObjectRecord)
        self.replica_sets.add(record.nodes)
        self._connection.execute(
            "INSERT OR REPLACE INTO objects VALUES (?, ?, ?, ?, ?)",
            (object_id, entry.value, entry.revision, "/".join(record.nodes), get_cell_key(record.lineage)),
        )

    def get_objects(self, object_ids: Iterable[str]) -> dict[str, IndexedObject]:
        """Return those of `object_ids` that are saved."""
        found = self._select("id IN (SELECT value FROM json_each(?))", json.dumps(list(object_ids)))
        return {item.id: item for item in found}

    async def read_objects(self, object_ids: Sequence[str]) -> list[IndexedObject]:
        """Return those of `object_ids` that are saved, yielding to other tasks between pages."""
        items: list[IndexedObject] = []
        for start in range(0, len(object_ids), _PAGE_SIZE):
            items += self.get_objects(object_ids[start : start + _PAGE_SIZE]).values()
            await asyncio.sleep(0)
        return items

    def get_object(self, object_id: str) -> IndexedObject | None:
        """Return the object `object_id`, or None."""
        return self.get_objects([object_id]).get(object_id)

    def find_by_cells(self, lineages: Iterable[str]) -> dict[str, list[IndexedObject]]:
        """Return, by cell key, every artifact of the cells of `lineages`."""
        cell_keys = json.dumps([get_cell_key(lineage) for lineage in lineages])
        artifacts: dict[str, list[IndexedObject]] = {}
        for item in self._select("cell_key IN (SELECT value FROM json_each(?))", cell_keys):
            artifacts.setdefault(get_cell_key(item.record.lineage), []).append(item)
        return artifacts

    def find_by_replica_set(self, nodes: tuple[str, ...], limit: int) -> list[IndexedObject]:
        """Return up to `limit` objects whose record names exactly `nodes`."""
        found = self._select("nodes = ? LIMIT ?", "/".join(nodes), limit)
        if not found:
            self.replica_sets.discard(nodes)
        return found

    def find_by_node(self, name: str, cursor: int, limit: int = 5000) -> tuple[dict[str, ObjectRecord], int]:
        """Return the next records after `cursor` that name node `name`, and the new cursor.

        Records are in the order of their last change, so one that changes between pages is never skipped.
        """
        names = json.dumps(["/".join(nodes) for nodes in self.replica_sets if name in nodes])
        rows = self._connection.execute(_BY_NODE, (names, cursor, limit)).fetchall()
        records = {object_id: decode(record, ObjectRecord) for _, object_id, record in rows}
        return records, rows[-1][0] if rows else cursor

    def count_by_replica_sets(self, replica_sets: Sequence[tuple[str, ...]]) -> int:
        """Return the number of objects whose record names exactly one of `replica_sets`."""
        query = "SELECT count(*) FROM objects WHERE nodes IN (SELECT value FROM json_each(?))"
        names = json.dumps(["/".join(nodes) for nodes in replica_sets])
        return int(self._connection.execute(query, (names,)).fetchone()[0])

    def iterate_pages(self) -> Iterator[list[IndexedObject]]:
        """Yield every object, in pages between which the index may change."""
        last_id = ""
        while page := self._select("id > ? ORDER BY id LIMIT ?", last_id, _PAGE_SIZE):
            last_id = page[-1].id
            yield page

    def _select(self, condition: str, *parameters: str | int) -> list[IndexedObject]:
        query = f"SELECT id, record, revision FROM objects WHERE {condition}"
        return [
            IndexedObject(object_id, decode(record, ObjectRecord), revision)
            for object_id, record, revision in self._connection.execute(query, parameters)
        ]
