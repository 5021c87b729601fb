"""Estimates of what a job's cells cost on each node (journal/scheduling.md)."""

from collections import defaultdict
from dataclasses import dataclass

from nearcube.controller.plan import Plan, PlanGroup

_HALF_LIFE_ROUNDS = 8  # A measurement loses half of its weight after this many cells for each worker.
_PRIOR_CELLS = 0.5  # Weight of the job's mean in the estimate for one node.
_TILE_BYTES_PER_VALUE = 0.5  # For each cell pixel, scene and band, over resolutions and cloud cover.
_BUILD_BYTES_PER_SECOND = 300e6  # Of tiles, for one worker, until the job has measurements.
_SECONDS_PER_SCENE = 1e-4  # To build or to copy a cell, whatever its size.


@dataclass
class _Sample:
    worker_seconds: float = 0.0
    cell_count: float = 0.0


class BuildCosts:
    """The time that one uncontended worker spends on a cell of a job, by node."""

    def __init__(self, plan: Plan) -> None:
        self._total = _Sample()
        self._samples: defaultdict[str, _Sample] = defaultdict(_Sample)
        self._busy_counts: dict[str, float] = {}
        self.finished_counts: defaultdict[str, int] = defaultdict(int)  # By node.
        cell_count = max(sum(len(group.cells) for group in plan.groups), 1)
        self._cell_bytes = sum(estimate_tile_bytes(plan, group) for group in plan.groups) / cell_count
        self._fixed_seconds = _SECONDS_PER_SCENE * (1 + sum(map(_count_inputs, plan.groups)) / cell_count)
        self._prior_seconds = self._fixed_seconds + self._cell_bytes / _BUILD_BYTES_PER_SECOND
        self.mean_seconds = self._prior_seconds

    def estimate_copy_seconds(self, bytes_per_second: float) -> float:
        """Return the time in which a node sends the tiles of one cell."""
        return self._fixed_seconds + self._cell_bytes / bytes_per_second

    def record_time(self, seconds: float, busy_counts: dict[str, float]) -> None:
        """Record that each node of `busy_counts` gave the job that many workers for `seconds`."""
        self._busy_counts = busy_counts
        for name, busy_count in busy_counts.items():
            self._samples[name].worker_seconds += seconds * busy_count
        if busy_count := sum(busy_counts.values()):
            self._total.worker_seconds += seconds * busy_count
            self.mean_seconds = _estimate_seconds(self._total, busy_count, self._prior_seconds)
            if not self._total.cell_count:
                self.mean_seconds = max(self.mean_seconds, self._prior_seconds)

    def record_cell(self, name: str, worker_count: int) -> None:
        """Record that node `name` finished a cell."""
        sample, decay = self._samples[name], 0.5 ** (1 / _HALF_LIFE_ROUNDS / worker_count)
        sample.worker_seconds *= decay
        sample.cell_count = (sample.cell_count + 1) * decay
        self._total.cell_count += 1
        self.finished_counts[name] += 1

    def get_cell_seconds(self, name: str) -> float:
        """Return the estimate for node `name`. It grows for as long as the node finishes nothing."""
        seconds = _estimate_seconds(self._samples[name], self._busy_counts.get(name, 0), self.mean_seconds)
        return seconds if self.finished_counts[name] else max(seconds, self.mean_seconds)


def _estimate_seconds(sample: _Sample, busy_count: float, prior_seconds: float) -> float:
    cell_count = max(sample.cell_count + busy_count / 2, busy_count)  # A running cell is half done.
    return (sample.worker_seconds + _PRIOR_CELLS * prior_seconds) / (cell_count + _PRIOR_CELLS)


def estimate_tile_bytes(plan: Plan, group: PlanGroup) -> int:
    """Return the approximate size of the tiles that the cells of `group` read."""
    geobox = group.cells[0].cell.geobox
    value_count = geobox.width * geobox.height * len(plan.template.recipe.source_bands)
    return int(_count_inputs(group) * value_count * _TILE_BYTES_PER_VALUE)


def _count_inputs(group: PlanGroup) -> int:
    return int.from_bytes(group.cell_masks).bit_count()
