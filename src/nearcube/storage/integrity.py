"""Finding copies that are absent or corrupt, and removing this node from their records."""

import asyncio
import logging
import os
import random
from collections.abc import Mapping, Sequence
from contextlib import suppress

from nearcube.service.failpoints import check_failpoint
from nearcube.spec.node_calls import ObjectCheck, ObjectCheckResult
from nearcube.spec.records import ObjectRecord
from nearcube.storage import metrics, records
from nearcube.storage.context import StorageContext
from nearcube.storage.marker import NewerFormatError
from nearcube.storage.node_records import iterate_node_records
from nearcube.storage.store import Copy
from nearcube.storage.threads import DISK_THREADS

logger = logging.getLogger(__name__)

_CHECK_THREAD_COUNT = 4
_MIN_READ_COST_BYTES = 256 << 10  # Opening a copy takes about as long as reading this much.
_CONCURRENT_TRANSACTIONS = 8
_SCRUB_DELAY = 3600.0  # After the start of the node.
_SCRUB_INTERVAL = 86400.0  # Between passes.
_SCRUB_BYTES_PER_SECOND = 20e6
_SCRUB_SECONDS_PER_OBJECT = 0.02


class IntegrityChecker:
    """Keeps the catalog from naming this node for a copy that it cannot deliver."""

    def __init__(self, context: StorageContext) -> None:
        self._context = context
        self._store = context.store
        self._name = context.settings.name
        self._suspects: set[Copy] = set()
        self._has_suspects = asyncio.Event()
        self._loop = asyncio.get_running_loop()

    async def check_objects(self, check: ObjectCheck) -> ObjectCheckResult:
        """Check the copies that the catalog attributes to this node, and drop the bad ones."""
        checked_count, damaged = 0, []
        if check.object_ids is None:
            async for page in iterate_node_records(self._context):
                checked_count += len(page)
                damaged += await self._delete_damaged(page, check.read_data)
        else:
            saved = await records.read_records(self._context.catalog, check.object_ids)
            page = {object_id: record for object_id, record in saved.items() if self._name in record.nodes}
            checked_count = len(page)
            recent_ids = await DISK_THREADS.run(self._select_recently_modified, page, check.read_budget)
            recent = {object_id: page.pop(object_id) for object_id in recent_ids}
            damaged = await self._delete_damaged(recent, read_data=True)
            damaged += await self._delete_damaged(page, check.read_data)
        await self._leave_records(damaged)
        return ObjectCheckResult(checked_count, [copy.id for copy in damaged])

    async def check_copy(self, copy: Copy) -> bool:
        """Read `copy`, which may be uncommitted, and return whether it is intact. If not, drop it."""
        if await DISK_THREADS.run(self._store.get_size, copy) is None:
            await self.check_objects(ObjectCheck([copy.id], read_data=False))
        elif await DISK_THREADS.run(self._store.verify_copy, copy) is None:
            await DISK_THREADS.run(self._store.delete_copy, copy)
            await self._leave_records([copy])
        else:
            return True
        return False

    def report_suspect(self, copy: Copy) -> None:
        """Have `copy`, which a read could not deliver, checked in the background. Thread-safe."""
        self._suspects.add(copy)
        self._loop.call_soon_threadsafe(self._has_suspects.set)

    async def check_suspects(self) -> None:
        """Check reported copies until cancelled."""
        while True:
            await self._has_suspects.wait()
            self._has_suspects.clear()
            while self._suspects:
                await self._check_in_background(self._suspects.pop())

    async def scrub_copies(self) -> None:
        """Read every copy slowly, until cancelled. The order is random, so that restarts starve none."""
        await asyncio.sleep(_SCRUB_DELAY)
        while True:
            for prefix in random.sample(records.ID_PREFIXES, len(records.ID_PREFIXES)):
                copies = await DISK_THREADS.run(self._store.list_copies, prefix)
                for copy in random.sample(copies, len(copies)):
                    size = await self._check_in_background(copy)
                    await asyncio.sleep(_SCRUB_SECONDS_PER_OBJECT + size / _SCRUB_BYTES_PER_SECOND)
            await asyncio.sleep(_SCRUB_INTERVAL * random.uniform(0.5, 1.5))
            await self.check_objects(ObjectCheck(None, read_data=False))

    async def _check_in_background(self, copy: Copy) -> int:
        """Check `copy` and return its size. An error is logged, so that it does not stop the node."""
        try:
            await self.check_copy(copy)
            return await DISK_THREADS.run(self._store.get_size, copy) or 0
        except (OSError, NewerFormatError) as error:
            logger.error("Cannot check object %s: %s", copy.id, error)
            return 0

    def _select_recently_modified(self, saved: Mapping[str, ObjectRecord], byte_budget: int) -> list[str]:
        """Return the ids of the copies that fit in `byte_budget`, starting with the last one written to."""
        change_times = {}
        for object_id, record in saved.items():
            if record.size <= byte_budget:
                with suppress(FileNotFoundError):
                    path = self._store.get_path(Copy(object_id, record.attempt))
                    change_times[object_id] = os.stat(path).st_ctime_ns
        object_ids = []
        for object_id in sorted(change_times, key=change_times.__getitem__, reverse=True):
            if (cost := max(saved[object_id].size, _MIN_READ_COST_BYTES)) <= byte_budget:
                byte_budget -= cost
                object_ids.append(object_id)
        return object_ids

    async def _delete_damaged(self, saved: Mapping[str, ObjectRecord], read_data: bool) -> list[Copy]:
        def delete_damaged(object_ids: list[str]) -> list[Copy]:
            damaged = []
            for object_id in object_ids:
                record = saved[object_id]
                copy = Copy(object_id, record.attempt)
                if read_data:
                    found = self._store.verify_copy(copy)
                    is_intact = found is not None and found.marker_digest == record.marker_digest
                else:
                    is_intact = self._store.get_size(copy) == record.size
                if not is_intact:
                    # At once: by the end of a long check, a repair may have put an intact file here.
                    self._store.delete_copy(copy)
                    damaged.append(copy)
            return damaged

        object_ids = list(saved)
        shares = [object_ids[index::_CHECK_THREAD_COUNT] for index in range(_CHECK_THREAD_COUNT)]
        results = await asyncio.gather(
            *(DISK_THREADS.run(delete_damaged, share) for share in shares if share)
        )
        return [copy for result in results for copy in result]

    async def _leave_records(self, copies: Sequence[Copy]) -> None:
        if not copies:
            return
        logger.warning("Dropping %d absent or corrupt copies, such as %s", len(copies), copies[0].id)
        metrics.DAMAGED_COPIES.inc(len(copies))
        check_failpoint("drop.deleted")
        await self._context.registration.register()

        def remove_node(object_id: str, record: ObjectRecord) -> list[str] | None:
            # A repair may have replaced the file. It then rewrites the record, which fails this update.
            if self._name not in record.nodes or self._store.get_size(Copy(object_id, record.attempt)):
                return None
            return [name for name in record.nodes if name != self._name]

        object_ids = [copy.id for copy in copies]
        shares = records.split_batches(
            object_ids, len(object_ids) // _CONCURRENT_TRANSACTIONS + records.MAX_BATCH_OBJECTS
        )
        await asyncio.gather(
            *(records.update_nodes(self._context.catalog, share, remove_node) for share in shares)
        )
