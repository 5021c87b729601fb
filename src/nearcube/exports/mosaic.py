"""One Cloud Optimized GeoTIFF from the raster predictions of all cells."""

from collections import defaultdict
from contextlib import closing
from functools import lru_cache
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import rasterio.features
import rasterio.warp
import shapely
from numpy.typing import NDArray

from nearcube.errors import InvalidRequestError
from nearcube.exports import mosaic_profile
from nearcube.exports.options import ExportOptions
from nearcube.exports.predictions import PredictionSpool, get_transform, sort_by_priority
from nearcube.raster.cog import TILE_SIZE, RasterProfile, Tile, TileIndex, write_sparse_cog
from nearcube.spec.artifact_files import RASTER_FILE
from nearcube.spec.cells import GeoBox
from nearcube.spec.region import project_features
from nearcube.spec.request import Request
from nearcube.spec.results import CellResult

_CELL_CACHE_BYTES = 96 << 20


def write_mosaic(path: Path, request: Request, predictions: PredictionSpool, options: ExportOptions) -> None:
    """Write the mosaic. A pixel is kept if its centre is in the region or it contains one of its points."""
    cells = sort_by_priority(predictions.select_cells(RASTER_FILE))
    if not cells:
        raise InvalidRequestError("The job has no raster predictions; export a .gpkg, .parquet or .csv file")
    epsg = mosaic_profile.select_epsg(cells, options)
    bounds = mosaic_profile.project_cell_bounds(cells, epsg)
    extent = np.concatenate([bounds[:, :2].min(axis=0), bounds[:, 2:].max(axis=0)])
    region = (
        shapely.STRtree(shapely.get_parts(project_features(request.region, epsg))) if options.clip else None
    )
    if region is not None and (shapely.get_dimensions(region.geometries) == 2).all():
        extent = shapely.total_bounds(region.geometries).clip(np.tile(extent[:2], 2), np.tile(extent[2:], 2))
    geobox = mosaic_profile.select_geobox(cells[0].geobox, bounds[0], extent, epsg, options.resolution)
    profile = mosaic_profile.create_profile(geobox, cells, predictions, options)
    cells_by_tile = _index_cells(geobox, cells, bounds)
    with closing(_TileRenderer(profile, predictions, region, cells[0].geobox)) as renderer:
        write_sparse_cog(
            path, profile, cells_by_tile, lambda index: renderer.render_tile(index, cells_by_tile[index])
        )


def _index_cells(
    geobox: GeoBox, cells: list[CellResult], bounds: NDArray[np.float64]
) -> dict[TileIndex, list[CellResult]]:
    columns = ((bounds[:, [0, 2]] - geobox.left) / geobox.resolution).clip(0, geobox.width - 1) // TILE_SIZE
    rows = ((geobox.top - bounds[:, [3, 1]]) / geobox.resolution).clip(0, geobox.height - 1) // TILE_SIZE
    cells_by_tile = defaultdict(list)
    for cell, (top, bottom, left, right) in zip(
        cells, np.hstack([rows, columns]).astype(int).tolist(), strict=True
    ):
        for index in product(range(top, bottom + 1), range(left, right + 1)):
            cells_by_tile[index].append(cell)
    return cells_by_tile


class _TileRenderer:
    """Composes tiles from decoded cells. Z-order keeps the cells of consecutive tiles in a small cache."""

    def __init__(
        self,
        profile: RasterProfile,
        predictions: PredictionSpool,
        region: shapely.STRtree | None,
        typical_cell: GeoBox,
    ) -> None:
        self._profile = profile
        self._predictions = predictions
        self._region = region
        cell_bytes = (
            typical_cell.width * typical_cell.height * len(profile.layer_names) * profile.dtype.itemsize
        )
        self._read_cached_cell = lru_cache(max(_CELL_CACHE_BYTES // cell_bytes, 4))(self._read_cell)

    def close(self) -> None:
        """Free the cache now; its reference cycle would keep it in a long-lived worker."""
        self._read_cached_cell.cache_clear()

    def render_tile(self, index: TileIndex, cells: list[CellResult]) -> Tile | None:
        mosaic = self._profile.geobox
        top, left = (
            mosaic.top - index[0] * TILE_SIZE * mosaic.resolution,
            mosaic.left + index[1] * TILE_SIZE * mosaic.resolution,
        )
        geobox = GeoBox(mosaic.epsg, left, top, mosaic.resolution, TILE_SIZE, TILE_SIZE)
        is_outside = self._find_outside_pixels(geobox)
        if is_outside.all():
            return None
        tile = self._profile.create_tile()
        for cell in reversed(cells):
            self._draw_cell(tile.transpose(2, 0, 1), geobox, cell)
        np.copyto(tile, np.array(self._profile.nodata, tile.dtype), where=is_outside[..., None])
        return tile

    def _find_outside_pixels(self, geobox: GeoBox) -> NDArray[np.bool_]:
        if self._region is None:
            return np.array(False)
        outline = shapely.box(*geobox.bounds)
        geometries = self._region.geometries[self._region.query(outline)]
        shapely.prepare(geometries)
        geometries = geometries[shapely.intersects(geometries, outline)]
        if not len(geometries) or shapely.covers(geometries, outline).any():
            return np.array(not len(geometries))
        geometries = shapely.clip_by_rect(geometries, *outline.buffer(geobox.resolution).bounds)
        return np.asarray(
            rasterio.features.geometry_mask(geometries, (TILE_SIZE, TILE_SIZE), get_transform(geobox))
        )

    def _read_cell(self, cell: CellResult) -> NDArray[Any]:
        with self._predictions.open_raster(cell) as dataset:
            stored = dataset.read()
            values: NDArray[Any] = stored.astype(self._profile.dtype, copy=False)
            if dataset.nodata not in (None, self._profile.nodata):
                values[stored == dataset.nodata] = self._profile.nodata
        return values

    def _draw_cell(self, layers: NDArray[Any], target: GeoBox, cell: CellResult) -> None:
        """Copy the cell's valid pixels into `layers`, resampled to the nearest if the grids differ."""
        source, values, nodata = cell.geobox, self._read_cached_cell(cell), self._profile.nodata
        offsets = (np.array([target.top - source.top, source.left - target.left]) / target.resolution).round(
            6
        )
        if (source.epsg, source.resolution) == (target.epsg, target.resolution) and not (offsets % 1).any():
            row, column = offsets.astype(int)
            values = values[
                :, max(-row, 0) : max(TILE_SIZE - row, 0), max(-column, 0) : max(TILE_SIZE - column, 0)
            ]
            layers = layers[:, max(row, 0) :, max(column, 0) :][:, : values.shape[1], : values.shape[2]]
        else:
            # With `dst_nodata`, GDAL would add or subtract 1 at each source pixel that has that value.
            values, _ = rasterio.warp.reproject(
                values,
                np.full(layers.shape, nodata, layers.dtype),
                src_transform=get_transform(source),
                src_crs=f"EPSG:{source.epsg}",
                dst_transform=get_transform(target),
                dst_crs=f"EPSG:{target.epsg}",
                init_dest_nodata=False,
            )
        np.copyto(layers, values, where=~np.isnan(values) if values.dtype.kind == "f" else values != nodata)
