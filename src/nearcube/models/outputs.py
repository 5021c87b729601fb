"""Validation of a model's result, and its encoding as the files of a prediction."""

from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
import xarray
from numpy.typing import NDArray

from nearcube.models.protocol import ModelContractError
from nearcube.raster.cog import encode_cog
from nearcube.spec.artifact_files import CLASS_NAMES_TAG, RASTER_FILE, VALUES_FILE
from nearcube.spec.cells import GeoBox


def _convert_json_value(value: Any) -> Any:
    """Convert NumPy, pandas and xarray values to Python values."""
    if hasattr(value, "isoformat"):
        return value.isoformat()
    if not hasattr(value, "__array__"):
        raise TypeError(f"a value of type {type(value).__name__} is not supported")
    array = value if np.ma.isMaskedArray(value) else np.asarray(value)
    if array.dtype.kind == "M":
        return np.ma.array(np.datetime_as_string(array, unit="auto"), mask=np.isnat(array)).tolist()
    return array.tolist()


def _encode_values(values: Mapping[Any, Any]) -> bytes:
    try:
        return msgspec.json.encode(dict(values), enc_hook=_convert_json_value)
    except (TypeError, ValueError) as error:
        raise ModelContractError(f"the model returned a dict that is not JSON: {error}") from None


def _orient_array(array: xarray.DataArray, geobox: GeoBox) -> xarray.DataArray:
    """Put labelled dimensions and coordinates in the order of the cube's, so that no pixel is misplaced."""
    if not {"y", "x"} <= set(array.dims):
        return array
    for name, origin, step in (("y", geobox.top, -geobox.resolution), ("x", geobox.left, geobox.resolution)):
        if name in array.coords and (array.sizes["y"], array.sizes["x"]) == (geobox.height, geobox.width):
            indices = (array.coords.variables[name].to_numpy() - origin) / step - 0.5
            order = np.argsort(indices)
            if not np.abs(indices[order] - np.arange(len(order))).max() < 0.25:
                raise ModelContractError(
                    f"the {name} coordinates of the model's result differ from the cube's"
                )
            if (np.diff(order) != 1).any():
                array = array.isel({name: order})
    return array.transpose(..., "y", "x")


def _convert_dtype(values: NDArray[Any]) -> NDArray[Any]:
    """Convert to a type that every GeoTIFF reader supports. It depends on the input's type alone."""
    dtype = values.dtype
    if dtype.kind not in "biuf":
        raise ModelContractError(f"the model returned values of dtype {dtype}; expected numbers or booleans")
    if dtype.kind == "b":
        return values.astype(np.uint8)
    if dtype.kind == "f":
        return values.astype(np.float32 if dtype.itemsize <= 4 else np.float64, copy=False)
    converted: NDArray[Any] = values.astype(f"{dtype.kind}{min(dtype.itemsize, 4)}", copy=False)
    if dtype.itemsize > 4 and (converted != values).any():
        raise ModelContractError("the model returned integers that do not fit in 32 bits; return float64")
    return converted


def _apply_nodata(values: NDArray[Any], attributes: Mapping[Any, Any]) -> tuple[NDArray[Any], float | None]:
    """Return `values` with masked elements replaced, and the nodata value."""
    nodata = attributes.get("nodata", attributes.get("_FillValue"))
    if values.dtype.kind == "f":
        nodata = np.nan if nodata is None else float(nodata)
    elif nodata is not None:
        if not np.iinfo(values.dtype).min <= nodata <= np.iinfo(values.dtype).max:
            raise ModelContractError(f"the result's nodata attribute, {nodata}, does not fit {values.dtype}")
        nodata = int(nodata)
    elif np.ma.isMaskedArray(values):
        nodata = np.iinfo(values.dtype).max
        if (values == nodata).any():
            raise ModelContractError(
                f"{nodata} is the nodata value of a masked {values.dtype}; use a wider dtype"
            )
    return np.ascontiguousarray(np.ma.filled(values, nodata)), nodata


def _index_by_class(entries: Any) -> dict[int, Any]:
    pairs = entries.items() if isinstance(entries, Mapping) else enumerate(entries)
    return {int(value): entry for value, entry in pairs}


def _parse_color(color: Any) -> tuple[int, int, int]:
    try:
        red, green, blue = (
            bytes.fromhex(color.removeprefix("#")) if isinstance(color, str) else bytes(list(color))
        )
    except (TypeError, ValueError):
        raise ModelContractError(f"class_colors: expected '#rrggbb' or three bytes, not {color!r}") from None
    return red, green, blue


def encode_prediction(result: Any, geobox: GeoBox) -> dict[str, bytes]:
    """Return the prediction's content by file name: a COG for an array, and JSON for a dict."""
    if isinstance(result, xarray.Dataset):
        result = result.to_dataarray("layer") if result.dims else dict(result.data_vars)
    if isinstance(result, Mapping):
        return {VALUES_FILE: _encode_values(result)}
    expected = f"expected a dict, or a (y, x) or (layer, y, x) array with y={geobox.height}, x={geobox.width}"
    if not hasattr(result, "__array__"):
        raise ModelContractError(f"the model returned {type(result).__name__}; {expected}")

    attributes: Mapping[Any, Any] = {}
    layer_names: tuple[str, ...] = ()
    if isinstance(result, xarray.DataArray):
        result = _orient_array(result, geobox)
        attributes = result.attrs
        if result.ndim == 3 and result.dims[0] in result.coords:
            layer_names = tuple(map(str, _convert_json_value(result[result.dims[0]])))
    values = np.asanyarray(result)
    if values.ndim not in (2, 3) or values.shape[-2:] != (geobox.height, geobox.width) or not values.size:
        raise ModelContractError(f"the model returned an array of shape {values.shape}; {expected}")
    values, nodata = _apply_nodata(_convert_dtype(values), attributes)
    class_names = {
        value: str(name) for value, name in _index_by_class(attributes.get("class_names", ())).items()
    }
    colors = {
        value: _parse_color(color)
        for value, color in _index_by_class(attributes.get("class_colors", ())).items()
    }
    tags = {CLASS_NAMES_TAG: msgspec.json.encode(class_names).decode()} if class_names else None
    return {RASTER_FILE: encode_cog(values, geobox, nodata, layer_names, tags, colors or None)}
