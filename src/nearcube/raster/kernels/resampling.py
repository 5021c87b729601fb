"""Resamples source windows into mosaics."""

import numpy as np

from nearcube.raster.kernels.jit import inline, kernel, subroutine
from nearcube.raster.kernels.memory import (
    Array,
    Pointer,
    Row,
    get_address,
    get_pointer,
    get_row,
    offset_pointer,
)
from nearcube.raster.kernels.simd import (
    LANES,
    Vector,
    absolute,
    broadcast,
    convert,
    floor,
    get_lane,
    load,
    maximum,
    reduce_and,
    reduce_or,
    reinterpret,
    select,
    store,
    take,
)
from nearcube.raster.kernels.tables import BLOCK_MISSING, INDEX_MAP, LAYER, NODATA, SAMPLING, SUCCEEDED
from nearcube.raster.kernels.windows import read_window

MIN_WEIGHT = 1e-4  # Usable neighbours with a smaller total weight are rounding noise.


@inline
def gather(source: Pointer, offsets: Vector) -> Vector:
    """Return `source[offsets]`, by permuting the vectors at the first and last offset if they suffice."""
    first = get_lane(offsets, 0)
    from_first = reinterpret(offsets - first, np.uint32)
    near_first = from_first < LANES
    if reduce_and(near_first):
        return take(load(source, first), from_first)
    last = max(get_lane(offsets, LANES - 1) - (LANES - 1), 0)
    from_last = reinterpret(offsets - last, np.uint32)
    if reduce_and(near_first | (from_last < LANES)):
        return select(near_first, take(load(source, first), from_first), take(load(source, last), from_last))
    return take(source, offsets)


@inline
def locate_row(index_map: Row, source: Pointer, row: int) -> tuple[Pointer, Pointer]:
    """Return the base pointer into `source` and the column offsets of the target's `row`."""
    return (
        offset_pointer(source, get_pointer(index_map.row_offsets, np.int64)[row]),
        offset_pointer(get_pointer(index_map.column_offsets, np.int32), row * index_map.map_stride),
    )


@kernel
def resample_planes(index_map_address: int, sources: Array, targets: Array) -> None:
    """Apply an index map to each row of `sources`, which is a flattened plane."""
    index_map = get_row(index_map_address, INDEX_MAP)
    stride = index_map.stride
    for plane in range(len(sources)):
        source = offset_pointer(get_pointer(sources, sources), plane * sources.shape[1])
        target = offset_pointer(get_pointer(targets, targets), plane * targets.shape[1])
        for row in range(index_map.row_count):
            base, offsets = locate_row(index_map, source, row)
            for column in range(0, stride, LANES):
                store(target, row * stride + column, gather(base, load(offsets, column)))


@subroutine
def _place_nearest(job: Row, window: Pointer, owners: Pointer, plane: Pointer, nodata: float) -> None:
    index_map = get_row(get_row(job.sampling, SAMPLING).index_map, INDEX_MAP)
    stride, owner, is_first, clear_state = index_map.stride, job.owner, job.is_first, job.clear_state
    contiguous_end = stride - LANES if index_map.is_contiguous else 0
    empty = broadcast(nodata, plane)
    has_clear = has_nodata = empty != empty
    for row in range(index_map.row_count):
        base, offsets = locate_row(index_map, window, row)
        first_offset = offsets[0]
        for column in range(0, stride, LANES):
            index = row * stride + column
            if column < contiguous_end:
                values = load(base, first_offset + column)
            else:
                values = gather(base, load(offsets, column))
            values = select(load(owners, index) == owner, values, empty)
            if not is_first:
                current = load(plane, index)
                values = select(current == empty, values, current)
            store(plane, index, values)
            has_clear |= values == clear_state
            has_nodata |= values == empty
    job.has_clear = reduce_or(has_clear)
    job.has_nodata = reduce_or(has_nodata)


@subroutine
def _place_bilinear(
    job: Row, window: Pointer, usable: Pointer, owners: Pointer, plane: Pointer, nodata: float
) -> None:
    sampling = get_row(job.sampling, SAMPLING)
    index_map = get_row(sampling.index_map, INDEX_MAP)
    stride, map_stride, window_stride = index_map.stride, index_map.map_stride, sampling.stride
    row_radius, column_radius = sampling.row_radius, sampling.column_radius
    row_taps, column_taps = int(np.ceil(2 * row_radius)), int(np.ceil(2 * column_radius))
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
                first_y, first_x = floor(y - row_radius) + 1, floor(x - column_radius) + 1
                corners = offsets + convert(first_y, np.int32) * window_stride + convert(first_x, np.int32)
                total = total_weight = broadcast(0, np.float32)
                for row_tap in range(row_taps):
                    row_weight = maximum(1 - absolute(first_y + row_tap - y) * (1 / row_radius), 0)
                    for tap in range(column_taps):
                        values = gather(offset_pointer(usable_base, row_tap * window_stride + tap), corners)
                        weight = row_weight * maximum(
                            1 - absolute(first_x + tap - x) * (1 / column_radius), 0
                        )
                        is_usable = values != empty
                        total = select(is_usable, total + weight * convert(values, np.float32), total)
                        total_weight = select(is_usable, total_weight + weight, total_weight)
                nearest = gather(base, offsets)
                is_interpolated = (nearest != empty) & (total_weight > MIN_WEIGHT)
                values = select(is_interpolated, convert(total / total_weight, plane), nearest)
                current = select(is_selected, values, current)
            store(plane, index, current)
            has_nodata |= current == empty
    job.has_nodata = reduce_or(has_nodata)


@subroutine
def _interpolate_window(job: Row, window: Pointer, owners: Pointer, plane: Pointer, nodata: float) -> None:
    usable = window
    if job.mask_sampling:
        mask_sampling = get_row(job.mask_sampling, SAMPLING)
        states = get_pointer(get_address(window) + get_row(job.sampling, SAMPLING).scratch_size, np.int16)
        usable = get_pointer(get_address(states) + mask_sampling.scratch_size, window)
        mask_layer = get_row(job.mask_layer, LAYER)
        status = read_window(mask_layer, mask_sampling, owners, job.owner, states, float(NODATA), job.owner)
        if status != SUCCEEDED:
            # The parts of the mask are numbered after those of the band.
            job.status = status if status == BLOCK_MISSING else get_row(job.layer, LAYER).part_count + status
            return
        index_map = get_row(job.mask_index_map, INDEX_MAP)
        stride = index_map.stride
        for row in range(index_map.row_count):
            base, offsets = locate_row(index_map, states, row)
            for column in range(0, stride, LANES):
                is_clear = gather(base, load(offsets, column)) >= 0
                index = row * stride + column
                store(usable, index, select(is_clear, load(window, index), nodata))
    _place_bilinear(job, window, usable, owners, plane, nodata)


@kernel
def run_jobs(
    jobs: Array, owners: Array, planes: Array, nodata: float, scratch: Array, bilinear: bool | None
) -> int:
    """Add each job's layer to its plane, and return the number of jobs that failed.

    The jobs of a plane are consecutive, and are skipped once it is complete. With `bilinear` None, the
    interpolation is not compiled.
    """
    window = get_pointer(scratch, planes)
    failure_count = 0
    complete_offset = -1
    for index in range(len(jobs)):
        job = jobs[index]
        job.status = SUCCEEDED
        if job.plane_offset == complete_offset:
            continue
        job.status, job.has_clear, job.has_nodata = BLOCK_MISSING, False, True
        plane = offset_pointer(get_pointer(planes, planes), job.plane_offset)
        job_owners = offset_pointer(get_pointer(owners, np.int16), job.owner_offset)
        sampling = get_row(job.sampling, SAMPLING)
        if job.sampling:
            layer = get_row(job.layer, LAYER)
            job.status = read_window(layer, sampling, job_owners, job.owner, window, nodata, job.clear_state)
        if job.status == SUCCEEDED:
            if bilinear is not None and sampling.row_fractions:
                _interpolate_window(job, window, job_owners, plane, nodata)
            else:
                _place_nearest(job, window, job_owners, plane, nodata)
        failure_count += job.status != SUCCEEDED
        if not job.has_nodata:
            complete_offset = job.plane_offset
    return failure_count
