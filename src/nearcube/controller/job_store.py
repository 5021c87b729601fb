"""Reads and writes job records and their metadata objects."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection, Mapping

from nearcube.catalog import keys
from nearcube.catalog.interface import Entry
from nearcube.controller.job_results import JobResults, collect_results
from nearcube.controller.leader_state import LeaderState
from nearcube.errors import ConflictError, NotFoundError, UnavailableError
from nearcube.spec.encoding import digest_bytes, digest_value, encode
from nearcube.spec.records import JobRecord
from nearcube.spec.results import FINAL_JOB_STATES, CellCounts, JobKind, JobStatus, Manifest

_CACHED_CELL_COUNT = 300_000
_LOAD_TIMEOUT = 20.0


def create_job_id(user: str, idempotency_key: str) -> str:
    """Return the id under which a repeated submission finds its job."""
    return digest_value((user, idempotency_key))[:16]


class JobStore:
    """Job records, with a cache of the results of final jobs."""

    def __init__(self, state: LeaderState) -> None:
        self._state = state
        self._results: dict[str, JobResults] = {}  # By object id, oldest first.

    def get_job(self, job_id: str) -> JobRecord:
        """Return the record of `job_id`, or raise `NotFoundError`."""
        if job_id not in self._state.view.jobs:
            raise NotFoundError(f"Job {job_id!r} does not exist")
        return self._state.view.jobs[job_id]

    def is_unsettled(self, job: JobRecord) -> bool:
        """Return whether the cell states of `job` are not to be shown yet.

        Either this leader has not derived them, or the job is being aborted: a cell that commits after
        the final results are collected is failed in them, so it must never have been shown as done.
        """
        if job.cancel_requested or job.status.job_id in self._state.job_errors:
            return job.status.state not in FINAL_JOB_STATES
        run = self._state.runs.get(job.status.job_id)
        return job.status.state == "running" and not (run and run.is_loaded)

    async def wait_until_final(self, job_id: str, timeout: float) -> None:
        """Return when `job_id` is final, or after `timeout` seconds."""
        view = self._state.view
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while self.get_job(job_id).status.state not in FINAL_JOB_STATES:
                    await view.jobs.changed.wait()

    async def wait_until_settled(self, job_id: str) -> JobRecord:
        """Return the record of `job_id` once its status is known, so that counts never move backwards."""
        deadline = time.monotonic() + _LOAD_TIMEOUT
        while self.is_unsettled(job := self.get_job(job_id)):
            if time.monotonic() > deadline:
                raise UnavailableError(f"The plan of job {job_id} is not loaded yet")
            await asyncio.sleep(0.02)
        return job

    async def accept_job(
        self, job_id: str, user: str, kind: JobKind, cell_count: int, inputs: Mapping[str, bytes | None]
    ) -> JobRecord:
        """Save a job. `inputs` has the request and any bundle by object id; None means already saved."""
        state = self._state
        request_id, *bundle_ids = inputs
        cells = CellCounts(total=cell_count, pending=cell_count)
        job = JobRecord(
            JobStatus(job_id, "planning", kind, user, time.time(), cells=cells),
            request_id,
            next(iter(bundle_ids), None),
        )
        if job_id not in state.view.jobs:
            async with state.roots.hold_objects(inputs):
                await asyncio.gather(
                    *(
                        state.nodes.put_metadata(name, data)
                        for name, data in inputs.items()
                        if data is not None
                    )
                )
                for object_id in inputs:
                    state.nodes.locate_object(object_id)
                await state.leadership.commit({keys.JOBS + job_id: encode(job)}, {keys.JOBS + job_id: 0})
        saved = self.get_job(job_id)
        if (saved.request, saved.bundle, saved.status.kind) != (job.request, job.bundle, kind):
            raise ConflictError(f"The Idempotency-Key was already used for another request, job {job_id}")
        return saved

    async def update_job(self, job_id: str, update: Callable[[JobRecord], JobRecord]) -> None:
        """Replace the record of `job_id` with `update` of its current value."""
        key, jobs = keys.JOBS + job_id, self._state.view.jobs
        while (updated := update(self.get_job(job_id))) != jobs[job_id]:
            if await self._state.leadership.commit({key: encode(updated)}, {key: jobs.revisions[job_id]}):
                return

    async def read_failure_entries(self, job_id: str) -> list[Entry]:
        """Return the batches of cell failures that were recorded while `job_id` ran."""
        return await self._state.view.catalog.read_prefix(f"{keys.FAILURES}{job_id}/")

    async def delete_failures(self, job_id: str) -> None:
        """Delete the failure batches of the final job `job_id`, whose results repeat them."""
        entries = await self.read_failure_entries(job_id)
        await self._state.leadership.commit_batches({entry.key: None for entry in entries})

    async def attach_metadata(
        self,
        job_id: str,
        data: bytes,
        references: Collection[str],
        update: Callable[[JobRecord, str], JobRecord],
    ) -> None:
        """Save `data`, which names the objects `references`, and pass its id to the job's `update`."""
        object_id = await asyncio.to_thread(digest_bytes, data)
        async with self._state.roots.hold_objects([object_id, *references]):
            await self._state.nodes.put_metadata(object_id, data)
            await self.update_job(job_id, lambda job: update(job, object_id))

    async def get_results(self, job_id: str) -> JobResults:
        """Return the current or final results of a job. A job that is still planning has no cells."""
        job = await self.wait_until_settled(job_id)
        if job.results is None:
            run = self._state.runs.get(job_id)
            return await collect_results(run) if run else JobResults([])
        results = self._results.pop(job.results, None) or await self._state.nodes.read_record(
            job.results, JobResults
        )
        self._results[job.results] = results
        while sum(len(cached.cells) + 100 for cached in self._results.values()) > _CACHED_CELL_COUNT:
            del self._results[next(iter(self._results))]
        return results

    async def create_manifest(self, job_id: str) -> Manifest:
        """Return the cells of a job with the locations of its saved artifacts."""
        state = self._state
        cells = (await self.get_results(job_id)).cells
        stamps = [(cell.cell_id, cell.cube_stamp, cell.prediction_stamp) for cell in cells]
        object_ids = [stamp for entry in stamps for stamp in entry[1:] if stamp]
        object_ids += filter(None, [self.get_job(job_id).status.output])
        items = await state.view.objects.read_objects(object_ids)
        locations = {item.id: state.membership.locate_object(item) for item in items}
        return Manifest(job_id, digest_value(stamps), cells, locations)
