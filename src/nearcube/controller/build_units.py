"""Turns queued cells into build units."""

from nearcube.controller.assignments import Assignment, BuildWork
from nearcube.controller.job_run import GroupRun, JobRun
from nearcube.controller.leader_state import LeaderState


def create_build_unit(
    state: LeaderState, run: JobRun, group: GroupRun, cell_mask: int, node: str, tile_node: str
) -> None:
    """Remove the cells in `cell_mask` from the queues, and assign those that still need work to `node`."""
    run.dequeue_cells(group, cell_mask)
    cells = list(group.iterate_cells(cell_mask))
    saved = state.view.objects.get_objects(item for cell in cells for item in cell.artifact_ids)
    claims: list[str] = []
    final_ids, assigned_mask = [], 0
    for planned in cells:
        required = [
            object_id
            for object_id in planned.artifact_ids
            if object_id not in saved or state.membership.is_object_lost(saved[object_id])
        ]
        # Another job may have claimed or saved an artifact since this job's queue was refreshed.
        if required and not any(item in state.units.by_claim or item in claims for item in required):
            claims += required
            final_ids.append(required[-1])
            assigned_mask |= 1 << planned.cell.index
    if assigned_mask:
        work = BuildWork(group.index, assigned_mask, tile_node, tuple(final_ids))
        boot_id = state.membership.up_nodes[node].boot_id
        assignment = Assignment(run.job_id, run.user, boot_id, tuple(claims), work)
        state.units.create_unit(node, assignment, state.membership.clock)
        if node != tile_node and assigned_mask & group.unbuilt_mask:
            state.group_holders[group.plan.key].add(node)
        run.totals["cells_moved"] += len(final_ids) * (node != tile_node)
