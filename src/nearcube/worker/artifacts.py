"""Producing and saving the artifacts of one cell or export."""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Mapping
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager, nullcontext
from dataclasses import dataclass

from nearcube.errors import ConflictError, UnavailableError
from nearcube.service.admission import FairSemaphore
from nearcube.service.failpoints import check_failpoint
from nearcube.spec.records import ObjectRecord
from nearcube.spec.units import BuildUnit, CellFailure, ExportUnit, UnitReport
from nearcube.storage.disk import Reservation, is_out_of_space
from nearcube.storage.repair import find_intact_copy
from nearcube.storage.service import ObjectService
from nearcube.storage.store import MAX_CACHED_BYTES, Copy
from nearcube.storage.threads import DISK_THREADS
from nearcube.worker import metrics
from nearcube.worker.pool import WorkerPool
from nearcube.worker.tasks import Task, TaskFailedError, TilesRequiredError

logger = logging.getLogger(__name__)

_MIN_BACKLOG_BYTES = 4 << 20  # Charged for a smaller cell, to bound the number of uncommitted cells too.
_MAX_MESSAGE_LENGTH = 16_000  # A unit's report must fit into one catalog transaction.


@dataclass(frozen=True)
class Production:
    """The node's resources for producing artifacts."""

    objects: ObjectService
    pool: WorkerPool
    worker_slots: FairSemaphore
    commit_backlog: FairSemaphore  # Bytes of finished cells that may wait for their commits.


class ArtifactProducer:
    """Writes or adopts objects. Each is then saved in the background, while the worker continues."""

    def __init__(
        self,
        production: Production,
        fence: Mapping[str, int],
        replaceable: Mapping[str, int],
        resources: AsyncExitStack,
    ) -> None:
        self.saves: list[asyncio.Task[None]] = []
        self.sizes: dict[Copy, int] = {}
        self._production = production
        self._store = production.objects.context.store
        self._fence = fence
        self._replaceable = replaceable
        self._resources = resources

    async def adopt_object(self, object_id: str) -> Copy | None:
        """Start to save an intact local attempt of `object_id`, if there is one, and return it."""
        self._resources.enter_context(self._store.pin_object(object_id))
        record = await DISK_THREADS.run(find_intact_copy, self._store, object_id)
        if record is None:
            return None
        metrics.ADOPTED_OBJECTS.inc()
        self.saves.append(asyncio.create_task(self._commit_object(object_id, record)))
        return Copy(object_id, record.attempt)

    async def write_object(
        self, task: Task, expected_bytes: int = 0, guard: AbstractAsyncContextManager[None] | None = None
    ) -> None:
        """Run `task` in a worker, inside `guard`, and start to save its output."""
        self._resources.enter_context(self._store.pin_object(task.header.id))
        reservation = self._resources.enter_context(self._store.disk.reserve(0))
        if expected_bytes and expected_bytes > self._store.disk.get_free_bytes():
            await DISK_THREADS.run(reservation.resize, expected_bytes)  # Evicts tiles.
        else:
            reservation.resize(expected_bytes)
        with metrics.TASK_SECONDS.labels(task.header.kind).time():
            async with guard or nullcontext():
                record = await self._production.pool.run_task(task)
        check_failpoint("commit.staged")
        self.sizes[Copy(task.header.id, record.attempt)] = record.size
        self.saves.append(asyncio.create_task(self._save_object(task, record, reservation)))

    async def _save_object(self, task: Task, record: ObjectRecord, reservation: Reservation) -> None:
        def install_copy() -> None:
            reservation.resize(record.size)
            self._store.install_copy(Copy(task.header.id, record.attempt), task.output_path)
            reservation.resize(0)

        await DISK_THREADS.run(install_copy)
        check_failpoint("commit.installed")
        await self._commit_object(task.header.id, record)

    async def _commit_object(self, object_id: str, record: ObjectRecord) -> None:
        committer = self._production.objects.committer
        await committer.commit_object(object_id, record, self._fence, self._replaceable.get(object_id, 0))


@asynccontextmanager
async def produce_artifacts(
    production: Production, unit: BuildUnit | ExportUnit, fence: Mapping[str, int]
) -> AsyncIterator[ArtifactProducer]:
    """Hold a worker slot for the block, and then wait for its objects' commits, even if the block failed."""
    errors: list[BaseException | None] = []
    async with AsyncExitStack() as resources:
        producer = ArtifactProducer(production, fence, unit.replaceable, resources)
        try:
            async with production.worker_slots.acquire(unit.user, unit.job_id):
                try:
                    yield producer
                except Exception as error:
                    errors.append(error)
                byte_count = max(sum(producer.sizes.values()), _MIN_BACKLOG_BYTES)
                await resources.enter_async_context(
                    production.commit_backlog.acquire(unit.user, unit.job_id, byte_count)
                )
            # A failed save comes first: a model's failure is final, and would leave the cube unsaved.
            errors[:0] = await asyncio.gather(*producer.saves, return_exceptions=True)
        finally:
            for save in producer.saves:
                save.cancel()
    for copy, size in producer.sizes.items():
        if size > MAX_CACHED_BYTES:
            DISK_THREADS.start(production.objects.context.store.release_page_cache, copy, size)
    if first_error := next(filter(None, errors), None):
        raise first_error


async def report_outcome(cell_index: int, work: Awaitable[None]) -> UnitReport:
    """Run the `work` of one cell and return the report of that cell alone."""
    try:
        await work
    except Exception as error:
        return report_error(cell_index, error)
    metrics.CELLS.labels("done").inc()
    return UnitReport()


def report_error(cell_index: int, error: Exception) -> UnitReport:
    """Return the report of a cell whose work raised `error`."""
    if isinstance(error, TilesRequiredError):
        metrics.CELLS.labels("missing_tiles").inc()
        return UnitReport(missing_tiles_mask=1 << cell_index)
    if isinstance(error, UnavailableError | ConflictError):
        metrics.CELLS.labels("interrupted").inc()
        return UnitReport(error=str(error))
    if isinstance(error, TaskFailedError):
        failure = CellFailure(cell_index, error.reason, error.message[-_MAX_MESSAGE_LENGTH:], error.granules)
    elif is_out_of_space(error):
        failure = CellFailure(cell_index, "out_of_space", str(error))
    else:
        logger.error("A cell raised an unexpected error", exc_info=error)
        failure = CellFailure(cell_index, "worker_crashed", f"{type(error).__name__}: {error}")
    metrics.CELLS.labels(failure.reason).inc()
    return UnitReport(failures=(failure,))
