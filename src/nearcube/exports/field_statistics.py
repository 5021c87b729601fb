"""Statistics of raster predictions for each field, a polygon or a point that may span cells and zones."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import groupby
from operator import itemgetter
from typing import Any

import numpy as np
import pyarrow
import shapely
from numpy.typing import NDArray

from nearcube.errors import InvalidRequestError
from nearcube.exports.options import ClassStyle, ExportOptions
from nearcube.exports.predictions import (
    PredictionSpool,
    check_layer_names,
    merge_classes,
    read_classes,
    sort_by_priority,
)
from nearcube.exports.tables import create_table, join_tables
from nearcube.models.pixels import find_pixels
from nearcube.spec.artifact_files import RASTER_FILE
from nearcube.spec.cells import GeoBox
from nearcube.spec.grid import compute_geobox_footprints
from nearcube.spec.region import Geometries, Indices, Region, load_region, merge_parts, project_region
from nearcube.spec.region_forms import WGS84, FeatureCollection, normalize_geojson
from nearcube.spec.results import CellResult


class _LayerStatistics:
    """Running statistics of one layer, for every field."""

    def __init__(self, field_count: int) -> None:
        self._counts = np.zeros(field_count, np.int64)
        self._sums = np.zeros(field_count)
        self._minima = np.full(field_count, np.nan)
        self._maxima = np.full(field_count, np.nan)
        self._histograms: dict[int, Counter[int]] = defaultdict(Counter)
        self._is_integer = True

    def add_values(self, field_index: int, values: NDArray[Any]) -> None:
        self._is_integer &= values.dtype.kind != "f"
        if not values.size:
            return
        self._counts[field_index] += values.size
        self._sums[field_index] += values.sum(dtype=np.float64)
        self._minima[field_index] = np.fmin(self._minima[field_index], values.min())
        self._maxima[field_index] = np.fmax(self._maxima[field_index], values.max())
        if self._is_integer:
            classes, counts = np.unique(values, return_counts=True)
            self._histograms[field_index].update(dict(zip(classes.tolist(), counts.tolist(), strict=True)))

    def create_columns(self, classes: dict[int, ClassStyle]) -> dict[str, pyarrow.Array]:
        """Return the statistics. The smallest value wins a tie for the majority; classes have no mean."""
        divisors, is_empty = self._counts.clip(1), self._counts == 0
        columns: dict[str, Any] = {}
        if self._is_integer:
            histograms = (sorted(self._histograms[index].items()) for index in range(len(self._counts)))
            majorities = [max(items, key=itemgetter(1), default=(0, 0)) for items in histograms]
            values, counts = np.array(majorities).T
            columns |= {"majority": values, "majority_fraction": counts / divisors}
        if self._is_integer and classes:
            names = {value: style.name for value, style in classes.items()}
            columns["class_name"] = np.array([names.get(value, "") for value in values.tolist()])
        else:
            columns |= {"mean": self._sums / divisors, "min": self._minima, "max": self._maxima}
        masked_columns = {name: pyarrow.array(column, mask=is_empty) for name, column in columns.items()}
        return {"pixel_count": pyarrow.array(self._counts), **masked_columns}


def create_field_table(predictions: PredictionSpool, options: ExportOptions) -> pyarrow.Table:
    """Return each field's attributes, the share of it that done cells cover, and its pixel statistics."""
    cells = sort_by_priority(predictions.select_cells(RASTER_FILE))
    if not cells:
        raise InvalidRequestError("Per-field results need raster predictions, and the job has none")
    try:
        fields = FeatureCollection.model_validate(normalize_geojson(options.fields))
    except ValueError as error:
        raise InvalidRequestError(f"Invalid export option fields: {error}") from None
    region, field_count = load_region(fields), len(fields.features)
    with predictions.open_raster(cells[0]) as dataset:
        layer_names = dataset.descriptions
    layers = [_LayerStatistics(field_count) for _ in layer_names]
    coverage = np.zeros(field_count)
    classes: dict[int, ClassStyle] = {}
    for cell, field_indices, geometries, remainders in _split_fields(region, field_count, cells):
        with predictions.open_raster(cell) as dataset:
            check_layer_names(cell, dataset, layer_names)
            merge_classes(classes, options.classes or read_classes(dataset))
            raster, nodata = dataset.read(), np.nan if dataset.nodata is None else dataset.nodata
        areas = shapely.area(shapely.intersection(remainders, shapely.box(*cell.geobox.bounds)))
        for index, geometry, remainder, area in zip(
            field_indices.tolist(), geometries, remainders, areas, strict=True
        ):
            rows, columns = find_pixels(remainder, cell.geobox)
            coverage[index] += (
                area / geometry.area if geometry.area else len(rows) / shapely.count_coordinates(geometry)
            )
            for layer, values in zip(layers, raster[:, rows, columns], strict=True):
                layer.add_values(index, values[~np.isnan(values) & (values != nodata)])
    table = {"coverage": coverage.round(4)}
    for number, (layer, layer_name) in enumerate(zip(layers, layer_names, strict=True), 1):
        prefix = f"{layer_name or f'layer{number}'}_" if len(layers) > 1 else ""
        table |= {prefix + name: column for name, column in layer.create_columns(classes).items()}
    table["geometry"] = shapely.to_wkb(merge_parts(project_region(region, WGS84), field_count))
    attributes = [
        {"id": field_id, **(feature.get("properties") or {})}
        for field_id, feature in zip(fields.get_ids(), fields.features, strict=True)
    ]
    return join_tables(pyarrow.table(table), create_table(attributes), 0)


def _split_fields(
    region: Region, field_count: int, cells: list[CellResult]
) -> Iterator[tuple[CellResult, Indices, Geometries, Geometries]]:
    """Yield each cell with its fields' indices and geometries, whole and without earlier cells' area."""
    footprints = compute_geobox_footprints([cell.geobox for cell in cells])
    cell_tree = shapely.STRtree(footprints)
    geographic_region = project_region(region, WGS84)
    part_indices, cell_indices = cell_tree.query(geographic_region.parts)
    cell_epsgs = np.array([cell.geobox.epsg for cell in cells])
    for epsg, indexed_cells in groupby(enumerate(cells), lambda item: item[1].geobox.epsg):
        nearby_fields = geographic_region.feature_indices[part_indices[cell_epsgs[cell_indices] == epsg]]
        if not nearby_fields.size:
            continue
        nearby_region = region.select_parts(np.isin(region.feature_indices, nearby_fields))
        field_tree = shapely.STRtree(merge_parts(project_region(nearby_region, f"EPSG:{epsg}"), field_count))
        for index, cell in indexed_cells:
            outline = shapely.box(*cell.geobox.bounds)
            field_indices = field_tree.query(outline, "intersects")
            if not field_indices.size:
                continue
            geometries = remainders = field_tree.geometries[field_indices]
            neighbors = cell_tree.query(footprints[index])
            for neighbor in neighbors[neighbors < index]:
                neighbor_outline = _project_outline(cells[neighbor].geobox, epsg)
                if neighbor_outline.intersection(outline).area:
                    remainders = shapely.difference(remainders, neighbor_outline)
            yield cell, field_indices, geometries, remainders


def _project_outline(geobox: GeoBox, epsg: int) -> Any:
    outline = Region(np.array([shapely.box(*geobox.bounds)]), np.zeros(1, np.int64), f"EPSG:{geobox.epsg}")
    return project_region(outline, f"EPSG:{epsg}").parts[0]
