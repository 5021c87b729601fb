"""The commit protocol from the local copy on: second copy, then the fenced catalog transaction."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import lru_cache

from nearcube.catalog import keys
from nearcube.catalog.interface import Entry
from nearcube.catalog.retry import retry_unavailable
from nearcube.errors import ConflictError, NearcubeError, OutOfSpaceError, UnavailableError
from nearcube.service.failpoints import check_failpoint
from nearcube.spec.encoding import decode, encode
from nearcube.spec.records import ObjectRecord
from nearcube.storage import metrics, records
from nearcube.storage.context import StorageContext
from nearcube.storage.protocol import Receipt, create_location
from nearcube.storage.second_copy import SecondCopies
from nearcube.storage.store import Copy

_MAX_BATCH_BYTES = 32 << 20
_MIN_CONCURRENT_BATCHES = 2
_RETRY_DELAY = 0.2
_URGENT_COMMITS = 8  # A job's first commits on a node do not queue behind those of other jobs.
_COUNTED_JOBS = 1000
# A node that reaches none of the live peers for this long reports it, so that the leader moves the work.
ISOLATION_TIMEOUT = 5.0
_BATCH_INTERVAL = 0.05  # After a batch that emptied the queue. An idle node commits at once.


@dataclass(eq=False)
class _Commit:
    copy: Copy
    record: ObjectRecord
    fence: Mapping[str, int]
    replaceable_revision: int
    holders: tuple[str, ...]
    expected_revision: int  # Of the object's key.
    saved_nodes: tuple[str, ...] = ()  # Of an existing record of the same attempt.
    result: asyncio.Future[ObjectRecord] = field(default_factory=asyncio.Future)

    @property
    def key(self) -> str:
        return keys.OBJECTS + self.copy.id

    def finish(self, outcome: ObjectRecord | NearcubeError) -> None:
        if self.result.done():
            return
        if isinstance(outcome, NearcubeError):
            self.result.set_exception(outcome)
        else:
            self.result.set_result(outcome)

    def observe_entries(self, entries: Mapping[str, Entry]) -> None:
        """Finish if `entries` show that this attempt cannot commit; otherwise update its condition."""
        entry = entries.get(self.key)
        saved = (
            decode(entry.value, ObjectRecord)
            if entry and entry.revision != self.replaceable_revision
            else None
        )
        self.expected_revision = entry.revision if entry else 0
        self.saved_nodes = saved.nodes if saved else ()
        if saved and saved.marker_digest != self.record.marker_digest:
            self.finish(saved)
        elif not records.are_conditions_met(self.fence, entries):
            self.finish(saved or ConflictError(f"the assignment of object {self.copy.id} was revoked"))


class Committer:
    """Commits installed copies in batches. A batch is whatever accumulated since the previous one.

    It never deletes a file, so an unknown transaction outcome cannot lose data.
    """

    def __init__(self, context: StorageContext) -> None:
        self._context = context
        self._second_copies = SecondCopies(context)
        self._queue: deque[_Commit] = deque()
        self._has_queued = asyncio.Event()
        self._batched_job_id: str | None = None  # Of the latest queued commit.
        self._get_commit_counter = lru_cache(_COUNTED_JOBS)(lambda _job_id: itertools.count())

    async def run(self) -> None:
        """Commit queued objects until cancelled."""
        batch_slots = asyncio.Semaphore(_MIN_CONCURRENT_BATCHES + self._context.settings.worker_count // 4)
        async with asyncio.TaskGroup() as tasks:
            while True:
                await self._has_queued.wait()
                await batch_slots.acquire()
                task = tasks.create_task(self._commit_batch(self._take_batch()))
                task.add_done_callback(lambda _: batch_slots.release())
                if not self._queue:
                    self._has_queued.clear()
                    await asyncio.sleep(_BATCH_INTERVAL)

    async def commit_object(
        self,
        object_id: str,
        record: ObjectRecord,
        fence: Mapping[str, int],
        replaceable_revision: int = 0,
        holders: tuple[str, ...] = (),
    ) -> ObjectRecord:
        """Save the installed copy of `record` while the keys in `fence` keep their revisions.

        Return the saved record, which is another attempt's if that was committed first. A record at
        `replaceable_revision` is overwritten. `holders` are peers that may already have this attempt.
        The call waits for as long as the catalog is unavailable or no peer is live.
        """
        start_time = time.monotonic()
        copy = Copy(object_id, record.attempt)
        commit = _Commit(copy, record, fence, replaceable_revision, holders, replaceable_revision)
        is_urgent = next(self._get_commit_counter(record.job_id)) < _URGENT_COMMITS
        if record.kind == "metadata" or (is_urgent and self._batched_job_id not in (None, record.job_id)):
            await self._commit_batch([commit])
        else:
            self._batched_job_id = record.job_id
            self._queue.append(commit)
            self._has_queued.set()
        saved_record = await commit.result
        metrics.COMMIT_SECONDS.observe(time.monotonic() - start_time)
        return saved_record

    def _take_batch(self) -> list[_Commit]:
        batch: dict[str, _Commit] = {}
        byte_count, holders = 0, self._queue[0].holders
        while self._queue and len(batch) < records.MAX_BATCH_OBJECTS:
            commit = self._queue[0]
            byte_count += commit.record.size
            if batch and (
                byte_count > _MAX_BATCH_BYTES or commit.copy.id in batch or commit.holders != holders
            ):
                break
            batch[commit.copy.id] = self._queue.popleft()
        return list(batch.values())

    async def _commit_batch(self, batch: list[_Commit]) -> None:
        deadline = time.monotonic() + ISOLATION_TIMEOUT
        while batch := _select_unfinished(batch):
            receipts = [await self._context.issue_receipt([commit.copy for commit in batch])]
            for commit in batch:
                if commit.copy.id not in receipts[0].object_ids:
                    commit.finish(
                        UnavailableError(f"the copy of object {commit.copy.id} was lost before its commit")
                    )
            if (batch := _select_unfinished(batch)) and self._context.settings.replica_count > 1:
                receipt = await self._place_second_copies(batch, deadline)
                if receipt is None:
                    continue
                receipts.append(receipt)
            check_failpoint("commit.replicated")
            await self._write_records(
                [commit for commit in batch if commit.copy.id in receipts[-1].object_ids], receipts
            )

    async def _place_second_copies(self, batch: list[_Commit], deadline: float) -> Receipt | None:
        urls = (self._context.settings.url,)
        # Smallest first: a peer is then full only if it has space for none of them.
        batch = sorted(batch, key=lambda commit: commit.record.size)
        locations = [create_location(commit.copy.id, commit.record, urls) for commit in batch]
        try:
            if receipt := await self._second_copies.place_copies(locations, batch[0].holders):
                return receipt
        except (OutOfSpaceError, UnavailableError) as error:
            if isinstance(error, OutOfSpaceError) or time.monotonic() > deadline:
                for commit in batch:
                    commit.finish(error)
                return None
        await asyncio.sleep(_RETRY_DELAY)
        await self._context.peer_table.get_nodes(max_age=_RETRY_DELAY)
        return None

    async def _write_records(self, batch: list[_Commit], receipts: list[Receipt]) -> None:
        """Finish every commit of `batch`, unless one of `receipts` is no longer valid."""
        catalog = self._context.catalog
        receipt_conditions = records.get_receipt_conditions(receipts)
        nodes = [receipt.node for receipt in receipts]
        while batch := _select_unfinished(batch):
            conditions = dict(receipt_conditions)
            for commit in batch:
                conditions |= {**commit.fence, commit.key: commit.expected_revision}
            new_records = {
                commit: records.replace_nodes(commit.record, [*commit.saved_nodes, *nodes])
                for commit in batch
            }
            writes = {commit.key: encode(record) for commit, record in new_records.items()}
            if await retry_unavailable(catalog.commit, conditions, writes):
                check_failpoint("commit.recorded")
                for commit, record in new_records.items():
                    metrics.COMMITS.labels(record.kind).inc()
                    commit.finish(record)
                return
            entries = await retry_unavailable(catalog.get_entries, list(conditions))
            for commit in batch:
                commit.observe_entries(entries)
            if not records.are_conditions_met(receipt_conditions, entries):
                await asyncio.sleep(_RETRY_DELAY / 10)  # The node may not know its new revision yet.
                return


def _select_unfinished(batch: list[_Commit]) -> list[_Commit]:
    return [commit for commit in batch if not commit.result.done()]
