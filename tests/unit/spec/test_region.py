import datetime
import json
import shutil
from pathlib import Path

import geopandas
import numpy as np
import pytest
import shapely

from nearcube.client.region_files import read_features
from nearcube.errors import InvalidRequestError
from nearcube.spec.grid import compute_footprints
from nearcube.spec.region import digest_region, project_features
from tests.support.requests import create_features, create_request, select_cells

REAL_REGIONS = Path(__file__).parents[4] / "shared/realdata/regions"


@pytest.fixture(scope="module")
def fields():
    geometries = [shapely.Point(155_000.123456789, 463_000).buffer(900), shapely.box(2e5, 5e5, 2.1e5, 5.1e5)]
    columns = {"crop": ["blé", None], "sown": [datetime.datetime(2024, 3, 1)] * 2}
    return geopandas.GeoDataFrame(columns, geometry=geometries, crs=28992)


def compute_digest(region):
    return digest_region(create_request(region=region))


def test_file_format_does_not_change_region(fields, tmp_path):
    fields.to_file(tmp_path / "fields.gpkg")
    fields.to_parquet(tmp_path / "fields.parquet", write_covering_bbox=True)
    geojson = json.dumps(create_features(fields.geometry, 28992), indent=1)
    (tmp_path / "fields.GeoJSON").write_text(geojson, encoding="utf-8-sig", newline="\r\n")
    (tmp_path / "zip/export").mkdir(parents=True)
    (tmp_path / "zip/export/._fields.shp").write_text("macOS resource fork")
    fields.drop(columns="sown").to_file(tmp_path / "zip/export/fields.shp")
    shutil.make_archive(tmp_path / "fields", "zip", tmp_path / "zip")
    for path in [*tmp_path.glob("fields.*"), tmp_path / "zip/export/fields.shp"]:
        assert compute_digest(path) == compute_digest(fields), path
    assert read_features(tmp_path / "fields.zip").get_column("crop") == ["blé", None]


def test_digest_depends_on_geometry_only():
    ring = [(0, 45), (1, 45), (1, 46), (0, 46)]
    point = shapely.Point(5, 45)
    expected = compute_digest(create_features([shapely.Polygon(ring), point]))
    for polygon in (
        shapely.Polygon(ring[2:] + ring[:2]),
        shapely.Polygon(ring[::-1]),
        shapely.Polygon([(-0.0, 45), *ring]),
        shapely.force_3d(shapely.MultiPolygon([shapely.Polygon(ring)])),
    ):
        assert compute_digest(create_features([point, polygon, point], name="abc")) == expected
    assert compute_digest(create_features([shapely.Polygon(ring), shapely.Point(5, 45.000001)])) != expected
    assert compute_digest(create_features([shapely.Polygon(ring), point], 4258)) != expected


def test_layer_must_be_unambiguous(fields, tmp_path):
    path = tmp_path / "farm.gpkg"
    fields[:1].to_file(path, layer="north")
    fields[1:].to_file(path, layer="south")
    with pytest.raises(InvalidRequestError, match="layers north, south; select one"):
        read_features(path)
    assert compute_digest(f"{path}#south") == compute_digest(fields[1:])


def test_nanosecond_dates_become_text(fields, tmp_path):
    fields.assign(sown=np.datetime64("2024-03-01", "ns")).to_parquet(tmp_path / "fields.parquet")
    assert set(read_features(tmp_path / "fields.parquet").get_column("sown")) == {"2024-03-01T00:00:00"}


def test_missing_crs_is_refused(fields, tmp_path):
    fields[["geometry"]].to_file(tmp_path / "fields.shp")
    (tmp_path / "fields.prj").unlink()
    with pytest.raises(InvalidRequestError, match="declares no CRS"):
        read_features(tmp_path / "fields.shp")


@pytest.mark.parametrize("extension", ["geojson", "gpkg", "zip", "parquet"])
def test_unreadable_file_is_refused(tmp_path, extension):
    path = tmp_path / f"region.{extension}"
    with pytest.raises(InvalidRequestError, match="No such file"):
        read_features(path)
    path.write_text("<html>Not found</html>")
    with pytest.raises(InvalidRequestError, match=path.name):
        read_features(path)


@pytest.mark.parametrize(
    ("region", "message"),
    [
        ({"bbox": [-34, 150, -33, 151]}, "swapped"),
        (shapely.box(-34, 150, -33, 151), "swapped"),
        (shapely.Point(600_000, 5_500_000), "declare their crs"),
        ({"bbox": [200, 45, 201, 46]}, "outside -180 to 180"),
        ({"bbox": [3, 46, 4, 45]}, "no area"),
        ({"bbox": [4, 45, 3, 46]}, "west 4 greater than east 3"),
        ({"bbox": [3, 45, 4, 46], "crs": 999_999}, "unknown crs"),
        ({"bbox": [3, 45, 4, 46], "crs": "+proj=longlat +nadgrids=local.gsb"}, "not supported"),
        ({"bbox": [3, 45, 4, 46], "crs": "latlon"}, "not supported"),
        ({"bbox": [1e8, 0, 1.1e8, 1], "crs": 32631}, "cannot be transformed"),
        ({"bbox": [0, 0, 1e300, 1], "crs": 32631}, "magnitude"),
        (shapely.LineString([(3, 45), (4, 46)]), "buffer lines"),
        (shapely.Polygon([(3, 45), (4, 46), (5, 47)]), "no polygon with an area"),
        ({"type": "Polygon", "coordinates": [[3, 45], [4, 46], [4, 45], [3, 45]]}, "feature 0"),
        ({"type": "Point", "coordinates": [3, None]}, "feature 0"),
        ({"type": "FeatureCollection", "features": []}, "no features"),
        ({"type": "Feature", "geometry": None}, "no point"),
    ],
)
def test_invalid_region_is_refused(region, message):
    with pytest.raises(InvalidRequestError, match=message):
        select_cells(region=region)


def test_invalid_rings_are_repaired():
    unclosed_bowtie = {"type": "Polygon", "coordinates": [[[0, 0], [2, 2], [2, 0], [0, 2]]]}
    region = create_features([shapely.MultiPolygon([shapely.box(0, 0, 2, 2), shapely.box(1, 0, 3, 2)])], 3857)
    region["features"] += [{"geometry": None}, {"geometry": unclosed_bowtie}]
    assert shapely.area(project_features(create_request(region=region).region, 3857)).tolist() == [6, 0, 2]


@pytest.mark.skipif(not REAL_REGIONS.exists(), reason="the real data set is absent")
def test_cells_cover_real_regions():
    for path in REAL_REGIONS.iterdir():
        expected = geopandas.read_file(path).to_crs(4326).make_valid().union_all()
        footprints = compute_footprints(select_cells(region=path).values())
        assert shapely.intersects(expected, footprints).all()
        assert shapely.union_all(footprints).buffer(1e-7).contains(expected)
