"""The controller's SQLite copy of the import records, searchable by date and area."""

import datetime
import sqlite3

from nearcube.catalog import keys
from nearcube.catalog.interface import Entry
from nearcube.spec.encoding import decode
from nearcube.spec.records import ImportRecord

_SCHEMA = """
CREATE TABLE imports (key TEXT PRIMARY KEY, source, date, west, south, east, north, record BLOB);
CREATE INDEX imports_by_extent ON imports (source, date, west, south, east, north);
"""
_SEARCH = """
SELECT record FROM imports
WHERE source = ? AND date BETWEEN ? AND ? AND east >= ? AND north >= ? AND west <= ? AND south <= ?
"""


class ImportIndex:
    """Import records by source, date and bounds."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        connection.executescript(_SCHEMA)

    def apply_entry(self, entry: Entry) -> None:
        """Apply a change of an import key."""
        if entry.deleted:
            self._connection.execute("DELETE FROM imports WHERE key = ?", (entry.key,))
            return
        record = decode(entry.value, ImportRecord)
        source_name = entry.key.removeprefix(keys.IMPORTS).partition("/")[0]
        self._connection.execute(
            "INSERT OR REPLACE INTO imports VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
            (entry.key, source_name, record.date, *record.bounds, entry.value),
        )

    def find_records(
        self, source_name: str, start: datetime.date, end: datetime.date, bounds: tuple[float, ...]
    ) -> list[bytes]:
        """Return the encoded records that may intersect `bounds` on the solar days `start` to `end`."""
        margin = datetime.timedelta(days=1)  # Between a solar day and the UTC date.
        dates = (start - margin).isoformat(), (end + margin).isoformat()
        return [record for (record,) in self._connection.execute(_SEARCH, (source_name, *dates, *bounds))]
