"""Any raster collection, described by a `Definition` or only by its items."""

import re

from nearcube.errors import InvalidRequestError
from nearcube.sources.profiles.base import Conversion, Processing, Profile
from nearcube.sources.stac import Asset, Band, Item
from nearcube.spec.source import BandDefinition, Definition

_VARIABLE_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
_RESERVED_NAMES = ("time", "x", "y", "spatial_ref", "clear_count", "zarr.json")


def check_band_name(name: str) -> None:
    """Raise InvalidRequestError unless `name` can name a variable of a cube."""
    if not _VARIABLE_NAME.fullmatch(name) or name in _RESERVED_NAMES:
        raise InvalidRequestError(
            f"bands: {name!r} cannot name a cube variable; use up to 64 letters, digits, '_', '.' and '-', "
            f"and none of {', '.join(_RESERVED_NAMES)}. A source definition can rename an asset"
        )


class GenericProfile(Profile):
    """Without defined bands, a band name is an asset key, "<asset key>.<band number>" or a declared name."""

    def __init__(self, definition: Definition | None) -> None:
        definition = definition or Definition()
        self._bands = definition.bands
        self.band_aliases = {name: band.aliases for name, band in definition.bands.items()}
        self.mask = definition.mask
        self.dtype = definition.dtype

    def resolve_band(self, name: str) -> str:
        if self._bands:
            return super().resolve_band(name)
        check_band_name(name)
        return name

    def select_assets(self, item: Item) -> dict[str, str]:
        return {key: key for key in item.assets}

    def locate_mask(self, item: Item) -> tuple[str, int]:
        assert self.mask is not None
        return _locate_by_number(item, self.mask.asset, self.mask.band)

    def locate_band(self, item: Item, band: str) -> tuple[str, int]:
        if definition := self._bands.get(band):
            return _locate_by_number(item, definition.asset, definition.band)
        if band in item.assets:
            return _locate_by_number(item, band, None)
        if (match := re.fullmatch(r"(.+)\.([1-9]\d*)", band)) and match[1] in item.assets:
            return _locate_by_number(item, match[1], int(match[2]))
        return _locate_by_name(item, band)

    def get_conversion(
        self, item: Item, processing: Processing, band: str, asset: Asset, band_index: int
    ) -> Conversion:
        scale, offset, nodata = asset.get_conversion(band_index, item.properties)
        definition = self._bands.get(band) or BandDefinition(band)
        return Conversion(
            definition.scale or scale or 1.0,
            (offset or 0.0) if definition.offset is None else definition.offset,
            nodata if definition.nodata is None else definition.nodata,
        )


def _locate_by_number(item: Item, key: str, band_number: int | None) -> tuple[str, int]:
    band_count = item.decode_asset(key).band_count if key in item.assets else 0
    if band_count > 1 if band_number is None else 0 < band_count < band_number:
        raise InvalidRequestError(
            f"the asset {key!r} of item {item.id!r} has {band_count} bands; select one as '{key}.1' to "
            f"'{key}.{band_count}', or with `band` in the source's definition"
        )
    return key, (band_number or 1) - 1


def _locate_by_name(item: Item, name: str) -> tuple[str, int]:
    assets = {key: item.decode_asset(key) for key in item.assets}
    matches = [
        (key, index)
        for key, asset in assets.items()
        for index, band in enumerate(asset.bands or asset.eo_bands or ())
        if isinstance(band, Band) and name in (band.name, band.common_name, band.eo_common_name)
    ]
    if len(matches) > 1:
        choices = ", ".join(f"'{key}.{index + 1}'" for key, index in matches)
        raise InvalidRequestError(f"bands: {name!r} is ambiguous in item {item.id!r}; use one of {choices}")
    return matches[0] if matches else (name, 0)
