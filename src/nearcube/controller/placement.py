"""Finds the tiles that nodes hold, in bulk calls, and places cell groups on nodes."""

from collections import Counter, defaultdict
from collections.abc import Sequence

import numpy as np

from nearcube.controller.job_run import GroupRun, JobRun
from nearcube.controller.leader_state import LeaderState
from nearcube.spec.node_calls import Coverage, CoverageQuery, Holdings

Inventory = dict[str, dict[str, Coverage]]  # By group key and node name.

_BASE_TIMEOUT = 10.0
_SCENES_PER_SECOND = 1000


async def take_inventory(state: LeaderState, run: JobRun, groups: Sequence[GroupRun]) -> Inventory:
    """Return what the nodes hold of `groups`, and add the holders of the scenes to fill to `state`.

    Every node is asked only about groups that their known holders cannot build, so a resident job neither
    waits for an unrelated slow node nor costs more on a larger cluster.
    """
    inventory: Inventory = defaultdict(dict)
    await _read_coverage(state, run, groups, inventory)
    nodes = state.get_eligible_nodes(run)
    incomplete = [
        group
        for group in groups
        if all(
            name not in nodes or group.unbuilt_mask & ~group.tiles.find_complete_cells(coverage)
            for name, coverage in inventory[group.plan.key].items()
        )
    ]
    if incomplete:
        await _find_holders(state, run, incomplete)
        await _read_coverage(state, run, incomplete, inventory)
    return inventory


def _compute_timeout(run: JobRun) -> float:
    return _BASE_TIMEOUT + len(run.plan.scenes) / _SCENES_PER_SECOND


async def _find_holders(state: LeaderState, run: JobRun, groups: Sequence[GroupRun]) -> None:
    scene_indices = np.unique(np.concatenate([group.tiles.scene_indices for group in groups])).tolist()
    query = Holdings([group.plan.key for group in groups], [run.plan.scenes[i].key for i in scene_indices])
    queries = dict.fromkeys(state.membership.up_nodes, query)
    holdings = await state.nodes.call_nodes(
        "/internal/tiles/holdings", queries, Holdings, _compute_timeout(run)
    )
    for name, held in holdings.items():
        state.held_scenes[name].update(held.scene_keys)
        for key in held.group_keys:
            state.group_holders[key].add(name)


async def _read_coverage(
    state: LeaderState, run: JobRun, groups: Sequence[GroupRun], inventory: Inventory
) -> None:
    """Add the coverage of `groups` on those of their known holders that `inventory` lacks."""
    read_rule = run.plan.template.recipe.read_rule
    queries: defaultdict[str, CoverageQuery] = defaultdict(lambda: CoverageQuery(read_rule, {}, {}))
    for group in groups:
        key, indices = group.plan.key, group.tiles.scene_indices.tolist()
        for name in state.group_holders[key] - inventory[key].keys():
            if name in state.membership.up_nodes:
                queries[name].groups[key] = indices
                queries[name].scenes.update((index, run.plan.scenes[index].packed) for index in indices)
    path, timeout = "/internal/tiles/coverage", _compute_timeout(run)
    for name, coverages in (
        await state.nodes.call_nodes(path, queries, dict[str, Coverage], timeout)
    ).items():
        for key, coverage in coverages.items():
            inventory[key][name] = coverage


def place_groups(state: LeaderState, run: JobRun, groups: Sequence[GroupRun], inventory: Inventory) -> None:
    """Place each group where most of its inputs are, or else on the least loaded node."""
    nodes = state.get_eligible_nodes(run)
    if not nodes:
        run.unplaced_groups.update(groups)
        return
    loads: Counter[str] = Counter()  # Unbuilt cells by node, over all jobs.
    shared_nodes: dict[str, str] = {}  # By group key: where another job is filling the group.
    moved = set(groups)
    for other_run in state.runs.values():
        for group in other_run.groups:
            if group.unbuilt_mask and group.tiles.node in nodes and group not in moved:
                loads[group.tiles.node] += group.unbuilt_mask.bit_count()
                if group.waiting_mask:
                    shared_nodes[group.plan.key] = group.tiles.node

    def rank_node(name: str) -> tuple[float, int]:
        heartbeat = state.view.heartbeats.get(name)
        return loads[name] / nodes[name].worker_count, heartbeat.tile_bytes if heartbeat else 0

    candidates: dict[GroupRun, list[str]] = {}
    for group in groups:
        group.replica_input_counts = counts = {
            name: group.tiles.count_inputs(group.unbuilt_mask, coverage)
            for name, coverage in inventory[group.plan.key].items()
            if name in nodes
        }
        best_count = max(counts.values(), default=0)
        if group.plan.key in shared_nodes and not best_count:
            candidates[group] = [shared_nodes[group.plan.key]]
        else:
            candidates[group] = [name for name, count in counts.items() if count == best_count]
    # Constrained groups first, then the largest: the greedy order that balances best.
    for group in sorted(groups, key=lambda item: (not candidates[item], -item.unbuilt_mask.bit_count())):
        name = min(candidates[group] or nodes, key=rank_node)
        loads[name] += group.unbuilt_mask.bit_count()
        state.group_holders[group.plan.key].add(name)
        group.tiles.assign_node(name, inventory[group.plan.key].get(name))
        group.tile_replicas = {
            other: cell_mask
            for other, coverage in inventory[group.plan.key].items()
            if other != name and (cell_mask := group.tiles.find_complete_cells(coverage))
        }
        run.dirty_groups.add(group)
    run.unplaced_groups -= moved
    source = state.view.sources.get(run.plan.source)
    if run.job_id in state.runs and source and not source.single_copy:  # A dry run is not in `runs`.
        for group in groups:
            if all(group.unbuilt_mask & ~cell_mask for cell_mask in group.tile_replicas.values()):
                state.uncopied_groups[group] = run.job_id
