"""A search returns every item or fails, on correct, minimal and faulty servers."""

import datetime
import itertools
import json
import random
import threading
import time

import numpy as np
import pytest
import shapely

from nearcube.errors import InvalidRequestError
from nearcube.sources import discovery
from nearcube.sources.errors import ArchiveUnavailableError
from nearcube.sources.responses import parse_retry_after
from nearcube.sources.slices import create_slices
from nearcube.spec.scenes import compute_solar_day
from tests.support.stac_server import WORLD, create_item, create_recipe, list_item_ids, list_scenes

AREA = shapely.box(10, 45, 13, 46)
DATES = {"start": "2024-01-01", "end": "2024-12-31"}
ITEMS = [
    create_item(
        f"{month:02}-{day:02}-{west}", f"2024-{month:02}-{day:02}T10:00:00Z", (west, 45, west + 0.9, 46)
    )
    for month, day, west in itertools.product(range(1, 13), (3, 18), (10, 11, 12))
]
ITEM_IDS = sorted(item["id"] for item in ITEMS)


def search_year(server, **settings):
    server.items = server.items or list(ITEMS)
    return list_item_ids(server.create_source(**settings), AREA, **DATES)


def edit_pages(server, edit_page):
    def intercept(request):
        if request.path == "/search":
            page = server.create_page(request)
            edit_page(page, request)
            return 200, page, {}

    server.intercept = intercept


@pytest.mark.parametrize("methods", [("GET",), ("POST",), ("GET", "POST")])
@pytest.mark.parametrize("is_counting", [True, False])
@pytest.mark.parametrize("is_filtering", [True, False])
def test_paging_returns_every_item(server, methods, is_counting, is_filtering):
    server.methods, server.is_counting, server.is_filtering = methods, is_counting, is_filtering
    server.items = [
        *ITEMS,
        create_item("late", "2025-02-01T10:00:00Z"),
        create_item("far", bounds=(0, 0, 1, 1)),
    ]
    server.items.append(create_item("other") | {"collection": "other"})
    assert search_year(server) == ITEM_IDS


def test_a_correct_server_gets_one_request_for_each_page(server):
    assert search_year(server) == ITEM_IDS
    assert len(server.list_searches()) == 8  # Four slices of 18 items.


@pytest.mark.parametrize("method", ["GET", "POST"])
@pytest.mark.parametrize("landing_reply", [(404, {}, {}), (200, {"type": "Catalog", "links": []}, {})])
def test_server_without_search_links(server, method, landing_reply):
    server.methods = (method,)
    server.intercept = lambda request: landing_reply if request.path == "/" else None
    assert search_year(server) == ITEM_IDS


def test_server_with_only_the_features_endpoint(server):
    server.methods = ()
    server.intercept = lambda request: (
        (200, server.create_page(request), {}) if request.path == "/collections/c/items" else None
    )
    assert search_year(server) == ITEM_IDS


def test_server_that_refuses_a_large_limit(server):
    server.intercept = lambda request: (400, {}, {}) if request.parameters.get("limit", 0) > 50 else None
    assert search_year(server) == ITEM_IDS


def test_cursor_in_a_link_header(server):
    def intercept(request):
        if request.path == "/search":
            request.parameters["offset"] = request.headers.get("Search-After", 0)
            page = server.create_page(request)
            for link in page["links"]:
                link["headers"] = {"Search-After": str(link.pop("body")["offset"])}
            return 200, page, {}

    server.intercept = intercept
    assert search_year(server) == ITEM_IDS
    assert len(server.list_searches()) == 8


@pytest.mark.parametrize("is_counting", [True, False])
@pytest.mark.parametrize("page_size", [2, 10])
def test_missing_next_links_narrow_the_query(server, is_counting, page_size):
    server.has_next_links, server.is_counting, server.page_size = False, is_counting, page_size
    assert search_year(server) == ITEM_IDS


@pytest.mark.parametrize("is_counting", [True, False])
@pytest.mark.parametrize("has_fresh_cursor", [True, False])
def test_next_link_that_returns_the_first_page(server, is_counting, has_fresh_cursor):
    cursors = itertools.count(step=int(has_fresh_cursor))
    server.is_counting = is_counting
    edit_pages(server, lambda page, _: [link.update(body={"token": next(cursors)}) for link in page["links"]])
    assert search_year(server) == ITEM_IDS


@pytest.mark.parametrize("is_counting", [True, False])
def test_unstable_order_between_pages(server, is_counting):
    generator = random.Random(1)
    server.is_counting = is_counting
    server.intercept = lambda _: setattr(server, "items", generator.sample(ITEMS, len(ITEMS)))
    assert search_year(server) == ITEM_IDS


def test_endless_empty_pages_end_the_search(server):
    def add_link(page, request):
        body = {"offset": request.parameters.get("offset", 0) + server.page_size}
        page["links"] = [{"rel": "next", "href": "search", "method": "POST", "body": body, "merge": True}]

    server.is_counting = False
    edit_pages(server, add_link)
    assert search_year(server) == ITEM_IDS


def test_empty_page_before_the_last(server):
    def empty_first_page(page, request):
        if "offset" not in request.parameters:
            link = {"rel": "next", "href": "search", "method": "POST", "body": {"offset": 0}, "merge": True}
            page.update(features=[], links=[link])

    server.is_counting = False
    edit_pages(server, empty_first_page)
    assert search_year(server) == ITEM_IDS


def test_shortfall_that_narrowing_cannot_repair_is_an_error(server):
    server.has_next_links = server.is_filtering = False
    with pytest.raises(ArchiveUnavailableError, match="returned 10 of 72"):
        search_year(server)


def test_transient_faults_are_retried(server):
    truncated = (200, b'{"features": [', {"Content-Length": 99, "Connection": "close"})
    faults = [None, (503, {}, {}), None, truncated, (200, b"<html>", {}), None, (410, {}, {}), (403, {}, {})]
    replies = iter(faults)
    server.intercept = lambda _: next(replies, None)
    assert search_year(server) == ITEM_IDS


def test_one_failing_slice_fails_the_search(server):
    server.intercept = lambda request: (
        (500, {}, {}) if request.parameters.get("datetime", "").startswith("2024-07") else None
    )
    with pytest.raises(ArchiveUnavailableError, match=r"outage_timeout.*HTTP 500"):
        search_year(server, outage_timeout=0.3)


def test_retry_after_delays_the_next_request(server):
    times = []

    def intercept(_):
        times.append(time.monotonic())
        return (429, {}, {"Retry-After": "1"}) if len(times) == 1 else None

    server.intercept = intercept
    assert search_year(server) == ITEM_IDS
    assert times[1] - times[0] >= 1


def test_retry_after_date_is_relative_to_the_server_clock():
    headers = {"Retry-After": "Wed, 21 Oct 2015 07:28:30 GMT", "Date": "Wed, 21 Oct 2015 07:28:00 GMT"}
    assert parse_retry_after(headers) == 30
    assert parse_retry_after({"Retry-After": "soon"}) == 0


def test_concurrent_searches_share_max_connections(server):
    slots, refusals = threading.Semaphore(2), []

    def intercept(request):
        if slots.acquire(blocking=False):
            time.sleep(0.01)
            slots.release()
        else:
            refusals.append(request)

    server.items, server.intercept = ITEMS, intercept
    thread = threading.Thread(target=search_year, args=(server,), kwargs={"max_connections": 2})
    thread.start()
    assert search_year(server, max_connections=2) == ITEM_IDS
    thread.join()
    assert refusals == []


def test_cancellation_ends_the_retries(server):
    cancel, source = threading.Event(), server.create_source()
    server.intercept = lambda _: cancel.set() or (503, {}, {})
    with pytest.raises(ArchiveUnavailableError, match="cancelled"):
        list(discovery.find_scenes(source, create_recipe(source), WORLD, cancel=cancel))


def test_invalid_item_is_named(server):
    server.items, server.is_filtering = [create_item("undated", None)], False
    with pytest.raises(ArchiveUnavailableError, match=r"'undated'.*neither datetime"):
        search_year(server)


def test_too_many_granules_are_refused(server, monkeypatch):
    monkeypatch.setattr(discovery, "MAX_GRANULE_COUNT", 100)
    with pytest.raises(InvalidRequestError, match="144 granules"):
        search_year(server)


def test_misspelt_collection_gets_a_suggestion(server):
    server.files["/"] = {
        "links": [{"rel": "search", "href": "search"}, {"rel": "data", "href": "collections"}]
    }
    server.files["/collections"] = {"collections": [{"id": "sentinel-2-l2a"}, {"id": "landsat"}]}
    with pytest.raises(InvalidRequestError, match="did you mean 'sentinel-2-l2a'"):
        list_scenes(server.create_source(collection="sentinel2-l2a"))


@pytest.fixture
def static_source(server):
    def create_catalog(kind, catalog_id, **links):
        links = [{"rel": relation, "href": href} for relation, hrefs in links.items() for href in hrefs]
        return {"type": kind, "id": catalog_id, "links": links}

    item = create_item("a", nodata=float("nan")) | {"links": [{"rel": "self", "href": "/moved/a.json"}]}
    server.files = {
        "/s/catalog.json": create_catalog(
            "Catalog", "root", child=["c/collection.json", "./d/collection.json"]
        ),
        "/s/c/collection.json": create_catalog("Collection", "c", child=["2024/catalog.json"]),
        "/s/d/collection.json": create_catalog("Collection", "d", item=["absent.json"]),
        "/s/c/2024/catalog.json": create_catalog(
            "Catalog", "y", item=["a.json"], child=["../collection.json"]
        ),
        "/s/c/2024/a.json": json.dumps(item).encode("utf-8-sig"),
    }
    server.intercept = lambda request: (
        (301, b"", {"Location": "/s/catalog.json"}) if request.path == "/old.json" else None
    )
    return server.create_source(url=f"{server.url}/old.json")


def test_static_catalog_with_relative_hrefs(server, static_source):
    (scene,) = list_scenes(static_source)
    assert scene.bands[0].href == f"{server.url}/s/c/2024/a/red.tif"


def test_broken_link_in_a_static_catalog_is_an_error(server, static_source):
    del server.files["/s/c/2024/a.json"]
    with pytest.raises(ArchiveUnavailableError, match=r"a\.json returned HTTP 404"):
        list_scenes(static_source)


def test_static_item_collection(server):
    server.files["/items.geojson"] = {"type": "FeatureCollection", "features": ITEMS}
    assert search_year(server, url=f"{server.url}/items.geojson") == ITEM_IDS


@pytest.mark.parametrize(
    ("longitude", "time_text"),
    [(10, "2024-06-01T23:00:00Z"), (165, "2024-05-31T22:50:00Z"), (-160, "2024-06-02T08:00:00Z")],
)
def test_one_day_request_finds_its_whole_solar_day(server, longitude, time_text):
    bounds = (longitude, 0, longitude + 1, 1)
    server.items = [create_item("a", time_text, bounds), create_item("b", "2024-06-03T10:00:00Z", bounds)]
    dates = {"start": "2024-06-01", "end": "2024-06-01"}
    assert list_item_ids(server.create_source(), shapely.box(*bounds), **dates) == ["a"]


@pytest.mark.parametrize("longitude", [-179, -75, 0, 178])
def test_bare_date_is_a_solar_day(server, longitude):
    server.items, server.is_filtering = (
        [create_item("a", "2024-06-01", (longitude, 0, longitude + 1, 1))],
        False,
    )
    (scene,) = list_scenes(server.create_source())
    assert (
        compute_solar_day(scene.time, longitude)
        == (datetime.date(2024, 6, 1) - datetime.date(1970, 1, 1)).days
    )


def test_query_is_split_at_the_antimeridian(server):
    west, east = (178, -17, 179, -16), (-179.9, -17, -179, -16)
    bounds = {"west": west, "east": east, "australia": (130, -17, 131, -16)}
    server.items = [create_item(name, bounds=box) for name, box in bounds.items()]
    fiji = shapely.multipolygons([shapely.box(178, -17, 180, -16), shapely.box(-180, -17, -179, -16)])
    assert list_item_ids(server.create_source(), shapely.geometrycollections([fiji])) == ["east", "west"]
    assert all(np.ptp(request.parameters["bbox"][::2]) < 3 for request in server.list_searches())


@pytest.mark.parametrize("longitudes", [(179.5, -179.5), (179.5, 180.5), (-180.5, -179.5)])
@pytest.mark.parametrize("has_geometry", [True, False])
def test_footprint_is_split_at_the_antimeridian(server, longitudes, has_geometry):
    bounds = (longitudes[0], -17, longitudes[1], -16)
    item = create_item("fiji", bounds=bounds) | ({} if has_geometry else {"geometry": None, "bbox": bounds})
    server.items, server.is_filtering = [item], False
    for longitude, expected_ids in [(179.7, ["fiji"]), (-179.8, ["fiji"]), (130, [])]:
        area = shapely.box(longitude, -16.6, longitude + 0.1, -16.5)
        assert list_item_ids(server.create_source(), area) == expected_ids


def test_global_footprint_is_not_mistaken_for_a_crossing(server):
    server.items = [
        create_item("band", bounds=(-180, 40, 180, 50)),
        create_item("map", bounds=(-170, -60, 175, 80)),
    ]
    assert list_item_ids(server.create_source(), AREA) == ["band", "map"]


def test_scattered_fields_need_few_small_queries():
    generator = np.random.default_rng(3)
    centres = np.repeat([(5, 52), (-45, -12), (20, -34), (150, -30)], 2000, axis=0)
    fields = shapely.buffer(
        shapely.points(centres + generator.uniform(-1, 1, centres.shape)), 0.005, quad_segs=1
    )
    boxes = [shapely.box(*query.box) for query in create_slices(fields, 0, 10**8, 4)]
    assert len(boxes) == 4
    assert sum(box.area for box in boxes) < 20
    assert shapely.contains(shapely.union_all(boxes), fields).all()
