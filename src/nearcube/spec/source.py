"""A registered source of imagery. Secrets appear only as references: "env:NAME" or "file:/path"."""

from typing import Literal

from nearcube.spec.encoding import Record

ProfileName = Literal["sentinel-2-l2a", "landsat-c2-l2", "generic"]
BoaOffset = Literal["auto", "present", "absent"]


class _Settings(Record, frozen=True, forbid_unknown_fields=True):
    """Typed by an administrator, so a misspelt key is an error."""


class BandDefinition(_Settings, frozen=True):
    """A band of a generic source. A field that is None is read from the item."""

    asset: str
    band: int | None = None  # One-based, as in GDAL. Required for a multi-band asset.
    scale: float | None = None
    offset: float | None = None
    nodata: float | None = None
    aliases: tuple[str, ...] = ()


class MaskDefinition(_Settings, frozen=True):
    """A mask asset and its default `MaskRule`. Bits are given by number, from 0."""

    asset: str
    band: int | None = None
    keep: tuple[int, ...] | None = None
    reject_bits: tuple[int, ...] = ()
    nodata_values: tuple[int, ...] = ()
    nodata_bits: tuple[int, ...] = ()


class Definition(_Settings, frozen=True):
    """The bands and the mask of a generic source."""

    bands: dict[str, BandDefinition] = {}  # If empty, a request's band names are asset keys.
    mask: MaskDefinition | None = None
    dtype: Literal["int16", "float32"] = "float32"


class BearerAuth(_Settings, frozen=True, tag="bearer"):
    """A fixed token in the Authorization header."""

    token: str  # Secret reference.


class OAuth(_Settings, frozen=True, tag="oauth"):
    """OAuth 2.0 access tokens, from the password grant if `username` is set, else client credentials."""

    token_url: str
    client_id: str
    client_secret: str | None = None  # Secret reference.
    username: str | None = None
    password: str | None = None  # Secret reference.


class SasAuth(_Settings, frozen=True, tag="sas"):
    """Planetary Computer shared access signatures, from `<token_url>/<account>/<container>`."""

    token_url: str
    subscription_key: str | None = None  # Secret reference.


class S3Settings(_Settings, frozen=True):
    """How s3:// hrefs are read."""

    endpoint: str | None = None  # None is AWS.
    region: str = "us-east-1"
    signed_buckets: tuple[str, ...] = ()  # Requests to any other bucket are anonymous.
    access_key: str | None = None  # Secret reference. None uses botocore's credential chain.
    secret_key: str | None = None  # Secret reference.
    requester_pays: bool = False


class Source(_Settings, frozen=True):
    """A STAC API or static catalog, or, without `url`, a source fed only by `store import`."""

    name: str
    url: str | None = None
    collection: str = ""
    profile: ProfileName = "generic"
    max_connections: int = 4
    outage_timeout: float = 900.0  # Seconds.
    # Keeps every pixel of a granule, so later requests nearby fetch nothing. Off because a cold build then
    # fetches about three times the bytes; turn it on for a mirror. See journal/fill.md.
    whole_granules: bool = False
    # Fetches ranges of a granule whose ETag does not prove its declared checksum, for about a third of the
    # bytes. Off because the checksum then goes unverified; turn it on for an archive that never replaces
    # files in place. See journal/fill.md.
    unverified_ranges: bool = False
    # Whether stored Sentinel-2 values include the offset of 1000. "auto" decides for each item.
    boa_offset: BoaOffset = "auto"
    auth: BearerAuth | OAuth | SasAuth | None = None
    credential_origins: tuple[str, ...] = ()  # Receive the credentials of `auth`, like the origin of `url`.
    s3: S3Settings = S3Settings()
    definition: Definition | None = None
    # Makes no second copy of tiles, which halves the network traffic and disk writes of a fill. Off because
    # builds then wait for the slowest node, and a lost node's tiles are fetched again; turn it on if traffic
    # between nodes is metered. See journal/tile-replication.md.
    single_copy: bool = False
