"""When each node would finish cells of one job. An instance is valid for one scheduler pass."""

import math
from collections import Counter

from nearcube.controller.job_run import JobRun
from nearcube.controller.leader_state import LeaderState


class NodeLoads:
    """Counts follow the assignments made during the pass; speeds and contention are read once."""

    def __init__(self, state: LeaderState, run: JobRun) -> None:
        self._state = state
        self._run = run
        self._cell_seconds: dict[str, float] = {}
        self.nodes = state.get_eligible_nodes(run)

    def is_available(self, name: str) -> bool:
        """Return whether node `name` may receive cells of the job now."""
        return name in self.nodes and not self._state.membership.is_backing_off(name)

    def get_worker_count(self, name: str) -> int:
        """Return the number of workers of node `name`."""
        node = self._state.view.nodes.get(name)
        return node.worker_count if node else 1

    def count_assigned(self, name: str) -> int:
        """Return the number of the job's unfinished cells in the units of node `name`."""
        return self._state.units.cell_counts[name][self._run.job_id]

    def measure_contention(self, name: str) -> float:
        """Return the number of other users, and other jobs of this user, that compete for each worker."""
        job_counts, run = self._state.units.cell_counts[name], self._run
        if len(job_counts) <= (run.job_id in job_counts):
            return 0.0
        counts: Counter[str] = Counter()
        for job_id, count in job_counts.items():
            if (other := self._state.runs.get(job_id)) and other is not run:
                counts[job_id if other.user == run.user else other.user] += count
        return sum(min(1.0, count / self.get_worker_count(name)) for count in counts.values())

    def count_busy_workers(self, name: str) -> float:
        """Return the job's fair share of the workers of node `name`, as far as it can use them."""
        share = self.get_worker_count(name) / (1 + self.measure_contention(name))
        return min(share, self.count_assigned(name))

    def get_cell_seconds(self, name: str) -> float:
        """Return the time in which node `name` finishes a cell for each worker, under contention."""
        if name not in self._cell_seconds:
            seconds = self._run.costs.get_cell_seconds(name)
            self._cell_seconds[name] = seconds * (1 + self.measure_contention(name))
        return self._cell_seconds[name]

    def get_cell_interval(self, name: str) -> float:
        """Return the time between two finished cells on node `name` while all its workers are busy."""
        return self.get_cell_seconds(name) / self.get_worker_count(name)

    def estimate_completion(self, name: str, added_count: int) -> float:
        """Return when node `name` would finish its assigned cells and `added_count` more."""
        if name not in self.nodes:
            return math.inf
        cell_count = max(self.count_assigned(name) + added_count, self.get_worker_count(name))
        return cell_count * self.get_cell_interval(name)

    def estimate_finish(self, name: str, added_count: int = 0) -> float:
        """Return when node `name` would finish its assigned and queued cells and `added_count` more."""
        return self.estimate_completion(name, self._run.queued_counts[name] + added_count)
