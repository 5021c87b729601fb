"""Synchronous HTTP client for the cluster's endpoints. It imports neither asyncio nor aiohttp."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import IO, TypeVar

import msgspec
import urllib3

from nearcube.errors import UnavailableError
from nearcube.service.http_errors import create_response_error

T = TypeVar("T")

CONNECT_TIMEOUT = 5.0
READ_TIMEOUT = 60.0
CONTROLLERS_HEADER = "Nearcube-Controllers"  # Of a controller's response: space-separated URLs.


@contextmanager
def translate_transport_errors(url: str) -> Iterator[None]:
    """Raise `UnavailableError` for urllib3 errors. Wrap the reads of a streamed response in it."""
    try:
        yield
    except urllib3.exceptions.HTTPError as error:
        raise UnavailableError(f"Request to {url} failed: {error}") from error


class HttpClient:
    """A thread-safe connection pool that sends `token`. It neither retries nor follows redirects."""

    def __init__(self, token: str, ca_file: str | None = None) -> None:
        self._headers = {"Authorization": f"Bearer {token}"}
        self._pool = urllib3.PoolManager(
            num_pools=256, maxsize=16, ca_certs=ca_file, retries=False, blocksize=1 << 20
        )

    def request(
        self,
        method: str,
        url: str,
        *,
        body: bytes | IO[bytes] | Iterable[bytes] | None = None,
        headers: Mapping[str, str] | None = None,
        timeout: float = READ_TIMEOUT,
        stream: bool = False,
    ) -> urllib3.BaseHTTPResponse:
        """Send a request and return its 2xx response, or raise the `NearcubeError` of its status.

        `timeout` limits each wait for data. With `stream`, the caller reads and closes the response.
        """
        with translate_transport_errors(url):
            response = self._pool.request(
                method,
                url,
                body=body,
                headers={**self._headers, **(headers or {})},
                timeout=urllib3.Timeout(connect=min(CONNECT_TIMEOUT, timeout), read=timeout),
                preload_content=not stream,
                redirect=False,
            )
            if response.status >= 300:
                raise create_response_error(response.status, response.data)
        return response

    def request_json(
        self,
        method: str,
        url: str,
        reply_type: type[T],
        *,
        body: object = None,
        headers: Mapping[str, str] | None = None,
        timeout: float = READ_TIMEOUT,
    ) -> T:
        """Send `body`, unless it is None, as JSON, and decode the JSON reply as `reply_type`."""
        response = self.request(
            method,
            url,
            body=None if body is None else msgspec.json.encode(body),
            headers={"Content-Type": "application/json", **(headers or {})},
            timeout=timeout,
        )
        return msgspec.json.decode(response.data, type=reply_type)

    def close(self) -> None:
        """Close the pooled connections."""
        self._pool.clear()
