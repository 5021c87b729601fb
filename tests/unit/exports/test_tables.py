"""Cell, field and sample tables, read back with GeoPandas."""

import csv
import io

import geopandas
import numpy as np
import pytest
import shapely

from nearcube.errors import InvalidRequestError

# Three cells in a row, with their borders at x = 603,000 and 606,000.
REGION = {"bbox": [600_100, 5_300_100, 607_000, 5_301_000], "crs": "EPSG:32632"}
READERS = {"parquet": geopandas.read_parquet, "gpkg": lambda path: geopandas.read_file(path, layer=0)}


def predict_values(geobox):
    if geobox.left < 606_000:
        return {"left": -int(geobox.left), "State": "@x", "fid": 0.5, "=name": [1, 2], "geom": "007"}


def predict_cell_number(geobox):
    if geobox.left < 606_000:
        return np.full((geobox.height, geobox.width), geobox.left // 3000 - 199, "uint8")


def write_fields(directory, geometries, epsg):
    path = directory / "fields.gpkg"
    geopandas.GeoDataFrame({"name": list(geometries)}, geometry=list(geometries.values()), crs=epsg).to_file(
        path
    )
    return path


@pytest.mark.parametrize("extension", READERS)
def test_cell_table_has_states_values_and_footprints(run_export, extension):
    table = READERS[extension](run_export(f"cells.{extension}", REGION, predict_values))

    assert list(table.state) == ["done", "done", "failed"]
    assert list(table.loc[0, ["left", "user_State", "=name", "geom"]]) == [-600_000, "@x", "[1,2]", "007"]
    np.testing.assert_allclose(
        table.to_crs(32632).bounds.minx, [600_000, 603_000, 606_000], atol=0.01, rtol=0
    )


def test_csv_text_is_not_a_formula_and_numbers_are_unchanged(run_export):
    rows = list(csv.DictReader(run_export("cells.csv", REGION, predict_values).read_text().splitlines()))

    assert (rows[0]["left"], rows[0]["user_State"], rows[0]["'=name"]) == ("-600000", "'@x", "[1,2]")
    assert rows[2]["message"] == "'=1+1"


@pytest.mark.parametrize("extension", READERS)
def test_field_statistics_count_each_pixel_once(run_export, tmp_path, extension):
    geometries = {
        "two cells": shapely.box(602_900, 5_300_200, 603_300, 5_300_300),
        "overlapping": shapely.box(602_900, 5_300_200, 603_000, 5_300_300),
        "half failed": shapely.box(605_900, 5_300_200, 606_100, 5_300_300),
        "border point": shapely.Point(603_000, 5_300_200),
        "outside": shapely.box(500_000, 5_000_000, 500_100, 5_000_100),
    }
    fields = write_fields(tmp_path, geometries, 32632)
    path = run_export(
        f"result.{extension}", REGION, predict_cell_number, fields=fields, classes={1: "wheat", 2: "maize"}
    )

    table = READERS[extension](path)
    assert list(table.name) == list(geometries)
    assert list(table.pixel_count) == [400, 100, 100, 1, 0]
    assert list(table.coverage) == [1, 1, 0.5, 1, 0]
    assert list(table.class_name.fillna("")) == ["maize", "wheat", "maize", "maize", ""]
    np.testing.assert_array_equal(table.majority_fraction, [0.75, 1, 1, 1, np.nan])
    assert table.to_crs(32632).geometry[0].hausdorff_distance(geometries["two cells"]) < 0.01


def test_field_across_zones_is_counted_once(run_export, tmp_path):
    field = shapely.box(11.99, 48.0, 12.01, 48.01)
    fields = write_fields(tmp_path, {"polygon": field, "point": shapely.Point(12.0001, 48.005)}, 4326)

    def predict(geobox):
        return np.full((2, geobox.height, geobox.width), [[[0.25]], [[np.nan]]], "float32")

    table = geopandas.read_parquet(
        run_export(
            "result.parquet",
            field,
            predict,
            layer_names=("ndvi", "empty"),
            grid={"cell_size": 50},
            fields=fields,
        )
    )

    assert list(table.ndvi_pixel_count) == [pytest.approx(table.to_crs(32632).area[0] / 100, rel=0.005), 1]
    assert list(table.coverage) == [1, 1]
    assert list(table.ndvi_mean) == [0.25, 0.25]
    assert list(table.empty_pixel_count) == [0, 0]


@pytest.mark.parametrize("extension", READERS)
def test_samples_with_different_columns_are_concatenated(run_export, extension):
    def sample_cell(geobox):
        row_count = int(geobox.left // 3000 - 200)
        table = geopandas.GeoDataFrame(
            {f"day{row_count}": np.ones(row_count)}, geometry=[shapely.Point(10, 48)] * row_count, crs=4326
        )
        table.to_parquet(file := io.BytesIO())
        return file.getvalue()

    table = READERS[extension](run_export(f"samples.{extension}", REGION, sample_cell))

    assert list(table.cell_id.value_counts()) == [2, 1]
    np.testing.assert_array_equal(table[["day1", "day2"]], [[1, np.nan], [np.nan, 1], [np.nan, 1]])
    assert table.to_crs(4326).geometry[0] == shapely.Point(10, 48)


def test_output_cannot_overwrite_the_fields_file(run_export, tmp_path):
    fields = write_fields(tmp_path, {"point": shapely.Point(12, 48)}, 4326)
    with pytest.raises(InvalidRequestError, match="also an input"):
        run_export(fields.name, REGION, predict_cell_number, fields=fields)


def test_only_an_exported_geopackage_is_replaced(run_export, tmp_path):
    farm_path = tmp_path / "farm.gpkg"
    geopandas.GeoSeries([shapely.Point(12, 48)], crs=4326).to_file(farm_path, layer="fields")
    with pytest.raises(InvalidRequestError, match="would delete the layers fields"):
        run_export("farm.gpkg", REGION, predict_cell_number, fields=f"{farm_path}#fields")
    assert run_export("a.gpkg", REGION, predict_cell_number) == run_export(
        "a.gpkg", REGION, predict_cell_number
    )
