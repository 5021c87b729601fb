"""The interface of a profile, and the metadata that every profile reads in the same way."""

import re
from abc import ABC, abstractmethod
from typing import Any, Literal, NamedTuple

from nearcube.errors import InvalidRequestError
from nearcube.sources.stac import Asset, Item, get_text
from nearcube.spec.recipe import INDEX_INPUTS
from nearcube.spec.request_values import suggest_name
from nearcube.spec.source import MaskDefinition

_MGRS_TILE = re.compile(r"(?:^|[_.-])T?(\d{1,2})([C-X][A-Z]{2})(?:$|[_.-])")


class Conversion(NamedTuple):
    """value = stored * scale + offset. If `is_doubtful`, the offset may already be applied."""

    scale: float
    offset: float
    nodata: float | None
    is_doubtful: bool = False


class Processing(NamedTuple):
    """The provider's identifiers of a processing run, most significant first; "" where there is none."""

    version: str
    time: str
    sequence: str


class Profile(ABC):
    """Maps band names to assets and stored values to physical ones."""

    band_aliases: dict[str, tuple[str, ...]]  # By canonical name.
    mask: MaskDefinition | None
    dtype: Literal["int16", "float32"] = "int16"

    def find_band(self, name: str) -> str | None:
        """Return the canonical name of the band called `name`, in any letter case."""
        if name in self.band_aliases:
            return name
        for band, aliases in self.band_aliases.items():
            if name.lower() in (alias.lower() for alias in (band, *aliases)):
                return band
        return None

    def resolve_band(self, name: str) -> str:
        """Like `find_band`, but raise InvalidRequestError for an unknown `name`."""
        if band := self.find_band(name):
            return band
        aliases = [alias for aliases in self.band_aliases.values() for alias in aliases]
        hint = suggest_name(name, [*self.band_aliases, *INDEX_INPUTS, *aliases])
        raise InvalidRequestError(f"bands: unknown band {name!r}; {hint}")

    @abstractmethod
    def locate_band(self, item: Item, band: str) -> tuple[str, int]:
        """Return the asset key and band index of `band`, or of the mask's asset. `item` may lack the key."""

    @abstractmethod
    def get_conversion(
        self, item: Item, processing: Processing, band: str, asset: Asset, band_index: int
    ) -> Conversion:
        """Return the conversion of `band`, which is stored in `asset`. `processing` is that of `item`."""

    def locate_mask(self, item: Item) -> tuple[str, int]:
        """Like `locate_band`, for the mask."""
        assert self.mask is not None
        return self.locate_band(item, self.mask.asset)

    def select_assets(self, item: Item) -> dict[str, str]:
        """Map the keys of the assets that a request can read to the keys under which they are imported."""
        names = [*self.band_aliases, *([self.mask.asset] if self.mask else [])]
        return {key: name for name in names if (key := self.locate_band(item, name)[0]) in item.assets}

    def get_tile(self, item: Item) -> str:
        """Return the item's WRS path and row, MGRS tile or other grid code, or ""."""
        properties = item.properties
        if path := get_text(properties, "landsat:wrs_path"):
            return path.zfill(3) + get_text(properties, "landsat:wrs_row").zfill(3)
        code = get_text(properties, "grid:code", "s2:mgrs_tile") or "".join(
            get_text(properties, f"mgrs:{name}") for name in ("utm_zone", "latitude_band", "grid_square")
        )
        match = _MGRS_TILE.search(code or str(item.id))
        return match[1].zfill(2) + match[2] if match else code

    def get_platform(self, item: Item) -> str:
        """Return the name of the satellite in lower case, without punctuation, or ""."""
        return re.sub(r"[\W_]", "", get_text(item.properties, "platform", "eo:platform").lower())

    def get_processing(self, item: Item) -> Processing:
        """Return the identifiers of the run that produced `item`."""
        properties: dict[str, Any] = item.properties
        version_names = ("s2:processing_baseline", "sentinel2:processing_baseline", "processing:version")
        return Processing(
            get_text(properties, *version_names),
            get_text(properties, "s2:generation_time", "sentinel2:generation_time", "processing:datetime"),
            get_text(properties, "s2:sequence"),
        )
