"""What the benchmarks share: options, a measured cluster, answer checks and the report."""

import argparse
import dataclasses
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil

import nearcube
from benchmarks import max_ndvi_model
from benchmarks.processes import ProcessTree
from tests.support.oracle import build_expected_cube, get_tolerance, list_differences

SOURCE_NAME = "simulated"
NEARCUBE_COMMAND = (sys.executable, "-m", "nearcube")


def create_parser(description):
    """Return a parser with the options that every benchmark takes."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=0, help="seed of the imagery and of every choice")
    parser.add_argument("--cores", type=int, default=8, help="most cores for the measured processes")
    parser.add_argument("--checked-cells", type=int, default=2, help="cells of a job that the oracle checks")
    parser.add_argument(
        "--directory", type=Path, default=tempfile.gettempdir(), help="parent of scratch files"
    )
    parser.add_argument("--environment", type=Path, help="virtual environment of another checkout to measure")
    return parser


def parse_options(parser):
    """Parse the command line. With --environment, restart this benchmark in that interpreter."""
    options = parser.parse_args()
    if options.environment and options.environment.resolve() != Path(sys.prefix).resolve():
        if not (options.environment / "pyvenv.cfg").exists():
            parser.error(f"{options.environment} is not a virtual environment")
        interpreter = options.environment.resolve() / "bin" / "python"
        os.execv(interpreter, [interpreter, *sys.orig_argv[1:]])
    core_loads = psutil.cpu_percent(interval=0.5, percpu=True)
    idlest_cores = sorted(os.sched_getaffinity(0), key=lambda core: (core_loads[core] // 25, -core))
    options.pinned_cores = sorted(idlest_cores[: options.cores])
    options.cores = len(options.pinned_cores)
    return options


@contextmanager
def create_scratch_directory(options):
    """Yield a directory that is deleted afterwards."""
    with tempfile.TemporaryDirectory(prefix="nearcube-benchmark-", dir=options.directory) as directory:
        yield Path(directory)


def measure_megabytes(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file()) / 1e6


def log_progress(message):
    print(time.strftime("%H:%M:%S"), message, file=sys.stderr, flush=True)


class Cluster:
    """A running one-machine cluster, driven through the CLI and the public client."""

    def __init__(self, directory, processes):
        self.directory = directory
        self.processes = processes
        self.client = nearcube.Client(config=directory / "client.toml")
        configuration = tomllib.loads((directory / "client.toml").read_text())
        self.url, self.token = configuration["url"], configuration["token"]

    def run_cli(self, *arguments):
        """Run a command against the cluster and return the JSON that it prints."""
        environment = os.environ | {"NEARCUBE_URL": self.url, "NEARCUBE_TOKEN": self.token}
        return json.loads(
            subprocess.check_output([*NEARCUBE_COMMAND, *map(str, arguments), "--json"], env=environment)
        )

    def add_source(self, archive, *arguments, name=SOURCE_NAME, max_connections=16):
        """Register a simulated archive. `arguments` are added to `source add`."""
        location = "--url", archive.url, "--collection", archive.collection, "--profile", archive.profile
        self.run_cli("source", "add", name, *location, "--max-connections", max_connections, *arguments)

    def measure_job(self, request, *, prefetch=False):
        """Run a job that must build every cell, or only fill tiles; return it and the cluster's usage."""
        with self.processes.measure_usage() as usage:
            job = self.client.prefetch(request) if prefetch else self.client.submit(request)
            status = job.wait(progress=False)
        assert status.state == "done", (status, job.list_cells(failed_only=True)[:1])
        assert prefetch or status.cubes.built == status.cells.total, status
        usage["cpu_seconds_per_cell"] = usage["cpu_seconds"] / status.cells.total
        return job, usage

    def delete_results(self, *, evict_tiles=False):
        """Delete every job and artifact, so that the next job builds from nothing."""
        for status in self.client.list_jobs():
            self.client.get_job(status.job_id).delete()
        self.client.collect_garbage(evict_tiles=evict_tiles)

    def sync_files(self, *, drop_page_cache=False):
        """Write the cluster's dirty pages to disk and, optionally, drop its files from the page cache."""
        for path in filter(Path.is_file, self.directory.rglob("*")):
            with path.open("rb") as file:
                os.fsync(file)
                if drop_page_cache:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def start_cluster(options, *arguments, node_count=1):
    """Yield an empty `Cluster` with one worker per pinned core. `arguments` are added to `cluster up`."""
    with create_scratch_directory(options) as directory:
        sizes = "--nodes", node_count, "--workers", max(options.cores // node_count, 1)
        command = [*NEARCUBE_COMMAND, "cluster", "up", "--dir", directory, *sizes, *arguments]
        with ProcessTree(command, options.pinned_cores) as processes:
            processes.wait_for_command()
            cluster = Cluster(directory, processes)
            try:
                with cluster.client:
                    yield cluster
            except Exception:
                for path in sorted(directory.glob("logs/*.log")):
                    log_progress(f"end of {path.name}:\n{path.read_text()[-2000:]}")
                raise


class AnswerChecker:
    """Compares a seeded sample of each job's cells with the oracle, and remembers the expected cubes."""

    def __init__(self, items, options):
        self._items = items
        self._options = options
        self._cubes = {}

    def sample_cells(self, cells):
        return random.Random(self._options.seed).sample(cells, min(self._options.checked_cells, len(cells)))

    def get_expected_cube(self, geobox, request):
        key = (
            geobox,
            repr(
                {name: value for name, value in request.items() if name not in ("region", "cells", "model")}
            ),
        )
        if key not in self._cubes:
            self._cubes[key] = build_expected_cube(self._items, geobox, request, self._options.cores)
        return self._cubes[key]

    def check_cell(self, cell, request, cube, max_ndvi=None, *, has_clear_count=True):
        """Raise AssertionError if `cube`, an xarray dataset, or the array `max_ndvi` is wrong."""
        expected = self.get_expected_cube(cell.geobox, request)
        if not has_clear_count:
            expected = dataclasses.replace(expected, clear_count=None)
        differences = list_differences(cube, expected, get_tolerance(request))
        assert not differences, (cell.cell_id, differences)
        if max_ndvi is not None:
            expected_ndvi = max_ndvi_model.compute_max_ndvi(expected.bands["B04"], expected.bands["B08"])
            np.testing.assert_allclose(np.squeeze(max_ndvi), expected_ndvi, atol=1e-5)

    def check_job(self, job, request):
        """Check a sample of the job's cubes and, if its model is the maximum NDVI, their predictions."""
        has_max_ndvi = (request.get("model") or {}).get("path") == max_ndvi_model.__file__
        for cell in self.sample_cells([cell for cell in job.list_cells() if cell.state == "done"]):
            max_ndvi = job.open_prediction(cell.cell_id).values if has_max_ndvi else None
            self.check_cell(cell, request, job.open_cube(cell.cell_id), max_ndvi)


def summarize_runs(runs):
    """Return the median and the individual values of each measure in `runs`, a list of usage dicts."""
    columns = {name: [run[name] for run in runs] for name in runs[0]}
    return {name: {"median": statistics.median(values), "runs": values} for name, values in columns.items()}


def format_json(value):
    """Return `value` as one line of JSON with floats rounded to four digits."""
    return json.dumps(
        json.loads(json.dumps(value, default=str), parse_float=lambda text: float(f"{float(text):.4g}"))
    )


def print_report(options, results):
    """Print the options and the results as the last line of output."""
    context = {"product": Path(nearcube.__file__).parent, "load_average": os.getloadavg()[0]}
    print(format_json({"options": vars(options) | context, "results": results}), flush=True)
