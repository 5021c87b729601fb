"""Which scenes each cell of a group still needs on the group's node."""

import numpy as np
from numpy.typing import NDArray

from nearcube.controller.plan import PlanGroup
from nearcube.spec.node_calls import Coverage
from nearcube.spec.scenes import compute_solar_day

Masks = NDArray[np.uint64]


class GroupTiles:
    """Tile state of one group of one job. Each array has a cell mask for each of `scene_indices`."""

    def __init__(self, group: PlanGroup, scene_times: NDArray[np.float64]) -> None:
        self.scene_indices = np.frombuffer(group.scene_indices, "<u4")
        self.cell_masks: Masks = np.frombuffer(group.cell_masks, "<u8")
        self.times = scene_times[self.scene_indices]
        self.node: str | None = None
        self._longitudes = [planned.cell.longitude for planned in group.cells]
        self._stored = np.zeros_like(self.cell_masks)
        self._covered = np.zeros_like(self.cell_masks)
        self._overlaps: list[tuple[NDArray[np.intp], NDArray[np.intp]]] | None = None
        self._missing: Masks | None = None
        self._fillable: Masks | None = None

    def assign_node(self, node: str | None, coverage: Coverage | None) -> None:
        """Move the group to `node`, which holds `coverage`."""
        if node != self.node:
            self._stored[:] = self._covered[:] = 0
        self.node = node
        if coverage is not None:
            self._stored |= np.frombuffer(coverage.stored_masks, "<u8")
            self._covered |= np.frombuffer(coverage.covered_masks, "<u8")
        self._missing = self._fillable = None

    def record_fill(self, position: int, stored_mask: int, covered_mask: int) -> None:
        """Record that the fill of the scene at `position` has ended for the cells in `stored_mask`."""
        self._stored[position] |= np.uint64(stored_mask)
        self._covered[position] |= np.uint64(covered_mask)
        self._missing = self._fillable = None

    def count_inputs(self, cell_mask: int, coverage: Coverage | None = None) -> int:
        """Return the number of (cell, scene) pairs of `cell_mask`, or of those that are in `coverage`."""
        masks = self.cell_masks & np.uint64(cell_mask)
        if coverage is not None:
            masks &= np.frombuffer(coverage.stored_masks, "<u8")
        return int(np.bitwise_count(masks).sum())

    def find_complete_cells(self, coverage: Coverage) -> int:
        """Return the mask of the cells that a node with `coverage` can build."""
        stored, covered = (
            np.frombuffer(data, "<u8") for data in (coverage.stored_masks, coverage.covered_masks)
        )
        missing = self._find_missing(stored, covered)
        return int(np.bitwise_or.reduce(self.cell_masks) & ~np.bitwise_or.reduce(missing))

    def get_missing_masks(self) -> Masks:
        """Return, for each scene, the cells that lack it and that no earlier scene of its day covers."""
        if self._missing is None:
            self._missing = self._find_missing(self._stored, self._covered)
        return self._missing

    def get_fillable_masks(self) -> Masks:
        """Return the missing masks without the cells that an unfilled earlier scene may yet cover."""
        if self._fillable is None:
            missing = self.get_missing_masks()
            self._fillable = missing & ~self._combine_predecessors(missing)
        return self._fillable

    def _find_missing(self, stored: Masks, covered: Masks) -> Masks:
        return self.cell_masks & ~stored & ~self._combine_predecessors(covered & self.cell_masks)

    def _combine_predecessors(self, masks: Masks) -> Masks:
        """Return, for each scene, the union of `masks` over the scenes before it in its day's mosaic."""
        if self._overlaps is None:
            self._overlaps = self._find_overlaps()
        combined = np.zeros_like(masks)
        for earlier, later in self._overlaps:
            combined[later] |= masks[earlier]
        return combined

    def _find_overlaps(self) -> list[tuple[NDArray[np.intp], NDArray[np.intp]]]:
        days = compute_solar_day(self.times, min(self._longitudes))
        if not np.array_equal(days, compute_solar_day(self.times, max(self._longitudes))):
            return []  # The cells disagree on the solar days, so no scene is dropped.
        order = np.argsort(days, kind="stable")
        overlaps = []
        for distance in range(1, len(order)):
            earlier, later = order[:-distance], order[distance:]
            same_day = days[earlier] == days[later]
            if not same_day.any():
                break
            overlaps.append((earlier[same_day], later[same_day]))
        return overlaps
