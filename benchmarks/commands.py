"""Times the commands and Python calls over a slow link, on a job and on one with ten times the cells."""

import json
import os
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from urllib.parse import urlsplit

import geopandas
import numpy as np
import rioxarray
import shapely
import xarray

import nearcube
from benchmarks import harness, slow_link, workloads
from nearcube.simulator.archive import start_archive
from nearcube.simulator.delay_proxy import start_delay_proxy

FIELDS_PER_CELL = 25


class Recorder:
    """Records the wall time and the round trips of operations that run behind `proxies`, by server URL."""

    def __init__(self, proxies):
        self.runs = defaultdict(list)
        self._proxies = proxies

    @contextmanager
    def measure_operation(self, name):
        ports = {urlsplit(url).port: urlsplit(proxy.url).port for url, proxy in self._proxies.items()}
        for proxy in self._proxies.values():
            proxy.reset_counts()
        os.environ[slow_link.PORTS_VARIABLE] = json.dumps(ports)
        start_time = time.perf_counter()
        yield
        seconds = time.perf_counter() - start_time
        del os.environ[slow_link.PORTS_VARIABLE]
        round_trip_count = sum(proxy.round_trip_count for proxy in self._proxies.values())
        self.runs[name].append({"seconds": seconds, "round_trips": round_trip_count})
        harness.log_progress(f"{name}: {seconds:.2f} s, {round_trip_count} round trips")

    def run_command(self, *arguments, name=None):
        command = [sys.executable, "-m", slow_link.__name__, *map(str, arguments), "--json"]
        with self.measure_operation(name or arguments[0]):
            result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 0, result
        return json.loads(result.stdout)


def write_inputs(directory, request, cell_count, seed):
    """Write the request for a block of `cell_count` cells, and square fields scattered over it."""
    left, _, _, top = request["region"]["bbox"]
    column_count = max(count for count in range(1, 11) if cell_count % count == 0)
    bbox = [
        left,
        top - cell_count // column_count * workloads.CELL_HEIGHT,
        left + column_count * workloads.CELL_WIDTH,
        top,
    ]
    request = request | workloads.MONTHLY | {"region": request["region"] | {"bbox": bbox}}
    (directory / "request.json").write_text(json.dumps(request))
    x, y = (
        np.random.default_rng(seed)
        .uniform(bbox[:2], np.subtract(bbox[2:], 100), (FIELDS_PER_CELL * cell_count, 2))
        .T
    )
    geopandas.GeoSeries(shapely.box(x, y, x + 100, y + 100), crs=workloads.PIXEL_EPSG).to_file(
        directory / "fields.geojson"
    )
    return request


def measure_commands(recorder, directory, cell_count):
    """Run every command on the request in `directory`, and return the id of its job."""
    run_command, request_path, fields_path = (
        recorder.run_command,
        directory / "request.json",
        directory / "fields.geojson",
    )
    run_command("prefetch", request_path, "--wait", name="prefetch --wait, resident")
    assert run_command("plan", request_path)["cells"]["total"] == cell_count
    run_command("submit", request_path, "--trial", 1, "--wait", name="submit --trial 1 --wait")
    job_id = run_command("submit", request_path, "--wait", name="submit --wait, resident")["job_id"]
    rerun_id = run_command("submit", request_path)["job_id"]
    assert run_command("retry", job_id, "--wait", name="retry --wait")["cubes"]["reused"] == cell_count
    assert len(run_command("cells", job_id)) == cell_count
    for name in ("status", "wait", "fetch-plan", "pin", "verify"):
        run_command(name, job_id)
    for arguments in (["cancel", rerun_id], ["delete", rerun_id], ["jobs"], ["gc"], ["token", "list"]):
        run_command(*arguments)
    download = "download", job_id, directory / "results"
    run_command(*download, "--predictions-only", name="download --predictions-only")
    assert run_command(*download)["downloaded"] == cell_count
    assert run_command(*download, name="download, complete")["already_present"] == cell_count
    for extension in ("tif", "gpkg", "csv", "json"):
        run_command("export", job_id, directory / f"export.{extension}", name=f"export .{extension}")
    run_command(
        "export", job_id, directory / "fields.parquet", "--fields", fields_path, name="export --fields"
    )
    assert (geopandas.read_parquet(directory / "fields.parquet").coverage == 1).all()
    run_command("sample", request_path, fields_path, directory / "samples.parquet")
    assert len(geopandas.read_parquet(directory / "samples.parquet")) == 100 * FIELDS_PER_CELL * cell_count
    return job_id


def measure_python_calls(recorder, job_id, cell):
    """Time the calls that have no command, on a new connection; return the cell's cube and prediction."""
    with nearcube.Client() as client:
        job = client.get_job(job_id)
        with recorder.measure_operation("Job.get_cells"):
            assert cell.cell_id in set(job.get_cells().cell_id)
        with recorder.measure_operation("Job.open_cube"):
            cube = job.open_cube(cell.cell_id)
        with recorder.measure_operation("cube: one image"):
            cube.B04[0].load()
        with recorder.measure_operation("cube: one pixel of one band"):
            cube.B08[:, 5, 5].load()
        with recorder.measure_operation("cube: load"):
            cube.load()
        with recorder.measure_operation("Job.open_prediction"):
            prediction = job.open_prediction(cell.cell_id)
    return cube, prediction


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--cells", type=int, default=4, choices=range(1, 11), help="cells of the small job")
    parser.add_argument("--dates", type=int, default=12, help="acquisitions, 15 days apart")
    parser.add_argument("--round-trip-time", type=float, default=0.15, help="seconds")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each size, alternating")
    options = harness.parse_options(parser)
    workload = workloads.create_pixel_workload(options.seed, 10, options.dates, revisit_days=15, pooled=True)
    slow_link.redirect_connections()
    with ExitStack() as stack:
        archive = stack.enter_context(start_archive(workload.imagery))
        cluster = stack.enter_context(harness.start_cluster(options, node_count=2))
        cluster.add_source(archive)
        os.environ.update(NEARCUBE_URL=cluster.url, NEARCUBE_TOKEN=cluster.token)
        urls = [cluster.url, *(node["url"] for node in cluster.client.get_cluster_status()["nodes"])]
        proxies = {url: stack.enter_context(start_delay_proxy(url, options.round_trip_time)) for url in urls}
        checker = harness.AnswerChecker(archive.get_items(), options)
        recorders = {count: Recorder(proxies) for count in (options.cells, 10 * options.cells)}
        for cell_count, recorder in list(recorders.items()) * options.repeats:
            with harness.create_scratch_directory(options) as directory:
                request = write_inputs(directory, workload.request, cell_count, options.seed)
                cluster.measure_job(request, prefetch=True)
                job_id = measure_commands(recorder, directory, cell_count)
                cell = checker.sample_cells(cluster.client.get_job(job_id).list_cells())[0]
                cube, prediction = measure_python_calls(recorder, job_id, cell)
                checker.check_cell(cell, request, cube, prediction.values)
                downloaded = xarray.open_zarr(directory / "results" / cell.cell_id / "cube.zarr")
                # In stored units, because open_cube gives float32 and open_zarr float64.
                xarray.testing.assert_equal((cube * 10_000).round(), (downloaded * 10_000).round())
                mosaic = rioxarray.open_rasterio(directory / "export.tif")[0]
                np.testing.assert_array_equal(mosaic.sel(x=cube.x, y=cube.y), prediction)
            cluster.delete_results()
    results = {
        f"{count} cells": {name: harness.summarize_runs(runs) for name, runs in recorder.runs.items()}
        for count, recorder in recorders.items()
    }
    harness.print_report(options, results)


if __name__ == "__main__":
    main()
