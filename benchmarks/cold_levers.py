"""What each fetch technique gains by itself, and what is lost without it.

The times are computed from the requests that each combination sends, not waited for. cold_build.py compares
the same computation with a real run.
"""

import itertools

from benchmarks import cold_model, harness
from benchmarks.cold_model import ALL_LEVERS, Levers
from nearcube.client.request_files import prepare_submission
from nearcube.simulator.archive import start_archive
from nearcube.spec.grid import select_groups
from nearcube.spec.request import parse_request

REGIONS = {"compact": (400, False), "scattered": (40, True)}
CLOUD_COVERS = {"low_cloud": 0.15, "high_cloud": 0.7}


def create_models(options, region, cloud_cover):
    cell_count, is_scattered = REGIONS[region]
    with harness.create_scratch_directory(options) as directory:
        workload = cold_model.create_cold_workload(
            options.seed, directory, cell_count, options.dates, is_scattered, CLOUD_COVERS[cloud_cover]
        )
        groups = select_groups(parse_request(prepare_submission(workload.request).request_json))
    with start_archive(workload.imagery, process_count=options.cores) as archive:
        archive.generate_files()
        cell_bounds = [cell.geobox.bounds for group in groups for cell in group.cells]
        return cold_model.create_scene_models(archive.get_items(), cell_bounds)


def compare_levers(models):
    def compute_gain(without_lever, with_lever):
        before, after = (cold_model.predict_traffic(models, levers) for levers in (without_lever, with_lever))
        return before["archive_seconds"] / after["archive_seconds"]

    # Gaps exist only between ranges.
    bases = {name: Levers(blocks=name == "gaps") for name in Levers._fields}
    return {
        "needed_mb": cold_model.count_needed_bytes(models) / 1e6,
        "no_lever": cold_model.predict_traffic(models, Levers()),
        "all_levers": cold_model.predict_traffic(models, ALL_LEVERS),
        "gain_alone": {
            name: compute_gain(base, base._replace(**{name: True})) for name, base in bases.items()
        },
        "gain_added_last": {
            name: compute_gain(ALL_LEVERS._replace(**{name: False}), ALL_LEVERS) for name in bases
        },
    }


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--dates", type=int, default=16, help="number of passes")
    options = harness.parse_options(parser)
    cases = itertools.product(REGIONS, CLOUD_COVERS)
    harness.print_report(
        options, {".".join(case): compare_levers(create_models(options, *case)) for case in cases}
    )


if __name__ == "__main__":
    main()
