"""The options of an export. The client imports this module too, so it imports no raster library."""

from typing import Annotated, Any

import msgspec
from msgspec import Meta

from nearcube.errors import InvalidRequestError
from nearcube.spec.encoding import Record
from nearcube.spec.stamps import ExportSpec

_TABLE_OPTIONS = {"fields", "classes"}
_OPTIONS_BY_FORMAT = {
    "tif": {"classes", "epsg", "resolution", "clip"},
    "gpkg": _TABLE_OPTIONS,
    "parquet": _TABLE_OPTIONS,
    "csv": _TABLE_OPTIONS,
    "stac": {"file_name"},
}


class ClassStyle(Record, frozen=True, forbid_unknown_fields=True):
    """The name and the colour of one pixel value."""

    value: int
    name: str
    color: Annotated[str, Meta(pattern=r"^#[0-9a-fA-F]{6}$")] | None = None


class ExportOptions(Record, frozen=True):
    """The decoded form of `ExportSpec.options`."""

    classes: tuple[ClassStyle, ...] = ()  # They replace the classes that the model declares.
    epsg: int | None = None  # Of the mosaic; by default, that of most cells.
    resolution: Annotated[float, Meta(gt=0)] | None = None
    clip: bool = True
    fields: dict[str, Any] | None = None  # GeoJSON; gives a row for each feature instead of each cell.
    file_name: Annotated[str, Meta(pattern=r"^[^/]+$")] = "collection.json"  # The STAC items link to it.


def parse_options(spec: ExportSpec) -> ExportOptions:
    """Validate the options of `spec` against its format."""
    if unsupported := sorted(spec.options.keys() - _OPTIONS_BY_FORMAT[spec.format]):
        raise InvalidRequestError(f"A {spec.format} export has no option {', '.join(unsupported)}")
    try:
        return msgspec.convert(spec.options, ExportOptions, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"Invalid export option: {error}") from None


def get_item_directory_prefix(collection_file_name: str) -> str:
    """Return how the name of a STAC collection's item directory, which is next to its file, starts."""
    return f"{collection_file_name.rsplit('.', 1)[0]}-items"
