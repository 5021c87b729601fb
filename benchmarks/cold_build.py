"""A build whose last third of the dates is in a slow archive, against other ways to read those granules.

The archive allows 4 connections of 20 MB/s and answers after 200 ms. nearcube is timed until the last cell is
final. The peers only read; `whole_files_then_build` adds nearcube's time for a build from local tiles.
"""

import json
import sys
import threading

from benchmarks import cold_model, harness
from benchmarks.processes import measure_command
from nearcube.simulator.archive import start_archive
from tests.support.archive import count_repeated_bytes

PEERS = ("whole_files", "odc_mosaic", "odc_block_rows")
SLOW_CONDITIONS = {
    "latency": cold_model.LATENCY,
    "bytes_per_second": cold_model.BYTES_PER_SECOND,
    "max_connections": cold_model.CONNECTION_COUNT,
}


def slow_down(archive):
    archive.set_conditions(**SLOW_CONDITIONS)
    archive.clear_transfers()


def summarize_transfers(transfers):
    served = [transfer for transfer in transfers if transfer.status in (200, 206)]
    return cold_model.summarize_traffic([transfer.sent_bytes for transfer in served]) | {
        "fetch_seconds": max(transfer.finished_at for transfer in served)
        - min(transfer.started_at for transfer in served),
        "repeated_bytes": count_repeated_bytes(served),
        "throttled_fraction": sum(transfer.status == 429 for transfer in transfers) / len(transfers),
    }


def schedule_outage(archive, start_seconds, duration):
    for delay, outage in (start_seconds, True), (start_seconds + duration, False):
        threading.Timer(delay, archive.set_conditions, kwargs={"outage": outage}).start()


def measure_nearcube(options, archive, request, last_resident_date, checker):
    """Return the cells, the usage of the cold build, and that of the same build from local tiles."""
    archive.reset_state()
    with harness.start_cluster(options, node_count=options.nodes) as cluster:
        cluster.add_source(archive, max_connections=options.connections)
        cluster.measure_job(
            request | {"dates": request["dates"] | {"end": last_resident_date}}, prefetch=True
        )
        slow_down(archive)
        if options.outage:
            schedule_outage(archive, 5, options.outage)
        job, cold_usage = cluster.measure_job(request)
        cold_usage |= summarize_transfers(archive.get_transfers())
        checker.check_job(job, request)
        cells = job.list_cells()
        cluster.delete_results()
        return cells, cold_usage, cluster.measure_job(request)[1]


def compute_table(options, results):
    """Return the ratios that have targets, from the medians."""
    cold = {name: value["median"] for name, value in results["nearcube"].items()}
    wall_seconds = cold["wall_seconds"]
    table = {
        f"{peer}_over_nearcube": results[peer]["wall_seconds"]["median"] / wall_seconds
        for peer in options.peers
    }
    if "whole_files" in options.peers:
        build_ratio = results["resident"]["wall_seconds"]["median"] / wall_seconds
        table["whole_files_then_build_over_nearcube"] = table["whole_files_over_nearcube"] + build_ratio
    bandwidth_seconds = cold_model.compute_archive_seconds(cold["fetched_mb"] * 1e6, 0)
    return table | {
        "wall_over_archive_minimum": wall_seconds / (cold["archive_seconds"] + options.outage),
        "fetch_over_archive_minimum": cold["fetch_seconds"] / (cold["archive_seconds"] + options.outage),
        "wall_over_bandwidth_minimum": wall_seconds / (bandwidth_seconds + options.outage),
        "fetched_over_needed_bytes": cold["fetched_mb"] / results["needed_mb"],
    }


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--cells", type=int, default=300, help="approximate number of cells")
    parser.add_argument("--dates", type=int, default=9, help="number of passes")
    parser.add_argument("--scattered", action="store_true", help="scatter the cells over the tiles")
    parser.add_argument("--cloud-cover", type=float, default=0.4, help="mean over the passes")
    parser.add_argument("--nodes", type=int, default=1, help="number of nodes")
    parser.add_argument("--connections", type=int, default=4, help="the source's max_connections")
    parser.add_argument("--outage", type=float, default=0, help="seconds of outage during nearcube's run")
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=PEERS, help="peers to run")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each method")
    options = harness.parse_options(parser)
    runs = {name: [] for name in ("nearcube", "resident", *options.peers)}

    def record_run(name, usage):
        runs[name].append(usage)
        harness.log_progress(f"{name} {harness.format_json(usage)}")

    with harness.create_scratch_directory(options) as directory:
        imagery, request = cold_model.create_cold_workload(
            options.seed, directory, options.cells, options.dates, options.scattered, options.cloud_cover
        )
        with start_archive(imagery) as archive:
            archive.generate_files()
            items = archive.get_items()
            dates = sorted({item["properties"]["datetime"][:10] for item in items})
            last_resident_date = dates[len(dates) * 2 // 3 - 1]
            missing_items = [
                item for item in items if item["properties"]["datetime"][:10] > last_resident_date
            ]
            checker = harness.AnswerChecker(items, options)
            for _ in range(options.repeats):
                cells, cold_usage, resident_usage = measure_nearcube(
                    options, archive, request, last_resident_date, checker
                )
                record_run("nearcube", cold_usage)
                record_run("resident", resident_usage)
                cell_bounds = [cell.geobox.bounds for cell in cells]
                job = json.dumps({"items": missing_items, "cell_bounds": cell_bounds})
                (directory / "job.json").write_text(job.replace("/direct/", "/files/"))
                for peer in options.peers:
                    slow_down(archive)
                    command = [sys.executable, "-m", "benchmarks.cold_peers", peer, directory / "job.json"]
                    record_run(
                        peer,
                        measure_command(command, options.pinned_cores)
                        | summarize_transfers(archive.get_transfers()),
                    )
            models = cold_model.create_scene_models(missing_items, cell_bounds)
    results = {name: harness.summarize_runs(usages) for name, usages in runs.items()}
    results |= {
        "cell_count": len(cells),
        "missing_cloud_covers": [round(item["properties"]["eo:cloud_cover"]) for item in missing_items],
        "needed_mb": cold_model.count_needed_bytes(models) / 1e6,
        "predicted": cold_model.predict_traffic(models, cold_model.ALL_LEVERS),
    }
    harness.print_report(options, results | {"table": compute_table(options, results)})


if __name__ == "__main__":
    main()
