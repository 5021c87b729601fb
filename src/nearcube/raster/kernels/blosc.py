"""Writes planes as standard Blosc frames with byte shuffle and LZ4.

The only LZ4 match that is tried is the row above, 64 bytes at a time. That finds masked areas, the repeated
rows of upsampled bands and most runs of equal high bytes; see journal/pixel-path.md.

A plane whose columns come in equal pairs is shuffled with a pair as its element. The second half of each
block then repeats the first, and takes one match.
"""

import numpy as np

from nearcube.raster.kernels.jit import inline, kernel, subroutine
from nearcube.raster.kernels.memory import (
    Array,
    Pointer,
    Row,
    get_item_size,
    get_pointer,
    get_row,
    offset_pointer,
)
from nearcube.raster.kernels.resampling import gather, locate_row
from nearcube.raster.kernels.simd import (
    LANE_INDICES,
    LANES,
    WIDE_LANES,
    broadcast,
    convert,
    count_trailing_zeros,
    load,
    load_wide,
    pack_bits,
    reduce_or,
    select,
    store,
)
from nearcube.raster.kernels.tables import INDEX_MAP, NODATA

_HEADER_BYTES = 16
# Format version 2, LZ4 format version 1, and the flags for byte shuffle, unsplit blocks and LZ4.
_HEADER_START = 2 | 1 << 8 | (0x01 | 0x10 | 0x20) << 16
_MIN_MATCH = 8
_LAST_LITERALS = 12  # LZ4 allows no match to start in the last 12 bytes.


@inline
def _write_length(output: Pointer, end: int, length: int) -> int:
    if length >= 15:
        length -= 15
        while length >= 255:
            output[end] = 255
            end += 1
            length -= 255
        output[end] = length
        end += 1
    return end


@inline
def _write_literals(output: Pointer, end: int, literals: Pointer, count: int, match_code: int) -> int:
    output[end] = min(count, 15) << 4 | min(match_code, 15)
    end = _write_length(output, end + 1, count)
    store(output, end, load_wide(literals, 0))
    for index in range(WIDE_LANES, count, WIDE_LANES):
        store(output, end + index, load_wide(literals, index))
    return end + count


@inline
def _write_match(output: Pointer, end: int, distance: int, match_code: int) -> int:
    output[end] = distance & 255
    output[end + 1] = distance >> 8
    return _write_length(output, end + 2, match_code)


@subroutine
def _compress_block(data: Pointer, size: int, distance: int, is_repeated: bool, output: Pointer) -> int:
    """Compress `size` bytes, followed by a copy of them if `is_repeated`; return the compressed size."""
    limit = size - _LAST_LITERALS
    end = literal_start = 0
    position = distance
    while position < limit:
        equal = pack_bits(load_wide(data, position) == load_wide(data, position - distance))
        starts = np.uint64(equal)
        starts &= starts >> np.uint64(1)
        starts &= starts >> np.uint64(2)
        starts &= starts >> np.uint64(4)
        if not starts:
            position += WIDE_LANES - _MIN_MATCH + 1
            continue
        skipped = count_trailing_zeros(np.int64(starts))
        match_start = position + skipped
        if match_start + _MIN_MATCH > limit:
            break
        different = ~equal & (-1 << skipped)
        while not different and position < limit:
            position += WIDE_LANES
            different = ~pack_bits(load_wide(data, position) == load_wide(data, position - distance))
        position = min(position + count_trailing_zeros(different), limit)
        match_code = position - match_start - 4
        literals = offset_pointer(data, literal_start)
        end = _write_literals(output, end, literals, match_start - literal_start, match_code)
        end = _write_match(output, end, distance, match_code)
        literal_start = position
    if is_repeated:
        match_code = size - _LAST_LITERALS - 4
        literals = offset_pointer(data, literal_start)
        end = _write_literals(output, end, literals, size - literal_start, match_code)
        end = _write_match(output, end, size, match_code)
        literal_start = size - _LAST_LITERALS
    return _write_literals(output, end, offset_pointer(data, literal_start), size - literal_start, 0)


@subroutine
def _shuffle_rows(
    source: Pointer,
    index_map: Row,
    first_row: int,
    row_count: int,
    width: int,
    empty_bits: int,
    fill_bits: int,
    streams: Pointer,
) -> bool:
    """Resample rows into one stream for each byte of a value, and return whether any value has data."""
    item_size, stream_size = get_item_size(source), row_count * width
    row_offsets = get_pointer(index_map.row_offsets, np.int64)
    contiguous_end = index_map.stride - LANES if index_map.is_contiguous else 0
    wide_end = contiguous_end & -WIDE_LANES if item_size == 2 else 0
    differences, data_bits = broadcast(0, source), 0
    for row in range(row_count):
        start = row * width
        if row and width >= WIDE_LANES and row_offsets[first_row + row] == row_offsets[first_row + row - 1]:
            for byte in range(item_size):
                target = offset_pointer(streams, byte * stream_size + start)
                for column in range(0, width, WIDE_LANES):
                    index = min(column, width - WIDE_LANES)
                    store(target, index, load_wide(target, index - width))
            continue
        base, offsets = locate_row(index_map, source, first_row + row)
        for column in range(0, wide_end, WIDE_LANES):
            wide = load_wide(base, column)
            data_bits |= pack_bits(wide != empty_bits)
            store(streams, start + column, convert(wide, np.uint8))
            store(streams, stream_size + start + column, convert(wide >> 8, np.uint8))
        for column in range(wide_end, width, LANES):
            values = load(base, column) if column < contiguous_end else gather(base, load(offsets, column))
            differences |= values ^ empty_bits
            if item_size > 2:
                values = select(values == empty_bits, fill_bits, values)
            remaining_count = stream_size - start - column
            for byte in range(item_size):
                index = byte * stream_size + start + column
                stream_bytes = convert(values >> 8 * byte, np.uint8)
                if remaining_count < LANES:  # The next stream begins within this vector.
                    is_inside = load(get_pointer(LANE_INDICES, np.int16), 0) < remaining_count
                    stream_bytes = select(is_inside, stream_bytes, load(streams, index))
                store(streams, index, stream_bytes)
    return bool(reduce_or(differences) | data_bits)


@kernel
def encode_frames(
    planes: Array,
    index_map_address: int,
    width: int,
    is_paired: bool,
    block_row_count: int,
    empty_bits: int,
    fill_bits: int,
    scratch: Array,
    output: Array,
    sizes: Array,
) -> int:
    """Resample each of the integer `planes` and append its frame to `output`; return the total size.

    A plane of nothing but `empty_bits` gets no frame, and 0 in `sizes`. In 32-bit planes, `empty_bits` is
    written as `fill_bits`. `scratch` holds one block of `block_row_count` rows. With `is_paired`, each of the
    `width` columns is stored twice; a row must then have 16 bytes or more, and a block less than 64 KiB.
    """
    index_map = get_row(index_map_address, INDEX_MAP)
    height, item_size = index_map.row_count, planes.itemsize
    block_count = (height + block_row_count - 1) // block_row_count
    shuffled = get_pointer(scratch, np.uint8)
    element_size = item_size * (2 if is_paired else 1)
    total_size = 0
    for plane in range(len(planes)):
        source = offset_pointer(get_pointer(planes, planes), plane * planes.shape[1])
        frame = offset_pointer(get_pointer(output, np.uint8), total_size)
        header = get_pointer(frame, np.int32)
        end = _HEADER_BYTES + 4 * block_count
        has_data = False
        for block in range(block_count):
            row_count = min(block_row_count, height - block * block_row_count)
            first_row = block * block_row_count
            has_data |= _shuffle_rows(
                source, index_map, first_row, row_count, width, empty_bits, fill_bits, shuffled
            )
            raw_size = row_count * width * item_size
            payload = offset_pointer(frame, end + 4)
            size = _compress_block(shuffled, raw_size, width, is_paired, payload)
            if size >= raw_size and not is_paired:
                size = raw_size
                for index in range(0, size, WIDE_LANES):
                    store(payload, index, load_wide(shuffled, index))
            header[4 + block] = end
            get_pointer(payload, np.int32)[-1] = size
            end += 4 + size
        header[0] = _HEADER_START | element_size << 24
        header[1] = height * width * element_size
        header[2] = min(block_row_count, height) * width * element_size
        header[3] = end
        sizes[plane] = end if has_data else 0
        total_size += sizes[plane]
    return total_size


@kernel
def decode_reflectance(stored: Array, scale: float, output: Array) -> None:
    """Convert the int16 vector `stored` to float32 as xarray does: in float64, with NaN for nodata."""
    for index in range(len(stored)):
        output[index] = np.nan if stored[index] == NODATA else stored[index] * scale
