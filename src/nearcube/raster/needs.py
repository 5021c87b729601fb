"""The blocks of a scene that the cells of a group read.

The answers come from the builder's own samplings and kernels, so a fill that stores them is always enough.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from nearcube.raster.caches import SizedCache
from nearcube.raster.errors import CorruptPackError
from nearcube.raster.job_lists import create_jobs
from nearcube.raster.kernels.jobs import run_jobs
from nearcube.raster.kernels.tables import NODATA, SOURCE, SUCCEEDED
from nearcube.raster.kernels.windows import flag_job_blocks
from nearcube.raster.layer_records import LayerTable
from nearcube.raster.pack_blocks import Blocks, Layer, accumulate_sizes
from nearcube.raster.pixel_maps import get_source_grid
from nearcube.raster.sampling import CellSampler
from nearcube.raster.workspace import KernelRecord, get_address, get_buffer
from nearcube.spec.cells import Cell, GeoBox
from nearcube.spec.recipe import MaskRule, ReadRule
from nearcube.spec.scenes import Granule

_PLANE_SLACK = 512


@dataclass(frozen=True, eq=False)
class BlockNeeds:
    """Sorted block `ids`, and for each the mask of the cells that read it."""

    ids: NDArray[np.uint32]
    cell_masks: NDArray[np.uint64]

    def find_incomplete_cells(self, present_ids: ArrayLike) -> int:
        """Return the mask of the cells that read a block that is not in `present_ids`."""
        return int(np.bitwise_or.reduce(self.cell_masks[np.isin(self.ids, present_ids, invert=True)]))


class _GroupSampling:
    """How each cell of a group samples one source grid. It serves every scene on that grid."""

    def __init__(self, geoboxes: tuple[GeoBox, ...], rule: ReadRule, layer: Layer, is_mask: bool) -> None:
        self._samplings, plane_sizes, block_ids = [], [], []
        for geobox in geoboxes:
            sampler = CellSampler(geobox, rule)
            sampling = sampler.get_sampling(get_source_grid(layer), sampler.full_grid, is_mask)
            self._samplings.append(sampling)
            plane_sizes.append(sampler.full_grid.plane_size)
            row_ids = np.array(sampling.block_rows, np.uint32) * np.uint32(layer.block_column_count)
            block_ids.append(np.add.outer(row_ids, np.array(sampling.block_columns, np.uint32)).ravel())
        offsets = accumulate_sizes(np.array(plane_sizes))
        self.pixel_count = int(offsets[-1])
        self.max_plane_size = max(plane_sizes)
        self.scratch_size = max(sampling.scratch_size for sampling in self._samplings)
        addresses = [sampling.record.address for sampling in self._samplings]
        self.jobs = create_jobs(
            len(geoboxes), sampling=addresses, plane_offset=offsets[:-1], owner_offset=offsets[:-1]
        )
        # For each flag that `flag_job_blocks` writes: its position in `ids`, and its cell.
        self.ids, self.flag_positions = np.unique(np.concatenate(block_ids), return_inverse=True)
        self.flag_cells = np.repeat(np.arange(len(geoboxes)), [len(ids) for ids in block_ids])
        self.byte_count = sum(sampling.record.byte_count + 4096 for sampling in self._samplings)


_group_samplings: SizedCache[object, _GroupSampling] = SizedCache(192 << 20)


class GroupNeeds:
    """What one or more `cells` read of one scene. All masks of cells are by `Cell.index`."""

    def __init__(self, cells: Sequence[Cell], read_rule: ReadRule) -> None:
        self._geoboxes = tuple(cell.geobox for cell in cells)
        self._cell_bits = np.array([1 << cell.index for cell in cells], np.uint64)
        self._rule = read_rule
        self._states: NDArray[np.int16] | None = None
        self._band_needs: dict[object, BlockNeeds] = {}
        self.evaluated_mask = 0  # Cells for which `apply_mask` had every block.
        self.covered_mask = 0  # Cells in which the scene's mask has data at every pixel.
        self.clear_mask = int(self._cell_bits.sum())  # Cells that read the bands.

    def find_mask_blocks(self, layer: Layer) -> BlockNeeds:
        """Return the blocks of the mask `layer` that the cells read."""
        return self._find_blocks(self._get_sampling(layer, True), None, self._cell_bits)

    def apply_mask(self, granule: Granule, blocks: Blocks) -> None:
        """Classify the scene's mask `granule`, and restrict the bands' needs to its clear pixels."""
        sampling = self._get_sampling(blocks.layer, True)
        source = KernelRecord(SOURCE, data_address=blocks.data)
        part = source.address, get_address(blocks.ids), get_address(blocks.offsets), len(blocks.ids)
        table = LayerTable(1, 1)
        jobs = sampling.jobs.copy()
        jobs["layer"] = table.add_mask(granule, blocks.layer, [part], self._rule.mask or MaskRule())
        jobs["owner"] = NODATA
        states = np.full((1, sampling.pixel_count + _PLANE_SLACK), NODATA, np.int16)
        flags = np.empty(len(sampling.flag_cells), np.uint8)
        flag_job_blocks(jobs, states, flags)
        run_jobs(jobs, states, states, float(NODATA), get_buffer("window", (sampling.scratch_size,)), None)
        if (jobs["status"] >= 0).any():
            raise CorruptPackError("", f"checksum mismatch in a block of {blocks.layer.key}")
        bits = self._cell_bits * (jobs["status"] == SUCCEEDED)
        self.evaluated_mask = int(bits.sum())
        self.covered_mask = int(bits[jobs["has_nodata"] == 0].sum())
        self.clear_mask = int(bits[jobs["has_clear"] != 0].sum())
        self._states = states
        self._band_needs.clear()

    def find_band_blocks(self, layer: Layer) -> BlockNeeds:
        """Return the blocks of the band `layer` that the cells in `clear_mask` read."""
        grid = get_source_grid(layer)
        if grid not in self._band_needs:
            cell_bits = self._cell_bits & np.uint64(self.clear_mask)
            self._band_needs[grid] = self._find_blocks(
                self._get_sampling(layer, False), self._states, cell_bits
            )
        return self._band_needs[grid]

    def _get_sampling(self, layer: Layer, is_mask: bool) -> _GroupSampling:
        key = self._geoboxes, self._rule, get_source_grid(layer), is_mask
        sampling = _group_samplings.get(key)
        if sampling is None:
            sampling = _GroupSampling(self._geoboxes, self._rule, layer, is_mask)
            _group_samplings.put(key, sampling, sampling.byte_count)
        return sampling

    def _find_blocks(
        self, sampling: _GroupSampling, states: NDArray[np.int16] | None, cell_bits: NDArray[np.uint64]
    ) -> BlockNeeds:
        jobs = sampling.jobs
        if states is None:
            states = get_buffer("clear states", (1, sampling.max_plane_size), np.int16)
            states.fill(0)
            jobs = create_jobs(len(jobs), sampling=jobs["sampling"])
        flags = np.empty(len(sampling.flag_cells), np.uint8)
        flag_job_blocks(jobs, states, flags)
        cell_masks = np.zeros(len(sampling.ids), np.uint64)
        np.bitwise_or.at(cell_masks, sampling.flag_positions, cell_bits[sampling.flag_cells] * flags)
        is_needed = cell_masks != 0
        return BlockNeeds(sampling.ids[is_needed], cell_masks[is_needed])
