"""The parts of STAC 0.7 to 1.1 documents that nearcube reads. Assets are decoded only on demand."""

import re
from typing import Any

import msgspec

_FIELD_NAMES = {
    "raster_scale": "raster:scale",
    "raster_offset": "raster:offset",
    "raster_bands": "raster:bands",
    "eo_common_name": "eo:common_name",
    "eo_bands": "eo:bands",
    "size": "file:size",
    "checksum": "file:checksum",
    "checksums": "nearcube:checksums",
    "item_properties": "nearcube:properties",
    "outline": "nearcube:outline",
    "shape": "proj:shape",
    "transform": "proj:transform",
    "proj_epsg": "proj:epsg",
    "proj_code": "proj:code",
    "proj_wkt2": "proj:wkt2",
    "conforms_to": "conformsTo",
    "number_matched": "numberMatched",
}
_EPSG_CODE = re.compile(r'^(?:EPSG:)?(\d+)$|(?:ID|AUTHORITY)\["EPSG",\s*"?(\d+)"?\]\s*\]\s*$', re.IGNORECASE)


class _Object(msgspec.Struct, rename=_FIELD_NAMES.get, gc=False, omit_defaults=True):
    """A JSON object whose other fields are skipped."""


class Band(_Object):
    """Fields that may stand in a band, in an asset or in an item's properties."""

    name: str | None = None
    common_name: str | None = None
    eo_common_name: str | None = None
    scale: float | None = None
    offset: float | None = None
    raster_scale: float | None = None
    raster_offset: float | None = None
    data_type: str | None = None
    nodata: float | None = None


class Asset(Band):
    """A file of an item."""

    href: str = ""
    type: str | None = None
    size: int | None = None
    checksum: str | None = None
    checksums: tuple[str, ...] = ()  # Of an imported file: its other multihashes.
    item_properties: dict[str, Any] | None = None  # Of an imported file: its item's, if since replaced.
    bands: list[Band] | None = None
    raster_bands: list[Band] | None = None
    eo_bands: list[Band | int] | None = None  # Indices before STAC 1.0.
    proj_epsg: int | str | None = None
    proj_code: str | None = None
    proj_wkt2: str | None = None
    alternate: dict[str, Any] | None = None

    @property
    def band_count(self) -> int:
        """The declared number of bands, or 0."""
        return len(self.bands or self.raster_bands or self.eo_bands or ())

    def get_conversion(
        self, band_index: int, properties: dict[str, Any]
    ) -> tuple[float | None, float | None, float | None]:
        """Return the declared (scale, offset, nodata). A band overrides its asset, and that its item."""
        scale = offset = nodata = None
        for level in self._list_levels(band_index, properties):
            if level.raster_scale is not None or level.scale is not None:
                scale = level.scale if level.raster_scale is None else level.raster_scale
            if level.raster_offset is not None or level.offset is not None:
                offset = level.offset if level.raster_offset is None else level.raster_offset
            if level.nodata is not None:
                nodata = level.nodata
        return scale, offset, nodata

    def get_reflectance_conversion(
        self, band_index: int, properties: dict[str, Any]
    ) -> tuple[float | None, float | None, float | None]:
        """Like `get_conversion`, without the scale 1 and offset 0 that tools declare for any integer file."""
        scale, offset, nodata = self.get_conversion(band_index, properties)
        if scale != 1:
            return scale, offset, nodata
        data_types = [
            level.data_type for level in self._list_levels(band_index, properties) if level.data_type
        ]
        if not data_types:
            raise ValueError("an asset has the scale 1 and no data_type, so its unit is unknown")
        return (
            (scale, offset, nodata) if data_types[-1].startswith("float") else (None, offset or None, nodata)
        )

    def _list_levels(self, band_index: int, properties: dict[str, Any]) -> list[Band]:
        levels: list[Band] = [self]
        if "raster:scale" in properties or "raster:offset" in properties or "nodata" in properties:
            levels.insert(0, msgspec.convert(properties, Band, strict=False))
        for bands in (self.raster_bands, self.bands):
            if bands and band_index < len(bands):
                levels.append(bands[band_index])
        return levels


class Grid(_Object):
    """The pixel grid of an asset. It is unvalidated, because only imports need it."""

    shape: Any = None
    transform: Any = None
    outline: list[list[float]] | None = None  # Of an imported file: its edges in EPSG:4326.


_decode_asset = msgspec.json.Decoder(Asset, strict=False).decode


class Link(_Object):
    """A link, with the paging fields of the STAC API."""

    rel: str = ""
    href: str | None = None
    method: str | None = None
    headers: dict[str, str | list[str]] | None = None
    body: dict[str, Any] | None = None
    merge: bool | None = None


class Item(_Object):
    """A STAC item."""

    id: str | int = ""
    collection: str | None = None
    geometry: dict[str, Any] | None = None
    bbox: list[float] | None = None
    properties: dict[str, Any] = {}
    assets: dict[str, msgspec.Raw] = {}
    links: list[Link] | None = None

    def decode_asset(self, key: str) -> Asset:
        """Decode the asset `key`."""
        return _decode_asset(self.assets[key])

    def decode_grid(self, key: str) -> Grid:
        """Decode the grid of the asset `key`, with the item's properties as defaults."""
        grid = msgspec.json.decode(self.assets[key], type=Grid)
        grid.shape = grid.shape or self.properties.get("proj:shape")
        grid.transform = grid.transform or self.properties.get("proj:transform")
        return grid

    def get_links(self, relation: str) -> list[Link]:
        """Return the links of type `relation` that have an href."""
        return [link for link in self.links or () if link.rel == relation and link.href]

    def get_hrefs(self, relation: str) -> list[str]:
        """Return the hrefs of the links of type `relation`."""
        return [link.href or "" for link in self.get_links(relation)]

    def get_epsg(self, asset: Asset | None) -> int | None:
        """Return the declared EPSG code of `asset`, or else of the item."""
        values = [asset.proj_code, asset.proj_epsg, asset.proj_wkt2] if asset else []
        for value in (*values, *map(self.properties.get, ("proj:code", "proj:epsg", "proj:wkt2"))):
            if value and (match := _EPSG_CODE.search(str(value))):
                return int(match[1] or match[2])
        return None


class Document(Item):
    """Any STAC document: a landing page, catalog, collection, item, or page of items or collections."""

    type: str = ""
    conforms_to: list[str] | None = None
    features: list[Item] | None = None
    collections: Any = None
    number_matched: int | None = None
    context: dict[str, Any] | None = None

    @property
    def matched_count(self) -> int | None:
        """The declared number of items on all pages."""
        count = (self.context or {}).get("matched") if self.number_matched is None else self.number_matched
        return count if isinstance(count, int) else None


def get_text(properties: dict[str, Any], *names: str) -> str:
    """Return the first of the properties `names` that is set, as text, or ""."""
    for name in names:
        if (value := properties.get(name)) is not None:
            return str(value)
    return ""
