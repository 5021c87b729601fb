"""Serves files with ranges and preconditions, under the configured limits and faults."""

import asyncio
import random
import time
from collections import Counter
from dataclasses import dataclass

import numpy as np
from aiohttp import web

from nearcube.errors import NotFoundError
from nearcube.simulator.file_cache import ArchiveFile
from nearcube.simulator.scenes import derive_seed
from nearcube.simulator.settings import Conditions, Transfer
from nearcube.simulator.state import ArchiveState
from nearcube.spec.encoding import digest_value

_CHUNK_SIZE = 1 << 20
_PACING_INTERVAL = 0.01
_CORRUPTION_STRIDE = 251  # A corrupted file has every such byte of its last three quarters inverted.


@dataclass
class _Exchange:
    """The faults and the progress of one request."""

    conditions: Conditions
    is_truncated: bool = False
    is_stalled: bool = False
    is_corrupted: bool = False
    status: int = 500
    start: int = 0
    end: int = 0
    sent_bytes: int = 0
    file_size: int = 0


def _select_range(request: web.Request, size: int, etag: str | None) -> tuple[int, int] | None:
    """Check the request's preconditions and return its byte range, or None for the whole file."""
    accepted_etags = {tag.strip() for tag in request.headers.get("If-Match", "*").split(",")}
    if not accepted_etags & {"*", etag}:
        raise web.HTTPPreconditionFailed()
    if "Range" not in request.headers or request.headers.get("If-Range", etag) != etag:
        return None
    try:
        start, end, _ = request.http_range.indices(size)
    except ValueError:
        return None  # Like S3, ignore malformed and multipart ranges.
    if start >= end:
        raise web.HTTPRequestRangeNotSatisfiable(headers={"Content-Range": f"bytes */{size}"})
    return start, end


def _corrupt_chunk(chunk: memoryview, offset: int, file_size: int) -> memoryview:
    data = np.array(chunk)
    first_offset = max(offset, file_size // 4)
    data[first_offset - offset + -first_offset % _CORRUPTION_STRIDE :: _CORRUPTION_STRIDE] ^= 255
    return data.data


class FileApi:
    """The handlers of /files, and of /direct, which has the same files without faults, limits or a log."""

    def __init__(self, state: ArchiveState) -> None:
        self._state = state
        self._active_requests: dict[int, web.Request] = {}
        self._request_counts: Counter[str] = Counter()

    def add_routes(self, application: web.Application) -> None:
        """Register the handlers."""
        application.router.add_get("/files/{item_id}/{band}.tif", self._serve_file)
        application.router.add_get("/direct/{item_id}/{band}.tif", self._serve_direct_file)

    async def _serve_direct_file(self, request: web.Request) -> web.StreamResponse:
        return await self._send_file(request, _Exchange(Conditions()))

    async def _serve_file(self, request: web.Request) -> web.StreamResponse:
        item_id, band = request.match_info["item_id"], request.match_info["band"]
        exchange, started_at = _Exchange(self._state.conditions), time.time()
        try:
            await self._admit_request(request, f"{item_id}/{band}", exchange)
            return await self._send_file(request, exchange)
        except (web.HTTPException, NotFoundError) as error:
            exchange.status = error.http_status if isinstance(error, NotFoundError) else error.status
            raise
        finally:
            self._active_requests.pop(id(request), None)
            progress = exchange.status, exchange.start, exchange.end, exchange.sent_bytes, exchange.file_size
            self._state.transfers.append(
                Transfer(item_id, band, request.method, *progress, started_at, time.time())
            )

    async def _admit_request(self, request: web.Request, name: str, exchange: _Exchange) -> None:
        """Take a connection slot, wait for the latency, and draw the faults for granule `name`."""
        conditions = exchange.conditions
        is_throttled = conditions.max_connections is not None and conditions.max_connections <= sum(
            active.transport is not None for active in self._active_requests.values()
        )
        if not is_throttled:
            self._active_requests[id(request)] = request
        if conditions.latency:
            await asyncio.sleep(conditions.latency)
        if conditions.outage:
            raise web.HTTPServiceUnavailable()
        if is_throttled:
            raise web.HTTPTooManyRequests(headers={"Retry-After": str(conditions.retry_after)})
        if name in self._state.missing:
            raise web.HTTPNotFound()
        exchange.is_corrupted = name in self._state.corrupted
        if conditions.error_fraction or conditions.truncate_fraction or conditions.stall_fraction:
            # Seeded per granule, so that the faults do not depend on how requests interleave.
            self._request_counts[name] += 1
            generator = random.Random(derive_seed(self._state.imagery.seed, name, self._request_counts[name]))
            if generator.random() < conditions.error_fraction:
                raise web.HTTPInternalServerError()
            exchange.is_truncated = generator.random() < conditions.truncate_fraction
            exchange.is_stalled = generator.random() < conditions.stall_fraction

    async def _send_file(self, request: web.Request, exchange: _Exchange) -> web.StreamResponse:
        granule = self._state.get_granule(request.match_info["item_id"], request.match_info["band"])
        file = await self._state.files.open_file(granule)
        headers = {"Content-Type": "image/tiff", "Accept-Ranges": "bytes"}
        if granule.imagery.etags == "sha256":
            headers["ETag"] = f'"{file.digest}"'
        elif granule.imagery.etags == "opaque":
            headers["ETag"] = f'"{digest_value(file.digest)[:32]}-2"'  # As after an S3 multipart upload.
        byte_range = _select_range(request, file.size, headers.get("ETag"))
        start, end = byte_range or (0, file.size)
        if byte_range:
            headers["Content-Range"] = f"bytes {start}-{end - 1}/{file.size}"
        response = web.StreamResponse(status=206 if byte_range else 200, headers=headers)
        response.content_length = end - start
        exchange.status, exchange.file_size = response.status, file.size
        try:
            await response.prepare(request)
            if request.method == "GET":
                exchange.start, exchange.end = start, end
                await self._send_body(request, response, file, exchange)
        except ConnectionError:
            response.force_close()
        return response

    async def _send_body(
        self, request: web.Request, response: web.StreamResponse, file: ArchiveFile, exchange: _Exchange
    ) -> None:
        rate = exchange.conditions.bytes_per_second
        chunk_size = min(int(rate * _PACING_INTERVAL) + 1, _CHUNK_SIZE) if rate else _CHUNK_SIZE

        async def send_until(end: int) -> None:
            deadline = time.monotonic()
            for chunk in file.iterate_chunks(exchange.start + exchange.sent_bytes, end, chunk_size):
                offset = exchange.start + exchange.sent_bytes
                if rate:
                    deadline += len(chunk) / rate
                    await asyncio.sleep(deadline - time.monotonic())
                if offset + len(chunk) == exchange.end:
                    # The client may send its next request before this handler resumes.
                    self._active_requests.pop(id(request), None)
                await response.write(
                    _corrupt_chunk(chunk, offset, file.size) if exchange.is_corrupted else chunk
                )
                exchange.sent_bytes += len(chunk)

        if exchange.is_truncated or exchange.is_stalled:
            await send_until((exchange.start + exchange.end) // 2)
            if exchange.is_truncated:
                raise ConnectionAbortedError
            resume_time = time.monotonic() + exchange.conditions.stall_seconds
            while request.transport is not None and time.monotonic() < resume_time:
                await asyncio.sleep(_PACING_INTERVAL)
        await send_until(exchange.end)
