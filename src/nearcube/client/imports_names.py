"""The item, time and asset of a raster file that comes without STAC, read from its path."""

import datetime
import re
from pathlib import Path
from typing import NamedTuple

from nearcube.errors import InvalidRequestError
from nearcube.sources.profiles import create_profile
from nearcube.spec.source import Source

_SEPARATORS = "_.- "
_TIME = re.compile(r"(?<!\d)((?:19|20)\d\d)([-_.]?)(0[1-9]|1[0-2])\2([0-3]\d)(?:T(\d{6}))?(?!\d)")
_PRODUCT_NAME = re.compile(r"S2[A-Z]_|L[COTE]0\d_")
_SAFE_QUALITY_MASKS = ("MSK_DETFOO_", "MSK_QUALIT_")  # Their names end with a band, too.
_BAND_PATTERNS = {
    "sentinel-2-l2a": [r"(?:B\d\d|B8A|SCL)_[126]0m"],
    "landsat-c2-l2": [r"SR_B\d"],
}


class FileName(NamedTuple):
    """What a file's path says about it."""

    item_id: str
    time: str  # ISO 8601: a UTC time, or a date, which is a solar day.
    asset: str

    @property
    def has_location(self) -> bool:
        """Whether `item_id` holds more than the time, and so can distinguish the scenes of one day."""
        return not _TIME.fullmatch(self.item_id)


class FileNameParser:
    """Parses "<item>_<asset>.tif" and "<item>/<asset>.tif", where <item> contains a date."""

    def __init__(self, source: Source) -> None:
        profile = create_profile(source)
        if source.profile == "generic":
            keys = [band.asset for band in source.definition.bands.values()] if source.definition else []
        else:
            keys = [key for band, aliases in profile.band_aliases.items() for key in (band, *aliases)]
        self._accepts_any_key = not keys
        keys += [profile.mask.asset] if profile.mask else []
        self._keys = {key.lower(): key for key in keys}
        patterns = [
            *_BAND_PATTERNS.get(source.profile, ()),
            *map(re.escape, sorted(keys, key=len, reverse=True)),
        ]
        self._key_pattern = re.compile(
            rf"(?<![^\W_])(?:{'|'.join(patterns) or '(?!)'})(?![^\W_])", re.IGNORECASE
        )

    def parse_path(self, path: Path, root: Path) -> FileName | None:
        """Parse `path`, using directory names from `root` down. Return None if it names no known asset."""
        asset, remainder = self._split_stem(path.stem)
        if asset is None or path.name.startswith(_SAFE_QUALITY_MASKS):
            return None
        directories = [name.removesuffix(".SAFE") for name in (root.name, *path.relative_to(root).parts[:-1])]
        names = [*directories, remainder] if remainder else directories
        dated = [index for index, name in enumerate(names) if _TIME.search(name)]
        if not dated:
            raise InvalidRequestError(
                f"{path}: the acquisition date is unknown; put it in the name of the file or its directory "
                "as YYYYMMDD or YYYY-MM-DD, or import a STAC item"
            )
        products = [names[index] for index in dated if _PRODUCT_NAME.match(names[index])]
        item_id = products[-1] if products else "_".join(names[dated[-1] :])
        return FileName(item_id, _parse_time(item_id, path), asset)

    def _split_stem(self, stem: str) -> tuple[str | None, str]:
        """Return the asset key in `stem` and the rest of it."""
        if matches := list(self._key_pattern.finditer(stem)):
            text, (start, end) = matches[-1][0], matches[-1].span()
            key = self._keys.get(text.lower()) or text.upper().replace("0M", "0m")
            return key, (stem[:start].rstrip(_SEPARATORS) + stem[end:]).strip(_SEPARATORS)
        if not self._accepts_any_key:
            return None, stem
        if not (times := list(_TIME.finditer(stem))):
            return stem, ""
        if suffix := stem[times[-1].end() :].strip(_SEPARATORS):
            key = suffix.rpartition("_")[2]
            return key, stem[: stem.rindex(key)].strip(_SEPARATORS)
        return stem[: times[0].start()].strip(_SEPARATORS) or "data", stem[times[0].start() :]


def _parse_time(item_id: str, path: Path) -> str:
    year, _, month, day, time = _TIME.findall(item_id)[0]
    try:
        parsed = datetime.datetime.fromisoformat(f"{year}{month}{day}T{time or '000000'}")
    except ValueError as error:
        raise InvalidRequestError(f"{path}: the date in {item_id!r} is invalid: {error}") from None
    return f"{parsed.isoformat()}Z" if time else parsed.date().isoformat()
