"""Items become scenes with the right assets, conversions and versions."""

import itertools
import math

import pytest
import shapely

from nearcube.errors import InvalidRequestError
from nearcube.spec.scenes import compute_solar_day
from nearcube.spec.source import BandDefinition, Definition, MaskDefinition, S3Settings
from tests.support.stac_server import (
    create_item,
    list_item_ids,
    list_scenes,
    read_real_items,
    requires_real_data,
)

UNVERSIONED = {"s2:processing_baseline": None}


def reduce_items(server, items, settings=(), **request):
    server.items, server.is_filtering, server.page_size = items, False, 100
    return list_scenes(server.create_source(**dict(settings)), **request)


@pytest.mark.parametrize(
    ("baseline", "flag", "declared", "override", "expected_offset", "is_doubtful"),
    [
        ("05.09", True, -0.1, "auto", 0, False),
        ("04.00", False, -0.1, "auto", -0.1, True),
        ("03.01", False, 0, "auto", 0, False),
        ("05.10", None, -0.1, "auto", -0.1, False),
        ("05.10", None, -1000, "auto", -0.1, False),
        ("05.10", None, 0, "auto", 0, False),
        ("05.00", None, None, "auto", -0.1, False),
        ("02.14", None, None, "auto", 0, False),
        ("02.14", None, -0.1, "auto", -0.1, True),
        ("99.99", None, None, "auto", -0.1, True),
        ("04.00", False, -0.1, "present", -0.1, False),
        ("04.00", False, -0.1, "absent", 0, False),
        ("02.14", None, None, "present", 0, False),
        ("05.09", True, -0.1, "present", 0, False),
    ],
)
def test_sentinel2_offset(server, baseline, flag, declared, override, expected_offset, is_doubtful):
    properties = {"s2:processing_baseline": baseline, "earthsearch:boa_offset_applied": flag}
    item = create_item("a", "2020-01-01T10:00:00Z", properties=properties, **{"raster:offset": declared})
    (scene,) = reduce_items(server, [item], {"boa_offset": override}, bands=["nir"], mask="none")
    assert (scene.bands[0].scale, scene.bands[0].offset, scene.bands[0].nodata) == (1e-4, expected_offset, 0)
    assert [granule.asset for granule in scene.offset_evidence] == (["red", "scl"] if is_doubtful else [])


def create_processing(item_id, baseline, generation_day, datastrip, bounds=(10, 45, 11, 46), second="00"):
    properties = {
        "platform": "sentinel-2a",
        "grid:code": "MGRS-32TPR",
        "s2:processing_baseline": baseline,
        "s2:generation_time": f"2024-06-{generation_day:02}T00:00:00Z",
        "s2:datastrip_id": datastrip and f"DS_S20240601T{datastrip}_N{baseline}",
    }
    return create_item(item_id, f"2024-06-01T10:00:{second}Z", bounds, properties)


@pytest.mark.parametrize("datastrips", [("100000", "100007"), (None, None)])
def test_latest_processing_of_each_datastrip_is_kept(server, datastrips):
    north, south = (10, 45.4, 11, 46), (10, 45, 11, 45.6)
    items = [
        create_processing("old-baseline", "04.00", 9, datastrips[0], north, "00.001"),
        create_processing("old-run", "05.10", 2, datastrips[0], north),
        create_processing("north", "05.10", 3, datastrips[0], north),
        create_processing("south", "05.10", 2, datastrips[1], south),
    ]
    for permutation in itertools.permutations(items):
        assert [scene.item_id for scene in reduce_items(server, list(permutation))] == ["north", "south"]


def test_reprocessing_with_a_shifted_datastrip_start(server):
    items = [create_processing("a", "02.14", 1, "100000"), create_processing("b", "05.00", 2, "100003")]
    assert [scene.item_id for scene in reduce_items(server, items)] == ["b"]
    assert [scene.item_id for scene in reduce_items(server, items, pinned_item_ids={"a"})] == ["a"]


def test_two_satellites_minutes_apart_are_two_acquisitions(server):
    items = [create_processing("a", "05.10", 1, None), create_processing("b", "05.10", 2, None, second="30")]
    items[1]["properties"]["platform"] = "sentinel-2c"
    assert len(reduce_items(server, items)) == 2


def test_granule_version_follows_only_content(server):
    def get_id(properties=(), generations=None, **asset_fields):
        item = create_item("a", properties=properties, **asset_fields)
        return reduce_items(server, [item], generations=generations)[0].bands[0].id

    checksum, reprocessed = (
        {"file:checksum": "1220" + "a" * 64},
        {"s2:generation_time": "2025-01-01T00:00:00Z"},
    )
    scene_key = reduce_items(server, [create_item("a")])[0].key
    assert get_id() == get_id({"updated": "2030-01-01T00:00:00Z"}, href="moved.tif?sig=1&se=2")
    assert get_id(**checksum) == get_id(reprocessed, **{"file:checksum": "1220" + "A" * 64})
    variants = [
        get_id(),
        get_id(reprocessed),
        get_id(**checksum),
        get_id(generations={f"{scene_key}/red": 1}),
    ]
    assert len(set(variants)) == 4


@pytest.mark.parametrize("has_etags", [True, False])
def test_unversioned_asset_is_checked_at_every_search(server, has_etags):
    server.has_etags = has_etags
    granules = []
    for content in (None, b"first", b"first", b"other"):
        server.files = {"/a/red.tif": content} if content else {}
        granules.append(reduce_items(server, [create_item("a", properties=UNVERSIONED)])[0].bands[0])
    assert granules[1] == granules[2]
    assert len({granule.id for granule in granules}) == 3
    assert (bool(granules[1].etag), bool(granules[1].checksum)) == (has_etags, not has_etags)


@pytest.mark.parametrize("head_status", [None, 403, 501])
def test_etag_is_read_without_a_transfer_unless_head_is_refused(server, head_status):
    server.files = {"/a/red.tif": b"content"}
    server.intercept = lambda request: head_status and request.method == "HEAD" and (head_status, {}, {})
    assert reduce_items(server, [create_item("a", properties=UNVERSIONED)])[0].bands[0].etag
    methods = [request.method for request in server.requests if request.path == "/a/red.tif"]
    assert methods == (["HEAD", "GET"] if head_status else ["HEAD"])


@pytest.mark.parametrize("href", [None, "", "file:///data/red.tif", "nearcube-object://0123/0/10"])
def test_absent_or_local_asset_has_an_empty_href(server, href):
    item = create_item("a")
    item["assets"]["red"]["href"] = href
    item["assets"] = {key: asset for key, asset in item["assets"].items() if asset["href"] is not None}
    (scene,) = reduce_items(server, [item], bands=["red", "nir"])
    assert [granule.href for granule in scene.bands] == ["", f"{server.url}/a/nir.tif"]


def test_alternate_href_is_chosen_by_credentials(server):
    item = create_item("a", href="s3://data/red.jp2", alternate={"https": {"href": f"{server.url}/red.jp2"}})
    assert reduce_items(server, [item])[0].bands[0].href == f"{server.url}/red.jp2"
    s3 = S3Settings(server.url, signed_buckets=("data",))
    assert reduce_items(server, [item], {"s3": s3})[0].bands[0].href == "s3://data/red.jp2"


@pytest.mark.parametrize(
    ("properties", "asset_fields"),
    [
        ({"proj:epsg": 32632}, {}),
        ({"proj:epsg": 4326}, {"proj:code": "EPSG:32632"}),
        (
            {"proj:wkt2": 'PROJCRS["x",BASEGEOGCRS["y",ID["EPSG",4326]],ID["EPSG",32632]]'},
            {"proj:epsg": None},
        ),
    ],
)
def test_every_spelling_of_the_crs(server, properties, asset_fields):
    assert reduce_items(server, [create_item("a", properties=properties, **asset_fields)])[0].epsg == 32632


def create_stack_item():
    bands = [{"name": "vv", "raster:scale": 0.5}, {"name": "vh", "nodata": "nan"}]
    item = create_item("a", properties={"raster:offset": 7, "raster:scale": 9})
    item["assets"]["stack"] = {"href": "stack.tif", "bands": bands, "raster:scale": 2, "nodata": -1}
    return item


def test_generic_source_without_a_definition(server):
    settings = {"profile": "generic"}
    (scene,) = reduce_items(server, [create_stack_item()], settings, bands=["vv", "stack.2", "red"])
    first, second, red = scene.bands
    assert (first.band_index, first.scale, first.offset, first.nodata) == (0, 0.5, 7, -1)
    assert (second.id, second.band_index, second.scale, math.isnan(second.nodata)) == (first.id, 1, 2, True)
    assert (red.scale, red.nodata, scene.mask) == (9, None, None)
    for band, message in [
        ("stack", "has 2 bands"),
        ("stack.3", "has 2 bands"),
        ("rde", "did you mean 'red'"),
    ]:
        with pytest.raises(InvalidRequestError, match=message):
            reduce_items(server, [create_stack_item()], settings, bands=[band])


def test_definition_overrides_the_item(server):
    bands = {"cross": BandDefinition("stack", 2, offset=0, nodata=0, aliases=("vh",))}
    settings = {"profile": "generic", "definition": Definition(bands, MaskDefinition("stack", 1, keep=(1,)))}
    (scene,) = reduce_items(server, [create_stack_item()], settings, bands=["VH"])
    band = scene.bands[0]
    assert (band.band_index, band.scale, band.offset, band.nodata) == (1, 2, 0, 0)
    assert (scene.mask.id, scene.mask.band_index, scene.mask.scale) == (band.id, 0, 1)


@requires_real_data
@pytest.mark.parametrize(
    ("pattern", "scene_count", "asset", "offset", "epsg"),
    [
        ("rasters/s2-series/*/*.json", 10, "red", 0, 32633),
        ("stac/earth-search-c1.json", 10, "red", -0.1, 32613),
        ("stac/earth-search-reprocessed-page.json", 5, "red", 0, 32632),
        ("stac/cdse-page.json", 4, "B04_10m", -0.1, 32632),
        ("stac/pc-split-datastrips.json", 10, "B04", -0.1, 32648),
        ("stac/antimeridian/*.json", 3, "red", -0.1, 32601),
    ],
)
def test_recorded_sentinel2_items(server, pattern, scene_count, asset, offset, epsg):
    bands = ["red", "B01", "B02", "B03", "B05", "B06", "B07", "B08", "B8A", "B09", "B11", "B12"]
    scenes = reduce_items(server, read_real_items(pattern), bands=bands)
    assert (len(scenes), scenes[0].epsg) == (scene_count, epsg)
    for scene in scenes:
        assert (scene.bands[0].asset, scene.offset_evidence) == (asset, ())
        assert {(band.scale, band.offset, band.nodata) for band in scene.bands} == {(1e-4, offset, 0)}
        assert len(scene.tile) == 5 and scene.tile in scene.item_id
        for name, granule in zip(["SCL", "B04", *bands[1:]], scene.granules, strict=True):
            assert name in granule.href.rpartition("/")[2]


@requires_real_data
def test_recorded_reprocessings_keep_the_later_baseline(server):
    items = read_real_items("stac/earth-search-reprocessed-page.json")
    expected_ids = {item["id"] for item in items if item["properties"]["s2:processing_baseline"] == "05.00"}
    for ordered_items in (items, items[::-1]):
        assert {scene.item_id for scene in reduce_items(server, ordered_items)} == expected_ids


@requires_real_data
def test_recorded_baselines(server):
    items = read_real_items("stac/earth-search-baselines/*.json")
    scenes = {scene.item_id: scene for scene in reduce_items(server, items)}
    results = {}
    for item in items:
        scene, properties = scenes[item["id"]], item["properties"]
        key = properties["s2:processing_baseline"], properties["earthsearch:boa_offset_applied"]
        results[key] = scene.bands[0].offset, bool(scene.offset_evidence)
    assert results == {
        ("00.01", False): (0, False),
        ("03.01", False): (0, False),
        ("04.00", True): (0, False),
        ("04.00", False): (-0.1, True),
    }


@requires_real_data
@pytest.mark.parametrize(
    ("pattern", "scene_count", "red_suffix", "tile", "epsg"),
    [
        ("stac/pc-landsat-page.json", 10, "SR_B4.TIF", "094032", 32657),
        ("stac/usgs-landsat5.json", 1, "SR_B3.TIF", "010067", 32617),
        ("rasters/landsat8/*.json", 1, "SR_B4.TIF", "008059", None),
    ],
)
def test_recorded_landsat_items(server, pattern, scene_count, red_suffix, tile, epsg):
    scenes = reduce_items(server, read_real_items(pattern), {"profile": "landsat-c2-l2"})
    assert (len(scenes), scenes[-1].tile, scenes[-1].epsg) == (scene_count, tile, epsg)
    for scene in scenes:
        red = scene.bands[0]
        assert (red.scale, red.offset, red.nodata) == (2.75e-5, -0.2, 0)
        assert red.href.endswith(red_suffix) and scene.mask.href.endswith("QA_PIXEL.TIF")
    assert {request.path for request in server.requests} == {"/", "/search"}


def test_landsat_band_numbers_and_reprocessing_under_one_id(server):
    def reduce_landsat(prefix, processing_date):
        item = create_item(f"{prefix}_L2SP_010067_20000424_02_T1", properties=UNVERSIONED)
        product_id = f"{prefix}_L2SP_010067_20000424_{processing_date}_02_T1"
        item["assets"] = {f"SR_B{n}": {"href": f"{product_id}_SR_B{n}.TIF"} for n in (3, 4)}
        return reduce_items(server, [item], {"profile": "landsat-c2-l2"})[0].bands[0]

    assert reduce_landsat("LT05", "20200918").asset == "SR_B3"
    assert reduce_landsat("LC08", "20200918").asset == "SR_B4"
    assert reduce_landsat("LC08", "20200918").id != reduce_landsat("LC08", "20230101").id


@requires_real_data
def test_recorded_antimeridian_items(server):
    scenes = reduce_items(server, read_real_items("rasters/s2-antimeridian/*/*.json"))
    assert scenes[0].time // 86_400 == scenes[1].time // 86_400
    assert len({compute_solar_day(scene.time, -180.5) for scene in scenes}) == 3
    server.items = read_real_items("stac/antimeridian/*01VCG.json")
    assert len(list_item_ids(server.create_source(), shapely.box(179.8, 59.5, 179.9, 59.6))) == 1
    assert list_item_ids(server.create_source(), shapely.box(10, 59, 11, 61)) == []
