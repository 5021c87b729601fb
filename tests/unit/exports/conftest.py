"""Export units over in-memory predictions that GDAL encodes, independently of the product's writer."""

import json
from types import SimpleNamespace

import numpy as np
import pytest
import rasterio

from nearcube.client.export_options import create_export_spec
from nearcube.client.request_files import prepare_submission
from nearcube.exports.writer import write_export
from nearcube.spec.grid import select_groups
from nearcube.spec.request import parse_request
from nearcube.spec.results import CellResult, Manifest, ObjectLocation
from nearcube.spec.stamps import ExportStamp
from nearcube.spec.units import ExportUnit
from nearcube.storage.remote import FilePart, StreamedObject


def encode_prediction(value, geobox, nodata, layer_names):
    if isinstance(value, dict):
        return "prediction.json", json.dumps(value).encode()
    if isinstance(value, bytes):
        return "samples.parquet", value
    layers = np.reshape(value, (-1, geobox.height, geobox.width))
    transform = rasterio.transform.from_origin(geobox.left, geobox.top, geobox.resolution, geobox.resolution)
    with rasterio.MemoryFile() as file:
        shape = geobox.width, geobox.height, len(layers)
        with file.open("GTiff", *shape, f"EPSG:{geobox.epsg}", transform, layers.dtype, nodata) as dataset:
            dataset.write(layers)
            dataset.descriptions = layer_names or dataset.descriptions
        return "prediction.tif", file.read()


@pytest.fixture
def run_export(tmp_path):
    """Export a job whose cells hold `predict(geobox)`, or have failed where that is None."""

    def export_job(file_name, region, predict, nodata=None, layer_names=None, grid=None, **options):
        dates = {"start": "2024-04-01", "end": "2024-06-30"}
        grid = grid or {"cell_size": [300, 275]}
        request = prepare_submission(
            {"source": "s2", "region": region, "dates": dates, "bands": ["B04"], "grid": grid}
        ).request_json
        cells, files = [], {}
        for cell in (cell for group in select_groups(parse_request(request)) for cell in group.cells):
            value = predict(cell.geobox)
            outcome = ("failed", "model_error", "=1+1") if value is None else ("done", None, None)
            cells.append(CellResult(cell.id, *outcome, "cube", cell.id, cell.geobox))
            if value is not None:
                files[cell.id] = encode_prediction(value, cell.geobox, nodata, layer_names)

        def stream_objects(locations):
            for location in locations:
                name, data = files[location.id]
                yield StreamedObject(
                    location, None, b"", [FilePart(name, 0, data[:9]), FilePart(name, 9, data[9:])]
                )

        manifest = Manifest(
            "job", "identity", cells, {name: ObjectLocation(name, "", "", 0, ()) for name in files}
        )
        path = tmp_path / file_name
        spec = create_export_spec("job", path, **options)
        unit = ExportUnit("export", "user", ExportStamp("", "", "", ""), spec, request, manifest, {})
        write_export(unit, SimpleNamespace(stream_objects=stream_objects), path)
        return path

    return export_job
