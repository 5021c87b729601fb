"""Execution of an export unit."""

import tempfile
from pathlib import Path

import rasterio

from nearcube.exports import cell_table, tables
from nearcube.exports.field_statistics import create_field_table
from nearcube.exports.mosaic import write_mosaic
from nearcube.exports.options import ExportOptions, parse_options
from nearcube.exports.predictions import PredictionSpool
from nearcube.exports.stac import write_stac
from nearcube.spec.artifact_files import SAMPLES_FILE
from nearcube.spec.request import parse_request
from nearcube.spec.units import ExportUnit
from nearcube.storage.remote import RemoteObjects


def write_export(unit: ExportUnit, remote: RemoteObjects, output_path: Path) -> None:
    """Write the unit's file at `output_path`, with scratch files beside it.

    Raises InvalidRequestError if the job cannot be exported as specified, and UnavailableError if no node
    supplies one of its predictions.
    """
    options = parse_options(unit.spec)
    with (
        tempfile.TemporaryFile(dir=output_path.parent) as spool,
        rasterio.Env(GDAL_DISABLE_READDIR_ON_OPEN="EMPTY_DIR"),
    ):
        predictions = PredictionSpool(unit.manifest, remote, spool)
        if unit.spec.format == "tif":
            write_mosaic(output_path, parse_request(unit.request), predictions, options)
        elif unit.spec.format == "stac":
            write_stac(
                output_path, unit.manifest, parse_request(unit.request), predictions, options.file_name
            )
        else:
            _write_tables(output_path, unit, predictions, options)


def _write_tables(path: Path, unit: ExportUnit, predictions: PredictionSpool, options: ExportOptions) -> None:
    """Write the fields, or else the samples, or else the cells. A GeoPackage always has the cells too."""
    readers = {}
    if options.fields is not None:
        readers["fields"] = create_field_table(predictions, options).to_reader()
    elif predictions.select_cells(SAMPLES_FILE):
        readers["samples"] = cell_table.read_samples(predictions)
    readers["cells"] = cell_table.create_value_table(unit.manifest.cells, predictions).to_reader()
    if unit.spec.format == "gpkg":
        geopackage_path = path.with_name(f"{path.name}.gpkg")  # GDAL requires the extension.
        for layer_name, reader in readers.items():
            tables.write_geopackage(geopackage_path, layer_name, reader)
        geopackage_path.replace(path)
    else:
        write_table = tables.write_csv if unit.spec.format == "csv" else tables.write_parquet
        write_table(path, next(iter(readers.values())))
