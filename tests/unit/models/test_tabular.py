import io
import json

import geopandas
import joblib
import numpy as np
import pandas
import pyarrow.parquet
import pytest
import rasterio.features
import shapely
from rasterio.io import MemoryFile
from skl2onnx import to_onnx
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LinearRegression, LogisticRegression

from nearcube.errors import InvalidRequestError
from nearcube.models.runner import ModelFailure
from nearcube.sources.recipes import resolve_recipe
from nearcube.spec.cells import GeoBox
from nearcube.spec.request_features import check_features
from nearcube.spec.source import Source
from tests.support.models import GEOBOX, write_cube
from tests.support.requests import create_features, create_request, select_cells

FEATURE_NAMES = [f"{band}_2024-{month:02}-01" for band in ("B04", "B08") for month in (1, 2, 3)]
TRAINING_MATRIX = np.random.default_rng(1).uniform(0, 0.5, (200, 6)).astype(np.float32)
TRAINING_LABELS = np.where(TRAINING_MATRIX[:, 0] > TRAINING_MATRIX[:, 5], "wheat", "maize")


@pytest.fixture
def matrix(reflectance):
    return reflectance.reshape(6, -1).T


@pytest.fixture
def load_estimator(load_request, tmp_path):
    def load(estimator, extension="joblib", **options):
        path = tmp_path / f"model.{extension}"
        if extension == "onnx":
            path.write_bytes(to_onnx(estimator, TRAINING_MATRIX).SerializeToString())
        else:
            joblib.dump(estimator, path)
        return load_request(model={"path": path, **options})

    return load


def predict_pixels(model, cube_path):
    """Return the masked (pixel, layer) prediction, the layer names and the class names."""
    with MemoryFile(model.predict(cube_path)["prediction.tif"]) as file, file.open() as raster:
        class_names = json.loads(raster.tags().get("CLASS_NAMES", "{}"))
        return raster.read(masked=True).reshape(raster.count, -1).T, raster.descriptions, class_names


def read_samples(model, cube_path):
    return geopandas.read_parquet(io.BytesIO(model.predict(cube_path)["samples.parquet"]))


@pytest.mark.parametrize("extension", ["joblib", "onnx"])
def test_classifier_equals_direct_call(load_estimator, cube_path, matrix, extension):
    estimator = LogisticRegression().fit(TRAINING_MATRIX, TRAINING_LABELS)
    model = load_estimator(estimator, extension, features=["B04", "B08"])
    labels, _, class_names = predict_pixels(model, cube_path)
    assert np.flatnonzero(labels.mask).tolist() == [0, 1]
    assert [class_names[str(value)] for value in labels[2:, 0]] == estimator.predict(matrix[2:]).tolist()
    assert list(model.stamp.library_versions) == ["onnxruntime" if extension == "onnx" else "scikit-learn"]

    entry_point = "output_probability" if extension == "onnx" else "predict_proba"
    model = load_estimator(estimator, extension, features=FEATURE_NAMES, entry_point=entry_point)
    probabilities, layer_names, _ = predict_pixels(model, cube_path)
    assert layer_names == ("maize", "wheat")
    np.testing.assert_allclose(probabilities.data[2:], estimator.predict_proba(matrix[2:]), atol=1e-5)


@pytest.mark.parametrize("extension", ["joblib", "onnx"])
def test_regressor_uses_declared_order_and_fill_value(load_estimator, cube_path, matrix, extension):
    estimator = LinearRegression().fit(TRAINING_MATRIX, TRAINING_MATRIX @ np.arange(1, 7))
    features = ["b08_t-1", "B04", "B08_t0", "B08_2024-01-15"]  # The last day has no acquisition.
    model = load_estimator(estimator, extension, features=features, params={"missing": -1})
    values, _, _ = predict_pixels(model, cube_path)
    assert np.flatnonzero(values.mask).tolist() == [0]
    expected = np.nan_to_num(matrix[1:, [5, 0, 1, 2, 3]], nan=-1) @ np.arange(1, 6) - 6
    np.testing.assert_allclose(values.data[1:, 0], expected, atol=1e-4)


@pytest.mark.parametrize(
    ("labels", "params", "expected_names"),
    [
        ((1, 2), {"class_names": ["maize", "wheat"]}, {"1": "maize", "2": "wheat"}),
        ((1, 2), {"class_names": ["none", "maize", "wheat"]}, {"0": "none", "1": "maize", "2": "wheat"}),
        (("m", "w"), {"class_colors": {"w": "#ebc850"}}, {"0": "m", "1": "w"}),
    ],
)
def test_class_styles_follow_the_classes(load_estimator, cube_path, labels, params, expected_names):
    estimator = LogisticRegression().fit(TRAINING_MATRIX, np.where(TRAINING_LABELS == "maize", *labels))
    model = load_estimator(estimator, features=FEATURE_NAMES, params=params)
    assert predict_pixels(model, cube_path)[2] == expected_names


def test_swapped_bands_of_another_year_are_refused(load_estimator, cube_path):
    table = pandas.DataFrame(
        TRAINING_MATRIX, columns=[name.replace("2024", "2023") for name in FEATURE_NAMES]
    )
    estimator = LogisticRegression().fit(table, TRAINING_LABELS)
    assert load_estimator(estimator, features=["B04", "B08"]).predict(cube_path)
    with pytest.raises(ModelFailure, match="order of training"):
        load_estimator(estimator, features=["B08", "B04"]).predict(cube_path)


def test_invalid_features_are_refused(load_estimator, cube_path):
    named = LogisticRegression().fit(
        pandas.DataFrame(TRAINING_MATRIX, columns=FEATURE_NAMES), TRAINING_LABELS
    )
    for options, message in (
        ({"features": FEATURE_NAMES[::-1]}, "order of training"),
        ({"features": ["B08", "B04"]}, "order of training"),
        ({"features": ["B04"]}, "takes 6 features"),
        ({"features": ["B04", "B11"]}, "unknown feature 'B11'"),
        ({"features": ["B04_2023-01-01"]}, "not a time step"),
        ({"params": {"mising": 0}}, "unknown field"),
        ({"entry_point": "classify"}, "no method 'classify'"),
    ):
        with pytest.raises(ModelFailure, match=message):
            load_estimator(named, **options).predict(cube_path)
    with pytest.raises(ModelFailure, match="features is required"):
        load_estimator(LogisticRegression().fit(TRAINING_MATRIX, TRAINING_LABELS))


def test_features_are_checked_without_cube():
    source = Source(name="s2", url="http://127.0.0.1/stac", collection="s2", profile="sentinel-2-l2a")
    recipe = resolve_recipe(source, create_request())
    check_features([*FEATURE_NAMES, "B04", "B08_t5"], recipe)
    for name in ("B11", "B11_t0", "B04_2024-04-01"):
        with pytest.raises(InvalidRequestError, match=name[:3]):
            check_features([name], recipe)


def test_samples_equal_rasterized_labels(load_request, cube_path, reflectance):
    circle = shapely.Point(600_280, 5_500_100).buffer(72) - shapely.Point(600_280, 5_500_100).buffer(21)
    geometries = [circle, shapely.Point(600_010, 5_500_200), shapely.Point(599_999, 5_500_100)]
    labels = geopandas.GeoDataFrame(
        {"name": list("abc"), "crop": [1, 2, 3], "x": 0.5}, geometry=geometries, crs=32631
    )
    samples = read_samples(
        load_request(sample={"labels": labels.to_crs(4326), "id_column": "name"}), cube_path
    )
    transform = rasterio.Affine(10, 0, GEOBOX.left, 0, -10, GEOBOX.top)
    pixels = np.argwhere(rasterio.features.rasterize([circle], (20, 30), transform=transform)).tolist()
    expected = [["a", 1, 0.5, *pixel] for pixel in pixels] + [["b", 2, 0.5, 0, 1]]
    assert samples[["field_id", "crop", "label_x", "row", "column"]].to_numpy().tolist() == expected
    expected_features = reflectance[:, :, samples["row"], samples["column"]].reshape(6, -1).T
    np.testing.assert_array_equal(samples[FEATURE_NAMES], expected_features)
    np.testing.assert_allclose(samples.to_crs(32631).get_coordinates(), samples[["x", "y"]], rtol=1e-12)


def test_cell_without_labels_has_same_schema(load_request, cube_path, stored_values, tmp_path):
    points = [shapely.Point(600_015, 5_500_195), shapely.Point(500_000, 0)]
    model = load_request(sample={"labels": create_features(points, 32631, crop=[None, "rye"])})
    other_geobox = GeoBox(32733, 0, 5e6, 10, 30, 20)
    paths = cube_path, write_cube(tmp_path / "other", stored_values, other_geobox)
    first, second = (
        pyarrow.parquet.read_table(io.BytesIO(model.predict(path)["samples.parquet"])) for path in paths
    )
    assert (len(first), len(second), first.schema) == (1, 0, second.schema)


def test_zone_overlap_is_sampled_once(load_request, stored_values, tmp_path):
    field = shapely.box(5.999, 45, 6.001, 45.001)
    keys = {
        "region": None,
        "grid": {"cell_size": [30, 20]},
        "sample": {"labels": create_features([field, shapely.Point(6, 45.0005)])},
    }
    model = load_request(**keys)
    paths = [
        write_cube(tmp_path / name, stored_values, cell.geobox) for name, cell in select_cells(**keys).items()
    ]
    counts = pandas.concat([read_samples(model, path) for path in paths])["field_id"].value_counts()
    assert counts[0] == pytest.approx(
        geopandas.GeoSeries([field], crs=4326).to_crs(32631).area[0] / 100, rel=0.1
    )
    assert counts[1] == 1


def test_model_trained_on_samples_applies_to_longer_cube(
    load_request, load_estimator, cube_path, stored_values, matrix, tmp_path
):
    boxes = [shapely.box(x, 5_500_100, x + 100, 5_500_200) for x in (600_000, 600_100)]
    samples = read_samples(
        load_request(sample={"labels": create_features(boxes, 32631, crop=[7, 300])}), cube_path
    )
    estimator = RandomForestClassifier(5, random_state=0, n_jobs=2).fit(
        samples[FEATURE_NAMES], samples["crop"]
    )
    longer_cube = write_cube(
        tmp_path / "longer", np.concatenate([stored_values, stored_values[::-1]], axis=1)
    )
    labels, _, _ = predict_pixels(load_estimator(estimator), longer_cube)
    assert np.flatnonzero(labels.mask).tolist() == [0]  # A forest accepts NaN.
    np.testing.assert_array_equal(
        labels.data[1:, 0], estimator.predict(pandas.DataFrame(matrix[1:], columns=FEATURE_NAMES))
    )
