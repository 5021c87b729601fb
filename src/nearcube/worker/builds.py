"""Running a build unit: the cube and the prediction of each cell."""

import asyncio
import logging
from collections.abc import Mapping
from contextlib import AsyncExitStack
from pathlib import Path
from typing import NamedTuple

import msgspec

from nearcube.errors import OutOfSpaceError, UnavailableError
from nearcube.models.bundle import ExtractedBundle
from nearcube.spec.encoding import digest_bytes, encode, encode_canonical
from nearcube.spec.results import ObjectLocation
from nearcube.spec.stamps import CubeStamp, PredictionStamp
from nearcube.spec.units import BuildCell, BuildUnit, UnitReport
from nearcube.storage.download import download_object
from nearcube.storage.marker import ObjectHeader
from nearcube.storage.store import Copy, create_attempt
from nearcube.storage.threads import DISK_THREADS, DOWNLOAD_THREADS
from nearcube.tiles.service import TileService
from nearcube.worker.artifacts import (
    ArtifactProducer,
    Production,
    produce_artifacts,
    report_error,
    report_outcome,
)
from nearcube.worker.cube_size import estimate_value_count
from nearcube.worker.model_host import ModelHost
from nearcube.worker.tasks import CubeTask, PredictionTask, TaskFailedError, TilesRequiredError

logger = logging.getLogger(__name__)

_STORED_BYTES_PER_VALUE = 0.5  # Typical. The reservation is corrected before the cube is installed.
_MODEL_BYTES_PER_VALUE = 8  # The cube as float32, and one working copy.
_MODEL_BASE_BYTES = 128 << 20


class _PlannedCell(NamedTuple):
    cell: BuildCell
    cube_header: ObjectHeader
    prediction_header: ObjectHeader | None
    value_count: int


class BuildRun:
    """One build unit on this node. Its commits are conditional on the revisions in `fence`."""

    def __init__(
        self,
        production: Production,
        tiles: TileService,
        models: ModelHost,
        unit: BuildUnit,
        fence: Mapping[str, int],
    ) -> None:
        self._production = production
        self._store = production.objects.context.store
        self._tiles = tiles
        self._models = models
        self._unit = unit
        self._fence = fence
        self._local_ids: set[str] = set()  # Artifacts of which an earlier attempt is on this node.
        self._pack_paths = b""
        self._bundle = ExtractedBundle(Path(), {})

    async def build_cells(self) -> UnitReport:
        """Build and commit every cell, and return the unit's report."""
        unit = self._unit
        async with AsyncExitStack() as inputs:
            try:
                cells = await DISK_THREADS.run(self._plan_cells)
                if unit.bundle and any(cell.prediction_stamp for cell in unit.cells):
                    self._bundle = await inputs.enter_async_context(self._models.open_bundle(unit.bundle))
                if not all(cell.saved_cube for cell in unit.cells):
                    packs = await inputs.enter_async_context(self._tiles.open_tiles(unit))
                    self._pack_paths = encode(packs)
            except Exception as error:
                reports = [report_error(cell.cell.index, error) for cell in unit.cells]
            else:
                async with asyncio.TaskGroup() as group:
                    cell_tasks = [group.create_task(self._report_cell(cell)) for cell in cells]
                reports = [task.result() for task in cell_tasks]
        return UnitReport(
            failures=tuple(failure for report in reports for failure in report.failures),
            missing_tiles_mask=sum(report.missing_tiles_mask for report in reports),
            error=next((report.error for report in reports if report.error), None),
        )

    def _plan_cells(self) -> list[_PlannedCell]:
        return [
            _PlannedCell(
                cell,
                self._plan_object(cell, cell.cube_stamp),
                self._plan_object(cell, cell.prediction_stamp) if cell.prediction_stamp else None,
                estimate_value_count(cell, self._unit),
            )
            for cell in self._unit.cells
        ]

    def _plan_object(self, cell: BuildCell, stamp: CubeStamp | PredictionStamp) -> ObjectHeader:
        stamp_json = encode_canonical(stamp)
        object_id = digest_bytes(stamp_json)
        if self._store.list_copies(object_id):
            self._local_ids.add(object_id)
        return ObjectHeader(
            object_id,
            create_attempt(),
            "cube" if isinstance(stamp, CubeStamp) else "prediction",
            stamp_json,
            self._unit.request,
            self._unit.job_id,
            cell.lineage,
        )

    async def _report_cell(self, planned: _PlannedCell) -> UnitReport:
        return await report_outcome(planned.cell.cell.index, self._build_cell(planned))

    async def _build_cell(self, planned: _PlannedCell) -> None:
        cell = planned.cell
        with self._store.create_staging_paths(4) as [output_path, cube_path, base_path, prediction_path]:
            async with produce_artifacts(self._production, self._unit, self._fence) as producer:
                if cell.saved_cube is None:
                    if adopted := await self._adopt_object(producer, planned.cube_header):
                        cube_path = self._store.get_path(adopted)
                    else:
                        await self._write_cube(producer, planned, output_path, cube_path, base_path)
                header, stamp = planned.prediction_header, cell.prediction_stamp
                if header is None or stamp is None or await self._adopt_object(producer, header):
                    return
                if cell.saved_cube:
                    cube_path = await self._obtain_object(cell.saved_cube, cube_path)
                limits = self._unit.model_limits
                limits = msgspec.structs.replace(
                    limits, memory_bytes=limits.memory_bytes or self._models.memory.capacity
                )
                socket_path = self._models.start_fork_server()
                task = PredictionTask(
                    header,
                    prediction_path,
                    cube_path,
                    stamp,
                    str(self._bundle.directory),
                    limits,
                    socket_path,
                )
                await self._write_prediction(producer, planned, task)

    async def _adopt_object(self, producer: ArtifactProducer, header: ObjectHeader) -> Copy | None:
        return await producer.adopt_object(header.id) if header.id in self._local_ids else None

    async def _write_cube(
        self,
        producer: ArtifactProducer,
        planned: _PlannedCell,
        output_path: str,
        link_path: str,
        base_path: str,
    ) -> None:
        cell, unit = planned.cell, self._unit
        task = CubeTask(
            planned.cube_header,
            output_path,
            link_path if cell.prediction_stamp else None,
            await self._obtain_base_cube(cell.base_cube, base_path) if cell.base_cube else None,
            cell.cell,
            unit.recipe,
            [unit.scenes[index] for index in cell.scene_indices],
            self._pack_paths,
            unit.unavailable,
        )
        try:
            await producer.write_object(task, int(planned.value_count * _STORED_BYTES_PER_VALUE))
        except TilesRequiredError as error:
            await self._tiles.discard_packs([Path(path) for path in error.corrupt_paths])
            raise
        except TaskFailedError as error:
            if cell.base_cube and task.base_path and error.reason == "worker_crashed":
                await self._check_input(Copy(cell.base_cube.id, cell.base_cube.attempt), task.base_path)
            raise

    async def _write_prediction(
        self, producer: ArtifactProducer, planned: _PlannedCell, task: PredictionTask
    ) -> None:
        unit = self._unit
        memory_bytes = (
            unit.model_limits.memory_bytes or _MODEL_BASE_BYTES + planned.value_count * _MODEL_BYTES_PER_VALUE
        )
        try:
            async with self._models.memory.acquire(unit.user, unit.job_id, memory_bytes):
                await producer.write_object(task, guard=self._models.guard_bundle(self._bundle))
        except TaskFailedError:
            if saved_cube := planned.cell.saved_cube:
                await self._check_input(Copy(saved_cube.id, saved_cube.attempt), task.cube_path)
            raise

    async def _check_input(self, copy: Copy, path: str) -> None:
        """After a failed task, raise `UnavailableError` if the stored copy that it read is damaged."""
        if path == self._store.get_path(copy) and not await self._production.objects.checker.check_copy(copy):
            raise UnavailableError(f"this node's copy of cube {copy.id} was damaged")

    async def _obtain_base_cube(self, location: ObjectLocation, download_path: str) -> str | None:
        try:
            return await self._obtain_object(location, download_path)
        except (UnavailableError, OutOfSpaceError) as error:
            logger.warning("Building without the earlier cube: %s", error)
            return None

    async def _obtain_object(self, location: ObjectLocation, download_path: str) -> str:
        """Return the path of this node's copy of `location`, or else download it to `download_path`."""
        copy = Copy(location.id, location.attempt)
        if await DISK_THREADS.run(self._store.get_size, copy) == location.size:
            return self._store.get_path(copy)
        await DOWNLOAD_THREADS.run(download_object, self._production.objects.context, location, download_path)
        return download_path
