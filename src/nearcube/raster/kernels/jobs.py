"""Reads layers and resamples them into mosaics."""

import numpy as np

from nearcube.raster.kernels.bilinear import run_bilinear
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
from nearcube.raster.kernels.resampling import gather, locate_row
from nearcube.raster.kernels.simd import (
    LANES,
    WIDE_LANES,
    Vector,
    broadcast,
    load,
    load_like,
    load_wide,
    pack_bits,
    select,
    store,
)
from nearcube.raster.kernels.tables import BLOCK_MISSING, INDEX_MAP, LAYER, SAMPLING, SUCCEEDED
from nearcube.raster.kernels.windows import WINDOW_OFFSET, read_window


@inline
def _place_values(
    values: Vector, index: int, owners: Pointer, owner: int, is_first: int, plane: Pointer, nodata: float
) -> Vector:
    values = select(load_like(owners, index, values) == owner, values, nodata)
    if not is_first:
        current = load_like(plane, index, values)
        values = select(current == nodata, values, current)
    store(plane, index, values)
    return values


@subroutine
def _place_nearest(
    job: Row, rows: tuple[int, int], window: Pointer, owners: Pointer, plane: Pointer, nodata: float
) -> None:
    index_map = get_row(get_row(job.sampling, SAMPLING).index_map, INDEX_MAP)
    stride, owner, is_first, clear_state = index_map.stride, job.owner, job.is_first, job.clear_state
    contiguous_end = stride - LANES if index_map.is_contiguous else 0
    wide_end = contiguous_end & -WIDE_LANES
    clear_bits = nodata_bits = 0
    for row in range(rows[0], rows[1]):
        base, offsets = locate_row(index_map, window, row)
        first_offset, start = offsets[0], row * stride
        for column in range(0, wide_end, WIDE_LANES):
            wide = load_wide(base, first_offset + column)
            wide = _place_values(wide, start + column, owners, owner, is_first, plane, nodata)
            clear_bits |= pack_bits(wide == clear_state)
            nodata_bits |= pack_bits(wide == nodata)
        for column in range(wide_end, stride, LANES):
            if column < contiguous_end:
                values = load(base, first_offset + column)
            else:
                values = gather(base, load(offsets, column))
            values = _place_values(values, start + column, owners, owner, is_first, plane, nodata)
            clear_bits |= pack_bits(values == clear_state)
            nodata_bits |= pack_bits(values == nodata)
    job.has_clear |= clear_bits != 0
    job.has_nodata |= nodata_bits != 0


@inline
def _run_nearest(job: Row, owners: Pointer, plane: Pointer, nodata: float, scratch_address: int) -> int:
    sampling, layer = get_row(job.sampling, SAMPLING), get_row(job.layer, LAYER)
    index_map = get_row(sampling.index_map, INDEX_MAP)
    row_classes, flags = get_pointer(sampling.row_classes, np.int64), get_pointer(job.flags, np.uint8)
    end = 0
    while end < index_map.row_count:
        start, end = end, index_map.row_count
        window = get_pointer(scratch_address + WINDOW_OFFSET, plane)
        block_rows = 0, sampling.block_row_count
        if sampling.is_streamed:  # Each row of blocks reuses the same memory, which stays in the L2 cache.
            end = start + 1
            while end < index_map.row_count and row_classes[end] == row_classes[start]:
                end += 1
            block_row = (
                get_pointer(sampling.block_ranges, np.int64)[row_classes[start] * index_map.stride] & 0xFFFF
            )
            block_rows = block_row, block_row + 1
            window = offset_pointer(window, -block_row * sampling.block_size * sampling.stride)
        status = read_window(
            layer, sampling, flags, block_rows, scratch_address, window, nodata, job.clear_state
        )
        if status != SUCCEEDED:
            return status
        _place_nearest(job, (start, end), window, owners, plane, nodata)
    return SUCCEEDED


@kernel
def run_jobs(
    jobs: Array, owners: Array, planes: Array, nodata: float, scratch: Array, bilinear: bool | None
) -> int:
    """Add each job's layer to its plane, and return the number of jobs that failed.

    The jobs of a plane are consecutive, and are skipped once it is complete. With `bilinear` None, the
    interpolation is not compiled.
    """
    scratch_address = get_address(get_pointer(scratch, scratch))
    failure_count = 0
    complete_offset = -1
    for index in range(len(jobs)):
        job = jobs[index]
        job.status = SUCCEEDED
        if job.plane_offset == complete_offset:
            continue
        job.status, job.has_clear, job.has_nodata = BLOCK_MISSING, False, False
        plane = offset_pointer(get_pointer(planes, planes), job.plane_offset)
        job_owners = offset_pointer(get_pointer(owners, np.int16), job.owner_offset)
        if job.sampling:
            if bilinear is not None and get_row(job.sampling, SAMPLING).row_fractions:
                job.status = run_bilinear(job, job_owners, plane, nodata, scratch_address)
            else:
                job.status = _run_nearest(job, job_owners, plane, nodata, scratch_address)
        if job.status != SUCCEEDED:
            job.has_clear, job.has_nodata = False, True
            failure_count += 1
            for offset in range(0, planes.shape[1] if job.is_first else 0, LANES):
                store(plane, offset, broadcast(nodata, plane))
        if not job.has_nodata:
            complete_offset = job.plane_offset
    return failure_count
