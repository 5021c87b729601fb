"""Times the mosaic writer against GDAL's COG driver over a sparse GeoTIFF. See journal/exports.md."""

import argparse
import resource
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import rasterio
import rasterio.shutil

from nearcube.exports.mosaic import write_mosaic
from nearcube.exports.options import ExportOptions
from nearcube.exports.predictions import PredictionSpool
from nearcube.raster.cog import encode_cog
from nearcube.spec.artifact_files import RASTER_FILE
from nearcube.spec.cells import GeoBox
from nearcube.spec.results import CellResult, Manifest, ObjectLocation
from nearcube.storage.remote import FilePart, StreamedObject


def create_classes(cell_id):
    return np.random.default_rng(int(cell_id)).integers(1, 8, (22, 24), "uint8").repeat(25, 0).repeat(25, 1)


def create_spool(cell_count, side, file):
    """Spool `cell_count` class maps at random positions of a grid of `side` x `side` cells."""
    cells = {}
    for position in sorted(np.random.default_rng(0).choice(side * side, cell_count, replace=False).tolist()):
        row, column = divmod(position, side)
        geobox = GeoBox(32632, 6000.0 * column, 5_500_000 - 5500.0 * row, 10.0, 600, 550)
        cells[str(position)] = CellResult(str(position), "done", None, None, "", str(position), geobox)

    def stream_objects(locations):
        for location in locations:
            geobox, colors = cells[location.id].geobox, {1: (9, 9, 9)}
            data = encode_cog(
                create_classes(location.id), geobox, 0, (), {"CLASS_NAMES": '{"1": "a"}'}, colors
            )
            yield StreamedObject(location, None, b"", [FilePart(RASTER_FILE, 0, data)])

    manifest = Manifest(
        "", "", list(cells.values()), {name: ObjectLocation(name, "", "", 0, ()) for name in cells}
    )
    return PredictionSpool(manifest, SimpleNamespace(stream_objects=stream_objects), file)


def write_with_nearcube(path, predictions):
    write_mosaic(path, None, predictions, ExportOptions(clip=False))


def write_with_gdal(path, predictions):
    cells, scratch_path = predictions.select_cells(RASTER_FILE), path.with_name("scratch.tif")
    bounds = np.array([cell.geobox.bounds for cell in cells])
    (left, bottom), (right, top) = bounds[:, :2].min(0), bounds[:, 2:].max(0)
    grid = (
        int(right - left) // 10,
        int(top - bottom) // 10,
        1,
        "EPSG:32632",
        rasterio.Affine(10, 0, left, 0, -10, top),
    )
    layout = {"tiled": True, "blockxsize": 512, "blockysize": 512, "sparse_ok": True}
    with rasterio.open(scratch_path, "w", "GTiff", *grid, "uint8", 0, **layout) as output:
        for cell in cells:
            with predictions.open_raster(cell) as dataset:
                output.write(dataset.read(), window=output.window(*cell.geobox.bounds))
    rasterio.shutil.copy(
        scratch_path, path, driver="COG", compress="deflate", level=3, sparse_ok=True, resampling="nearest"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cell_count", type=int)
    parser.add_argument("side", type=int, help="cells along each side of the extent")
    parser.add_argument("writers", nargs="+", choices=["nearcube", "gdal"], help="in the order of the runs")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryFile() as file,
        rasterio.Env(GDAL_CACHEMAX=128 << 20, GDAL_DISABLE_READDIR_ON_OPEN="EMPTY_DIR"),
    ):
        predictions, path = (
            create_spool(options.cell_count, options.side, file),
            Path(directory, "mosaic.tif"),
        )
        for name in options.writers:
            start_time = time.process_time()
            {"nearcube": write_with_nearcube, "gdal": write_with_gdal}[name](path, predictions)
            seconds, peak = (
                time.process_time() - start_time,
                resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
            )
            print(
                f"{name}: {seconds:.2f} CPU-s, {path.stat().st_size / 1e6:.1f} MB, max RSS {peak >> 10} MiB"
            )
            with rasterio.open(path) as dataset:
                for cell in predictions.select_cells(RASTER_FILE)[:: options.cell_count // 10]:
                    window = dataset.window(*cell.geobox.bounds)
                    np.testing.assert_array_equal(
                        dataset.read(1, window=window), create_classes(cell.cell_id)
                    )


if __name__ == "__main__":
    main()
