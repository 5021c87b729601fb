import os
import shutil

import pytest

from nearcube.client.request_files import prepare_submission
from nearcube.errors import InvalidRequestError
from nearcube.models.bundle import create_bundle, decode_bundle, encode_bundle, extract_bundle
from nearcube.spec.encoding import digest_bytes, encode
from nearcube.spec.request import create_model_spec, parse_request
from tests.support.models import write_files
from tests.support.requests import BASE_REQUEST

FILES = {"model.py": "import helpers", "helpers/__init__.py": "", "weights/layer.txt": "1"}


def get_model_spec(path):
    request_json, bundle = prepare_submission(BASE_REQUEST | {"model": {"path": path}})
    return create_model_spec(parse_request(request_json), digest_bytes(bundle))


def test_model_spec_depends_on_content_only(tmp_path):
    expected = get_model_spec(write_files(tmp_path / "first", FILES))
    copy = shutil.copytree(tmp_path / "first", tmp_path / "elsewhere/second.onnx")
    ignored = [".env", ".git/config", "helpers/__pycache__/a.pyc", "model.py~", "env/pyvenv.cfg", "env/a.py"]
    write_files(copy, dict.fromkeys(ignored, "ignored"))
    os.utime(copy / "model.py", (0, 0))
    (copy / "model.py").chmod(0o700)
    assert get_model_spec(copy) == expected
    (copy / "weights/layer.txt").write_text("2")
    assert get_model_spec(copy) != expected


def test_request_file_is_not_bundled(tmp_path):
    write_files(tmp_path, FILES | {"request.yaml": ""})
    assert decode_bundle(create_bundle(tmp_path, tmp_path / "request.yaml")).keys() == FILES.keys()


def test_format_is_stable():
    assert encode_bundle({"b": b"2", "a": b"1"}) == b"\x92\x01\x82\xa1a\xc4\x011\xa1b\xc4\x012"


def test_extraction_is_idempotent(tmp_path):
    bundle = create_bundle(write_files(tmp_path / "model", FILES))
    for _ in range(2):
        extract_bundle(bundle, tmp_path / "bundles/id")
    assert os.listdir(tmp_path / "bundles") == ["id"]
    assert create_bundle(tmp_path / "bundles/id") == bundle


def test_paths_outside_directory_are_refused(tmp_path):
    for name in ("../escaped", str(tmp_path / "escaped"), "a/../../escaped", "", "file/child"):
        with pytest.raises(InvalidRequestError, match="not a valid relative path"):
            extract_bundle(encode_bundle({"file": b"", name: b""}), tmp_path / "output")
    assert not os.listdir(tmp_path)


@pytest.mark.parametrize(("data", "message"), [(b"PK\3\4", "invalid"), (encode((2, [])), "format version 2")])
def test_unknown_format_is_refused(data, message):
    with pytest.raises(InvalidRequestError, match=message):
        decode_bundle(data)


def test_symbolic_link_cycle_is_refused(tmp_path):
    (write_files(tmp_path, FILES) / "weights/parent").symlink_to(tmp_path)
    with pytest.raises(InvalidRequestError, match="symbolic link"):
        create_bundle(tmp_path)
