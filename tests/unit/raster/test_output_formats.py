"""Cubes and predictions as other tools read them."""

import pickle
import shutil
from types import SimpleNamespace

import numcodecs
import numpy as np
import pytest
import rasterio
import rasterio.vrt
import rioxarray  # noqa: F401
import xarray
from msgspec.structs import replace
from rio_cogeo import cog_validate

from nearcube.client.zarr_v2 import convert_cube
from nearcube.raster.cog import encode_cog
from nearcube.raster.dataset import open_cube
from nearcube.raster.shards import ShardWriter
from nearcube.raster.variables import list_variables
from nearcube.raster.work_grids import WorkGrid
from nearcube.raster.workspace import get_buffer
from nearcube.spec.cells import GeoBox
from nearcube.storage.object_file import ObjectReader
from tests.support.rasters import (
    CELL,
    assemble_scene,
    build_object,
    create_raster,
    create_recipe,
    create_scene,
    extract_zarr,
    open_with_xarray,
    read_stored_values,
)


def get_transform(geobox):
    return rasterio.Affine(geobox.resolution, 0, geobox.left, 0, -geobox.resolution, geobox.top)


@pytest.fixture(scope="module", params=["int16", "float32"])
def cube_path(request, tmp_path_factory):
    recipe = create_recipe("month", dtype=request.param, max_gap=1)
    return build_object(
        tmp_path_factory.mktemp("cube"), recipe, [create_scene(day, day) for day in (0, 1, 45)]
    )


@pytest.mark.parametrize("consolidated", [True, False])
def test_rioxarray_finds_place_and_time(cube_path, consolidated):
    cube = open_with_xarray(cube_path, consolidated=consolidated)
    assert set(cube.data_vars) == {"B04", "B11", "B01"}
    assert cube.rio.crs.to_epsg() == cube.B04.rio.crs.to_epsg() == CELL.geobox.epsg
    assert cube.rio.transform() == cube.rio.transform(recalc=True) == get_transform(CELL.geobox)
    assert cube.time.dt.strftime("%F").values.tolist() == [f"2024-0{month}-01" for month in range(3, 8)]
    assert 0.1 < cube.B04.mean() < 0.4
    assert cube.B04[-1].isnull().all()


def test_zarr_v2_is_the_same_dataset_in_xarray_and_gdal(cube_path, tmp_path):
    directory = shutil.copytree(extract_zarr(cube_path), tmp_path / "cube.zarr")
    convert_cube(directory)
    for consolidated in (True, False):
        cube = xarray.open_zarr(directory, chunks=None, zarr_format=2, consolidated=consolidated)
        xarray.testing.assert_identical(cube, open_with_xarray(cube_path))
    for name, expected in read_stored_values(cube_path).items():
        with rasterio.open(f'ZARR:"{directory}":/{name}') as dataset:
            assert (dataset.crs.to_epsg(), dataset.transform) == (32632, get_transform(CELL.geobox))
            assert dataset.scales[0] == cube[name].encoding.get("scale_factor", 1)
            np.testing.assert_array_equal(dataset.read(masked=True).astype(float).filled(np.nan), expected)


def test_zarr_v2_cube_may_have_no_time_step(tmp_path):
    directory = extract_zarr(build_object(tmp_path, create_recipe(), []))
    convert_cube(directory)
    assert xarray.open_zarr(directory, chunks=None).B04.values.shape == (0, 70, 85)


@pytest.mark.parametrize("dtype", ["int16", "float32"])
@pytest.mark.parametrize("repeat_count", [1, 2, 3, 6])
def test_repeated_columns_decode_with_library_blosc(dtype, repeat_count):
    variable, random, frames = list_variables(create_recipe(dtype=dtype))[0], np.random.default_rng(0), []
    writer = SimpleNamespace(append=lambda name, data: frames.append(bytes(data)) or 0)
    shapes = [(height, width) for height in (1, 2, 7) for width in (*range(6, 40), 130, 162, 255)]
    for height, width in [*shapes, (13, 5460), (13, 5462), (13, 10922), (13, 10924), (550, 600)]:
        column_starts = np.arange(width) % repeat_count == 0
        work_grid = WorkGrid(0, np.ones(height, bool), column_starts)
        planes = get_buffer("test planes", (1, work_grid.plane_size), dtype)
        planes[:] = random.integers(-32767, 32768, planes.shape)
        values = planes[0, : height * work_grid.stride].reshape(height, -1)
        values[1::3, 3:] = values[:-1:3, 3:]
        shard = ShardWriter(writer, variable, replace(CELL.geobox, height=height, width=width), 1)
        shard.write_planes([0], planes, work_grid)
        expected = values[:, column_starts.cumsum() - 1]
        assert numcodecs.Blosc().decode(frames[-1]) == expected.tobytes()
    assert repeat_count % 2 or len(frames[-1]) < expected.nbytes * 0.4


def test_open_cube_equals_open_zarr(cube_path):
    expected = open_with_xarray(cube_path).astype("float32")
    with ObjectReader(cube_path) as reader:
        cube = open_cube(reader)
        assert list(cube.data_vars) == ["B04", "B11", "B01"]
        assert {name: item.dtype for name, item in cube.variables.items()} == {
            name: item.dtype for name, item in expected.variables.items()
        }
        for selection in (
            {"time": 0},
            {"time": [2, 0, 2], "x": slice(None, None, -1)},
            {"time": slice(0), "y": 5},
            {"y": [9, 3], "x": [1, 80, 4]},
            {"time": 2, "y": -1, "x": 7},
            {"y": xarray.DataArray([1, 60]), "x": xarray.DataArray([70, 2])},
        ):
            xarray.testing.assert_identical(cube.isel(selection), expected.isel(selection))
        xarray.testing.assert_identical(open_cube(reader).chunk(time=1).compute(), expected)
        copy = pickle.dumps(cube.copy(deep=True))
    xarray.testing.assert_identical(pickle.loads(copy), expected)


@pytest.mark.parametrize("width", [1, 7, 64, 600, 4096])
def test_chunks_of_any_content_decode_with_zarr(tmp_path, width):
    random = np.random.default_rng(width)
    shape = 201, width
    noise = random.integers(-32767, 32768, shape, "int16")
    planes = [noise, np.ones(shape, "int16"), noise * (random.random(shape) < random.random((201, 1)) / 4)]
    cell = replace(CELL, geobox=replace(CELL.geobox, width=width, height=201))
    grid = "EPSG:32632", tuple(get_transform(cell.geobox))[:6]
    bands = [create_raster(str(index), planes[index], *grid, None, 64, scale=1e-4) for index in range(3)]
    path = build_object(tmp_path, create_recipe(mask=None), [assemble_scene("scene", 0, bands, None)], cell)
    stored = open_with_xarray(path, mask_and_scale=False)[["B04", "B11", "B01"]]
    np.testing.assert_array_equal(stored.to_array()[:, 0], planes)
    np.testing.assert_array_equal(np.concatenate(list(read_stored_values(path).values())), planes)


@pytest.mark.parametrize(
    ("resampling", "epsg", "resolution"),
    [
        ("nearest", 32633, 10.0),
        ("nearest", 32632, 20.0),
        ("bilinear", 32632, 10.0),
        ("bilinear", 32632, 20.0),
    ],
)
def test_resampling_equals_gdal(tmp_path, resampling, epsg, resolution):
    source = create_scene(0, 0, epsg)
    cell = replace(CELL, geobox=replace(CELL.geobox, resolution=resolution, width=50, height=45))
    recipe = create_recipe(mask=None, resampling=resampling)
    cube = read_stored_values(build_object(tmp_path, recipe, [source], cell))
    for band, values in zip(source.bands, cube.values(), strict=True):
        size, _, left, _, _, top = band.layer.header.transform
        data = encode_cog(band.pixels, GeoBox(epsg, left, top, size, *band.pixels.shape), nodata=0)
        options = {"crs": "EPSG:32632", "transform": get_transform(cell.geobox), "width": 50, "height": 45}
        options |= {"resampling": rasterio.enums.Resampling[resampling], "tolerance": 1e-12}
        # A VRT otherwise estimates the scale from a source window that includes its padding.
        options |= {"XSCALE": size / resolution, "YSCALE": size / resolution}
        with (
            rasterio.MemoryFile(data) as file,
            file.open() as dataset,
            rasterio.vrt.WarpedVRT(dataset, **options) as warped,
        ):
            np.testing.assert_allclose(np.nan_to_num(values), warped.read(), 0, resampling == "bilinear")


@pytest.mark.parametrize(
    ("geobox", "dtype", "layer_count"),
    [
        (GeoBox(32632, 6e5, 5e6, 10, 600, 550), "float32", 3),
        (GeoBox(4326, 12, 48, 0.001, 30, 28), "int16", 1),
        (GeoBox(32733, 6e5, 5e6, 10, 2049, 3), "float64", 2),
    ],
)
def test_prediction_is_a_valid_cog(tmp_path, geobox, dtype, layer_count):
    values = np.random.default_rng(0).normal(0, 99, (layer_count, geobox.height, geobox.width)).astype(dtype)
    names = ("a<b", "é & ü", "c")[:layer_count]
    path = tmp_path / "prediction.tif"
    path.write_bytes(encode_cog(values, geobox, -1, names, {"NOTE": '{"1": "<&>"}'}))
    assert cog_validate(path, strict=True, quiet=True) == (True, [], [])
    with rasterio.open(path) as dataset:
        np.testing.assert_array_equal(dataset.read(), values)
        assert (dataset.crs.to_epsg(), dataset.transform) == (geobox.epsg, get_transform(geobox))
        assert (dataset.nodata, dataset.descriptions, dataset.tags()["NOTE"]) == (-1, names, '{"1": "<&>"}')


def test_class_colors_without_nodata():
    data = encode_cog(np.ones((70, 85), "uint8"), CELL.geobox, colors={1: (10, 20, 30)})
    with rasterio.MemoryFile(data) as file, file.open() as dataset:
        assert (dataset.nodata, dataset.colormap(1)[1]) == (None, (10, 20, 30, 255))
