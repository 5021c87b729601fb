"""Derives the payload of a unit from its assignment and its job's plan."""

import numpy as np
from msgspec.structs import replace

from nearcube.controller.assignments import ActiveUnit, BuildWork, FetchWork
from nearcube.controller.job_run import JobRun
from nearcube.controller.leader_state import LeaderState
from nearcube.controller.lineage import MODEL_FIELDS, compare_lineages, get_cell_key
from nearcube.controller.object_index import IndexedObject
from nearcube.controller.plan import order_cell_scenes
from nearcube.spec.results import ObjectLocation
from nearcube.spec.units import BuildCell, BuildUnit, FetchUnit, FillTarget, SceneFill, Unit

# A cube whose stamp differs only in these fields may have time steps in common.
_UPDATE_FIELDS = MODEL_FIELDS | {"scenes", "dates.start", "dates.end"}


def create_payload(state: LeaderState, unit: ActiveUnit) -> Unit | None:
    """Return the payload of `unit`, or None while its job is not loaded."""
    work, job_id = unit.assignment.work, unit.assignment.job_id
    run = state.runs.get(job_id)
    if isinstance(work, FetchWork):
        return _create_fetch_unit(state, run, work) if run else None
    replaceable = {
        item.id: item.revision
        for item in state.view.objects.get_objects(unit.assignment.claims).values()
        if state.membership.is_object_lost(item)
    }
    if isinstance(work, BuildWork):
        return _create_build_unit(state, run, work, replaceable) if run else None
    export = state.exports.get(job_id)
    if export is None:
        return None
    # Repair may have moved the artifacts since an earlier attempt.
    items = state.view.objects.get_objects(export.unit.manifest.objects).values()
    manifest = replace(
        export.unit.manifest, objects={item.id: state.membership.locate_object(item) for item in items}
    )
    return replace(export.unit, manifest=manifest, replaceable=replaceable)


def _create_fetch_unit(state: LeaderState, run: JobRun, work: FetchWork) -> FetchUnit:
    fills = []
    for scene_index, assigned_targets in work.fills.items():
        scene = run.plan.scenes[scene_index]
        targets = tuple(
            FillTarget(run.groups[target.group_index].create_cell_group(target.cell_mask), target.node)
            for target in assigned_targets
        )
        holders = tuple(name for name in state.membership.up_nodes if scene.key in state.held_scenes[name])
        fills.append(SceneFill(scene.packed, targets, holders))
    read_rule = run.plan.template.recipe.read_rule
    return FetchUnit(run.job_id, run.user, work.source, work.connection_count, read_rule, tuple(fills))


def _create_build_unit(
    state: LeaderState, run: JobRun, work: BuildWork, replaceable: dict[str, int]
) -> BuildUnit:
    group, template = run.groups[work.group_index], run.plan.template
    tiles = group.tiles
    is_read = tiles.cell_masks & np.uint64(work.cell_mask) != 0
    scene_indices = tiles.scene_indices[is_read].tolist()
    cell_masks, times = tiles.cell_masks[is_read], tiles.times[is_read]
    planned_cells = list(group.iterate_cells(work.cell_mask))
    lineages = [run.get_lineage(planned) for planned in planned_cells]
    saved = state.view.objects.get_objects(planned.cube_id for planned in planned_cells)
    relatives = state.view.objects.find_by_cells(lineages)
    cells = []
    for planned, lineage in zip(planned_cells, lineages, strict=True):
        cube = None if planned.cube_id in replaceable else saved.get(planned.cube_id)
        needs_prediction = planned.prediction_id in work.final_ids
        cells.append(
            BuildCell(
                cell=planned.cell,
                scene_indices=tuple(order_cell_scenes(planned.cell, cell_masks, times)[0].tolist()),
                cube_stamp=template.create_cube_stamp(planned.cell, planned.scenes_digest),
                prediction_stamp=template.create_prediction_stamp(planned.cube_id)
                if needs_prediction
                else None,
                lineage=lineage,
                saved_cube=state.membership.locate_object(cube) if cube else None,
                base_cube=_choose_base_cube(state, lineage, relatives.get(get_cell_key(lineage), [])),
            )
        )
    return BuildUnit(
        job_id=run.job_id,
        user=run.user,
        request=run.request,
        group_key=group.plan.key,
        recipe=template.recipe,
        scenes=tuple(run.plan.scenes[index].packed for index in scene_indices),
        cells=tuple(cells),
        tile_node=work.tile_node,
        unavailable=tuple(
            failure for index in scene_indices for failure in run.unavailable.get(index, {}).values()
        ),
        bundle=state.nodes.locate_object(template.model.bundle) if template.model else None,
        model_limits=run.plan.model_limits,
        replaceable=replaceable,
    )


def _choose_base_cube(
    state: LeaderState, lineage: str, artifacts: list[IndexedObject]
) -> ObjectLocation | None:
    """Return the latest cube that may share time steps, preferring one with the same start date."""
    candidates = []
    for item in artifacts:
        if item.record.kind == "cube" and not state.membership.up_nodes.keys().isdisjoint(item.record.nodes):
            differences = compare_lineages(lineage, item.record.lineage)
            if _UPDATE_FIELDS.issuperset(differences):
                candidates.append(("dates.start" not in differences, item.revision, item.id, item))
    return state.membership.locate_object(max(candidates)[-1]) if candidates else None
