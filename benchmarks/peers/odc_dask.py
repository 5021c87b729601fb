"""odc-stac with Dask: each resolution is loaded lazily on its native grid, in large chunks, by processes."""

import sys
from collections import defaultdict

import dask
import odc.stac
import pystac
from dask.distributed import Client
from odc.geo.geobox import GeoBox

from benchmarks.peers import common


def load_stacks(task):
    """Return a lazy single-chunk array for each asset key."""
    items = [pystac.Item.from_dict(item) for item in task.job.items]
    first_item = task.job.items[0]
    stacks = {}
    for resolution in (10, 20, 60):
        assets = [key for key, asset in first_item["assets"].items() if asset["gsd"] == resolution]
        geobox = GeoBox.from_bbox(
            task.bounds, first_item["properties"]["proj:epsg"], resolution=resolution, tight=True
        )
        dataset = odc.stac.load(items, assets, geobox=geobox, chunks={"time": len(items), "x": -1, "y": -1})
        stacks |= {asset: dataset[asset].data.to_delayed(optimize_graph=False).item() for asset in assets}
    return stacks


def main():
    job = common.read_job(sys.argv[1])
    # Forked workers inherit the imports, and the statistical profiler only costs time.
    dask.config.set(
        {"distributed.worker.multiprocessing-method": "fork", "distributed.worker.profile.enabled": False}
    )
    with Client(
        n_workers=job.process_count, threads_per_worker=1, memory_limit=0, dashboard_address=None
    ) as client:
        odc.stac.configure_rio(client=client, GDAL_DISABLE_READDIR_ON_OPEN="EMPTY_DIR")
        lazy_job = dask.delayed(job, traverse=False)
        cubes = client.compute([dask.delayed(common.create_cube)(lazy_job, cell_id) for cell_id in job.cells])
        writes_by_block = defaultdict(list)
        for task in common.list_tasks(job):
            stacks, lazy_task = load_stacks(task), dask.delayed(task, traverse=False)
            masks = dask.delayed(common.compute_masks)(lazy_task, stacks["scl"])
            for bands in common.list_band_sets(job):
                band_stacks = {band: stacks[job.assets[band]] for band in bands}
                writes_by_block[task.bounds].append(
                    dask.delayed(common.write_bands)(lazy_task, masks, band_stacks)
                )
        client.gather(cubes)
        dask.compute(
            [dask.delayed(common.write_predictions)(lazy_job, writes) for writes in writes_by_block.values()]
        )


if __name__ == "__main__":
    main()
