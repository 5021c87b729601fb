"""CPU time of a job's predictions, start-up included, counted over every process. Answers are checked."""

import argparse
import contextlib
import os
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import joblib
import numpy as np
from rasterio.io import MemoryFile
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LogisticRegression

from nearcube.models.examples import crop_model
from nearcube.models.fork_server import ForkServer
from nearcube.models.runner import ModelRunner
from nearcube.raster.dataset import open_cube
from nearcube.spec.cells import GeoBox
from nearcube.storage.object_file import ObjectReader
from tests.support.models import NODATA, check_model, write_cube

GEOBOX = GeoBox(32631, 600_000, 5_505_500, 10, 600, 550)


def create_cube(directory):
    """Write 18 months of two bands: square fields with sensor noise, and one cloud."""
    random = np.random.default_rng(0)
    fields = random.integers(300, 4000, (2, 18, 22, 24), dtype=np.int16).repeat(25, axis=2).repeat(25, axis=3)
    values = fields + random.integers(0, 200, fields.shape, dtype=np.int16)
    values[:, 4, 100:200, 100:300] = NODATA
    return write_cube(directory / "cube", values, GEOBOX)


def create_model(name, directory, cube):
    """Return the request's `model` and the classes that a direct call gives."""
    if name == "crop":
        return {"path": crop_model.__file__}, crop_model.predict(cube).to_numpy()
    matrix = np.concatenate([cube.B04, cube.B08]).reshape(36, -1).T
    estimator = RandomForestClassifier(20, max_depth=8) if "forest" in name else LogisticRegression()
    estimator.fit(matrix[:60_000:13], matrix[:60_000:13, :4].argmax(axis=1))
    if name.endswith(".onnx"):
        from skl2onnx import to_onnx

        (directory / name).write_bytes(to_onnx(estimator, matrix[:1]).SerializeToString())
    else:
        joblib.dump(estimator, directory / name)
    options = {"path": directory / name, "features": ["B04", "B08"], "params": {"missing": 0}}
    return options, estimator.predict(np.nan_to_num(matrix)).reshape(550, 600)


def measure_job(model, cube_path, expected_files, options):
    """Run the cells on `options.workers` runners, and print the times."""
    initial_cpu = sum(os.times()[:4])
    with contextlib.closing(ForkServer(cube_path.parent / "server")) as server:
        if not options.private_servers:
            server.start()

        def run_worker(cell_count):
            milliseconds = []
            with ModelRunner(None if options.private_servers else server.socket_path) as runner:
                for _ in range(cell_count):
                    start = time.perf_counter()
                    assert replace(model, runner=runner).predict(cube_path) == expected_files
                    milliseconds.append(1000 * (time.perf_counter() - start))
            return milliseconds

        first, *later = run_worker(8)
        second = run_worker(1)[0]
        with ThreadPoolExecutor(options.threads) as pool:
            list(
                pool.map(run_worker, map(len, np.array_split(range(options.cells - 9), options.workers - 2)))
            )
    print(
        f"{options.model}: {sum(os.times()[:4]) - initial_cpu:.2f} CPU-s; ms for a cell: "
        f"new server {first:.0f}, new runner {second:.0f}, warm runner {statistics.median(later):.0f}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "model", choices=["crop", "linear.joblib", "forest.joblib", "linear.onnx", "forest.onnx"]
    )
    parser.add_argument("--cells", type=int, default=100)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--threads", type=int, default=4, help="workers that run at one time")
    parser.add_argument("--private-servers", action="store_true", help="start an interpreter for each worker")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        cube_path = create_cube(directory)
        with ObjectReader(cube_path) as reader, ModelRunner() as runner:
            model_options, expected = create_model(options.model, directory, open_cube(reader))
            model = check_model(runner, directory, model=model_options)
            files = model.predict(cube_path)
        with MemoryFile(files["prediction.tif"]) as file, file.open() as raster:
            # ONNX computes in float32, which changes the class at a few near ties.
            assert (raster.read(1) != expected).mean() <= (1e-4 if options.model != "crop" else 0)
        measure_job(model, cube_path, files, options)


if __name__ == "__main__":
    main()
