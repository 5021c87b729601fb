"""Garbage collection: deletes the objects that no retained job or import names."""

import asyncio

from nearcube.catalog import keys
from nearcube.controller.leader_state import LeaderState
from nearcube.controller.plan import Plan
from nearcube.errors import ConflictError, NotFoundError, UnavailableError
from nearcube.spec.encoding import decode
from nearcube.spec.node_calls import Sweep, SweepResult
from nearcube.spec.records import ImportRecord, JobRecord

_SWEEP_TIMEOUT = 600.0
_RECOVERY_MESSAGE = (
    "Nothing was deleted: the catalog was replaced, restored or recovered, so the nodes may hold the data "
    "of jobs and imports that it has lost. Run `nearcube catalog rebuild-index`, repeat the imports and "
    "the requests whose data must stay, and then run `nearcube gc --after-recovery`"
)


async def collect_garbage(state: LeaderState, evict_tiles: bool, after_recovery: bool) -> dict[str, int]:
    """Delete unreferenced records, then have the nodes delete the copies that no record names."""
    if await state.view.catalog.get_entry(keys.RECOVERY):
        if not after_recovery:
            raise ConflictError(_RECOVERY_MESSAGE)
        await state.leadership.commit_batches({keys.RECOVERY: None})
    deleted_count = 0
    async with state.roots.start_collection() as protected_ids:
        root_ids = await _list_job_roots(state, list(state.view.jobs.values()))
        root_ids |= await read_import_ids(state)
        unsaved_root_ids = set(root_ids)
        for items in state.view.objects.iterate_pages():
            unsaved_root_ids.difference_update(item.id for item in items)
            async with state.roots.deletion_lock:
                revisions = {
                    keys.OBJECTS + item.id: item.revision
                    for item in items
                    if item.id not in root_ids and item.id not in protected_ids
                }
                deleted_count += len(
                    await state.leadership.commit_batches(dict.fromkeys(revisions), revisions)
                )
            await asyncio.sleep(0)
        bodies = dict.fromkeys(state.membership.up_nodes, Sweep(list(unsaved_root_ids), evict_tiles))
        replies = await state.nodes.call_nodes("/internal/objects/sweep", bodies, SweepResult, _SWEEP_TIMEOUT)
    return {
        "deleted_objects": deleted_count,
        "freed_bytes": sum(reply.freed_bytes for reply in replies.values()),
    }


def list_metadata_ids(job: JobRecord) -> list[str]:
    """Return the ids of the objects that the record of `job` names."""
    return list(filter(None, (job.request, job.bundle, job.plan, job.results, job.status.output)))


async def read_import_ids(state: LeaderState) -> set[str]:
    """Return the ids of the objects that hold imported files."""
    object_ids: set[str] = set()
    async for page in state.view.catalog.scan_prefix(keys.IMPORTS):
        object_ids.update(*(decode(entry.value, ImportRecord).object_ids for entry in page))
    return object_ids


async def _list_job_roots(state: LeaderState, jobs: list[JobRecord]) -> set[str]:
    root_ids: set[str] = set()
    for job in jobs:
        if job.plan and job.plan not in root_ids:
            try:
                plan = await state.nodes.read_record(job.plan, Plan)
            except NotFoundError as error:
                if await state.view.catalog.get_entry(keys.JOBS + job.status.job_id) is None:
                    raise UnavailableError("A job was deleted during the collection; repeat it") from error
                message = f"The plan of job {job.status.job_id} is lost; run verify, or delete the job"
                raise ConflictError(message) from error
            if job.status.kind == "prefetch":  # Its plan has stamps, but the job has no artifacts.
                root_ids.update(plan.import_ids)
                continue
            root_ids.update(plan.iterate_object_ids(), [job.plan])
    return root_ids.union(*map(list_metadata_ids, jobs))
