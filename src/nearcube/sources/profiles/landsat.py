"""Landsat Collection 2 Level-2 surface reflectance."""

import re

from nearcube.errors import InvalidRequestError
from nearcube.sources.profiles.base import Conversion, Processing, Profile
from nearcube.sources.stac import Asset, Item, get_text
from nearcube.spec.source import MaskDefinition

# Band numbers on Landsat 8 and 9, and on Landsat 4, 5 and 7.
_OLI_BANDS = {"coastal": 1, "blue": 2, "green": 3, "red": 4, "nir08": 5, "swir16": 6, "swir22": 7}
_TM_BANDS = {"blue": 1, "green": 2, "red": 3, "nir08": 4, "swir16": 5, "swir22": 7}
_SCALE = 2.75e-5
_OFFSET = -0.2
_PRODUCT_ID = re.compile(r"L[COTE]0(?P<satellite>\d)_L2S[PR]_(?P<tile>\d{6})_\d{8}(_(?P<processed>\d{8}))?")


class LandsatProfile(Profile):
    """Bands go by common name, because their numbers differ between satellites."""

    band_aliases = {band: ("nir",) if band == "nir08" else () for band in _OLI_BANDS}
    # Bit 0 is fill. Bits 1 to 5 are dilated cloud, cirrus, cloud, cloud shadow and snow.
    mask = MaskDefinition("qa_pixel", reject_bits=(1, 2, 3, 4, 5), nodata_bits=(0,))

    def resolve_band(self, name: str) -> str:
        if re.fullmatch(r"(sr_)?b\d+", name.lower()):
            raise InvalidRequestError(
                f"bands: {name!r} is ambiguous, because Landsat band numbers differ between satellites; "
                f"use one of: {', '.join(_OLI_BANDS)}"
            )
        return super().resolve_band(name)

    def locate_band(self, item: Item, band: str) -> tuple[str, int]:
        for key in (band, *self.band_aliases.get(band, ())):
            if key in item.assets:
                return key, 0
        satellite = self.get_platform(item).removeprefix("landsat")
        numbers = _OLI_BANDS if satellite in ("8", "9") else _TM_BANDS if satellite in ("4", "5", "7") else {}
        suffix = f"SR_B{numbers[band]}" if band in numbers else band.upper()
        return next((key for key in (suffix, f"{suffix}.TIF") if key in item.assets), band), 0

    def get_tile(self, item: Item) -> str:
        match = _PRODUCT_ID.match(str(item.id))
        return match["tile"] if match else super().get_tile(item)

    def get_platform(self, item: Item) -> str:
        match = _PRODUCT_ID.match(str(item.id))
        return super().get_platform(item) or (f"landsat{match['satellite']}" if match else "")

    def get_processing(self, item: Item) -> Processing:
        """Read the processing date from a file name, since providers reuse an item id after reprocessing."""
        key = self.locate_band(item, "red")[0]
        for name in (item.decode_asset(key).href if key in item.assets else "", str(item.id)):
            for match in _PRODUCT_ID.finditer(name):
                if match["processed"]:
                    return Processing("", match["processed"], get_text(item.properties, "landsat:correction"))
        return super().get_processing(item)

    def get_conversion(
        self, item: Item, processing: Processing, band: str, asset: Asset, band_index: int
    ) -> Conversion:
        scale, offset, nodata = asset.get_reflectance_conversion(band_index, item.properties)
        default_offset = _OFFSET if scale in (None, _SCALE) else 0.0
        return Conversion(scale or _SCALE, default_offset if offset is None else offset, nodata or 0.0)
