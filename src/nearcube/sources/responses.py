"""Single HTTP exchanges with an archive or a token service, and the classification of their faults."""

import email.utils
import json
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import TypeVar

import msgspec
import urllib3

from nearcube.sources.connections import ArchivePool
from nearcube.sources.errors import ArchiveResponseError, TransientArchiveError
from nearcube.sources.hrefs import is_http_url, remove_credentials

T = TypeVar("T")

_TIMEOUT = urllib3.Timeout(connect=10.0, read=60.0)


def describe_url(url: str) -> str:
    """Return `url` without credentials and query, for messages."""
    return remove_credentials(url.partition("?")[0])


def parse_retry_after(headers: Mapping[str, str]) -> float:
    """Return the delay in seconds that the Retry-After header asks for, or 0."""
    value = headers.get("Retry-After", "").strip()
    if value.replace(".", "", 1).isdecimal():
        return float(value)
    retry_date = email.utils.parsedate_tz(value)
    if retry_date is None:
        return 0.0
    server_date = email.utils.parsedate_tz(headers.get("Date", ""))
    now = email.utils.mktime_tz(server_date) if server_date else time.time()
    return max(0.0, email.utils.mktime_tz(retry_date) - now)


@contextmanager
def open_response(
    pool: ArchivePool, method: str, url: str, headers: Mapping[str, str], body: bytes | None = None
) -> Iterator[urllib3.BaseHTTPResponse]:
    """Send one request and yield its unread response, whose status is below 400.

    Transport faults, also while the caller reads, and retryable statuses raise TransientArchiveError.
    Other error statuses raise ArchiveResponseError. Redirects are not followed.
    """
    if not is_http_url(url):
        raise ArchiveResponseError(f"the archive links to {describe_url(url)!r}, which is not an HTTP URL")
    try:
        response = pool.get_manager(url).request(
            method, url, body=body, headers=headers, timeout=_TIMEOUT, retries=False, preload_content=False
        )
        try:
            if response.status >= 400:
                message = f"{method} {describe_url(url)} returned HTTP {response.status}"
                response.drain_conn()
                if response.status in (408, 425, 429) or (response.status >= 500 and response.status != 501):
                    raise TransientArchiveError(message, parse_retry_after(response.headers))
                raise ArchiveResponseError(message, response.status)
            yield response
        finally:
            response.close()
            response.release_conn()
    except urllib3.exceptions.HTTPError as error:  # Its text may quote a signed URL.
        raise TransientArchiveError(f"{method} {describe_url(url)} failed: {type(error).__name__}") from None


def decode_document(data: bytes, document_type: type[T]) -> T:
    """Decode JSON `data`, raising ValueError if it is invalid.

    Catalogs written with Python's json module spell a NaN nodata value as a bare word, which msgspec refuses.
    """
    try:
        return msgspec.json.decode(data, type=document_type, strict=False)
    except msgspec.ValidationError:
        raise
    except msgspec.DecodeError:
        standard_json = msgspec.json.encode(json.loads(data, parse_constant=str))
        return msgspec.json.decode(standard_json, type=document_type, strict=False)


def read_document(response: urllib3.BaseHTTPResponse, url: str, document_type: type[T]) -> T:
    """Read and decode the JSON body of the `response` from `url`."""
    try:
        return decode_document(response.read(), document_type)
    except (ValueError, RecursionError) as error:
        raise ArchiveResponseError(f"{describe_url(url)} returned an invalid document: {error}") from None
