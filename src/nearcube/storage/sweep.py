"""Deleting the copies that no record names, safely beside commits (journal/commit-protocol.md)."""

import asyncio
from collections.abc import Collection
from contextlib import suppress

from nearcube.errors import OutOfSpaceError
from nearcube.service.failpoints import check_failpoint
from nearcube.spec.node_calls import SweepResult
from nearcube.storage import metrics, records
from nearcube.storage.context import StorageContext
from nearcube.storage.repair import replicate_objects
from nearcube.storage.store import Copy
from nearcube.storage.threads import DISK_THREADS


class Sweeper:
    """Deletes the local copies that the catalog does not attribute to this node, or puts them to use."""

    def __init__(self, context: StorageContext) -> None:
        self._context = context
        self._store = context.store
        self._lock = asyncio.Lock()

    async def sweep_copies(self, keep_ids: Collection[str]) -> SweepResult:
        """Delete the unneeded copies, except those of `keep_ids` that have no record."""
        async with self._lock:
            await DISK_THREADS.run(self._store.remove_staging_leftovers)
            candidates = await self.restore_copies(keep_ids)
            if not candidates:
                return SweepResult(0, 0)
            # A receipt given after this line exempts its copies. One given before it either has been used
            # when the records are read again below, or is invalidated by the registration.
            await DISK_THREADS.run(self._store.set_deletion_candidates, candidates)
            await self._context.registration.register()
            check_failpoint("sweep.fenced")
            unneeded, _ = await self._classify_copies(candidates, keep_ids)
            sizes = [size for size in await DISK_THREADS.map(self._store.delete_candidate, unneeded) if size]
            await DISK_THREADS.run(self._store.set_deletion_candidates, ())
        metrics.SWEPT_COPIES.inc(len(sizes))
        return SweepResult(len(sizes), sum(sizes))

    async def restore_copies(self, keep_ids: Collection[str] = ()) -> list[Copy]:
        """Add this node to the under-replicated records that it has a copy of; return the unneeded copies."""
        candidates = []
        for prefix in records.ID_PREFIXES:
            copies = await DISK_THREADS.run(self._store.list_copies, prefix)
            unneeded, restorable_ids = await self._classify_copies(copies, keep_ids)
            candidates += unneeded
            with suppress(OutOfSpaceError):
                await replicate_objects(self._context, restorable_ids)
        return candidates

    async def _classify_copies(
        self, copies: list[Copy], keep_ids: Collection[str]
    ) -> tuple[list[Copy], list[str]]:
        context = self._context
        unneeded, unnamed, restorable_ids = [], [], []
        for batch in records.split_batches(copies, 2048):
            saved = await records.read_records(context.catalog, {copy.id for copy in batch})
            for copy in batch:
                record = saved.get(copy.id)
                if record is None:
                    if copy.id not in keep_ids:
                        unneeded.append(copy)
                elif record.attempt != copy.attempt or context.settings.name not in record.nodes:
                    unnamed.append((copy, record))
        if unnamed:
            await context.registration.wait_for_liveness()
            live_names = {
                node.name for node in (await context.peer_table.get_nodes(max_age=0)).values() if node.is_live
            }
        for copy, record in unnamed:
            live_count = len(live_names.intersection(record.nodes))
            if record.attempt == copy.attempt and live_count < context.settings.replica_count:
                restorable_ids.append(copy.id)
            elif live_count:  # Otherwise a build may adopt this attempt in place of the lost one.
                unneeded.append(copy)
        return unneeded, restorable_ids
