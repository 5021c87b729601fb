"""One connection slot of an archive, and a single attempt to read a byte range through it.

`http.client` is used directly because a slot must own its socket: the number of open sockets is capped, and a
cancelled transfer is interrupted by shutting its socket down.
"""

import http.client
import re
import socket
import ssl
import time
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import quote, urljoin, urlsplit

from nearcube.sources.access import ArchiveAccess
from nearcube.sources.connections import create_connection
from nearcube.sources.errors import ArchiveUnavailableError, TransientArchiveError
from nearcube.sources.hrefs import get_origin, is_http_url
from nearcube.sources.responses import parse_retry_after
from nearcube.sources.transfer_file import ByteRange, FaultKind, GranuleError, RemoteFile, TransferFault

_BUFFER_BYTES = 256 << 10
_MAX_REDIRECTS = 5
_MAX_ERROR_BODY_BYTES = 64 << 10
_CONTENT_RANGE = re.compile(r"bytes (\d+)-(\d+)/(\d+)")
_FAULT_KINDS: dict[int, FaultKind] = {401: "denied", 403: "denied", 408: "outage", 429: "throttled"}
_TRANSPORT_ERRORS = (OSError, http.client.HTTPException)


class Timing(NamedTuple):
    """Measurements of one successful request."""

    latency: float  # Seconds until the response headers.
    body_seconds: float
    byte_count: int


class ArchiveConnection:
    """Sends one request at a time, and keeps at most one socket open to each host."""

    def __init__(self) -> None:
        self._connections: dict[tuple[str, str | None, int], http.client.HTTPConnection] = {}
        self._buffer = memoryview(bytearray(_BUFFER_BYTES))
        self._socket: socket.socket | None = None
        self._is_aborted = False

    def read_range(
        self, access: ArchiveAccess, file: RemoteFile, byte_range: ByteRange, stall_timeout: float
    ) -> Timing:
        """Request the rest of `byte_range` and advance its position. Blocks.

        Raises `TransferFault` if another attempt may succeed, and `GranuleError` otherwise.
        """
        if not file.allows_parts and byte_range.start == 0:
            byte_range.position = 0
        headers = {"User-Agent": "nearcube"}
        if byte_range.position or byte_range.end is not None:
            last_byte = "" if byte_range.end is None else byte_range.end - 1
            headers["Range"] = f"bytes={byte_range.position}-{last_byte}"
        if file.strong_etag:
            headers["If-Match"] = file.strong_etag
        start_time, previous_byte_count = time.monotonic(), file.fetched_byte_count
        with self._open_response(access, file.href, headers, stall_timeout) as response:
            header_time = time.monotonic()
            try:
                self._receive_body(response, file, byte_range)
            except BaseException:
                self.close()
                raise
        byte_count = file.fetched_byte_count - previous_byte_count
        return Timing(header_time - start_time, time.monotonic() - header_time, byte_count)

    def abort(self) -> None:
        """Interrupt `read_range` from another thread. The connection cannot be used afterwards."""
        self._is_aborted = True
        if self._socket is not None:
            with suppress(OSError):
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def close(self) -> None:
        """Close the sockets. The next request opens new ones."""
        while self._connections:
            self._connections.popitem()[1].close()

    def _open_response(
        self, access: ArchiveAccess, href: str, headers: dict[str, str], timeout: float
    ) -> http.client.HTTPResponse:
        for _ in range(_MAX_REDIRECTS + 1):
            try:
                # Each hop is authorized by itself, so a redirect never forwards a credential.
                url, authorized_headers = access.authorize(href, "GET", headers)
                response = self._send_request(url, authorized_headers, timeout)
                if response.status in (200, 206):
                    return response
                with response:
                    response.read(_MAX_ERROR_BODY_BYTES)
                    if not response.isclosed():
                        self.close()
                if response.status not in (301, 302, 303, 307, 308):
                    raise _create_status_error(response)
                href = urljoin(url, response.headers.get("Location", ""))
            except TransientArchiveError as error:
                raise TransferFault("outage", str(error), error.retry_after) from None
            except ArchiveUnavailableError as error:
                raise GranuleError("archive_unavailable", str(error)) from None
            except (*_TRANSPORT_ERRORS, ValueError) as error:  # Its text may quote a signed URL.
                self.close()
                kind: FaultKind = "rejected" if isinstance(error, ValueError) else "outage"
                raise TransferFault(kind, f"the request failed with {type(error).__name__}") from None
            if not is_http_url(href):
                raise GranuleError("imagery_missing", "the archive redirects to a URL that is not HTTP")
        raise TransferFault("rejected", f"the archive redirects more than {_MAX_REDIRECTS} times")

    def _send_request(self, url: str, headers: dict[str, str], timeout: float) -> http.client.HTTPResponse:
        origin = get_origin(url)
        connection = self._connections.get(origin)
        if connection is None:
            if len(self._connections) > _MAX_REDIRECTS:
                self.close()
            connection = self._connections[origin] = create_connection(url, timeout)
        is_reused = connection.sock is not None
        if not is_reused:
            connection.connect()
        self._socket = connection.sock
        if self._is_aborted:
            raise ConnectionAbortedError
        parts = urlsplit(url)
        target = (parts.path or "/") + (f"?{parts.query}" if parts.query else "")
        try:
            connection.request("GET", quote(target, safe="%/:?@!$&'()*+,;="), headers=headers)
            return connection.getresponse()
        except (ConnectionError, ssl.SSLEOFError):
            if not is_reused or self._is_aborted:
                raise
            connection.close()  # The server had closed the idle socket.
            return self._send_request(url, headers, timeout)

    def _receive_body(
        self, response: http.client.HTTPResponse, file: RemoteFile, byte_range: ByteRange
    ) -> None:
        position, end, size = _parse_extent(response, byte_range.position)
        chunk = self._read_chunk(response)
        if position == 0 and not bytes(chunk[:16]).startswith(file.signatures):
            # Checked first: the size and the ETag of an error page say nothing about the file.
            raise TransferFault("invalid", "the response is not a TIFF or JPEG 2000 file")
        _check_version(file, size, response.headers.get("ETag"))
        if response.status == 200:
            byte_range.start, byte_range.end = 0, None
        if file.size is None:
            file.spool.discard()  # An earlier attempt may have been longer.
        end = file.size if end is None else end
        with file.spool.open_writer(file.size) as write_chunk:
            while chunk:
                if end is not None and position + len(chunk) > end:
                    raise TransferFault("invalid", f"the response continues after byte {end}")
                write_chunk(position, chunk)
                position += len(chunk)
                byte_range.position, byte_range.received_at = position, time.monotonic()
                file.fetched_byte_count += len(chunk)
                chunk = self._read_chunk(response)
        if end is not None and position < end:
            raise TransferFault("invalid", f"the response ended at byte {position}, expected {end}")
        if size is None:
            _check_version(file, position, file.etag)
        assert file.size is not None
        byte_range.end = min(byte_range.end or file.size, file.size)
        if byte_range.start == 0 and position == file.size:
            file.is_complete = True

    def _read_chunk(self, response: http.client.HTTPResponse) -> memoryview:
        try:
            return self._buffer[: response.readinto(self._buffer)]
        except TimeoutError:
            raise TransferFault("outage", "the response stalled") from None
        except _TRANSPORT_ERRORS as error:
            raise TransferFault("invalid", f"the response ended with {type(error).__name__}") from None


def _parse_extent(
    response: http.client.HTTPResponse, expected_start: int
) -> tuple[int, int | None, int | None]:
    """Return the offsets at which the body starts and ends, and the size of the file."""
    if response.status == 200:
        return 0, response.length, response.length
    match = _CONTENT_RANGE.fullmatch(response.headers.get("Content-Range", ""))
    if match is None or not expected_start == int(match[1]) <= int(match[2]) < int(match[3]):
        raise TransferFault("invalid", f"the Content-Range is invalid for offset {expected_start}")
    return int(match[1]), int(match[2]) + 1, int(match[3])


def _check_version(file: RemoteFile, size: int | None, etag: str | None) -> None:
    # The ETag is compared here too, because some servers ignore If-Match.
    if file.strong_etag and etag != file.etag:
        raise GranuleError("source_changed", f"the ETag is {etag}, expected {file.etag}")
    if None not in (size, file.size) and size != file.size:
        raise GranuleError("source_changed", f"the size is {size} bytes, expected {file.size}")
    file.etag = etag
    file.size = file.size if size is None else size


def _create_status_error(response: http.client.HTTPResponse) -> Exception:
    message = f"the archive returned HTTP {response.status}"
    if response.status in (404, 410):
        return GranuleError("imagery_missing", message)
    if response.status == 412:
        return GranuleError("source_changed", f"{message}: the file was replaced")
    kind = _FAULT_KINDS.get(response.status, "outage" if response.status >= 500 else "rejected")
    if response.status == 416:
        kind = "invalid"
    return TransferFault(
        kind, message, parse_retry_after({k.title(): v for k, v in response.headers.items()})
    )
