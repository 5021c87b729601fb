"""Recognition of the kind of catalog behind a source's URL, and traversal of static catalogs."""

from collections.abc import Iterable
from typing import NamedTuple
from urllib.parse import quote, urljoin, urlsplit

from nearcube.errors import InvalidRequestError
from nearcube.sources.errors import ArchiveResponseError
from nearcube.sources.paging import ItemSink, read_pages
from nearcube.sources.responses import describe_url
from nearcube.sources.search_api import ApiSearch, Endpoint
from nearcube.sources.session import ArchiveRequest, ArchiveSession
from nearcube.sources.slices import Slice
from nearcube.sources.stac import Document, Item, Link
from nearcube.spec.request_values import suggest_name
from nearcube.spec.source import Source

_MAX_DOCUMENT_COUNT = 500_000


def search_archive(
    session: ArchiveSession, url: str, slice_batches: Iterable[list[Slice]], sink: ItemSink
) -> None:
    """Pass to `sink` at least the items of the source's collection that lie in `slice_batches`.

    Each batch is requested after the items of the previous one have reached `sink`.
    """
    collection = session.source.collection
    is_file = urlsplit(url).path.endswith("json")
    try:
        root, url = session.read_document(ArchiveRequest(url))
    except ArchiveResponseError as error:
        if is_file or error.status not in (400, 404, 405, 501):
            raise
        root = Document()  # A server that has only the search endpoint.

    has_items = False
    other_collections: set[str] = set()

    def add_page(items: list[Item], page_url: str) -> None:
        nonlocal has_items
        other_collections.update({item.collection or collection for item in items} - {collection})
        items = [item for item in items if item.collection in (None, collection)]
        has_items = has_items or bool(items)
        sink(items, page_url)

    if endpoints := _find_endpoints(root, url, collection, is_file):
        search = ApiSearch(session, endpoints, add_page)
        for slices in slice_batches:
            search.search_slices(slices)
    elif root.features is not None:
        if shortfall := read_pages(session, ArchiveRequest(url), add_page).describe_shortfall():
            raise ArchiveResponseError(f"the ItemCollection {describe_url(url)} is incomplete: {shortfall}")
    else:
        _traverse_catalog(session, url, sink)
        return
    if not has_items:
        _check_collection(session.source, _list_collections(session, root, url) or other_collections)


def _find_endpoints(root: Document, url: str, collection: str, is_file: bool) -> list[Endpoint]:
    """Return the endpoints to try in order, or [] for a static catalog."""
    base_url = url.rstrip("/")
    conformance = " ".join(root.conforms_to or ())
    if links := root.get_links("search"):
        accepts_post = any((link.method or "").upper() == "POST" for link in links)
        # A landing page at /v1 that links to "search" usually means /v1/search.
        urls = dict.fromkeys(urljoin(base, link.href) for base in (url, f"{base_url}/") for link in links)
        methods = ("POST", "GET") if accepts_post else ("GET", "POST")
        return [Endpoint(search_url, method) for search_url in urls for method in methods]
    if root.id == collection and (hrefs := root.get_hrefs("items")):
        return [Endpoint(urljoin(url, hrefs[0]), "GET")]
    is_api = "item-search" in conformance or "ogcapi-features" in conformance
    if is_file or (not is_api and (root.get_links("child") or root.get_links("item"))):
        return []
    if root.features is not None or base_url.endswith("/search"):
        return [Endpoint(url, "GET"), Endpoint(url, "POST")]
    return [
        Endpoint(f"{base_url}/search", "GET"),
        Endpoint(f"{base_url}/search", "POST"),
        Endpoint(f"{base_url}/collections/{quote(collection, safe='')}/items", "GET"),
    ]


def _list_collections(session: ArchiveSession, root: Document, url: str) -> set[str]:
    """Return the ids of an API's collections, or the empty set unless one page lists them all."""
    for href in root.get_hrefs("data"):
        try:
            page, _ = session.read_document(ArchiveRequest(urljoin(url, href)))
        except ArchiveResponseError:
            continue
        if isinstance(page.collections, list) and not page.get_links("next"):
            return {str(entry.get("id")) for entry in page.collections if isinstance(entry, dict)}
    return set()


def _check_collection(source: Source, collections: set[str]) -> None:
    if collections and source.collection not in collections:
        raise InvalidRequestError(
            f"the archive of source {source.name!r} has no collection {source.collection!r}; "
            + suggest_name(source.collection, sorted(collections))
        )


class _Reference(NamedTuple):
    url: str
    collection: str | None  # The source's collection if that is an ancestor, else the nearest one.


def _traverse_catalog(session: ArchiveSession, root_url: str, sink: ItemSink) -> None:
    """Read a static catalog breadth first. Declared extents are often stale, so they prune nothing."""
    target = session.source.collection
    collections: set[str] = set()

    def visit_document(reference: _Reference) -> list[_Reference]:
        document, url = session.read_document(ArchiveRequest(reference.url))
        declared = str(document.id) if document.type == "Collection" else document.collection
        collection = target if reference.collection == target else declared or reference.collection
        if collection or document.type == "Feature":
            collections.add(collection or target)
        is_selected = collection in (None, target)
        if document.type == "Feature":
            document.links = [Link("self", url)]  # The declared link is stale in a copied catalog.
            sink([document] if is_selected else [], url)
            return []
        hrefs = document.get_hrefs("child") + (document.get_hrefs("item") if is_selected else [])
        return [_Reference(urljoin(url, href), collection) for href in hrefs]

    level = {_Reference(root_url, None)}
    visited = set(level)
    while level:
        level = {child for children in session.map_parallel(visit_document, level) for child in children}
        level -= visited
        visited |= level
        if len(visited) > _MAX_DOCUMENT_COUNT:
            raise InvalidRequestError(f"a static catalog may have at most {_MAX_DOCUMENT_COUNT:,} documents")
    _check_collection(session.source, collections)
