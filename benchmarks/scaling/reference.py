"""The reference request at full size, over a 150 ms link, with a third of its granules only in the archive.

Cause an archive outage or destroy a machine while it runs: the build must still finish with right answers.
"""

import time

from benchmarks import harness
from benchmarks.scaling import common
from benchmarks.workloads import ROUND_TRIP_TIME, choose_hidden_ids
from nearcube.simulator.archive import Archive
from nearcube.simulator.delay_proxy import start_delay_proxy


def main():
    parser = common.create_parser(__doc__)
    parser.add_argument("config", help="client.toml of a cluster with empty tile stores")
    parser.add_argument("--cells", type=int, default=4000, help="at most about 5,000")
    parser.add_argument("--build-connections", type=int, help="the source's connection cap during the build")
    parser.set_defaults(checked_cells=6)
    options = parser.parse_args()
    cluster, archive = common.RunningCluster(options.config, options), Archive(options.archive_control)
    archive.set_conditions(hidden=())
    checker, results, timeline = common.CachingChecker(options), {}, {}

    def record_status(status):
        timeline[int(time.time())] = status.cells.done, round(status.progress.bytes_fetched / 1e9)

    with harness.create_scratch_directory(options) as directory:
        request = common.create_request(options, directory, options.cells)
        archive.set_conditions(hidden=choose_hidden_ids(archive.get_items(), options.seed))
        results["prefetch"] = cluster.fill_tiles(request)
        archive.set_conditions(hidden=())
        cluster.register_source(options.build_connections)
        results["granules"] = cluster.client.plan(request).granules
        harness.log_progress(harness.format_json(results))
        with (
            start_delay_proxy(cluster.configuration.url, ROUND_TRIP_TIME) as proxy,
            cluster.create_client(proxy.url) as client,
        ):
            job, results["build"] = cluster.measure_job(lambda: client.submit(request), record_status)
            results["build"]["round_trips"] = proxy.round_trip_count
            results["timeline"] = [
                (second - min(timeline), *timeline[second]) for second in list(timeline)[::5]
            ]
            harness.log_progress(harness.format_json(results))
            rerun, results["unchanged_rerun"] = cluster.measure_job(lambda: client.submit(request))
            assert (
                job.get_status().cubes.built == rerun.get_status().cubes.reused == results["build"]["cells"]
            )
        for name in "tile_bytes", "object_bytes":
            results[name] = sum(node[name] for node in cluster.list_nodes())
        checker.check_job(cluster.client.get_job(job.id), request)
    harness.print_report(options, results)
    cluster.delete_results()


if __name__ == "__main__":
    main()
