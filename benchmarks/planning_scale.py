"""The controller at its limits: a request of up to 100,000 cells and 2 million granules, and a large catalog.

The archive serves no file, so the job stays at its first fetch units. With --artifacts, the catalog is first
loaded with that many object records and with the pins of 4.5 granules for each; no node holds them.
"""

import asyncio
import contextlib
import datetime
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil

from benchmarks import harness
from benchmarks.workloads import MONTHLY, START, create_request
from nearcube.catalog import keys
from nearcube.catalog.connect import open_catalog
from nearcube.catalog.limits import split_writes
from nearcube.errors import UnavailableError
from nearcube.simulator.archive import start_archive
from nearcube.simulator.settings import Imagery
from nearcube.spec.encoding import encode
from nearcube.spec.records import ObjectRecord
from tests.support.cluster import LocalCluster, wait_until

GRANULES_PER_SCENE = 13
PIN_BYTES_PER_GRANULE = 90


def generate_records(seed, artifact_count):
    generator = random.Random(seed)

    def create_digest(length):
        return generator.randbytes(length // 2).hex()

    for _ in range(artifact_count):
        nodes = tuple(f"absent{index}" for index in generator.sample(range(200), 2))
        record = ObjectRecord(
            "cube", create_digest(16), create_digest(64), 1 << 26, nodes, "0" * 16, create_digest(64)
        )
        yield keys.OBJECTS + create_digest(64), encode(record)
    for _ in range(int(artifact_count * 4.5 / GRANULES_PER_SCENE)):
        yield keys.PINS + create_digest(32), generator.randbytes(GRANULES_PER_SCENE * PIN_BYTES_PER_GRANULE)


async def load_catalog(settings, records):
    catalog, batches = await open_catalog(settings), split_writes(records)

    async def commit_batches():
        for batch in batches:
            for _ in range(100):
                with contextlib.suppress(UnavailableError):
                    await catalog.commit({}, batch)
                    break
            else:
                raise TimeoutError("The catalog refused a batch 100 times")

    await asyncio.gather(*(commit_batches() for _ in range(2)))
    await catalog.close()


def get_leader(client):
    return next(item for item in client.get_cluster_status()["controllers"] if item["leader"])


def measure_memory(process):
    """Return the proportional set size of a process and its descendants."""
    try:
        return sum(item.memory_full_info().pss for item in (process, *process.children(recursive=True)))
    except psutil.NoSuchProcess:
        return 0


def sample_until(finished, interval, measure):
    samples = []
    while not finished.wait(interval):
        samples.append((time.time(), measure()))
    return samples


def measure_seconds(call):
    started_at = time.perf_counter()
    call()
    return time.perf_counter() - started_at


def read_log_values(daemons, name, field):
    lines = daemons.read_log(name).splitlines()
    return [json.loads(line)[field] for line in lines if f'"{field}"' in line]


def measure_planning(cluster, daemons, request):
    leader, finished = get_leader(cluster.client), threading.Event()
    process = psutil.Process(leader["pid"])
    with ThreadPoolExecutor() as executor:
        try:
            memory = executor.submit(sample_until, finished, 0.25, lambda: measure_memory(process))
            submitted_at = time.time()
            job = cluster.client.submit(request)
            acknowledged_at = time.time()
            latencies = executor.submit(sample_until, finished, 0.02, lambda: measure_seconds(job.get_status))
            wait_until(lambda: (status := job.get_status()).progress.units_dispatched or status.error, 3600)
            dispatched_at = time.time()
            time.sleep(2)
        finally:
            finished.set()
    status = job.get_status()
    assert status.error is None and status.progress.cells_waiting == status.cells.total, status
    searched_at = read_log_values(daemons, leader["name"], "searched_at")[-1]
    seconds = [value for sampled_at, value in latencies.result() if sampled_at > searched_at]
    return job, {
        "cells": status.cells.total,
        "granules": read_log_values(daemons, leader["name"], "scene_count")[-1] * GRANULES_PER_SCENE,
        "acknowledged_seconds": acknowledged_at - submitted_at,
        "search_seconds": searched_at - acknowledged_at,
        "search_to_first_unit_seconds": dispatched_at - searched_at,
        "status_p99_seconds": np.percentile(seconds, 99),
        "status_max_seconds": max(seconds),
        "controller_peak_mb": max(value for _, value in memory.result()) / 1e6,
    }


def measure_failover(cluster, daemons, job):
    name, expected = get_leader(cluster.client)["name"], job.get_status().cells
    daemons.kill_daemon(name)
    failover_seconds = measure_seconds(job.get_status)
    assert job.get_status().cells == expected
    daemons.start()
    daemons.kill_daemon(name)  # It is outside the process tree that the harness stops.
    return {
        "failover_to_status_seconds": failover_seconds,
        "view_rebuild_seconds": read_log_values(daemons, name, "load_seconds")[-1],
    }


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--cells", type=int, default=100_000, help="approximate number of cells")
    parser.add_argument("--artifacts", type=int, default=0, help="object records already in the catalog")
    options = harness.parse_options(parser)
    side = (options.cells / 100_000) ** 0.5 * 16.3
    bbox = (6.1, 0.5, 6.1 + side, 0.5 + side)
    imagery = Imagery(
        seed=options.seed,
        bbox=bbox,
        start=START,
        end=datetime.date(2025, 6, 30),
        revisit_days=1.25 if options.cells > 10_000 else 2.15,
        tile_size=10980,
        tile_overlap=984,
        block_size=1024,
        checksums=False,
        pooled=True,
    )
    with start_archive(imagery) as archive, harness.start_cluster(options, node_count=3) as cluster:
        archive.set_conditions(outage=True, max_page_size=1000)
        cluster.add_source(archive)
        daemons = LocalCluster(cluster.directory)
        asyncio.run(load_catalog(daemons.catalog_settings, generate_records(options.seed, options.artifacts)))
        harness.log_progress("planning")
        job, results = measure_planning(cluster, daemons, create_request(imagery, {"bbox": bbox}) | MONTHLY)
        harness.log_progress(harness.format_json(results))
        harness.print_report(options, results | measure_failover(cluster, daemons, job))


if __name__ == "__main__":
    main()
