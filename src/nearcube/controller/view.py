"""The controller's copy of the catalog, fed by one watch."""

import asyncio
import sqlite3
from collections.abc import Callable
from pathlib import Path
from typing import Any, Generic, TypeVar

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog, CompactedError, Entry
from nearcube.controller.import_index import ImportIndex
from nearcube.controller.object_index import ObjectIndex
from nearcube.errors import UnavailableError
from nearcube.spec.encoding import decode
from nearcube.spec.records import ArchiveState, ControllerRecord, Heartbeat, JobRecord, NodeRecord
from nearcube.spec.source import Source

T = TypeVar("T")

_CATCH_UP_TIMEOUT = 10.0
# The file is rebuilt from the catalog at every start, so it needs neither durability nor a version.
_PRAGMAS = """
PRAGMA journal_mode = OFF;
PRAGMA synchronous = OFF;
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA cache_size = -262144;
"""


class Table(dict[str, T], Generic[T]):
    """Values of the keys under `prefix`, by the rest of the key. `bytes` values are not decoded."""

    def __init__(self, prefix: str, value_type: type[T]) -> None:
        self.prefix = prefix
        self.revisions: dict[str, int] = {}
        self.changed = asyncio.Event()  # Pulsed at each change.
        self._value_type = value_type

    def apply_entry(self, entry: Entry) -> None:
        """Apply a change of a key under the prefix."""
        name = entry.key.removeprefix(self.prefix)
        if entry.deleted:
            self.pop(name, None)
            self.revisions.pop(name, None)
        else:
            value: Any = entry.value if self._value_type is bytes else decode(entry.value, self._value_type)
            self[name] = value
            self.revisions[name] = entry.revision
        self.changed.set()
        self.changed.clear()


class CatalogView:
    """The catalog at `revision`, except pins, generations, failures and tokens."""

    def __init__(self, catalog: Catalog, data_dir: Path) -> None:
        self.catalog = catalog
        self.revision = 0
        self.listeners: list[Callable[[list[Entry]], None]] = []
        path = data_dir / "view.sqlite"
        path.unlink(missing_ok=True)
        connection = sqlite3.connect(path, check_same_thread=False)
        connection.executescript(_PRAGMAS)
        self.objects = ObjectIndex(connection)
        self.imports = ImportIndex(connection)
        self.leader = Table(keys.LEADER, ControllerRecord)  # Its only name is "".
        self.controllers = Table(keys.CONTROLLERS, ControllerRecord)
        self.nodes = Table(keys.NODES, NodeRecord)
        self.heartbeats = Table(keys.HEARTBEATS, Heartbeat)
        self.drains = Table(keys.DRAINS, bytes)
        self.sources = Table(keys.SOURCES, Source)
        self.archives = Table(keys.ARCHIVES, ArchiveState)
        self.jobs = Table(keys.JOBS, JobRecord)
        self.units = Table(keys.UNITS, bytes)
        self.reports = Table(keys.REPORTS, bytes)
        self._tables: dict[str, Table[Any] | ObjectIndex | ImportIndex] = {
            keys.OBJECTS: self.objects,
            keys.IMPORTS: self.imports,
        }
        self._tables |= {table.prefix: table for table in vars(self).values() if isinstance(table, Table)}
        self._advanced = asyncio.Event()

    async def load(self) -> None:
        """Read the catalog. The view is consistent once `follow` runs and `catch_up` has returned."""
        self.revision = await self.catalog.get_revision()
        for prefix, table in self._tables.items():
            async for page in self.catalog.scan_prefix(prefix):
                for entry in page:
                    table.apply_entry(entry)
        await asyncio.to_thread(self.objects.create_indexes)

    async def follow(self) -> None:
        """Apply changes. Raises `UnavailableError` if the view fell behind and must be rebuilt."""
        try:
            async for entries in self.catalog.watch_prefix("", self.revision):
                self._apply_entries(entries)
        except CompactedError as error:
            raise UnavailableError(f"the view at revision {self.revision} fell behind compaction") from error

    async def wait_for_revision(self, revision: int) -> None:
        """Return once the view includes `revision`."""
        while self.revision < revision:
            await self._advanced.wait()

    async def catch_up(self) -> None:
        """Return once the view includes every change that was committed before the call."""
        revision = await self.catalog.get_revision()
        try:
            await asyncio.wait_for(self.wait_for_revision(revision), _CATCH_UP_TIMEOUT)
        except TimeoutError as error:
            raise UnavailableError(f"the controller has not reached catalog revision {revision}") from error

    def _apply_entries(self, entries: list[Entry]) -> None:
        for entry in entries:
            head, separator, _ = entry.key.partition("/")
            if (table := self._tables.get(head + separator)) is not None:
                table.apply_entry(entry)
            self.revision = entry.revision
        for listener in self.listeners:
            listener(entries)
        self._advanced.set()
        self._advanced.clear()
