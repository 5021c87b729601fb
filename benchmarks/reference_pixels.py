"""Builds of full-size cells (600 x 550 px, 12 bands), as every-date cubes and as monthly medians.

The parts are: `one_node` (first touch, resident, cold page cache, one cell), `two_nodes` (resident, with the
second copy) and `long_series` (worker memory for a 2 GB cube, and adding a month to 18).
"""

from benchmarks import harness
from benchmarks.session import add_workload_options, compute_ratios, start_session
from benchmarks.workloads import MONTHLY, PRODUCTS, create_pixel_workload

LONG_SERIES_DATE_COUNT = 263  # Every 2.2 days until the end of July 2025; the cube has 2.08 GB.


def measure_one_node(options):
    workload = create_pixel_workload(options.seed, options.side, options.dates, pooled=True)
    with start_session(options, workload) as session:
        for product in options.products * options.repeats:
            request = workload.request | PRODUCTS[product]
            session.measure_build(f"{product}.first_touch", request, is_resident=False)
            session.cluster.delete_results()
            session.cluster.sync_files(drop_page_cache=True)
            session.measure_build(f"{product}.cold_page_cache", request)
            session.cluster.delete_results()
            cell = session.checker.sample_cells(
                session.measure_build(f"{product}.resident", request).list_cells()
            )[0]
            session.cluster.delete_results()
            session.measure_build(f"{product}.one_cell", request | {"cells": [cell.cell_id]})
            session.cluster.delete_results(evict_tiles=True)
        return session.summarize_runs()


def measure_two_nodes(options):
    workload = create_pixel_workload(options.seed, options.side, options.dates, pooled=True)
    with start_session(options, workload, node_count=2) as session:
        session.cluster.measure_job(workload.request, prefetch=True)
        session.cluster.sync_files()
        for product in options.products * options.repeats:
            session.measure_build(f"{product}.resident", workload.request | PRODUCTS[product])
            session.cluster.delete_results()
        return session.summarize_runs()


def measure_long_series(options):
    workload = create_pixel_workload(
        options.seed, min(options.side, 4), LONG_SERIES_DATE_COUNT, 2.2, pooled=True
    )
    request = workload.request | {"model": None}
    with start_session(options, workload) as session:
        job, _ = session.cluster.measure_job(request, prefetch=True)
        session.cluster.sync_files()
        session.measure_build("cube_of_2_gb", request | {"cells": [job.list_cells()[0].cell_id]})
        for _ in range(options.repeats):
            session.cluster.delete_results()
            session.measure_build(
                "18_months", request | MONTHLY | {"dates": request["dates"] | {"end": "2025-06-30"}}
            )
            session.measure_build("added_month", request | MONTHLY)
        results = session.summarize_runs()
    return results | {
        "added_month_cpu_ratio": compute_ratios(results["added_month"], results["18_months"])["cpu_seconds"]
    }


PARTS = {"one_node": measure_one_node, "two_nodes": measure_two_nodes, "long_series": measure_long_series}


def main():
    parser = harness.create_parser(__doc__)
    add_workload_options(parser)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS), help="parts to run")
    options = harness.parse_options(parser)
    results = {part: PARTS[part](options) for part in options.parts}
    if results.keys() >= {"one_node", "two_nodes"}:
        results["second_copy_ratios"] = {
            name: compute_ratios(summary, results["one_node"][name])
            for name, summary in results["two_nodes"].items()
        }
    harness.print_report(options, results)


if __name__ == "__main__":
    main()
