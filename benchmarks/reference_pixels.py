"""Builds of full-size cells (600 x 550 px, 12 bands), as every-date cubes and as monthly medians.

The parts are `one_node` (first touch, resident, cold page cache, one cell), `two_nodes` (resident builds with
and without a second copy, alternately) and `long_series` (worker memory for a 2 GB cube, and adding a month
to 18).
"""

import itertools

from benchmarks import harness
from benchmarks.session import add_workload_options, compute_ratios, start_session
from benchmarks.workloads import MONTHLY, PRODUCTS, create_pixel_workload

MAX_TWO_NODE_SIDE = 7  # Keeps two tile stores and two copies of the every-date cubes near 20 GB.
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
    side = min(options.side, MAX_TWO_NODE_SIDE)
    workload = create_pixel_workload(options.seed, side, options.dates, pooled=True)
    with start_session(options, workload) as one_node, start_session(options, workload, 2) as two_nodes:
        for session in (one_node, two_nodes):
            session.cluster.measure_job(workload.request, prefetch=True)
            session.cluster.sync_files()
        for product, session in itertools.product(options.products * options.repeats, (one_node, two_nodes)):
            session.measure_build(product, workload.request | PRODUCTS[product])
            session.cluster.delete_results()
        one_copy, two_copies = one_node.summarize_runs(), two_nodes.summarize_runs()
    ratios = {product: compute_ratios(two_copies[product], one_copy[product]) for product in one_copy}
    return {"cells": side**2, "one_copy": one_copy, "two_copies": two_copies, "ratios": ratios}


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
    harness.print_report(options, {part: PARTS[part](options) for part in options.parts})


if __name__ == "__main__":
    main()
