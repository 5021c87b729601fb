"""Real rasters, S3, credentials and imports give the right cubes through a real cluster."""

import hashlib
import itertools
import json
import shutil
import threading

import numpy as np
import pyproj
import pytest
import rasterio

import nearcube
from tests.support.cluster import start_cluster, wait_until
from tests.support.oracle import project_pixel_centres
from tests.support.s3_server import ACCESS_KEY, SECRET_KEY, start_s3_server
from tests.support.stac_server import (
    RASTER_BOUNDS,
    REAL_DATA,
    create_item,
    requires_real_data,
    start_stac_server,
    write_raster,
)

RASTERS = REAL_DATA / "rasters"
SOURCE_NAMES = (f"source{number}" for number in itertools.count())
ONE_CELL_REQUEST = {
    "region": {"bbox": RASTER_BOUNDS, "crs": "EPSG:32632"},
    "dates": {"start": "2024-06-01", "end": "2024-06-01"},
    "bands": ["red", "nir"],
    "grid": {"cell_size": [64, 64]},
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    secrets = {"TEST_ACCESS_KEY": ACCESS_KEY, "TEST_SECRET_KEY": SECRET_KEY}
    with start_cluster(tmp_path_factory.mktemp("cluster"), environment=secrets) as cluster:
        yield cluster


@pytest.fixture
def server():
    with start_stac_server() as server:
        yield server


@pytest.fixture
def add_source(cluster, tmp_path):
    def register_source(import_path=None, profile="sentinel-2-l2a", **settings):
        name, settings_path = next(SOURCE_NAMES), tmp_path / "settings.yaml"
        settings_path.write_text(json.dumps({"collection": "c", **settings}))
        cluster.run_cli("source", "add", name, "--profile", profile, "--settings", settings_path)
        if import_path:
            cluster.run_cli("store", "import", "--source", name, import_path)
        return name

    return register_source


def run_job(cluster, source, expected_failures=(), **request):
    job = nearcube.Client(config=cluster.config_path).submit({"source": source, **request})
    status = job.wait(300, progress=False)
    assert set(status.failures) == set(expected_failures), (status, job.list_cells(failed_only=True)[:1])
    return job


def list_cubes(job):
    return [(cell.geobox, job.open_cube(cell.cell_id)) for cell in job.list_cells() if cell.state == "done"]


def list_dates(cube):
    return cube.time.dt.strftime("%Y%m%d").values.tolist()


def sample_raster(path, geobox, fill_value=0):
    """Return the stored value of `path` under each pixel centre of `geobox`."""
    with rasterio.open(path) as dataset:
        x, y = project_pixel_centres(geobox, dataset.crs.to_epsg())
        rows = np.clip((y - dataset.transform.f) // dataset.transform.e, -1, dataset.height)
        columns = np.clip((x - dataset.transform.c) // dataset.transform.a, -1, dataset.width)
        padded = np.pad(dataset.read(1), 1, constant_values=fill_value)
    return padded[rows.astype(int) + 1, columns.astype(int) + 1]


def compute_red_mosaic(directories, suffix, geobox, offset):
    mosaic = np.full((geobox.height, geobox.width), np.nan)
    for directory in sorted(directories, reverse=True):
        red, classes = (sample_raster(directory / f"{name}.{suffix}", geobox) for name in ("B04", "SCL"))
        values = np.where(np.isin(classes, (4, 5, 6, 7)) & (red > 0), red * 1e-4 + offset, np.nan)
        mosaic = np.where(classes > 0, values, mosaic)
    return mosaic


def assert_reflectance(actual, expected):
    np.testing.assert_allclose(actual, expected, rtol=0, atol=5.1e-5)


@requires_real_data
def test_series_over_slovenia(cluster, add_source):
    job = run_job(
        cluster,
        add_source(RASTERS / "s2-series"),
        expected_failures=["no_imagery"],  # The tiles cover only the east of the country.
        region=str(REAL_DATA / "regions/svn_border.geojson"),
        dates={"start": "2023-08-01", "end": "2023-08-31"},
        bands=["red", "nir", "NDVI"],
        grid={"resolution": 60, "cell_size": [600, 550]},
    )
    cubes = list_cubes(job)
    assert len(cubes) >= 12 and job.get_fetch_plan().searches
    for geobox, cube in cubes[::3]:
        for date, red in zip(list_dates(cube), cube.B04.values, strict=True):
            assert_reflectance(
                red, compute_red_mosaic(RASTERS.glob(f"s2-series/*_{date}_*"), "tif", geobox, 0)
            )
    for name, (low, high) in {"B04": (0.015, 0.06), "B08": (0.25, 0.45), "NDVI": (0.7, 0.95)}.items():
        assert low < np.nanmedian(np.concatenate([cube[name][:, ::5, ::5] for _, cube in cubes])) < high


@requires_real_data
def test_false_offset_flag_is_corrected_from_pixels(cluster, add_source, tmp_path):
    original = RASTERS / "s2-series/S2A_33TWL_20230815_0_L2A"
    item = json.loads(next(original.glob("*.json")).read_text())
    item["properties"]["earthsearch:boa_offset_applied"] = False
    for key in ("red", "scl"):
        item["assets"][key]["href"] = str(original / item["assets"][key]["href"])
    (tmp_path / "item.json").write_text(json.dumps(item))
    request = {"dates": {"start": "2023-08-15", "end": "2023-08-15"}, "grid": {"resolution": 60}}
    source, region = add_source(tmp_path / "item.json"), {"bbox": [15.5, 45.7, 15.51, 45.71]}
    geobox, cube = list_cubes(run_job(cluster, source, region=region, bands=["red"], **request))[0]
    assert_reflectance(cube.B04[0], compute_red_mosaic([original], "tif", geobox, 0))


@requires_real_data
@pytest.mark.parametrize("is_imported", [True, False])
def test_antimeridian(cluster, add_source, server, is_imported):
    directories = sorted(RASTERS.glob("s2-antimeridian/*"))
    for directory in directories:
        item = json.loads(next(directory.glob("*.json")).read_text()) | {"collection": "c"}
        item["links"] = [{"rel": "self", "href": f"{directory.name}/item.json"}]
        item["assets"] = {key: item["assets"][key] for key in ("red", "scl")}
        server.items.append(item)
        server.files |= {
            f"/{directory.name}/{path.name}": path.read_bytes() for path in directory.glob("*.jp2")
        }
    job = run_job(
        cluster,
        add_source(RASTERS / "s2-antimeridian") if is_imported else add_source(url=server.url),
        region={"bbox": [179.8, 67.3, -179.8, 67.4]},
        dates={"start": "2023-05-30", "end": "2023-06-05"},
        bands=["red"],
        grid={"resolution": 60},  # Large enough to reach the narrow swath of the second pass.
        mask="none",
    )
    cubes = list_cubes(job)
    # Each side of the date line has its own solar days, and the two passes of 2 June UTC stay apart.
    dates = {32601: ["20230601", "20230602", "20230603"], 32660: ["20230602", "20230603", "20230604"]}
    assert {(geobox.epsg, date) for geobox, cube in cubes for date in list_dates(cube)} == {
        (epsg, date) for epsg in dates for date in dates[epsg]
    }
    for geobox, cube in cubes:
        assert cube.B04.notnull().any()
        for date, red in zip(list_dates(cube), cube.B04.values, strict=True):
            stored = sample_raster(directories[dates[geobox.epsg].index(date)] / "B04.jp2", geobox)
            assert_reflectance(red, np.where(stored > 0, stored * 1e-4 - 0.1, np.nan))


@requires_real_data
@pytest.mark.parametrize("boa_offset", ["auto", "absent"])
def test_twelve_bands_without_stac(cluster, add_source, boa_offset):
    paths = {path.stem[-3:]: path for path in RASTERS.glob("s2-12band-native/*.tif")}
    with rasterio.open(paths["B04"]) as dataset:
        region = {"bbox": list(dataset.bounds), "crs": str(dataset.crs)}
    request = {"region": region, "dates": {"start": "2017-06-13", "end": "2017-06-13"}, "bands": list(paths)}
    source = add_source(RASTERS / "s2-12band-native", boa_offset=boa_offset)
    masked_job = run_job(cluster, source, ["imagery_missing"], **request)
    assert [granule.asset for granule in masked_job.get_fetch_plan().granules] == ["SCL"]
    cubes = list_cubes(run_job(cluster, source, mask="none", **request))
    assert sum(int(cube.B01.count()) for _, cube in cubes) == 120 * 120
    for (geobox, cube), (band, path) in itertools.product(cubes, paths.items()):
        stored = sample_raster(path, geobox)
        assert_reflectance(cube[band][0], np.where(stored > 0, stored * 1e-4, np.nan))


@requires_real_data
def test_landsat(cluster, add_source):
    red_path, qa_path = (next(RASTERS.glob(f"landsat8/*_{name}.TIF")) for name in ("B4", "PIXEL"))
    with rasterio.open(red_path) as dataset:
        x, y = pyproj.Transformer.from_crs(dataset.crs, 4326, always_xy=True).transform(*dataset.xy(256, 256))
    job = run_job(
        cluster,
        add_source(RASTERS / "landsat8", "landsat-c2-l2"),
        region={"bbox": [x - 0.3, y - 0.3, x + 0.3, y + 0.3]},
        dates={"start": "2019-12-01", "end": "2019-12-01"},
        bands=["red", "NDVI"],
        grid={"resolution": 300, "cell_size": [300, 300]},
    )
    cubes = list_cubes(job)
    assert 0.5 < np.nanmedian([cube.NDVI for _, cube in cubes]) < 0.95
    for geobox, cube in cubes:
        red, qa = sample_raster(red_path, geobox), sample_raster(qa_path, geobox, fill_value=1)
        is_clear = (qa & 0b111111 == 0) & (red > 0)
        assert_reflectance(cube.red[0], np.where(is_clear, red * 2.75e-5 - 0.2, np.nan))


def publish_scene(server, directory, href_prefix="", has_checksums=False):
    """List one scene, whose red and NIR reflectances are 0.05 and 0.3, and write its files."""
    item = create_item("S2A_32TPR_20240601_0_L2A")
    for key, value in {"red": 1500, "nir": 4000, "scl": 4}.items():
        asset = item["assets"][key]
        data = server.files[f"/{asset['href']}"] = write_raster(directory / asset["href"], value).read_bytes()
        asset["href"] = href_prefix + asset["href"]
        if has_checksums:
            asset["file:checksum"] = "1220" + hashlib.sha256(data).hexdigest()
    server.items = [item]
    return item


def assert_published_values(job):
    ((_, cube),) = list_cubes(job)
    assert_reflectance(cube.B04, 0.05)
    assert_reflectance(cube.B08, 0.3)


@pytest.mark.parametrize("is_signed", [True, False])
def test_s3(cluster, add_source, server, tmp_path, is_signed):
    publish_scene(server, tmp_path / "s3/bucket/a b+c", "s3://bucket/a b+c/")
    with start_s3_server(tmp_path / "s3", is_signed) as endpoint:
        s3 = {"endpoint": endpoint}
        if is_signed:
            s3 |= {"signed_buckets": ["bucket"], "access_key": "env:TEST_ACCESS_KEY"}
            wrong_s3 = s3 | {"secret_key": "env:TEST_ACCESS_KEY"}
            source = add_source(url=server.url, s3=wrong_s3, outage_timeout=2)
            (cell,) = run_job(cluster, source, ["archive_unavailable"], **ONE_CELL_REQUEST).list_cells()
            assert "403" in cell.message
            s3["secret_key"] = "env:TEST_SECRET_KEY"
        assert_published_values(run_job(cluster, add_source(url=server.url, s3=s3), **ONE_CELL_REQUEST))


def test_token_revoked_after_the_search_is_replaced(cluster, add_source, server, tmp_path):
    publish_scene(server, tmp_path)
    numbers, valid_tokens, revocations = itertools.count(), set(), [True]

    def check_token(request):
        if request.path == "/token":
            valid_tokens.add(token := f"secret-token-{next(numbers)}")
            return 200, {"access_token": token, "expires_in": 600}, {}
        if request.path.endswith("red.tif") and revocations and revocations.pop():
            valid_tokens.clear()
        if request.headers.get("Authorization", "").removeprefix("Bearer ") not in valid_tokens:
            return 401, {}, {}

    server.intercept = check_token
    auth = {"type": "oauth", "token_url": f"{server.url}/token", "client_id": "lab"}
    source = add_source(url=server.url, auth=auth | {"client_secret": "env:TEST_SECRET_KEY"})
    assert_published_values(run_job(cluster, source, **ONE_CELL_REQUEST))
    text = (
        cluster.read_log("node0") + cluster.read_log("controller0") + str(cluster.run_json("source", "list"))
    )
    assert not revocations and "secret-token" not in text and SECRET_KEY not in text


@pytest.mark.parametrize("has_checksums", [True, False])
def test_importing_the_fetch_plan_lets_retry_finish(cluster, add_source, server, tmp_path, has_checksums):
    item = publish_scene(server, tmp_path / "archive", has_checksums=has_checksums)
    del server.files[f"/{item['id']}/nir.tif"], item["assets"]["red"]
    source = add_source(url=server.url)
    job = run_job(cluster, source, ["imagery_missing"], **ONE_CELL_REQUEST)
    granules = job.get_fetch_plan().granules
    assert {granule.asset: granule.href for granule in granules} == {
        "B04": "",
        "nir": f"{server.url}/{item['id']}/nir.tif",
    }
    for granule in granules:
        path = tmp_path / f"{granule.item_id}_{granule.asset}.tif"
        shutil.copy(tmp_path / "archive" / item["id"] / f"{granule.asset.replace('B04', 'red')}.tif", path)
        assert cluster.run_json("store", "import", "--source", source, path)["assets"] == 1
    retried_job = job.retry()
    assert retried_job.wait(300, progress=False).state == "done"
    assert_published_values(retried_job)


@pytest.mark.parametrize("has_etags", [True, False])
def test_unversioned_float_stack_is_rebuilt_when_replaced(cluster, add_source, server, tmp_path, has_etags):
    server.items, server.has_etags = (
        [create_item("a", properties={"s2:processing_baseline": None})],
        has_etags,
    )
    definition = {"bands": {"vh": {"asset": "red", "band": 2}, "vv": {"asset": "red", "band": 1, "scale": 2}}}
    source = add_source(profile="generic", url=server.url, definition=definition)
    for value, built_count in [(-12.25, 1), (-12.25, 0), (0.0, 1)]:
        path = write_raster(tmp_path / "stack.tif", [[[1e5]], [[value]]], count=2, dtype="float32")
        server.files["/a/red.tif"] = path.read_bytes()
        job = run_job(cluster, source, **ONE_CELL_REQUEST | {"bands": ["vh", "vv"]})
        ((_, cube),) = list_cubes(job)
        assert (cube.vh == value).all() and (cube.vv == 2e5).all()
        assert job.get_status().cubes.built == built_count


def test_source_commands(cluster, add_source, tmp_path):
    name = add_source(max_connections=7)
    assert [
        source["max_connections"] for source in cluster.run_json("source", "list") if source["name"] == name
    ] == [7]
    result = cluster.run_cli("store", "import", "--source", name, tmp_path / "absent", expected_status=2)
    assert "No such file" in result.stderr
    cluster.run_cli("source", "remove", name)
    assert name not in [source["name"] for source in cluster.run_json("source", "list")]
    assert (
        "unknown source"
        in cluster.run_cli("store", "import", "--source", name, tmp_path, expected_status=2).stderr
    )


def test_search_that_a_connection_limit_denies_waits_for_the_fill(cluster, server, add_source, tmp_path):
    server.items = [create_item("a")]
    for asset, value in {"red": 2000, "nir": 5000, "scl": 4}.items():
        server.files[f"/a/{asset}.tif"] = write_raster(tmp_path / "asset.tif", value).read_bytes()
    request = {"source": add_source(url=server.url, max_connections=1), **ONE_CELL_REQUEST}
    is_busy, denials = threading.Event(), []

    def limit_connections(http_request):
        if is_busy.is_set():
            denials.append(http_request)
            return 403, {}, {}
        if http_request.path == "/a/scl.tif" and not denials:
            is_busy.set()
            wait_until(lambda: len(denials) >= 5)  # Every attempt of the first search.
            is_busy.clear()

    server.intercept = limit_connections
    first_job = nearcube.Client(config=cluster.config_path).submit(request)
    wait_until(is_busy.is_set)
    run_job(cluster, **request)
    assert first_job.wait(300, progress=False).state == "done"


def test_pixels_under_an_internal_mask_do_not_win_the_mosaic(cluster, add_source, tmp_path):
    is_valid = np.tri(64, dtype=bool)
    first_path = write_raster(tmp_path / "input/a_20240601_vv.tif", is_valid * 3)
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=True), rasterio.open(first_path, "r+") as dataset:
        dataset.write_mask(is_valid)
    write_raster(tmp_path / "input/b_20240601_vv.tif", 5)
    job = run_job(
        cluster,
        add_source(tmp_path / "input", "generic"),
        region={"bbox": RASTER_BOUNDS, "crs": 32632},
        dates={"start": "2024-06-01", "end": "2024-06-01"},
        bands=["vv"],
        grid={"cell_size": 64},
    )
    ((_, cube),) = list_cubes(job)
    np.testing.assert_array_equal(cube.vv[0], np.where(is_valid, 3, 5))
