"""Regions as valid Shapely geometries: loading, repair, reprojection and the region digest."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain, compress
from typing import Any

import numpy as np
import pyproj
import shapely
import shapely.affinity
from numpy.typing import NDArray

from nearcube.errors import InvalidRequestError
from nearcube.spec.encoding import digest_value
from nearcube.spec.region_forms import BoundingBox, FeatureCollection, check_degrees
from nearcube.spec.request import Request

Geometries = NDArray[np.object_]
Indices = NDArray[np.int64]

# Edges are straight in the region's own CRS. Segments of this length bend by about 2 cm in another one.
_SEGMENT_METRES = 1000.0
_SEGMENT_DEGREES = 0.01
_MAX_ADDED_VERTEX_COUNT = 2_000_000
_MAX_COORDINATE = 1e9


@dataclass(frozen=True)
class Region:
    """Valid polygons and points. In a geographic CRS, none crosses the antimeridian."""

    parts: Geometries
    feature_indices: Indices  # The feature that each part belongs to.
    crs: str

    def select_parts(self, selection: NDArray[Any]) -> "Region":
        """Return the region restricted to the parts that the index array or boolean mask selects."""
        return Region(self.parts[selection], self.feature_indices[selection], self.crs)


@lru_cache(maxsize=256)
def get_crs(definition: str) -> pyproj.CRS:
    """Return the geographic or projected CRS with the given EPSG name or WKT."""
    # A PROJ string or a WKT extension could name a file on the machine that parses it. PROJ matches a
    # plain word approximately: a misspelt name would select another CRS.
    is_supported = re.fullmatch(r"\w+:[\w:.]+|\s*[A-Z_]+\s*\[.*", definition, re.DOTALL)
    if not is_supported or re.search(r"PARAMETERFILE|PROJ4_GRIDS|(init|grids|file)=(?!@null\s)", definition):
        raise InvalidRequestError(f"crs {definition[:60]!r} is not supported; give an EPSG code")
    try:
        crs = pyproj.CRS(definition).to_2d()
    except pyproj.exceptions.CRSError:
        raise InvalidRequestError(f"unknown crs {definition[:60]!r}") from None
    if not crs.is_geographic and not crs.is_projected:
        raise InvalidRequestError(f"crs {crs.name!r} is neither geographic nor projected")
    return crs


@lru_cache(maxsize=1024)
def get_transformer(source_crs: str, target_crs: str) -> pyproj.Transformer:
    """Return a thread-safe transformer of (x, y) coordinates."""
    try:
        return pyproj.Transformer.from_crs(get_crs(source_crs), get_crs(target_crs), always_xy=True)
    except pyproj.exceptions.ProjError:
        raise InvalidRequestError(f"no transformation from {source_crs[:60]} to {target_crs[:60]}") from None


def _iterate_parts(geometry: Any) -> Iterator[list[NDArray[np.float64]]]:
    """Yield the rings of each polygon of a GeoJSON geometry; a point is one ring of one vertex."""
    geometry_type = geometry["type"]
    if geometry_type == "GeometryCollection":
        for member in geometry["geometries"]:
            yield from _iterate_parts(member)
        return
    if geometry_type not in ("Point", "MultiPoint", "Polygon", "MultiPolygon"):
        raise ValueError(f"type {geometry_type!r} is not supported; use polygons or points, and buffer lines")
    is_multipart = geometry_type.startswith("Multi")
    for member in filter(None, geometry["coordinates"] if is_multipart else [geometry["coordinates"]]):
        if geometry_type.endswith("Point"):
            yield [_convert_positions([member])]
        elif len(member[0]):
            rings = [_convert_positions(ring) for ring in member if ring]
            if len(rings[0]) >= 3:
                yield [ring for ring in rings if len(ring) >= 3]


def _convert_positions(positions: Any) -> NDArray[np.float64]:
    # Adding zero turns -0.0 into 0.0, which matters to the digest.
    coordinates = np.array([(position[0], position[1]) for position in positions], dtype=np.float64) + 0.0
    if coordinates.ndim != 2 or not np.abs(coordinates).max() <= _MAX_COORDINATE:
        raise InvalidRequestError(f"coordinates must be numbers of magnitude below {_MAX_COORDINATE:g}")
    return coordinates


def _parse_features(collection: FeatureCollection) -> Region:
    parts, feature_indices = [], []
    for index, feature in enumerate(collection.features):
        try:
            members = list(_iterate_parts(feature["geometry"])) if feature["geometry"] else []
        except (AttributeError, LookupError, OverflowError, TypeError, ValueError) as error:
            raise InvalidRequestError(f"feature {index} has an invalid geometry: {error}") from None
        parts += members
        feature_indices += [index] * len(members)
    return Region(_create_geometries(parts), np.array(feature_indices, dtype=np.int64), collection.crs)


def _create_geometries(parts: list[list[NDArray[np.float64]]]) -> Geometries:
    """Convert the values of `_iterate_parts` in bulk, closing any open ring."""
    geometries = np.empty(len(parts), dtype=object)
    is_point = np.array([len(part[0]) == 1 for part in parts], dtype=bool)
    if points := [part[0][0] for part in compress(parts, is_point)]:
        geometries[is_point] = shapely.points(points)
    if polygons := list(compress(parts, ~is_point)):
        rings = list(chain.from_iterable(polygons))
        ring_indices = np.arange(len(rings)).repeat(list(map(len, rings)))
        polygon_indices = np.arange(len(polygons)).repeat(list(map(len, polygons)))
        linear_rings = shapely.linearrings(np.concatenate(rings), indices=ring_indices)
        geometries[~is_point] = shapely.polygons(linear_rings, indices=polygon_indices)
    return geometries


def _parse_bbox(form: BoundingBox) -> Region:
    west, south, east, north = form.bbox
    crs = get_crs(form.crs)
    if west > east:
        if not crs.is_geographic or west - east < 180:
            raise InvalidRequestError(
                f"bbox has west {west:.10g} greater than east {east:.10g}; "
                "the order is [west, south, east, north]"
            )
        east += 360
    ring = _convert_positions([(west, south), (east, south), (east, north), (west, north)])
    box = shapely.polygons(ring)
    if crs.is_geographic:
        check_degrees(*form.bbox)
        box = shapely.segmentize(box, 180)  # A longer edge would be read as crossing the antimeridian.
    return Region(np.array([box]), np.zeros(1, dtype=np.int64), form.crs)


def _make_valid(polygons: Any) -> Any:
    """Repair `polygons`. Normalizing makes computed vertices independent of how the rings were written."""
    return shapely.make_valid(shapely.normalize(polygons), method="structure", keep_collapsed=False)


def _unwrap_ring(ring: Any) -> NDArray[np.float64]:
    """Return continuous coordinates. An edge of over 180 degrees, except -180 to 180, goes the short way."""
    coordinates: NDArray[np.float64] = shapely.get_coordinates(ring)
    steps = np.diff(coordinates[:, 0])
    turns = np.cumsum(np.where(np.abs(steps) == 360, 0, np.round(steps / 360)))
    if turns[-1]:  # The ring has vertices at both -180 and 180 where it crosses.
        turns = np.cumsum(np.round(steps / 360))
    if turns[-1]:
        raise InvalidRequestError(
            "a polygon encloses a pole, or has an ambiguous edge of over 180 degrees of longitude; split it"
        )
    coordinates[1:, 0] -= 360 * turns
    return coordinates


def _split_part(part: Any) -> Any:
    """Return `part` cut at the antimeridian, with every longitude between -180 and 180."""
    if part.geom_type == "Point":
        return shapely.Point((part.x + 180) % 360 - 180, part.y)
    shell, *holes = map(_unwrap_ring, shapely.get_rings(shapely.normalize(part)))
    for hole in holes:
        hole[:, 0] -= 360 * ((hole[:, 0].min() - shell[:, 0].min()) // 360)
    polygon = _make_valid(shapely.Polygon(shell, holes))
    world = shapely.box(-180, -90, 180, 90)
    pieces = [shapely.affinity.translate(polygon, offset) & world for offset in (-360, 0, 360)]
    return shapely.MultiPolygon([piece for piece in shapely.get_parts(pieces) if piece.area > 0])


def split_at_antimeridian(parts: Geometries) -> Geometries:
    """Return the polygons and points `parts`, in degrees, with those that reach past 180 split or moved."""
    west, _, east, _ = shapely.bounds(parts).T
    result = parts.copy()
    for index in np.flatnonzero((east - west > 180) | (west < -180) | (east > 180)):
        result[index] = _split_part(parts[index])
    return result


def _repair_region(region: Region) -> Region:
    """Establish the invariants of Region."""
    is_geographic = get_crs(region.crs).is_geographic
    geometries = split_at_antimeridian(region.parts) if is_geographic else region.parts.copy()
    invalid = ~shapely.is_valid(geometries)
    geometries[invalid] = _make_valid(geometries[invalid])
    return explode_geometries(geometries, region)


def explode_geometries(geometries: Geometries, region: Region) -> Region:
    """Return `region` with each part replaced by the non-empty members of its element of `geometries`."""
    parts, indices = shapely.get_parts(geometries, return_index=True)
    return Region(parts, region.feature_indices[indices], region.crs).select_parts(~shapely.is_empty(parts))


def load_region(form: BoundingBox | FeatureCollection | str | None) -> Region:
    """Convert the inline geometry of a request to a Region in its own CRS."""
    if not isinstance(form, BoundingBox | FeatureCollection):
        raise InvalidRequestError(f"expected inline geometry, not {form!r}")
    region = _parse_bbox(form) if isinstance(form, BoundingBox) else _parse_features(form)
    if len(region.parts) and isinstance(form, FeatureCollection) and get_crs(form.crs).is_geographic:
        check_degrees(*shapely.total_bounds(region.parts))
    region = _repair_region(region)
    if not len(region.parts):
        raise InvalidRequestError("the features have no point, and no polygon with an area")
    return region


def project_region(region: Region, crs: str) -> Region:
    """Return `region` in `crs`, with vertices added so that its edges keep their course."""
    if region.crs == crs:
        return region
    lengths = shapely.length(region.parts)
    segment_length = _SEGMENT_DEGREES if get_crs(region.crs).is_geographic else _SEGMENT_METRES
    segment_length = max(segment_length, lengths.sum() / _MAX_ADDED_VERTEX_COUNT)
    if (is_long := lengths > 2 * segment_length).any():
        geometries = region.parts.copy()
        geometries[is_long] = shapely.segmentize(geometries[is_long], segment_length)
        region = explode_geometries(geometries, region)
    return project_vertices(region, crs)


def project_vertices(region: Region, crs: str) -> Region:
    """Return `region` in `crs`, with straight edges between its transformed vertices."""
    if region.crs == crs:
        return region
    transformer = get_transformer(region.crs, crs)

    def transform_coordinates(x: NDArray[np.float64], y: NDArray[np.float64]) -> Any:
        coordinates = transformer.transform(x, y)
        if not (np.abs(coordinates) <= _MAX_COORDINATE).all():
            raise InvalidRequestError(
                f"the geometry cannot be transformed from {get_crs(region.crs).name} to {get_crs(crs).name}; "
                "check its crs and the order of its coordinates"
            )
        return coordinates

    parts = shapely.transform(region.parts, transform_coordinates, interleaved=False)
    return _repair_region(Region(parts, region.feature_indices, crs))


def merge_parts(region: Region, feature_count: int) -> Geometries:
    """Return the union of the parts of each feature; a feature with no part gets an empty geometry."""
    geometries = np.full(feature_count, shapely.GeometryCollection(), dtype=object)
    order = np.argsort(region.feature_indices, kind="stable")
    feature_indices, starts = np.unique(region.feature_indices[order], return_index=True)
    for index, parts in zip(feature_indices, np.split(region.parts[order], starts)[1:], strict=True):
        geometries[index] = parts[0] if len(parts) == 1 else shapely.union_all(parts)
    return geometries


def project_features(form: BoundingBox | FeatureCollection | str | None, epsg: int) -> Geometries:
    """Return one valid geometry in `epsg` for each feature of `form`. A bounding box is one feature."""
    region = project_region(load_region(form), f"EPSG:{epsg}")
    return merge_parts(region, len(form.features) if isinstance(form, FeatureCollection) else 1)


def digest_region(request: Request) -> str:
    """Return the digest of the request's region.

    It depends on the CRS and on the set of polygons and points, and not on the file format, the attributes,
    the order of features, or the first vertex and the orientation of rings.
    """
    region = load_region(request.region)
    parts = shapely.normalize(shapely.remove_repeated_points(region.parts))
    return digest_value((region.crs, sorted(set(shapely.to_wkb(parts, byte_order=1)))))
