"""A node's object service: start-up, background tasks and routes."""

import asyncio
from pathlib import Path

from aiohttp import web

from nearcube.catalog.recovery import detect_replaced_catalog
from nearcube.service.server import create_message_response, read_message
from nearcube.spec.node_calls import ObjectCheck, Replication, Sweep, SweepResult
from nearcube.spec.results import ObjectLocation
from nearcube.storage import metrics, protocol, records, repair
from nearcube.storage.blobs import BlobUploads
from nearcube.storage.committer import Committer
from nearcube.storage.context import StorageContext
from nearcube.storage.download import store_copies
from nearcube.storage.integrity import IntegrityChecker
from nearcube.storage.reads import ObjectReads
from nearcube.storage.sweep import Sweeper
from nearcube.storage.threads import DISK_THREADS


class ObjectService:
    """Call `reconcile_disk` before the node answers requests or sends heartbeats, and then `run`."""

    def __init__(self, context: StorageContext) -> None:
        self.context = context
        self.committer = Committer(context)
        self.checker = IntegrityChecker(context)
        self._sweeper = Sweeper(context)
        disk = context.store.disk
        metrics.DISK_BYTES.labels("objects").set_function(lambda: disk.object_bytes)
        metrics.DISK_BYTES.labels("tiles").set_function(lambda: disk.cache_bytes)
        metrics.DISK_BYTES.labels("free").set_function(disk.get_free_bytes)

    async def reconcile_disk(self) -> None:
        """Register, which fences earlier receipts, and leave the records of copies that the disk lacks."""
        store = self.context.store
        await self.context.registration.register()
        store.disk.object_bytes = sum(await DISK_THREADS.map(self._measure_copies, records.ID_PREFIXES))
        data_directory = Path(self.context.settings.data_dir)
        await detect_replaced_catalog(self.context.catalog, data_directory, store.disk.object_bytes > 0)
        await self.checker.check_objects(ObjectCheck(None, read_data=False))

    async def run(self) -> None:
        """Run the background tasks until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.committer.run())
            tasks.create_task(self.checker.check_suspects())
            tasks.create_task(self.checker.scrub_copies())
            await self._sweeper.restore_copies()

    def add_routes(self, application: web.Application) -> None:
        """Add the object endpoints to `application`."""
        reads = ObjectReads(self.context.store, self.checker)
        application.add_routes(
            [
                web.put(protocol.BLOB_PATH, BlobUploads(self.context, self.committer).put_blob),
                web.get(protocol.MARKER_PATH, reads.get_marker),
                web.get(protocol.FILES_PATH + "{name:.+}", reads.get_file, allow_head=False),
                web.post(protocol.STREAM_PATH, reads.stream_objects),
                web.post(protocol.COPY_PATH, self._store_copies),
                web.post("/internal/objects/check", self._check_objects),
                web.post("/internal/objects/replicate", self._replicate_objects),
                web.post("/internal/objects/adopt", self._adopt_objects),
                web.post("/internal/objects/sweep", self._sweep_copies),
            ]
        )

    def _measure_copies(self, id_prefix: str) -> int:
        store = self.context.store
        return sum(store.get_size(copy) or 0 for copy in store.list_copies(id_prefix))

    async def _store_copies(self, request: web.Request) -> web.Response:
        locations = await read_message(request, list[ObjectLocation])
        return create_message_response(await store_copies(self.context, locations))

    async def _check_objects(self, request: web.Request) -> web.Response:
        return create_message_response(
            await self.checker.check_objects(await read_message(request, ObjectCheck))
        )

    async def _replicate_objects(self, request: web.Request) -> web.Response:
        replication = await read_message(request, Replication)
        return create_message_response(await repair.replicate_objects(self.context, replication.object_ids))

    async def _adopt_objects(self, request: web.Request) -> web.Response:
        object_ids: list[str] | None = await read_message(request, list[str] | None)  # type: ignore[arg-type]
        return create_message_response(await repair.adopt_objects(self.context, self.committer, object_ids))

    async def _sweep_copies(self, request: web.Request) -> web.Response:
        sweep = await read_message(request, Sweep)
        result = await self._sweeper.sweep_copies(set(sweep.keep_ids))
        cache = self.context.store.disk.cache
        evicted_bytes = (
            await DISK_THREADS.run(cache.evict, cache.size_bytes) if cache and sweep.evict_tiles else 0
        )
        return create_message_response(SweepResult(result.deleted_count, result.freed_bytes + evicted_bytes))
