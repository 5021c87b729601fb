"""Conversion of an export's arguments, and the files that they name, to an `ExportSpec`."""

import os
import sqlite3
from collections.abc import Mapping
from contextlib import closing
from pathlib import Path
from typing import Any

from nearcube.errors import InvalidRequestError
from nearcube.exports.options import parse_options
from nearcube.spec import limits
from nearcube.spec.encoding import encode_canonical
from nearcube.spec.stamps import ExportFormat, ExportSpec

_FORMATS: dict[str, ExportFormat] = {
    ".tif": "tif",
    ".tiff": "tif",
    ".gpkg": "gpkg",
    ".parquet": "parquet",
    ".csv": "csv",
    ".json": "stac",
}


def select_format(path: Path, *inputs: object) -> ExportFormat:
    """Return the format of the output `path`, which must not be one of the files in `inputs`."""
    if path.suffix.lower() not in _FORMATS or path.is_dir():
        raise InvalidRequestError(f"{path} must be a file with one of the extensions {', '.join(_FORMATS)}")
    if any(isinstance(item, str | os.PathLike) and Path(item).resolve() == path.resolve() for item in inputs):
        raise InvalidRequestError(f"The output {path} is also an input, which it would overwrite")
    export_format = _FORMATS[path.suffix.lower()]
    if export_format == "gpkg" and path.is_file() and path.stat().st_size:
        _check_replaceable(path)
    return export_format


def _check_replaceable(path: Path) -> None:
    """Refuse to replace a GeoPackage that no export wrote: GIS tools would add a layer to it instead."""
    try:
        with closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as database:
            names = {name for (name,) in database.execute("SELECT table_name FROM gpkg_contents")}
    except sqlite3.Error as error:
        raise InvalidRequestError(f"{path} exists and is unreadable ({error}); select another path") from None
    if names - {"fields", "samples"} != {"cells"}:
        raise InvalidRequestError(
            f"The export would delete the layers {', '.join(sorted(names))} of {path}; select another path"
        )


def create_export_spec(
    job_id: str,
    path: Path,
    *,
    fields: str | os.PathLike[str] | None = None,
    classes: str | os.PathLike[str] | Mapping[int, Any] | None = None,
    crs: str | int | None = None,
    resolution: float | None = None,
    clip: bool = True,
) -> ExportSpec:
    """Validate the arguments of an export to `path`.

    `fields` is a vector file, which gives a table a row for each feature. `classes` maps pixel values to a
    name or to {"name", "color"}, directly or in a YAML or JSON file. The other arguments apply to mosaics.
    """
    export_format = select_format(path, fields, classes)
    options = {
        "fields": None if fields is None else _read_fields(Path(fields)),
        "classes": None if classes is None else _read_classes(classes),
        "epsg": None if crs is None else str(crs).upper().removeprefix("EPSG:"),
        "resolution": resolution,
        "clip": None if clip else False,
        "file_name": path.name if export_format == "stac" else None,
    }
    spec = ExportSpec(
        job_id, export_format, {name: value for name, value in options.items() if value is not None}
    )
    parse_options(spec)
    limits.check_size("the export with its fields", len(encode_canonical(spec)), limits.MAX_REQUEST_BYTES)
    return spec


def _read_fields(path: Path) -> dict[str, Any]:
    from nearcube.client.region_files import read_features

    return dict(read_features(path))


def _read_classes(classes: Any) -> list[dict[str, Any]]:
    if not isinstance(classes, Mapping):
        import yaml

        try:
            classes = yaml.load(Path(classes).read_bytes(), yaml.BaseLoader)  # Every scalar stays text.
        except yaml.YAMLError as error:
            raise InvalidRequestError(f"Cannot parse {classes}: {error}") from None
    if not isinstance(classes, Mapping):
        raise InvalidRequestError(
            'classes must map each pixel value to a name or to {name, color: "#rrggbb"}'
        )
    return [
        {"value": str(value), **(style if isinstance(style, Mapping) else {"name": str(style)})}
        for value, style in classes.items()
    ]
