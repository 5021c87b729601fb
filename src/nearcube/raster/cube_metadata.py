"""A cube's Zarr v3 metadata and coordinates, which follow the CF conventions."""

import warnings
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import Any

import msgspec
import numpy as np
import pyproj
from numpy.typing import NDArray

from nearcube.raster.kernels.tables import NODATA
from nearcube.raster.variables import STORED_UNITS, Variable
from nearcube.spec.cells import GeoBox
from nearcube.storage.marker import NewerFormatError
from nearcube.storage.object_file import ObjectWriter

FORMAT_VERSION = 1
FORMAT_VERSION_ATTRIBUTE = "nearcube_format_version"

Json = dict[str, Any]

_BYTES_CODEC = {"name": "bytes", "configuration": {"endian": "little"}}


def check_format_version(group_attributes: Mapping[Any, Any]) -> None:
    """Raise NewerFormatError if a later release wrote the cube that has `group_attributes`."""
    if (version := group_attributes[FORMAT_VERSION_ATTRIBUTE]) > FORMAT_VERSION:
        raise NewerFormatError(
            f"the cube has format version {version}, but this release reads up to {FORMAT_VERSION}"
        )


@lru_cache(maxsize=256)
def _describe_crs(epsg: int) -> tuple[Json, Json, Json]:
    """Return the CF attributes of the grid mapping, of x and of y."""
    crs = pyproj.CRS.from_epsg(epsg)
    with warnings.catch_warnings():  # Parameters that CF cannot express remain in `crs_wkt`.
        warnings.simplefilter("ignore")
        grid_mapping = crs.to_cf()
    if crs.is_geographic:
        names, units = ("longitude", "latitude"), ("degrees_east", "degrees_north")
    else:
        factor = crs.axis_info[0].unit_conversion_factor
        names = "projection_x_coordinate", "projection_y_coordinate"
        units = ("metre" if factor == 1 else f"{factor} metre",) * 2
    x, y = ({"axis": "XY"[axis], "standard_name": names[axis], "units": units[axis]} for axis in (0, 1))
    return grid_mapping | {"spatial_ref": grid_mapping["crs_wkt"]}, x, y


def _describe_array(
    shape: Sequence[int],
    dimensions: Sequence[str],
    dtype: str,
    fill_value: object,
    codec: Json,
    attributes: Json,
) -> Json:
    return {
        "zarr_format": 3,
        "node_type": "array",
        "shape": shape,
        "data_type": dtype,
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [max(size, 1) for size in shape]}},
        "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
        "fill_value": fill_value,
        "codecs": [codec],
        "attributes": attributes,
        "dimension_names": dimensions,
    }


def _describe_variable(variable: Variable, geobox: GeoBox, step_count: int, coordinates: str) -> Json:
    blosc = {
        "typesize": np.dtype(variable.dtype).itemsize,
        "cname": "lz4",
        "clevel": 5,
        "shuffle": "shuffle",
        "blocksize": 0,
    }
    sharding = {
        "chunk_shape": [1, geobox.height, geobox.width],
        "codecs": [_BYTES_CODEC, {"name": "blosc", "configuration": blosc}],
        "index_codecs": [_BYTES_CODEC, {"name": "crc32c"}],
        "index_location": "end",
    }
    attributes: Json = {
        "grid_mapping": "spatial_ref",
        "_CRS": {"url": f"http://www.opengis.net/def/crs/EPSG/0/{geobox.epsg}"},  # GDAL's convention.
    }
    fill_value: object = 0
    if variable.is_band:
        attributes["coordinates"] = coordinates
        fill_value = "NaN"
        if variable.dtype == "int16":
            attributes |= {"scale_factor": 1 / STORED_UNITS["int16"], "_FillValue": NODATA}
            fill_value = NODATA
    shape = step_count, geobox.height, geobox.width
    codec = {"name": "sharding_indexed", "configuration": sharding}
    return _describe_array(shape, ("time", "y", "x"), variable.dtype, fill_value, codec, attributes)


def write_metadata(
    writer: ObjectWriter, geobox: GeoBox, labels: Sequence[int], variables: Sequence[Variable]
) -> None:
    """Write every file of a cube except the shards of `variables`. `labels` are days since 1970-01-01."""
    grid_mapping, x_attributes, y_attributes = _describe_crs(geobox.epsg)
    transform = geobox.left, geobox.resolution, 0, geobox.top, 0, -geobox.resolution
    time_attributes = {
        "axis": "T",
        "standard_name": "time",
        "units": "days since 1970-01-01",
        "calendar": "proleptic_gregorian",
    }
    coordinates: dict[str, tuple[NDArray[Any], Json]] = {
        "time": (np.array(labels, "<i8"), time_attributes),
        "y": (geobox.top - (np.arange(geobox.height) + 0.5) * geobox.resolution, y_attributes),
        "x": (geobox.left + (np.arange(geobox.width) + 0.5) * geobox.resolution, x_attributes),
        "spatial_ref": (
            np.array(geobox.epsg, "<i4"),
            grid_mapping | {"GeoTransform": " ".join(map(str, transform))},
        ),
    }
    auxiliary_names = " ".join(["spatial_ref", *(item.name for item in variables if not item.is_band)])
    arrays = {item.name: _describe_variable(item, geobox, len(labels), auxiliary_names) for item in variables}
    for name, (values, attributes) in coordinates.items():
        dimensions = [name] * values.ndim
        arrays[name] = _describe_array(
            values.shape, dimensions, values.dtype.name, 0, _BYTES_CODEC, attributes
        )
        if values.size:
            writer.append(f"{name}/c" + "/0" * values.ndim, values.tobytes())

    documents = {name: msgspec.json.encode(array) for name, array in arrays.items()}
    for name, document in documents.items():
        writer.append(f"{name}/zarr.json", document)
    group = {
        "zarr_format": 3,
        "node_type": "group",
        "attributes": {"Conventions": "CF-1.10", FORMAT_VERSION_ATTRIBUTE: FORMAT_VERSION},
        "consolidated_metadata": {
            "kind": "inline",
            "must_understand": False,
            "metadata": {name: msgspec.Raw(document) for name, document in documents.items()},
        },
    }
    writer.append("zarr.json", msgspec.json.encode(group))
