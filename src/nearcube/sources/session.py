"""The HTTP requests of one search: connection limit, credentials, redirects and retries."""

import random
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import cache
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urljoin

import msgspec
import urllib3

from nearcube.sources.access import ArchiveAccess
from nearcube.sources.connections import ArchivePool
from nearcube.sources.errors import ArchiveResponseError, ArchiveUnavailableError, TransientArchiveError
from nearcube.sources.responses import describe_url, open_response, read_document
from nearcube.sources.stac import Document
from nearcube.spec.source import Source

T = TypeVar("T")
R = TypeVar("R")

_MAX_THREAD_COUNT = 16
_MAX_REDIRECT_COUNT = 5
_MAX_BACKOFF = 5.0
# Retried a few times: an unusable body may be truncated, 401 may be an expired token, and some archives
# report their connection limit as 403.
_AMBIGUOUS_STATUSES = (200, 401, 403)
_AMBIGUOUS_RETRY_COUNT = 4


class ArchiveRequest(NamedTuple):
    """An HTTP request without credentials."""

    url: str
    method: str = "GET"
    body: dict[str, Any] | None = None
    headers: dict[str, str] | None = None


class _Throttle:
    """Limits that the concurrent searches of one source share."""

    def __init__(self, connection_count: int) -> None:
        self.connections = threading.Semaphore(connection_count)
        self.resume_time = 0.0


@cache
def _get_throttle(url: str | None, connection_count: int) -> _Throttle:
    return _Throttle(connection_count)


class ArchiveSession:
    """Sends each request until it succeeds or has failed for the source's `outage_timeout`."""

    def __init__(self, source: Source, cancel: threading.Event | None = None) -> None:
        self.source = source
        self.thread_count = min(source.max_connections, _MAX_THREAD_COUNT)
        self._access = ArchiveAccess(source)
        self._pool = ArchivePool(self.thread_count)
        self._executor = ThreadPoolExecutor(self.thread_count, "search")
        self._throttle = _get_throttle(source.url, source.max_connections)
        self._cancel = cancel or threading.Event()
        self._closed = threading.Event()

    def close(self) -> None:
        """Stop every retry and close the idle connections."""
        self._closed.set()
        self._executor.shutdown(wait=False, cancel_futures=True)
        self._pool.clear()

    def map_parallel(self, function: Callable[[T], R], arguments: Iterable[T]) -> Iterator[R]:
        """Yield `function` of each of `arguments` in order, with a bounded number of pending calls."""
        pending: deque[Future[R]] = deque()
        for argument in arguments:
            pending.append(self._executor.submit(function, argument))
            if len(pending) > 16 * self.thread_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()

    def read_document(self, request: ArchiveRequest) -> tuple[Document, str]:
        """Return the STAC document that `request` gives, and its URL after redirects."""
        return self.send_request(request, lambda response, url: (read_document(response, url, Document), url))

    def send_request(self, request: ArchiveRequest, read: Callable[[urllib3.BaseHTTPResponse, str], T]) -> T:
        """Return `read` of the successful response to `request` and of its URL."""
        deadline = None
        backoff, ambiguous_count = 0.1, 0
        while True:
            try:
                return self.send_once(request, read)
            except ArchiveResponseError as error:
                ambiguous_count += 1
                if error.status not in _AMBIGUOUS_STATUSES or ambiguous_count > _AMBIGUOUS_RETRY_COUNT:
                    raise
                if error.status != 200:
                    self._access.invalidate()
            except TransientArchiveError as error:
                now, timeout = time.monotonic(), self.source.outage_timeout
                deadline = deadline or now + timeout
                if now + error.retry_after >= deadline:
                    raise ArchiveUnavailableError(
                        f"the archive of source {self.source.name!r} is unavailable for longer than its "
                        f"outage_timeout of {timeout:g} s: {error}"
                    ) from None
            self._sleep(backoff * random.uniform(0.5, 1.0))
            backoff = min(2 * backoff, _MAX_BACKOFF)

    def send_once(self, request: ArchiveRequest, read: Callable[[urllib3.BaseHTTPResponse, str], T]) -> T:
        """Like `send_request`, without retries."""
        throttle = self._throttle
        with throttle.connections:
            self._sleep(throttle.resume_time - time.monotonic())
            try:
                return self._follow_redirects(request, read)
            except TransientArchiveError as error:
                if error.retry_after < self.source.outage_timeout:
                    throttle.resume_time = max(throttle.resume_time, time.monotonic() + error.retry_after)
                raise

    def _sleep(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while not (self._cancel.is_set() or self._closed.is_set()):
            if (remaining := end - time.monotonic()) <= 0:
                return
            self._closed.wait(min(remaining, 0.2))
        raise ArchiveUnavailableError("the search was cancelled")

    def _follow_redirects(
        self, request: ArchiveRequest, read: Callable[[urllib3.BaseHTTPResponse, str], T]
    ) -> T:
        for _ in range(_MAX_REDIRECT_COUNT + 1):
            headers = {"User-Agent": "nearcube", "Accept-Encoding": "gzip", **(request.headers or {})}
            body = None
            if request.method == "POST":
                headers["Content-Type"] = "application/json"
                body = msgspec.json.encode(request.body or {})
            url, headers = self._access.authorize(request.url, request.method, headers)
            with open_response(self._pool, request.method, url, headers, body) as response:
                if not (location := response.get_redirect_location()):
                    return read(response, request.url)
                response.drain_conn()
                method = "GET" if response.status == 303 else request.method
            request = request._replace(url=urljoin(url, location), method=method)
        raise ArchiveResponseError(f"{describe_url(request.url)} redirects too often", response.status)
