"""The model of the reference workloads and of the peers: each pixel's highest NDVI."""

import numpy as np


def compute_max_ndvi(red, nir):
    """Reduce two (time, y, x) arrays on any common scale. Observations that are not positive are skipped."""
    maximum = np.full(red.shape[1:], np.nan, np.float32)
    with np.errstate(invalid="ignore"):
        for red_plane, nir_plane in zip(red, nir, strict=True):
            is_valid = (red_plane > 0) & (nir_plane > 0)
            difference = np.subtract(nir_plane, red_plane, dtype=np.float32) * is_valid
            total = np.add(nir_plane, red_plane, dtype=np.float32) * is_valid
            np.fmax(maximum, difference / total, out=maximum)
    return maximum


def predict(cube, repeat_count=1):
    """A `repeat_count` above 1 gives the same answer at the CPU cost of a larger model."""
    red, nir = cube["B04"].values, cube["B08"].values
    for _ in range(repeat_count):
        maximum = compute_max_ndvi(red, nir)
    return maximum
