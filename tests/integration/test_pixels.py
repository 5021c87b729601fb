"""Cubes built by a real cluster equal the independent oracle, and odc-stac where the settings agree."""

import datetime

import numpy as np
import odc.stac
import pystac
import pytest
import shapely
from odc.geo.geobox import GeoBox

import nearcube
from nearcube.simulator.archive import start_archive
from nearcube.simulator.settings import Imagery
from tests.support import oracle
from tests.support.archive import register_archive
from tests.support.cluster import start_cluster

pytestmark = pytest.mark.filterwarnings("ignore:Use `@` matmul:PendingDeprecationWarning")

IMAGERY = Imagery(
    start=datetime.date(2024, 4, 12),
    end=datetime.date(2024, 5, 18),
    revisit_days=3,
    bands=("B01", "B02", "B04", "B05", "B08", "SCL"),
    swath_edge_fraction=0.4,
    reprocessed_fraction=0.15,
    tile_variation=True,
)
# Each point selects one cell.
POINTS = {
    "interior": (32632, 721_500, 5_322_500),
    "seam": (32633, 278_700, 5_320_700),
    "cross_zone": (32633, 276_400, 5_321_400),
}
MONTHLY = {"composite": {"period": "month", "method": "median"}}
INDICES = {"bands": ["NDVI", "B04", "EVI", "NDRE"]}


class PixelFixture:
    """A cluster with the archive registered, and the archive's items with local files."""

    def __init__(self, client, archive, directory):
        self.client, self.archive, self.directory = client, archive, directory
        self.items = archive.download_items(directory / "items")
        points = [oracle.get_transformer(epsg, 4326).transform(x, y) for epsg, x, y in POINTS.values()]
        (directory / "points.geojson").write_text(shapely.to_geojson(shapely.MultiPoint(points)))
        self.request = {
            "source": "simulated",
            "region": str(directory / "points.geojson"),
            "dates": {"start": "2024-04-10", "end": "2024-05-18"},
            "bands": ["B04", "B05", "B01"],
            "grid": {"cell_size": [90, 77]},
        }

    def run_job(self, request):
        job = self.client.submit(request)
        assert job.wait(300, progress=False).state == "done", (
            job.last_status,
            job.list_cells(failed_only=True),
        )
        return job

    def check_request(self, changes, items=None):
        """Build the base request with `changes`, and assert that every cell equals the oracle."""
        request = self.request | changes
        job = self.run_job(request)
        differences = oracle.list_job_differences(job, job.list_cells(), items or self.items, request)
        assert not differences, "\n".join(differences)
        return job


@pytest.fixture(scope="module")
def pixels(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pixels")
    with start_archive(IMAGERY) as archive, start_cluster(directory / "cluster") as cluster:
        register_archive(cluster, archive)
        with nearcube.Client(config=cluster.config_path) as client:
            yield PixelFixture(client, archive, directory)


def test_cells_include_interior_seam_and_cross_zone_cases(pixels):
    cases = set()
    for cell in pixels.run_job(pixels.request).list_cells():
        used_assets = oracle.build_expected_cube(pixels.items, cell.geobox, pixels.request).used_assets
        tiles = {item_id.split("_")[1] for item_id, _ in used_assets}
        cases.add((len(tiles) > 1, len({tile[:2] for tile in tiles}) > 1))
    assert cases == {(False, False), (True, False), (True, True)}


CASES = {
    "every_date": {},
    "monthly_median": MONTHLY,
    "monthly_mean": {"composite": {"period": "month", "method": "mean"}},
    "10d_median": {"composite": {"period": "10d", "method": "median"}},
    "whole_range_median": {"composite": {"period": "all", "method": "median"}},
    "empty_periods": MONTHLY | {"dates": {"start": "2024-03-15", "end": "2024-06-01"}},
    "one_day": {"dates": {"start": "2024-04-27", "end": "2024-04-27"}},
    "custom_classes": {"mask": {"keep": [3, 4, 10]}},
    "buffer": {"mask": {"buffer": 60}},
    "buffer_monthly": MONTHLY | {"mask": {"buffer": 45}},
    "no_mask": {"mask": "none"},
    "no_mask_monthly": MONTHLY | {"mask": "none"},
    "bilinear": {"resampling": "bilinear"},
    "bilinear_monthly": MONTHLY | {"resampling": "bilinear"},
    "bilinear_no_mask": {"resampling": "bilinear", "mask": "none"},
    "bilinear_buffer": {"resampling": "bilinear", "mask": {"buffer": 40}},
    "indices": INDICES,
    "indices_monthly": INDICES | MONTHLY,
    "indices_no_mask": INDICES | {"mask": "none"},
    "gap_fill": {"gap_fill": {"max_gap": 2}},
    "gap_fill_composite": INDICES | {"gap_fill": {"max_gap": 1}, "composite": {"period": "5d"}},
    "20_m": MONTHLY | {"grid": {"resolution": 20, "cell_size": [45, 40]}},
    "30_m": {"grid": {"resolution": 30, "cell_size": [31, 27]}},
    "30_m_bilinear": {"grid": {"resolution": 30, "cell_size": [31, 27]}, "resampling": "bilinear"},
    "7_m": MONTHLY | {"grid": {"resolution": 7, "cell_size": [101, 97]}},
    "equal_area_grid": {"grid": {"crs": "EPSG:3035", "cell_size": [90, 77]}},
    "equal_area_bilinear": MONTHLY
    | {"grid": {"crs": "EPSG:3035", "cell_size": [90, 77]}, "resampling": "bilinear"},
    "full_size_cells": {"grid": {}, "dates": {"start": "2024-04-18", "end": "2024-04-27"}},
}


@pytest.mark.parametrize("case", CASES)
def test_cubes_equal_the_oracle(pixels, case):
    pixels.check_request(CASES[case])


@pytest.mark.parametrize("case", ["every_date", "monthly_median", "gap_fill_composite"])
def test_in_season_updates_equal_the_oracle(pixels, case):
    changes = CASES[case] | {"bands": ["B08", "B05"]}
    pixels.check_request(changes | {"dates": {"start": "2024-04-10", "end": "2024-05-12"}})
    pixels.check_request(changes)
    try:
        pixels.archive.set_conditions(
            reprocessed=[item["id"] for item in pixels.items if "0427_0" in item["id"]]
        )
        job = pixels.check_request(changes, pixels.archive.download_items(pixels.directory / "items"))
    finally:
        pixels.archive.reset_state()
    assert job.last_status.cubes.built == len(POINTS)


def test_cubes_equal_odc_stac(pixels):
    job = pixels.run_job(pixels.request | {"mask": "none"})
    for cell in job.list_cells():
        geobox = GeoBox.from_bbox(cell.geobox.bounds, cell.geobox.epsg, resolution=10, tight=True)
        cube = job.open_cube(cell.cell_id)
        equal_count = pixel_count = 0
        for day, items in oracle.group_by_solar_day(pixels.items, cell.geobox).items():
            offsets = {item["assets"]["red"]["raster:bands"][0]["offset"] for item in items}
            if len(offsets) > 1:
                continue  # odc-stac mosaics stored values, whatever their offsets.
            for band in cube.data_vars:
                own_zone_items = [
                    item for item in items if item["properties"]["proj:epsg"] == cell.geobox.epsg
                ]
                stored = load_with_odc_stac(items, band, geobox)
                expected = np.where(stored == 0, np.nan, stored * 1e-4 + min(offsets))
                is_equal = np.isclose(
                    cube[band].sel(time=str(day)), expected, rtol=0, atol=1e-6, equal_nan=True
                )
                assert is_equal[load_with_odc_stac(own_zone_items, band, geobox) != 0].all(), (
                    cell,
                    day,
                    band,
                )
                equal_count, pixel_count = equal_count + is_equal.sum(), pixel_count + is_equal.size
        # Across zones, GDAL's approximate transformation picks the adjacent source pixel now and then.
        assert equal_count > 0.999 * pixel_count, cell


def load_with_odc_stac(items, band, geobox):
    if not items:
        return np.zeros(geobox.shape)
    asset = oracle.find_asset(items[0], band)
    stac_items = [pystac.Item.from_dict(item) for item in items]
    dataset = odc.stac.load(
        stac_items, [asset], geobox=geobox, groupby="solar_day", preserve_original_order=True
    )
    return dataset[asset].values.squeeze(0)
