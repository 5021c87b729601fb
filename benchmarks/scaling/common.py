"""What the scaling benchmarks share: options, the workload, and measures of a running cluster."""

import argparse
import dataclasses
import datetime
import os
import pickle
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

import nearcube
from benchmarks import harness
from benchmarks.workloads import START, create_reference_workload
from nearcube.client.configuration import find_configuration
from nearcube.errors import UnavailableError
from nearcube.simulator.archive import Archive
from nearcube.spec.encoding import digest_value
from nearcube.spec.source import Source

SETTLE_SECONDS = 8  # Longer than the interval of the leader's background tasks.


def create_parser(description):
    """Return a parser with the options that every scaling benchmark takes."""
    parser = argparse.ArgumentParser(
        description=description,
        epilog="Deletes the jobs that it submits and runs gc. Use a cluster that has no other users.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("--archive", required=True, help="URL of the archive as the cluster reaches it")
    parser.add_argument("--archive-control", default="http://127.0.0.1:8790", help="its loopback URL")
    parser.add_argument("--seed", type=int, default=0, help="seed of the region and of every choice")
    parser.add_argument("--days", type=int, default=547, help="length of the date range")
    parser.add_argument("--connections-per-node", type=int, default=4, help="for filling the tile stores")
    parser.add_argument("--checked-cells", type=int, default=2, help="cells of a job that the oracle checks")
    parser.add_argument("--oracle-cache", type=Path, required=True, help="directory for this archive's cubes")
    parser.add_argument("--model-repeats", type=int, default=1, help="multiplies the CPU time of the model")
    parser.add_argument("--single-copy", action="store_true", help="make no second copy of tiles")
    parser.set_defaults(cores=os.cpu_count(), directory=tempfile.gettempdir())
    return parser


def create_request(options, directory, cell_count):
    """Return the reference request for about `cell_count` cells and the first `options.days` days."""
    request = create_reference_workload(
        options.seed, Path(tempfile.mkdtemp(dir=directory)), scale=1, cell_count=cell_count
    ).request
    request["model"]["params"] = {"repeat_count": options.model_repeats}
    return request | {
        "dates": {"start": str(START), "end": str(START + datetime.timedelta(options.days - 1))}
    }


class CachingChecker(harness.AnswerChecker):
    """Keeps the expected cubes in `options.oracle_cache`, because each takes the oracle minutes."""

    def __init__(self, options):
        super().__init__(Archive(options.archive_control).get_items(), options)

    def get_expected_cube(self, geobox, request):
        band_order = request["bands"]
        request = request | {"bands": sorted(band_order), "region": None, "model": None}
        path = self._options.oracle_cache / digest_value((geobox, request, self._items[0]))
        if not path.exists():
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(pickle.dumps(super().get_expected_cube(geobox, request)))
        cube = pickle.loads(path.read_bytes())
        return dataclasses.replace(cube, bands={name: cube.bands[name] for name in band_order})


class RunningCluster:
    """The cluster of the client configuration `config`, which holds an administrator's token."""

    def __init__(self, config, options):
        self.configuration = find_configuration(path=config)
        self.client = nearcube.Client(config=config)
        self.node_count = len(self.list_nodes())
        self.job_ids = []
        self._options = options
        self.register_source()

    def create_client(self, url=None, token=None):
        """Return a client with another `url` or `token` than the configuration's."""
        if self.configuration.ca_file:
            os.environ["NEARCUBE_CA_FILE"] = self.configuration.ca_file
        return nearcube.Client(url or self.configuration.url, token or self.configuration.token)

    def list_nodes(self):
        return [node for node in self.client.get_cluster_status()["nodes"] if node["state"] == "up"]

    def register_source(self, max_connections=None):
        max_connections = max_connections or self._options.connections_per_node * self.node_count
        name = harness.SOURCE_NAME
        location = self._options.archive, Archive.collection, Archive.profile
        source = Source(name, *location, max_connections, single_copy=self._options.single_copy)
        self.client.connection.call("PUT", f"/v1/sources/{name}", source)

    def fill_tiles(self, request):
        """Prefetch `request`, wait until the tile stores stop growing, and return the measures."""
        start_time = time.perf_counter()
        _, measures = self.measure_job(lambda: self.client.prefetch(request))
        measures["filled_gb"] = stored_gb = self._measure_tile_gigabytes()
        change_time = time.perf_counter()
        while time.perf_counter() - change_time < SETTLE_SECONDS:
            time.sleep(1)
            if stored_gb != (stored_gb := self._measure_tile_gigabytes()):
                change_time = time.perf_counter()
        return measures | {"settled_gb": stored_gb, "settled_seconds": change_time - start_time}

    def measure_build(self, request, checker, observe_status=None, client=None):
        """Build every cell of `request`, check a sample, and return the measures."""
        job, measures = self.measure_job(lambda: (client or self.client).submit(request), observe_status)
        status = job.get_status()
        assert status.cubes.built == status.predictions.built == status.cells.done, status
        checker.check_job(self.client.get_job(job.id), request)
        return measures

    def measure_job(self, start_job, observe_status=None):
        """Return the job that `start_job` starts, and its measures, once it is done."""
        initial_metrics = self.read_node_metrics()
        initial_leader_seconds = self.read_leader_cpu_seconds()
        worker_count = sum(node["worker_count"] for node in self.list_nodes())
        start_time = time.perf_counter()
        job = start_job()
        self.job_ids.append(job.id)
        measures = {"acknowledged_seconds": time.perf_counter() - start_time}
        logged_seconds = 0
        for status in job.follow_status():
            seconds, cells = time.perf_counter() - start_time, status.cells
            milestones = {
                "planned_seconds": status.state != "planning",
                "first_cell_seconds": cells.done,
                "half_seconds": cells.done >= 0.5 * cells.total,
                "nine_tenths_seconds": cells.done >= 0.9 * cells.total,
            }
            measures = {name: seconds for name, is_reached in milestones.items() if is_reached} | measures
            if observe_status:
                observe_status(status)
            if seconds > logged_seconds + 15:
                logged_seconds = seconds
                harness.log_progress(f"{seconds:.0f} s: {cells.done} done, {status.progress}")
        # The lobes of a region of over 4,000 cells end just outside the archive.
        assert status.failures.keys() <= {"no_imagery"} and cells.failed < cells.total / 100, status
        changes = [
            metrics - initial_metrics.get(name, Counter())
            for name, metrics in self.read_node_metrics().items()
        ]
        task_seconds = sum(change["nearcube_node_task_seconds_sum"] for change in changes)
        cell_counts = [change["nearcube_node_cells_total"] for change in changes]
        return job, measures | {
            "wall_seconds": seconds,
            "cells": cells.done,
            "local_fraction": 1 - status.progress.cells_moved / cells.total,
            "fetched_gb": status.progress.bytes_fetched / 1e9,
            "units": status.progress.units_dispatched,
            "worker_seconds_per_cell": task_seconds / cells.done,
            "worker_utilization": task_seconds / seconds / worker_count,
            "min_node_cells": min(cell_counts),
            "max_node_cells": max(cell_counts),
            "leader_cpu_seconds": self.read_leader_cpu_seconds() - initial_leader_seconds,
        }

    def delete_results(self):
        """Delete this benchmark's jobs and their artifacts, so that the next job builds from tiles."""
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda job_id: self.client.get_job(job_id).delete(), self.job_ids))
        self.job_ids.clear()
        self.client.collect_garbage()

    def read_node_metrics(self):
        """Return the metrics of each node that is up, summed over their labels."""
        urls = {node["name"]: node["url"] for node in self.list_nodes()}
        with ThreadPoolExecutor(16) as executor:
            return dict(zip(urls, executor.map(self._read_metrics, urls.values()), strict=True))

    def sum_node_metrics(self):
        return sum(self.read_node_metrics().values(), Counter())

    def read_leader_cpu_seconds(self):
        [url] = (item["url"] for item in self.client.get_cluster_status()["controllers"] if item["leader"])
        return self._read_metrics(url)["process_cpu_seconds_total"]

    def _measure_tile_gigabytes(self):
        return sum(node["tile_bytes"] for node in self.list_nodes()) / 1e9

    def _read_metrics(self, url):
        totals = Counter()
        try:
            text = self.client.connection.http.request("GET", f"{url}/metrics", timeout=5).data.decode()
        except UnavailableError:  # A machine that was just destroyed.
            return totals
        for family in text_string_to_metric_families(text):
            for sample in family.samples:
                totals[sample.name] += sample.value
        return totals
