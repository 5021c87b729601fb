"""Mosaics, read back with GDAL and rioxarray."""

import json

import numpy as np
import pyproj
import pytest
import rasterio
import rioxarray
import shapely
from rio_cogeo import cog_validate

from nearcube.errors import InvalidRequestError

UTM_REGION = {"bbox": [600_100, 5_300_100, 607_000, 5_306_000], "crs": "EPSG:32632"}


def project_points(x, y, source, target):
    return pyproj.Transformer.from_crs(source, target, always_xy=True).transform(x, y)


def compute_centres(geobox, epsg):
    rows, columns = np.indices((geobox.height, geobox.width)) + 0.5
    x, y = geobox.left + columns * geobox.resolution, geobox.top - rows * geobox.resolution
    return np.array(project_points(x, y, geobox.epsg, epsg))


def fill_cell(geobox, value=1, dtype="uint8"):
    return np.full((geobox.height, geobox.width), value, dtype)


def assert_valid_cog(path):
    assert cog_validate(path, strict=True, quiet=True) == (True, [], [])
    with rasterio.open(path) as dataset:
        assert dataset.tags(ns="IMAGE_STRUCTURE")["LAYOUT"] == "COG"


@pytest.mark.parametrize(
    ("longitude", "latitude", "local_epsg", "options"),
    [
        (12, 48, 32632, {}),
        (12, 48, 32632, {"crs": "EPSG:3035"}),
        (12, 48, 32632, {"crs": 4326}),
        (30, 0, 32635, {}),
        (180, -17, 32760, {}),
    ],
)
def test_every_region_pixel_has_the_value_of_its_position_across_zones(
    run_export, longitude, latitude, local_epsg, options
):
    centre = shapely.Point(longitude, latitude)
    region = centre.buffer(0.035).difference(centre.buffer(0.01))
    path = run_export(
        "map.tif",
        region,
        lambda geobox: compute_centres(geobox, local_epsg).astype("int32"),
        layer_names=("x", "y"),
        **options,
    )

    assert_valid_cog(path)
    mosaic = rioxarray.open_rasterio(path, masked=True)
    assert mosaic.attrs["long_name"] == ("x", "y")
    positions = np.array(project_points(*np.meshgrid(mosaic.x, mosaic.y), mosaic.rio.crs, local_epsg))
    has_data = mosaic.notnull().values[0]
    assert np.hypot(*(mosaic.values - positions))[has_data].max() < 9  # Half a diagonal, plus truncation.
    local_region = shapely.transform(
        region, lambda x, y: project_points(x, y, 4326, local_epsg), interleaved=False
    )
    assert (shapely.contains_xy(local_region, *positions) != has_data).sum() <= 2
    assert has_data.sum() * 100 == pytest.approx(local_region.area, rel=1e-3) or mosaic.rio.crs.is_geographic


def test_pixels_and_overviews_of_one_zone_are_exact(run_export):
    path = run_export("map.tif", UTM_REGION, lambda geobox: compute_centres(geobox, 32632))

    mosaic = rioxarray.open_rasterio(path)
    assert mosaic.rio.bounds() == tuple(UTM_REGION["bbox"])
    np.testing.assert_array_equal(mosaic, np.meshgrid(mosaic.x, mosaic.y))
    np.testing.assert_array_equal(rioxarray.open_rasterio(path, overview_level=0), mosaic[:, ::2, ::2])


@pytest.mark.parametrize(("far_point", "expected_epsg"), [((11.5, 57.0), 32632), ((-60.2, -30.1), 6933)])
def test_scattered_cells_give_a_sparse_file(run_export, far_point, expected_epsg):
    points = [(7.1, 44.2), far_point]
    path = run_export("map.tif", shapely.MultiPoint(points).buffer(0.002), fill_cell)

    assert_valid_cog(path)
    with rasterio.open(path) as dataset:
        assert dataset.crs.to_epsg() == expected_epsg
        assert path.stat().st_size < dataset.width * dataset.height / 10_000
        positions = [project_points(*point, 4326, expected_epsg) for point in [*points, np.mean(points, 0)]]
        assert [value[0] for value in dataset.sample(positions)] == [1, 1, dataset.nodata]


def test_point_region_keeps_the_pixel_of_each_point(run_export):
    points = [(600_000, 5_300_000), (600_505, 5_300_505), (601_000, 5_301_000)]
    path = run_export(
        "map.tif", {"type": "MultiPoint", "coordinates": points, "crs": "EPSG:32632"}, fill_cell
    )

    with rasterio.open(path) as dataset:
        assert dataset.read(masked=True).count() == 3
        assert [value[0] for value in dataset.sample(points)] == [1, 1, 1]


def test_class_names_and_colours_are_stored(run_export, tmp_path):
    classes_path = tmp_path / "classes.yaml"
    classes_path.write_bytes('\ufeff0: no\r\n1: {name: "maïs <&> \\"x\\"", color: "#ffcc00"}\r\n'.encode())
    path = run_export(
        "map.tif", UTM_REGION, lambda geobox: fill_cell(geobox, dtype="int64"), classes=classes_path
    )

    assert_valid_cog(path)
    with rasterio.open(path) as dataset:
        assert json.loads(dataset.tags()["CLASS_NAMES"]) == {"0": "no", "1": 'maïs <&> "x"'}
        assert dataset.colormap(1)[1] == (255, 204, 0, 255)
        assert (dataset.read() == 1).all()


def test_nodata_never_hides_a_predicted_value(run_export):
    path = run_export("map.tif", UTM_REGION, lambda geobox: fill_cell(geobox, np.arange(geobox.width) % 256))

    with rasterio.open(path) as dataset:
        assert set(np.unique(dataset.read(masked=True)).tolist()) == set(range(256))


def test_failed_cells_and_cell_nodata_are_nodata(run_export):
    def predict(geobox):
        if geobox.left != 603_000:
            return fill_cell(geobox, np.arange(geobox.width) % 2 * 8 - 1, "int16")

    mosaic = rioxarray.open_rasterio(
        run_export("map.tif", UTM_REGION, predict, nodata=-1, clip=False), masked=True
    )

    assert mosaic.rio.bounds()[::2] == (600_000, 609_000)
    expected_row = np.where((mosaic.x // 10 % 2 == 1) & (mosaic.x // 3000 != 201), 7, np.nan)
    np.testing.assert_array_equal(mosaic[0], np.broadcast_to(expected_row, mosaic.shape[1:]))


@pytest.mark.parametrize("options", [{"classes": {7: "wheat"}}, {"resolution": 13}])
@pytest.mark.parametrize("nodata", [-9999, -(2**31)])
def test_cell_nodata_survives_narrowing_and_resampling(run_export, nodata, options):
    def predict(geobox):
        return fill_cell(geobox, np.where(np.arange(geobox.width) % 2, 7, nodata), "int32")

    with rasterio.open(run_export("map.tif", UTM_REGION, predict, nodata=nodata, **options)) as dataset:
        assert np.unique(dataset.read(masked=True).compressed()).tolist() == [7]


@pytest.mark.parametrize(
    ("predict", "options", "message"),
    [
        (lambda geobox: {"value": 1}, {}, "no raster predictions"),
        (lambda geobox: [fill_cell(geobox)] * (1 + (geobox.left > 600_000)), {}, "cannot be combined"),
        (fill_cell, {"resolution": 0.001}, "coarser"),
        (fill_cell, {"crs": 1}, "EPSG:1 is not"),
        (fill_cell, {"classes": {1: {"name": "a", "color": "red"}}}, "color"),
    ],
)
def test_invalid_mosaic_is_refused(run_export, predict, options, message):
    with pytest.raises(InvalidRequestError, match=message):
        run_export("map.tif", UTM_REGION, predict, **options)
