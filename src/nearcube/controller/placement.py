"""Finds the tiles that nodes hold, in two bulk calls to each, and places cell groups on nodes."""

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
    """Ask every node what it holds of `groups`, and add the holders of their scenes to `state`."""
    scenes = run.plan.scenes
    by_key = {group.plan.key: group for group in groups}
    scene_indices = np.unique(np.concatenate([group.tiles.scene_indices for group in groups])).tolist()
    timeout = _BASE_TIMEOUT + len(scene_indices) / _SCENES_PER_SECOND
    query = Holdings(list(by_key), [scenes[index].key for index in scene_indices])
    holdings = await state.nodes.call_nodes(
        "/internal/tiles/holdings", dict.fromkeys(state.membership.up_nodes, query), Holdings, timeout
    )
    queries = {}
    for name, held in holdings.items():
        state.held_scenes[name].update(held.scene_keys)
        if held.group_keys:
            indices = {key: by_key[key].tiles.scene_indices.tolist() for key in held.group_keys}
            packed = {index: scenes[index].packed for index in set().union(*indices.values())}
            queries[name] = CoverageQuery(run.plan.template.recipe.read_rule, packed, indices)
    replies = await state.nodes.call_nodes("/internal/tiles/coverage", queries, dict[str, Coverage], timeout)
    inventory: Inventory = defaultdict(dict)
    for name, coverages in replies.items():
        for key, coverage in coverages.items():
            inventory[key][name] = coverage
    return inventory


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
