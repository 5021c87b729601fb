"""Linear interpolation in time over short runs of nodata, as the time steps stream past."""

from collections import deque
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from nearcube.raster.base_cubes import PlaneReaders
from nearcube.raster.composites import Planes
from nearcube.raster.kernels.temporal import fill_gaps
from nearcube.raster.variables import Variable, create_flag_variable
from nearcube.raster.work_grids import WorkGrid
from nearcube.raster.workspace import get_address, get_buffer


class GapFiller:
    """Produces `step_indices` of one band and of its flags, holding only the steps within `max_gap`."""

    def __init__(
        self,
        band: Variable,
        step_indices: Iterable[int],
        base_planes: PlaneReaders,
        labels: list[int],
        max_gap: int,
        full_grid: WorkGrid,
    ) -> None:
        self._band, self._max_gap, self._full_grid = band, max_gap, full_grid
        self._flag_variable = create_flag_variable(band)
        self._pending_indices = deque(sorted(step_indices))
        self._base_planes = base_planes
        self._labels = np.array(labels, np.int64)
        self._addresses = np.zeros(len(labels), np.int64)
        self._planes: dict[int, NDArray[Any]] = {}

    def list_required_steps(self) -> set[int]:
        """Return the steps to compute for `add_planes`: those that are read and not in `base_planes`."""
        return {step for index in self._pending_indices for step in self._get_window(index)} - set(
            self._base_planes
        )

    def add_planes(self, planes: Planes) -> Iterator[Planes]:
        """Take the next unfilled `planes`, and yield the steps that no later one can change."""
        values = np.empty((len(planes.values), self._full_grid.plane_size), self._band.dtype)
        planes.expand_into(values)
        for index, plane in zip(planes.step_indices, values, strict=True):
            self._retain_plane(index, plane)
        return self.flush_planes(planes.step_indices[-1] - self._max_gap)

    def flush_planes(self, last_index: int) -> Iterator[Planes]:
        """Yield the pending steps up to `last_index`."""
        shape = 1, self._full_grid.plane_size
        while self._pending_indices and self._pending_indices[0] <= last_index:
            index = self._pending_indices.popleft()
            self._move_window(self._get_window(index))
            values, flags = (
                get_buffer("filled", shape, self._band.dtype),
                get_buffer("flags", shape, np.int16),
            )
            fill_gaps(
                self._addresses, self._labels, index, self._max_gap, self._band.empty_value, values, flags
            )
            yield Planes(self._band, [index], values, self._full_grid)
            yield Planes(self._flag_variable, [index], flags, self._full_grid)

    def _get_window(self, index: int) -> range:
        return range(max(index - self._max_gap, 0), min(index + self._max_gap + 1, len(self._labels)))

    def _retain_plane(self, index: int, plane: NDArray[Any]) -> None:
        self._planes[index], self._addresses[index] = plane, get_address(plane)

    def _move_window(self, window: range) -> None:
        self._planes = {index: plane for index, plane in self._planes.items() if index >= window.start}
        for index in self._base_planes.keys() & window:
            plane = self._base_planes.pop(index)()
            padding = (0, 0), (0, self._full_grid.stride - plane.shape[1])
            flat = np.empty(self._full_grid.plane_size, plane.dtype)
            flat[: len(plane) * self._full_grid.stride] = np.pad(plane, padding, "edge").ravel()
            self._retain_plane(index, flat)
