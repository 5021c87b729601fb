"""Applies the reports of finished units to their jobs."""

from itertools import zip_longest

from nearcube.catalog.reports import FailureBatch
from nearcube.controller.assignments import ActiveUnit, BuildWork, ExportWork, FetchWork
from nearcube.controller.job_run import JobRun
from nearcube.controller.leader_state import ExportRun, LeaderState
from nearcube.spec.units import CellFailure, UnitReport

MAX_ATTEMPTS = 4
MAX_ERRORS = 30
_RETRIED_REASONS = ("worker_crashed", "out_of_space")
_TILES_LOST_MESSAGE = (
    f"The cell's tiles were evicted or damaged {MAX_ATTEMPTS} times before it could be built; "
    "the nodes need more disk space"
)


def apply_report(state: LeaderState, unit: ActiveUnit, report: UnitReport) -> FailureBatch:
    """Update the tile state and attempt counts of the unit's job. Return the cells that fail for good."""
    work, job_id = unit.assignment.work, unit.assignment.job_id
    if report.error:
        state.membership.record_outcome([], [unit.node])
    elif not isinstance(work, FetchWork):
        state.membership.record_outcome([unit.node], [])
    if isinstance(work, ExportWork):
        _apply_export(state.exports[job_id], report)
        return []
    run = state.runs[job_id]
    failures = (
        _count_errors(run, unit, work, report) if report.error and not state.membership.down_nodes else []
    )
    if isinstance(work, BuildWork):
        return _apply_build(run, unit, work, report) + failures
    return (_apply_fills(state, run, unit, work, report) if report.fills else []) + failures


def _count_errors(
    run: JobRun, unit: ActiveUnit, work: FetchWork | BuildWork, report: UnitReport
) -> FailureBatch:
    """Fail the cells whose build, or one of whose scenes, has had MAX_ERRORS errors that seemed transient."""
    subjects: dict[str, list[tuple[int, int]]] = {}  # Group indices with cell masks.
    if isinstance(work, BuildWork):
        for planned in run.groups[work.group_index].iterate_cells(work.cell_mask):
            if not unit.unfinished_ids.isdisjoint(planned.artifact_ids):
                subjects[planned.cell.id] = [(work.group_index, 1 << planned.cell.index)]
    else:
        for (scene_index, targets), result in zip_longest(work.fills.items(), report.fills):
            if result is None or None in result.covered_masks:
                subjects[run.plan.scenes[scene_index].key] = [
                    (item.group_index, item.cell_mask) for item in targets
                ]
    run.error_counts.update(subjects.keys())
    message = f"{MAX_ERRORS} attempts failed, the last on node {unit.node}: {report.error}"
    return [
        (group_index, CellFailure(planned.cell.index, "worker_crashed", message))
        for subject, masks in subjects.items()
        if run.error_counts[subject] >= MAX_ERRORS
        for group_index, cell_mask in masks
        for planned in run.groups[group_index].iterate_cells(cell_mask)
    ]


def _apply_export(export: ExportRun, report: UnitReport) -> None:
    export.error_count += bool(report.error)
    if report.error and export.error_count >= MAX_ERRORS:
        export.failure = CellFailure(0, "worker_crashed", report.error)
    for failure in report.failures:
        export.attempt_count += 1
        if failure.reason not in _RETRIED_REASONS or export.attempt_count >= MAX_ATTEMPTS:
            export.failure = failure


def _apply_build(run: JobRun, unit: ActiveUnit, work: BuildWork, report: UnitReport) -> FailureBatch:
    group = run.groups[work.group_index]
    if any(failure.reason == "out_of_space" for failure in report.failures):
        run.full_nodes.add(unit.node)
    if report.missing_tiles_mask:
        run.unplace_group(group)
    lost_tiles = [
        CellFailure(planned.cell.index, "out_of_space", _TILES_LOST_MESSAGE)
        for planned in group.iterate_cells(report.missing_tiles_mask)
    ]
    final_failures = []
    for failure in (*report.failures, *lost_tiles):
        group.attempt_counts[failure.cell_index] += 1
        # Every full node may cost a cell one attempt before the work reaches a node with space.
        attempt_limit = MAX_ATTEMPTS + len(run.full_nodes)
        if (
            failure.reason not in _RETRIED_REASONS
            or group.attempt_counts[failure.cell_index] >= attempt_limit
        ):
            final_failures.append((group.index, failure))
    return final_failures


def _apply_fills(
    state: LeaderState, run: JobRun, unit: ActiveUnit, work: FetchWork, report: UnitReport
) -> FailureBatch:
    failures: FailureBatch = []
    reached_nodes, unreached_nodes = set(), set()
    for (scene_index, targets), result in zip(work.fills.items(), report.fills, strict=True):
        if result.needs_archive:
            run.uncopyable_scenes.add(scene_index)
            continue
        run.totals["bytes_fetched"] += result.bytes_fetched
        run.full_nodes.update(result.full_nodes)
        for granule in result.failures:
            run.unavailable.setdefault(scene_index, {})[granule.granule_id] = granule
        for target, covered_mask in zip(targets, result.covered_masks, strict=True):
            group = run.groups[target.group_index]
            cell_indices = (planned.cell.index for planned in group.iterate_cells(target.cell_mask))
            if covered_mask is not None:
                reached_nodes.add(target.node)
                if group.tiles.node == target.node and state.membership.is_running(
                    target.node, target.boot_id
                ):
                    group.tiles.record_fill(target.position, target.cell_mask, covered_mask)
                if result.failures and run.is_prefetch:  # Otherwise the builder decides which cells fail.
                    cause = result.failures[0]
                    failures += [
                        (group.index, CellFailure(index, cause.reason, cause.message, result.failures))
                        for index in cell_indices
                    ]
            elif target.node not in result.full_nodes:
                unreached_nodes.add(target.node)
            elif run.full_nodes >= state.membership.schedulable_nodes.keys():
                message = "No node has disk space for the cell's tiles"
                failures += [(group.index, CellFailure(i, "out_of_space", message)) for i in cell_indices]
            elif group.tiles.node == target.node:
                run.unplace_group(group)
    # If the fetching node reached no peer at all, it may be the one that is cut off.
    reached_nodes.discard(unit.node)
    (unreached_nodes if unreached_nodes and not reached_nodes else reached_nodes).add(unit.node)
    state.membership.record_outcome(reached_nodes, unreached_nodes)
    return failures
