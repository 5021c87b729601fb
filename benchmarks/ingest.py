"""CPU and wall time of a fill from an unlimited archive, against the time that inflating its bytes takes."""

import datetime
import time

import imagecodecs
import urllib3
from msgspec.structs import replace

from benchmarks import cold_model, harness
from benchmarks.workloads import START, create_reference_workload
from nearcube.raster.source_tiff import parse_tiff_layout
from nearcube.simulator.archive import start_archive


def measure_inflate_seconds_per_byte(href):
    """Return the CPU time that libdeflate takes for each compressed byte of the file at `href`."""
    data = urllib3.request("GET", href).data
    grid = parse_tiff_layout(data).grid
    tiles = [
        data[offset : offset + size] for offset, size in zip(grid.offsets[0], grid.sizes[0], strict=True)
    ]
    tiles *= 1 + 50_000_000 // len(data)
    output = bytearray(grid.tile_height * grid.tile_width * 2)
    start_time = time.thread_time()
    for tile in tiles:
        imagecodecs.deflate_decode(tile, out=output)
    return (time.thread_time() - start_time) / sum(map(len, tiles))


def create_workload(options, directory):
    if options.scale == 1:
        return cold_model.create_cold_workload(options.seed, directory, 300, options.days // 5)
    imagery, request = create_reference_workload(options.seed, directory, options.scale)
    end = START + datetime.timedelta(options.days)
    return replace(imagery, end=end), request | {"dates": {"start": str(START), "end": str(end)}}


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--scale", type=int, default=1, help="1: full-size files; 25: files of 440 px")
    parser.add_argument("--days", type=int, default=15, help="length of the date range")
    parser.add_argument("--nodes", type=int, default=1, help="number of nodes")
    parser.add_argument("--repeats", type=int, default=3, help="measured runs")
    options = harness.parse_options(parser)
    runs = []
    with harness.create_scratch_directory(options) as directory:
        imagery, request = create_workload(options, directory)
        with (
            start_archive(imagery, process_count=options.cores) as archive,
            harness.start_cluster(options, node_count=options.nodes) as cluster,
        ):
            cluster.add_source(archive)
            items = archive.get_items()
            for _ in range(1 + options.repeats):  # The first run makes the archive generate its files.
                cluster.delete_results(evict_tiles=True)
                archive.clear_transfers()
                usage = cluster.measure_job(request, prefetch=True)[1]
                sizes = [transfer.sent_bytes for transfer in archive.get_transfers()]
                inflate_seconds = sum(sizes) * measure_inflate_seconds_per_byte(
                    items[0]["assets"]["red"]["href"]
                )
                usage |= {
                    "request_count": len(sizes),
                    "fetched_mb": sum(sizes) / 1e6,
                    "inflate_seconds": inflate_seconds,
                    "cpu_over_inflate": usage["cpu_seconds"] / inflate_seconds,
                }
                runs.append(usage)
                harness.log_progress(harness.format_json(usage))
            request |= {"trial": options.checked_cells}
            harness.AnswerChecker(items, options).check_job(cluster.measure_job(request)[0], request)
    harness.print_report(options, harness.summarize_runs(runs[1:]))


if __name__ == "__main__":
    main()
