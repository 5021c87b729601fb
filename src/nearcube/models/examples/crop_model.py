"""An example model that classifies land cover from the NDVI season. It needs the bands B04 and B08.

The thresholds are illustrative, and have not been validated against field data.
"""

import numpy as np
import xarray

NO_DATA, WATER, BARE_SOIL, PERENNIAL, WINTER_CROP, SUMMER_CROP = range(6)
CLASS_NAMES = {
    WATER: "water",
    BARE_SOIL: "bare or built-up",
    PERENNIAL: "grassland or forest",
    WINTER_CROP: "winter crop",
    SUMMER_CROP: "summer crop",
}
CLASS_COLORS = {
    WATER: (66, 135, 200),
    BARE_SOIL: (190, 175, 155),
    PERENNIAL: (45, 115, 65),
    WINTER_CROP: (235, 200, 80),
    SUMMER_CROP: (215, 115, 50),
}


def predict(cube: xarray.Dataset, threshold: float = 0.3, summer_month: int = 7) -> xarray.DataArray:
    """Return the class of each pixel.

    A pixel is vegetated if its highest NDVI exceeds `threshold`, and a crop if its NDVI also varies by more
    than `threshold`. A summer crop peaks in the four months that start with `summer_month`.
    """
    shape = cube.sizes["y"], cube.sizes["x"]
    maximum = np.full(shape, -np.inf, dtype=np.float32)
    summer_maximum = maximum.copy()
    minimum = -maximum
    # Reading one time step at a time keeps memory independent of the number of dates.
    for index, month in enumerate(cube.indexes["time"].month):
        red, nir = cube["B04"].variable[index].to_numpy(), cube["B08"].variable[index].to_numpy()
        ndvi = (nir - red) / np.maximum(nir + red, 0.01)
        np.fmax(maximum, ndvi, out=maximum)  # fmax and fmin ignore NaN, which marks cloud and nodata.
        np.fmin(minimum, ndvi, out=minimum)
        if (month - summer_month) % 12 < 4:
            np.fmax(summer_maximum, ndvi, out=summer_maximum)

    conditions = {
        NO_DATA: np.isinf(maximum),
        WATER: maximum < 0,
        BARE_SOIL: maximum <= threshold,
        PERENNIAL: maximum - minimum <= threshold,
        SUMMER_CROP: summer_maximum == maximum,
    }
    classes = np.select(list(conditions.values()), list(conditions), WINTER_CROP).astype(np.uint8)
    attributes = {"nodata": NO_DATA, "class_names": CLASS_NAMES, "class_colors": CLASS_COLORS}
    return xarray.DataArray(classes, dims=("y", "x"), attrs=attributes)
