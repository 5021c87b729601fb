"""The "sample" model kind: the features of a cube at labelled points and polygons, as GeoParquet."""

from pathlib import Path

import msgspec
import numpy as np
import pyarrow
import pyarrow.parquet
import shapely
import xarray

from nearcube.models.features import read_features
from nearcube.models.labels import LABELS_FILE, Labels
from nearcube.models.pixels import compute_centres, find_pixels
from nearcube.models.protocol import ModelContractError
from nearcube.spec.artifact_files import SAMPLES_FILE, create_geoparquet_metadata
from nearcube.spec.cells import GeoBox
from nearcube.spec.grid import compute_geobox_footprints
from nearcube.spec.region import Indices, get_transformer, load_region, project_region
from nearcube.spec.region_forms import WGS84, FeatureCollection
from nearcube.spec.stamps import CubeStamp, ModelSpec

_SEARCH_MARGIN_DEGREES = 0.01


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

    def _locate_samples(self, geobox: GeoBox) -> Indices:
        """Return a (3, sample) array of label indices, rows and columns, sorted in that order."""
        search_area = compute_geobox_footprints([geobox])[0].buffer(_SEARCH_MARGIN_DEGREES)
        nearby_parts = self._index.query(search_area, predicate="intersects")
        label_indices = np.unique(self._region_in_degrees.feature_indices[nearby_parts])
        nearby = self._region.select_parts(np.isin(self._region.feature_indices, label_indices))
        nearby = project_region(nearby, f"EPSG:{geobox.epsg}")
        samples = [np.empty((3, 0), dtype=np.int64)]
        for label_index in label_indices:
            parts = nearby.parts[nearby.feature_indices == label_index]
            rows, columns = find_pixels(parts, geobox, self._model.params["clip_to_zone"])
            samples.append(np.stack([np.full_like(rows, label_index), rows, columns]))
        return np.concatenate(samples, axis=1)

    def predict_cube(self, cube: xarray.Dataset, stamp: CubeStamp) -> dict[str, bytes]:
        """Return SAMPLES_FILE, with one row for each pair of a label and a pixel."""
        geobox = stamp.geobox
        label_indices, rows, columns = self._locate_samples(geobox)
        requested_names = self._model.features or [band.name for band in stamp.recipe.bands]
        names, matrix = read_features(cube, stamp.recipe, requested_names, rows * geobox.width + columns)
        if conflicts := self._columns.keys() & set(names):
            raise ModelContractError(
                f"label column {min(conflicts)!r} has a feature's name; set sample.columns"
            )
        x, y = compute_centres(rows, columns, geobox)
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
            metadata=create_geoparquet_metadata("Point"),
        )
        sink = pyarrow.BufferOutputStream()
        pyarrow.parquet.write_table(table, sink, compression="zstd")
        return {SAMPLES_FILE: sink.getvalue().to_pybytes()}
