"""Builds the cube of one cell. docs/cubes.md specifies its pixels and layout."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import groupby

import numpy as np

from nearcube.raster.base_cubes import DIGESTS_KEY, BaseCube
from nearcube.raster.composites import Compositor, Planes
from nearcube.raster.cube_metadata import write_metadata
from nearcube.raster.gap_filling import GapFiller
from nearcube.raster.missing_inputs import MissingInputs
from nearcube.raster.sampling import CellSampler
from nearcube.raster.scene_layers import PackPath, SceneOpener
from nearcube.raster.shards import ShardWriter
from nearcube.raster.time_steps import compute_digests, list_time_steps
from nearcube.raster.variables import Variable, list_computed_variables, list_variables
from nearcube.raster.work_grids import WorkGrid
from nearcube.raster.workspace import trim_buffers
from nearcube.spec.cells import Cell
from nearcube.spec.encoding import encode
from nearcube.spec.recipe import Recipe
from nearcube.spec.scenes import Scene
from nearcube.spec.units import GranuleFailure
from nearcube.storage.object_file import ObjectReader, ObjectWriter

# Variables are computed in several passes if the whole planes that they hold would exceed this.
MAX_RETAINED_BYTES = 96 << 20


def build_cube(
    cell: Cell,
    recipe: Recipe,
    scenes: Sequence[Scene],
    packs_by_scene_key: Mapping[str, Sequence[PackPath]],
    unavailable: Iterable[GranuleFailure],
    writer: ObjectWriter,
    base_reader: ObjectReader | None = None,
) -> None:
    """Append the Zarr files of the cube of `cell` to `writer`.

    `scenes` are ordered by solar day and then for the mosaic. Chunks of the cube `base_reader` whose digests
    match are copied instead of computed. Raises `UnavailableGranulesError` if the cell needs granules in
    `unavailable`, `CorruptPackError` for a damaged pack, and `MissingTilesError` for any other absent block.
    """
    steps = list_time_steps(cell, recipe, scenes)
    labels = [step.label for step in steps]
    variables = list_variables(recipe)
    digests = compute_digests(cell, recipe, steps, variables)
    shards = {variable.name: ShardWriter(writer, variable, cell.geobox, len(steps)) for variable in variables}
    base = BaseCube(base_reader, cell.geobox, digests) if base_reader else None
    all_indices = set(range(len(steps)))
    pending = {
        name: all_indices - base.copy_chunks(name, shard) if base else all_indices
        for name, shard in shards.items()
    }

    sampler = CellSampler(cell.geobox, recipe.read_rule)
    opener = SceneOpener(recipe, packs_by_scene_key)
    missing_inputs = MissingInputs(unavailable)
    compositor = Compositor(recipe, steps, sampler, opener, missing_inputs)
    try:
        for group in _group_variables(recipe, sampler.full_grid, len(steps)):
            step_indices = {variable: pending[variable.name] for variable in group}
            fillers = {}
            for band in (variable for variable in group if variable.is_band and recipe.max_gap):
                base_planes = base.find_unfilled_planes(band) if base else {}
                fillers[band] = GapFiller(
                    band, pending[band.name], base_planes, labels, recipe.max_gap, sampler.full_grid
                )
                step_indices[band] = fillers[band].list_required_steps()
            for planes in _fill_gaps(_compute_planes(compositor, step_indices), fillers, len(steps)):
                if not missing_inputs:  # Otherwise the remaining steps only complete the list of them.
                    shards[planes.variable.name].write_planes(
                        planes.step_indices, planes.values, planes.work_grid
                    )
    finally:
        opener.close_packs()
        trim_buffers()
    missing_inputs.raise_error()

    for shard in shards.values():
        shard.write_index()
    writer.append(DIGESTS_KEY, encode(digests))
    write_metadata(writer, cell.geobox, labels, variables)


def _group_variables(recipe: Recipe, full_grid: WorkGrid, step_count: int) -> list[list[Variable]]:
    plane_count = min(2 * recipe.max_gap, step_count) + 1
    retained_bytes = plane_count * full_grid.plane_size * np.dtype(recipe.dtype).itemsize
    group_size = max(MAX_RETAINED_BYTES // retained_bytes, 1)
    variables = list_computed_variables(recipe)
    return [variables[start : start + group_size] for start in range(0, len(variables), group_size)]


def _compute_planes(compositor: Compositor, step_indices: dict[Variable, set[int]]) -> Iterator[Planes]:
    all_indices = sorted(set().union(*step_indices.values()))
    partial = [indices for indices in step_indices.values() if len(indices) < len(all_indices)]
    for _, run in groupby(all_indices, lambda index: [index in indices for indices in partial]):
        run_indices = list(run)
        variables = [variable for variable, indices in step_indices.items() if run_indices[0] in indices]
        yield from compositor.compute_planes(variables, run_indices)


def _fill_gaps(
    unfilled: Iterable[Planes], fillers: dict[Variable, GapFiller], step_count: int
) -> Iterator[Planes]:
    for planes in unfilled:
        filler = fillers.get(planes.variable)
        yield from filler.add_planes(planes) if filler else [planes]
    for filler in fillers.values():
        yield from filler.flush_planes(step_count)
