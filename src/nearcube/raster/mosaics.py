"""Solar-day mosaics of the masks and bands of some days, in a strip of a cell."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from nearcube.raster.errors import CorruptPackError
from nearcube.raster.job_lists import JobList, Jobs, create_jobs
from nearcube.raster.kernels.resampling import resample_planes
from nearcube.raster.kernels.tables import BLOCK_MISSING, NODATA, SUCCEEDED
from nearcube.raster.missing_inputs import MissingInputs
from nearcube.raster.pixel_maps import SourceGrid
from nearcube.raster.sampling import CellSampler
from nearcube.raster.scene_layers import MASK, SceneLayers, SceneOpener
from nearcube.raster.work_grids import WorkGrid, get_full_grid
from nearcube.raster.workspace import get_buffer
from nearcube.spec.scenes import Scene


class DayMosaics:
    """Reads the masks of `days` at construction, and then any band as a stack with a plane for each day.

    The masks give each day a plane of owners: NODATA, REJECTED, or the rank in the day of the scene that is
    clear there. Days without a clear pixel have no plane; `day_indices` lists the others.
    """

    def __init__(
        self,
        days: Sequence[Sequence[Scene]],
        rows: range,
        sampler: CellSampler,
        opener: SceneOpener,
        missing_inputs: MissingInputs,
    ) -> None:
        self._rows, self._sampler, self._opener, self._missing_inputs = rows, sampler, opener, missing_inputs
        self._full_grid = get_full_grid(rows, sampler.geobox.width)
        self._has_mask = sampler.rule.mask is not None
        owners = get_buffer(
            "owners", (len(days) if self._has_mask else 1, self._full_grid.plane_size), np.int16
        )
        owners.fill(NODATA if self._has_mask else 0)
        self._owners = {self._full_grid: owners}
        if self._has_mask:
            contributions = sorted(self._read_masks(days, owners))
        else:
            contributions = [
                (day, rank, opener.open_scene(scene))
                for day, scenes in enumerate(days)
                for rank, scene in enumerate(scenes)
            ]

        self._layers = [layers for _, _, layers in contributions]
        self._days = np.array([day for day, _, _ in contributions], np.int64)
        is_first = np.ones(len(contributions), bool)
        is_first[1:] = self._days[1:] != self._days[:-1]
        self.day_indices = self._days[is_first]
        self._plane_indices = is_first.cumsum() - 1
        self._addresses = np.array([layers.addresses for layers in self._layers])
        ranks = [rank for _, rank, _ in contributions] if self._has_mask else 0
        self._jobs = create_jobs(len(contributions), is_first=is_first, owner=ranks)
        # Scenes of one tile have the same grids, so samplings are looked up for each layout, not each scene.
        layouts: dict[tuple[SourceGrid | None, ...], int] = {}
        self._layout_indices = [layouts.setdefault(layers.grids, len(layouts)) for layers in self._layers]
        self._grids_by_layer = list(zip(*layouts, strict=True))
        self._band_jobs: dict[object, JobList] = {}

    def get_work_grid(self, bands: Sequence[int]) -> WorkGrid:
        """Return the smallest work grid that represents the source `bands` and the masks."""
        band_grids = frozenset(grid for band in bands for grid in self._grids_by_layer[band] if grid)
        mask_grids = frozenset(grid for grid in self._grids_by_layer[MASK] if grid)
        return self._sampler.get_work_grid(band_grids, mask_grids, self._rows)

    def get_owners(self, work_grid: WorkGrid) -> NDArray[np.int16]:
        """Return the owners of all days, including those without a clear pixel, on `work_grid`."""
        if work_grid not in self._owners:
            full_owners = self._owners[self._full_grid]
            owners = get_buffer("reduced owners", (len(full_owners), work_grid.plane_size), np.int16)
            resample_planes(work_grid.reduction.address, full_owners, owners)
            self._owners = {self._full_grid: full_owners, work_grid: owners}
        return self._owners[work_grid]

    def read_band(self, band: int, work_grid: WorkGrid, nodata: float, stack: NDArray[Any]) -> None:
        """Write the mosaics of the source `band` into `stack`."""
        key = self._grids_by_layer[band], work_grid
        if key not in self._band_jobs:
            self._band_jobs[key] = self._create_band_jobs(*key)
        job_list = self._band_jobs[key]
        job_list.jobs["layer"] = self._addresses[:, band]
        is_bilinear = self._sampler.rule.resampling == "bilinear"
        if job_list.run_jobs(self.get_owners(work_grid), stack, nodata, is_bilinear):
            self._report_failures(job_list.jobs, self._layers, band)

    def _read_masks(
        self, days: Sequence[Sequence[Scene]], owners: NDArray[np.int16]
    ) -> list[tuple[int, int, SceneLayers]]:
        """Fill in `owners`, and return the day, rank and layers of each scene that owns a clear pixel."""
        contributions = []
        open_days = list(range(len(days)))
        rank = 0
        while open_days:
            scenes = [self._opener.open_scene(days[day][rank]) for day in open_days]
            grids = [layers.grids[MASK] for layers in scenes]
            samplings = {
                grid: self._sampler.get_sampling(grid, self._full_grid, True) for grid in set(grids) if grid
            }
            offsets = np.array(open_days) * self._full_grid.plane_size
            jobs = create_jobs(
                len(scenes),
                sampling=[samplings[grid].record.address if grid else 0 for grid in grids],
                layer=[layers.addresses.item(MASK) for layers in scenes],
                plane_offset=offsets,
                owner_offset=offsets,
                owner=NODATA,
                is_first=rank == 0,
                clear_state=rank,
            )
            job_list = JobList(jobs, owners, [[sampling] for sampling in samplings.values()])
            if job_list.run_jobs(owners, owners, float(NODATA)):
                self._report_failures(jobs, scenes, MASK)
            results = zip(open_days, scenes, jobs["has_clear"].tolist(), strict=True)
            contributions += [(day, rank, layers) for day, layers, has_clear in results if has_clear]
            rank += 1
            gaps = zip(open_days, jobs["has_nodata"].tolist(), strict=True)
            open_days = [day for day, has_nodata in gaps if has_nodata and rank < len(days[day])]
        return contributions

    def _create_band_jobs(self, grids: Sequence[SourceGrid | None], work_grid: WorkGrid) -> JobList:
        addresses = np.zeros((3, len(grids)), np.int64)
        windows = []
        for index, (grid, mask_grid) in enumerate(zip(grids, self._grids_by_layer[MASK], strict=True)):
            if grid is None:
                continue
            sampling = self._sampler.get_sampling(grid, work_grid, False)
            addresses[0, index] = sampling.record.address
            windows.append([sampling])
            if mask_grid and (index_map := self._sampler.get_mask_index_map(grid, mask_grid, work_grid)):
                mask_sampling = self._sampler.get_sampling(mask_grid, work_grid, True)
                addresses[1:, index] = mask_sampling.record.address, index_map.address
                windows[-1] += [mask_sampling, sampling]  # The last is the band without masked pixels.
        jobs = self._jobs.copy()
        jobs["sampling"], jobs["mask_sampling"], jobs["mask_index_map"] = addresses[:, self._layout_indices]
        jobs["mask_layer"] = self._addresses[:, MASK]
        jobs["plane_offset"] = self._plane_indices * work_grid.plane_size
        jobs["owner_offset"] = self._days * work_grid.plane_size if self._has_mask else 0
        return JobList(jobs, self.get_owners(work_grid), windows)

    def _report_failures(self, jobs: Jobs, scenes: Sequence[SceneLayers], layer_index: int) -> None:
        for status, layers in zip(jobs["status"].tolist(), scenes, strict=True):
            if status == BLOCK_MISSING:
                self._missing_inputs.add_layer(layers.scene, layer_index)
            elif status != SUCCEEDED:
                paths = layers.list_pack_paths(layer_index) + layers.list_pack_paths(MASK)
                raise CorruptPackError(paths[status], "a block cannot be read or fails its checksum")
