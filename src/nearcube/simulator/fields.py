"""Land cover: the classes of the fields, their seasons and their outlines."""

import math
from typing import Any, NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray

from nearcube.errors import InvalidRequestError
from nearcube.simulator.bands import BANDS, MASK_BAND
from nearcube.simulator.geography import get_world_epsg, project_geometry
from nearcube.simulator.kernels import FIELD_SHEAR, FIELD_TYPE_COUNT, get_field_type, get_field_width
from nearcube.simulator.settings import Imagery

FIELD_SIZE_PIXELS = 32
MAX_FIELD_COUNT = 200_000


class LandCover(NamedTuple):
    """A class of fields. Greenness is the share of vegetation in the spectrum; days count from 1 January."""

    name: str
    weight: int  # The weights add up to FIELD_TYPE_COUNT.
    base_greenness: float
    peak_greenness: float
    peak_day: int = 180
    season_days: int = 60


LAND_COVERS = (
    LandCover("wheat", 60, 0.12, 0.95, 135, 45),
    LandCover("maize", 56, 0.02, 1.0, 215, 45),
    LandCover("rapeseed", 32, 0.2, 0.85, 105, 40),
    LandCover("grassland", 44, 0.5, 0.75, 165, 100),
    LandCover("forest", 36, 0.7, 1.0, 190, 85),
    LandCover("bare", 18, 0.02, 0.06),
    LandCover("water", 10, 0.0, 0.0),
)
_CLASS_IDS = np.repeat(np.arange(len(LAND_COVERS)), [cover.weight for cover in LAND_COVERS])
_IS_WATER = np.array([cover.name == "water" for cover in LAND_COVERS])[_CLASS_IDS]
_SEASONS = np.array([cover[2:] for cover in LAND_COVERS])[_CLASS_IDS].T


def compute_surface_table(band_name: str, day_of_year: int) -> NDArray[np.float64]:
    """Return each field type's reflectance under a clear sky, or its class if `band_name` is SCL."""
    field_types = np.arange(FIELD_TYPE_COUNT)
    base, peak, peak_day, season_days = _SEASONS
    days_from_peak = (day_of_year - peak_day + field_types * 7 % 21 - 10 + 182) % 365 - 182
    greenness = base + (peak - base) * np.exp(-((days_from_peak / season_days) ** 2))
    if band_name == MASK_BAND:
        return np.select([_IS_WATER, greenness > 0.4, greenness > 0.37], [6.0, 4.0, 7.0], 5.0)
    band = BANDS[band_name]
    brightness = 0.88 + field_types * 5 % 13 * 0.02
    land = band.soil + greenness * (band.vegetation - band.soil)
    return np.asarray(np.where(_IS_WATER, band.water, land) * brightness, np.float64).round()


def create_field_collection(imagery: Imagery, bbox: tuple[float, ...]) -> dict[str, Any]:
    """Return the fields that lie wholly inside `bbox` as GeoJSON, with `field_id`, `crop` and `class_id`."""
    world_epsg = get_world_epsg(imagery)
    area = shapely.box(*bbox)
    to_strips = np.array([[1, -FIELD_SHEAR], [FIELD_SHEAR, 1]]) / (FIELD_SIZE_PIXELS * imagery.resolution)
    corners = shapely.get_coordinates(project_geometry(area.segmentize(0.1), 4326, world_epsg)) @ to_strips
    (left, bottom), (right, top) = corners.min(axis=0), corners.max(axis=0)
    if (right - left) * (top - bottom) > MAX_FIELD_COUNT:
        raise InvalidRequestError(f"bbox {bbox} covers more than {MAX_FIELD_COUNT} fields")
    positions, boxes = [], []
    for strip in range(math.floor(bottom), math.ceil(top)):
        width = get_field_width(imagery.seed, strip)
        for column in range(math.floor(left / width), math.ceil(right / width)):
            positions.append((column, strip))
            boxes.append(shapely.box(column * width, strip, (column + 1) * width, strip + 1))
    outlines = shapely.transform(boxes, lambda points: points @ np.linalg.inv(to_strips))
    features = []
    for (column, strip), outline in zip(positions, project_geometry(outlines, world_epsg, 4326), strict=True):
        if area.contains(outline):
            class_id = int(_CLASS_IDS[get_field_type(imagery.seed, column, strip)])
            labels = {
                "field_id": f"{strip}-{column}",
                "crop": LAND_COVERS[class_id].name,
                "class_id": class_id,
            }
            features.append({"type": "Feature", "geometry": outline.__geo_interface__, "properties": labels})
    return {"type": "FeatureCollection", "features": features}
