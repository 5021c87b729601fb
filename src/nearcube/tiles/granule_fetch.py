"""Fetches one granule, whole or by range, and establishes that its bytes are the planned version.

Ranges are used only if a strong ETag identifies that version: the ETag is the version, or states the declared
checksum, or was pinned with it, or no checksum is declared. Otherwise the whole file is fetched and hashed.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import xxhash

from nearcube.raster import source_tiff
from nearcube.raster.source_tiff import IncompleteHeaderError, SourceFormatError, TiffLayout
from nearcube.service.failpoints import check_failpoint
from nearcube.sources.multihash import BLAKE3_PREFIX, HASH_FUNCTIONS, find_hash_prefix
from nearcube.sources.transfer import ArchiveClient
from nearcube.sources.transfer_file import GranuleError, RemoteFile
from nearcube.sources.transfer_queue import Ticket
from nearcube.sources.transfer_spool import Spool
from nearcube.spec.scenes import Granule
from nearcube.tiles.ingest_tasks import SpooledFile, TileRequest
from nearcube.tiles.pins import Pin
from nearcube.tiles.ranges import Range, TileSpans, merge_ranges, subtract_ranges

SMALL_FILE_BYTES = 1 << 20  # A file up to this size is one transfer, however fast the archive answers.
_MIN_ETAG_DIGITS = 16  # Of the checksum, for an ETag to state it.
_WHOLE_FILE_ATTEMPTS = 2


class AssetHint(NamedTuple):
    """What the previous file of an asset was like. It only selects the first request for the next one."""

    size: int = 0
    header_size: int = 0
    allows_ranges: bool = True


class GranuleFetch:
    """Every method raises `GranuleError` if the granule cannot be filled."""

    def __init__(
        self,
        granule: Granule,
        pin: Pin | None,
        spool: Spool,
        archive: ArchiveClient,
        hints: dict[str, AssetHint],
        ticket: Ticket,
        is_valid_raster: Callable[[SpooledFile], Awaitable[bool]],
    ) -> None:
        self.pin: Pin | None = None  # Of the fetched bytes.
        self.new_header: bytes | None = None  # To be stored, so that a later fill does not fetch it again.
        self._granule = granule
        self._expected_pin = pin
        self._archive = archive
        self._hints = hints
        self._ticket = ticket
        self._is_valid_raster = is_valid_raster
        declared_checksum = granule.checksum if find_hash_prefix(granule.checksum or "") else None
        self._checksum = declared_checksum or (pin.checksum if pin else None)
        size, etag = (pin.size, pin.etag) if pin else (granule.size, granule.etag)
        self._file = RemoteFile(
            granule.href, spool, source_tiff.RASTER_SIGNATURES, size, etag, bool(self._checksum)
        )
        self._ranges: list[Range] = []
        self._layout: TiffLayout | None = None
        self._header_digest: int | None = None

    @property
    def fetched_byte_count(self) -> int:
        """Bytes received so far."""
        return self._file.fetched_byte_count

    @property
    def spooled_file(self) -> SpooledFile | None:
        """The bytes at hand, or None before the header."""
        spool = self._file.spool
        return (
            SpooledFile(spool.path, spool.data, self._file.size or 0, self._ranges) if self._ranges else None
        )

    @property
    def is_complete(self) -> bool:
        """Whether every byte is at hand."""
        return self._ranges == [(0, self._file.size)]

    def restore_header(self, header: bytes) -> None:
        """Use the `new_header` of an earlier fetch."""
        with self._file.spool.open_writer(self._file.size) as write_chunk:
            write_chunk(0, header)
        self._ranges = [(0, len(header))]
        self._parse_header()
        if not (
            self._expected_pin
            and self._allows_ranges()
            and self._create_pin(None).matches(self._expected_pin)
        ):
            self._discard_bytes()

    def locate_tiles(self, request: TileRequest) -> TileSpans:
        """Return the offsets of the tiles of `request`. The header must be at hand."""
        assert self._layout and self._layout.grid
        return TileSpans(*(self._layout.grid.list_spans(np.array(tiles, np.intp)) for tiles in request))

    async def fetch_bytes(self, ranges: list[Range] | None) -> None:
        """Fetch `ranges`, or, for None, the header. Either may fetch the whole file instead."""
        if not self._granule.href.startswith(("https://", "http://", "s3://")):
            raise GranuleError("imagery_missing", "the item has no HTTP, HTTPS or S3 URL for the asset")
        try:
            await (self._fetch_header() if ranges is None else self._fetch_ranges(ranges))
        except GranuleError as error:
            if self.pin and not self.pin.checksum:
                raise  # Unverified bytes of the old file may already be decoded.
            if (
                error.reason != "source_changed"
                or not (self._checksum and self._file.etag)
                or self.is_complete
            ):
                raise
            # The same bytes may have been uploaded again under another ETag. The checksum decides.
            self._file.etag = None
            self._discard_bytes()
            await self._fetch_whole_file()

    def _is_small(self, size: int) -> bool:
        return size <= SMALL_FILE_BYTES or 2 * size <= self._archive.link.request_cost_bytes

    def _choose_prefix_size(self) -> int:
        """Return a size that covers all of a file that may be small, and otherwise only the header."""
        hint = self._hints.get(self._granule.asset, AssetHint())
        if self._is_small(self._file.size or hint.size):
            return max(SMALL_FILE_BYTES, 2 * hint.size)
        return max(source_tiff.USUAL_HEADER_BYTES, hint.header_size + 1024)

    async def _fetch_header(self) -> None:
        file = self._file
        may_allow_ranges = self._hints.get(self._granule.asset, AssetHint()).allows_ranges or file.strong_etag
        if (
            self._archive.source.whole_granules
            or (file.size and self._is_small(file.size))
            or not may_allow_ranges
        ):
            return await self._fetch_whole_file()
        self._ranges = [(0, await self._archive.fetch_prefix(file, self._choose_prefix_size, self._ticket))]
        while file.allows_parts and not self.is_complete and (prefix_size := self._parse_header()):
            await self._transfer_ranges([(0, prefix_size)])
        check_failpoint("fetch.header_received")
        if self.is_complete or not self._allows_ranges():
            return await self._fetch_whole_file()
        assert self._layout and self._layout.grid
        self._accept_bytes(self._checksum if self._is_checksum_implied() else None)
        first_offset = self._layout.grid.offsets.min(where=self._layout.grid.sizes > 0, initial=1 << 62)
        prefix_size = self._ranges[0][1]
        self.new_header = self._read_prefix(
            prefix_size if prefix_size > first_offset else self._layout.header_size
        )

    async def _fetch_ranges(self, ranges: list[Range]) -> None:
        if any(end > (self._file.size or 0) for _, end in ranges):
            raise GranuleError("source_corrupt", f"the file is truncated to {self._file.size} bytes")
        await self._transfer_ranges(ranges)
        check_failpoint("fetch.ranges_received")
        if self._file.is_complete:  # The server ignored a Range header.
            await self._fetch_whole_file()

    async def _fetch_whole_file(self) -> None:
        hash_prefix = find_hash_prefix(self._checksum or "") or BLAKE3_PREFIX
        for attempt in range(_WHOLE_FILE_ATTEMPTS):
            if attempt or not (self.is_complete or self._file.allows_parts):
                self._discard_bytes()
            if not self._ranges:
                await self._archive.fetch_range(self._file, 0, None, self._ticket)
            await self._transfer_ranges([(0, self._file.size or 0)])
            check_failpoint("fetch.file_received")
            checksum = await self._compute_checksum(hash_prefix)
            if self._checksum in (None, checksum):
                self.new_header = None
                self._parse_header()
                return self._accept_bytes(checksum)
        assert self.spooled_file
        # A damaged file seldom decodes, and a replaced one does.
        raise GranuleError(
            "source_changed" if await self._is_valid_raster(self.spooled_file) else "source_corrupt",
            f"the checksum is {checksum}, expected {self._checksum}",
        )

    async def _transfer_ranges(self, ranges: list[Range]) -> None:
        file = self._file
        ranges = [] if file.is_complete else subtract_ranges(ranges, self._ranges)
        try:
            async with asyncio.TaskGroup() as tasks:
                for start, end in ranges:
                    tasks.create_task(self._archive.fetch_range(file, start, end, self._ticket))
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        assert file.size is not None
        ranges = (
            [(0, file.size)] if file.is_complete else [(start, min(end, file.size)) for start, end in ranges]
        )
        self._ranges = merge_ranges(self._ranges + ranges)

    def _discard_bytes(self) -> None:
        self._file.spool.discard()
        self._ranges, self._layout, self._header_digest, self._file.is_complete = [], None, None, False

    def _read_prefix(self, size: int) -> bytes:
        return self._file.spool.read_prefix(min(size, self._ranges[0][1]))

    async def _compute_checksum(self, hash_prefix: str) -> str:
        compute_digest = partial(self._file.spool.compute_digest, HASH_FUNCTIONS[hash_prefix])
        return hash_prefix + (
            await asyncio.to_thread(compute_digest) if self._file.spool.is_on_disk else compute_digest()
        )

    def _parse_header(self) -> int:
        """Parse the TIFF header, if the file starts with one. Return the prefix size to fetch first, or 0."""
        size = source_tiff.USUAL_HEADER_BYTES
        while (prefix := self._read_prefix(size)).startswith(source_tiff.TIFF_SIGNATURES):
            try:
                directory_end = source_tiff.measure_first_directory(prefix)
                self._header_digest = xxhash.xxh3_64_intdigest(prefix[:directory_end])
                if (self._file.size or 0) > SMALL_FILE_BYTES or not self.is_complete:
                    self._layout = source_tiff.parse_tiff_layout(prefix)
                break
            except IncompleteHeaderError as error:
                if error.required_size > min(source_tiff.MAX_HEADER_BYTES, self._file.size or 0):
                    break
                size = error.required_size + source_tiff.USUAL_HEADER_BYTES
                if error.required_size > self._ranges[0][1]:
                    return size
            except SourceFormatError as error:
                raise GranuleError("source_corrupt", str(error)) from None
        return 0

    def _is_checksum_implied(self) -> bool:
        """Return whether the ETag identifies the content that has the expected checksum."""
        etag, pin = self._file.strong_etag, self._expected_pin
        if not (etag and self._checksum):
            return False
        digits = etag.strip('"').lower()
        digest = self._checksum.removeprefix(find_hash_prefix(self._checksum) or "")
        is_stated = len(digits) >= _MIN_ETAG_DIGITS and (
            digest.startswith(digits) or digits == self._checksum
        )
        return is_stated or (pin is not None and (pin.etag, pin.checksum) == (etag, self._checksum))

    def _allows_ranges(self) -> bool:
        if not (self._layout and self._layout.grid and self._file.strong_etag):
            return False
        if self._archive.source.unverified_ranges or not (self._checksum or self._granule.checksum):
            return True
        # The ETag rules out another version. Only the checksums in deflated tiles rule out damage.
        return self._layout.is_deflated and self._is_checksum_implied()

    def _create_pin(self, checksum: str | None) -> Pin:
        return Pin(self._file.size or 0, self._file.strong_etag, checksum, self._header_digest)

    def _accept_bytes(self, checksum: str | None) -> None:
        pin, expected = self._create_pin(checksum), self._expected_pin
        if expected and not (pin.matches(expected) and pin.header_digest == expected.header_digest):
            raise GranuleError("source_changed", "the file differs from the one that was fetched before")
        self.pin = pin
        header_size = self._layout.header_size if self._layout else 0
        may_allow_ranges = pin.size <= SMALL_FILE_BYTES or self._allows_ranges()
        self._hints[self._granule.asset] = AssetHint(pin.size, header_size, may_allow_ranges)
