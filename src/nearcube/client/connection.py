"""HTTP calls to a cluster's controllers, with retries and failover."""

import os
import time
from collections.abc import Iterator, Mapping
from typing import Any
from urllib.parse import quote

import msgspec
import urllib3

from nearcube.client.configuration import ConfigurationError, find_configuration
from nearcube.client.controller_cache import ControllerCache
from nearcube.errors import InvalidRequestError, NearcubeError, NotFoundError, UnavailableError
from nearcube.service.http import CONTROLLERS_HEADER, HttpClient, translate_transport_errors

CONNECT_RETRY_TIMEOUT = 4.0  # Seconds of retries while no controller has ever accepted a connection.
RETRY_TIMEOUT = 60.0  # Seconds of retries otherwise: enough for a failover or a restart.
READ_TIMEOUT = 20.0  # Seconds without data, after which the next controller is tried.
_MAX_RETRY_DELAY = 1.0
_MIN_BODY_BYTES_PER_SECOND = 1e6  # The controller validates and replicates a body before it replies.
_CONNECT_ERRORS = (
    urllib3.exceptions.ConnectTimeoutError,
    urllib3.exceptions.SSLError,
    urllib3.exceptions.LocationValueError,
)


class ClusterDownError(UnavailableError):
    """No controller has ever accepted a connection from this client."""


def quote_segment(text: str) -> str:
    """Percent-encode `text` as one segment of a URL path."""
    if not text.strip("."):
        raise InvalidRequestError(f"{text!r} is not a valid name")
    return quote(text, safe="")


def decode_reply(data: bytes, reply_type: Any = Any) -> Any:
    """Decode and validate the JSON of a reply."""
    try:
        return msgspec.json.decode(data or b"null", type=reply_type)
    except msgspec.DecodeError as error:
        raise NearcubeError(f"The server's reply is not that of a nearcube controller: {error}") from error


class Connection:
    """A thread-safe connection to whichever controller answers. `find_configuration` takes the arguments."""

    def __init__(
        self, url: str | None = None, token: str | None = None, config: str | os.PathLike[str] | None = None
    ) -> None:
        configuration = find_configuration(url, token, config)
        self._configured_urls = [url.rstrip("/") for url in (configuration.url, *configuration.urls)]
        self._has_connected = False
        self.url = self._configured_urls[0]
        self._controllers = ControllerCache(self.url, configuration.token)
        self.http = HttpClient(configuration.token, configuration.ca_file)

    @property
    def _urls(self) -> list[str]:
        return list(dict.fromkeys((*self._configured_urls, *self._controllers.urls)))

    def call(
        self,
        method: str,
        path: str,
        body: object = None,
        reply_type: Any = Any,
        *,
        content_type: str = "application/json",
        timeout: float = READ_TIMEOUT,
    ) -> Any:
        """Send `body`, as JSON unless it is bytes, and decode the JSON reply as `reply_type`.

        Every attempt carries the same idempotency key. `timeout` limits each wait for data.
        """
        data = body if body is None or isinstance(body, bytes) else msgspec.json.encode(body)
        headers = {
            "Content-Type": content_type,
            "Accept-Encoding": "gzip",
            "Idempotency-Key": os.urandom(16).hex(),
        }
        timeout += len(data or b"") / _MIN_BODY_BYTES_PER_SECOND
        return decode_reply(self._send_request(method, path, data, headers, timeout).data, reply_type)

    def stream_lines(self, path: str, timeout: float) -> Iterator[bytes]:
        """Yield the complete lines of a GET response. `timeout` limits the retries and each wait for data."""
        response = self._send_request("GET", path, None, {}, timeout, stream=True)
        try:
            with translate_transport_errors(self.url):
                yield from (line for line in response if line.endswith(b"\n"))
        finally:
            response.close()

    def _send_request(
        self,
        method: str,
        path: str,
        body: bytes | None,
        headers: Mapping[str, str],
        timeout: float,
        stream: bool = False,
    ) -> urllib3.BaseHTTPResponse:
        start_time = time.monotonic()
        retry_timeout = timeout if stream else RETRY_TIMEOUT
        failure_count = 0
        reply_error = None  # A controller's own explanation, which says more than another's silence.
        while True:
            url = self.url
            try:
                response = self.http.request(
                    method, url + path, body=body, headers=headers, timeout=timeout, stream=stream
                )
            except NotFoundError:
                if method == "DELETE" and failure_count:  # The attempt whose reply was lost deleted it.
                    return urllib3.HTTPResponse(b"null")
                raise
            except UnavailableError as error:
                if "CERTIFICATE_VERIFY_FAILED" in str(error.__cause__):
                    raise ConfigurationError(
                        f"{error}. Set ca_file to the cluster's certificate authority."
                    ) from error
                self._has_connected |= not isinstance(error.__cause__, _CONNECT_ERRORS)
                reply_error = reply_error if error.__cause__ else error
                urls = self._urls
                self.url = urls[(urls.index(url) + 1) % len(urls) if url in urls else 0]
                failure_count += 1
                if failure_count % len(urls) == 0:
                    self._wait_for_retry(reply_error or error, time.monotonic() - start_time, retry_timeout)
            else:
                self._has_connected = True
                self._controllers.update_urls(response.headers.get(CONTROLLERS_HEADER, "").split())
                return response

    def _wait_for_retry(self, error: UnavailableError, elapsed_seconds: float, retry_timeout: float) -> None:
        if not self._has_connected and elapsed_seconds > min(CONNECT_RETRY_TIMEOUT, retry_timeout):
            raise ClusterDownError(
                f"Cannot connect to the cluster at {', '.join(self._urls)}. Check that it is running "
                f"(`nearcube cluster up`) and that the URL is right. {error.__cause__}"
            ) from error
        if elapsed_seconds > retry_timeout:
            raise UnavailableError(
                f"The cluster was unavailable for {elapsed_seconds:.0f} s: {error}"
            ) from error
        time.sleep(min(0.05 + elapsed_seconds / 4, _MAX_RETRY_DELAY))
