"""The endpoints that read objects. An extent is verified before its first byte is sent."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress

from aiohttp import web

from nearcube.errors import InvalidRequestError, NotFoundError
from nearcube.service.peers import MESSAGE_CONTENT_TYPE
from nearcube.service.server import read_json
from nearcube.storage import protocol
from nearcube.storage.integrity import IntegrityChecker
from nearcube.storage.marker import CorruptObjectError
from nearcube.storage.object_file import FOOTER_BYTES
from nearcube.storage.sending import send_parts
from nearcube.storage.store import Copy, ObjectStore, is_copy_damaged
from nearcube.storage.threads import READ_THREADS


class ObjectReads:
    """Serves markers, logical files and whole objects."""

    def __init__(self, store: ObjectStore, checker: IntegrityChecker) -> None:
        self._store = store
        self._checker = checker

    async def get_marker(self, request: web.Request) -> web.Response:
        """Reply with the encoded marker."""
        copy = _get_copy(request)
        with self._report_damage(copy), await READ_THREADS.run(self._store.open_copy, copy) as reader:
            return web.Response(body=reader.marker_data, content_type=MESSAGE_CONTENT_TYPE)

    async def get_file(self, request: web.Request) -> web.StreamResponse:
        """Reply with a logical file, or with the single range that the request names."""
        copy, name = _get_copy(request), request.match_info["name"]
        with self._report_damage(copy), await READ_THREADS.run(self._store.open_copy, copy) as reader:
            size = reader.get_file_size(name)
            response = web.StreamResponse(headers={"Accept-Ranges": "bytes"})
            try:
                start, end, _ = request.http_range.indices(size)
            except ValueError as error:
                raise InvalidRequestError(f"invalid Range header: {error}") from error
            if "Range" in request.headers:
                if start >= end:
                    raise web.HTTPRequestRangeNotSatisfiable(text=f"the file {name!r} has {size} bytes")
                response.set_status(206)
                response.headers["Content-Range"] = f"bytes {start}-{end - 1}/{size}"
            response.content_length = end - start
            return await send_parts(request, response, reader.iterate_file(name, start, end))

    async def stream_objects(self, request: web.Request) -> web.StreamResponse:
        """Reply with the objects in the body, in the layout that `protocol.MARKER_SIZE` describes."""
        items = await read_json(request, list[protocol.StreamItem])
        if len(items) > protocol.MAX_STREAM_OBJECTS:
            raise InvalidRequestError(
                f"{len(items)} objects exceed the limit of {protocol.MAX_STREAM_OBJECTS}"
            )
        sizes = await READ_THREADS.map(self._measure_item, items)
        for item, size in zip(items, sizes, strict=True):
            if not size:
                self._checker.report_suspect(Copy(item.id, item.attempt))
        response = web.StreamResponse()
        response.content_length = len(items) * protocol.MARKER_SIZE.size + sum(sizes)
        return await send_parts(request, response, _stop_at_damage(self._iterate_objects(items, sizes)))

    def _measure_item(self, item: protocol.StreamItem) -> int:
        return max((self._store.get_size(Copy(item.id, item.attempt)) or 0) - FOOTER_BYTES - item.offset, 0)

    def _iterate_objects(self, items: list[protocol.StreamItem], sizes: list[int]) -> Iterator[bytes]:
        for item, size in zip(items, sizes, strict=True):
            if not size:
                yield protocol.MARKER_SIZE.pack(0)
                continue
            copy = Copy(item.id, item.attempt)
            with self._report_damage(copy), self._store.open_copy(copy) as reader:
                extents = [
                    extent for _, extent in reader.marker.list_extents() if extent.offset >= item.offset
                ]
                if len(reader.marker_data) + sum(extent.size for extent in extents) != size:
                    raise CorruptObjectError(
                        reader.path, f"its extents from offset {item.offset} do not fill it"
                    )
                yield protocol.MARKER_SIZE.pack(len(reader.marker_data)) + reader.marker_data
                yield from map(reader.read_extent, extents)
            self._store.release_page_cache(copy, size)

    @contextmanager
    def _report_damage(self, copy: Copy) -> Iterator[None]:
        try:
            yield
        except (OSError, CorruptObjectError) as error:
            if not is_copy_damaged(error):
                raise
            self._checker.report_suspect(copy)
            raise NotFoundError(f"this node has no intact copy of object {copy.id}") from error


def _get_copy(request: web.Request) -> Copy:
    return Copy(request.match_info["id"], request.match_info["attempt"])


def _stop_at_damage(parts: Iterator[bytes]) -> Iterator[bytes]:
    """End exactly at the damage, so that the client attributes the short body to the right object."""
    with suppress(NotFoundError):
        yield from parts
