"""Work grids: the rows and columns of a cell at which planes are computed.

Under nearest resampling, adjacent rows or columns of a cell often read the same source pixels. One of each
such run is computed, so a 20 m band costs a quarter of a 10 m band until its chunk is encoded.
"""

from functools import cached_property, lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from nearcube.raster.kernels.simd import LANES, WIDE_LANES
from nearcube.raster.kernels.tables import INDEX_MAP
from nearcube.raster.workspace import KernelRecord, round_up


def create_index_map(rows: NDArray[Any], columns: NDArray[Any], stride: int, origin: int = 0) -> KernelRecord:
    """Return the INDEX_MAP of elements `rows * stride + columns - origin`, shaped as in a `PixelMap`."""
    is_separable = rows.shape[1] == 1
    row_offsets = rows[:, 0].astype(np.int64) * stride if is_separable else np.zeros(len(rows), np.int64)
    if is_separable:
        column_offsets = columns.astype(np.int32)
        row_offsets -= origin
    else:
        top, left = divmod(origin, stride)
        column_offsets = rows - top
        column_offsets *= stride
        column_offsets += columns
        column_offsets -= left
    leading_columns = columns[0, :-LANES]
    return KernelRecord(
        INDEX_MAP,
        row_count=len(rows),
        stride=columns.shape[1],
        row_offsets=row_offsets,
        column_offsets=column_offsets,
        map_stride=0 if is_separable else columns.shape[1],
        is_contiguous=is_separable and bool((leading_columns[1:] - leading_columns[:-1] == 1).all()),
    )


def _pad_columns(columns: NDArray[np.intp]) -> NDArray[np.intp]:
    return columns.take(np.arange(round_up(len(columns), LANES)), mode="clip")


class WorkGrid:
    """The rows and columns that start a run, in the strip of a cell that begins at `first_row`.

    A plane on the grid is a flat array of `plane_size` elements with rows `stride` apart.
    """

    def __init__(
        self, first_row: int, row_starts: NDArray[np.bool_], column_starts: NDArray[np.bool_]
    ) -> None:
        self._row_starts, self._column_starts = row_starts, column_starts
        self.is_full = bool(row_starts.all() and column_starts.all())
        self.rows = first_row + np.flatnonzero(row_starts)
        self.columns = _pad_columns(np.flatnonzero(column_starts))
        self.stride = len(self.columns)
        self.plane_size = round_up(len(self.rows) * self.stride, WIDE_LANES)

    @cached_property
    def expansion(self) -> KernelRecord:
        """The index map that makes a plane of the whole strip from a plane on this grid."""
        return self._create_expansion(column_step=1)

    @cached_property
    def paired_expansion(self) -> KernelRecord | None:
        """`expansion` for the even columns only, if each of them is followed by a copy."""
        is_paired = len(self._column_starts) % 2 == 0 and not self._column_starts[1::2].any()
        return self._create_expansion(column_step=2) if is_paired else None

    @cached_property
    def reduction(self) -> KernelRecord:
        """The index map that makes a plane on this grid from a plane of the whole strip."""
        full_stride = round_up(len(self._column_starts), LANES)
        return create_index_map(self.rows[:, None] - self.rows[0], self.columns[None], full_stride)

    def select_pixels(self, array: NDArray[Any]) -> NDArray[Any]:
        """Restrict an array of a whole cell's `PixelMap` to this grid."""
        if len(array) > 1:
            array = array[self.rows[0] : self.rows[-1] + 1] if self.is_full else array[self.rows]
        return array if self.is_full or array.shape[1] == 1 else array.take(self.columns, axis=1)

    def _create_expansion(self, column_step: int) -> KernelRecord:
        columns = _pad_columns(self._column_starts.cumsum()[::column_step] - 1)
        return create_index_map(self._row_starts.cumsum()[:, None] - 1, columns[None], self.stride)


@lru_cache(maxsize=256)
def get_work_grid(first_row: int, row_starts: bytes, column_starts: bytes) -> WorkGrid:
    """Return the shared grid for the given boolean arrays, which are passed as bytes."""
    return WorkGrid(first_row, np.frombuffer(row_starts, bool), np.frombuffer(column_starts, bool))


def get_full_grid(rows: range, width: int) -> WorkGrid:
    """Return the grid of every pixel in `rows` of a cell."""
    return get_work_grid(rows.start, b"\1" * len(rows), b"\1" * width)
