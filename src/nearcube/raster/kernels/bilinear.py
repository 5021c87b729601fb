"""Bilinear interpolation that gives no weight to nodata and masked pixels."""

import math

import numpy as np

from nearcube.raster.kernels.jit import inline, subroutine
from nearcube.raster.kernels.memory import (
    Pointer,
    Row,
    get_pointer,
    get_row,
    offset_pointer,
)
from nearcube.raster.kernels.resampling import gather, locate_row
from nearcube.raster.kernels.simd import (
    LANES,
    Vector,
    absolute,
    broadcast,
    convert,
    floor,
    load,
    maximum,
    reduce_or,
    select,
    store,
    take_pairs,
)
from nearcube.raster.kernels.tables import BLOCK_MISSING, INDEX_MAP, LAYER, NODATA, SAMPLING, SUCCEEDED
from nearcube.raster.kernels.windows import WINDOW_OFFSET, read_window

MIN_WEIGHT = 1e-4  # Usable neighbours with a smaller total weight are rounding noise.

Sums = tuple[Vector, Vector]  # The weighted sum of the usable neighbours, and their total weight.


@inline
def _normalise(total: Vector, weight: Vector, nearest: Vector, empty: Vector) -> Vector:
    return select((nearest != empty) & (weight > MIN_WEIGHT), convert(total / weight, nearest), nearest)


@inline
def _weigh_tap(distance: Vector, radius: float) -> Vector:
    return maximum(1 - absolute(distance) * (1 / radius), 0)


@inline
def _add_tap(sums: Sums, values: Vector, weight: Vector, nodata: float) -> Sums:
    total, total_weight = sums
    return (
        select(values != nodata, total + weight * convert(values, np.float32), total),
        select(values != nodata, total_weight + weight, total_weight),
    )


@inline
def _sum_taps(
    usable: Pointer,
    stride: int,
    offsets: Vector,
    y: Vector,
    x: Vector,
    row_radius: float,
    column_radius: float,
    nodata: float,
) -> Sums:
    """Return the weighted sum and the total weight around the positions `y`, `x` from `offsets`."""
    first_y, first_x = floor(y - row_radius) + 1, floor(x - column_radius) + 1
    corners = offsets + convert(first_y, np.int32) * stride + convert(first_x, np.int32)
    sums = broadcast(0, np.float32), broadcast(0, np.float32)
    for row in range(math.ceil(2 * row_radius)):
        row_weight = _weigh_tap(first_y + row - y, row_radius)
        for column in range(math.ceil(2 * column_radius)):
            # With a shifted pointer instead, LLVM hoists the lane indices and loses the permutation.
            values = gather(usable, corners + (row * stride + column))
            weight = row_weight * _weigh_tap(first_x + column - x, column_radius)
            sums = _add_tap(sums, values, weight, nodata)
    return sums


@inline
def _sum_four_taps(
    usable: Pointer, stride: int, offsets: Vector, y: Vector, x: Vector, nodata: float
) -> tuple[Sums, Vector]:
    """Return the result of `_sum_taps` for radii of 1, and `usable[offsets]`."""
    first_y, first_x = floor(y - 1) + 1, floor(x - 1) + 1
    corners = offsets + convert(first_y, np.int32) * stride + convert(first_x, np.int32)
    upper_left, upper_right = take_pairs(usable, corners)
    lower_left, lower_right = take_pairs(offset_pointer(usable, stride), corners)
    upper_weight, lower_weight = _weigh_tap(first_y - y, 1.0), _weigh_tap(first_y + 1 - y, 1.0)
    left_weight, right_weight = _weigh_tap(first_x - x, 1.0), _weigh_tap(first_x + 1 - x, 1.0)
    sums = broadcast(0, np.float32), broadcast(0, np.float32)
    sums = _add_tap(sums, upper_left, upper_weight * left_weight, nodata)
    sums = _add_tap(sums, upper_right, upper_weight * right_weight, nodata)
    sums = _add_tap(sums, lower_left, lower_weight * left_weight, nodata)
    sums = _add_tap(sums, lower_right, lower_weight * right_weight, nodata)
    upper, lower = select(first_x < 0, upper_right, upper_left), select(first_x < 0, lower_right, lower_left)
    return sums, select(first_y < 0, lower, upper)


@subroutine
def _place_bilinear(
    job: Row, window: Pointer, usable: Pointer, owners: Pointer, plane: Pointer, nodata: float
) -> None:
    sampling = get_row(job.sampling, SAMPLING)
    index_map = get_row(sampling.index_map, INDEX_MAP)
    stride, map_stride, window_stride = index_map.stride, index_map.map_stride, sampling.stride
    row_radius, column_radius = sampling.row_radius, sampling.column_radius
    row_fractions = get_pointer(sampling.row_fractions, np.float32)
    column_fractions = get_pointer(sampling.column_fractions, np.float32)
    owner, is_first = job.owner, job.is_first
    empty = broadcast(nodata, plane)
    has_nodata = empty != empty
    for row in range(index_map.row_count):
        base, row_offsets = locate_row(index_map, window, row)
        usable_base, _ = locate_row(index_map, usable, row)
        for column in range(0, stride, LANES):
            index = row * stride + column
            current = empty if is_first else load(plane, index)
            is_selected = (load(owners, index) == owner) & (current == empty)
            if reduce_or(is_selected):
                offsets = load(row_offsets, column)
                y = load(row_fractions, index) if map_stride else broadcast(row_fractions[row], np.float32)
                x = load(column_fractions, row * map_stride + column)
                if row_radius == column_radius == 1:
                    sums, nearest = _sum_four_taps(usable_base, window_stride, offsets, y, x, nodata)
                else:
                    nearest = empty
                    sums = _sum_taps(
                        usable_base, window_stride, offsets, y, x, row_radius, column_radius, nodata
                    )
                if reduce_or(is_selected & (nearest == empty)):  # Elsewhere, `usable` equals `window`.
                    nearest = gather(base, offsets)
                values = _normalise(sums[0], sums[1], nearest, empty)
                current = select(is_selected, values, current)
            store(plane, index, current)
            has_nodata |= current == empty
    job.has_nodata = reduce_or(has_nodata)


@subroutine
def _interpolate_row(sampling: Row, window: Pointer, usable: Pointer, nodata: float, output: Pointer) -> None:
    """Write a source row's weighted sums, weights and nearest values, interleaved by vector."""
    index_map = get_row(sampling.index_map, INDEX_MAP)
    column_offsets = get_pointer(index_map.column_offsets, np.int32)
    fractions = get_pointer(sampling.column_fractions, np.float32)
    for column in range(0, index_map.stride, LANES):
        offsets, x = load(column_offsets, column), load(fractions, column)
        left_offsets, right_weight = select(x < 0, offsets - 1, offsets), select(x < 0, x + 1, x)
        left, right = gather(usable, left_offsets), gather(offset_pointer(usable, 1), left_offsets)
        left_weight = select(left != nodata, 1 - right_weight, 0)
        right_weight = select(right != nodata, right_weight, 0)
        total = left_weight * convert(select(left != nodata, left, 0), np.float32)
        total += right_weight * convert(select(right != nodata, right, 0), np.float32)
        store(output, 3 * column, total)
        store(output, 3 * column + LANES, left_weight + right_weight)
        store(get_pointer(offset_pointer(output, 3 * column + 2 * LANES), window), 0, gather(window, offsets))


@subroutine
def _place_separable(
    job: Row,
    window: Pointer,
    usable: Pointer,
    owners: Pointer,
    plane: Pointer,
    nodata: float,
    scratch: Pointer,
) -> None:
    """Do what `_place_bilinear` does for a separable map and a 2 x 2 kernel, one axis at a time."""
    sampling = get_row(job.sampling, SAMPLING)
    index_map = get_row(sampling.index_map, INDEX_MAP)
    stride, window_stride, owner, is_first = index_map.stride, sampling.stride, job.owner, job.is_first
    upper, lower = scratch, offset_pointer(scratch, 3 * stride)
    lower_offset = 1 << 62
    empty = broadcast(nodata, plane)
    has_nodata = empty != empty
    for row in range(index_map.row_count):
        y = get_pointer(sampling.row_fractions, np.float32)[row]
        offset = get_pointer(index_map.row_offsets, np.int64)[row] + (0 if y < 0 else window_stride)
        if not offset - window_stride <= lower_offset <= offset:
            lower_offset = offset - 2 * window_stride
        while lower_offset != offset:
            upper, lower, lower_offset = lower, upper, lower_offset + window_stride
            _interpolate_row(
                sampling,
                offset_pointer(window, lower_offset),
                offset_pointer(usable, lower_offset),
                nodata,
                lower,
            )
        lower_weight = broadcast(y + 1 if y < 0 else y, np.float32)
        upper_weight, nearest_row = 1 - lower_weight, lower if y < 0 else upper
        for column in range(0, stride, LANES):
            index, position = row * stride + column, 3 * column
            total = load(upper, position) * upper_weight + load(lower, position) * lower_weight
            weight = (
                load(upper, position + LANES) * upper_weight + load(lower, position + LANES) * lower_weight
            )
            nearest = load(get_pointer(offset_pointer(nearest_row, position + 2 * LANES), plane), 0)
            values = select(load(owners, index) == owner, _normalise(total, weight, nearest, empty), empty)
            if not is_first:
                current = load(plane, index)
                values = select(current == empty, values, current)
            store(plane, index, values)
            has_nodata |= values == empty
    job.has_nodata = reduce_or(has_nodata)


@inline
def run_bilinear(job: Row, owners: Pointer, plane: Pointer, nodata: float, scratch_address: int) -> int:
    sampling, layer = get_row(job.sampling, SAMPLING), get_row(job.layer, LAYER)
    window = usable = get_pointer(scratch_address + WINDOW_OFFSET, plane)
    flags, block_rows = get_pointer(job.flags, np.uint8), (0, sampling.block_row_count)
    status = read_window(layer, sampling, flags, block_rows, scratch_address, window, nodata, job.owner)
    if status != SUCCEEDED:
        return status
    if job.mask_sampling:
        mask_sampling, mask_layer = get_row(job.mask_sampling, SAMPLING), get_row(job.mask_layer, LAYER)
        mask_address = scratch_address + sampling.scratch_size
        states = get_pointer(mask_address + WINDOW_OFFSET, np.int16)
        usable = get_pointer(mask_address + mask_sampling.scratch_size, plane)
        flags = offset_pointer(flags, sampling.block_row_count * sampling.block_column_count)
        block_rows = 0, mask_sampling.block_row_count
        status = read_window(
            mask_layer, mask_sampling, flags, block_rows, mask_address, states, float(NODATA), job.owner
        )
        if status != SUCCEEDED:
            # The parts of the mask are numbered after those of the band.
            return status if status == BLOCK_MISSING else int(layer.part_count) + status
        index_map = get_row(job.mask_index_map, INDEX_MAP)
        stride = index_map.stride
        for row in range(index_map.row_count):
            base, offsets = locate_row(index_map, states, row)
            for column in range(0, stride, LANES):
                is_clear = gather(base, load(offsets, column)) >= 0
                index = row * stride + column
                store(usable, index, select(is_clear, load(window, index), nodata))
    index_map = get_row(sampling.index_map, INDEX_MAP)
    is_separable = not index_map.map_stride and sampling.row_radius == sampling.column_radius == 1
    if (
        is_separable and 24 * index_map.stride <= WINDOW_OFFSET
    ):  # Two interpolated rows fit before the window.
        _place_separable(job, window, usable, owners, plane, nodata, get_pointer(scratch_address, np.float32))
    else:
        _place_bilinear(job, window, usable, owners, plane, nodata)
    return SUCCEEDED
