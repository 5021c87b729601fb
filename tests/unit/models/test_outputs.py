import json

import numpy as np
import pytest
from rasterio.io import MemoryFile

from nearcube.models.examples import crop_model
from nearcube.models.runner import ModelFailure
from nearcube.spec.cells import GeoBox
from tests.support.models import GEOBOX, NODATA, write_cube


@pytest.mark.parametrize(
    "expression",
    [
        "cube.B04.values",
        "cube.B04",
        "cube.B04.transpose('x', 'time', 'y')",
        "cube.B04.sortby('y')",
        "cube.B04.to_dataset('time').rename(dict(zip(cube.indexes['time'], 'abc')))",
    ],
)
def test_raster_is_georeferenced(load_statements, cube_path, reflectance, expression):
    files = load_statements(f"return {expression}").predict(cube_path)
    with MemoryFile(files["prediction.tif"]) as file, file.open() as raster:
        assert (raster.crs.to_epsg(), tuple(raster.bounds)) == (GEOBOX.epsg, GEOBOX.bounds)
        assert np.isnan(raster.nodata)
        np.testing.assert_array_equal(raster.read(), reflectance[0])


@pytest.mark.parametrize(
    ("expression", "dtype", "nodata", "value"),
    [
        ("np.ones((20, 30), bool)", "uint8", None, 1),
        ("np.full((20, 30), -5)", "int32", None, -5),
        ("np.ma.masked_all((20, 30), 'int16')", "int16", 32767, 32767),
    ],
)
def test_raster_dtype(load_statements, cube_path, expression, dtype, nodata, value):
    files = load_statements(f"return {expression}").predict(cube_path)
    with MemoryFile(files["prediction.tif"]) as file, file.open() as raster:
        assert (raster.dtypes, raster.nodata, np.unique(raster.read()).tolist()) == (
            (dtype,),
            nodata,
            [value],
        )


def test_dict_becomes_json(load_statements, cube_path):
    model = load_statements(
        "return {'count': cube.B04.count(), 'mean': np.float32('nan'),"
        "'area': {np.int64(2): np.float64(0.5)},"
        "'flags': np.array([True]), 'peak': cube.time[1], 'name': np.str_('wheat')}"
    )
    expected = {
        "count": 1796,
        "mean": None,
        "area": {"2": 0.5},
        "flags": [True],
        "peak": "2024-02-01",
        "name": "wheat",
    }
    assert json.loads(model.predict(cube_path)["prediction.json"]) == expected


@pytest.mark.parametrize(
    ("expression", "message"),
    [
        ("None", "returned NoneType; expected a dict"),
        ("np.zeros((30, 20))", r"shape \(30, 20\).*y=20, x=30"),
        ("np.zeros((20, 30, 2))", "shape"),
        ("cube.B04.mean()", "shape"),
        ("np.full((20, 30), 'wheat')", "dtype"),
        ("np.full((20, 30), 1 << 40)", "32 bits"),
        ("cube.B04.assign_coords(x=cube.x + 10)", "x coordinates"),
        ("{'model': object()}", "not JSON"),
    ],
)
def test_invalid_result_is_model_error(load_statements, cube_path, expression, message):
    with pytest.raises(ModelFailure, match=message) as failure:
        load_statements(f"return {expression}").predict(cube_path)
    assert failure.value.reason == "model_error"


def test_example_classifies_seasons(load_request, tmp_path):
    ndvi = np.full((12, 1, 6), 0.15)
    ndvi[:, 0, crop_model.WATER] = -0.3
    ndvi[:, 0, crop_model.PERENNIAL] = ndvi[3:5, 0, crop_model.WINTER_CROP] = 0.8
    ndvi[6:8, 0, crop_model.SUMMER_CROP] = 0.8
    values = (2000 * np.stack([1 - ndvi, 1 + ndvi])).astype(np.int16)
    values[..., crop_model.NO_DATA] = values[:, 3] = NODATA
    cube_path = write_cube(tmp_path / "cube", values, GeoBox(32631, 0, 10, 10, 6, 1))
    files = load_request(model={"path": crop_model.__file__}).predict(cube_path)
    with MemoryFile(files["prediction.tif"]) as file, file.open() as raster:
        assert (raster.read(1).tolist(), raster.nodata) == ([list(range(6))], 0)
        assert json.loads(raster.tags()["CLASS_NAMES"])["5"] == "summer crop"
        assert raster.colormap(1)[5][:3] == crop_model.CLASS_COLORS[5]
