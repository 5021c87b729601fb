"""The paths beside the main one, each next to an aligned nearest-neighbour build of the same size.

Every build makes monthly medians of four bands for the same number of full-size cells, from the archive or
the imported files (first touch) and then from the tile store (resident).
"""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property, partial

import numpy as np
import shapely
import xarray
from msgspec.structs import replace

from benchmarks import harness, slow_corner_inputs
from benchmarks.processes import measure_command
from benchmarks.session import add_workload_options, compute_ratios, start_session
from benchmarks.workloads import MONTHLY, PIXEL_EPSG, Workload, create_pixel_workload, create_request
from nearcube.simulator.archive import start_archive
from nearcube.simulator.geography import project_geometry

BANDS = ("B02", "B04", "B08", "B11", "SCL")


class Corners:
    """Each `measure_` method is one case."""

    def __init__(self, options, session, workload, directory):
        self.options, self.session, self.directory = options, session, directory
        self.imagery, self.request = workload
        self.cluster = session.cluster

    @cached_property
    def _local_items(self):
        return self.session.archive.download_items(self.directory / "cog_import")

    def _measure_builds(self, name, changes, items=None):
        checker = items and harness.AnswerChecker(items, self.options)
        for _ in range(self.options.repeats):
            self.cluster.delete_results(evict_tiles=True)
            for state in ("first_touch", "resident"):
                job, usage = self.cluster.measure_job(self.request | changes)
                assert job.last_status.cells.total == self.options.side**2
                self.session.record_run(f"{name}.{state}", usage)
                (checker or self.session.checker).check_job(job, self.request | changes)
                self.cluster.delete_results()

    def _measure_cli(self, name, data_directory, *arguments):
        """Record a command that moves the files in `data_directory`. The client runs on any core."""
        command = [
            "env",
            "-u",
            "NEARCUBE_URL",
            "-u",
            "NEARCUBE_TOKEN",
            f"NEARCUBE_CONFIG={self.cluster.directory}/client.toml",
        ]
        with self.cluster.processes.measure_usage() as usage:
            client_usage = measure_command(
                [*command, *harness.NEARCUBE_COMMAND, *arguments], os.sched_getaffinity(0)
            )
        usage.update(
            client_cpu_seconds=client_usage["cpu_seconds"], mb=harness.measure_megabytes(data_directory)
        )
        self.session.record_run(name, usage | {"mb_per_second": usage["mb"] / usage["wall_seconds"]})

    def _measure_import(self, name, profile, write_item=None, changes=None):
        items, directory = self._local_items, self.directory / name
        if write_item:
            with ThreadPoolExecutor(self.options.cores) as executor:
                items = list(executor.map(partial(write_item, directory=directory), items))
        self.cluster.run_cli("source", "add", name, "--profile", profile)
        self._measure_cli(f"{name}.store_import", directory, "store", "import", "--source", name, directory)
        self._measure_builds(name, {"source": name} | (changes or {}), items)

    def _select_square(self, point, epsg, resolution=10):
        """Return the request keys for a square of cells in `epsg` around `point`, which is in PIXEL_EPSG."""
        cell_size = np.array([600, 550]) * resolution
        lower = np.rint(
            project_geometry(point, PIXEL_EPSG, epsg).coords[0] / cell_size - self.options.side / 2
        )
        bbox = np.ravel([lower * cell_size, (lower + self.options.side) * cell_size]).tolist()
        return {
            "region": {"bbox": bbox, "crs": f"EPSG:{epsg}"},
            "grid": {"crs": epsg, "resolution": resolution},
        }

    def _measure_model(self, file_name):
        self.cluster.delete_results()
        cell = self.session.checker.sample_cells(self.cluster.measure_job(self.request)[0].list_cells())[0]
        expected_cube = self.session.checker.get_expected_cube(cell.geobox, self.request)
        features = slow_corner_inputs.get_feature_matrix(expected_cube, self.request["bands"])
        forest = slow_corner_inputs.write_forest_models(features, self.directory, self.options.seed)
        is_complete = np.isfinite(features).all(axis=1)
        model = {"path": str(self.directory / file_name), "features": self.request["bands"]}
        for _ in range(self.options.repeats):
            self.cluster.delete_results()
            job = self.session.measure_build(f"{file_name}.resident", self.request | {"model": model})
            prediction = job.open_prediction(cell.cell_id).values.ravel()
            np.testing.assert_array_equal(prediction[is_complete], forest.predict(features[is_complete]))

    def measure_aligned(self):
        self._measure_builds("aligned", {})

    def measure_bilinear(self):
        self._measure_builds("bilinear", {"resampling": "bilinear"})

    def measure_cross_zone(self):
        changes = self._select_square(shapely.box(*self.request["region"]["bbox"]).centroid, PIXEL_EPSG + 1)
        self._measure_builds("cross_zone", changes)
        self._measure_builds("cross_zone_bilinear", changes | {"resampling": "bilinear"})

    def measure_scattered(self):
        """No two cells share a source block: each lies somewhere in its own square of 5 x 5 cells."""
        generator, side = random.Random(self.options.seed), self.options.side
        left, _, _, top = self.request["region"]["bbox"]
        offsets = [
            [5 * index + generator.randrange(2) + 0.5 for index in pair] for pair in np.ndindex(side, side)
        ]
        points = project_geometry(
            shapely.MultiPoint(np.add(np.multiply(offsets, (6000, -5500)), (left, top))), PIXEL_EPSG, 4326
        )
        region_path = self.directory / "points.geojson"
        region_path.write_text(shapely.to_geojson(points))
        imagery = replace(
            self.imagery, bbox=points.buffer(0.05).bounds, tile_size=10980, tile_overlap=984, pooled=True
        )
        with start_archive(imagery, process_count=self.options.cores) as archive:
            archive.generate_files()
            self.cluster.add_source(archive, name="wide")
            self._measure_builds(
                "scattered", {"source": "wide", "region": str(region_path)}, archive.get_items()
            )

    def measure_cog_import(self):
        self._measure_import("cog_import", "sentinel-2-l2a")

    def measure_jpeg2000(self):
        self._measure_import("jpeg2000", "sentinel-2-l2a", slow_corner_inputs.write_jpeg2000_item)

    def measure_landsat(self):
        _, _, left, _, _, top = self._local_items[0]["assets"]["red"]["proj:transform"]
        centre = shapely.Point(left + self.imagery.tile_size * 15, top - self.imagery.tile_size * 15)
        changes = self._select_square(centre, PIXEL_EPSG, 30)
        changes.update(
            bands=list(slow_corner_inputs.LANDSAT_BANDS.values()),
            mask={"keep": [slow_corner_inputs.QA_CLEAR]},
        )
        self._measure_import("landsat", "landsat-c2-l2", slow_corner_inputs.write_landsat_item, changes)

    def measure_sklearn(self):
        self._measure_model("model.joblib")

    def measure_onnx(self):
        self._measure_model("model.onnx")

    def measure_download(self):
        request = self.request | {"composite": "none"}
        job, _ = self.cluster.measure_job(request)
        for _ in range(self.options.repeats):
            with harness.create_scratch_directory(self.options) as directory:
                self._measure_cli("download", directory, "download", job.id, directory)
                for cell in self.session.checker.sample_cells(job.list_cells()):
                    cube = xarray.open_zarr(directory / cell.cell_id / "cube.zarr", chunks=None)
                    self.session.checker.check_cell(cell, request, cube)


CASES = {
    name.removeprefix("measure_"): method
    for name, method in vars(Corners).items()
    if name.startswith("measure_")
}


def main():
    parser = harness.create_parser(__doc__)
    add_workload_options(parser, has_products=False)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help="cases beside aligned")
    parser.set_defaults(side=5, dates=18)
    options = harness.parse_options(parser)
    imagery, request = create_pixel_workload(options.seed, options.side, options.dates)
    imagery = replace(imagery, bands=BANDS)
    workload = Workload(imagery, create_request(imagery, request["region"]) | MONTHLY | {"model": None})
    with (
        harness.create_scratch_directory(options) as directory,
        start_session(options, workload, cache_bytes=1 << 40) as session,
    ):
        corners = Corners(options, session, workload, directory)
        for name in dict.fromkeys(["aligned", *options.cases]):
            CASES[name](corners)
        results = session.summarize_runs()
    results["over_aligned"] = {
        name: compute_ratios(summary, aligned)
        for name, summary in results.items()
        if (aligned := results.get(f"aligned.{name.rpartition('.')[2]}"))
    }
    harness.print_report(options, results)


if __name__ == "__main__":
    main()
