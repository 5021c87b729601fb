"""Cubes with given values, and models that run on them through a real runner."""

import datetime
import textwrap
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from nearcube.client.request_files import prepare_submission
from nearcube.models.bundle import extract_bundle
from nearcube.models.runner import ModelRunner
from nearcube.raster.cube_metadata import write_metadata
from nearcube.raster.shards import ShardWriter
from nearcube.raster.variables import list_variables
from nearcube.raster.work_grids import get_full_grid
from nearcube.spec.cells import GeoBox
from nearcube.spec.encoding import digest_bytes, encode_canonical
from nearcube.spec.recipe import OutputBand, ReadRule, Recipe
from nearcube.spec.request import create_model_limits, create_model_spec, parse_request
from nearcube.spec.stamps import CubeStamp, PredictionStamp
from nearcube.spec.units import ModelLimits
from nearcube.storage.marker import ObjectHeader
from nearcube.storage.object_file import ObjectWriter
from tests.support.requests import BASE_REQUEST

GEOBOX = GeoBox(32631, 600_000, 5_500_200, 10, 30, 20)
NODATA = -32768


def write_files(directory, texts):
    """Write `texts` by relative path, and return `directory`."""
    for name, text in texts.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(textwrap.dedent(text))
    return directory


def write_cube(path, values, geobox=GEOBOX, band_names=("B04", "B08")):
    """Write a cube of int16 `values` (band, time, y, x), with a step on the first of each month of 2024."""
    labels = (np.datetime64("2024-01") + np.arange(values.shape[1])).astype("datetime64[D]")
    bands = tuple(OutputBand(name, (index,)) for index, name in enumerate(band_names))
    read_rule = ReadRule(None, "nearest")
    recipe = Recipe(datetime.date(2024, 1, 1), labels[-1].item(), bands, band_names, "int16", read_rule, None)
    variables = list_variables(recipe)
    grid = get_full_grid(range(geobox.height), geobox.width)
    writer = ObjectWriter(path)
    for variable, planes in zip(variables, values, strict=True):
        planes = np.pad(planes, ((0, 0), (0, 0), (0, grid.stride - geobox.width))).reshape(len(labels), -1)
        shard = ShardWriter(writer, variable, geobox, len(labels))
        shard.write_planes(
            range(len(labels)), np.pad(planes, ((0, 0), (0, grid.plane_size - planes.shape[1]))), grid
        )
        shard.write_index()
    write_metadata(writer, geobox, labels.astype(int).tolist(), variables)
    writer.finish(
        ObjectHeader("id", "attempt", "cube", encode_canonical(CubeStamp(geobox, recipe, "", None)))
    )
    return path


@dataclass
class CheckedModel:
    """A model that has passed `ModelRunner.check`."""

    runner: ModelRunner
    stamp: PredictionStamp
    bundle_directory: Path
    limits: ModelLimits

    def predict(self, cube_path):
        """Return the prediction's files."""
        return self.runner.predict(self.stamp, self.bundle_directory, cube_path, self.limits)


def check_model(runner, directory, **keys):
    """Take the `model` or `sample` in the request `keys` through submission and the model check."""
    request_json, bundle = prepare_submission(BASE_REQUEST | keys)
    request = parse_request(request_json)
    model = create_model_spec(request, digest_bytes(bundle))
    extract_bundle(bundle, directory / model.bundle)
    stamp = PredictionStamp("cube", model, runner.check(model, directory / model.bundle))
    return CheckedModel(runner, stamp, directory / model.bundle, create_model_limits(request))
