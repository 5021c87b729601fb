"""Local files become import records, and those become scenes."""

import hashlib
import json
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import rasterio
import rasterio.shutil
import rasterio.warp
import shapely

from nearcube.client.imports import LocalImport
from nearcube.controller import planner
from nearcube.controller.plan import Plan
from nearcube.errors import InvalidRequestError
from nearcube.sources.errors import ArchiveUnavailableError
from nearcube.sources.imports import merge_import_records
from nearcube.spec.encoding import decode, digest_bytes, encode
from nearcube.spec.scenes import unpack_scene
from nearcube.spec.source import Source
from tests.support.stac_server import (
    RASTER_BOUNDS,
    REAL_DATA,
    create_item,
    list_scenes,
    requires_real_data,
    write_raster,
)

SENTINEL2 = Source("test", collection="c", profile="sentinel-2-l2a")
LANDSAT = Source("test", profile="landsat-c2-l2")
GENERIC = Source("test")


class BlobStore(dict):
    def import_path(self, source, path):
        with ThreadPoolExecutor(2) as executor:
            local_import = LocalImport(source, path, executor)
            self.summary = local_import.summary
            return list(local_import.upload_items(self.upload_blob))

    def upload_blob(self, blob):
        data = blob if isinstance(blob, bytes) else blob.read_bytes()
        self[digest_bytes(data)] = data
        return digest_bytes(data)

    def read_href(self, href):
        object_id, offset, size = href.split("/")[2:]
        return self[object_id][int(offset) :][: int(size)]


@pytest.fixture
def store():
    return BlobStore()


def write_item(directory, item, keys, value=1500):
    for key in keys:
        write_raster(directory / item["assets"][key]["href"], value + len(key))
    path = directory / f"{item['id']}.json"
    path.write_text(json.dumps(item), "utf-8-sig")
    return path


def test_item_is_one_blob_and_skipped_assets_are_counted(store, tmp_path, server):
    item = create_item("a")
    item["assets"]["blue"] = {"href": f"{server.url}/blue.tif"}
    item["assets"]["scl"]["href"] = write_raster(tmp_path / "the mask.tif", 4).as_uri()
    records = store.import_path(SENTINEL2, write_item(tmp_path, item, ["red"]))
    assert (len(store), store.summary.skipped) == (1, {"remote": 1, "absent": 1, "unused": 0})
    (scene,) = list_scenes(SENTINEL2, imports=records, bands=["red", "nir"])
    assert store.read_href(scene.bands[0].href) == (tmp_path / "a/red.tif").read_bytes()
    assert store.read_href(scene.mask.href) == (tmp_path / "the mask.tif").read_bytes()
    assert (scene.bands[0].offset, scene.bands[1].href, server.requests) == (-0.1, "", [])


def test_every_container_gives_the_same_records(store, tmp_path):
    items = [create_item("a"), create_item("b")]
    links = [{"rel": "item", "href": f"./{write_item(tmp_path, item, ['red']).name}"} for item in items]
    (tmp_path / "all.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": items}))
    (tmp_path / "catalog.json").write_text(json.dumps({"type": "Catalog", "links": links}))
    records = store.import_path(SENTINEL2, tmp_path)
    os.utime(tmp_path / "a/red.tif", (0, 0))
    assert [record.item_id for record in records] == ["a", "b"]
    assert store.import_path(SENTINEL2, tmp_path / "all.geojson") == records
    assert store.import_path(SENTINEL2, tmp_path / "catalog.json") == records


def test_second_import_adds_and_replaces_assets(store, tmp_path):
    old_item = create_item("a", properties={"s2:processing_baseline": "02.14"})
    (old,) = store.import_path(SENTINEL2, write_item(tmp_path / "old", old_item, ["red", "nir"]))
    new_item = create_item("a")
    new_item["assets"]["B04"] = new_item["assets"].pop("red")
    (new,) = store.import_path(SENTINEL2, write_item(tmp_path / "new", new_item, ["B04", "scl"], 2500))
    merged = merge_import_records(old, new)
    before, after = (
        list_scenes(SENTINEL2, imports=[record], bands=["red", "nir"])[0] for record in (old, merged)
    )
    assert after.bands[0].id != before.bands[0].id and after.bands[0].offset == -0.1
    assert after.bands[1] == before.bands[1] and after.bands[1].offset == 0
    assert after.mask.href and set(merged.object_ids) == store.keys()
    assert merge_import_records(merged, new) == merged


@pytest.mark.parametrize("is_same_content", [True, False])
def test_loose_file_overrides_one_asset_of_the_archive(store, tmp_path, server, is_same_content):
    item_id = "S2A_32TPR_20240601_0_L2A"
    data = write_raster(tmp_path / item_id / "B04.tif", 1500).read_bytes()
    checksum = "1220" + hashlib.sha256(data if is_same_content else b"other").hexdigest()
    properties = {"earthsearch:boa_offset_applied": True}
    grid = {"proj:shape": [64, 64], "proj:transform": [10, 0, RASTER_BOUNDS[0], 0, -10, RASTER_BOUNDS[3]]}
    fields = {"file:checksum": checksum, "proj:epsg": 32632, **grid}
    server.items = [create_item(item_id, properties=properties, **fields)]
    source = server.create_source()
    (before,) = list_scenes(source)
    (after,) = list_scenes(source, imports=store.import_path(source, tmp_path))
    assert store.read_href(after.bands[0].href) == data
    assert (after.time, after.mask, after.bands[0].offset) == (before.time, before.mask, 0)
    assert (after.compute_version() == before.compute_version()) == is_same_content


@pytest.mark.parametrize(
    ("time", "bounds"),
    [("2024-06-01T10:00:00Z", (10.2, 45, 10.3, 46)), ("2024-06-02T10:00:00Z", (10, 45, 11, 46))],
)
def test_loose_file_has_the_footprint_and_time_of_its_item_in_any_request(
    store, tmp_path, server, time, bounds
):
    item_id = "S2A_32TPR_20240601_0_L2A"
    transform = rasterio.Affine(1000, 0, 600_000, 0, -1000, 5_060_000)
    write_raster(tmp_path / item_id / "B04.tif", 1500, transform=transform)
    server.items, source = [create_item(item_id, time, bounds)], server.create_source()
    request = {"area": shapely.box(10.8, 45.4, 10.9, 45.5), "start": "2024-06-01", "end": "2024-06-01"}
    records = store.import_path(source, tmp_path)
    assert list_scenes(source, imports=records, **request) == []
    server.items = []
    assert len(list_scenes(source, imports=records, **request)) == 1


@pytest.mark.parametrize(
    ("source", "dtype", "expected_conversion"),
    [
        (SENTINEL2, "uint16", (1e-4, -0.1)),
        (LANDSAT, "uint16", (2.75e-5, -0.2)),
        (SENTINEL2, "float32", (1, 0)),
    ],
)
def test_scale_of_one_declares_nothing_about_integers(
    store, tmp_path, server, source, dtype, expected_conversion
):
    band_fields = {"scale": 1.0, "offset": 0.0}
    item = create_item("a", **{"raster:bands": [band_fields]})
    write_raster(tmp_path / "a/red.tif", 1, dtype=dtype)
    (imported,) = list_scenes(source, imports=store.import_path(source, write_item(tmp_path, item, [])))
    server.items, archive_source = [item], server.create_source(profile=source.profile)
    with pytest.raises(ArchiveUnavailableError, match="no data_type"):
        list_scenes(archive_source)
    band_fields["data_type"] = dtype
    for scene in (imported, *list_scenes(archive_source)):
        assert (scene.bands[0].scale, scene.bands[0].offset) == expected_conversion


@pytest.mark.parametrize(
    ("source", "name", "expected_id", "expected_key"),
    [
        (SENTINEL2, "farm_2024-06-01_b4.TIF", "farm_2024-06-01", "B04"),
        (SENTINEL2, "T32TPR_20240601T101031_B8A_20m.tif", "T32TPR_20240601T101031", "B8A"),
        (SENTINEL2, "S2A_20240601_x.SAFE/R10m/T32_20240601_B08_10m.tif", "S2A_20240601_x", "B08"),
        (SENTINEL2, "20240601/north/nir08.tif", "20240601_north", "B8A"),
        (
            LANDSAT,
            "LT05_L2SP_010067_20240601_20240918_SR_B3.TIF",
            "LT05_L2SP_010067_20240601_20240918",
            "red",
        ),
        (GENERIC, "radar_20240601_vv.tif", "radar_20240601", "vv"),
        (GENERIC, "soil_moisture_2024-06-01.tif", "2024-06-01_10.2884_45.6906", "soil_moisture"),
        (GENERIC, "20240601.tif", "20240601_10.2884_45.6906", "data"),
    ],
)
def test_names_of_files_without_stac(store, tmp_path, source, name, expected_id, expected_key):
    write_raster(tmp_path / "input" / name, 1)
    (record,) = store.import_path(source, tmp_path / "input")
    assert (record.item_id, record.date, store.summary.asset_keys) == (
        expected_id,
        "2024-06-01",
        {expected_key: 1},
    )


def test_quality_masks_of_a_safe_product_are_not_bands(store, tmp_path):
    for name in (
        "IMG_DATA/T32TPR_20240601T101031_B04_10m",
        "QI_DATA/MSK_DETFOO_B04",
        "QI_DATA/MSK_QUALIT_B04",
    ):
        write_raster(tmp_path / f"S2A_MSIL2A_20240601T101031_N0510_R022_T32TPR.SAFE/{name}.tif", 1)
    store.import_path(SENTINEL2, tmp_path)
    assert (store.summary.asset_keys, store.summary.skipped["unused"]) == ({"B04": 1}, 2)


def test_red_of_another_origin_is_no_offset_evidence(store, tmp_path, server):
    item_id, properties = "S2A_32TPR_20240601_0_L2A", {"earthsearch:boa_offset_applied": False}
    server.items, source = [create_item(item_id, properties=properties)], server.create_source()
    records = store.import_path(source, write_item(tmp_path, create_item(item_id), ["red"]))
    with pytest.raises(InvalidRequestError, match="mixes files whose offset is known"):
        list_scenes(source, imports=records, bands=["red", "nir"])


def test_band_names_and_scales_come_from_the_file(store, tmp_path):
    with rasterio.open(write_raster(tmp_path / "s1_20240601_stack.tif", 1, count=2), "r+") as dataset:
        dataset.descriptions, dataset.scales = ("vv", "vh"), (0.5, 0.25)
    (scene,) = list_scenes(GENERIC, imports=store.import_path(GENERIC, tmp_path), bands=["vh"])
    assert (scene.bands[0].band_index, scene.bands[0].scale, scene.epsg) == (1, 0.25, 32632)


def truncate_file(path):
    path.write_bytes(path.read_bytes()[:-100])


@pytest.mark.parametrize(
    ("create_input", "message"),
    [
        (lambda path: write_raster(path / "B04.tif", 1), "acquisition date is unknown"),
        (lambda path: write_raster(path / "a_20240231_B04.tif", 1), "date in 'a_20240231' is invalid"),
        (lambda path: write_raster(path / "a_20240601.tif", 1), "1 files belong to no band"),
        (lambda path: write_raster(path / "S2A_MSIL1C_20240601_B04.tif", 1), "Level-1"),
        (lambda path: write_raster(path / "a_20240601_B04.tif", 1, crs=None), "has no CRS"),
        (lambda path: write_raster(path / "a_20240601_B04.tif", 1, crs='LOCAL_CS["site"]'), "has no CRS"),
        (lambda path: write_raster(path / "a_20240601_B04.tif", 0.1, dtype="float32"), "of float32"),
        (lambda path: write_raster(path / "a_20240601_B04.tif", 1, count=3), "has 3 band"),
        (lambda path: truncate_file(write_raster(path / "a_20240601_B04.tif", 1)), "not a complete"),
        (lambda path: [write_raster(path / name / "a_20240601_B04.tif", 1) for name in "xy"], "are both"),
        (lambda path: write_item(path, create_item("a", None), ["red"]), "neither datetime"),
        (lambda path: truncate_file(write_item(path, create_item("a"), ["red"])), "not valid JSON"),
        (
            lambda path: write_item(path, create_item("a", **{"file:checksum": "1220" + "0" * 64}), ["red"]),
            "does not match its asset's file:checksum",
        ),
    ],
)
def test_invalid_input_uploads_nothing(store, tmp_path, create_input, message):
    create_input(tmp_path / "input")
    with pytest.raises(InvalidRequestError, match=message):
        store.import_path(SENTINEL2, tmp_path / "input")
    assert store == {}


def test_truncated_jpeg2000_is_refused(store, tmp_path):
    noise = np.random.default_rng(0).integers(1, 9000, (64, 64))
    path = tmp_path / "a_20240601_B04.jp2"
    rasterio.shutil.copy(write_raster(tmp_path / "noise.tif", noise), path, "JP2OpenJPEG")
    assert len(store.import_path(SENTINEL2, path)) == 1
    truncate_file(path)
    with pytest.raises(InvalidRequestError, match="not a complete"):
        store.import_path(SENTINEL2, path)


def assert_same_raster(data, path):
    with rasterio.MemoryFile(data) as file, file.open() as stored, rasterio.open(path) as original:
        assert (stored.crs, stored.transform, stored.nodata) == (
            original.crs,
            original.transform,
            original.nodata,
        )
        np.testing.assert_array_equal(stored.read(), original.read())


def test_sidecar_georeferencing_is_embedded(store, tmp_path):
    path = write_raster(tmp_path / "a_20240601_B04.tif", np.arange(64), profile="baseline", nodata=7)
    assert path.with_suffix(".tif.aux.xml").exists()
    (scene,) = list_scenes(SENTINEL2, imports=store.import_path(SENTINEL2, tmp_path))
    assert_same_raster(store.read_href(scene.bands[0].href), path)
    assert scene.offset_evidence[0] == scene.bands[0]


@requires_real_data
def test_real_sidecar_series_is_imported_losslessly(store):
    directory = REAL_DATA / "rasters/s2-series/S2A_33TWL_20230815_0_L2A"
    (scene,) = list_scenes(SENTINEL2, imports=store.import_path(SENTINEL2, directory))
    assert store.summary.skipped == {"remote": 8, "absent": 2, "unused": 0}
    assert_same_raster(store.read_href(scene.bands[0].href), directory / "B04.tif")
    assert_same_raster(store.read_href(scene.mask.href), directory / "SCL.tif")


def plan_cells(source, records, request_json):
    """Return the encoded plan, and each cell's cube id and red hrefs by its left edge."""
    summary = planner.summarize_request(request_json, {source.name: source}, None)
    data, _ = planner.create_plan(planner.PlanningInput(summary, {}, list(map(encode, records)), {}, None))
    plan, cells = decode(data, Plan), {}
    for group in plan.groups:
        indices, masks = np.frombuffer(group.scene_indices, "<u4"), np.frombuffer(group.cell_masks, "<u8")
        for item in group.cells:
            scenes = [unpack_scene(plan.scenes[i].packed) for i in indices[masks >> item.cell.index & 1 == 1]]
            cells[item.cell.geobox.left] = item.cube_id, [scene.bands[0].href for scene in scenes]
    return data, cells


def test_crop_serves_only_the_cells_that_it_covers_in_any_region(store, tmp_path, server):
    def create_request(left):
        region = {"bbox": [left + 100, 5_060_100, 629_900, 5_065_400], "crs": "EPSG:32632"}
        dates = {"start": "2024-06-01", "end": "2024-06-01"}
        return json.dumps({"source": "test", "region": region, "dates": dates, "bands": ["red"]}).encode()

    item_id = "S2A_32TPR_20240601_0_L2A"
    server.items, source = [create_item(item_id)], server.create_source()
    transform = rasterio.Affine(100, 0, 612_000, 0, -100, 5_065_500)  # One cell, and 400 m of the next.
    data = write_raster(tmp_path / item_id / "B04.tif", 1500, transform=transform).read_bytes()
    records, request_json = store.import_path(source, tmp_path), create_request(612_000)
    before = plan_cells(source, [], request_json)[1]
    plan_data, after = plan_cells(source, records, request_json)
    assert after[612_000][0] != before[612_000][0]
    assert list(map(store.read_href, after[612_000][1])) == [data]
    assert (after[618_000], after[624_000]) == (before[618_000], before[624_000])
    assert plan_cells(source, records, create_request(624_000))[1] == {624_000: after[624_000]}
    assert plan_cells(source, records, planner.pin_request(request_json, plan_data))[1] == after


@pytest.mark.parametrize("has_only_bbox", [False, True])
def test_whole_file_is_no_crop_of_an_approximate_footprint(store, tmp_path, server, has_only_bbox):
    item_id, transform = "S2A_32TPR_20240601_0_L2A", rasterio.Affine(2000, 0, 600_000, 0, -2000, 5_128_000)
    write_raster(tmp_path / item_id / "B04.tif", 1500, transform=transform)
    tile = shapely.box(600_000, 5_000_000, 728_000, 5_128_000)
    geometry = rasterio.warp.transform_geom("EPSG:32632", "EPSG:4326", tile)
    item = create_item(item_id, bounds=shapely.geometry.shape(geometry).bounds)
    server.items, source = [item if has_only_bbox else item | {"geometry": geometry}], server.create_source()
    (scene,) = list_scenes(source, imports=store.import_path(source, tmp_path))
    assert scene.crop is None and store.read_href(scene.bands[0].href)
