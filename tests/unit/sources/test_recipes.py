"""Band names, masks and source settings are resolved to one form or refused with the cause."""

import msgspec
import pytest

from nearcube.errors import InvalidRequestError
from nearcube.sources.validation import validate_source
from nearcube.spec.recipe import MaskRule, OutputBand
from nearcube.spec.source import BandDefinition, Definition, Source
from tests.support.stac_server import create_recipe

SENTINEL2 = Source("s2", profile="sentinel-2-l2a")
LANDSAT = Source("landsat", profile="landsat-c2-l2")
GENERIC = Source("any")
RADAR = Source("radar", definition=Definition({"vv": BandDefinition("vv")}))


@pytest.mark.parametrize("name", ["b4", "B4", "b04", "red", "RED"])
def test_aliases_give_one_recipe(name):
    assert create_recipe(SENTINEL2, [name]) == create_recipe(SENTINEL2, ["B04"], mask={"keep": [7, 6, 5, 4]})


def test_indices_share_source_bands():
    recipe = create_recipe(SENTINEL2, ["red", "ndvi", "EVI", "NDRE"])
    assert recipe.source_bands == ("B04", "B08", "B02", "B05")
    assert [band.inputs for band in recipe.bands] == [(0,), (1, 0), (1, 0, 2), (1, 3)]
    assert create_recipe(LANDSAT, ["NDVI"]).source_bands == ("nir08", "red")
    assert create_recipe(GENERIC, ["ndvi"]).bands == (OutputBand("ndvi", (0,)),)


def test_default_masks():
    assert create_recipe(SENTINEL2).read_rule.mask == MaskRule(keep=(4, 5, 6, 7), nodata_values=(0,))
    assert create_recipe(LANDSAT).read_rule.mask == MaskRule(reject_bits=0b111110, nodata_bits=1)
    recipe = create_recipe(LANDSAT, mask={"reject_bits": [3], "buffer": 60})
    assert recipe.read_rule.mask == MaskRule(reject_bits=8, nodata_bits=1, buffer=60)
    assert create_recipe(SENTINEL2, mask="none").read_rule.mask is None


@pytest.mark.parametrize(
    ("source", "options", "message"),
    [
        (SENTINEL2, {"bands": ["reed"]}, "did you mean 'red'"),
        (SENTINEL2, {"bands": ["B04", "red"]}, "'red' is a duplicate of 'B04'"),
        (SENTINEL2, {"mask": {"keep": [45]}}, "0 to 11"),
        (SENTINEL2, {"mask": {"reject_bits": [3]}}, "classes, not bits"),
        (LANDSAT, {"bands": ["B4"]}, "differ between satellites"),
        (LANDSAT, {"bands": ["NDRE"]}, "needs the bands nir, rededge1"),
        (LANDSAT, {"mask": {"keep": [4, 5]}}, "bit flags"),
        (GENERIC, {"bands": ["../a"]}, "cannot name a cube variable"),
        (GENERIC, {"bands": ["time"]}, "cannot name a cube variable"),
        (GENERIC, {"mask": {"keep": [1]}}, "defines no mask"),
        (GENERIC, {"bands": ["a", "a_filled"], "gap_fill": {"max_gap": 1}}, "for its flags"),
        (RADAR, {"bands": ["vvv"]}, "did you mean 'vv'"),
    ],
)
def test_invalid_requests(source, options, message):
    with pytest.raises(InvalidRequestError, match=message):
        create_recipe(source, **options)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"name": "a/b"}, "name:"),
        ({"url": "/data/catalog.json"}, "store import"),
        ({"url": "http://user:hunter2@localhost/"}, "contains a credential"),
        ({"url": "http://localhost/?api_key=hunter2"}, "contains a credential"),
        ({"url": "http://localhost/", "collection": ""}, "collection: required"),
        ({"max_connections": 0}, "max_connections"),
        ({"boa_offset": "absent"}, "only to the profile sentinel-2-l2a"),
        ({"auth": {"type": "bearer", "token": "hunter2"}}, "expected a reference"),
        ({"auth": {"type": "oauth", "token_url": "http://localhost/", "client_id": "a"}}, "OAuth needs"),
        ({"s3": {"requester_pays": True}}, "signed_buckets"),
        ({"definition": {"bands": {"a": {"asset": "a", "band": 0}}}}, "count from 1"),
        ({"definition": {"bands": {"a": {"asset": "a"}, "b": {"asset": "b", "aliases": ["A"]}}}}, "both"),
        ({"definition": {"mask": {"asset": "a"}}}, "keep or reject_bits"),
    ],
)
def test_invalid_sources(settings, message):
    with pytest.raises(InvalidRequestError, match=message) as error:
        validate_source(msgspec.convert({"name": "a", "collection": "c"} | settings, Source))
    assert "hunter2" not in str(error.value)
