"""Undoes the horizontal differencing of TIFF tiles."""

from nearcube.raster.kernels.jit import kernel
from nearcube.raster.kernels.memory import Array, get_pointer, offset_pointer
from nearcube.raster.kernels.simd import LANES, accumulate_lanes, broadcast, get_lane, load, store


@kernel
def accumulate_rows(differences: Array, output: Array, row: int, column: int) -> None:
    """Write the running sums of each row of `differences` to the window of `output` at `row`, `column`.

    Both arrays are contiguous. TIFF makes the width of a tile a multiple of `LANES`.
    """
    height, width = differences.shape
    for y in range(height):
        source = offset_pointer(get_pointer(differences, differences), y * width)
        target = offset_pointer(get_pointer(output, output), (row + y) * output.shape[1] + column)
        total = broadcast(0, source)
        for x in range(0, width, LANES):
            sums = accumulate_lanes(load(source, x))
            store(target, x, sums + total)
            total += get_lane(sums, LANES - 1)
