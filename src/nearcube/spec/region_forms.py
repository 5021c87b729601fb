"""The forms in which a request gives geometry. This module imports no geometry library."""

import os
from collections.abc import Mapping
from typing import Annotated, Any, Literal, Self

import msgspec
from pydantic import BeforeValidator, Discriminator, Field, Tag, WithJsonSchema, model_validator

from nearcube.errors import InvalidRequestError
from nearcube.spec.request_values import AS_LIST, Crs, Section, Text, suggest_name

WGS84 = "EPSG:4326"


def check_degrees(west: float, south: float, east: float, north: float) -> None:
    """Raise InvalidRequestError, naming the likely cause, if the bounds are not longitudes and latitudes."""
    longitude, latitude = max(west, east, key=abs), max(south, north, key=abs)
    if abs(longitude) <= 360 and abs(latitude) <= 90:
        return
    if abs(longitude) <= 90 and abs(latitude) <= 180:
        raise InvalidRequestError(
            f"latitude {latitude:g} is outside -90 to 90; the coordinates appear to be swapped: "
            "the order is longitude, latitude"
        )
    raise InvalidRequestError(
        f"coordinates ({longitude:.10g}, {latitude:.10g}) are out of range for longitude and latitude; "
        "if they are projected, declare their crs"
    )


class BoundingBox(Section):
    """A rectangle. In degrees, west greater than east crosses the antimeridian."""

    bbox: Annotated[tuple[float, float, float, float], AS_LIST] = Field(
        description="West, south, east, north."
    )
    crs: Crs = WGS84

    @model_validator(mode="after")
    def _check_bounds(self) -> Self:
        west, south, east, north = self.bbox
        if self.crs == WGS84:
            check_degrees(*self.bbox)
            if min(west, east) >= 180 or max(west, east) <= -180:
                raise ValueError(f"longitudes {west:g} and {east:g} are outside -180 to 180")
        if south >= north or west == east:
            raise ValueError(f"bbox {list(self.bbox)} has no area; the order is [west, south, east, north]")
        return self


class FeatureCollection(Section):
    """GeoJSON features with coordinates in `crs`, in (x, y) order."""

    type: Literal["FeatureCollection"] = "FeatureCollection"
    crs: Crs = WGS84
    features: list[dict[str, Any]]

    def get_column_names(self) -> list[str]:
        """Return the sorted names of the features' properties."""
        return sorted({name for feature in self.features for name in feature.get("properties") or ()})

    def get_column(self, name: str) -> list[Any]:
        """Return the property `name` of each feature. "id" defaults to the GeoJSON `id` member."""
        names = self.get_column_names()
        if name in names:
            return [(feature.get("properties") or {}).get(name) for feature in self.features]
        if name == "id" and any("id" in feature for feature in self.features):
            return [feature.get("id") for feature in self.features]
        raise InvalidRequestError(f"the features have no column {name!r}; {suggest_name(name, names)}")

    def get_ids(self, id_column: str | None = None) -> list[Any]:
        """Return each feature's `id_column`; by default its `id`, or its zero-based index if one has none."""
        if id_column is not None:
            return self.get_column(id_column)
        ids = [(feature.get("properties") or {}).get("id", feature.get("id")) for feature in self.features]
        return list(range(len(ids))) if None in ids else ids


def convert_property(value: Any) -> Any:
    """Return the JSON form of a feature's property that is a NumPy or pandas value."""
    if hasattr(value, "isoformat"):
        return value.isoformat()
    return value.tolist() if hasattr(value, "tolist") else str(value)


def normalize_geojson(value: Any) -> Any:
    """Convert any GeoJSON object, Shapely geometry or GeoDataFrame to the fields of a FeatureCollection."""
    if isinstance(value, FeatureCollection):
        return value
    document = value
    if hasattr(type(value), "__geo_interface__"):  # Properties may be NumPy or pandas scalars.
        document = msgspec.to_builtins(value.__geo_interface__, enc_hook=convert_property, str_keys=True)
    if not isinstance(document, Mapping) or "type" not in document:
        raise ValueError("expected a GeoJSON object with a 'type' member")
    crs = getattr(value, "crs", None) or document.get("crs") or WGS84
    if isinstance(crs, Mapping) and isinstance(properties := crs.get("properties"), Mapping):
        crs = properties.get("name", properties.get("code"))  # The member of the 2008 GeoJSON specification.
    if document["type"] == "FeatureCollection":
        features = document.get("features")
    else:
        features = [document if document["type"] == "Feature" else {"type": "Feature", "geometry": document}]
    if not isinstance(features, list | tuple) or not features:
        raise ValueError("there are no features")
    for index, feature in enumerate(features):
        is_feature = isinstance(feature, Mapping) and "geometry" in feature
        if not is_feature or not isinstance(feature.get("properties") or {}, Mapping):
            raise ValueError(f"element {index} of 'features' is not a GeoJSON Feature")
    return {"crs": crs, "features": features}


def _get_form(value: Any) -> str | None:
    if isinstance(value, str | os.PathLike):
        return "<path>"
    if isinstance(value, BoundingBox) or (isinstance(value, Mapping) and "type" not in value):
        return "<bbox>"
    is_geojson = isinstance(value, Mapping | FeatureCollection) or hasattr(type(value), "__geo_interface__")
    return "<geojson>" if is_geojson else None


def _create_discriminator(expected: str) -> Discriminator:
    return Discriminator(_get_form, custom_error_type="form", custom_error_message=f"expected {expected}")


_Path = Annotated[Text, WithJsonSchema({"type": "string", "description": "A vector file."}), Tag("<path>")]
_GeoJson = Annotated[
    FeatureCollection,
    BeforeValidator(normalize_geojson),
    WithJsonSchema({"type": "object", "required": ["type"], "description": "A GeoJSON object."}),
    Tag("<geojson>"),
]
FeaturesForm = Annotated[_Path | _GeoJson, _create_discriminator("a file path or a GeoJSON object")]
RegionForm = Annotated[
    _Path | Annotated[BoundingBox, Tag("<bbox>")] | _GeoJson,
    _create_discriminator("a file path, {bbox: [west, south, east, north]} or a GeoJSON object"),
]
