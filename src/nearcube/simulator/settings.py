"""Settings and records of the simulated archive."""

import datetime
from typing import Annotated, Literal

from msgspec import Meta

from nearcube.errors import InvalidRequestError
from nearcube.simulator.bands import BANDS, COARSEST_FACTOR
from nearcube.spec.encoding import Record

COLLECTION = "sentinel-2-l2a"
MAX_EXTENT_DEGREES = 20

Fraction = Annotated[float, Meta(ge=0, le=1)]
Seconds = Annotated[float, Meta(ge=0)]


class Imagery(Record, frozen=True, forbid_unknown_fields=True):
    """Everything that determines the archive's scenes and bytes. The defaults are a small test archive."""

    seed: int = 0
    bbox: tuple[float, float, float, float] = (11.96, 48.0, 12.04, 48.02)  # Crosses UTM zones 32 and 33.
    start: datetime.date = datetime.date(2024, 4, 1)
    end: datetime.date = datetime.date(2024, 6, 30)  # Included.
    revisit_days: float = 5.0
    bands: tuple[str, ...] = tuple(BANDS)
    resolution: float = 10.0  # Metres per pixel of the finest bands; the sizes below are in those pixels.
    tile_size: int = 384  # Sentinel-2: 10980.
    tile_overlap: int = 36  # Sentinel-2: about 984.
    block_size: int = 128  # Sentinel-2: 1024. The 20 m bands use half of it and the 60 m bands a quarter.
    overviews: bool = True
    cloud_cover: Fraction = 0.4  # Mean over passes, which are clear, broken or overcast.
    swath_edge_fraction: Fraction = 0.25  # Of passes.
    old_baseline_fraction: Fraction = 0.25  # The earliest passes have baseline 03.01 and no offset.
    reprocessed_fraction: Fraction = 0.05  # Of acquisitions; both processings are listed.
    checksums: bool = True  # A search must generate every file that it lists, once.
    etags: Literal["sha256", "opaque", "none"] = "sha256"
    # Gives each tile its own brightness and cloud threshold, which exposes a wrong mosaic order. Off because
    # tools with another mosaic order then give other pixels; turn it on in mosaic tests.
    # See journal/simulator.md.
    tile_variation: bool = False
    # Assembles band files from a pool of compressed blocks, which needs no disk and almost no CPU. Off
    # because the bands then show neither the labelled fields nor the clouds of SCL; turn it on, with
    # `checksums` off, for full-size tiles. See journal/simulator.md.
    pooled: bool = False

    def __post_init__(self) -> None:
        west, south, east, north = self.bbox
        requirements = {
            "bbox must be west, south, east, north in degrees, within UTM's latitudes": (
                -180 <= west < east <= 180 and -80 <= south < north <= 84
            ),
            f"bbox must span at most {MAX_EXTENT_DEGREES} degrees": (
                max(east - west, north - south) <= MAX_EXTENT_DEGREES
            ),
            "end must not precede start": self.start <= self.end,
            "revisit_days must be at least 1": self.revisit_days >= 1,
            "resolution must be positive": self.resolution > 0,
            f"bands must be among {', '.join(BANDS)}": set(self.bands) <= set(BANDS),
            f"tile_size and tile_overlap must be multiples of {COARSEST_FACTOR}": (
                self.tile_size % COARSEST_FACTOR == self.tile_overlap % COARSEST_FACTOR == 0
            ),
            "tile_overlap must be between 0 and tile_size": 0 <= self.tile_overlap < self.tile_size,
            "block_size must be a positive multiple of 64": self.block_size > 0 and self.block_size % 64 == 0,
        }
        for message, is_met in requirements.items():
            if not is_met:
                raise InvalidRequestError(message)


class Conditions(Record, frozen=True, forbid_unknown_fields=True):
    """Behaviour that can change while the archive runs.

    A granule is named "<item id>/<band>", such as "S2A_32UQU_20240401_0_L2A/B04". The entries of `hidden`,
    `missing` and `corrupted` may be glob patterns.
    """

    latency: Seconds = 0.0  # Before each response.
    bytes_per_second: Annotated[float, Meta(gt=0)] | None = None  # Of each transfer.
    max_connections: int | None = None  # Concurrent transfers; further requests get 429.
    retry_after: int = 1
    outage: bool = False  # Every file request gets 503.
    search_outage: bool = False  # Every STAC request gets 503.
    error_fraction: Fraction = 0.0  # Of file requests, which get 500.
    truncate_fraction: Fraction = 0.0  # Of bodies, whose connection closes halfway.
    stall_fraction: Fraction = 0.0  # Of bodies, which pause halfway for `stall_seconds`.
    stall_seconds: Seconds = 60.0
    max_page_size: Annotated[int, Meta(ge=1)] = 100
    hidden: tuple[str, ...] = ()  # Item ids that the STAC API omits.
    missing: tuple[str, ...] = ()  # Granules that are listed but get 404.
    corrupted: tuple[str, ...] = ()  # Granules served with damaged bytes under their ETag and checksum.
    reprocessed: tuple[str, ...] = ()  # Each item id adds a newer processing of its acquisition.
    replaced: tuple[str, ...] = ()  # Each granule gets new pixels, ETag and checksum under the same URL.


class ArchiveSettings(Record, frozen=True, forbid_unknown_fields=True):
    """Configuration of one archive server."""

    imagery: Imagery = Imagery()
    conditions: Conditions = Conditions()
    host: str = "127.0.0.1"
    port: int = 0  # 0 selects a free port.
    asset_urls: tuple[str, ...] = ()  # Servers with equal `imagery` over which the hrefs are spread.
    process_count: Annotated[int, Meta(ge=1)] = 2  # Of file generators.
    cache_directory: str | None = None  # None uses a temporary directory. One server at a time may use it.
    cache_bytes: int = 2 * 1024**3


class Transfer(Record, frozen=True):
    """One finished request for a file."""

    item_id: str
    band: str
    method: str
    status: int
    start: int  # Offset of the first byte of the body.
    end: int  # Exclusive. The body is complete if `sent_bytes` equals `end - start`.
    sent_bytes: int
    file_size: int
    started_at: float  # Unix seconds.
    finished_at: float

    @property
    def granule(self) -> str:
        """The name that `Conditions` uses."""
        return f"{self.item_id}/{self.band}"
