"""A resident build with and without a fault on one machine, alternately.

The fault is any shell command, such as one that powers a machine off or limits its CPU.
"""

import statistics
import subprocess
import time

from benchmarks import harness
from benchmarks.scaling import common


def measure_faulty_build(options, cluster, request, checker):
    injections = []

    def inject_fault(status):
        if not injections and status.cells.done >= options.inject_at * status.cells.total:
            injections.append(subprocess.Popen(options.inject, shell=True))

    if not options.inject_at:
        injections.append(subprocess.Popen(options.inject, shell=True))
        injections[0].wait()
    measures = cluster.measure_build(request, checker, inject_fault)
    assert injections[0].wait() == 0, f"{options.inject!r} failed"
    return measures | {"nodes_up": len(cluster.list_nodes())}


def main():
    parser = common.create_parser(__doc__)
    parser.add_argument("config", help="client.toml of the cluster")
    parser.add_argument("--inject", required=True, help="command that causes the fault")
    parser.add_argument("--recover", required=True, help="command that repairs or replaces the machine")
    parser.add_argument(
        "--inject-at", type=float, default=0.4, help="share of cells done; 0 is before submit"
    )
    parser.add_argument("--refetch-connections", type=int, help="the source's connection cap during builds")
    parser.add_argument("--cells", type=int, default=1600, help="of the build")
    parser.add_argument("--repeats", type=int, default=3, help="builds of each kind")
    options = parser.parse_args()
    cluster, checker = common.RunningCluster(options.config, options), common.CachingChecker(options)
    runs = {"fault_free": [], "faulty": []}
    with harness.create_scratch_directory(options) as directory:
        request = common.create_request(options, directory, options.cells)
        for _ in range(options.repeats):
            while len(cluster.list_nodes()) < cluster.node_count:
                time.sleep(1)
            cluster.register_source()
            harness.log_progress(f"fill: {harness.format_json(cluster.fill_tiles(request))}")
            cluster.delete_results()
            cluster.register_source(options.refetch_connections)
            runs["fault_free"].append(cluster.measure_build(request, checker))
            cluster.delete_results()
            runs["faulty"].append(measure_faulty_build(options, cluster, request, checker))
            harness.log_progress(harness.format_json({name: items[-1] for name, items in runs.items()}))
            subprocess.run(options.recover, shell=True, check=True)
            cluster.delete_results()
    medians = [statistics.median(run["wall_seconds"] for run in items) for items in runs.values()]
    results = {name: harness.summarize_runs(items) for name, items in runs.items()}
    harness.print_report(options, results | {"wall_ratio": medians[1] / medians[0]})


if __name__ == "__main__":
    main()
