"""Synchronous access to objects on nodes. Every byte is verified, and reads fail over between replicas."""

import os
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, nullcontext
from typing import NamedTuple, TypeVar
from urllib.parse import quote

import blake3
import msgspec

from nearcube.errors import (
    AuthenticationError,
    InvalidRequestError,
    NearcubeError,
    NotFoundError,
    OutOfSpaceError,
    PermissionDeniedError,
    UnavailableError,
)
from nearcube.service.http import HttpClient, translate_transport_errors
from nearcube.spec.encoding import digest_bytes
from nearcube.spec.results import ObjectLocation
from nearcube.storage import protocol
from nearcube.storage.marker import Marker, NewerFormatError, decode_marker

T = TypeVar("T")

READ_TIMEOUT = 10.0  # Seconds without a byte, after which the next replica is tried.
_SUSPECT_SECONDS = 30.0  # For this long, a node that did not answer is tried last.
_UPLOAD_BYTES_PER_SECOND = 10e6  # Lowest rate at which a node is expected to replicate a blob.
_MARKER_CACHE_SIZE = 64
# Another replica would give the same answer.
_FINAL_ERRORS = (AuthenticationError, PermissionDeniedError, InvalidRequestError, NewerFormatError)


class FilePart(NamedTuple):
    """Verified bytes of the logical file `name`. The parts of one file arrive in order, without gaps."""

    name: str
    offset: int
    data: bytes


class StreamedObject(NamedTuple):
    """An object whose `parts` are valid until the next object is requested from the stream."""

    location: ObjectLocation
    marker: Marker
    marker_data: bytes
    parts: Iterator[FilePart]


class _NodeStream:
    """The response of one node to a bulk read."""

    def __init__(self, http: HttpClient, url: str, items: list[protocol.StreamItem]) -> None:
        self.url = url
        self.is_aligned = True  # False in the middle of an object, and so after an error.
        self._response = http.request(
            "POST",
            url + protocol.STREAM_PATH,
            body=msgspec.json.encode(items),
            timeout=READ_TIMEOUT + len(items) / 1000,
            stream=True,
        )

    def read_marker(self, location: ObjectLocation) -> tuple[Marker, bytes]:
        self.is_aligned = False
        (size,) = protocol.MARKER_SIZE.unpack(self._read_bytes(protocol.MARKER_SIZE.size))
        if size == 0:
            self.is_aligned = True
            raise NotFoundError(f"{self.url} has no copy of object {location.id}")
        data = self._read_bytes(min(size, location.size))
        return decode_marker(data, location.marker_digest, f"{location.id} at {self.url}"), data

    def read_parts(self, marker: Marker, first_index: int) -> Iterator[FilePart]:
        for name, extent in marker.list_extents()[first_index:]:
            data = self._read_bytes(extent.size) if extent.size else b""
            extent.verify_data(data, f"{marker.header.id} at {self.url}")
            yield FilePart(name, extent.start, data)
        self.is_aligned = True

    def close(self) -> None:
        self._response.close()

    def _read_bytes(self, size: int) -> bytes:
        with translate_transport_errors(self.url):
            data = self._response.read(size, decode_content=False)
        if len(data) != size:
            raise UnavailableError(f"the object stream from {self.url} ended early")
        return data


class RemoteObjects:
    """Reads and uploads objects. Thread-safe. A read that every replica fails raises `UnavailableError`."""

    def __init__(self, http: HttpClient) -> None:
        self._http = http
        self._suspect_until: dict[str, float] = {}
        self._markers: dict[str, Marker] = {}

    def read_marker(self, location: ObjectLocation) -> Marker:
        """Return the marker of the object at `location`."""

        def read_from(url: str) -> Marker:
            url += protocol.MARKER_PATH.format(id=location.id, attempt=location.attempt)
            data = self._http.request("GET", url, timeout=READ_TIMEOUT).data
            return decode_marker(data, location.marker_digest, url)

        marker = self._markers.get(location.marker_digest)
        if marker is None:
            marker = self._try_nodes(location.id, location.urls, read_from)
            if len(self._markers) >= _MARKER_CACHE_SIZE:
                self._markers.clear()
            self._markers[location.marker_digest] = marker
        return marker

    def read_file(self, location: ObjectLocation, name: str, start: int = 0, end: int | None = None) -> bytes:
        """Return `file[start:end]` of the logical file `name`; raise `NotFoundError` if there is none."""
        marker = self.read_marker(location)
        start, end = marker.resolve_range(name, start, end)
        extents = marker.select_extents(name, start, end)
        if not extents:
            return b""
        first = extents[0].start
        headers = {"Range": f"bytes={first}-{extents[-1].start + extents[-1].size - 1}"}

        def read_from(url: str) -> bytes:
            url += protocol.FILES_PATH.format(id=location.id, attempt=location.attempt) + quote(name)
            data = self._http.request("GET", url, headers=headers, timeout=READ_TIMEOUT).data
            for extent in extents:
                extent.verify_data(memoryview(data)[extent.start - first :][: extent.size], url)
            return data

        return self._try_nodes(location.id, location.urls, read_from)[start - first : end - first]

    def stream_objects(self, locations: Iterable[ObjectLocation]) -> Iterator[StreamedObject]:
        """Yield the objects at `locations` in any order, with one request for each node.

        A transfer that breaks continues at the next replica. If none remains, the object's `parts` raise
        `UnavailableError`, and the stream stays usable. Objects that no replica starts to send raise it after
        all others are yielded.
        """
        pending = list(locations)
        errors: dict[str, NearcubeError] = {}
        while urls := self._order_urls(next((location.urls for location in pending if location.urls), ())):
            url = urls[0]
            queue: deque[ObjectLocation] = deque()
            remaining: list[ObjectLocation] = []
            for location in pending:
                (queue if self._order_urls(location.urls)[:1] == [url] else remaining).append(location)
            pending = remaining
            items = [protocol.StreamItem(location.id, location.attempt) for location in queue]
            del items[protocol.MAX_STREAM_OBJECTS :]
            try:
                stream = _NodeStream(self._http, url, items)
            except NearcubeError as error:
                self._record_failure(url, error)
                errors.update((location.id, error) for location in queue)
                pending += [_remove_url(location, url) for location in queue]
                continue
            with closing(stream):
                for _ in items:
                    if not stream.is_aligned:
                        break
                    location = _remove_url(queue.popleft(), url)
                    try:
                        marker, marker_data = stream.read_marker(location)
                    except NearcubeError as error:
                        self._record_failure(url, error)
                        errors[location.id] = error
                        pending.append(location)
                        continue
                    parts = self._read_parts(stream, location, marker)
                    yield StreamedObject(
                        _replace_urls(location, [url, *location.urls]), marker, marker_data, parts
                    )
            pending += queue
        if pending:
            cause = errors.get(pending[0].id, "no node holds it")
            raise UnavailableError(f"cannot read {len(pending)} object(s), such as {pending[0].id}: {cause}")

    def put_blob(
        self, node_urls: Sequence[str], data_or_path: bytes | os.PathLike[str], kind: protocol.BlobKind
    ) -> ObjectLocation:
        """Save bytes or a file through the first of `node_urls` that accepts it. Idempotent."""
        if isinstance(data_or_path, bytes):
            object_id, size = digest_bytes(data_or_path), len(data_or_path)
        else:
            object_id = blake3.blake3().update_mmap(data_or_path).hexdigest()
            size = os.path.getsize(data_or_path)

        def upload_to(url: str) -> ObjectLocation:
            with (
                nullcontext(data_or_path)
                if isinstance(data_or_path, bytes)
                else open(data_or_path, "rb") as body
            ):
                response = self._http.request(
                    "PUT",
                    f"{url}{protocol.BLOB_PATH.format(id=object_id)}?kind={kind}",
                    body=body,
                    headers={"Content-Length": str(size)},
                    timeout=3 * READ_TIMEOUT + size / _UPLOAD_BYTES_PER_SECOND,
                )
            return msgspec.json.decode(response.data, type=ObjectLocation)

        return self._try_nodes(object_id, node_urls, upload_to)

    def _read_parts(
        self, stream: _NodeStream, fallback: ObjectLocation, marker: Marker
    ) -> Iterator[FilePart]:
        """Yield the parts of the current object of `stream`; after an error, the rest from `fallback`."""
        part_count = byte_count = 0
        cause = ""
        for url in [stream.url, *self._order_urls(fallback.urls)]:
            source = stream
            try:
                if url != stream.url:
                    item = protocol.StreamItem(fallback.id, fallback.attempt, byte_count)
                    source = _NodeStream(self._http, url, [item])
                    source.read_marker(fallback)
                for part in source.read_parts(marker, part_count):
                    part_count += 1
                    byte_count += len(part.data)
                    yield part
                return
            except NearcubeError as error:
                self._record_failure(url, error)
                cause = str(error)
            finally:
                if source is not stream:
                    source.close()
        raise UnavailableError(f"cannot read object {fallback.id}: {cause}")

    def _try_nodes(self, object_id: str, urls: Sequence[str], request: Callable[[str], T]) -> T:
        errors = []
        for url in self._order_urls(urls):
            try:
                return request(url)
            except NearcubeError as error:
                self._record_failure(url, error)
                errors.append(error)
        if errors and all(isinstance(error, OutOfSpaceError) for error in errors):
            raise errors[0]
        cause = "; ".join(map(str, errors)) or "no node is known"
        raise UnavailableError(f"object {object_id} is unavailable: {cause}")

    def _order_urls(self, urls: Iterable[str]) -> list[str]:
        now = time.monotonic()
        return sorted(urls, key=lambda url: self._suspect_until.get(url, now) > now)

    def _record_failure(self, url: str, error: NearcubeError) -> None:
        if isinstance(error, _FINAL_ERRORS):
            raise error
        if isinstance(error, UnavailableError):
            self._suspect_until[url] = time.monotonic() + _SUSPECT_SECONDS


def _replace_urls(location: ObjectLocation, urls: Iterable[str]) -> ObjectLocation:
    return msgspec.structs.replace(location, urls=tuple(urls))


def _remove_url(location: ObjectLocation, url: str) -> ObjectLocation:
    return _replace_urls(location, (other_url for other_url in location.urls if other_url != url))
