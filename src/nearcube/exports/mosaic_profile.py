"""Selection of a mosaic's grid, value type, nodata value and legend."""

import colorsys
import json
import math
from collections.abc import Iterator
from typing import Any

import numpy as np
import pyproj
from numpy.typing import NDArray

from nearcube.errors import InvalidRequestError
from nearcube.exports.options import ClassStyle, ExportOptions
from nearcube.exports.predictions import (
    PredictionSpool,
    check_layer_names,
    merge_classes,
    read_classes,
)
from nearcube.raster.cog import TILE_SIZE, RasterProfile
from nearcube.spec.artifact_files import CLASS_NAMES_TAG
from nearcube.spec.cells import GeoBox
from nearcube.spec.results import CellResult

MAX_TILE_COUNT = 4_000_000  # Every tile takes 12 bytes of index, even an empty one.
_GLOBAL_EPSG = 6933  # EASE-Grid 2.0, equal-area.
_MAX_ZONE_DISTANCE = 3  # At this distance, the scale error of a UTM zone reaches 7%.
_GOLDEN_RATIO = 0.618034  # Its multiples give well-separated hues.


def select_epsg(cells: list[CellResult], options: ExportOptions) -> int:
    """Return the CRS of the mosaic of `cells`, which are in priority order."""
    if options.epsg is None:
        first_epsg = cells[0].geobox.epsg
        zone_distance = max(abs((cell.geobox.epsg % 100 - first_epsg % 100 + 30) % 60 - 30) for cell in cells)
        return first_epsg if zone_distance <= _MAX_ZONE_DISTANCE else _GLOBAL_EPSG
    try:
        crs = pyproj.CRS.from_epsg(options.epsg)
    except pyproj.exceptions.CRSError:
        crs = None
    if not crs or crs.is_compound or not (crs.is_projected or crs.is_geographic):
        raise InvalidRequestError(f"EPSG:{options.epsg} is not a known projected or geographic CRS")
    return options.epsg


def project_cell_bounds(cells: list[CellResult], epsg: int) -> NDArray[np.float64]:
    """Return the (left, bottom, right, top) of each cell in `epsg`."""
    transformers = {
        source_epsg: pyproj.Transformer.from_crs(source_epsg, epsg, always_xy=True)
        for source_epsg in {cell.geobox.epsg for cell in cells} - {epsg}
    }
    bounds = np.array([cell.geobox.bounds for cell in cells], float)
    for index, cell in enumerate(cells):
        if transformer := transformers.get(cell.geobox.epsg):
            lattice = np.meshgrid(*np.linspace(bounds[index, :2], bounds[index, 2:], 17).T)
            x, y = transformer.transform(lattice[0], lattice[1])
            bounds[index] = x.min(), y.min(), x.max(), y.max()
    if not np.isfinite(bounds).all():
        raise InvalidRequestError(f"Some cells are outside the domain of EPSG:{epsg}; select another CRS")
    return bounds


def select_geobox(
    first_cell: GeoBox,
    first_bounds: NDArray[np.float64],
    extent: NDArray[np.float64],
    epsg: int,
    resolution: float | None,
) -> GeoBox:
    """Return the grid that covers `extent`, aligned with the pixels of `first_cell` where possible."""
    origin = (first_cell.left, first_cell.top) if epsg == first_cell.epsg else (0.0, 0.0)
    if resolution is None:
        units = {pyproj.CRS.from_epsg(code).axis_info[0].unit_name for code in (epsg, first_cell.epsg)}
        projected_resolution = float(first_bounds[3] - first_bounds[1]) / first_cell.height
        resolution = first_cell.resolution if len(units) == 1 else projected_resolution
    left, bottom, right, top = ((extent - origin * 2) / resolution).round(6)
    column, row = math.floor(left), math.ceil(top)
    width, height = max(math.ceil(right) - column, 1), max(row - math.floor(bottom), 1)
    if math.ceil(width / TILE_SIZE) * math.ceil(height / TILE_SIZE) > MAX_TILE_COUNT:
        raise InvalidRequestError(
            f"The mosaic would have {width:,} x {height:,} pixels; the limit is "
            f"{MAX_TILE_COUNT * TILE_SIZE**2:,}. Select a resolution coarser than {resolution:g}"
        )
    return GeoBox(
        epsg, origin[0] + column * resolution, origin[1] + row * resolution, resolution, width, height
    )


def create_profile(
    geobox: GeoBox, cells: list[CellResult], predictions: PredictionSpool, options: ExportOptions
) -> RasterProfile:
    """Return a profile whose value type and nodata value represent every predicted pixel exactly."""
    with predictions.open_raster(cells[0]) as dataset:
        layer_names, nodata = dataset.descriptions, dataset.nodata
    encodings = set()
    classes: dict[int, ClassStyle] = {}
    for cell in cells:
        with predictions.open_raster(cell) as dataset:
            check_layer_names(cell, dataset, layer_names)
            merge_classes(classes, options.classes or read_classes(dataset))
            encodings.add((dataset.dtypes[0], str(dataset.nodata)))
    dtype = np.result_type(*(name for name, _ in encodings))
    is_paletted = bool(classes) and dtype.kind != "f" and len(layer_names) == 1
    fits_palette = dtype == np.uint8 and classes.keys() <= set(range(256))
    if dtype.kind == "f":
        nodata = math.nan
    elif len(encodings) == 1 and nodata is not None and (fits_palette or not is_paletted):
        nodata = int(nodata)
    else:
        limits = {*classes, *_scan_value_limits(cells, predictions)} or {0}
        is_paletted = is_paletted and min(limits) >= 0 and max(limits) < np.iinfo(np.uint16).max
        dtype = np.min_scalar_type(max(limits)) if is_paletted else dtype
        dtype, nodata = _select_nodata(dtype, min(limits), max(limits), nodata)
    names = {value: style.name for value, style in classes.items()}
    colors = {value: _select_color(style) for value, style in classes.items()} if is_paletted else {}
    tags = {CLASS_NAMES_TAG: json.dumps(names)} if names else {}
    return RasterProfile(geobox, dtype, nodata, layer_names, tags, colors)


def _scan_value_limits(cells: list[CellResult], predictions: PredictionSpool) -> Iterator[int]:
    """Yield the minimum and the maximum of each cell's valid integers."""
    for cell in cells:
        with predictions.open_raster(cell) as dataset:
            values = dataset.read()
            values = values if dataset.nodata is None else values[values != int(dataset.nodata)]
        if values.size:
            yield from (int(values.min()), int(values.max()))


def _select_nodata(
    dtype: np.dtype[Any], minimum: int, maximum: int, declared: float | None
) -> tuple[np.dtype[Any], float]:
    """Return a nodata value outside `minimum` to `maximum`, widening `dtype` if it has none."""
    limits = np.iinfo(dtype)
    exact_limit = 2**53  # Readers hold nodata as a double.
    for candidate in (declared, min(limits.max, exact_limit), max(limits.min, -exact_limit)):
        if (
            candidate is not None
            and limits.min <= candidate <= limits.max
            and not minimum <= candidate <= maximum
        ):
            return dtype, int(candidate)
    if dtype.itemsize == 8:
        raise InvalidRequestError("The predictions leave no 64-bit integer free for nodata")
    return _select_nodata(np.dtype(f"{dtype.kind}{2 * dtype.itemsize}"), minimum, maximum, None)


def _select_color(style: ClassStyle) -> tuple[int, ...]:
    if style.color:
        return tuple(bytes.fromhex(style.color[1:]))
    return tuple(
        round(255 * part) for part in colorsys.hsv_to_rgb(style.value * _GOLDEN_RATIO % 1, 0.6, 0.85)
    )
