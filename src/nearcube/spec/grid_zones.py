"""UTM zones: plain 6-degree strips, divided at the equator."""

from collections.abc import Iterator

import numpy as np
import shapely
from numpy.typing import NDArray

from nearcube.spec.region import Indices, Region, explode_geometries, project_region
from nearcube.spec.region_forms import WGS84

_TOLERANCE_DEGREES = 1e-9  # A polygon that ends on a zone's boundary has no part in the next zone.


def get_central_meridian(epsg: int) -> float | None:
    """Return the central meridian of the WGS 84 UTM zone `epsg`, or None for any other CRS."""
    is_utm = epsg // 100 in (326, 327) and 1 <= epsg % 100 <= 60
    return epsg % 100 * 6.0 - 183.0 if is_utm else None


def find_zones(longitudes: NDArray[np.float64], latitudes: NDArray[np.float64]) -> Indices:
    """Return the EPSG code of the UTM zone of each point. A zone contains its west and north edges."""
    zones: Indices = np.where(latitudes <= 0, 32701, 32601) + ((longitudes + 180) // 6 % 60).astype(np.int64)
    return zones


def _clip_region(region: Region, outline: shapely.Polygon) -> Region:
    """Return the points of `region`, and its polygons clipped to `outline`."""
    shapely.prepare(outline)
    geometries = region.parts.copy()
    crosses = (shapely.get_dimensions(geometries) == 2) & ~shapely.contains_properly(outline, geometries)
    if not crosses.any():
        return region
    for index in np.flatnonzero(crosses):
        pieces = shapely.get_parts(shapely.intersection(geometries[index], outline))
        geometries[index] = shapely.MultiPolygon(list(pieces[shapely.area(pieces) > 0]))
    return explode_geometries(geometries, region)


def split_by_zone(region: Region) -> Iterator[tuple[int, Region]]:
    """Yield the EPSG code of each UTM zone that `region` may reach, and the part inside it, in that CRS."""
    in_degrees = project_region(region, WGS84)
    west, south, east, north = shapely.bounds(in_degrees.parts).T
    is_point = shapely.get_dimensions(in_degrees.parts) == 0
    point_zones = find_zones(west, south)
    for zone in range(1, 61):
        left, right = zone * 6 - 186 + _TOLERANCE_DEGREES, zone * 6 - 180 - _TOLERANCE_DEGREES
        in_strip = (west < right) & (east > left)
        for epsg, bottom, top in (
            (32600 + zone, _TOLERANCE_DEGREES, 90),
            (32700 + zone, -90, -_TOLERANCE_DEGREES),
        ):
            in_zone = np.where(is_point, point_zones == epsg, in_strip & (south < top) & (north > bottom))
            if not in_zone.any():
                continue
            crs = f"EPSG:{epsg}"
            part, outline = in_degrees.select_parts(in_zone), shapely.box(left, bottom, right, top)
            if region.crs in (f"EPSG:{32600 + zone}", f"EPSG:{32700 + zone}"):
                yield epsg, _clip_in_zone_crs(project_region(region, crs), part, outline)
            else:
                yield epsg, project_region(_clip_region(part, outline), crs)


def _clip_in_zone_crs(region: Region, part_in_degrees: Region, outline: shapely.Polygon) -> Region:
    """Clip a region given in the zone's own CRS. Clipping in degrees would bend its edges."""
    _, south, _, north = shapely.total_bounds(part_in_degrees.parts)
    nearby_outline = outline & shapely.box(-180, np.floor(south) - 1, 180, np.ceil(north) + 1)
    zone = project_region(Region(np.array([nearby_outline]), np.zeros(1, dtype=np.int64), WGS84), region.crs)
    polygons = _clip_region(region.select_parts(shapely.get_dimensions(region.parts) == 2), zone.parts[0])
    is_point = shapely.get_dimensions(part_in_degrees.parts) == 0
    points = project_region(part_in_degrees.select_parts(is_point), region.crs)
    feature_indices = np.concatenate([polygons.feature_indices, points.feature_indices])
    return Region(np.concatenate([polygons.parts, points.parts]), feature_indices, region.crs)
