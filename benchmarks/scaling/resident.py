"""Resident builds of monthly medians and a model on clusters of different sizes, alternately.

Efficiency is a cluster's cells per second and node over that of the first cluster.
"""

import statistics
from concurrent.futures import ThreadPoolExecutor

from benchmarks import harness
from benchmarks.scaling import common


def main():
    parser = common.create_parser(__doc__)
    parser.add_argument("configs", nargs="+", help="client.toml of each cluster, smallest first")
    size = parser.add_mutually_exclusive_group(required=True)
    size.add_argument("--cells", type=int, help="the same build on every cluster")
    size.add_argument("--cells-per-node", type=int, help="fixed work for each node")
    parser.add_argument("--repeats", type=int, default=3, help="builds on each cluster")
    options = parser.parse_args()
    clusters = [common.RunningCluster(config, options) for config in options.configs]
    checker = common.CachingChecker(options)
    runs = [[] for _ in clusters]
    with harness.create_scratch_directory(options) as directory, ThreadPoolExecutor() as executor:
        cell_counts = [options.cells or options.cells_per_node * cluster.node_count for cluster in clusters]
        requests = [common.create_request(options, directory, cell_count) for cell_count in cell_counts]
        fills = list(executor.map(common.RunningCluster.fill_tiles, clusters, requests))
        harness.log_progress(harness.format_json(fills))
        for _ in range(options.repeats):
            for cluster, request, cluster_runs in zip(clusters, requests, runs, strict=True):
                run = cluster.measure_build(request, checker)
                run["cells_per_node_second"] = run["cells"] / run["wall_seconds"] / cluster.node_count
                harness.log_progress(f"{cluster.node_count} nodes: {harness.format_json(run)}")
                cluster_runs.append(run)
                cluster.delete_results()
    rates = [statistics.median(run["cells_per_node_second"] for run in item) for item in runs]
    results = [
        {"nodes": cluster.node_count, "efficiency": rate / rates[0], "fill": fill}
        | harness.summarize_runs(cluster_runs)
        for cluster, rate, fill, cluster_runs in zip(clusters, rates, fills, runs, strict=True)
    ]
    harness.print_report(options, results)


if __name__ == "__main__":
    main()
