"""Random access to all predictions of a job, after one bulk read from each node."""

import json
import warnings
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import IO, Any

import rasterio

from nearcube.errors import InvalidRequestError
from nearcube.exports.options import ClassStyle
from nearcube.spec.artifact_files import CLASS_NAMES_TAG, RASTER_FILE
from nearcube.spec.cells import GeoBox
from nearcube.spec.results import CellResult, Manifest
from nearcube.storage.remote import RemoteObjects


class PredictionSpool:
    """Copies the predictions of the done cells into the scratch file `spool`."""

    def __init__(self, manifest: Manifest, remote: RemoteObjects, spool: IO[bytes]) -> None:
        self._spool = spool
        self._cells = [cell for cell in manifest.cells if cell.state == "done" and cell.prediction_stamp]
        self._extents: dict[tuple[str | None, str], list[tuple[int, int]]] = {}
        locations = {}
        for cell in self._cells:
            if cell.prediction_stamp not in manifest.objects:
                raise InvalidRequestError(f"The prediction of cell {cell.cell_id} is lost; retry the job")
            locations[cell.prediction_stamp] = manifest.objects[cell.prediction_stamp]
        for streamed in remote.stream_objects(locations.values()):
            for part in streamed.parts:
                extent = spool.tell(), spool.write(part.data)
                self._extents.setdefault((streamed.location.id, part.name), []).append(extent)

    def select_cells(self, file_name: str) -> list[CellResult]:
        """Return the cells whose prediction has the file `file_name`, in the job's order."""
        return [cell for cell in self._cells if (cell.prediction_stamp, file_name) in self._extents]

    def read_file(self, cell: CellResult, file_name: str) -> bytes:
        """Return one file of a cell's prediction."""
        chunks = []
        for offset, size in self._extents[cell.prediction_stamp, file_name]:
            self._spool.seek(offset)
            chunks.append(self._spool.read(size))
        return b"".join(chunks)

    @contextmanager
    def open_raster(self, cell: CellResult) -> Iterator[Any]:
        """Open a cell's raster prediction with rasterio, without the slow lookup of its CRS."""
        with (
            warnings.catch_warnings(action="ignore", category=rasterio.errors.NotGeoreferencedWarning),
            rasterio.MemoryFile(self.read_file(cell, RASTER_FILE)) as file,
            file.open("GTiff", GEOREF_SOURCES="NONE") as dataset,
        ):
            yield dataset


def read_classes(dataset: Any) -> list[ClassStyle]:
    """Return the classes that the model declared for the raster prediction `dataset`."""
    names = json.loads(dataset.tags().get(CLASS_NAMES_TAG, "{}"))
    has_palette = dataset.colorinterp[0] == rasterio.enums.ColorInterp.palette
    colors = (
        {value: f"#{bytes(rgba[:3]).hex()}" for value, rgba in dataset.colormap(1).items()}
        if has_palette
        else {}
    )
    names = names or {value: str(value) for value, color in colors.items() if color != "#000000"}
    return [ClassStyle(int(value), name, colors.get(int(value))) for value, name in names.items()]


def check_layer_names(cell: CellResult, dataset: Any, expected_names: tuple[str | None, ...]) -> None:
    """Raise InvalidRequestError unless the layers of `dataset` are those of the other cells."""
    if dataset.descriptions != expected_names:
        raise InvalidRequestError(
            f"Cell {cell.cell_id} has the {dataset.count} layers {dataset.descriptions}, but another has "
            f"the {len(expected_names)} layers {expected_names}, so they cannot be combined"
        )


def sort_by_priority(cells: list[CellResult]) -> list[CellResult]:
    """Order `cells` as they take precedence where they overlap: those in the most frequent CRS first."""
    cell_counts = Counter(cell.geobox.epsg for cell in cells)
    return sorted(cells, key=lambda cell: (-cell_counts[cell.geobox.epsg], cell.geobox.epsg))


def get_transform(geobox: GeoBox) -> rasterio.Affine:
    """Return the affine transform from pixel to map coordinates."""
    return rasterio.Affine(geobox.resolution, 0, geobox.left, 0, -geobox.resolution, geobox.top)


def merge_classes(classes: dict[int, ClassStyle], styles: Iterable[ClassStyle]) -> None:
    """Add `styles` to `classes`, by value; raise InvalidRequestError if a value has two names."""
    for style in styles:
        if (name := classes.setdefault(style.value, style).name) != style.name:
            raise InvalidRequestError(f"The class value {style.value} means both {name!r} and {style.name!r}")
