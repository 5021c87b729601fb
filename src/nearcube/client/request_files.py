"""Conversion of a request, and the files that it names, to what the controller receives."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from nearcube.client.region_files import read_features
from nearcube.errors import InvalidRequestError
from nearcube.models.bundle import create_bundle, encode_bundle
from nearcube.models.labels import LABELS_FILE, encode_labels
from nearcube.spec import limits
from nearcube.spec.region_forms import FeatureCollection
from nearcube.spec.request import Request, decode_json, encode_request, validate_request
from nearcube.spec.request_sections import ModelOptions
from nearcube.spec.request_yaml import decode_yaml

T = TypeVar("T")
RequestInput = str | os.PathLike[str] | Request | Mapping[str, Any]


class Submission(NamedTuple):
    """The body of a job submission."""

    request_json: bytes
    bundle: bytes | None


def read_request_document(path: Path) -> dict[str, Any]:
    """Decode the YAML or JSON request file `path`, without validating its keys."""
    try:
        limits.check_size("the request", path.stat().st_size, limits.MAX_REQUEST_BYTES)
        document = (decode_json if path.suffix.lower() == ".json" else decode_yaml)(path.read_bytes())
    except OSError as error:
        raise InvalidRequestError(f"cannot read request {path}: {error.strerror}") from None
    except InvalidRequestError as error:
        raise InvalidRequestError(f"{path}: {error}") from None
    if not isinstance(document, dict):
        raise InvalidRequestError(f"{path}: expected a mapping with the keys source, region, dates and bands")
    return document


def _resolve_path(text: str, base_directory: Path) -> Path:
    path = base_directory / os.path.expanduser(text)
    return path if os.path.exists(path) else Path(str(path).replace("\\", "/"))  # Typed on Windows.


def _inline_features(form: str | T, base_directory: Path) -> FeatureCollection | T:
    return read_features(_resolve_path(form, base_directory)) if isinstance(form, str) else form


def _bundle_model(
    model: ModelOptions, base_directory: Path, request_path: Path | None
) -> tuple[ModelOptions, bytes]:
    """Return `model` with its path reduced to a name, and its bundle."""
    path = _resolve_path(model.path, base_directory)
    try:
        if path.is_file() and path.suffix.lower() not in (".py", ".joblib", ".onnx"):
            raise InvalidRequestError(
                f"model.path: {path} is not a directory or a .py, .joblib or .onnx file"
            )
        bundle = create_bundle(path, request_path)
    except OSError as error:
        raise InvalidRequestError(f"model.path: cannot read {error.filename}: {error.strerror}") from None
    name = f"{path.resolve().name}/" if path.is_dir() else path.name
    return model.model_copy(update={"path": name}), bundle


def prepare_submission(request: RequestInput, overrides: Mapping[str, Any] | None = None) -> Submission:
    """Validate `request`, read the files that it names, and return its wire form and its bundle.

    Relative paths start at the request file, or else at the working directory. `overrides` replaces
    top-level keys.
    """
    request_path = None
    document: Mapping[str, Any]
    if isinstance(request, Request):
        document = dict(request)
    elif isinstance(request, Mapping):
        document = request
    else:
        request_path = Path(request)
        document = read_request_document(request_path)
    base_directory = request_path.parent if request_path else Path()
    request = validate_request({**document, **(overrides or {})})

    grid = request.grid.model_copy(update={"cells": _inline_features(request.grid.cells, base_directory)})
    region = _inline_features(request.region, base_directory)
    model, sample, bundle = request.model, request.sample, None
    if model:
        model, bundle = _bundle_model(model, base_directory, request_path)
    if sample:
        labels = _inline_features(sample.labels, base_directory)
        bundle = encode_bundle({LABELS_FILE: encode_labels(labels, sample.id_column, sample.columns)})
        name = Path(sample.labels).name if isinstance(sample.labels, str) else LABELS_FILE
        sample = sample.model_copy(update={"labels": name})
        region = region or labels
    update = {"region": region or grid.cells, "grid": grid, "model": model, "sample": sample}
    request_json = encode_request(request.model_copy(update=update))
    limits.check_size("the request with its region", len(request_json), limits.MAX_REQUEST_BYTES)
    return Submission(request_json, bundle)
