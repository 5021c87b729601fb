"""The simulated archive, through its HTTP interface."""

import datetime
import hashlib
import http.client
import json
import time
from contextlib import closing

import numpy as np
import pystac
import pytest
import rasterio
import rasterio.mask
import rasterio.warp
import shapely
import urllib3
from msgspec.structs import replace
from rio_cogeo.cogeo import cog_validate

from nearcube.errors import InvalidRequestError
from nearcube.simulator.archive import start_archive
from nearcube.simulator.settings import Imagery
from tests.support.archive import count_repeated_bytes
from tests.support.cluster import run_cli, wait_until

pytestmark = pytest.mark.filterwarnings("ignore:Use `@` matmul:PendingDeprecationWarning")

IMAGERY = Imagery(end=datetime.date(2024, 4, 30), bands=("B01", "B04", "B11", "SCL"))


@pytest.fixture(scope="module")
def module_archive():
    with start_archive(IMAGERY) as archive:
        yield archive


@pytest.fixture
def archive(module_archive):
    module_archive.reset_state()
    return module_archive


@pytest.fixture
def item(archive):
    return search_items(archive)[-1]


@pytest.fixture
def href(item):
    return item["assets"]["red"]["href"]


def send_request(url, **headers):
    return urllib3.request(
        "GET", url, headers={name.replace("_", "-"): value for name, value in headers.items()}, retries=False
    )


def search_items(archive, method="POST", query="", **body):
    links, items = [{"href": f"{archive.url}/search{query}", "method": method, "body": body}], []
    while links:
        page = urllib3.request(method, links[0]["href"], json=links[0].get("body")).json()
        items, links = items + page["features"], page["links"]
    assert len(items) == page["numberMatched"]
    return items


def get_ids(items):
    return sorted(item["id"] for item in items)


@pytest.mark.parametrize("method", ["GET", "POST"])
def test_paging_returns_each_item_once(archive, method):
    items = search_items(archive, method)
    assert len(items) > 30
    assert get_ids(items) == get_ids(archive.get_items())
    assert {pystac.Item.from_dict(item).ext.proj.code for item in items} == {"EPSG:32632", "EPSG:32633"}
    assert {item["properties"]["s2:processing_baseline"] for item in items} == {"03.01", "05.09", "05.10"}


def test_search_filters_by_area_and_time(archive):
    area = shapely.box(11.96, 48.01, 11.97, 48.02)
    expected = [
        item
        for item in archive.get_items()
        if item["properties"]["datetime"] >= "2024-04-10"
        and area.intersects(shapely.geometry.shape(item["geometry"]))
    ]
    assert 0 < len(expected) < 6
    for parameters in ({"bbox": area.bounds}, {"intersects": area.__geo_interface__}):
        assert get_ids(search_items(archive, datetime="2024-04-10T00:00:00Z/..", **parameters)) == get_ids(
            expected
        )
    query = "?bbox=11.96,48.01,11.97,48.02&datetime=2024-04-10T00:00:00Z/..&limit=2"
    assert get_ids(search_items(archive, "GET", query)) == get_ids(expected)
    assert send_request(f"{archive.url}/search?datetime=yesterday").status == 400


@pytest.mark.parametrize(("key", "block_size"), [("red", 128), ("swir16", 64), ("coastal", 32), ("scl", 64)])
def test_files_are_cogs_that_match_their_items(item, tmp_path, key, block_size):
    asset, path = item["assets"][key], tmp_path / "band.tif"
    path.write_bytes(data := send_request(asset["href"]).data)
    assert (asset["file:size"], asset["file:checksum"]) == (
        len(data),
        "1220" + hashlib.sha256(data).hexdigest(),
    )
    assert cog_validate(path, strict=True) == (True, [], [])
    with rasterio.open(path) as dataset:
        assert list(dataset.transform)[:6] == asset["proj:transform"]
        assert list(dataset.read(1).shape) == asset["proj:shape"]
        assert dataset.block_shapes == [(block_size, block_size)]
        assert dataset.overviews(1)


def test_overlapping_tiles_agree(archive):
    first, second = (item for item in archive.get_items() if "_33U" in item["id"] and "0406_0" in item["id"])
    for key in first["assets"]:
        with (
            rasterio.open(first["assets"][key]["href"]) as west,
            rasterio.open(second["assets"][key]["href"]) as east,
        ):
            width = round((west.bounds.right - east.bounds.left) / west.res[0])
            overlap = west.read(1)[:, -width:]
            assert np.ptp(overlap) > 0
            np.testing.assert_array_equal(overlap, east.read(1)[:, :width])


def test_field_labels_match_the_pixels_in_both_zones(archive):
    expected_classes = {"forest": 4, "bare": 5, "water": 6}
    fields = [
        field for field in archive.get_fields()["features"] if field["properties"]["crop"] in expected_classes
    ]
    checked_zones = set()
    for item in (item for item in archive.get_items() if item["properties"]["eo:cloud_cover"] == 0):
        with rasterio.open(item["assets"]["scl"]["href"]) as dataset:
            for field in fields:
                if shapely.geometry.shape(item["geometry"]).contains(
                    shapely.geometry.shape(field["geometry"])
                ):
                    outline = shapely.geometry.shape(
                        rasterio.warp.transform_geom(4326, dataset.crs, field["geometry"])
                    )
                    classes, _ = rasterio.mask.mask(dataset, [outline.buffer(-2)], crop=True, filled=False)
                    assert set(classes.compressed()) == {expected_classes[field["properties"]["crop"]]}
                    checked_zones.add(item["properties"]["proj:epsg"])
    assert checked_zones == {32632, 32633}


def test_ranges_and_preconditions_are_served_and_logged(archive, href):
    whole = send_request(href)
    assert send_request(href, Range="bytes=10-109", If_Match=whole.headers["ETag"]).data == whole.data[10:110]
    assert send_request(href, Range="bytes=-5").data == whole.data[-5:]
    send_request(href, Range=f"bytes={len(whole.data)}-")
    send_request(href, Range="bytes=0-9", If_Match='"other"')
    transfers = archive.get_transfers()
    assert [transfer.status for transfer in transfers] == [200, 206, 206, 416, 412]
    assert (transfers[1].start, transfers[1].end) == (10, 110)
    assert count_repeated_bytes(transfers) == 105


@pytest.mark.parametrize(
    ("conditions", "status"),
    [({"outage": True}, 503), ({"missing": ["*/B04"]}, 404), ({"error_fraction": 1}, 500)],
)
def test_faults_can_be_switched_on_and_off(archive, href, conditions, status):
    archive.set_conditions(**conditions)
    assert send_request(href).status == status
    archive.reset_state()
    assert send_request(href).status == 200


def test_truncated_body_is_shorter_than_its_content_length(archive, href):
    archive.set_conditions(truncate_fraction=1)
    with pytest.raises(urllib3.exceptions.ProtocolError, match="IncompleteRead"):
        send_request(href)


def test_stalled_transfer_holds_its_slot_until_the_client_disconnects(archive, href):
    url = urllib3.util.parse_url(href)
    archive.set_conditions(stall_fraction=1, stall_seconds=600, max_connections=1, retry_after=7)
    with closing(http.client.HTTPConnection(url.host, url.port)) as connection:
        connection.request("GET", url.path)
        assert connection.getresponse().status == 200
        archive.set_conditions(stall_fraction=0)
        response = send_request(href)
        assert (response.status, response.headers["Retry-After"]) == (429, "7")
    wait_until(lambda: send_request(href).status == 200)
    assert {send_request(href).status for _ in range(20)} == {200}


def test_latency_and_bandwidth_delay_a_transfer(archive, href):
    archive.set_conditions(latency=0.1, bytes_per_second=5000)
    start_time = time.monotonic()
    assert len(send_request(href, Range="bytes=0-999").data) == 1000
    assert time.monotonic() - start_time >= 0.29


def test_corruption_keeps_the_etag_and_replacement_changes_it(archive, item, href):
    original = send_request(href)
    archive.set_conditions(corrupted=[f"{item['id']}/B04"])
    corrupted = send_request(href)
    assert corrupted.data != original.data
    assert (
        send_request(href, Range="bytes=-999", If_Match=original.headers["ETag"]).data
        == corrupted.data[-999:]
    )
    archive.reset_state()
    archive.replace_file(item["id"], "B04")
    assert send_request(href).data != original.data
    assert send_request(href, If_Match=original.headers["ETag"]).status == 412


def test_scenes_can_be_reprocessed_and_hidden(archive, item):
    original_ids = set(get_ids(search_items(archive)))
    archive.reprocess_scene(item["id"])
    archive.set_conditions(hidden=[item["id"]])
    items = search_items(archive)
    (new_item,) = (item for item in items if item["id"] not in original_ids)
    assert original_ids - set(get_ids(items)) == {item["id"]}
    assert new_item["properties"]["datetime"] == item["properties"]["datetime"]
    assert new_item["properties"]["s2:generation_time"] > item["properties"]["s2:generation_time"]


@pytest.mark.parametrize("pooled", [False, True])
def test_servers_generate_equal_bytes_whatever_their_order_and_cache(pooled):
    imagery = replace(IMAGERY, end=datetime.date(2024, 4, 11), pooled=pooled)
    with (
        start_archive(imagery, cache_bytes=1) as mirror,
        start_archive(imagery, asset_urls=(mirror.url,)) as archive,
    ):
        assets = [asset for item in search_items(archive) for asset in item["assets"].values()]
        for asset in reversed(assets):
            data = send_request(asset["href"]).data
            assert asset["file:checksum"] == "1220" + hashlib.sha256(data).hexdigest()
        assert len(mirror.get_transfers()) == len(assets)
    with rasterio.MemoryFile(data) as file, file.open() as dataset:
        assert dataset.read(1).any()


def test_cli_changes_conditions_and_rejects_invalid_settings(archive):
    result = run_cli(
        "simulator", "set", "--url", archive.url, "bytes_per_second=2e7", "outage=true", "--json"
    )
    assert json.loads(result.stdout)["bytes_per_second"] == 2e7
    assert archive.set_conditions().outage
    assert "multiples of 6" in run_cli("simulator", "serve", "tile_size=100", expected_status=2).stderr
    with pytest.raises(InvalidRequestError, match="latancy"):
        archive.set_conditions(latancy=1)
