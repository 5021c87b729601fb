"""Applies index maps."""

import numpy as np

from nearcube.raster.kernels.jit import inline, kernel
from nearcube.raster.kernels.memory import (
    Array,
    Pointer,
    Row,
    get_pointer,
    get_row,
    offset_pointer,
)
from nearcube.raster.kernels.simd import (
    LANES,
    Vector,
    get_lane,
    load,
    reduce_and,
    reinterpret,
    select,
    store,
    take,
)
from nearcube.raster.kernels.tables import INDEX_MAP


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
