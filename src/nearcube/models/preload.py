"""Work that the fork server does once, so that no runner repeats it."""

import contextlib
import importlib
from functools import cache

import numpy as np
import xarray

from nearcube.raster.dataset import load_kernels

_MODULES_BY_KIND = {
    "sklearn": ("joblib", "sklearn.ensemble", "sklearn.pipeline", "sklearn.impute"),
    "onnx": ("onnx", "onnxruntime"),
    "sample": ("nearcube.models.sample",),
}


def preload_xarray() -> None:
    """Load the cube reader's kernels, and the modules that xarray imports on first use."""
    load_kernels()
    times = np.array(["2000-01-01", "2000-02-01"], dtype="datetime64[ns]")
    band = xarray.Dataset({"band": ("time", np.ones(2, dtype=np.float32))}, {"time": times})["band"]
    (band / band).where(band > 0).sel(time=slice("2000-01", None)).max("time").to_numpy()


@cache
def preload_kind(kind: str) -> None:
    """Import the libraries that models of `kind` use."""
    for name in _MODULES_BY_KIND.get(kind, ()):
        with contextlib.suppress(Exception):  # The runner repeats the import and reports the cause.
            importlib.import_module(name)
