"""Takes each accepted job through planning and running to its final record."""

import asyncio
import logging
import time
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from nearcube.catalog import keys
from nearcube.catalog.interface import Entry
from nearcube.catalog.reports import decode_failures
from nearcube.catalog.retry import retry_unavailable
from nearcube.controller import planner
from nearcube.controller.job_results import JobResults, collect_results, count_failures, get_job_status
from nearcube.controller.job_run import JobRun
from nearcube.controller.job_store import JobStore
from nearcube.controller.leader_state import ExportRun, LeaderState
from nearcube.controller.placement import place_groups, take_inventory
from nearcube.controller.plan import Plan
from nearcube.controller.planning import Planning
from nearcube.controller.verification import check_presence
from nearcube.errors import InvalidRequestError, OutOfSpaceError, UnavailableError
from nearcube.spec.encoding import decode, digest_value, encode
from nearcube.spec.records import JobRecord
from nearcube.spec.results import FINAL_JOB_STATES, CellCounts, CellResult, FailureReason, JobStatus
from nearcube.spec.stamps import ALGORITHM_VERSION, ExportSpec, ExportStamp
from nearcube.spec.units import CellFailure, ExportUnit

logger = logging.getLogger(__name__)

_RETRY_INTERVAL = 0.5
_MAX_UNEXPECTED_ERRORS = 3  # A planner process may have been killed, or one node may be defective.
# The cells of an aborted job repeat the end of its error, within a total number of characters.
_MAX_TOTAL_MESSAGE_LENGTH = 16 << 20


class _Abort(NamedTuple):
    """Why a job ends before all its cells are final."""

    reason: FailureReason
    message: str


_CANCELLED = _Abort("cancelled", "The job was cancelled")


class JobLifecycle:
    """Runs one task for each live job."""

    def __init__(self, state: LeaderState, store: JobStore, planning: Planning) -> None:
        self._state = state
        self._store = store
        self._planning = planning
        self._cancellations: dict[str, asyncio.Event] = {}  # One for each job that has a task.

    async def run(self) -> None:
        """Resume the live jobs, and start every new one, until cancelled."""
        view = self._state.view
        changed_ids: asyncio.Queue[str] = asyncio.Queue()

        def observe_entries(entries: list[Entry]) -> None:
            for entry in entries:
                if entry.key.startswith(keys.JOBS):
                    changed_ids.put_nowait(entry.key.removeprefix(keys.JOBS))

        for job_id in sorted(view.jobs, key=view.jobs.revisions.__getitem__):
            changed_ids.put_nowait(job_id)
        view.listeners.append(observe_entries)
        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    job = view.jobs.get(job_id := await changed_ids.get())
                    if job is None or job.status.state in FINAL_JOB_STATES:
                        continue
                    if job_id not in self._cancellations:
                        self._cancellations[job_id] = asyncio.Event()
                        tasks.create_task(self._supervise_job(job_id))
                    if job.cancel_requested:
                        self._cancellations[job_id].set()
        finally:
            view.listeners.remove(observe_entries)

    async def _supervise_job(self, job_id: str) -> None:
        state, error_count = self._state, 0
        while (job := state.view.jobs.get(job_id)) and job.status.state not in FINAL_JOB_STATES:
            try:
                await (self._run_export(job) if job.status.kind == "export" else self._run_build(job))
            except (UnavailableError, OutOfSpaceError) as error:
                logger.warning("Job %s is delayed: %s", job_id, error)
                if job.cancel_requested and not self._can_list_cells(job):
                    await self._finish_without_results(job_id, _CANCELLED)
                else:
                    await asyncio.sleep(_RETRY_INTERVAL)
            except Exception as error:  # One job's defect must not stop the others.
                logger.exception("Job %s raised an unexpected error", job_id)
                if (error_count := error_count + 1) >= _MAX_UNEXPECTED_ERRORS:
                    await self._finish_without_results(job_id, _Abort("worker_crashed", str(error)))
                else:
                    await asyncio.sleep(_RETRY_INTERVAL)
        for table in state.runs, state.exports, state.job_errors:
            table.pop(job_id, None)
        del self._cancellations[job_id]
        if not self._cancellations:
            state.held_scenes.clear()
        if job and job.status.failures:
            await retry_unavailable(self._store.delete_failures, job_id)

    def _can_list_cells(self, job: JobRecord) -> bool:
        """Return whether `job` has cells, and the object that lists them is loaded or may become readable."""
        state = self._state
        item = state.view.objects.get_object(job.plan or job.request)
        is_lost = item is None or state.membership.is_object_lost(item)
        return job.status.kind != "export" and (job.status.job_id in state.runs or not is_lost)

    async def _run_build(self, job: JobRecord) -> None:
        state, job_id = self._state, job.status.job_id
        if job_id not in state.runs:
            plan = await state.nodes.read_record(job.plan, Plan) if job.plan else await self._plan_job(job)
            if isinstance(plan, Plan) and plan.template.algorithm != ALGORITHM_VERSION:
                plan = _Abort(
                    "invalid_request", "The job was planned with another algorithm version; retry it"
                )
            if isinstance(plan, _Abort):
                cells = await state.planners.run(
                    planner.list_cells, await state.nodes.read_metadata(job.request)
                )
                unplanned = [
                    CellResult(cell.id, "queued", None, None, None, None, cell.geobox) for cell in cells
                ]
                return await self._finish_job(job_id, JobResults(unplanned), plan)
            await self._load_run(await asyncio.to_thread(JobRun, job, plan))
        run = state.runs[job_id]
        abort = None
        while not run.is_finished and not abort:
            if self._cancellations[job_id].is_set():
                abort = _CANCELLED
            elif job_id in state.job_errors:
                abort = _Abort("worker_crashed", state.job_errors[job_id])
            elif run.plan.source not in state.view.sources:
                abort = _Abort("invalid_request", f"Source {run.plan.source!r} was removed")
            elif run.unplaced_groups and state.membership.schedulable_nodes and state.membership.is_settled:
                groups = sorted(run.unplaced_groups, key=lambda group: group.index)
                place_groups(state, run, groups, await take_inventory(state, run, groups))
                state.scheduler_wakeup.set()
            else:
                await state.scheduler_pass.wait()
        await self._finish_job(job_id, await collect_results(run), abort)

    async def _plan_job(self, job: JobRecord) -> Plan | _Abort:
        job_id = job.status.job_id
        request_json = await self._state.nodes.read_metadata(job.request)

        async def create_plan() -> bytes:
            summary = await self._planning.validate_request(request_json, job.bundle)
            return await self._planning.create_plan(job.status.user, summary)

        planning = asyncio.create_task(create_plan())
        cancellation = asyncio.create_task(self._cancellations[job_id].wait())
        try:
            await asyncio.wait([planning, cancellation], return_when=asyncio.FIRST_COMPLETED)
            if not planning.done():
                return _CANCELLED
            data = planning.result()
        except planner.PlanningError as error:
            return _Abort(error.reason, str(error))
        except InvalidRequestError as error:
            return _Abort("invalid_request", str(error))
        finally:
            planning.cancel()
            cancellation.cancel()
        plan = decode(data, Plan)
        object_ids = list(plan.iterate_object_ids())
        await check_presence(self._state, object_ids)
        await self._store.attach_metadata(
            job_id,
            data,
            object_ids,
            lambda current, plan_id: replace(
                current, plan=plan_id, status=replace(current.status, state="running")
            ),
        )
        logger.info("Saved the plan of job %s", job_id, extra={"scene_count": len(plan.scenes)})
        return plan

    async def _load_run(self, run: JobRun) -> None:
        state = self._state
        for entry in await self._store.read_failure_entries(run.job_id):
            for group_index, failure in decode_failures(entry.value):
                run.record_failure(run.groups[group_index], failure)
            await asyncio.sleep(0)
        state.runs[run.job_id] = run
        await state.refresh_run(run)
        run.is_loaded = True
        state.scheduler_wakeup.set()

    async def _finish_job(self, job_id: str, results: JobResults, abort: _Abort | None) -> None:
        if abort:
            message = abort.message[-(_MAX_TOTAL_MESSAGE_LENGTH // len(results.cells)) :]
            cells = [
                cell
                if cell.state in ("done", "failed")
                else replace(cell, state="failed", reason=abort.reason, message=message)
                for cell in results.cells
            ]
            results = replace(results, cells=cells)
        status = self._create_final_status(job_id, count_failures(results.cells), abort)
        await self._store.attach_metadata(
            job_id,
            encode(results),
            (),
            lambda job, results_id: replace(job, results=results_id, status=status),
        )
        logger.info("Job %s is %s", job_id, status.state)

    async def _finish_without_results(
        self, job_id: str, abort: _Abort | None, output: str | None = None
    ) -> None:
        failures: dict[str, int] = (
            {abort.reason: self._store.get_job(job_id).status.cells.total} if abort else {}
        )
        status = replace(self._create_final_status(job_id, failures, abort), output=output)
        await self._store.update_job(
            job_id, lambda job: job if job.status.state in FINAL_JOB_STATES else replace(job, status=status)
        )

    def _create_final_status(self, job_id: str, failures: dict[str, int], abort: _Abort | None) -> JobStatus:
        status = get_job_status(self._state, self._store.get_job(job_id))
        total, failed_count = status.cells.total, sum(failures.values())
        progress = status.progress
        return replace(
            status,
            state="cancelled" if abort == _CANCELLED else "failed" if failures else "done",
            finished_at=time.time(),
            cells=CellCounts(total, total - failed_count, failed_count),
            progress=replace(
                progress, cells_waiting=0, cells_running=0, scenes_pending=0, archive_state="ok"
            ),
            failures=failures,
            error=abort.message if abort and abort != _CANCELLED else None,
        )

    async def _run_export(self, job: JobRecord) -> None:
        state, job_id = self._state, job.status.job_id
        if job_id not in state.exports:
            spec = msgspec.json.decode(await state.nodes.read_metadata(job.request), type=ExportSpec)
            manifest = await self._store.create_manifest(spec.job_id)
            request_id = self._store.get_job(spec.job_id).request
            stamp = ExportStamp(
                spec.format, digest_value(spec.options), request_id, digest_value(manifest.cells)
            )
            request_json = await state.nodes.read_metadata(request_id)
            unit = ExportUnit(job_id, job.status.user, stamp, spec, request_json, manifest, {})
            state.exports[job_id] = ExportRun(unit, digest_value(stamp))
            state.scheduler_wakeup.set()
        export = state.exports[job_id]
        async with state.roots.hold_objects([export.object_id, *export.unit.manifest.objects]):
            while not export.failure and not self._cancellations[job_id].is_set():
                item = state.view.objects.get_object(export.object_id)
                if item and not state.membership.up_nodes.keys().isdisjoint(item.record.nodes):
                    return await self._finish_without_results(job_id, None, export.object_id)
                await state.scheduler_pass.wait()
                if job_id in state.job_errors:
                    export.failure = CellFailure(0, "worker_crashed", state.job_errors[job_id])
        failure = export.failure
        await self._finish_without_results(
            job_id, _Abort(failure.reason, failure.message) if failure else _CANCELLED
        )
