"""Finds, reads, verifies and decodes the blocks of a source window."""

import numpy as np

from nearcube.raster.kernels.codec import CHECKSUM_BYTES, compute_checksum, decode_plane
from nearcube.raster.kernels.jit import kernel, subroutine
from nearcube.raster.kernels.memory import (
    Array,
    Pointer,
    Row,
    close_file,
    get_address,
    get_pointer,
    get_row,
    offset_pointer,
    open_file,
    read_file,
)
from nearcube.raster.kernels.simd import (
    LANES,
    WIDE_LANES,
    broadcast,
    count_trailing_zeros,
    load_wide,
    pack_bits,
    store,
)
from nearcube.raster.kernels.tables import BLOCK_MISSING, INDEX_MAP, PART, SAMPLING, SOURCE, SUCCEEDED
from nearcube.raster.kernels.values import buffer_states, classify_block, convert_block
from nearcube.raster.pack_blocks import MAX_BLOCK_BYTES

# Scratch space holds a decoded block, the read buffer and the window, in this order.
_READ_BUFFER_OFFSET = 64 * 64 * 8
_READ_BUFFER_BYTES = 4 * MAX_BLOCK_BYTES
WINDOW_OFFSET = (_READ_BUFFER_OFFSET + _READ_BUFFER_BYTES + 128) & -64
_PART_BYTES = PART.itemsize


def compute_scratch_size(pixel_count: int) -> int:
    """Return the bytes that `read_window` uses for a window of `pixel_count` pixels."""
    return WINDOW_OFFSET + 4 * pixel_count + 256


@subroutine
def _flag_blocks(sampling: Row, owners: Pointer, owner: int, flags: Pointer) -> None:
    index_map = get_row(sampling.index_map, INDEX_MAP)
    row_count, stride = index_map.row_count, index_map.stride
    row_classes = get_pointer(sampling.row_classes, np.int64)
    for index in range(sampling.block_row_count * sampling.block_column_count):
        flags[index] = 0
    start = 0
    for end in range(1, row_count + 1):
        if end < row_count and row_classes[end] == row_classes[start]:
            continue
        ranges = offset_pointer(get_pointer(sampling.block_ranges, np.int64), row_classes[start] * stride)
        previous = 0
        for column in range(0, stride, WIDE_LANES):
            bits = 0
            for row in range(start, end):
                bits |= pack_bits(load_wide(owners, row * stride + column) == owner)
                if bits == -1:
                    break
            if stride - column < WIDE_LANES:
                bits &= (1 << (stride - column)) - 1
            while bits:
                packed = ranges[column + count_trailing_zeros(bits)]
                bits &= bits - 1
                if packed != previous:
                    previous = packed
                    for block_row in range(packed & 0xFFFF, packed >> 16 & 0xFFFF):
                        for block_column in range(packed >> 32 & 0xFFFF, packed >> 48):
                            flags[block_row * sampling.block_column_count + block_column] = 1
        start = end


@kernel
def flag_job_blocks(jobs: Array, owners: Array, flags: Array) -> None:
    """Write which blocks the pixels of each job's owner sample to `flags`, and point the jobs there."""
    output = get_pointer(flags, np.uint8)
    for index in range(len(jobs)):
        job = jobs[index]
        job.flags = get_address(output)
        job_owners = offset_pointer(get_pointer(owners, np.int16), job.owner_offset)
        for address in (job.sampling, job.mask_sampling):
            if address:
                sampling = get_row(address, SAMPLING)
                _flag_blocks(sampling, job_owners, job.owner, output)
                output = offset_pointer(output, sampling.block_row_count * sampling.block_column_count)


@subroutine
def _read_range(source: Row, offset: int, byte_count: int, output: Pointer) -> bool:
    if source.data_address:
        data = get_pointer(source.data_address + offset, np.uint8)
        for index in range(byte_count):
            output[index] = data[index]
        return True
    is_open = source.descriptor >= 0
    descriptor = np.int32(source.descriptor) if is_open else open_file(source.path_address, np.int32(0))
    read_count: int = read_file(descriptor, get_address(output), byte_count, offset)
    if not is_open:
        close_file(descriptor)
    return read_count == byte_count


@subroutine
def _find_block(layer: Row, block_id: int) -> tuple[int, int]:
    for part_index in range(layer.part_count):
        part = get_row(layer.parts + part_index * _PART_BYTES, PART)
        ids = get_pointer(part.ids, np.uint32)
        low, count = 0, part.block_count
        while count > 1:
            half = count >> 1
            low += half if ids[low + half] <= block_id else 0
            count -= half
        if count and ids[low] == block_id:
            return part_index, low
    return -1, 0


@subroutine
def read_window(
    layer: Row,
    sampling: Row,
    flags: Pointer,
    block_rows: tuple[int, int],
    scratch_address: int,
    window: Pointer,
    nodata: float,
    clear_state: int,
) -> int:
    """Decode the flagged blocks in the window's range of `block_rows` into `window`; return the status."""
    size, stride, column_count = sampling.block_size, sampling.stride, sampling.block_column_count
    pixel_count = sampling.height * stride
    decoded = get_pointer(scratch_address, np.int16)
    buffer = get_pointer(scratch_address + _READ_BUFFER_OFFSET, np.uint8)
    if sampling.needs_fill:
        for index in range(0, pixel_count, LANES):
            store(window, index, broadcast(nodata, window))

    offsets = get_pointer(0, np.int64)
    part_index = position = buffered_end = buffer_offset = 0
    for index in range(block_rows[0] * column_count, block_rows[1] * column_count):
        if not flags[index]:
            continue
        block_row = sampling.first_block_row + index // column_count
        block_column = sampling.first_block_column + index % column_count
        block_id = block_row * ((sampling.raster_width + size - 1) // size) + block_column
        if position == buffered_end:
            part_index, position = _find_block(layer, block_id)
            if part_index < 0:
                return BLOCK_MISSING
            part = get_row(layer.parts + part_index * _PART_BYTES, PART)
            offsets = get_pointer(part.offsets, np.int64)
            buffer_offset = offsets[position]
            buffered_end = position + 1
            for step in range(1, min(column_count - index % column_count, part.block_count - position)):
                is_next = (
                    flags[index + step] and get_pointer(part.ids, np.uint32)[buffered_end] == block_id + step
                )
                if not is_next or offsets[buffered_end + 1] - buffer_offset > _READ_BUFFER_BYTES:
                    break
                buffered_end += 1
            byte_count = offsets[buffered_end] - buffer_offset
            if not _read_range(get_row(part.source, SOURCE), buffer_offset, byte_count, buffer):
                return part_index

        block = offset_pointer(buffer, offsets[position] - buffer_offset)
        byte_count = offsets[position + 1] - offsets[position]
        position += 1
        if (
            compute_checksum(block, byte_count, layer.checksum_seed + block_id)
            != get_pointer(block, np.int64)[0]
        ):
            return part_index
        encoded = offset_pointer(block, CHECKSUM_BYTES)
        for plane in range(layer.plane_count):
            byte_count = decode_plane(encoded, size, offset_pointer(decoded, plane * size * size))
            encoded = offset_pointer(encoded, byte_count)
        row_count = min(size, sampling.raster_height - block_row * size)
        start = (block_row * size - sampling.top) * stride + block_column * size - sampling.left
        output = offset_pointer(window, start)
        planes = get_pointer(decoded, np.uint16)
        if layer.mask_rule:
            classify_block(layer, planes, size, row_count, get_pointer(output, np.int16), stride, clear_state)
        else:
            convert_block(layer, planes, size, row_count, output, stride, nodata)
        for column in range(sampling.raster_width - block_column * size, size if sampling.needs_fill else 0):
            for row in range(row_count):
                output[row * stride + column] = nodata

    if sampling.buffer_reach_count:
        states = get_pointer(window, np.int16)
        buffer_states(sampling, states, offset_pointer(states, pixel_count + 2 * LANES))
    return SUCCEEDED
