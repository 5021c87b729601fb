"""A hand-written rasterio script: each task reads a time chunk once and cuts it into a block of cells."""

import multiprocessing
import sys
from functools import partial

import numpy as np
import rasterio

from benchmarks.peers import common


def read_stack(task, asset):
    stack = None
    for index, item in enumerate(task.job.items):
        with rasterio.open(item["assets"][asset]["href"]) as dataset:
            window = dataset.window(*task.bounds).round()
            if stack is None:
                stack = np.empty((len(task.job.items), window.height, window.width), dataset.dtypes[0])
            dataset.read(1, window=window, out=stack[index])
    return stack


def run_task(task):
    predictions = {}
    with rasterio.Env(GDAL_DISABLE_READDIR_ON_OPEN="EMPTY_DIR"):
        masks = common.compute_masks(task, read_stack(task, "scl"))
        for bands in common.list_band_sets(task.job):
            predictions |= common.write_bands(
                task, masks, {band: read_stack(task, task.job.assets[band]) for band in bands}
            )
    return predictions


def main():
    job = common.read_job(sys.argv[1])
    with multiprocessing.get_context("fork").Pool(job.process_count) as pool:
        pool.map(partial(common.create_cube, job), job.cells)
        common.write_predictions(job, pool.imap_unordered(run_task, common.list_tasks(job)))


if __name__ == "__main__":
    main()
