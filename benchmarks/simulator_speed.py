"""The simulator's own speed at full size, which shows whether it can limit another benchmark."""

import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import psutil
import urllib3
from msgspec.structs import replace

from benchmarks import harness
from nearcube.simulator.archive import start_archive
from nearcube.simulator.delay_proxy import start_delay_proxy
from nearcube.simulator.settings import Imagery

FULL_SIZE = Imagery(
    bbox=(9.5, 48.0, 9.501, 48.001), tile_size=10980, tile_overlap=984, block_size=1024, checksums=False
)


def measure_archive(function):
    """Call `function`, which returns a byte count, and return the rates of the archive's processes."""

    def get_cpu_seconds():
        return sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children(recursive=True))

    start_cpu, start_time = get_cpu_seconds(), time.perf_counter()
    megabytes = function() / 1e6
    wall_seconds, cpu_seconds = time.perf_counter() - start_time, get_cpu_seconds() - start_cpu
    return {"mb": megabytes, "mb_per_second": megabytes / wall_seconds, "cpu_seconds": cpu_seconds}


def download_file(url):
    """Return the size and the CRC-32 of the file at `url`."""
    size = checksum = 0
    for chunk in urllib3.request("GET", url, preload_content=False, timeout=60).stream(1 << 20):
        size, checksum = size + len(chunk), zlib.crc32(chunk, checksum)
    return size, checksum


def main():
    options = harness.parse_options(harness.create_parser(__doc__))
    imagery = replace(FULL_SIZE, seed=options.seed)
    results, downloads = {}, []
    with start_archive(
        replace(imagery, end=imagery.start, swath_edge_fraction=0, reprocessed_fraction=0)
    ) as archive:
        results["rendered_scene"] = measure_archive(archive.generate_files)
    with start_archive(replace(imagery, pooled=True), process_count=options.cores) as archive:
        results["pooled_scenes"] = measure_archive(archive.generate_files) | {
            "scenes": len(archive.get_items())
        }

        def download_red_bands(url):
            with ThreadPoolExecutor(4) as executor:
                urls = [f"{url}/files/{item['id']}/B04.tif" for item in archive.get_items()]
                downloads.append(list(executor.map(download_file, urls)))
            return sum(size for size, _ in downloads[-1])

        results["pooled_download"] = measure_archive(lambda: download_red_bands(archive.url))
        with start_delay_proxy(archive.url) as proxy:
            results["download_over_150_ms"] = measure_archive(lambda: download_red_bands(proxy.url))
    assert downloads[0] == downloads[1]
    harness.print_report(options, results)


if __name__ == "__main__":
    main()
