"""nearcube, odc-stac with Dask and a source-major rasterio script, alternately on the same cores.

The peers read the archive's files from the local page cache. Their times include start-up, which is also
reported alone; nearcube's daemons are already running. Every output is checked against the same oracle.
"""

import json
import sys

import rasterio
import xarray

from benchmarks import harness
from benchmarks.peers.common import Job
from benchmarks.processes import measure_command
from benchmarks.session import add_workload_options, compute_ratios, start_session
from benchmarks.workloads import PRODUCTS, create_pixel_workload
from nearcube.simulator.bands import BANDS

PEERS = ("odc_dask", "source_major")
# Makes glibc reuse large buffers instead of faulting in new pages. See journal/peers.md.
PEER_ENVIRONMENT = ("MALLOC_MMAP_MAX_=0", "MALLOC_TRIM_THRESHOLD_=8000000000", "MALLOC_ARENA_MAX=1")


def list_local_items(archive, cache_directory):
    """Return the archive's items with the paths of their files in its cache as hrefs."""
    items = archive.get_items()
    for item in items:
        item["links"] = []
        for name, band in BANDS.items():
            (path,) = cache_directory.glob(f"*/{item['id']}-{name}-*.tif")
            item["assets"][band.asset]["href"] = str(path)
    return items


def check_peer_output(directory, checker, cells, request):
    for cell in checker.sample_cells(cells):
        dates = checker.get_expected_cube(cell.geobox, request).dates
        cube = xarray.open_zarr(directory / cell.cell_id / "cube.zarr", consolidated=False, chunks=None)
        with rasterio.open(directory / cell.cell_id / "prediction.tif") as prediction:
            # A peer also has empty steps for the scenes whose swath misses the cell.
            checker.check_cell(
                cell, request, cube.sel(time=list(map(str, dates))), prediction.read(1), has_clear_count=False
            )


def measure_peer(options, session, peer, items, cells, request):
    """Run `peer`, check its output and return its usage."""
    with harness.create_scratch_directory(options) as directory:
        job = Job(
            items=items,
            assets={name: BANDS[name].asset for name in request["bands"]},
            cells={cell.cell_id: (cell.geobox.left, cell.geobox.top) for cell in cells},
            is_monthly="composite" in request,
            output_directory=str(directory),
            process_count=options.cores,
            block_side=options.block_side,
        )
        (directory / "job.json").write_text(json.dumps(job._asdict()))
        command = [sys.executable, "-m", f"benchmarks.peers.{peer}", directory / "job.json"]
        usage = measure_command(["env", *PEER_ENVIRONMENT, *command], options.pinned_cores)
        usage["written_mb"] = harness.measure_megabytes(directory)
        check_peer_output(directory, session.checker, cells, request)
    return usage


def main():
    parser = harness.create_parser(__doc__)
    add_workload_options(parser)
    parser.add_argument(
        "--block-side", type=int, default=5, help="cells across the block that a peer's task reads"
    )
    options = harness.parse_options(parser)
    workload = create_pixel_workload(options.seed, options.side, options.dates)
    with (
        harness.create_scratch_directory(options) as directory,
        start_session(options, workload, cache_directory=str(directory), cache_bytes=1 << 40) as session,
    ):
        items = list_local_items(session.archive, directory)
        for product in options.products * options.repeats:
            request = workload.request | PRODUCTS[product]
            session.measure_build(f"{product}.first_touch", request, is_resident=False)
            session.cluster.delete_results()
            cells = session.measure_build(f"{product}.resident", request).list_cells()
            session.cluster.delete_results(evict_tiles=True)
            for peer in PEERS:
                session.record_run(
                    f"{product}.{peer}", measure_peer(options, session, peer, items, cells, request)
                )
        for peer in PEERS * options.repeats:
            session.record_run(f"start_up.{peer}", measure_peer(options, session, peer, items, [], request))
        results = session.summarize_runs()
    results["peer_over_nearcube"] = {
        f"{product}.{peer}/{state}": compute_ratios(
            results[f"{product}.{peer}"], results[f"{product}.{state}"]
        )
        for product in options.products
        for peer in PEERS
        for state in ("resident", "first_touch")
    }
    harness.print_report(options, results)


if __name__ == "__main__":
    main()
