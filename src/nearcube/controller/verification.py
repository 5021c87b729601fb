"""Checks stored copies against their checksums, and finds saved objects that have no record."""

from nearcube.controller.garbage import list_metadata_ids, read_import_ids
from nearcube.controller.job_store import JobStore
from nearcube.controller.leader_state import LeaderState
from nearcube.controller.object_index import group_ids_by_node
from nearcube.errors import NotFoundError
from nearcube.spec.encoding import Record
from nearcube.spec.node_calls import ObjectCheck, ObjectCheckResult

_TIMEOUT = 24 * 3600.0  # A node may have to read its whole disk.
_PRESENCE_TIMEOUT = 10.0
_PRESENCE_READ_BUDGET = 64 << 20  # Bytes for each node. Reading every copy would make a rerun take minutes.


class Verification(Record, frozen=True):
    """Reply of `POST /v1/verify`."""

    checked: int  # Copies.
    damaged: list[str]
    lost: list[str]
    unreachable_nodes: list[str]


async def check_presence(state: LeaderState, object_ids: list[str]) -> None:
    """Have the nodes drop from the records those of `object_ids` that are gone or damaged, before reuse."""
    holdings = group_ids_by_node(await state.view.objects.read_objects(object_ids))
    checks = {
        name: ObjectCheck(ids, read_data=False, read_budget=_PRESENCE_READ_BUDGET)
        for name, ids in holdings.items()
    }
    replies = await state.nodes.call_nodes(
        "/internal/objects/check", checks, ObjectCheckResult, _PRESENCE_TIMEOUT
    )
    if any(reply.damaged_ids for reply in replies.values()):
        await state.view.catch_up()


async def verify_objects(state: LeaderState, store: JobStore, job_id: str | None) -> Verification:
    """Read every copy of the objects of `job_id`, or of all objects."""
    jobs = [store.get_job(job_id)] if job_id else list(state.view.jobs.values())
    expected_ids = {object_id for job in jobs for object_id in list_metadata_ids(job)}
    if not job_id:
        expected_ids |= await read_import_ids(state)
    await _adopt_unrecorded(state, expected_ids)
    for job in jobs:
        item = state.view.objects.get_object(job.results or job.plan or job.request)
        if item and state.membership.up_nodes.keys().isdisjoint(item.record.nodes):
            continue  # Its cells cannot be read. The object or its nodes are reported below.
        try:
            cells = (await store.get_results(job.status.job_id)).cells
        except NotFoundError:
            continue  # The job was just deleted, or its results are lost and are reported below.
        for cell in cells:
            if cell.state == "done":
                expected_ids.update(filter(None, (cell.cube_stamp, cell.prediction_stamp)))
    checks = dict.fromkeys(state.view.nodes, ObjectCheck(None, read_data=True))
    if job_id:
        items = await state.view.objects.read_objects(list(expected_ids))
        checks = {name: ObjectCheck(ids, read_data=True) for name, ids in group_ids_by_node(items).items()}
    replies = await state.nodes.call_nodes("/internal/objects/check", checks, ObjectCheckResult, _TIMEOUT)
    await state.view.catch_up()
    return Verification(
        checked=sum(reply.checked_count for reply in replies.values()),
        damaged=sorted({object_id for reply in replies.values() for object_id in reply.damaged_ids}),
        lost=sorted(await _adopt_unrecorded(state, expected_ids)),
        unreachable_nodes=sorted(checks.keys() - replies.keys()),
    )


async def _adopt_unrecorded(state: LeaderState, object_ids: set[str]) -> set[str]:
    """Restore missing records from the markers on the nodes. Return the ids that remain lost."""
    items = await state.view.objects.read_objects(list(object_ids))
    unrecorded_ids = object_ids.difference(item.id for item in items)
    for name in list(state.membership.up_nodes):
        if unrecorded_ids:
            bodies = {name: list(unrecorded_ids)}
            replies = await state.nodes.call_nodes("/internal/objects/adopt", bodies, list[str], _TIMEOUT)
            unrecorded_ids.difference_update(*replies.values())
    return unrecorded_ids | {item.id for item in items if state.membership.is_object_lost(item)}
