"""The labels file of a sample bundle."""

from collections.abc import Sequence
from typing import Any, Literal

import msgspec

from nearcube.errors import InvalidRequestError
from nearcube.spec.encoding import Record, encode_canonical
from nearcube.spec.region_forms import FeatureCollection

LABELS_FILE = "labels.json"
FIELD_ID_COLUMN = "field_id"
# Columns that sampling and its export add. A label column with one of these names gets the prefix "label_".
_RESERVED_COLUMNS = (FIELD_ID_COLUMN, "cell_id", "row", "column", "x", "y", "epsg", "geometry")


class LabelColumn(Record, frozen=True):
    """One value for each labelled geometry. The type is fixed here so that all cells' tables agree."""

    name: str
    type: Literal["bool", "int64", "double", "string"]  # Arrow type names.
    values: list[Any]


class Labels(Record, frozen=True):
    """Labelled GeoJSON geometries. The first column is FIELD_ID_COLUMN."""

    crs: str
    geometries: list[dict[str, Any] | None]
    columns: list[LabelColumn]


def create_column(name: str, values: list[Any]) -> LabelColumn:
    """Return `values` with the narrowest type that holds them all. NaN becomes null."""
    values = msgspec.json.decode(encode_canonical(values))
    types = {type(value) for value in values if value is not None}
    if types == {bool}:
        return LabelColumn(name, "bool", values)
    if types == {int} and all(abs(value or 0) < 1 << 63 for value in values):
        return LabelColumn(name, "int64", values)
    if float in types and types <= {int, float}:
        return LabelColumn(name, "double", [None if value is None else float(value) for value in values])
    texts = [value if isinstance(value, str | None) else encode_canonical(value).decode() for value in values]
    return LabelColumn(name, "string", texts)


def encode_labels(
    collection: FeatureCollection, id_column: str | None, column_names: Sequence[str] | None
) -> bytes:
    """Return the labels file with the field ids and `column_names` (None: all) of `collection`."""
    all_names = collection.get_column_names()
    if id_column is None and FIELD_ID_COLUMN in all_names:
        id_column = FIELD_ID_COLUMN
    columns = [create_column(FIELD_ID_COLUMN, collection.get_ids(id_column))]
    for name in dict.fromkeys(all_names if column_names is None else column_names):
        if name == id_column == FIELD_ID_COLUMN:
            continue
        output_name = f"label_{name}" if name in _RESERVED_COLUMNS else name
        if any(column.name == output_name for column in columns):
            raise InvalidRequestError(f"two label columns would be named {output_name!r}; set sample.columns")
        columns.append(create_column(output_name, collection.get_column(name)))
    geometries = [feature["geometry"] for feature in collection.features]
    return encode_canonical(Labels(collection.crs, geometries, columns))
