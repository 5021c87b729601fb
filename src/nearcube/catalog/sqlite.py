"""The catalog of a one-machine cluster: a SQLite file that every daemon opens."""

import asyncio
import contextlib
import sqlite3
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from nearcube.catalog.interface import Catalog, Entry
from nearcube.catalog.limits import check_transaction
from nearcube.catalog.sqlite_notifier import CommitListener, notify_listeners
from nearcube.catalog.sqlite_store import SqliteStore, Transaction
from nearcube.errors import UnavailableError

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_LOCK_TIMEOUT = 5.0
_WATCH_POLL_INTERVAL = 0.5


class _StoreThread:
    """A thread that owns one connection."""

    def __init__(self, path: Path) -> None:
        self.executor = ThreadPoolExecutor(1, thread_name_prefix="catalog")
        self._path = path
        self._store: SqliteStore | None = None

    def execute(self, method: Callable[[SqliteStore, *Arguments], T], *arguments: *Arguments) -> T:
        """Call `method` in this thread, retrying while another process holds the lock.

        SQLite's own busy handler sleeps up to 100 ms at a time, far longer than a commit takes.
        """
        start_time = time.monotonic()
        while True:
            try:
                self._store = self._store or SqliteStore(self._path)
                return method(self._store, *arguments)
            except sqlite3.OperationalError as error:
                elapsed = time.monotonic() - start_time
                if error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_BUSY or elapsed > _LOCK_TIMEOUT:
                    raise UnavailableError(f"The catalog {self._path} is unavailable: {error}") from error
                time.sleep(0.0003 + elapsed / 100)

    async def call(self, method: Callable[[SqliteStore, *Arguments], T], *arguments: *Arguments) -> T:
        """Await `execute` from the event loop."""
        return await asyncio.wrap_future(self.executor.submit(lambda: self.execute(method, *arguments)))

    async def close(self) -> None:
        """Finish the queued calls and close the connection."""
        await asyncio.wrap_future(self.executor.submit(self._close_store))

    def _close_store(self) -> None:
        if self._store:
            self._store.close()
            self._store = None


class SqliteCatalog(Catalog):
    """A catalog whose watch history holds the last `history_bytes` of changes.

    Concurrent commits of one process share an fsync. Reads have their own connection and never wait for one.
    """

    def __init__(self, path: Path, history_bytes: int = 64 << 20) -> None:
        self._history_bytes = history_bytes
        self._listener_directory = path.with_name(path.name + "-listeners")
        self._listener: CommitListener | None = None
        self._reader = _StoreThread(path)
        self._writer = _StoreThread(path)
        self._queue: deque[tuple[Transaction, Future[int | None]]] = deque()

    async def get_revision(self) -> int:
        return await self._reader.call(SqliteStore.get_revision)

    async def get_entries(self, keys: Sequence[str]) -> dict[str, Entry]:
        return await self._reader.call(SqliteStore.get_entries, list(keys))

    async def scan_range(self, start: str, end: str) -> AsyncIterator[list[Entry]]:
        while page := await self._reader.call(SqliteStore.read_page, start, end):
            start = page[-1].key + "\0"
            yield page

    async def commit(self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None]) -> int | None:
        check_transaction(conditions, writes)
        result: Future[int | None] = Future()
        self._queue.append(((dict(conditions), dict(writes)), result))
        self._writer.executor.submit(self._commit_queue)
        return await asyncio.wrap_future(result)

    def _commit_queue(self) -> None:
        queued = [self._queue.popleft() for _ in range(len(self._queue))]
        batch = {
            result: transaction for transaction, result in queued if result.set_running_or_notify_cancel()
        }
        if not batch:
            return
        try:
            revisions = self._writer.execute(
                SqliteStore.apply_transactions, list(batch.values()), self._history_bytes
            )
        except Exception as error:
            for result in batch:
                result.set_exception(error)
            return
        for result, revision in zip(batch, revisions, strict=True):
            result.set_result(revision)
        notify_listeners(self._listener_directory)

    async def watch_prefix(self, prefix: str, after_revision: int) -> AsyncIterator[list[Entry]]:
        listener = self._listener = self._listener or CommitListener(self._listener_directory)
        while True:
            next_commit, has_more = listener.next_commit, False
            changes: list[Entry] = []
            with contextlib.suppress(UnavailableError):
                changes, after_revision, has_more = await self._reader.call(
                    SqliteStore.read_changes, prefix, after_revision
                )
            if changes:
                yield changes
            if not has_more:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_WATCH_POLL_INTERVAL):
                        await next_commit.wait()

    async def close(self) -> None:
        if self._listener:
            self._listener.close()
        await self._writer.close()
        await self._reader.close()
