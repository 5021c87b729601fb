"""Turns buildable cells into build units: on the node that holds their inputs, or on an idle one."""

import math
import time
from collections import Counter, defaultdict
from dataclasses import dataclass

from nearcube.controller.assignments import ActiveUnit, Assignment, BuildWork
from nearcube.controller.job_run import JobRun
from nearcube.controller.leader_state import LeaderState
from nearcube.spec.records import NodeRecord

_QUEUE_SECONDS = 6.0  # Work queued on a node, which outlasts a controller failover.
_MIN_QUEUE_DEPTH = 3  # Cells of one job for each worker.
_MAX_QUEUE_DEPTH = 64
_MIN_UNIT_CELLS = 8
_MOVE_SECONDS = 0.5  # Cells move to an idle node only if they would otherwise wait longer than this.
_CONTENTION_MARGIN = 2.0  # Or if this many more users compete for each worker of their node.
_STRAGGLER_RATIO = 3.0
_SPEED_HALF_LIFE = 5.0  # Seconds of busy time.


@dataclass
class _Speed:
    """Exponentially decayed worker time and finished cells of a node."""

    worker_seconds: float = 0.0
    cell_count: float = 0.0


class BuildDispatcher:
    """Keeps node queues full, and balances them when a node runs out of local work."""

    def __init__(self, state: LeaderState) -> None:
        self._state = state
        self._speeds: defaultdict[str, _Speed] = defaultdict(_Speed)
        self._measured_at = time.monotonic()

    def record_finished_cell(self, node_name: str) -> None:
        """Count a cell towards the speed of a node."""
        self._speeds[node_name].cell_count += 1

    def measure_speeds(self) -> None:
        """Add the time since the last call to every busy node."""
        now = time.monotonic()
        elapsed, self._measured_at = now - self._measured_at, now
        decay = 0.5 ** (elapsed / _SPEED_HALF_LIFE)
        for name, node in self._state.membership.up_nodes.items():
            if busy_count := min(node.worker_count, self._count_assigned(name)):
                speed = self._speeds[name]
                if speed.cell_count > node.worker_count:
                    speed.worker_seconds *= decay
                    speed.cell_count *= decay
                speed.worker_seconds += elapsed * busy_count

    def dispatch_local_cells(self, run: JobRun) -> None:
        """Assign the buildable cells of `run` to the nodes that hold their inputs."""
        nodes = self._state.get_eligible_nodes(run)
        if not nodes:
            return
        for home, queue in list(run.queues.items()):
            name = self._choose_node(run, home, nodes)
            if self._state.membership.is_backing_off(name):
                continue
            worker_count = nodes[name].worker_count
            assigned_count = self._state.units.cell_counts[name][run.job_id]
            # Assigning at most half of what is left keeps the end of a job available to idle nodes.
            left_count = assigned_count + sum(map(int.bit_count, queue.values()))
            depth = min(_QUEUE_SECONDS / self._get_cell_seconds(name), left_count / 2 / worker_count)
            if self._speeds[name].cell_count < worker_count:
                depth = 0
            limit = math.ceil(min(max(depth, _MIN_QUEUE_DEPTH), _MAX_QUEUE_DEPTH) * worker_count)
            if assigned_count <= limit * 2 / 3:
                self._assign_cells(run, home, name, limit - assigned_count)

    def balance_nodes(self) -> list[ActiveUnit]:
        """Give idle nodes cells that wait for other nodes. Return straggling units to revoke."""
        state = self._state
        idle_counts = {
            name: node.worker_count + 1 - self._count_assigned(name)
            for name, node in state.membership.schedulable_nodes.items()
            if self._count_assigned(name) <= node.worker_count and not state.membership.is_backing_off(name)
        }
        if not idle_counts:
            return []
        backlogs: Counter[str] = Counter()
        for run in state.runs.values():
            for home, queue in run.queues.items():
                backlogs[home] += sum(map(int.bit_count, queue.values()))
        waits = {home: self._estimate_wait(home, count) for home, count in backlogs.items() if count}
        for name in sorted(idle_counts, key=self._get_cell_seconds):
            if not waits:
                return self._find_stragglers(name, sum(idle_counts.values()) - len(idle_counts))
            home = max(waits, key=waits.__getitem__)
            if waits[home] < _MOVE_SECONDS + self._get_cell_seconds(name):
                break
            run = max(state.runs.values(), key=lambda run: len(run.queues.get(home, ())))
            if name in state.get_eligible_nodes(run):
                count = min(2 * idle_counts.pop(name), math.ceil(backlogs[home] / 2))
                backlogs[home] -= self._assign_cells(run, home, name, count)
                waits[home] = self._estimate_wait(home, backlogs[home])
                if not backlogs[home]:
                    del waits[home]
        return []

    def reassign_unit(self, unit: ActiveUnit) -> None:
        """Assign the cells that revoking the straggler `unit` returned to its node's queue."""
        if run := self._state.runs.get(unit.assignment.job_id):
            nodes = self._state.get_eligible_nodes(run).keys() - {unit.node}
            for _ in unit.unfinished_ids if nodes else ():
                name = min(nodes, key=lambda name: (self._count_assigned(name), self._get_cell_seconds(name)))
                self._assign_cells(run, unit.node, name, 1)

    def _find_stragglers(self, idle_node: str, free_worker_count: int) -> list[ActiveUnit]:
        """Return the last unit of each node that is far slower than `idle_node`."""
        if self._speeds[idle_node].cell_count < 1:
            return []
        threshold = _STRAGGLER_RATIO * self._get_cell_seconds(idle_node) + _MOVE_SECONDS
        stragglers = []
        for name, units in self._state.units.by_node.items():
            if free_worker_count > 0 and units and self._get_cell_seconds(name) > threshold:
                for unit in reversed(units.values()):
                    work = unit.assignment.work
                    # A cell moves only once: it may be the cell that is slow, not the node.
                    if isinstance(work, BuildWork) and work.tile_node == name and unit.unfinished_ids:
                        if self._has_faster_peer(unit, idle_node):
                            stragglers.append(unit)
                            free_worker_count -= len(unit.unfinished_ids)
                        break
        return stragglers

    def _has_faster_peer(self, unit: ActiveUnit, idle_node: str) -> bool:
        """Return whether `idle_node` also finished far more cells of the same job, for each worker."""
        run, nodes = self._state.runs.get(unit.assignment.job_id), self._state.view.nodes
        if run is None or unit.node not in nodes:
            return False
        slow, fast = (run.finished_counts[name] / nodes[name].worker_count for name in (unit.node, idle_node))
        return fast >= _STRAGGLER_RATIO * (slow + 1)

    def _choose_node(self, run: JobRun, home: str, nodes: dict[str, NodeRecord]) -> str:
        """Return `home`, unless it is not eligible or many more users compete for it than for another."""
        if home not in nodes:
            return min(nodes, key=lambda name: self._count_assigned(name) / nodes[name].worker_count)
        contention = self._measure_contention(run, home, nodes[home])
        if contention < _CONTENTION_MARGIN:
            return home
        lowest, name = min((self._measure_contention(run, name, node), name) for name, node in nodes.items())
        return name if contention - lowest >= _CONTENTION_MARGIN else home

    def _measure_contention(self, run: JobRun, name: str, node: NodeRecord) -> float:
        """Return the number of other users that compete for each worker of a node."""
        counts: Counter[str] = Counter()
        for job_id, count in self._state.units.cell_counts[name].items():
            if (other := self._state.runs.get(job_id)) and other.user != run.user:
                counts[other.user] += count
        return sum(min(1.0, count / node.worker_count) for count in counts.values())

    def _count_assigned(self, name: str) -> int:
        return self._state.units.cell_counts[name].total()

    def _get_worker_count(self, name: str) -> int:
        node = self._state.view.nodes.get(name)
        return node.worker_count if node else 1

    def _get_cell_seconds(self, name: str) -> float:
        """Return the time that a worker of node `name` spends on a cell; a lower bound at first."""
        speed = self._speeds[name]
        running_count = min(self._get_worker_count(name), self._count_assigned(name))
        return max(speed.worker_seconds / max(speed.cell_count, running_count, 1), 0.01)

    def _estimate_wait(self, name: str, backlog_count: int) -> float:
        """Return the time until node `name` would start the last of its assigned and queued cells."""
        rounds = (self._count_assigned(name) + backlog_count) / self._get_worker_count(name) - 1
        return rounds * self._get_cell_seconds(name)

    def _assign_cells(self, run: JobRun, home: str, name: str, count: int) -> int:
        """Assign up to `count` cells from the queue of `home` to node `name`. Return how many."""
        state, queue, assigned_count = self._state, run.queues.get(home, {}), 0
        node = state.membership.up_nodes[name]
        while queue and assigned_count < count:
            # Other nodes take from the end, so that they copy the tiles of few groups.
            group = next(iter(queue) if name == home else reversed(queue))
            size = min(count - assigned_count, max(node.worker_count, _MIN_UNIT_CELLS))
            cells = list(group.iterate_cells(queue[group]))[:size]
            queue[group] &= ~sum(1 << planned.cell.index for planned in cells)
            if not queue[group]:
                del queue[group]
            run.dirty_groups.add(group)
            saved = state.view.objects.get_objects(item for cell in cells for item in cell.artifact_ids)
            claims: list[str] = []
            final_ids, cell_mask = [], 0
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
                    cell_mask |= 1 << planned.cell.index
            if cell_mask:
                work = BuildWork(group.index, cell_mask, home, tuple(final_ids))
                assignment = Assignment(run.job_id, run.user, node.boot_id, tuple(claims), work)
                state.units.create_unit(name, assignment, state.membership.clock)
                run.totals["cells_moved"] += len(final_ids) * (name != home)
            assigned_count += len(cells)
        return assigned_count
