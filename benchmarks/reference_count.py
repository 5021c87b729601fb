"""The reference request at its full counts, with scaled-down pixels.

4,000 cells, 18 months, 12 bands and about 90,000 granules, of which a third are only in the archive. The job
is submitted over a 150 ms link, and the archive has a connection cap, an outage and permanent gaps.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import nearcube
from benchmarks import harness
from benchmarks.workloads import ROUND_TRIP_TIME, choose_hidden_ids, create_reference_workload
from nearcube.simulator.archive import start_archive
from nearcube.simulator.delay_proxy import start_delay_proxy
from tests.support.archive import count_repeated_bytes
from tests.support.oracle import select_latest_processings

MAX_CONNECTIONS = 4


def prefetch_two_thirds(cluster, archive, items, request, seed):
    """Fill the store while a third of the scenes are hidden; return the job, its usage and their ids."""
    hidden_ids = choose_hidden_ids(items, seed)
    archive.set_conditions(hidden=hidden_ids)
    job, usage = cluster.measure_job(request, prefetch=True)
    archive.reset_state()
    return job, usage, hidden_ids


def choose_gaps(checker, cells, request, hidden_ids):
    """Return (item id, asset) of red granules that are not in the store and that a sampled cell needs."""
    candidates = {(item_id, "red") for item_id in hidden_ids}
    return {
        min(checker.get_expected_cube(cell.geobox, request).used_assets & candidates)
        for cell in checker.sample_cells(cells)
    }


def inject_outage(archive, transfer_count, seconds, job_finished):
    """Make the archive unavailable for `seconds`, once it has answered `transfer_count` requests."""
    while not archive.get_transfers(transfer_count) and not job_finished.wait(0.1):
        pass
    archive.set_conditions(outage=True)
    job_finished.wait(seconds)
    archive.set_conditions(outage=False)


def run_over_slow_link(cluster, request):
    """Submit, wait and read the failure report through the delay proxy; return the job and the measures."""
    with (
        start_delay_proxy(cluster.url, ROUND_TRIP_TIME) as proxy,
        nearcube.Client(proxy.url, cluster.token) as client,
    ):
        with cluster.processes.measure_usage() as usage:
            start_time = time.perf_counter()
            job = client.submit(request)
            usage["acknowledged_seconds"] = time.perf_counter() - start_time
            for status in job.follow_status():
                if status.state != "planning":
                    usage.setdefault("planned_seconds", time.perf_counter() - start_time)
                if status.cells.done:
                    usage.setdefault("first_cell_seconds", time.perf_counter() - start_time)
        job.get_fetch_plan()
        usage["round_trips"] = proxy.round_trip_count
    assert status.error is None, status
    usage.update(cells=status.cells.total, failed_cells=status.cells.failed, cubes_built=status.cubes.built)
    return cluster.client.get_job(job.id), usage


def check_failures(job, checker, request, gaps):
    """Assert that cells failed for the gaps only, and that the fetch plan lists the gaps and those cells."""
    failed_cells = [cell for cell in job.list_cells() if cell.state != "done"]
    unexpected = [cell for cell in failed_cells if (cell.state, cell.reason) != ("failed", "imagery_missing")]
    assert not unexpected, unexpected[:3]
    cell_ids = {
        (granule.item_id, granule.asset): granule.cell_ids for granule in job.get_fetch_plan().granules
    }
    assert cell_ids.keys() == gaps, (cell_ids.keys(), gaps)
    assert set().union(*cell_ids.values()) == {cell.cell_id for cell in failed_cells}
    for cell in checker.sample_cells(failed_cells):
        listed_gaps = {gap for gap in gaps if cell.cell_id in cell_ids[gap]}
        assert listed_gaps == checker.get_expected_cube(cell.geobox, request).used_assets & gaps, cell


def run_benchmark(options, archive, request):
    archive_bytes = archive.generate_files()
    items = archive.get_items()
    checker = harness.AnswerChecker(items, options)
    results = {
        "archive": {
            "tiles": len({item["properties"]["grid:code"] for item in items}),
            "granules": sum(len(item["assets"]) for item in select_latest_processings(items)),
            "bytes": archive_bytes,
        }
    }
    harness.log_progress(results)
    with harness.start_cluster(options, node_count=options.nodes) as cluster:
        cluster.add_source(archive, max_connections=MAX_CONNECTIONS)
        results["planned_granules"] = cluster.client.plan(request).granules["total"]
        job, results["prefetch"], hidden_ids = prefetch_two_thirds(
            cluster, archive, items, request, options.seed
        )
        harness.log_progress(harness.format_json(results))
        gaps = choose_gaps(checker, job.list_cells(), request, hidden_ids)
        missing = [f"{item_id}/B04" for item_id, _ in gaps]
        archive.set_conditions(missing=missing, max_connections=MAX_CONNECTIONS, latency=options.latency)
        job_finished = Event()
        with ThreadPoolExecutor() as executor:
            outage = executor.submit(
                inject_outage, archive, len(hidden_ids) // 4, options.outage, job_finished
            )
            try:
                job, results["build"] = run_over_slow_link(cluster, request)
            finally:
                job_finished.set()
            outage.result()
        transfers = archive.get_transfers()
        results["transfers"] = {
            "requests": len(transfers),
            "bytes": sum(transfer.sent_bytes for transfer in transfers),
            "repeated_bytes": count_repeated_bytes(transfers),
            "throttled": sum(transfer.status == 429 for transfer in transfers),
            "during_outage": sum(transfer.status == 503 for transfer in transfers),
        }
        harness.log_progress(harness.format_json(results))
        check_failures(job, checker, request, gaps)
        checker.check_job(job, request)
        _, results["unchanged_rerun"] = run_over_slow_link(cluster, request)
        assert results["unchanged_rerun"]["cubes_built"] == 0
    return results


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=4, help="number of nodes")
    parser.add_argument("--cells", type=int, default=4000, help="number of cells, at most about 5,000")
    parser.add_argument(
        "--scale", type=int, default=50, choices=(1, 10, 25, 50), help="pixel width over 10 m"
    )
    parser.add_argument("--latency", type=float, default=0.0, help="seconds before each reply of the archive")
    parser.add_argument("--outage", type=float, default=5.0, help="seconds")
    parser.add_argument("--cache", type=Path, help="directory that keeps the generated imagery between runs")
    parser.set_defaults(checked_cells=3)
    options = harness.parse_options(parser)
    with harness.create_scratch_directory(options) as directory:
        imagery, request = create_reference_workload(options.seed, directory, options.scale, options.cells)
        cache = {"cache_directory": str(options.cache or directory), "cache_bytes": 1 << 40}
        harness.log_progress("generating the archive")
        with start_archive(imagery, process_count=options.cores, **cache) as archive:
            harness.print_report(options, run_benchmark(options, archive, request))


if __name__ == "__main__":
    main()
