"""Times `download` with each way of syncing, against cp followed by syncfs. See journal/exports.md.

Run from the repository's root: python -m experiments.exports.compare_syncs
"""

import shutil
import subprocess
import time

import xarray

from benchmarks import harness, workloads
from nearcube.client import download_directory
from nearcube.simulator.archive import start_archive

FSYNC_LIMITS = {"default": download_directory.MAX_FSYNC_COUNT, "syncfs": 0, "fsync": 10**9}


def compare_methods(job, directory):
    cell_id = job.list_cells()[0].cell_id
    for name, download_directory.MAX_FSYNC_COUNT in FSYNC_LIMITS.items():
        start_time = time.perf_counter()
        summary = job.download(directory / "cells", progress=False)
        print(f"{name}: {time.perf_counter() - start_time:.2f} s, {summary.byte_count} B")
        assert job.open_cube(cell_id).B04.equals(
            xarray.open_zarr(directory / "cells" / cell_id / "cube.zarr").B04
        )
        if name == "syncfs":
            start_time = time.perf_counter()
            subprocess.run(
                "cp -r --reflink=never cells copy && sync -f copy", shell=True, cwd=directory, check=True
            )
            print(f"cp: {time.perf_counter() - start_time:.2f} s")
            shutil.rmtree(directory / "copy")
        shutil.rmtree(directory / "cells")


def main():
    options = harness.parse_options(harness.create_parser(__doc__))
    imagery, request = workloads.create_pixel_workload(options.seed, 5, 24, pooled=True)
    left, _, _, top = request["region"]["bbox"]
    region = request["region"] | {"bbox": [left, top - 2200, left + 2400, top]}
    small_cells = workloads.MONTHLY | {"grid": {"cell_size": [12, 11]}, "region": region}
    with (
        start_archive(imagery) as archive,
        harness.start_cluster(options, node_count=2) as cluster,
        harness.create_scratch_directory(options) as directory,
    ):
        cluster.add_source(archive)
        for overrides in (small_cells, {}):
            job, _ = cluster.measure_job(request | overrides)
            for _ in range(3):
                compare_methods(job, directory)


if __name__ == "__main__":
    main()
