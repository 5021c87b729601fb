"""Arrow tables with a WKB "geometry" column in EPSG:4326, written as GeoPackage, GeoParquet or CSV."""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import pyarrow
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet

from nearcube.errors import InvalidRequestError
from nearcube.models.labels import create_column
from nearcube.spec.artifact_files import create_geoparquet_metadata

_MAX_GEOPACKAGE_COLUMNS = 1998  # SQLite's limit, less the feature id and the geometry.


def create_table(rows: Sequence[Mapping[str, Any]]) -> pyarrow.Table:
    """Convert JSON objects to a table. Nested values and columns of mixed types become JSON text."""
    names = dict.fromkeys(name for row in rows for name in row)
    columns = (create_column(name, [row.get(name) for row in rows]) for name in names)
    return pyarrow.table({column.name: pyarrow.array(column.values, column.type) for column in columns})


def join_tables(table: pyarrow.Table, user_table: pyarrow.Table, position: int) -> pyarrow.Table:
    """Insert the columns of `user_table` at `position`. A name that is taken gets the prefix "user_"."""
    for index, name in enumerate(_create_unique_names(user_table.column_names, table.column_names)):
        table = table.add_column(position + index, name, user_table[index])
    return table


def _create_unique_names(names: Iterable[str], reserved_names: Iterable[str]) -> list[str]:
    taken_names = {name.lower() for name in reserved_names}  # SQL and spreadsheets ignore case.
    unique_names = []
    for name in names:
        while name.lower() in taken_names:
            name = f"user_{name}"
        taken_names.add(name.lower())
        unique_names.append(name)
    return unique_names


def write_geopackage(path: Path, layer_name: str, reader: pyarrow.RecordBatchReader) -> None:
    """Add the layer `layer_name` to the GeoPackage at `path`."""
    import pyogrio  # It loads a second copy of GDAL.

    if len(reader.schema) > _MAX_GEOPACKAGE_COLUMNS:
        raise InvalidRequestError(f"{len(reader.schema)} columns are too many for a GeoPackage; use .parquet")
    names = _create_unique_names(reader.schema.names, ["fid"])
    schema = pyarrow.schema(zip(names, reader.schema.types, strict=True))
    pyogrio.write_arrow(
        pyarrow.RecordBatchReader.from_batches(schema, (batch.rename_columns(names) for batch in reader)),
        path,
        layer=layer_name,
        driver="GPKG",
        geometry_name="geometry",
        geometry_type="Unknown",
        crs="EPSG:4326",
        layer_options={"GEOMETRY_NAME": "geometry"},
    )


def write_parquet(path: Path, reader: pyarrow.RecordBatchReader) -> None:
    """Write GeoParquet."""
    schema = reader.schema.with_metadata(create_geoparquet_metadata())
    with pyarrow.parquet.ParquetWriter(path, schema, compression="zstd") as writer:
        for batch in reader:
            writer.write(batch)


def write_csv(path: Path, reader: pyarrow.RecordBatchReader) -> None:
    """Write CSV without geometry. Text that a spreadsheet would evaluate gets a leading apostrophe."""
    fields = [field for field in reader.schema if field.name != "geometry"]
    names = _escape_formulas(pyarrow.array([field.name for field in fields])).to_pylist()
    schema = pyarrow.schema(map(pyarrow.Field.with_name, fields, names))
    with pyarrow.csv.CSVWriter(path, schema) as writer:
        for batch in reader:
            writer.write(
                pyarrow.record_batch([_escape_formulas(batch[field.name]) for field in fields], schema)
            )


def _escape_formulas(values: pyarrow.Array) -> pyarrow.Array:
    if values.type not in (pyarrow.string(), pyarrow.large_string()):
        return values
    return pyarrow.compute.replace_substring_regex(values, r"^(\s*[-=+@]|[\t\r])", r"'\1")
