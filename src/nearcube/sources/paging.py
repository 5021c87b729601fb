"""Reading every page of one query, and noticing when the pages are not the whole result."""

import dataclasses
from collections.abc import Callable
from urllib.parse import urljoin

from nearcube.sources.errors import ArchiveResponseError
from nearcube.sources.responses import describe_url
from nearcube.sources.session import ArchiveRequest, ArchiveSession
from nearcube.sources.stac import Item, Link, get_text
from nearcube.spec.encoding import encode_canonical

# Receives items, from several threads and possibly more than once, with the URL of their document.
ItemSink = Callable[[list[Item], str], None]

# Some servers filter after paging, so an empty page need not be the last; others link to empty pages forever.
_MAX_PAGES_WITHOUT_PROGRESS = 10


@dataclasses.dataclass
class QueryResult:
    """What the pages of a query held."""

    item_times: dict[str | int, str] = dataclasses.field(default_factory=dict)  # By item id.
    returned_count: int = 0  # Includes repeats.
    matched_count: int | None = None
    last_page_size: int = 0
    max_page_size: int = 0
    has_loop: bool = False

    def describe_shortfall(self) -> str | None:
        """Return the proof that items are missing, if there is one."""
        if self.has_loop and len(self.item_times) != self.matched_count:
            return "its next links repeat a page"
        if self.returned_count < (self.matched_count or 0):
            return f"it returned {len(self.item_times)} of {self.matched_count} matching items"
        return None

    def may_be_incomplete(self, page_size: int) -> bool:
        """Return whether items may be missing, given the largest `page_size` seen from the server."""
        item_count = len(self.item_times)
        if item_count == self.matched_count:
            return False
        # An item that recurs on a later page shows an unstable order, which also skips items.
        has_repeats = item_count < self.returned_count
        return bool(self.describe_shortfall()) or has_repeats or self.last_page_size >= max(page_size, 1)


def read_pages(session: ArchiveSession, first_request: ArchiveRequest, sink: ItemSink) -> QueryResult:
    """Send `first_request`, follow its next links, and pass every page to `sink`."""
    result = QueryResult()
    request, sent_requests = first_request, set()
    stalled_count = 0
    while True:
        sent_requests.add(encode_canonical(request))
        page, page_url = session.read_document(request)
        if page.features is None:
            raise ArchiveResponseError(f"{describe_url(page_url)} did not return a STAC ItemCollection")
        sink(page.features, page_url)
        previous_count = len(result.item_times)
        for item in page.features:
            result.item_times[item.id] = get_text(item.properties, "datetime", "start_datetime")
        stalled_count = 0 if len(result.item_times) > previous_count else stalled_count + 1
        result.returned_count += len(page.features)
        result.last_page_size = len(page.features)
        result.max_page_size = max(result.max_page_size, len(page.features))
        if request is first_request:  # Later pages may count only the remaining items.
            result.matched_count = page.matched_count

        links = page.get_links("next")
        if not links or (not page.features and len(result.item_times) == result.matched_count):
            return result
        request = _create_next_request(first_request, links[0], page_url)
        if encode_canonical(request) in sent_requests or stalled_count >= _MAX_PAGES_WITHOUT_PROGRESS:
            result.has_loop = bool(page.features)
            return result


def _create_next_request(first_request: ArchiveRequest, link: Link, page_url: str) -> ArchiveRequest:
    method = (link.method or ("POST" if link.body else "GET")).upper()
    if method not in ("GET", "POST"):
        raise ArchiveResponseError(f"{describe_url(page_url)} has a next link with the method {method!r:.20}")
    headers = {k: v if isinstance(v, str) else ", ".join(v) for k, v in (link.headers or {}).items()}
    body = link.body
    if link.merge or body is None:
        body = {**(first_request.body or {}), **(body or {})}
    url = urljoin(page_url, link.href)
    return ArchiveRequest(url, method, body if method == "POST" else None, headers or None)
