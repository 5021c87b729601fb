"""Per-pixel arithmetic on stacks of flattened planes, whose size is a multiple of `WIDE_LANES`.

`bounds[i]` to `bounds[i + 1]` are the planes of a stack that make output plane i.
"""

import numpy as np

from nearcube.raster.kernels.jit import inline, kernel, subroutine
from nearcube.raster.kernels.memory import Array, Pointer, get_pointer, offset_pointer
from nearcube.raster.kernels.simd import (
    LANES,
    WIDE_LANES,
    Vector,
    broadcast,
    convert,
    load,
    load_wide,
    maximum,
    midpoint,
    minimum,
    reduce_or,
    select,
    store,
)
from nearcube.raster.kernels.tables import NODATA

_MAX_REGISTER_DEPTH = 7  # Covers a month at a revisit of five days.


@inline
def _sort_pair(left: Vector, right: Vector) -> tuple[Vector, Vector]:
    return select(left < right, left, right), select(left < right, right, left)


@inline
def _load_level(source: Pointer, level: int, depth: int, size: int, empty: Vector) -> Vector:
    return load_wide(source, level * size) if level < depth else empty


@subroutine
def _compute_shallow_medians(stack: Pointer, depth: int, size: int, nodata: float, output: Pointer) -> None:
    """Sort in registers, after padding the stack with nodata to `_MAX_REGISTER_DEPTH`."""
    for index in range(0, size, WIDE_LANES):
        source = offset_pointer(stack, index)
        empty = broadcast(nodata, load_wide(source, 0))
        a, g = _sort_pair(load_wide(source, 0), _load_level(source, 6, depth, size, empty))
        c, d = _sort_pair(
            _load_level(source, 2, depth, size, empty), _load_level(source, 3, depth, size, empty)
        )
        e, f = _sort_pair(
            _load_level(source, 4, depth, size, empty), _load_level(source, 5, depth, size, empty)
        )
        (a, c), (b, e), (d, g) = (
            _sort_pair(a, c),
            _sort_pair(_load_level(source, 1, depth, size, empty), e),
            _sort_pair(d, g),
        )
        (a, b), (c, f), (d, e) = _sort_pair(a, b), _sort_pair(c, f), _sort_pair(d, e)
        (b, c), (e, g) = _sort_pair(b, c), _sort_pair(e, g)
        (c, d), (e, f) = _sort_pair(c, d), _sort_pair(e, f)
        (b, c), (d, e), (f, g) = _sort_pair(b, c), _sort_pair(d, e), _sort_pair(f, g)
        # Nodata sorts first, and each nodata value moves the middle up by half a rank.
        lower = select(f == empty, g, select(d == empty, f, select(b == empty, e, d)))
        upper = select(e == empty, g, select(c == empty, f, select(a == empty, e, d)))
        store(output, index, midpoint(lower, upper))


@kernel
def compute_medians(
    stack: Array, bounds: Array, networks: Array, nodata: float, scratch: Array, output: Array
) -> None:
    """Write medians. `networks[i]` is the address and length of the int32 comparator list for plane i."""
    size = stack.shape[1]
    tile = get_pointer(scratch, stack)
    for plane in range(len(output)):
        source = offset_pointer(get_pointer(stack, stack), bounds[plane] * size)
        depth = bounds[plane + 1] - bounds[plane]
        if 0 < depth <= _MAX_REGISTER_DEPTH:
            target = offset_pointer(get_pointer(output, output), plane * size)
            _compute_shallow_medians(source, depth, size, nodata, target)
            continue
        network, network_length = get_pointer(networks[plane, 0], np.int32), networks[plane, 1]
        for index in range(0, size, WIDE_LANES):
            empty = broadcast(nodata, load_wide(source, index))
            nodata_counts = convert(broadcast(0, empty), np.uint16)
            for level in range(depth):
                values = load_wide(source, level * size + index)
                nodata_counts = select(values == empty, nodata_counts + 1, nodata_counts)
                store(tile, level * WIDE_LANES, values)
            lower = upper = empty
            if reduce_or(nodata_counts < depth):
                for position in range(0, network_length, 2):
                    first, second = network[position], network[position + 1]
                    left, right = load_wide(tile, first), load_wide(tile, second)
                    store(tile, first, select(left < right, left, right))
                    store(tile, second, select(left < right, right, left))
                # Nodata sorts first, so the middle values are in the upper half.
                lower_ranks, upper_ranks = (nodata_counts + (depth - 1)) >> 1, (nodata_counts + depth) >> 1
                for level in range((depth - 1) >> 1, depth):
                    values = load_wide(tile, level * WIDE_LANES)
                    lower = select(lower_ranks == level, values, lower)
                    upper = select(upper_ranks == level, values, upper)
                lower = midpoint(lower, upper)
            store(get_pointer(output, output), plane * size + index, lower)


@kernel
def compute_means(stack: Array, bounds: Array, nodata: float, output: Array) -> None:
    """Write means, summed in float64."""
    size = stack.shape[1]
    source = get_pointer(stack, stack)
    for plane in range(len(output)):
        start, end = bounds[plane], bounds[plane + 1]
        for index in range(0, size, LANES):
            total = count = broadcast(0, np.float64)
            for level in range(start, end):
                values = load(source, level * size + index)
                has_data = values != nodata
                total = select(has_data, total + convert(values, np.float64), total)
                count = select(has_data, count + 1, count)
            means = select(count > 0, convert(total / count, source), nodata)
            store(get_pointer(output, output), plane * size + index, means)


@kernel
def count_values(stack: Array, bounds: Array, threshold: float, output: Array) -> None:
    """Write the int16 number of values above `threshold`."""
    size = stack.shape[1]
    source, target = get_pointer(stack, stack), get_pointer(output, np.int16)
    for plane in range(len(output)):
        start, end = bounds[plane], bounds[plane + 1]
        for index in range(0, size, WIDE_LANES):
            count = broadcast(0, load_wide(target, 0))
            for level in range(start, end):
                count = select(load_wide(source, level * size + index) > threshold, count + 1, count)
            store(target, plane * size + index, count)


@kernel
def compute_index(stacks: Array, unit: float, nodata: float) -> None:
    """Overwrite `stacks[0]` with EVI if there are three stacks, else with the normalised difference.

    `unit` is the stored value of 1.
    """
    size = stacks.shape[1] * stacks.shape[2]
    source = get_pointer(stacks, stacks)
    is_evi = len(stacks) == 3
    limit = 32767.0 if nodata == NODATA else 3e38
    for index in range(0, size, LANES):
        first = convert(load(source, index), np.float64)
        second = convert(load(source, size + index), np.float64)
        has_data = (first != nodata) & (second != nodata)
        numerator, denominator = (first - second) * unit, first + second
        if is_evi:
            blue = convert(load(source, 2 * size + index), np.float64)
            has_data &= blue != nodata
            numerator, denominator = numerator * 2.5, first + 6 * second - 7.5 * blue + unit
        ratio = convert(minimum(maximum(numerator / denominator, -limit), limit), source)
        store(source, index, select(has_data & (denominator != 0), ratio, nodata))


@kernel
def fill_gaps(
    addresses: Array, days: Array, centre: int, max_gap: int, nodata: float, output: Array, flags: Array
) -> None:
    """Write time step `centre` with its gaps interpolated, and int16 `flags` that are 1 where they were.

    `addresses` has the plane of each step, or 0 if the step is all nodata.
    """
    target = get_pointer(output, output)
    empty = broadcast(nodata, target)
    for index in range(0, output.shape[1], LANES):
        before = after = load(get_pointer(addresses[centre], target), index) if addresses[centre] else empty
        result = before
        is_filled = before == empty
        if reduce_or(is_filled):
            days_before = days_after = broadcast(0, np.float64)
            gap_lengths = broadcast(-1, np.int32)
            for distance in range(1, min(max_gap + 1, len(addresses))):
                is_open = before == empty
                gap_lengths = select(is_open, gap_lengths + 1, gap_lengths)
                step = centre - distance
                if step >= 0 and addresses[step]:
                    before = select(is_open, load(get_pointer(addresses[step], target), index), before)
                    days_before = select(is_open, days[centre] - days[step], days_before)
                is_open = after == empty
                gap_lengths = select(is_open, gap_lengths + 1, gap_lengths)
                step = centre + distance
                if step < len(addresses) and addresses[step]:
                    after = select(is_open, load(get_pointer(addresses[step], target), index), after)
                    days_after = select(is_open, days[step] - days[centre], days_after)
                if not reduce_or((before == empty) | (after == empty)):
                    break
            is_filled &= (before != empty) & (after != empty) & (gap_lengths <= max_gap)
            total = convert(before, np.float64) * days_after + convert(after, np.float64) * days_before
            result = select(is_filled, convert(total / (days_before + days_after), target), result)
        store(target, index, result)
        store(get_pointer(flags, np.int16), index, select(is_filled, broadcast(1, np.int16), 0))
