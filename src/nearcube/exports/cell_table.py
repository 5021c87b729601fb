"""Tables with a row for each cell or sample. Geometry is WKB in EPSG:4326, in the column "geometry"."""

import json
from collections.abc import Iterator, Sequence

import pyarrow
import pyarrow.parquet
import shapely

from nearcube.exports.predictions import PredictionSpool
from nearcube.exports.tables import create_table, join_tables
from nearcube.spec.artifact_files import SAMPLES_FILE, VALUES_FILE
from nearcube.spec.grid import compute_geobox_footprints
from nearcube.spec.results import CellResult

_TEXT_COLUMNS = ("cell_id", "state", "reason", "message", "cube_stamp", "prediction_stamp")
_BATCH_BYTES = 32 << 20


def create_cell_table(cells: Sequence[CellResult]) -> pyarrow.Table:
    """Return each cell's state, stamps, CRS and footprint."""
    columns = {
        name: pyarrow.array([getattr(cell, name) for cell in cells], "string") for name in _TEXT_COLUMNS
    }
    columns["epsg"] = pyarrow.array([cell.geobox.epsg for cell in cells], "int32")
    footprints = compute_geobox_footprints([cell.geobox for cell in cells])
    return pyarrow.table({**columns, "geometry": pyarrow.array(shapely.to_wkb(footprints), "binary")})


def create_value_table(cells: Sequence[CellResult], predictions: PredictionSpool) -> pyarrow.Table:
    """Return the cell table with a column for each key that the model returned."""
    values = {
        cell.cell_id: json.loads(predictions.read_file(cell, VALUES_FILE))
        for cell in predictions.select_cells(VALUES_FILE)
    }
    return join_tables(
        create_cell_table(cells), create_table([values.get(cell.cell_id, {}) for cell in cells]), 2
    )


def read_samples(predictions: PredictionSpool) -> pyarrow.RecordBatchReader:
    """Concatenate the cells' samples, with `cell_id`. A feature that a cell lacks is null."""
    cells = predictions.select_cells(SAMPLES_FILE)

    def open_samples(cell: CellResult) -> pyarrow.parquet.ParquetFile:
        return pyarrow.parquet.ParquetFile(pyarrow.BufferReader(predictions.read_file(cell, SAMPLES_FILE)))

    schema = pyarrow.schema({"cell_id": "string"})
    for cell in cells:
        schema = pyarrow.unify_schemas(
            [schema, open_samples(cell).schema_arrow], promote_options="permissive"
        )

    def read_batches() -> Iterator[pyarrow.RecordBatch]:
        tables, byte_count = [], 0
        for cell in cells:
            table = open_samples(cell).read(use_threads=False)
            tables.append(table.append_column("cell_id", pyarrow.repeat(cell.cell_id, len(table))))
            byte_count += table.get_total_buffer_size()
            if byte_count >= _BATCH_BYTES or cell is cells[-1]:
                combined = pyarrow.concat_tables(
                    [schema.empty_table(), *tables], promote_options="permissive"
                )
                yield from combined.combine_chunks().to_batches()
                tables, byte_count = [], 0

    return pyarrow.RecordBatchReader.from_batches(schema, read_batches())
