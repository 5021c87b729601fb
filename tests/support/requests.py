"""Small requests and GeoJSON for tests."""

import shapely

from nearcube.client.request_files import prepare_submission
from nearcube.spec.grid import select_groups
from nearcube.spec.request import parse_request

BASE_REQUEST = {
    "source": "s2",
    "region": {"bbox": [3.0, 45.0, 3.1, 45.1]},
    "dates": {"start": "2024-01-01", "end": "2024-03-31"},
    "bands": ["B04", "B08"],
}


def create_request(**keys):
    """Return BASE_REQUEST with `keys` replaced, as the controller sees it."""
    return parse_request(prepare_submission(BASE_REQUEST | keys).request_json)


def select_cells(**keys):
    """Return the cells of a request by id."""
    return {cell.id: cell for group in select_groups(create_request(**keys)) for cell in group.cells}


def create_features(geometries, crs=4326, **columns):
    """Return the GeoJSON of Shapely `geometries` with the properties `columns`."""
    features = [
        {
            "type": "Feature",
            "geometry": shapely.geometry.mapping(geometry),
            "properties": {name: values[index] for name, values in columns.items()},
        }
        for index, geometry in enumerate(geometries)
    ]
    crs_member = {"type": "name", "properties": {"name": f"urn:ogc:def:crs:EPSG::{crs}"}}
    return {"type": "FeatureCollection", "crs": crs_member, "features": features}
