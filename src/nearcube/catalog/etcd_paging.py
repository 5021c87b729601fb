"""Reading a large key range from etcd without stalling the member.

Whatever a request's limit, etcd walks its index over the whole range, and applies no write meanwhile.
The prefixes that can hold millions of keys are followed by uniformly distributed digests, so their ranges are
split at digest boundaries, each request covering about one page.
"""

from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

from aetcd import rpc

from nearcube.catalog import keys

PageReader = Callable[[Any], Awaitable[Any]]  # From a serializable RangeRequest to its RangeResponse.

_SPLIT_POINTS = [
    [f"{prefix}{index:02x}".encode() for index in range(1, 256)]
    for prefix in sorted((keys.OBJECTS, keys.PINS))
]
_KEYS_PER_RANGE = 10_000
_MAX_GROWTH = 16
_FIRST_PAGE_ENTRIES = 512
_PAGE_BYTES = 16 << 20


class _RangeReader:
    """Reads ranges in pages, adapting the limit of a page to the size of the values."""

    def __init__(self, read_page: PageReader) -> None:
        self._read_page = read_page
        self._limit = _FIRST_PAGE_ENTRIES

    async def read_range(self, start: bytes, end: bytes) -> AsyncIterator[Any]:
        while True:
            request = rpc.RangeRequest(key=start, range_end=end, limit=self._limit, serializable=True)
            response = await self._read_page(request)
            if response.kvs:
                yield response.kvs
            if not response.more:
                return
            start = response.kvs[-1].key + b"\0"
            self._limit = min(self._limit * _PAGE_BYTES // response.ByteSize(), _MAX_GROWTH * self._limit)


async def read_pages(read_page: PageReader, namespace: bytes, start: bytes, end: bytes) -> AsyncIterator[Any]:
    """Yield, in order, lists of each `KeyValue` with `namespace + start <= key < namespace + end`."""
    reader = _RangeReader(read_page)
    for points in _SPLIT_POINTS:
        remaining_points = [point for point in points if start < point < end]
        stride = 1
        while remaining_points:
            stop, remaining_points = remaining_points[:stride][-1], remaining_points[stride:]
            key_count = 0
            async for page in reader.read_range(namespace + start, namespace + stop):
                key_count += len(page)
                yield page
            start = stop
            stride = max(1, min(stride * _KEYS_PER_RANGE // (key_count + 1), _MAX_GROWTH * stride))
    async for page in reader.read_range(namespace + start, namespace + end):
        yield page
