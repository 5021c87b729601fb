"""Sentinel-2 Level-2A, as published by Earth Search, Planetary Computer and Copernicus Data Space."""

import re
from functools import lru_cache

from nearcube.sources.profiles.base import Conversion, Processing, Profile
from nearcube.sources.stac import Asset, Item, get_text
from nearcube.spec.source import MaskDefinition

# Common name and native resolution in metres.
_BANDS = {
    "B01": ("coastal", 60),
    "B02": ("blue", 10),
    "B03": ("green", 10),
    "B04": ("red", 10),
    "B05": ("rededge1", 20),
    "B06": ("rededge2", 20),
    "B07": ("rededge3", 20),
    "B08": ("nir", 10),
    "B8A": ("nir08", 20),
    "B09": ("nir09", 60),
    "B11": ("swir16", 20),
    "B12": ("swir22", 20),
}
_ASSET_KEYS = {
    band: (band, common_name, f"{band}_{resolution}m", band.lower(), band.replace("B0", "B"))
    for band, (common_name, resolution) in {**_BANDS, "SCL": ("scl", 20)}.items()
}
_SCALE = 1e-4
_OFFSET = -0.1
_FIRST_BASELINE_WITH_OFFSET = 4.0
_PRODUCT_NAME = re.compile(r"MSIL2A_\d{8}T\d{6}_N(?!9999)(\d\d)(\d\d)_R\d+_T\w{5}(?:_(\d{8}T\d{6}))?")


@lru_cache(maxsize=256)
def _has_offset(baseline: str) -> bool | None:
    """Return whether products of `baseline` store the offset, or None for an unofficial or absent one."""
    if not re.fullmatch(r"0?\d(\.\d{1,2})?", baseline):
        return None
    return float(baseline) >= _FIRST_BASELINE_WITH_OFFSET


class Sentinel2Profile(Profile):
    """Surface reflectance with the scene classification (SCL) as its mask."""

    band_aliases = {band: (name, band.replace("B0", "B")) for band, (name, _) in _BANDS.items()}
    # Vegetation, bare soil, water and unclassified.
    mask = MaskDefinition("SCL", keep=(4, 5, 6, 7), nodata_values=(0,))

    def __init__(self, boa_offset: str) -> None:
        self._boa_offset = boa_offset

    def locate_band(self, item: Item, band: str) -> tuple[str, int]:
        for key in _ASSET_KEYS[band]:
            if key in item.assets:
                return key, 0
        return band, 0

    def get_platform(self, item: Item) -> str:
        if match := re.match(r"S2([A-Z])_", str(item.id)):
            return f"sentinel2{match[1].lower()}"
        return super().get_platform(item)

    def get_processing(self, item: Item) -> Processing:
        processing = super().get_processing(item)
        if processing.version:
            return processing
        match = _PRODUCT_NAME.search(get_text(item.properties, "s2:product_uri") or str(item.id))
        if match is None:
            return processing
        return Processing(f"{match[1]}.{match[2]}", processing.time or match[3] or "", processing.sequence)

    def get_conversion(
        self, item: Item, processing: Processing, band: str, asset: Asset, band_index: int
    ) -> Conversion:
        scale, declared_offset, nodata = asset.get_reflectance_conversion(band_index, item.properties)
        offset, is_doubtful = self._decide_offset(item, processing.version, asset, declared_offset)
        return Conversion(scale or _SCALE, offset, nodata or 0.0, is_doubtful)

    def _decide_offset(
        self, item: Item, baseline: str, asset: Asset, declared: float | None
    ) -> tuple[float, bool]:
        if declared is not None and abs(declared) >= 1:  # Copied from BOA_ADD_OFFSET, in stored units.
            declared /= 10_000
        # Earth Search shifts only its COGs; JPEG 2000 assets are the original files.
        is_original = asset.type == "image/jp2"
        is_applied = None if is_original else item.properties.get("earthsearch:boa_offset_applied")
        if self._boa_offset == "absent" or is_applied is True:
            return 0.0, False
        has_offset = _has_offset(baseline)
        if self._boa_offset == "present":
            return declared or (0.0 if has_offset is False else _OFFSET), False
        if declared == 0 or (declared is None and has_offset is False):
            return 0.0, False
        is_contradictory = has_offset is False
        is_undeclared = declared is None and has_offset is None
        return declared or _OFFSET, is_applied is False or is_contradictory or is_undeclared
