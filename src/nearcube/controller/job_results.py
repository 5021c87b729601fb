"""Status, cell results and fetch plans of jobs."""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from urllib.parse import urldefrag

import msgspec
import shapely

from nearcube.controller.job_run import GroupRun, JobRun
from nearcube.controller.leader_state import LeaderState
from nearcube.controller.plan import Plan, PlanCell, VersionedRecord
from nearcube.spec.grid import compute_footprints
from nearcube.spec.records import JobRecord
from nearcube.spec.results import (
    FINAL_JOB_STATES,
    ArtifactCounts,
    CellCounts,
    CellResult,
    CellState,
    FetchPlan,
    JobStatus,
    MissingGranule,
    MissingSearch,
    Progress,
)
from nearcube.spec.scenes import unpack_scene
from nearcube.spec.units import GranuleFailure


class JobResults(VersionedRecord, frozen=True):
    """The cells of a job; stored as a metadata object when the job is final."""

    cells: list[CellResult]
    fetch_plan: FetchPlan = FetchPlan()
    next_generations: dict[str, int] = {}  # What `retry` sets for the granules that changed at the source.


def get_job_status(state: LeaderState, job: JobRecord) -> JobStatus:
    """Return the stored status of a final job, or the current status of a live one."""
    run = state.runs.get(job.status.job_id)
    if job.status.state in FINAL_JOB_STATES:
        return job.status
    if run is None:
        is_exporting = job.status.job_id in state.exports
        return msgspec.structs.replace(job.status, state="running") if is_exporting else job.status
    counts, failed_count = run.counts, run.failure_counts.total()
    filling_count = sum(
        len(work.fills) for unit, work in state.units.fetches.items() if unit.assignment.job_id == run.job_id
    )
    archive = state.view.archives.get(run.plan.source)
    progress = Progress(
        cells_waiting=counts["waiting"],
        cells_running=counts["running"],
        scenes_pending=sum(map(len, run.fill_queues)) + filling_count if counts["waiting"] else 0,
        archive_state=archive.state if archive and filling_count else "ok",
        **run.totals,
    )
    pending_count = run.cell_count - counts["done"] - failed_count
    return msgspec.structs.replace(
        job.status,
        cells=CellCounts(run.cell_count, counts["done"], failed_count, pending_count),
        cubes=ArtifactCounts(counts["cube_built"], counts["cube_reused"]),
        predictions=ArtifactCounts(counts["prediction_built"], counts["prediction_reused"]),
        progress=progress,
        failures=dict(run.failure_counts),
    )


def iterate_cell_states(run: JobRun) -> Iterator[tuple[GroupRun, PlanCell, CellState]]:
    """Yield every cell of `run` with its state, in plan order."""
    for group in run.groups:
        for planned in group.plan.cells:
            index = planned.cell.index
            if index in group.failures:
                yield group, planned, "failed"
            elif group.done_mask >> index & 1:
                yield group, planned, "done"
            elif group.running_mask >> index & 1:
                yield group, planned, "running"
            else:
                yield group, planned, "waiting" if group.waiting_mask >> index & 1 else "queued"


async def collect_results(run: JobRun) -> JobResults:
    """Return the results of `run` as they are at the start of the call."""
    cells, granules_by_cell = [], {}
    for group, planned, state in iterate_cell_states(run):
        cell, failure = planned.cell, group.failures.get(planned.cell.index)
        reason, message = (failure.reason, failure.message) if failure else (None, None)
        has_stamps = not run.is_prefetch and reason != "no_imagery"
        cube_id, prediction_id = (planned.cube_id, planned.prediction_id) if has_stamps else (None, None)
        cells.append(CellResult(cell.id, state, reason, message, cube_id, prediction_id, cell.geobox))
        if failure and failure.granules:
            granules_by_cell[cell.id] = failure.granules
    searches = list(_list_searches(run))
    # Millions of (cell, granule) pairs would stall the event loop for longer than the leader timeout.
    granules, next_generations = await asyncio.to_thread(_list_missing_granules, run.plan, granules_by_cell)
    return JobResults(cells, FetchPlan(granules, searches), next_generations)


def _list_missing_granules(
    plan: Plan, granules_by_cell: dict[str, tuple[GranuleFailure, ...]]
) -> tuple[list[MissingGranule], dict[str, int]]:
    """Return the fetch plan's granules, and `JobResults.next_generations`."""
    cell_ids_by_granule: defaultdict[str, list[str]] = defaultdict(list)
    granule_failures: dict[str, GranuleFailure] = {}
    for cell_id, granules in granules_by_cell.items():
        for granule_id, granule in {item.granule_id: item for item in granules}.items():
            granule_failures[granule_id] = granule
            cell_ids_by_granule[granule_id].append(cell_id)
    missing_granules, next_generations = [], {}
    scene_keys = {failure.scene_key for failure in granule_failures.values()}
    for scene in (unpack_scene(item.packed) for item in plan.scenes if item.key in scene_keys):
        for item in scene.granules:
            if cause := granule_failures.pop(item.id, None):
                cell_ids = cell_ids_by_granule[item.id]
                missing_granules.append(
                    MissingGranule(
                        scene.item_id, item.asset, urldefrag(item.href).url, cause.reason, cell_ids
                    )
                )
                if cause.reason == "source_changed":
                    name = f"{scene.key}/{item.asset}"
                    next_generations[f"{plan.source}/{name}"] = plan.generations.get(name, 0) + 1
    return missing_granules, next_generations


def count_failures(cells: list[CellResult]) -> dict[str, int]:
    """Return the number of failed cells by reason."""
    return dict(Counter(cell.reason for cell in cells if cell.reason).items())


def _list_searches(run: JobRun) -> Iterator[MissingSearch]:
    """Yield one search for each group that has cells without a scene."""
    recipe = run.plan.template.recipe
    dates = {"start": recipe.start.isoformat(), "end": recipe.end.isoformat()}
    for group in run.groups:
        cell_mask = sum(
            1 << index for index, failure in group.failures.items() if failure.reason == "no_imagery"
        )
        if cell_mask:
            cells = [planned.cell for planned in group.iterate_cells(cell_mask)]
            longitudes, latitudes = shapely.get_coordinates(compute_footprints(cells)).T.tolist()
            # Measured from a cell, so that a box across the antimeridian has west > east, as in STAC.
            longitudes.sort(key=lambda longitude: math.remainder(longitude - cells[0].longitude, 360))
            bbox = (longitudes[0], min(latitudes), longitudes[-1], max(latitudes))
            yield MissingSearch(bbox, dates, list(recipe.source_bands), [cell.id for cell in cells])
