"""Scenes and granules with pinned versions."""

from typing import Any, TypeVar

import zstandard

from nearcube.spec.encoding import Record, decode, digest_value, encode

Times = TypeVar("Times", bound=Any)

DAY_SECONDS = 86_400
SECONDS_PER_DEGREE = DAY_SECONDS / 360  # Of longitude, in mean solar time.

# An imported file is a byte range of a stored object: "nearcube-object://<object id>/<offset>/<size>".
IMPORT_SCHEME = "nearcube-object"
CROP_SUFFIX = "#nearcube-crop"


class Granule(Record, frozen=True):
    """One band of one version of an asset. The bands of a multi-band asset share `id` and `href`."""

    id: str  # First 32 digits of the digest of the granule version.
    asset: str
    href: str  # Without credentials. Empty if the item lacks the asset.
    size: int | None = None  # Declared.
    checksum: str | None = None  # Declared, as a hexadecimal multihash.
    etag: str | None = None  # Set if the ETag seen at planning is the version.
    band_index: int = 0  # Zero-based.
    scale: float = 1.0  # value = stored * scale + offset
    offset: float = 0.0
    nodata: float | None = None  # None defers to the file's header.


class Crop(Record, frozen=True):
    """Divides an item's cells between two scenes: one with its imported crops, and one without them."""

    uncovered: bytes  # WKB in EPSG:4326: the part of the footprint that a crop lacks.
    is_used: bool  # Whether this is the scene with the crops, for the cells that are outside `uncovered`.


class Scene(Record, frozen=True):
    """One STAC item, reduced to the granules that a recipe reads."""

    key: str  # First 32 digits of the digest of (source, collection, item id); the same for every version.
    item_id: str
    time: float  # Acquisition, in Unix seconds.
    tile: str  # MGRS tile or WRS path and row; empty if unknown.
    epsg: int | None  # Declared. Used for the mosaic order only; pixels are placed by the file's header.
    bands: tuple[Granule, ...]  # In the order of `Recipe.source_bands`.
    mask: Granule | None  # None if the recipe has no mask.
    # Not empty if metadata cannot tell whether `Granule.offset` is already applied to the stored values:
    # the (red, mask) granules whose pixels decide it.
    offset_evidence: tuple[Granule, ...] = ()
    crop: Crop | None = None

    @property
    def pin_name(self) -> str:
        """The scene's key in the `pin` section of a request."""
        return self.item_id + (CROP_SUFFIX if self.crop and self.crop.is_used else "")

    @property
    def granules(self) -> tuple[Granule, ...]:
        """The mask, if any, then the bands."""
        return self.bands if self.mask is None else (self.mask, *self.bands)

    def compute_version(self) -> str:
        """Return the digest of the granule versions and value conversions, without locations."""
        granules = [
            (granule.id, granule.band_index, granule.scale, granule.offset, repr(granule.nodata))
            for granule in self.granules
        ]
        return digest_value((granules, [granule.id for granule in self.offset_evidence]))


def pack_scene(scene: Scene) -> bytes:
    """Compress `scene`. Plans and units carry packed scenes, which the controller forwards undecoded."""
    # The copy releases the worst-case allocation that zstandard leaves attached to its result.
    return bytes(memoryview(zstandard.compress(encode(scene), 1)))


def unpack_scene(data: bytes) -> Scene:
    """Invert `pack_scene`."""
    return decode(zstandard.decompress(data), Scene)


def compute_solar_day(time: Times, longitude: float) -> Times:
    """Return whole days since 1970-01-01 in mean solar time, for Unix `time` (a float or an array)."""
    solar_day: Times = (time + longitude * SECONDS_PER_DEGREE) // DAY_SECONDS
    return solar_day
