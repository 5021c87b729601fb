"""The names and metadata of artifact files, which models write and exports and downloads read."""

from nearcube.spec.encoding import encode_canonical

CUBE_DIRECTORY = "cube.zarr"
RASTER_FILE = "prediction.tif"
VALUES_FILE = "prediction.json"
SAMPLES_FILE = "samples.parquet"
CLASS_NAMES_TAG = "CLASS_NAMES"  # The GeoTIFF metadata item with class names by value, as JSON.


def create_geoparquet_metadata(*geometry_types: str) -> dict[str, bytes]:
    """Return the schema metadata of a table whose column "geometry" is WKB in longitude and latitude."""
    columns = {"geometry": {"encoding": "WKB", "geometry_types": geometry_types}}
    return {"geo": encode_canonical({"version": "1.0.0", "primary_column": "geometry", "columns": columns})}
