"""The block codec of packs: row differences, bit-packed 16 lanes at a time."""

import numpy as np

from nearcube.raster.kernels.jit import kernel, subroutine
from nearcube.raster.kernels.memory import Array, Pointer, get_pointer, offset_pointer
from nearcube.raster.kernels.simd import (
    LANES,
    broadcast,
    count_leading_zeros,
    load,
    reduce_add,
    reduce_or,
    reinterpret,
    select,
    shift_pair_right,
    store,
)
from nearcube.raster.pack_blocks import CHECKSUM_MULTIPLIER

CHECKSUM_BYTES = 8
_LOW_WORD = 0xFFFFFFFF
_EVEN_WORD_WEIGHTS = np.arange(1, 4 * LANES, 4, dtype=np.uint64) * CHECKSUM_MULTIPLIER


@subroutine
def compute_checksum(block: Pointer, byte_count: int, seed: int) -> int:
    """Return the checksum of the block of `byte_count` bytes, without its first `CHECKSUM_BYTES`."""
    words = get_pointer(offset_pointer(block, CHECKSUM_BYTES), np.uint32)
    word_count = (byte_count - CHECKSUM_BYTES) >> 2
    vector_end = word_count & -2 * LANES
    weights = load(get_pointer(_EVEN_WORD_WEIGHTS, np.uint64), 0)
    totals = broadcast(0, np.uint64)
    for index in range(0, vector_end >> 1, LANES):
        pairs = load(get_pointer(words, np.uint64), index)
        totals += (pairs & _LOW_WORD) * (weights & _LOW_WORD)
        totals += (pairs >> 32) * ((weights + 2 * CHECKSUM_MULTIPLIER) & _LOW_WORD)
        weights += 4 * LANES * CHECKSUM_MULTIPLIER
    for index in range(vector_end, word_count):
        seed += int(np.int64(words[index]) * ((2 * index + 1) * CHECKSUM_MULTIPLIER & _LOW_WORD))
    return seed + int(np.int64(reduce_add(totals)))


@subroutine
def _encode_plane(pixels: Pointer, stride: int, size: int, output: Pointer) -> int:
    code_bytes = size * size // 32
    words = get_pointer(offset_pointer(output, code_bytes), np.uint16)
    previous = broadcast(0, np.int16)
    pending = broadcast(0, np.uint16)
    bit_count = vector_index = codes = 0
    for column in range(0, size, LANES):
        for row in range(size):
            current = load(pixels, row * stride + column)
            difference = current - previous
            previous = current
            unused_bits = count_leading_zeros(reduce_or(difference ^ (difference >> 15)) * 2 + 1) - 48
            codes = codes >> 4 | unused_bits << 4
            output[vector_index >> 1] = codes
            vector_index += 1
            bits = reinterpret(difference, np.uint16) & (0xFFFF >> unused_bits)
            shift = bit_count & 15
            pending |= bits << shift
            store(words, bit_count & -16, pending)
            pending = select(shift >= unused_bits, (bits >> 1) >> (15 - shift), pending)
            bit_count += 16 - unused_bits
    store(words, bit_count & -16, pending)
    return code_bytes + ((bit_count + 15) & -16) * 2


@subroutine
def decode_plane(encoded: Pointer, size: int, pixels: Pointer) -> int:
    """Decode `size` x `size` int16 `pixels` and return the encoded size in bytes.

    The 32 bytes before and after the encoded plane must be readable.
    """
    code_bytes = size * size // 32
    words = get_pointer(offset_pointer(encoded, code_bytes), np.int16)
    code_words = get_pointer(encoded, np.uint32)
    current = broadcast(0, np.int16)
    bit_count = 0
    for column in range(0, size, LANES):
        for first_row in range(0, size, 8):
            codes = np.int64(code_words[0])
            code_words = offset_pointer(code_words, 1)
            for row in range(8):
                unused_bits = int(codes >> 4 * row & 15)
                bit_count += 16 - unused_bits
                index = bit_count & -16
                bits = shift_pair_right(load(words, index), load(words, index - LANES), bit_count)
                current += bits >> unused_bits
                store(pixels, (first_row + row) * size + column, current)
    return code_bytes + ((bit_count + 15) & -16) * 2


@kernel
def encode_window(
    planes: Array, size: int, origins: Array, seeds: Array, padded: Array, output: Array, offsets: Array
) -> None:
    """Encode the blocks at the pixel `origins` of the int16 `planes`, and fill in `offsets`.

    `padded` is scratch space for one block.
    """
    plane_count, height, width = planes.shape
    end = 0
    for index in range(len(seeds)):
        top, left = origins[0, index], origins[1, index]
        block = offset_pointer(get_pointer(output, np.uint8), end)
        byte_count = CHECKSUM_BYTES
        for plane in range(plane_count):
            pixels = offset_pointer(get_pointer(planes, np.int16), (plane * height + top) * width + left)
            stride = width
            if top + size > height or left + size > width:
                for row in range(size):
                    start = min(row, height - top - 1) * width
                    for column in range(size):
                        padded[row * size + column] = pixels[start + min(column, width - left - 1)]
                pixels, stride = get_pointer(padded, np.int16), size
            byte_count += _encode_plane(pixels, stride, size, offset_pointer(block, byte_count))
        get_pointer(block, np.int64)[0] = compute_checksum(block, byte_count, seeds[index])
        end += byte_count
        offsets[index + 1] = end


@kernel
def decode_blocks(data: Array, offsets: Array, planes: Array) -> None:
    """Decode the blocks at `offsets` of `data` into the int16 array `planes[block, plane, row, column]`."""
    block_count, plane_count, size, _ = planes.shape
    pixels = get_pointer(planes, np.int16)
    for index in range(block_count):
        encoded = offset_pointer(get_pointer(data, np.uint8), offsets[index] + CHECKSUM_BYTES)
        for _ in range(plane_count):
            encoded = offset_pointer(encoded, decode_plane(encoded, size, pixels))
            pixels = offset_pointer(pixels, size * size)
