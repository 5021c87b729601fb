"""Linear interpolation in time over short runs of nodata, as the time steps stream past."""

from collections import deque
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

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
        labels: list[int],
        max_gap: int,
        full_grid: WorkGrid,
    ) -> None:
        self._band, self._max_gap, self._full_grid = band, max_gap, full_grid
        self._flag_variable = create_flag_variable(band)
        self._pending_indices = deque(step_indices)
        self._labels = np.array(labels, np.int64)
        self._addresses = np.zeros(len(labels), np.int64)
        self._retained: deque[tuple[int, NDArray[Any]]] = deque()  # Planes, with the index of the last one.

    def add_planes(self, planes: Planes) -> Iterator[Planes]:
        """Take the next unfilled `planes`, and yield the steps that no later one can change."""
        values = np.empty((len(planes.values), self._full_grid.plane_size), self._band.dtype)
        planes.expand_into(values)
        self._addresses[planes.step_indices] = (
            get_address(values) + np.arange(len(values)) * values.strides[0]
        )
        self._retained.append((planes.step_indices[-1], values))
        return self.flush_planes(planes.step_indices[-1] - self._max_gap)

    def flush_planes(self, last_index: int) -> Iterator[Planes]:
        """Yield the pending steps up to `last_index`."""
        shape = 1, self._full_grid.plane_size
        while self._pending_indices and self._pending_indices[0] <= last_index:
            index = self._pending_indices.popleft()
            while self._retained and self._retained[0][0] < index - self._max_gap:
                self._retained.popleft()
            values, flags = (
                get_buffer("filled", shape, self._band.dtype),
                get_buffer("flags", shape, np.int16),
            )
            fill_gaps(
                self._addresses, self._labels, index, self._max_gap, self._band.empty_value, values, flags
            )
            yield Planes(self._band, [index], values, self._full_grid)
            yield Planes(self._flag_variable, [index], flags, self._full_grid)
