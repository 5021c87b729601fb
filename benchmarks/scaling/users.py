"""Latency of small requests from many users, with Zipf-distributed regions, beside a bulk build.

A small request has four adjacent cells, the model, and one of a few band orders, so users share some stamps.
The bulk user keeps two builds of the whole resident region running, so that no node is ever idle.
"""

import functools
import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from benchmarks import harness
from benchmarks.scaling import common
from benchmarks.workloads import CELL_HEIGHT, CELL_WIDTH
from nearcube.spec.results import JobStatus


class Sample(NamedTuple):
    rank: int  # Of the region; 0 is the hottest.
    acknowledged_seconds: float
    seconds: float
    status: JobStatus


def list_regions(cells, seed):
    """Return disjoint regions of 2 x 2 of `cells`, in random order."""
    corners = {(cell.geobox.epsg, *cell.geobox.bounds[:2]) for cell in cells}
    width, height = 2 * CELL_WIDTH, 2 * CELL_HEIGHT
    regions = [
        {"bbox": [x + 1, y + 1, x + width - 1, y + height - 1], "crs": f"EPSG:{epsg}"}
        for epsg, x, y in sorted(corners)
        if x % width == y % height == 0
        and corners.issuperset(itertools.product([epsg], (x, x + CELL_WIDTH), (y, y + CELL_HEIGHT)))
    ]
    return random.Random(seed).sample(regions, len(regions))


def shuffle_bands(request, seed):
    """Return a request with the same cost and other stamps."""
    return request | {"bands": random.Random(seed).sample(request["bands"], len(request["bands"]))}


class Traffic:
    def __init__(self, options, cluster, request):
        self._options = options
        self._cluster = cluster
        self._request = request
        self._regions = list_regions(cluster.client.get_job(cluster.job_ids[-1]).list_cells(), options.seed)
        self.requests = {}  # By job id.
        self.get_client = functools.cache(self._create_client)

    def run_small_request(self, user, generator):
        ranks = range(len(self._regions))
        [rank] = generator.choices(ranks, [(rank + 1) ** -self._options.zipf_exponent for rank in ranks])
        request = shuffle_bands(self._request, generator.randrange(self._options.variants))
        return Sample(rank, *self._run_job(user, request | {"region": self._regions[rank]}))

    def run_user(self, user, repeat, deadline):
        generator = random.Random(f"{self._options.seed} {user} {repeat}")
        samples = []
        while time.monotonic() + (pause := generator.expovariate(1 / self._options.think_time)) < deadline:
            time.sleep(pause)
            samples.append(self.run_small_request(user, generator))
        return samples

    def run_bulk_builds(self, name, deadline):
        statuses = []
        while time.monotonic() < deadline:
            statuses.append(
                self._run_job("bulk", shuffle_bands(self._request, f"{name} {len(statuses)}"))[-1]
            )
        return statuses

    def _create_client(self, user):
        token = self._cluster.client.create_token(f"benchmark-{os.getpid()}-{user}")["token"]
        return self._cluster.create_client(token=token)

    def _run_job(self, user, request):
        client, start_time = self.get_client(user), time.perf_counter()
        job = client.submit(request)
        acknowledged_seconds = time.perf_counter() - start_time
        status = job.wait(progress=False)
        assert status.state == "done", status
        self._cluster.job_ids.append(status.job_id)
        self.requests[status.job_id] = request
        return acknowledged_seconds, time.perf_counter() - start_time, status


def summarize_samples(name, samples):
    seconds = [sample.seconds for sample in samples]
    percentiles = {f"{name}_p{rank}": float(np.percentile(seconds, rank)) for rank in (50, 90, 99)}
    return {f"{name}_requests": len(samples)} | percentiles


def measure_load(options, cluster, traffic, checker, repeat):
    users = [f"user{index}" for index in range(options.users)]
    for user in ("bulk", *users):
        traffic.get_client(user)
    generator = random.Random(f"{options.seed} {repeat}")
    idle = [traffic.run_small_request(users[0], generator) for _ in range(options.idle_requests)]
    cluster.delete_results()
    initial_metrics, start_time = cluster.sum_node_metrics(), time.monotonic()
    initial_leader_seconds, deadline = cluster.read_leader_cpu_seconds(), start_time + options.seconds
    with ThreadPoolExecutor(options.users + 2) as executor:
        bulk_builds = executor.map(lambda name: traffic.run_bulk_builds(name, deadline), ("first", "second"))
        user_samples = executor.map(lambda user: traffic.run_user(user, repeat, deadline), users)
        samples, bulk = list(itertools.chain(*user_samples)), list(itertools.chain(*bulk_builds))
        seconds = time.monotonic() - start_time
        leader_seconds = cluster.read_leader_cpu_seconds() - initial_leader_seconds
        cell_lists = executor.map(lambda job_id: cluster.client.get_job(job_id).list_cells(), cluster.job_ids)
        stamps = {cell.cube_stamp for cell in itertools.chain(*cell_lists)}
    metrics = cluster.sum_node_metrics() - initial_metrics
    small = [sample.status for sample in samples]
    assert sum(status.cubes.built for status in small + bulk) == len(stamps)
    hot = [sample for sample in samples if sample.rank == 0]
    for status in (
        bulk[-1],
        max((item.status for item in hot), key=lambda status: status.progress.cells_moved),
    ):
        checker.check_job(cluster.client.get_job(status.job_id), traffic.requests[status.job_id])
    cluster.delete_results()
    measures = summarize_samples("idle", idle) | summarize_samples("loaded", samples)
    worker_count = sum(node["worker_count"] for node in cluster.list_nodes())
    return (
        measures
        | summarize_samples("hottest_region", hot)
        | {
            "p99_ratio": measures["loaded_p99"] / measures["idle_p99"],
            "acknowledged_p50": float(np.median([sample.acknowledged_seconds for sample in samples])),
            "stamps": len(stamps),
            "shared_cells": sum(status.cubes.reused for status in small),
            "repeated_tasks": metrics["nearcube_node_task_seconds_count"] - 2 * len(stamps),
            "small_cells_moved": sum(status.progress.cells_moved for status in small),
            "bulk_cells_moved": sum(status.progress.cells_moved for status in bulk),
            "bulk_cells_per_second": sum(status.cells.total for status in bulk) / seconds,
            "worker_utilization": metrics["nearcube_node_task_seconds_sum"] / seconds / worker_count,
            "leader_utilization": leader_seconds / seconds,
        }
    )


def main():
    parser = common.create_parser(__doc__)
    parser.add_argument("config", help="client.toml of the cluster")
    parser.add_argument("--cells", type=int, default=1600, help="of the resident region")
    parser.add_argument("--users", type=int, default=50, help="who send small requests")
    parser.add_argument("--think-time", type=float, default=5.0, help="mean seconds between a user's jobs")
    parser.add_argument("--zipf-exponent", type=float, default=1.2, help="of the regions' popularity")
    parser.add_argument("--variants", type=int, default=50, help="band orders that users choose from")
    parser.add_argument("--seconds", type=float, default=40.0, help="duration of the load")
    parser.add_argument("--idle-requests", type=int, default=30, help="sent one at a time before the load")
    parser.add_argument("--repeats", type=int, default=3, help="of the idle and the loaded phase")
    options = parser.parse_args()
    cluster, checker = common.RunningCluster(options.config, options), common.CachingChecker(options)
    runs = []
    with harness.create_scratch_directory(options) as directory:
        request = common.create_request(options, directory, options.cells)
        harness.log_progress(harness.format_json(cluster.fill_tiles(request)))
        cluster.measure_build(request, checker)  # Starts every worker, so that the idle phase is warm.
        traffic = Traffic(options, cluster, request)
        try:
            for repeat in range(options.repeats):
                runs.append(measure_load(options, cluster, traffic, checker, repeat))
                harness.log_progress(harness.format_json(runs[-1]))
        finally:
            for token in cluster.client.list_tokens():
                if token["user"].startswith(f"benchmark-{os.getpid()}-"):
                    cluster.client.revoke_tokens(token["user"])
    harness.print_report(options, harness.summarize_runs(runs))


if __name__ == "__main__":
    main()
