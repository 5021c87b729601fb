"""Complete searches of a STAC API, whatever its paging faults."""

from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import urlencode

from nearcube.sources.errors import ArchiveResponseError, ArchiveUnavailableError
from nearcube.sources.footprints import parse_time
from nearcube.sources.hrefs import append_query
from nearcube.sources.paging import ItemSink, QueryResult, read_pages
from nearcube.sources.session import ArchiveRequest, ArchiveSession
from nearcube.sources.slices import Slice

# A server must clamp `limit`, but some refuse a value above their maximum.
_PAGE_SIZES = (200, 100, 10)
_UNSUPPORTED_STATUSES = (403, 404, 405, 415, 501)
_MAX_QUERY_COUNT = 50_000


class Endpoint(NamedTuple):
    """A URL that may accept searches with `method`."""

    url: str
    method: str


class _Query(NamedTuple):
    slice: Slice
    parent_ids: frozenset[str | int] = frozenset()  # Result of the query that this one narrows.
    is_quadrant: bool = False


class ApiSearch:
    """Searches slices in parallel, and narrows each one whose result may be incomplete."""

    def __init__(self, session: ArchiveSession, endpoints: list[Endpoint], sink: ItemSink) -> None:
        self._session = session
        self._sink = sink
        # In order of preference; the variant that last worked is tried first.
        self._variants = [(endpoint, size) for endpoint in endpoints for size in _PAGE_SIZES]
        self._working_variant = self._variants[0]

    def search_slices(self, slices: list[Slice]) -> None:
        """Pass every item of `slices` to the sink, or raise ArchiveUnavailableError."""
        queries = [_Query(query_slice) for query_slice in slices]
        query_count = page_size = 0
        while queries:
            query_count += len(queries)
            if query_count > _MAX_QUERY_COUNT:
                raise self._create_error(f"its paging is unreliable even after {_MAX_QUERY_COUNT:,} queries")
            results = list(self._session.map_parallel(self._read_slice, (query.slice for query in queries)))
            page_size = max(page_size, *(result.max_page_size for result in results))
            queries = [
                narrower_query
                for query, result in zip(queries, results, strict=True)
                if result.may_be_incomplete(page_size)
                for narrower_query in self._narrow_query(query, result)
            ]

    def _narrow_query(self, query: _Query, result: QueryResult) -> list[_Query]:
        """Split in time while that changes the result, and then in space."""
        item_ids = frozenset(result.item_times)
        has_changed = item_ids != query.parent_ids
        if has_changed and (slices := query.slice.split_time(_parse_times(result))):
            return [_Query(part, item_ids) for part in slices]
        if item_ids and (has_changed or not query.is_quadrant) and (slices := query.slice.split_box()):
            return [_Query(part, item_ids, is_quadrant=True) for part in slices]
        if shortfall := result.describe_shortfall():
            raise self._create_error(f"{shortfall}, even for {query.slice.format_interval()}")
        if len(item_ids) < (result.matched_count or 0) and result.max_page_size < result.returned_count:
            raise self._create_error("its pages repeat some items and omit others")
        if result.last_page_size == self._working_variant[1]:
            raise self._create_error(
                "a full page has no next link, and narrower queries return the same page"
            )
        return []

    def _create_error(self, cause: str) -> ArchiveUnavailableError:
        name = self._session.source.name
        return ArchiveUnavailableError(f"the search of source {name!r} is incomplete: {cause}")

    def _read_slice(self, query_slice: Slice) -> QueryResult:
        """Read a slice. After a refusal, which may be an expired cursor, restart it with each variant."""
        errors: list[ArchiveResponseError] = []
        unsupported: set[Endpoint] = set()
        for endpoint, page_size in (self._working_variant, *self._variants):
            if endpoint in unsupported:
                continue
            try:
                request = self._create_request(endpoint, page_size, query_slice)
                result = read_pages(self._session, request, self._sink)
            except ArchiveResponseError as error:
                if error.status in (200, 401):
                    raise
                if error.status in _UNSUPPORTED_STATUSES and errors:
                    unsupported.add(endpoint)
                errors.append(error)
            else:
                self._working_variant = endpoint, page_size
                return result
        raise min(errors, key=lambda error: error.status in _UNSUPPORTED_STATUSES)

    def _create_request(self, endpoint: Endpoint, page_size: int, query_slice: Slice) -> ArchiveRequest:
        collection = self._session.source.collection
        parameters = {"datetime": query_slice.format_interval(), "limit": page_size}
        if endpoint.method == "POST":
            body = {"collections": [collection], "bbox": query_slice.box, **parameters}
            return ArchiveRequest(endpoint.url, "POST", body)
        parameters["bbox"] = ",".join(f"{value:.6f}" for value in query_slice.box)
        if not endpoint.url.endswith("/items"):
            parameters["collections"] = collection
        return ArchiveRequest(append_query(endpoint.url, urlencode(parameters, safe=",:/")))


def _parse_times(result: QueryResult) -> Iterator[float]:
    for text in result.item_times.values():
        with suppress(ValueError):
            yield parse_time(text)
