"""Turns the scenes that jobs lack into fetch units."""

import math
from collections import Counter, defaultdict
from collections.abc import Generator
from contextlib import closing
from itertools import islice

from nearcube.controller.assignments import AssignedTarget, Assignment, FetchWork
from nearcube.controller.job_run import JobRun
from nearcube.controller.leader_state import LeaderState
from nearcube.spec.encoding import digest_bytes

_SCENES_PER_UNIT = 4
# Scenes of one job queued on a fetching node, for each connection or worker, whichever are more.
_QUEUE_DEPTH = 6
_SLOW_QUEUE_DEPTH = 3  # For each connection.
# Ingest takes about a quarter of a core for each 20 MB/s connection, so a node can serve several.
# A scene uses one node's connections only, so with fewer for each node, some idle at the end of a fill.
_CONNECTIONS_PER_NODE = 4
# With shorter requests a node's CPU, not the archive, is the limit, so connections are spread over all nodes.
_FAST_REQUEST_SECONDS = 0.05
# A fill stops this many buildable cells a worker ahead, so that it never evicts its own unused tiles.
_MAX_BACKLOG_PER_WORKER = 200

_Fill = tuple[int, list[AssignedTarget]]


def dispatch_fills(state: LeaderState, run: JobRun) -> None:
    """Top up the queues of the nodes that fill scenes for `run`."""
    if not any(run.fill_queues):
        return
    nodes = state.membership.schedulable_nodes
    worker_count = sum(node.worker_count for node in nodes.values())
    if not nodes or run.counts["queued"] > _MAX_BACKLOG_PER_WORKER * worker_count:
        return
    _bypass_unavailable_archive(state, run)
    archive_counts: Counter[str] = Counter()
    local_counts: Counter[str] = Counter()
    for unit, work in state.units.fetches.items():
        if unit.assignment.job_id == run.job_id:
            (archive_counts if work.connection_count else local_counts)[unit.node] += len(work.fills)
    with closing(_take_fills(state, run, is_local=False)) as fills:
        _dispatch_archive_fills(state, run, fills, archive_counts)
    capacity = _QUEUE_DEPTH * worker_count - local_counts.total()
    if capacity >= _QUEUE_DEPTH * worker_count // 2:
        with closing(_take_fills(state, run, is_local=True)) as fills:
            _dispatch_local_fills(state, run, list(islice(fills, capacity)), local_counts)


def allocate_connections(
    max_connections: int, held: dict[str, int], worker_counts: dict[str, int], is_archive_fast: bool = False
) -> dict[str, int]:
    """Divide `max_connections` among the nodes of `worker_counts`, in its order.

    A node keeps its entry of `held` while it has fetch units, so the sum never exceeds the cap. Its
    new units may get a smaller share, which frees the rest once its older units end.
    """
    free_count = max_connections - sum(held.values())
    if free_count < 0:
        return {}  # The cap was lowered: let the assigned units end first.
    even_share = math.ceil(max_connections / len(worker_counts))
    share = even_share if is_archive_fast else max(even_share, _CONNECTIONS_PER_NODE)
    allocation, unclaimed_count = {}, max_connections
    for name in worker_counts:
        if unclaimed_count <= 0:
            break  # Any later node gets no more units, and its connections pass to the earlier nodes.
        held_count = held.get(name, 0)
        target_count = max(min(share, unclaimed_count), 0 if is_archive_fast else held_count)
        unclaimed_count -= target_count
        if count := min(target_count, held_count + free_count):
            allocation[name] = count
            free_count -= max(0, count - held_count)
    return allocation


def _is_held(state: LeaderState, run: JobRun, scene_index: int) -> bool:
    """Return whether a node may have tiles of a scene, so that its fill may only have to copy."""
    key = run.plan.scenes[scene_index].key
    return any(key in state.held_scenes[name] for name in state.membership.up_nodes)


def _bypass_unavailable_archive(state: LeaderState, run: JobRun) -> None:
    """During an outage, try each held scene without connections, unless it has needed the archive."""
    archive = state.view.archives.get(run.plan.source)
    if archive is None or archive.state != "outage":
        run.uncopyable_scenes.clear()
    elif untried := set(run.fill_queues[False]) - run.uncopyable_scenes:
        held = {index for index in untried if _is_held(state, run, index)}
        run.uncopyable_scenes |= untried - held
        run.queue_as_local(held)


def _dispatch_archive_fills(
    state: LeaderState, run: JobRun, fills: Generator[_Fill, None, None], scene_counts: Counter[str]
) -> None:
    source = state.view.sources.get(run.plan.source)
    if source is None or source.name in state.paused_sources or not run.fill_queues[False]:
        return
    nodes = state.membership.schedulable_nodes
    held: dict[str, int] = {}
    for unit, work in state.units.fetches.items():
        if work.source == source.name and work.connection_count:
            held[unit.node] = max(work.connection_count, held.get(unit.node, 0))
    archive = state.view.archives.get(source.name)
    is_archive_fast = archive is not None and (archive.request_seconds or math.inf) < _FAST_REQUEST_SECONDS
    # A stable order keeps a source's open connections and learned limits on the same nodes.
    names = sorted(nodes, key=lambda name: digest_bytes(f"{source.name}/{name}".encode()))
    allocation = allocate_connections(
        source.max_connections, held, {name: nodes[name].worker_count for name in names}, is_archive_fast
    )
    # A scene takes a slow archive many seconds. Small units and short queues then keep the nodes level, and
    # limit the wait of a small job for a scene that a bulk job has claimed.
    unit_size = _SCENES_PER_UNIT if is_archive_fast else 1
    depths = {
        name: unit_size
        + (
            _QUEUE_DEPTH * max(count, nodes[name].worker_count)
            if is_archive_fast
            else _SLOW_QUEUE_DEPTH * count
        )
        for name, count in allocation.items()
        if not state.membership.is_backing_off(name)
    }
    while depths:
        name = min(depths, key=lambda name: scene_counts[name] / depths[name])
        if scene_counts[name] >= depths[name] or not (batch := dict(islice(fills, unit_size))):
            return
        scene_counts[name] += len(batch)
        # A unit reports when its last scene ends, so a copy must not share one with a scene that may wait.
        for index in [index for index in batch if _is_held(state, run, index)]:
            _create_fetch_unit(state, run, name, allocation[name], {index: batch.pop(index)})
        if batch:
            _create_fetch_unit(state, run, name, allocation[name], batch)


def _dispatch_local_fills(
    state: LeaderState, run: JobRun, fills: list[_Fill], scene_counts: Counter[str]
) -> None:
    nodes = state.membership.schedulable_nodes
    batches: defaultdict[str, list[_Fill]] = defaultdict(list)
    for fill in fills:
        item = state.view.objects.get_object(run.plan.scenes[fill[0]].import_id or "")
        names = item.record.nodes if item else [target.node for target in fill[1]]
        holders = [name for name in names if name in nodes]
        name = min(holders or nodes, key=lambda name: scene_counts[name] / nodes[name].worker_count)
        scene_counts[name] += 1
        batches[name].append(fill)
    for name, batch in batches.items():
        for start in range(0, len(batch), _SCENES_PER_UNIT):
            _create_fetch_unit(state, run, name, 0, dict(batch[start : start + _SCENES_PER_UNIT]))


def _take_fills(state: LeaderState, run: JobRun, is_local: bool) -> Generator[_Fill, None, None]:
    """Yield the next scenes to fill. Closing the generator requeues those that another unit is filling."""
    postponed = []
    taken_keys = set()  # An item with imported crops has two scenes of one key.
    nodes = state.membership.up_nodes
    try:
        while run.fill_queues[is_local]:
            scene_index = run.pop_scene(is_local)
            key = run.plan.scenes[scene_index].key
            if key in state.units.by_claim or key in taken_keys:
                postponed.append(scene_index)
                continue
            targets = [
                AssignedTarget(group.index, position, cell_mask, name, nodes[name].boot_id)
                for group, position, cell_mask in run.find_fill_targets(scene_index)
                if (name := group.tiles.node) in nodes
            ]
            if targets:
                taken_keys.add(key)
                yield scene_index, targets
    finally:
        run.queue_scenes(postponed)


def _create_fetch_unit(
    state: LeaderState, run: JobRun, name: str, connection_count: int, fills: dict[int, list[AssignedTarget]]
) -> None:
    scene_keys = tuple(run.plan.scenes[index].key for index in fills)
    boot_id = state.membership.up_nodes[name].boot_id
    work = FetchWork(run.plan.source, connection_count, fills)
    assignment = Assignment(run.job_id, run.user, boot_id, scene_keys, work)
    state.units.create_unit(name, assignment, state.membership.clock)
