"""The node daemon: its start-up order and the wiring of its parts."""

import asyncio
import gc
import logging
from collections.abc import Mapping
from contextlib import AsyncExitStack

from nearcube.catalog.connect import open_catalog
from nearcube.catalog.tokens import TokenTable
from nearcube.service.admission import FairSemaphore
from nearcube.service.peers import PeerSession
from nearcube.service.server import create_application, start_server
from nearcube.spec.settings import NodeSettings
from nearcube.spec.units import BuildUnit, ExportUnit, FetchUnit, Unit, UnitReport
from nearcube.storage.context import StorageContext
from nearcube.storage.disk import DiskBudget
from nearcube.storage.service import ObjectService
from nearcube.tiles.service import TileService
from nearcube.worker import metrics
from nearcube.worker.artifacts import Production, report_outcome
from nearcube.worker.assignments import AssignmentFollower
from nearcube.worker.builds import BuildRun
from nearcube.worker.exports import save_export
from nearcube.worker.model_host import ModelHost
from nearcube.worker.pool import WorkerPool

logger = logging.getLogger(__name__)

_COMMIT_BACKLOG_BYTES_PER_WORKER = 256 << 20


async def run_node(settings: NodeSettings) -> None:
    """Run a node until cancelled."""
    async with AsyncExitStack() as resources, asyncio.TaskGroup() as tasks:
        pool = WorkerPool(settings.name)
        resources.callback(pool.close)
        pool_start = tasks.create_task(pool.start())
        catalog = await open_catalog(settings.catalog)
        resources.push_async_callback(catalog.close)
        peers = PeerSession(settings)
        resources.push_async_callback(peers.close)

        disk = DiskBudget(settings.data_dir, settings.disk_bytes)
        context = StorageContext(settings, catalog, peers, disk)
        objects = ObjectService(context)
        models = ModelHost(context)
        resources.callback(models.close)
        models.start_fork_server()
        disk.cache = tiles = TileService(settings, catalog, peers, disk)
        await objects.reconcile_disk()

        tokens = TokenTable(catalog, settings.cluster_token)
        for service in tokens, objects, tiles:
            tasks.create_task(service.run())
        application = create_application(tokens.authenticate)
        objects.add_routes(application)
        tiles.add_routes(application)
        application.router.add_post("/internal/models/check", models.check_model)
        resources.push_async_callback((await start_server(application, settings)).cleanup)

        worker_slots = FairSemaphore(settings.worker_count)
        metrics.WORKERS_BUSY.set_function(lambda: worker_slots.used)
        metrics.CELLS_QUEUED.set_function(lambda: worker_slots.waiting_count)
        commit_backlog = FairSemaphore(_COMMIT_BACKLOG_BYTES_PER_WORKER * settings.worker_count)
        production = Production(objects, pool, worker_slots, commit_backlog)

        async def run_unit(unit: Unit, fence: Mapping[str, int]) -> UnitReport:
            match unit:
                case FetchUnit():
                    return await tiles.run_fetch_unit(unit)
                case BuildUnit():
                    return await BuildRun(production, tiles, models, unit, fence).build_cells()
                case ExportUnit():
                    return await report_outcome(0, save_export(production, unit, fence))

        await pool_start
        gc.freeze()  # Keeps full collections, which stop the event loop, short.
        registration = context.registration
        tasks.create_task(registration.send_heartbeats(disk))
        logger.info("Ready", extra={"boot_id": registration.boot_id, "object_bytes": disk.object_bytes})
        await AssignmentFollower(settings.name, registration.boot_revision, catalog, peers, run_unit).run()
