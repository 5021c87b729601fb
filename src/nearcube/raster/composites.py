"""Computes the time steps of a cell's variables, in batches whose memory is bounded."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from nearcube.raster.kernels import temporal
from nearcube.raster.kernels.resampling import resample_planes
from nearcube.raster.kernels.simd import WIDE_LANES
from nearcube.raster.kernels.tables import REJECTED
from nearcube.raster.missing_inputs import MissingInputs
from nearcube.raster.mosaics import DayMosaics
from nearcube.raster.sampling import CellSampler
from nearcube.raster.scene_layers import SceneOpener
from nearcube.raster.time_steps import TimeStep
from nearcube.raster.variables import NODATA_VALUES, STORED_UNITS, Variable
from nearcube.raster.work_grids import WorkGrid
from nearcube.raster.workspace import get_address, get_buffer
from nearcube.spec.recipe import Recipe

# Small cells are computed many time steps at a time, to spread the interpreter's overhead.
BATCH_PIXEL_COUNT = 1 << 18
MAX_BATCH_DAY_COUNT = 128
# A period whose daily planes exceed this is computed in strips of rows.
MAX_STACK_BYTES = 96 << 20


@dataclass(frozen=True, slots=True)
class Planes:
    """Some time steps of a variable. `values` is overwritten when the next ones are computed."""

    variable: Variable
    step_indices: list[int]
    values: NDArray[Any]  # A plane on `work_grid` for each step.
    work_grid: WorkGrid

    def expand_into(self, target: NDArray[Any]) -> None:
        """Write the planes with every row and column to the rows of `target`."""
        resample_planes(self.work_grid.expansion.address, self.values, target)


@lru_cache(maxsize=256)
def _create_sorting_network(depth: int) -> tuple[int, NDArray[np.int32]]:
    """Return the address and array of the comparators of Batcher's odd-even merge sort, as tile offsets."""
    comparators = []
    for exponent in range((depth - 1).bit_length()):
        run = distance = 1 << exponent
        while distance:
            for start in range(distance % run, depth - distance, 2 * distance):
                for first in range(start, min(start + distance, depth - distance)):
                    if first // (2 * run) == (first + distance) // (2 * run):
                        comparators += [first * WIDE_LANES, (first + distance) * WIDE_LANES]
            distance //= 2
    network = np.array(comparators, np.int32)
    return get_address(network), network


def compute_medians(
    stack: NDArray[Any], bounds: NDArray[np.int64], nodata: float, output: NDArray[Any]
) -> None:
    """Write the median of the planes `bounds[i]` to `bounds[i + 1]` of `stack` to `output[i]`."""
    depths = (bounds[1:] - bounds[:-1]).tolist()
    networks = [_create_sorting_network(depth) for depth in depths]
    table = np.array([(address, len(network)) for address, network in networks])
    tile = get_buffer("median tile", (max(depths) * WIDE_LANES * stack.itemsize,))
    temporal.compute_medians(stack, bounds, table, nodata, tile, output)


class Compositor:
    """Computes the planes of one cell. A time step that it does not yield has no observation."""

    def __init__(
        self,
        recipe: Recipe,
        steps: Sequence[TimeStep],
        sampler: CellSampler,
        opener: SceneOpener,
        missing_inputs: MissingInputs,
    ) -> None:
        self._recipe, self._steps = recipe, steps
        self._sampler, self._opener, self._missing_inputs = sampler, opener, missing_inputs

    def compute_planes(self, variables: Sequence[Variable], step_indices: Sequence[int]) -> Iterator[Planes]:
        """Yield `variables` at the increasing `step_indices`, each variable in the order of time."""
        plane_size = self._sampler.full_grid.plane_size
        max_day_count = min(BATCH_PIXEL_COUNT // plane_size, MAX_BATCH_DAY_COUNT)
        batch: list[int] = []  # The step of each day.
        for index in step_indices:
            step_days = [index] * len(self._steps[index].scenes_by_day)
            if batch and len(batch) + len(step_days) > max_day_count:
                yield from self._compute_batch(variables, batch)
                batch = []
            batch += step_days
        if batch:
            yield from self._compute_batch(variables, batch)

    def _compute_batch(self, variables: Sequence[Variable], batch: list[int]) -> Iterator[Planes]:
        full_grid, height = self._sampler.full_grid, self._sampler.geobox.height
        input_count = max(len(variable.inputs) for variable in variables)
        pixel_bytes = (
            4 + input_count * np.dtype(self._recipe.dtype).itemsize
        )  # Owners on two grids, and inputs.
        row_count = max(MAX_STACK_BYTES // (len(batch) * full_grid.stride * pixel_bytes), 1)
        if row_count >= height:
            yield from self._compute_strip(variables, batch, range(height))
            return
        step_indices = sorted(set(batch))
        results = {}
        for position, variable in enumerate(variables):
            shape = len(step_indices), full_grid.plane_size
            results[variable] = get_buffer(f"strips {position}", shape, variable.dtype)
            results[variable].fill(variable.empty_value)
        for first_row in range(0, height, row_count):
            for planes in self._compute_strip(variables, batch, range(height)[first_row:][:row_count]):
                for index, values in zip(planes.step_indices, planes.values, strict=True):
                    target = results[planes.variable][
                        step_indices.index(index), first_row * full_grid.stride :
                    ]
                    resample_planes(planes.work_grid.expansion.address, values[None], target[None])
        for variable, values in results.items():
            yield Planes(variable, step_indices, values, full_grid)

    def _compute_strip(
        self, variables: Sequence[Variable], batch: list[int], rows: range
    ) -> Iterator[Planes]:
        days = [
            scenes for index in dict.fromkeys(batch) for scenes in self._steps[index].scenes_by_day.values()
        ]
        mosaics = DayMosaics(days, rows, self._sampler, self._opener, self._missing_inputs)
        first_planes: dict[int, int] = {}
        for position, day in enumerate(mosaics.day_indices.tolist()):
            first_planes.setdefault(batch[day], position)
        if first_planes:
            step_indices = list(first_planes)
            bounds = np.array([*first_planes.values(), len(mosaics.day_indices)])
            for variable in variables:
                work_grid = mosaics.get_work_grid(variable.inputs)
                values = self._compute_variable(variable, mosaics, work_grid, bounds)
                yield Planes(variable, step_indices, values, work_grid)
        self._opener.close_packs()

    def _compute_variable(
        self, variable: Variable, mosaics: DayMosaics, work_grid: WorkGrid, bounds: NDArray[np.int64]
    ) -> NDArray[Any]:
        dtype, composite = self._recipe.dtype, self._recipe.composite
        nodata = NODATA_VALUES[dtype]
        shape = len(variable.inputs), len(mosaics.day_indices), work_grid.plane_size
        stacks = get_buffer("stacks", shape, dtype)
        for position, band in enumerate(variable.inputs):
            mosaics.read_band(band, work_grid, nodata, stacks[position])
        if len(stacks) > 1:
            temporal.compute_index(stacks, STORED_UNITS[dtype], nodata)
        if composite is None:
            stack: NDArray[Any] = stacks[0]
            return stack
        output = get_buffer("composites", (len(bounds) - 1, work_grid.plane_size), variable.dtype)
        if not variable.inputs:
            owners = mosaics.get_owners(work_grid)
            day_bounds = np.append(mosaics.day_indices, len(owners))[bounds]
            temporal.count_values(owners, day_bounds, float(REJECTED), output)
        elif not variable.is_band:
            temporal.count_values(stacks[0], bounds, nodata, output)
        elif composite.method == "mean":
            temporal.compute_means(stacks[0], bounds, nodata, output)
        else:
            compute_medians(stacks[0], bounds, nodata, output)
        return output
