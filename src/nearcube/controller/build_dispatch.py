"""Chooses the node of each buildable cell, so that a job's nodes finish together (journal/scheduling.md).

A cell is queued under its home, a node that holds its inputs. It runs elsewhere if that finishes it sooner:
preferably on a replica, which holds the inputs too, or else on a node that copies them first.
"""

import heapq
import math
from functools import cached_property
from itertools import islice

from nearcube.controller.assignments import ActiveUnit, BuildWork
from nearcube.controller.build_units import create_build_unit
from nearcube.controller.job_run import GroupRun, JobRun
from nearcube.controller.leader_state import LeaderState
from nearcube.controller.node_loads import NodeLoads

_MIN_QUEUE_SECONDS = 1.0  # Covers a commit and the next assignment.
_MAX_QUEUE_SECONDS = 6.0  # Outlasts a controller failover.
_INITIAL_QUEUE_DEPTH = 3  # Cells of one job for each worker, until the speed of the node is known.
_MAX_QUEUE_DEPTH = 64
_MIN_UNIT_CELLS = 8
_REPLICA_MARGIN = 1.1  # A replica takes cells if their home would finish this many times later.
_REORDERED_GROUPS = 4  # A node builds its last groups in the order that leaves its replicas most to take.
# Sending a cell's tiles costs its home more than building its cube, so a cell is copied only if a model or
# other users make it take this many times as long as the copy.
_COPY_MARGIN = 1.5
_COPY_LATENCY = 0.3
_CONTENTION_MARGIN = 2.0  # A busy node copies cells only from one with this many more competing users.
_STRAGGLER_RATIO = 3.0


class BuildDispatcher:
    """Dispatches the cells of one job, in one scheduler pass."""

    def __init__(self, state: LeaderState, run: JobRun) -> None:
        self._state = state
        self._run = run
        self._loads = NodeLoads(state, run)
        self._copy_seconds = run.costs.estimate_copy_seconds(state.copy_bytes_per_second)

    def dispatch_cells(self) -> None:
        """Top up the queues of the nodes that hold inputs, and then of those that should copy them."""
        run, loads = self._run, self._loads
        limits = {}
        for name in filter(loads.is_available, run.queues.keys() | run.replica_queues.keys()):
            limit = self._compute_limit(name)
            # Waiting until a third of the queue is free makes fewer, larger units.
            if loads.count_assigned(name) <= limit - math.ceil((limit - loads.get_worker_count(name)) / 3):
                limits[name] = limit
        names = sorted(limits, key=lambda name: (loads.estimate_finish(name), name))
        for name in names:
            while (count := limits[name] - loads.count_assigned(name)) > 0:
                if not (self._assign_replica_cells(name, count) or self._assign_home_cells(name, count)):
                    break
        self._assign_copies()

    def find_stragglers(self) -> list[tuple[ActiveUnit, str]]:
        """Return units of very slow nodes, each with an idle node that should build its cells instead."""
        run, loads, costs = self._run, self._loads, self._run.costs
        moves: dict[str, ActiveUnit] = {}
        for name in self._state.units.job_nodes.get(run.job_id, ()):
            if run.queued_counts[name] or costs.get_cell_seconds(name) < 2 * costs.mean_seconds:
                continue
            for unit in reversed(self._state.units.by_node[name].values()):
                # A cell moves only once: it may be the cell that is slow, not the node.
                if unit.assignment.job_id == run.job_id and unit.unfinished_ids - run.revoked_ids:
                    targets = [item for item in self._list_targets(unit) if item not in moves]
                    if targets:
                        moves[min(targets, key=loads.get_cell_seconds)] = unit
        return [(unit, target) for target, unit in moves.items()]

    def reassign_unit(self, unit: ActiveUnit, name: str) -> None:
        """Assign the cells of the released straggler `unit`, which are queued again, to node `name`."""
        group, cell_mask = self._get_unfinished_cells(unit)
        self._run.revoked_ids |= unit.unfinished_ids
        for home, queued_mask in list(group.queued_masks.items()):
            if moved_mask := queued_mask & cell_mask:
                tile_node = self._choose_source(group, moved_mask, home, name)
                create_build_unit(self._state, self._run, group, moved_mask, name, tile_node)

    @cached_property
    def _remaining_seconds(self) -> float:
        """The time in which the nodes that hold inputs would finish the job's buildable cells together."""
        run = self._run
        names = (
            run.queues.keys() | run.replica_queues.keys() | self._state.units.job_nodes.get(run.job_id, set())
        )
        cell_count = run.counts["queued"] + run.counts["running"]
        return cell_count * run.costs.mean_seconds / sum(map(self._loads.get_worker_count, names))

    def _compute_limit(self, name: str) -> int:
        """Return the number of cells that node `name` may be assigned."""
        worker_count = self._loads.get_worker_count(name)
        if self._run.costs.finished_counts[name] < worker_count:
            return _INITIAL_QUEUE_DEPTH * worker_count
        # Assigned cells cannot be balanced, so queues shrink towards the end of a job.
        seconds = min(max(self._remaining_seconds / 4, _MIN_QUEUE_SECONDS), _MAX_QUEUE_SECONDS)
        queue_length = math.ceil(seconds / self._loads.get_cell_interval(name))
        return worker_count + min(queue_length, _MAX_QUEUE_DEPTH * worker_count)

    def _assign_replica_cells(self, name: str, count: int) -> bool:
        """Assign node `name` up to `count` cells of the home that finishes last, if it finishes sooner."""
        loads = self._loads
        groups = {
            home: group
            for group, replica_mask in self._run.replica_queues.get(name, {}).items()
            for home, queued_mask in group.queued_masks.items()
            if home != name and queued_mask & replica_mask
        }
        if not groups:
            return False
        home = max(groups, key=loads.estimate_finish)
        gain = loads.estimate_finish(home) - _REPLICA_MARGIN * loads.estimate_finish(name, 1)
        if gain <= 0:
            return False
        even_count = gain / (loads.get_cell_interval(home) + loads.get_cell_interval(name))
        group = groups[home]
        cell_mask = group.queued_masks[home] & group.replica_masks[name]
        self._assign_cells(group, cell_mask, math.ceil(min(count, even_count)), name, name)
        return True

    def _assign_home_cells(self, name: str, count: int) -> bool:
        """Assign node `name` up to `count` of its own cells, except those that a replica finishes sooner."""
        loads, queue = self._loads, self._run.queues.get(name)
        if not queue:
            return False

        def estimate_replica_finish(group: GroupRun) -> float:
            finishes = (
                _REPLICA_MARGIN * loads.estimate_finish(replica, queue[group].bit_count())
                for replica, replica_mask in group.replica_masks.items()
                if replica != name and not queue[group] & ~replica_mask and loads.is_available(replica)
            )
            return min(finishes, default=math.inf)

        groups = queue if len(queue) <= _REORDERED_GROUPS else islice(queue, 1)
        group = max(groups, key=estimate_replica_finish)
        if loads.estimate_completion(name, 1) > estimate_replica_finish(group):
            return False
        self._assign_cells(group, queue[group], count, name, name)
        return True

    def _assign_copies(self) -> None:
        """Assign cells to nodes that lack their inputs, where the copy costs less than it saves."""
        run, loads = self._run, self._loads
        homes = [(-loads.estimate_finish(home), home) for home in run.queues if self._is_copy_cheap(home)]
        if not homes:
            return
        heapq.heapify(homes)
        names = [
            name
            for name in filter(loads.is_available, loads.nodes)
            if not run.queued_counts[name] and loads.count_assigned(name) <= loads.get_worker_count(name)
        ]
        copy_counts = self._state.units.copy_counts
        for name in sorted(
            names, key=lambda name: (loads.estimate_completion(name, 1), hash((run.job_id, name)))
        ):
            while homes:
                home = homes[0][1]
                # From the end of the queue, so that other nodes copy the tiles of few groups.
                group, cell_mask = next(reversed(run.queues[home].items()))
                source = self._choose_source(group, cell_mask, home, name)
                spare_count = loads.get_worker_count(name) + 1 - loads.count_assigned(name)
                count = min(spare_count, math.ceil(run.queued_counts[home] / 2))
                copy_seconds = _COPY_LATENCY + (copy_counts[source] / 2 + count) * self._copy_seconds
                if copy_seconds + loads.estimate_completion(name, count) < loads.estimate_finish(home):
                    break
                heapq.heappop(homes)
            else:
                return
            if home not in loads.nodes or self._is_less_contended(name, home):
                self._assign_cells(group, cell_mask, count, name, source)
                heapq.heappop(homes)
                if run.queued_counts[home]:
                    heapq.heappush(homes, (-loads.estimate_finish(home), home))

    def _choose_source(self, group: GroupRun, cell_mask: int, home: str, name: str) -> str:
        """Return the node whose inputs node `name` uses: itself, or the holder that sends them soonest."""
        holders = [home] + [
            holder
            for holder, replica_mask in group.replica_masks.items()
            if not cell_mask & ~replica_mask and self._loads.is_available(holder)
        ]
        if name in holders:
            return name
        copy_counts, costs = self._state.units.copy_counts, self._run.costs
        return min(holders, key=lambda holder: (copy_counts[holder] + 1) * costs.get_cell_seconds(holder))

    def _is_copy_cheap(self, home: str) -> bool:
        cell_seconds = self._run.costs.mean_seconds * (1 + self._loads.measure_contention(home))
        return home not in self._loads.nodes or cell_seconds >= _COPY_MARGIN * self._copy_seconds

    def _is_less_contended(self, name: str, home: str) -> bool:
        contention = self._loads.measure_contention(name)
        return contention < 1 or contention + _CONTENTION_MARGIN <= self._loads.measure_contention(home)

    def _list_targets(self, unit: ActiveUnit) -> list[str]:
        """Return the nodes with an idle worker that have proved far faster than the node of `unit`."""
        run, loads, costs = self._run, self._loads, self._run.costs
        group, cell_mask = self._get_unfinished_cells(unit)
        holders = [name for name, mask in group.tile_replicas.items() if not cell_mask & ~mask]
        names = loads.nodes if self._is_copy_cheap(unit.node) else filter(None, [group.tiles.node, *holders])

        def count_rounds(name: str) -> float:
            return costs.finished_counts[name] / loads.get_worker_count(name)

        return [
            name
            for name in filter(loads.is_available, names)
            if loads.count_assigned(name) < loads.get_worker_count(name)
            and not run.queued_counts[name]
            and costs.get_cell_seconds(unit.node)
            > _STRAGGLER_RATIO * loads.get_cell_seconds(name) + _COPY_LATENCY
            and count_rounds(name) >= 2 * (count_rounds(unit.node) + 1)
        ]

    def _get_unfinished_cells(self, unit: ActiveUnit) -> tuple[GroupRun, int]:
        work = unit.assignment.work
        assert isinstance(work, BuildWork)
        group = self._run.groups[work.group_index]
        cells = group.iterate_cells(work.cell_mask)
        return group, sum(
            1 << item.cell.index for item in cells if unit.unfinished_ids & set(item.artifact_ids)
        )

    def _assign_cells(self, group: GroupRun, cell_mask: int, count: int, name: str, tile_node: str) -> None:
        count = min(count, max(self._loads.get_worker_count(name), _MIN_UNIT_CELLS))
        unit_mask = sum(1 << planned.cell.index for planned in islice(group.iterate_cells(cell_mask), count))
        create_build_unit(self._state, self._run, group, unit_mask, name, tile_node)
