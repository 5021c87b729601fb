"""A file of an archive that is being fetched, and the ways in which a transfer fails."""

from dataclasses import dataclass
from typing import Literal

from nearcube.errors import NearcubeError
from nearcube.sources.transfer_spool import Spool
from nearcube.spec.results import CellFailureError

# "outage": no answer, a stall or a 5xx status. "throttled": 429. "denied": 401 or 403, which archives also
# send for an expired signature and for too many connections. "rejected": another 4xx status.
# "invalid": a truncated body, or one that is not the requested part of a raster file.
FaultKind = Literal["outage", "throttled", "denied", "rejected", "invalid"]


class GranuleError(CellFailureError):
    """A granule cannot be filled. The message never contains a credential."""


class TransferFault(NearcubeError):
    """One attempt failed, and the next should wait at least `retry_after` seconds."""

    def __init__(self, kind: FaultKind, message: str, retry_after: float = 0.0) -> None:
        super().__init__(message)
        self.kind = kind
        self.retry_after = retry_after


@dataclass(slots=True)
class RemoteFile:
    """The file at `href`, whose fetched bytes go into `spool`.

    The first valid response sets `size` and `etag` if they are None, and every response must match them.
    """

    href: str
    spool: Spool
    signatures: tuple[bytes, ...]  # The file starts with one of these.
    size: int | None = None
    etag: str | None = None
    is_verified_later: bool = False  # The caller checks the whole content, so parts need no common ETag.
    is_complete: bool = False  # One transfer delivered every byte.
    fetched_byte_count: int = 0

    @property
    def strong_etag(self) -> str | None:
        """`etag`, if it identifies the bytes."""
        return None if self.etag is None or self.etag.startswith("W/") else self.etag

    @property
    def allows_parts(self) -> bool:
        """Whether bytes of different responses may be combined."""
        return self.is_verified_later or self.strong_etag is not None


@dataclass(slots=True)
class ByteRange:
    """The bytes from `start` to `end` (None is the end of the file), received up to `position`."""

    start: int
    end: int | None
    position: int
    received_at: float = 0.0  # Monotonic time of the latest bytes.
