"""Summarizes what a request would reuse, fetch and write."""

import asyncio
import math
from collections import Counter

import numpy as np
import shapely

from nearcube.controller.job_run import GroupRun, JobRun
from nearcube.controller.leader_state import LeaderState
from nearcube.controller.lineage import MODEL_FIELDS, compare_lineages, get_cell_key
from nearcube.controller.placement import place_groups, take_inventory
from nearcube.spec.grid import compute_footprints
from nearcube.spec.results import PlanSummary
from nearcube.spec.scenes import IMPORT_SCHEME, compute_solar_day, unpack_scene

# Typical values for Sentinel-2. They feed estimates only.
_SOURCE_BLOCK_PIXELS = 1024
_FULL_RESOLUTION_SHARE = 0.75  # Of a COG; the rest is overviews.
_SOURCE_BYTES_PER_PIXEL = 0.9  # For each output pixel and band, averaged over the band resolutions.
_CUBE_BYTES_PER_PIXEL = 0.8
_CONNECTION_BYTES_PER_SECOND = 20e6  # Until a fetch has measured it.
_WORKER_PIXELS_PER_SECOND = 400e6


async def summarize_plan(state: LeaderState, run: JobRun) -> PlanSummary:
    """Return the summary of `run`, which is not scheduled."""
    await state.refresh_run(run)
    if groups := sorted(run.unplaced_groups, key=lambda group: group.index):
        place_groups(state, run, groups, await take_inventory(state, run, groups))
    stale: dict[str, list[str]] = {}
    for group in run.groups:
        stale |= _explain_stale_cells(state, run, group)
        await asyncio.sleep(0)
    granule_count, fetch_bytes = await asyncio.to_thread(_estimate_fetch, run)
    input_pixels, output_pixels = await asyncio.to_thread(_count_pixels, run)
    archive = state.view.archives.get(run.plan.source)
    speed = (archive and archive.bytes_per_second) or _CONNECTION_BYTES_PER_SECOND
    worker_count = sum(node.worker_count for node in state.membership.schedulable_nodes.values())
    fetch_seconds = fetch_bytes / speed / state.view.sources[run.plan.source].max_connections
    build_seconds = input_pixels / _WORKER_PIXELS_PER_SECOND / max(worker_count, 1)
    template, counts = run.plan.template, run.counts
    buildable_count = run.cell_count - run.failure_counts.total()
    granules_per_scene = len(template.recipe.source_bands) + (template.recipe.read_rule.mask is not None)
    return PlanSummary(
        cells={
            "total": run.cell_count,
            "reused": counts["done"],
            "to_build": buildable_count - counts["done"],
            "no_imagery": run.failure_counts.total(),
        },
        cubes={"reused": counts["cube_reused"], "to_build": buildable_count - counts["cube_reused"]},
        predictions={
            "reused": counts["prediction_reused"],
            "to_build": buildable_count - counts["prediction_reused"] if template.model else 0,
        },
        scenes=len(run.plan.scenes),
        granules={"total": len(run.plan.scenes) * granules_per_scene, "to_fetch": granule_count},
        bytes_to_fetch=round(fetch_bytes),
        bytes_to_write=round(output_pixels * _CUBE_BYTES_PER_PIXEL * state.replica_count),
        expected_seconds=round(max(fetch_seconds, build_seconds), 1),
        stale=stale,
    )


def _explain_stale_cells(state: LeaderState, run: JobRun, group: GroupRun) -> dict[str, list[str]]:
    """Return, for each cell to build, the fields that differ from its most similar saved artifact."""
    lineages = {planned.cell: run.get_lineage(planned) for planned in group.iterate_cells(~group.done_mask)}
    artifacts = state.view.objects.find_by_cells(lineages.values())
    stale = {}
    for cell, lineage in lineages.items():
        fields: list[str] = []
        for kind in ("cube", "prediction") if run.plan.template.model else ("cube",):
            differences = [
                [
                    name
                    for name in compare_lineages(lineage, item.record.lineage)
                    if (name in MODEL_FIELDS) == (kind == "prediction")
                ]
                for item in artifacts.get(get_cell_key(lineage), ())
                if item.record.kind == kind
            ]
            fields += sorted(differences, key=len)[0] if differences else []
        if fields:
            stale[cell.id] = fields
    return stale


def _estimate_fetch(run: JobRun) -> tuple[int, float]:
    """Return the number of granules to fetch, and their bytes before masks rule out any block."""
    cell_counts: Counter[int] = Counter()
    group_counts: Counter[int] = Counter()
    for group in run.groups:
        counts = np.bitwise_count(group.tiles.get_missing_masks() & np.uint64(group.unbuilt_mask))
        indices = group.tiles.scene_indices[counts != 0].tolist()
        cell_counts.update(dict(zip(indices, counts[counts != 0].tolist(), strict=True)))
        group_counts.update(indices)
    cell = run.plan.groups[0].cells[0].cell
    cell_area, cell_pixels = compute_footprints([cell])[0].area, cell.geobox.width * cell.geobox.height
    margin = _SOURCE_BLOCK_PIXELS / math.sqrt(cell_pixels)  # In cells.
    granule_count, byte_count = 0, 0.0
    for index, cell_count in cell_counts.items():
        scene = run.plan.scenes[index]
        scene_cells = max(shapely.from_wkb(scene.footprint).area / cell_area, 1.0)
        fetched_cells = max((math.sqrt(cell_count) + margin) ** 2, group_counts[index] * (1 + margin) ** 2)
        share = min(1.0, fetched_cells / scene_cells) * _FULL_RESOLUTION_SHARE
        for granule in {item.id: item for item in unpack_scene(scene.packed).granules}.values():
            if granule.href and not granule.href.startswith(IMPORT_SCHEME):
                granule_count += 1
                byte_count += share * (granule.size or scene_cells * cell_pixels * _SOURCE_BYTES_PER_PIXEL)
    return granule_count, byte_count


def _count_pixels(run: JobRun) -> tuple[int, int]:
    """Return the number of pixels that the unbuilt cubes read and write."""
    recipe = run.plan.template.recipe
    input_count = output_count = period_count = 0
    if composite := recipe.composite:
        days = (recipe.end - recipe.start).days + 1
        period_days = {"all": days, "month": 31}.get(composite.period) or int(composite.period[:-1])
        period_count = math.ceil(days / period_days)
    for group in run.groups:
        day_count = len(np.unique(compute_solar_day(group.tiles.times, group.plan.cells[0].cell.longitude)))
        step_count = period_count or day_count
        for planned in group.iterate_cells(group.unbuilt_mask):
            pixel_count = planned.cell.geobox.width * planned.cell.geobox.height
            input_count += pixel_count * day_count * len(recipe.source_bands)
            output_count += pixel_count * step_count * len(recipe.bands)
    return input_count, output_count
