"""Reading an item again at fetch time, because the archive signs its hrefs."""

from collections.abc import Callable
from typing import Any
from urllib.parse import parse_qs, quote, urlencode, urljoin, urlsplit

from nearcube.sources.errors import ArchiveResponseError
from nearcube.sources.footprints import get_time_text, parse_time
from nearcube.sources.responses import describe_url
from nearcube.sources.slices import Slice
from nearcube.sources.stac import Document, Item

# Reads the document at a URL: with POST and the given JSON body, or with GET if that is None.
DocumentReader = Callable[[str, dict[str, Any] | None], Document]

_MAX_PAGE_COUNT = 100


def create_lookup_url(page_url: str, collection: str, item: Item) -> str:
    """Return a URL that gives `item`, which has no self link and was found at `page_url`."""
    endpoint = page_url.partition("?")[0]
    if endpoint.endswith("json"):
        return page_url
    if endpoint.endswith("/items"):
        return f"{endpoint}/{quote(str(item.id), safe='')}"
    # The time range shortens the result of a server that ignores `ids`.
    time = parse_time(get_time_text(item))
    interval = Slice((-180, -90, 180, 90), int(time) - 1, int(time) + 2).format_interval()
    parameters = {"collections": collection, "ids": item.id, "datetime": interval}
    return f"{endpoint}?{urlencode(parameters)}"


def read_item_page(read_document: DocumentReader, lookup_url: str, item_id: str) -> list[Item]:
    """Return the items of the page that has `item_id`. A server that ignores `ids` needs several pages."""
    url, parameters = lookup_url, parse_qs(urlsplit(lookup_url).query)
    body = {name: values[0] if name == "datetime" else values for name, values in parameters.items()}
    try:
        document = read_document(url, None)
    except ArchiveResponseError as error:
        if error.status not in (404, 405, 501) or "ids" not in body:
            raise
        url = url.partition("?")[0]
        document = read_document(url, body)
    for _ in range(_MAX_PAGE_COUNT):
        items = document.features or [document]
        if any(str(item.id) == item_id for item in items):
            return items
        if not (links := document.get_links("next")):
            break
        url = urljoin(url, links[0].href)
        document = read_document(url, body | links[0].body if links[0].body else None)
    raise ArchiveResponseError(f"{describe_url(lookup_url)} no longer lists the item {item_id!r}")
