"""The feature matrix of a cube. Sampling and tabular prediction both read it here."""

from collections.abc import Sequence

import numpy as np
import xarray
from numpy.typing import NDArray

from nearcube.spec.recipe import Recipe
from nearcube.spec.request_features import resolve_features


def read_features(
    cube: xarray.Dataset, recipe: Recipe, names: Sequence[str], pixel_indices: NDArray[np.int64] | None = None
) -> tuple[list[str], NDArray[np.float32]]:
    """Return the expanded feature names and a (feature, pixel) matrix with NaN for nodata.

    `pixel_indices` are row-major indices into the cell; None selects every pixel.
    """
    time_labels = np.datetime_as_string(cube["time"].to_numpy(), unit="D").tolist()
    features = resolve_features(names, recipe, time_labels)
    pixel_count = cube.sizes["y"] * cube.sizes["x"] if pixel_indices is None else len(pixel_indices)
    matrix = np.empty((len(features), pixel_count), dtype=np.float32)
    for row, feature in zip(matrix, features, strict=True):
        if feature.time_index is None or pixel_count == 0:
            row[:] = np.nan
        else:
            values = cube.variables[feature.band][feature.time_index].to_numpy().reshape(-1)
            row[:] = values if pixel_indices is None else values[pixel_indices]
    return [feature.name for feature in features], matrix
