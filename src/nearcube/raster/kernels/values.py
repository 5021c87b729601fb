"""Conversion of decoded samples into cube values and mask states."""

import numpy as np

from nearcube.raster.kernels.jit import inline, subroutine
from nearcube.raster.kernels.memory import Pointer, Row, get_pointer, get_row, offset_pointer
from nearcube.raster.kernels.simd import (
    LANE_INDICES,
    LANES,
    WIDE_LANES,
    Vector,
    absolute,
    broadcast,
    convert,
    load,
    load_wide,
    maximum,
    minimum,
    reduce_and,
    reinterpret,
    select,
    store,
    take,
)
from nearcube.raster.kernels.tables import FLOAT, MASK_RULE, NODATA, REJECTED, SIGNED, UNSIGNED

_FLOAT32_MAX = float(np.finfo(np.float32).max)
_FAR = 30000  # A distance in rows that exceeds every mask buffer.


@inline
def _load_samples(planes: Pointer, index: int, plane_size: int, plane_count: int, kind: int) -> Vector:
    words = load(planes, index)
    if plane_count == 1:
        signed = convert(reinterpret(words, np.int16), np.int32)
        return convert(select(kind == SIGNED, signed, convert(words, np.int32)), np.float64)
    bits = convert(words, np.uint64)
    for plane in range(1, plane_count):
        bits |= convert(load(planes, plane * plane_size + index), np.uint64) << (16 * plane)
    if kind == UNSIGNED:
        return convert(bits, np.float64)
    if plane_count == 4:
        return (
            reinterpret(bits, np.float64) if kind == FLOAT else convert(convert(bits, np.int64), np.float64)
        )
    narrow = convert(bits, np.int32)
    return (
        convert(reinterpret(narrow, np.float32), np.float64) if kind == FLOAT else convert(narrow, np.float64)
    )


@inline
def _has_data(samples: Vector, nodata: float) -> Vector:
    return absolute(select(samples == nodata, np.inf, samples)) < np.inf


@inline
def _classify_samples(samples: Vector, nodata: float, rule: Row, clear_state: int) -> Vector:
    bits = convert(minimum(maximum(samples, -(2.0**62)), 2.0**62), np.int64)
    is_listed = samples > np.inf
    for index in range(rule.keep_count):
        is_listed |= samples == get_pointer(rule.keep_values, np.float64)[index]
    has_data = (_has_data(samples, nodata) | is_listed) & ((bits & rule.nodata_bits) == 0)
    for index in range(rule.nodata_count):
        has_data &= samples != get_pointer(rule.nodata_values, np.float64)[index]
    is_clear = (bits & rule.reject_bits) == 0
    if rule.keep_count >= 0:
        is_clear &= is_listed
    return select(has_data, select(is_clear, broadcast(clear_state, np.int16), REJECTED), NODATA)


@inline
def _store_shifted(words: Vector, bias: float, source_nodata: float, output: Pointer, index: int) -> None:
    shifted = convert(minimum(words, 32767 - int(bias)) + int(bias), output)
    store(output, index, select(words == int(source_nodata), NODATA, shifted))


@subroutine
def convert_block(
    layer: Row, planes: Pointer, size: int, row_count: int, output: Pointer, stride: int, nodata: float
) -> None:
    """Write the values of the first `row_count` rows of a block's uint16 `planes`."""
    gain, bias, source_nodata = layer.gain, layer.bias, layer.nodata
    plane_count, kind = layer.plane_count, layer.sample_kind
    is_shift = nodata == NODATA and gain == 1 and -32767 <= bias <= 0 and bias == int(bias)
    has_word_nodata = 0 <= source_nodata <= 65535 and source_nodata == int(source_nodata)
    if is_shift and has_word_nodata and plane_count == 1 and kind == UNSIGNED:
        # Sentinel-2: the result of the general case, in 16-bit arithmetic.
        for row in range(row_count):
            target = offset_pointer(output, row * stride)
            if size == WIDE_LANES:
                _store_shifted(load_wide(planes, row * size), bias, source_nodata, target, 0)
                continue
            for column in range(0, size, LANES):
                _store_shifted(load(planes, row * size + column), bias, source_nodata, target, column)
        return
    limit = 32767.0 if nodata == NODATA else _FLOAT32_MAX
    for row in range(row_count):
        for column in range(0, size, LANES):
            samples = _load_samples(planes, row * size + column, size * size, plane_count, kind)
            values = convert(minimum(maximum(samples * gain + bias, -limit), limit), output)
            store(output, row * stride + column, select(_has_data(samples, source_nodata), values, nodata))


@subroutine
def classify_block(
    layer: Row, planes: Pointer, size: int, row_count: int, output: Pointer, stride: int, clear_state: int
) -> None:
    """Write the mask states of the first `row_count` rows of a block's uint16 `planes`."""
    rule, plane_count, kind = get_row(layer.mask_rule, MASK_RULE), layer.plane_count, layer.sample_kind
    small_values = convert(load(get_pointer(LANE_INDICES, np.int16), 0), np.float64)
    table = _classify_samples(small_values, layer.nodata, rule, clear_state)
    for row in range(row_count):
        for column in range(0, size, LANES):
            words = load(planes, row * size + column)
            if plane_count == 1 and reduce_and(words < LANES):
                states = take(table, words)
            else:
                samples = _load_samples(planes, row * size + column, size * size, plane_count, kind)
                states = _classify_samples(samples, layer.nodata, rule, clear_state)
            store(output, row * stride + column, states)


@subroutine
def buffer_states(sampling: Row, states: Pointer, distances: Pointer) -> None:
    """Reject the clear `states` of a window that lie within the buffer of a rejected one.

    `distances` is scratch space of the window's size. The result is wrong within the buffer's radius of the
    window's sides, a margin that nothing samples.
    """
    stride = sampling.stride
    size = sampling.height * stride
    for index in range(0, size, LANES):
        above = load(distances, index - stride) + 1 if index >= stride else broadcast(_FAR, np.int16)
        store(distances, index, select(load(states, index) == REJECTED, 0, minimum(above, _FAR)))
    for index in range(size - stride - LANES, -1, -LANES):
        store(distances, index, minimum(load(distances, index), load(distances, index + stride) + 1))
    reaches = get_pointer(sampling.buffer_reaches, np.int16)
    radius = sampling.buffer_reach_count - 1
    for index in range(radius, size - radius, LANES):
        slack = broadcast(1, np.int16)
        for shift in range(radius + 1):
            nearest = minimum(load(distances, index - shift), load(distances, index + shift))
            slack = minimum(slack, nearest - reaches[shift])
        current = load(states, index)
        store(states, index, select(slack <= 0, minimum(current, REJECTED), current))
