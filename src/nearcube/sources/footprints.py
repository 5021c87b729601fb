"""The location and the time of an item."""

import datetime
from typing import Any

import numpy as np
import shapely
import shapely.affinity

from nearcube.sources.stac import Item, get_text
from nearcube.spec.scenes import DAY_SECONDS, SECONDS_PER_DEGREE

_MAX_SCENE_HEIGHT = 30.0  # Degrees. The long edges of a taller polygon do not cross the antimeridian.
_WORLD = shapely.box(-180, -90, 180, 90)


def create_footprint(item: Item) -> shapely.Geometry:
    """Return the valid footprint of `item` in EPSG:4326, split at the antimeridian, or raise ValueError."""
    if item.geometry and item.geometry.get("type") in ("Polygon", "MultiPolygon"):
        coordinates = item.geometry.get("coordinates") or []
        polygons = [coordinates] if item.geometry["type"] == "Polygon" else coordinates
    elif item.bbox and len(item.bbox) in (4, 6):
        (west, south), (east, north) = item.bbox[:2], item.bbox[len(item.bbox) // 2 :][:2]
        east += 360 if east < west else 0
        polygons = [[[(west, south), (east, south), (east, north), (west, north), (west, south)]]]
    else:
        raise ValueError("it has neither a polygon geometry nor a bbox")
    parts = [_create_polygon(rings) for rings in polygons]
    return parts[0] if len(parts) == 1 else shapely.union_all(parts)


def _create_polygon(coordinates: list[Any]) -> shapely.Geometry:
    rings = [np.array(ring, dtype=float)[:, :2] for ring in coordinates]
    (west, south), (east, north) = rings[0].min(axis=0).tolist(), rings[0].max(axis=0).tolist()
    if not (-91 <= south <= north <= 91 and -541 <= west <= east <= 541):
        raise ValueError("its geometry is not in degrees of longitude and latitude")
    if east - west > 180 and north - south < _MAX_SCENE_HEIGHT and _crosses_antimeridian(rings[0][:, 0]):
        for ring in rings:
            ring[:, 0] %= 360
        east = 360.0
    polygon = shapely.Polygon(rings[0], rings[1:]) if rings[1:] else shapely.polygons(rings[0])
    if not polygon.is_valid:
        polygon = shapely.make_valid(polygon)
    if west >= -180 and east <= 180:
        return polygon
    copies = [shapely.affinity.translate(polygon, shift) for shift in (-360, 0, 360)]
    return shapely.union_all(shapely.intersection(copies, _WORLD))


def _crosses_antimeridian(longitudes: np.ndarray[Any, Any]) -> bool:
    """Tell a ring that crosses 180 from one that circles the globe or encloses a pole."""
    return bool(np.abs(np.diff(longitudes)).max() > 180 and 0 < np.ptp(longitudes % 360) < 180)


def parse_time(text: str) -> float:
    """Return an ISO 8601 date or time in Unix seconds. Without an offset it is in UTC."""
    time = datetime.datetime.fromisoformat(text.upper())
    return time.replace(tzinfo=time.tzinfo or datetime.UTC).timestamp()


def get_time_text(item: Item) -> str:
    """Return the item's `datetime`, or the start of its range, or raise ValueError."""
    if text := get_text(item.properties, "datetime", "start_datetime"):
        return text
    raise ValueError("it has neither datetime nor start_datetime")


def compute_acquisition_time(item: Item, footprint: shapely.Geometry) -> float:
    """Return the item's time in Unix seconds. A bare date is a solar day, so it gives local noon."""
    text = get_time_text(item)
    if len(text) > len("YYYY-MM-DD"):
        return parse_time(text)
    longitude: float = max(shapely.get_parts(footprint), key=shapely.area).centroid.x
    return parse_time(text) + DAY_SECONDS / 2 - round(longitude) * SECONDS_PER_DEGREE
