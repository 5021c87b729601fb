import datetime
import json
import re
import subprocess
import sys
from pathlib import Path

import jsonschema
import pytest
import shapely

from nearcube.client.request_files import prepare_submission
from nearcube.errors import InvalidRequestError
from nearcube.spec import limits
from nearcube.spec.request import (
    Request,
    create_model_limits,
    create_model_spec,
    encode_request,
    get_request_schema,
    parse_request,
    validate_request,
)
from nearcube.spec.request_yaml import decode_yaml
from tests.support.requests import BASE_REQUEST, create_request

DOCS_DIRECTORY = Path(__file__).parents[3] / "docs"
CLEAN_TEXT = """\
source: s2
region: {bbox: [600000, 5500000, 612000, 5511000], crs: "EPSG:32631"}
dates: {start: 2024-01-01, end: 2024-06-30}
bands: [B04, B08]
grid: {resolution: 10, cell_size: [600, 550], crs: utm}
mask: {keep: [4, 5, 6]}
composite: {period: 10d, method: median}
model:
  path: code/model.py
  version: "1"
  params: {threshold: 0.001, label: a}
"""


@pytest.fixture
def prepare_text(tmp_path):
    (tmp_path / "code").mkdir()
    (tmp_path / "code/model.py").write_text("def predict(cube): ...")

    def prepare(text, encoding="utf-8", name="request.yaml"):
        (tmp_path / name).write_bytes(text.encode(encoding))
        return prepare_submission(tmp_path / name)

    return prepare


def edit_text(old, new):
    assert old in CLEAN_TEXT
    return CLEAN_TEXT.replace(old, new)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("source", "\ufeffsource"),
        ("source", "---\n# comment\nreuse: Cell\nresampling: NEAREST\nsource"),
        ("\n", "\r\n"),
        ("start: 2024-01-01, end: 2024-06-30", "end: '2024-06-30', start: \"2024-1-1\""),
        ("2024-01-01", "20240101"),
        ("2024-01-01", "2024/01/01"),
        ("2024-01-01", "2024-01-01T00:00:00Z"),
        ("resolution: 10", "resolution: 10.0"),
        ("[600, 550]", "600x550"),
        ("grid: {resolution: 10, cell_size: [600, 550], crs: utm}\n", ""),
        ('"EPSG:32631"', "32631"),
        ('"EPSG:32631"', "epsg:32631"),
        ("[4, 5, 6]", "[6, 4, 5, 4]"),
        ("[B04, B08]", "B04, B08"),
        ("10d, method: median", "10D"),
        ('"1"', "1"),
        ("threshold: 0.001, label: a", "label: 'a', threshold: 1e-3"),
        ("code/model.py", ".\\code\\model.py"),
    ],
)
def test_spelling_does_not_change_submission(prepare_text, old, new):
    assert prepare_text(edit_text(old, new)) == prepare_text(CLEAN_TEXT)


def test_file_format_does_not_change_submission(prepare_text):
    expected = prepare_text(CLEAN_TEXT)
    json_text = json.dumps(decode_yaml(CLEAN_TEXT.encode()), indent="\t", sort_keys=True)
    assert prepare_text(CLEAN_TEXT, "utf-16") == expected
    assert prepare_text(json_text, "utf-8-sig", "request.json") == expected
    assert encode_request(parse_request(expected.request_json)) == expected.request_json


ALIAS_BOMB = "a0: &a0 x\n" + "".join(f"a{n}: &a{n} [{f'*a{n - 1}, ' * 9}]\n" for n in range(1, 20))


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("bands", "bnads", "unknown key 'bnads'; did you mean 'bands'"),
        ("resolution", "resolutoin", "grid: unknown key 'resolutoin'; did you mean 'resolution'"),
        ("bbox", "box", "region: unknown key 'box'; did you mean 'bbox'"),
        ("source: s2", "source: s2\nsource: s3", "duplicate key 'source'"),
        ("source: s2\n", "", "source: the key is required"),
        ("source: s2", "source: http://127.0.0.1/stac", "not a URL"),
        ("source: s2", ALIAS_BOMB, "aliases expand past the limit"),
        ("source: s2", "source: &a [*a]", "refers to itself"),
        ("s2", "[" * 100 + "]" * 100, "nested deeper"),
        ("s2", "!!python/name:os.getcwd", "not supported"),
        ("bands", "---\nbands", "one YAML document"),
        ("  path", "\tpath", "invalid YAML.*line 9"),
        ("2024-01-01", "01/02/2024", "dates.start: .*ambiguous"),
        ("2024-01-01", "2024-01", "not a numeric year, month and day"),
        ("2024-01-01", "1704067200", "not a numeric year, month and day"),
        ("2024-01-01", "2024-02-30", "not a valid"),
        ("2024-01-01", "2025-01-01", "before start"),
        ("2024-01-01", "1024-01-01", "the limit is 20,000"),
        ("2024", "9999", "the years must be"),
        ("[B04, B08]", "[]", "bands"),
        ("[600, 550]", "[600, 100000]", "grid.cell_size.1: .*4096"),
        ("resolution: 10", "resolution: 0", "grid.resolution"),
        ("resolution: 10", "resolution: true", "expected a number"),
        ("{keep: [4, 5, 6]}", "", "null is ambiguous"),
        ("10d", "week", "expected month, all"),
        ("label: a", "label: no", "ambiguous"),
        ("label: a", f"label: {1 << 70}", "64 bits"),
        ("label: a", "label: 1e999", "finite"),
        (', crs: "EPSG:32631"', "", "declare their crs"),
    ],
    ids=lambda value: value[:24],
)
def test_invalid_file_is_refused_with_cause(prepare_text, old, new, message):
    with pytest.raises(InvalidRequestError, match=message):
        prepare_text(edit_text(old, new))


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b'{"source": "a", "source": "b"}', "duplicate key"),
        (b"[" * 100_000, "invalid JSON"),
        (b"[]", "expected a mapping"),
        (json.dumps(BASE_REQUEST | {"region": "fields.geojson"}).encode(), "inline"),
        (json.dumps(BASE_REQUEST | {"grid": {"cells": "grid.gpkg"}}).encode(), "inline"),
    ],
    ids=range(5),
)
def test_invalid_wire_form_is_refused(data, message):
    with pytest.raises(InvalidRequestError, match=message):
        parse_request(data)


def test_oversized_files_are_refused(tmp_path):
    for name in ("request.yaml", "region.geojson", "model.onnx"):
        with (tmp_path / name).open("wb") as file:
            file.truncate(limits.MAX_BUNDLE_BYTES + 1)
    for request in (
        tmp_path / "request.yaml",
        BASE_REQUEST | {"region": tmp_path / "region.geojson"},
        BASE_REQUEST | {"model": {"path": tmp_path / "model.onnx"}},
        BASE_REQUEST | {"model": {"path": "model.py", "params": {"weights": [0.5] * 20_000}}},
    ):
        with pytest.raises(InvalidRequestError, match="the limit is"):
            prepare_submission(request)


def test_model_spec_keeps_version_text_and_omits_limits(prepare_text):
    def parse_text(text):
        return parse_request(prepare_text(text).request_json)

    limited = parse_text(CLEAN_TEXT + "  timeout: 5\n  memory: 1.5 GiB\n")
    assert create_model_spec(limited, "id") == create_model_spec(parse_text(CLEAN_TEXT), "id")
    assert (create_model_limits(limited).timeout, create_model_limits(limited).memory_bytes) == (5, 3 << 29)
    assert create_model_spec(parse_text(edit_text('"1"', "1.10")), "id").version == "1.10"


def test_none_disables_mask_and_composite():
    for composite in ("none", {"period": "None"}, None):
        request = create_request(mask="None", composite=composite)
        assert (request.mask, request.composite) == ("none", None)


def test_request_accepts_python_values():
    dates = {"start": datetime.date(2024, 1, 1), "end": datetime.datetime(2024, 3, 31)}
    request = Request(source="s2", region=shapely.Point(3, 45), dates=dates, bands=("B04", "B08"))
    expected = BASE_REQUEST | {"region": {"type": "Point", "coordinates": [3.0, 45.0]}}
    assert prepare_submission(request) == prepare_submission(expected)


def test_geojson_submission_imports_no_array_library(prepare_text, tmp_path):
    (tmp_path / "region.geojson").write_text(shapely.to_geojson(shapely.box(3, 45, 4, 46)))
    prepare_text(re.sub("region: .*", "region: region.geojson", CLEAN_TEXT))
    code = (
        "import sys; from nearcube.client.request_files import prepare_submission;"
        "prepare_submission(sys.argv[1]); print(*sys.modules)"
    )
    modules = subprocess.check_output([sys.executable, "-c", code, tmp_path / "request.yaml"], text=True)
    assert not {"numpy", "shapely", "pyproj", "pyarrow"} & set(modules.split())


def test_published_schema_is_current():
    assert json.loads((DOCS_DIRECTORY / "request.schema.json").read_text()) == get_request_schema()


@pytest.mark.parametrize("page", ["requests.md", "models.md"])
def test_documented_requests_are_valid(page):
    examples = re.findall(r"```yaml\n(.*?)```", (DOCS_DIRECTORY / page).read_text(), re.DOTALL)
    assert examples
    for example in examples:
        document = BASE_REQUEST | decode_yaml(example.encode())
        validate_request(document)
        jsonschema.validate(document, get_request_schema())
    with pytest.raises(jsonschema.ValidationError):
        jsonschema.validate(BASE_REQUEST | {"grid": {"size": 1}}, get_request_schema())
