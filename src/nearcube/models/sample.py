"""The "sample" model kind: the features of a cube at labelled points and polygons, as GeoParquet."""

import json
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow
import pyarrow.parquet
import shapely
import xarray
from numpy.typing import NDArray

from nearcube.models.features import read_features
from nearcube.models.labels import LABELS_FILE, Labels
from nearcube.models.protocol import ModelContractError
from nearcube.spec.cells import GeoBox
from nearcube.spec.grid import compute_geobox_footprints
from nearcube.spec.grid_selection import TOLERANCE_PIXELS
from nearcube.spec.grid_zones import find_zones
from nearcube.spec.region import Indices, get_transformer, load_region, project_region
from nearcube.spec.region_forms import WGS84, FeatureCollection
from nearcube.spec.stamps import CubeStamp, ModelSpec

SAMPLES_FILE = "samples.parquet"
# Without a "crs" member, GeoParquet coordinates are WGS 84 longitude and latitude.
_GEOPARQUET_METADATA = {
    "version": "1.0.0",
    "primary_column": "geometry",
    "columns": {"geometry": {"encoding": "WKB", "geometry_types": ["Point"]}},
}
_SEARCH_MARGIN_DEGREES = 0.01


def _find_pixels(part: Any, geobox: GeoBox) -> Indices:
    """Return the row-major indices of the pixel that contains a point, or whose centres a polygon contains."""
    left, bottom, right, top = part.bounds
    first_column = int((left - geobox.left) / geobox.resolution + TOLERANCE_PIXELS + 1) - 1
    first_row = int((geobox.top - top) / geobox.resolution + TOLERANCE_PIXELS + 1) - 1
    if part.geom_type == "Point":
        is_inside = 0 <= first_column < geobox.width and 0 <= first_row < geobox.height
        return np.array([first_row * geobox.width + first_column] if is_inside else [], dtype=np.int64)
    columns = np.arange(
        max(first_column, 0), min(int((right - geobox.left) / geobox.resolution) + 1, geobox.width)
    )
    rows = np.arange(
        max(first_row, 0), min(int((geobox.top - bottom) / geobox.resolution) + 1, geobox.height)
    )
    # The offsets give a centre on the common edge of two polygons to exactly one of them.
    x, y = _compute_centres(rows[:, None] + TOLERANCE_PIXELS / np.pi, columns + TOLERANCE_PIXELS, geobox)
    shapely.prepare(part)
    indices: Indices = (rows[:, None] * geobox.width + columns)[shapely.contains_xy(part, x, y)]
    return indices


def _compute_centres(rows: NDArray[Any], columns: NDArray[Any], geobox: GeoBox) -> tuple[Any, Any]:
    return geobox.left + (columns + 0.5) * geobox.resolution, geobox.top - (rows + 0.5) * geobox.resolution


class Sampler:
    """Samples cubes at the labels in `directory`."""

    def __init__(self, model: ModelSpec, directory: Path) -> None:
        labels = msgspec.json.decode((directory / LABELS_FILE).read_bytes(), type=Labels)
        self._model = model
        self._columns = {column.name: pyarrow.array(column.values, column.type) for column in labels.columns}
        features = [{"geometry": geometry} for geometry in labels.geometries]
        self._region = load_region(FeatureCollection(crs=labels.crs, features=features))
        self._region_in_degrees = project_region(self._region, WGS84)
        self._index = shapely.STRtree(self._region_in_degrees.parts)

    def _locate_samples(self, geobox: GeoBox) -> tuple[Indices, Indices]:
        """Return the label index and the pixel index of each sample, sorted."""
        search_area = compute_geobox_footprints([geobox])[0].buffer(_SEARCH_MARGIN_DEGREES)
        nearby = self._region_in_degrees.select_parts(self._index.query(search_area, predicate="intersects"))
        crs = f"EPSG:{geobox.epsg}"
        region = project_region(
            self._region.select_parts(np.isin(self._region.feature_indices, nearby.feature_indices)), crs
        )
        pixel_count = geobox.width * geobox.height
        keys = [np.empty(0, dtype=np.int64)]
        for part, label_index in zip(region.parts, region.feature_indices, strict=True):
            pixels = _find_pixels(part, geobox)
            if len(pixels) and self._model.params.get("clip_to_zone"):
                # Cells of adjacent UTM zones overlap. Each samples only the ground inside its own zone.
                is_point = part.geom_type == "Point"
                x, y = (
                    ([part.x], [part.y])
                    if is_point
                    else _compute_centres(*np.divmod(pixels, geobox.width), geobox)
                )
                degrees = np.round(
                    get_transformer(crs, WGS84).transform(x, y), 11
                )  # Undoes round-trip error.
                pixels = pixels[find_zones(*degrees) == geobox.epsg]
            keys.append(label_index * pixel_count + pixels)
        label_indices, pixel_indices = np.divmod(np.unique(np.concatenate(keys)), pixel_count)
        return label_indices, pixel_indices

    def predict_cube(self, cube: xarray.Dataset, stamp: CubeStamp) -> dict[str, bytes]:
        """Return SAMPLES_FILE, with one row for each pair of a label and a pixel."""
        geobox = stamp.geobox
        label_indices, pixel_indices = self._locate_samples(geobox)
        requested_names = self._model.features or [band.name for band in stamp.recipe.bands]
        names, matrix = read_features(cube, stamp.recipe, requested_names, pixel_indices)
        if conflicts := self._columns.keys() & set(names):
            raise ModelContractError(
                f"label column {min(conflicts)!r} has a feature's name; set sample.columns"
            )
        rows, columns = np.divmod(pixel_indices.astype(np.int32), geobox.width)
        x, y = _compute_centres(rows, columns, geobox)
        points = shapely.points(*get_transformer(f"EPSG:{geobox.epsg}", WGS84).transform(x, y))
        table = pyarrow.table(
            {
                **{name: values.take(label_indices) for name, values in self._columns.items()},
                "row": rows,
                "column": columns,
                "x": x,
                "y": y,
                "epsg": np.full(len(rows), geobox.epsg, dtype=np.int32),
                **dict(zip(names, matrix, strict=True)),
                "geometry": pyarrow.array(shapely.to_wkb(points), pyarrow.binary()),
            },
            metadata={"geo": json.dumps(_GEOPARQUET_METADATA)},
        )
        sink = pyarrow.BufferOutputStream()
        pyarrow.parquet.write_table(table, sink, compression="zstd")
        return {SAMPLES_FILE: sink.getvalue().to_pybytes()}
