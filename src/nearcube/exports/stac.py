"""A static STAC collection of a job's outputs, with hrefs relative to the layout that `download` writes."""

from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import shapely

from nearcube.errors import InvalidRequestError
from nearcube.exports.options import get_item_directory_prefix
from nearcube.exports.predictions import PredictionSpool
from nearcube.spec.artifact_files import CUBE_DIRECTORY, RASTER_FILE, SAMPLES_FILE, VALUES_FILE
from nearcube.spec.encoding import digest_value
from nearcube.spec.grid import compute_geobox_footprints
from nearcube.spec.request import Request
from nearcube.spec.results import Manifest

_STAC_VERSION = "1.1.0"
_MEDIA_TYPES = {
    CUBE_DIRECTORY: "application/vnd.zarr; version=3",
    RASTER_FILE: "image/tiff; application=geotiff; profile=cloud-optimized",
    VALUES_FILE: "application/json",
    SAMPLES_FILE: "application/vnd.apache.parquet",
}


def write_stac(
    path: Path, manifest: Manifest, request: Request, predictions: PredictionSpool, file_name: str
) -> None:
    """Write newline-delimited JSON: the collection, to be saved as `file_name`, then the cells' items."""
    cells = [cell for cell in manifest.cells if cell.state == "done"]
    if not cells:
        raise InvalidRequestError("The job has no cells that are done")
    footprints = shapely.orient_polygons(compute_geobox_footprints([cell.geobox for cell in cells]))
    prediction_files = {
        cell.cell_id: name for name in _MEDIA_TYPES for cell in predictions.select_cells(name)
    }
    start, end = f"{request.dates.start}T00:00:00Z", f"{request.dates.end}T23:59:59Z"
    # Other items get another directory, so that replacing the collection's file switches all of them at once.
    stamps = [(cell.cell_id, cell.cube_stamp, cell.prediction_stamp) for cell in cells]
    digest = digest_value((file_name, manifest.identity, stamps))
    item_directory = f"{get_item_directory_prefix(file_name)}-{digest[:12]}"
    collection = {
        "type": "Collection",
        "stac_version": _STAC_VERSION,
        "id": f"nearcube-{manifest.identity[:16]}",
        "description": f"nearcube outputs for {', '.join(request.bands)} from the source {request.source}.",
        "license": "other",
        "extent": {
            "spatial": {"bbox": [_compute_bbox(footprints)]},
            "temporal": {"interval": [[start, end]]},
        },
        "links": [
            _create_link("root", f"./{file_name}"),
            *(_create_link("item", f"./{item_directory}/{cell.cell_id}.json") for cell in cells),
        ],
    }
    with path.open("wb") as file:
        file.write(msgspec.json.encode(collection) + b"\n")
        for cell, footprint in zip(cells, footprints, strict=True):
            assets = {"cube": _create_asset(cell.cell_id, CUBE_DIRECTORY, cell.cube_stamp)}
            if name := prediction_files.get(cell.cell_id):
                assets["prediction"] = _create_asset(cell.cell_id, name, cell.prediction_stamp)
            item = {
                "type": "Feature",
                "stac_version": _STAC_VERSION,
                "id": cell.cell_id,
                "collection": collection["id"],
                "bbox": _compute_bbox(footprint),
                "geometry": msgspec.Raw(shapely.to_geojson(footprint)),
                "properties": {"datetime": None, "start_datetime": start, "end_datetime": end},
                "assets": assets,
                "links": [_create_link(rel, f"../{file_name}") for rel in ("root", "parent", "collection")],
            }
            file.write(msgspec.json.encode(item) + b"\n")


def _create_link(relation: str, relative_path: str) -> dict[str, str]:
    media_type = "application/geo+json" if relation == "item" else "application/json"
    return {"rel": relation, "href": relative_path, "type": media_type}


def _create_asset(cell_id: str, file_name: str, stamp: str | None) -> dict[str, Any]:
    href = f"../{cell_id}/{file_name}"
    return {"href": href, "type": _MEDIA_TYPES[file_name], "roles": ["data"], "nearcube:stamp": stamp}


def _compute_bbox(geometry: Any) -> list[float]:
    """Return the bounding box, with west greater than east if it is narrower across the antimeridian."""
    longitudes, latitudes = shapely.get_coordinates(geometry).T
    positions = longitudes % 360 if np.ptp(longitudes % 360) < 180 < np.ptp(longitudes) else longitudes
    bbox = longitudes[positions.argmin()], latitudes.min(), longitudes[positions.argmax()], latitudes.max()
    return [float(value) for value in bbox]
