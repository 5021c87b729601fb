"""Which window and blocks of a source raster a cell reads. The fill and the builder both rely on this."""

import math
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from nearcube.errors import InvalidRequestError
from nearcube.raster.kernels.simd import LANES
from nearcube.raster.kernels.tables import SAMPLING
from nearcube.raster.kernels.windows import compute_scratch_size
from nearcube.raster.pixel_maps import PixelMap, SourceGrid, compute_pixel_map, split_positions
from nearcube.raster.work_grids import WorkGrid, create_index_map, get_full_grid, get_work_grid
from nearcube.raster.workspace import KernelRecord, round_up
from nearcube.spec.cells import GeoBox
from nearcube.spec.recipe import ReadRule

_MAX_MASKED_PIXEL_RATIO = 8  # Coarser band pixels, in mask pixels, are not tested against the mask.
_MIN_WIDENING_RATIO = 1.05  # As in GDAL, a smaller reduction in resolution keeps the 2 x 2 kernel.
# Window offsets are int32, and block ranges int16.
_MAX_WINDOW_PIXELS = 1 << 30
_MAX_WINDOW_SIDE = 500_000
_CLASS_ROW_COUNT = 8  # Rows of a cell that share block ranges if the map is not separable.


@dataclass(frozen=True, eq=False, slots=True)
class Sampling:
    """A SAMPLING record, and the source pixels and blocks that its window spans."""

    record: KernelRecord
    rows: range
    columns: range
    block_rows: range
    block_columns: range
    scratch_size: int

    @property
    def block_count(self) -> int:
        """Number of blocks in the window."""
        return len(self.block_rows) * len(self.block_columns)


class _AxisSpan:
    """The pixels and blocks within `margin` of the source indices `lows[i]` to `highs[i]`, along one axis."""

    def __init__(
        self, lows: NDArray[np.int32], highs: NDArray[np.int32], margin: int, length: int, block_size: int
    ) -> None:
        start, stop = int(lows.min()) - margin, int(highs.max()) + margin + 1
        self.blocks = range(max(start, 0) // block_size, -(-min(stop, length) // block_size))
        self.pixels = range(
            min(start, self.blocks.start * block_size), max(stop, self.blocks.stop * block_size)
        )
        self.needs_fill = margin > 0 or start < 0 or stop > length
        self.starts = np.maximum(lows - margin, 0) // block_size - self.blocks.start
        self.ends = np.minimum(highs + margin, length - 1) // block_size + (1 - self.blocks.start)
        if self.needs_fill:
            self.ends[(highs < 0) | (lows >= length)] = 0


@lru_cache(maxsize=256)
def _compute_buffer_reaches(buffer: float, pixel_size: tuple[float, float]) -> NDArray[np.int16]:
    distances = np.arange(int(buffer / pixel_size[1] + 1e-9) + 1) * pixel_size[1]
    return (np.sqrt(np.maximum(buffer**2 - distances**2, 0)) / pixel_size[0] + 1e-9).astype(np.int16)


class CellSampler:
    """Creates and keeps the pixel maps, work grids and samplings of one cell."""

    def __init__(self, geobox: GeoBox, rule: ReadRule) -> None:
        self.geobox = geobox
        self.rule = rule
        self.full_grid = get_full_grid(range(geobox.height), geobox.width)
        self._pixel_maps: dict[SourceGrid, PixelMap] = {}
        self._work_grids: dict[tuple[object, ...], WorkGrid] = {}
        self._samplings: dict[tuple[SourceGrid, WorkGrid, bool], Sampling] = {}
        self._mask_index_maps: dict[tuple[Sampling, Sampling], KernelRecord] = {}

    def get_work_grid(
        self, band_grids: frozenset[SourceGrid], mask_grids: frozenset[SourceGrid], rows: range
    ) -> WorkGrid:
        """Return the smallest work grid that represents the given sources in `rows` of the cell."""
        key = band_grids, mask_grids, rows
        if key not in self._work_grids:
            pixel_maps = [self._get_pixel_map(grid) for grid in band_grids | mask_grids]
            row_starts, column_starts = np.ones(len(rows), bool), np.ones(self.geobox.width, bool)
            is_separable = all(pixel_map.is_separable for pixel_map in pixel_maps)
            if is_separable and not any(self._get_radii(grid) for grid in band_grids):
                row_starts[1:] = column_starts[1:] = False
                for pixel_map in pixel_maps:
                    source_rows = pixel_map.rows[rows.start : rows.stop, 0]
                    source_columns = pixel_map.columns[0, : self.geobox.width]
                    row_starts[1:] |= source_rows[1:] != source_rows[:-1]
                    column_starts[1:] |= source_columns[1:] != source_columns[:-1]
            self._work_grids[key] = get_work_grid(rows.start, row_starts.tobytes(), column_starts.tobytes())
        return self._work_grids[key]

    def get_sampling(self, grid: SourceGrid, work_grid: WorkGrid, is_mask: bool) -> Sampling:
        """Return how `work_grid` samples a band, or the mask, on `grid`."""
        key = grid, work_grid, is_mask
        if key not in self._samplings:
            self._samplings[key] = self._create_sampling(grid, work_grid, is_mask)
        return self._samplings[key]

    def get_mask_index_map(
        self, grid: SourceGrid, mask_grid: SourceGrid, work_grid: WorkGrid
    ) -> KernelRecord | None:
        """Return the map from a band's window to the mask's, if bilinear neighbours are to be tested."""
        radii = self._get_radii(grid)
        if not radii or grid.crs != mask_grid.crs or grid.is_rotated or mask_grid.is_rotated:
            return None
        axes = zip(
            radii, grid.pixel_size, self._get_mask_reaches(mask_grid), mask_grid.pixel_size, strict=True
        )
        for radius, size, mask_reach, mask_size in axes:
            if size > _MAX_MASKED_PIXEL_RATIO * mask_size or radius * size > (mask_reach + 0.5) * mask_size:
                return None
        band, mask = self.get_sampling(grid, work_grid, False), self.get_sampling(mask_grid, work_grid, True)
        if (band, mask) not in self._mask_index_maps:
            a, _, c, _, e, f = grid.transform
            x = c + a * (np.arange(band.columns.start, band.columns.stop) + 0.5)
            y = f + e * (np.arange(band.rows.start, band.rows.stop) + 0.5)
            row_positions, column_positions = mask_grid.locate_points(x[None], y[:, None])
            rows, _ = split_positions(row_positions, mask_grid.height)
            columns, _ = split_positions(column_positions, mask_grid.width)
            self._mask_index_maps[band, mask] = create_index_map(
                (rows - mask.rows.start).clip(0, len(mask.rows) - 1),
                (columns - mask.columns.start).clip(0, len(mask.columns) - 1),
                len(mask.columns),
            )
        return self._mask_index_maps[band, mask]

    def _get_pixel_map(self, grid: SourceGrid) -> PixelMap:
        if grid not in self._pixel_maps:
            self._pixel_maps[grid] = compute_pixel_map(self.geobox, grid)
        return self._pixel_maps[grid]

    def _get_mask_reaches(self, mask_grid: SourceGrid) -> list[int]:
        """Return the mask rows and columns from a pixel to its farthest tested bilinear neighbour."""
        return [
            max(math.ceil(ratio), _MAX_MASKED_PIXEL_RATIO) for ratio in mask_grid.compute_ratios(self.geobox)
        ]

    def _get_radii(self, grid: SourceGrid) -> list[float]:
        """Return the bilinear kernel's row and column radius, or nothing if it equals nearest."""
        if self.rule.resampling == "nearest":
            return []
        radii = [ratio if ratio > _MIN_WIDENING_RATIO else 1.0 for ratio in grid.compute_ratios(self.geobox)]
        pixel_map = self._get_pixel_map(grid)
        if radii == [1, 1] and pixel_map.is_separable:
            fractions = pixel_map.row_fractions, pixel_map.column_fractions
            if all(np.abs(values).max() < 1e-7 for values in fractions):
                return []
        return radii

    def _create_sampling(self, grid: SourceGrid, work_grid: WorkGrid, is_mask: bool) -> Sampling:
        pixel_map = self._get_pixel_map(grid)
        fields: dict[str, object] = {}
        margins = [0, 0]
        if is_mask:
            if self.rule.resampling == "bilinear":
                margins = [reach + 1 for reach in self._get_mask_reaches(grid)]
            if self.rule.mask and self.rule.mask.buffer:
                reaches = _compute_buffer_reaches(self.rule.mask.buffer, grid.pixel_size)
                margins = [margins[0] + int(reaches[0]), margins[1] + len(reaches) - 1]
                if any(margins):
                    fields.update(buffer_reaches=reaches, buffer_reach_count=len(reaches))
        elif radii := self._get_radii(grid):
            margins = [math.ceil(radius + 1.5) if radius > 1 else 1 for radius in radii]
            fields.update(
                row_radius=radii[0],
                column_radius=radii[1],
                row_fractions=work_grid.select_pixels(pixel_map.row_fractions),
                column_fractions=work_grid.select_pixels(pixel_map.column_fractions),
            )

        rows, columns = work_grid.select_pixels(pixel_map.rows), work_grid.select_pixels(pixel_map.columns)
        row_span, column_span, row_classes, block_ranges = _find_block_ranges(
            grid, rows, columns, margins, int(work_grid.rows[0])
        )
        top, left = row_span.pixels.start, column_span.pixels.start
        height, stride = len(row_span.pixels), round_up(len(column_span.pixels), LANES)
        if height * stride > _MAX_WINDOW_PIXELS or max(height, stride) > _MAX_WINDOW_SIDE:
            raise InvalidRequestError(
                f"a cell spans {stride} x {height} pixels of a source file; the limits are "
                f"{_MAX_WINDOW_SIDE} a side and {_MAX_WINDOW_PIXELS} in all. "
                "Reduce grid.cell_size or grid.resolution"
            )
        scratch_size = compute_scratch_size(height * stride)
        needs_fill = row_span.needs_fill or column_span.needs_fill
        record = KernelRecord(
            SAMPLING,
            index_map=create_index_map(rows, columns, stride, top * stride + left),
            raster_height=grid.height,
            raster_width=grid.width,
            block_size=grid.block_size,
            top=top,
            left=left,
            height=height,
            stride=stride,
            needs_fill=needs_fill,
            is_streamed=pixel_map.is_separable and not needs_fill,
            first_block_row=row_span.blocks.start,
            first_block_column=column_span.blocks.start,
            block_row_count=len(row_span.blocks),
            block_column_count=len(column_span.blocks),
            row_classes=row_classes,
            block_ranges=block_ranges,
            scratch_size=scratch_size,
            **fields,
        )
        window_columns = range(left, left + stride)
        return Sampling(
            record, row_span.pixels, window_columns, row_span.blocks, column_span.blocks, scratch_size
        )


def _find_block_ranges(
    grid: SourceGrid, rows: NDArray[np.int32], columns: NDArray[np.int32], margins: list[int], first_row: int
) -> tuple[_AxisSpan, _AxisSpan, NDArray[np.int64], NDArray[np.int16]]:
    """Return the spans of both axes, and the `row_classes` and `block_ranges` of a SAMPLING."""
    if rows.shape[1] == 1:
        row_span = _AxisSpan(rows, rows, margins[0], grid.height, grid.block_size)
        column_span = _AxisSpan(columns, columns, margins[1], grid.width, grid.block_size)
        starts, ends = row_span.starts, row_span.ends
        is_class_start = np.ones(len(rows), bool)
        is_class_start[1:] = (starts[1:, 0] != starts[:-1, 0]) | (ends[1:, 0] != ends[:-1, 0])
        row_classes = is_class_start.cumsum() - 1
        starts, ends = starts[is_class_start], ends[is_class_start]
    else:
        # Classes are aligned in the cell, so that a strip never needs a block that the whole cell does not.
        skipped_count = first_row % _CLASS_ROW_COUNT
        row_classes = (np.arange(len(rows)) + skipped_count) // _CLASS_ROW_COUNT
        members = np.arange((row_classes[-1] + 1) * _CLASS_ROW_COUNT).reshape(-1, _CLASS_ROW_COUNT)
        rows, columns = (
            array.take(members - skipped_count, axis=0, mode="clip") for array in (rows, columns)
        )
        row_span = _AxisSpan(rows.min(1), rows.max(1), margins[0], grid.height, grid.block_size)
        column_span = _AxisSpan(columns.min(1), columns.max(1), margins[1], grid.width, grid.block_size)
        starts, ends = row_span.starts, row_span.ends
    block_ranges = np.empty((len(starts), columns.shape[-1], 4), np.int16)
    for index, bounds in enumerate((starts, ends, column_span.starts, column_span.ends)):
        block_ranges[..., index] = bounds
    return row_span, column_span, row_classes, block_ranges
