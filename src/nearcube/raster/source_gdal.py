"""GDAL's view of a source file in memory: its georeferencing, and pixels of any layout.

Only the GeoTIFF and JPEG 2000 drivers run, and sidecar files are disabled, so a file cannot make GDAL open
another file or a URL.
"""

import warnings
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

import numpy as np
import rasterio
from numpy.typing import NDArray
from rasterio._err import CPLE_BaseError
from rasterio.enums import ColorInterp, MaskFlags
from rasterio.errors import CRSError, NotGeoreferencedWarning, RasterioError

from nearcube.raster.pack_blocks import RasterHeader
from nearcube.raster.source_tiff import TIFF_SIGNATURES, SourceFormatError

_OPTIONS = {
    "GDAL_DISABLE_READDIR_ON_OPEN": "EMPTY_DIR",
    "GDAL_PAM_ENABLED": "NO",
    "GDAL_GEOREF_SOURCES": "INTERNAL",
    "GDAL_NUM_THREADS": "1",
    "GDAL_CACHEMAX": 64 << 20,
}


class Window(NamedTuple):
    """A rectangle of pixels."""

    row: int
    column: int
    height: int
    width: int


@contextmanager
def _open_dataset(data: bytes) -> Iterator[Any]:
    driver = "GTiff" if data.startswith(TIFF_SIGNATURES) else "JP2OpenJPEG"
    try:
        with (
            warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning),
            rasterio.Env(**_OPTIONS),
            rasterio.MemoryFile(data or b"\0", filename="granule") as file,
            file.open(driver=driver) as dataset,
        ):
            yield dataset
    except (RasterioError, CRSError, CPLE_BaseError, UnicodeDecodeError) as error:
        raise SourceFormatError(f"the file cannot be decoded: {error.__cause__ or error}") from None


def _has_internal_mask(dataset: Any) -> bool:
    return bool(dataset.mask_flag_enums[0] == [MaskFlags.per_dataset])


def _flag_alpha_bands(dataset: Any) -> NDArray[np.bool_]:
    # GDAL's mask flags omit an alpha band if the file also has a nodata value or an internal mask.
    return np.array([color == ColorInterp.alpha for color in dataset.colorinterp])


def _get_masked_dtype(dataset: Any) -> str | None:
    """Return the type that holds the pixels and NaN, if an alpha band or an internal mask marks nodata."""
    has_mask = _has_internal_mask(dataset) or _flag_alpha_bands(dataset).any()
    return np.promote_types(dataset.dtypes[0], "float32").name if has_mask else None


def read_header(data: bytes) -> tuple[RasterHeader, int]:
    """Return the header and the band count of a file. For a TIFF file, `data` may end after the header."""
    with _open_dataset(data) as dataset:
        if not dataset.crs or dataset.transform.is_identity or dataset.transform.is_degenerate:
            raise SourceFormatError("the file has no CRS or no geotransform of its own")
        if not (dataset.crs.is_geographic or dataset.crs.is_projected):
            raise SourceFormatError("the file's CRS is neither geographic nor projected")
        if dataset.dtypes[0].startswith("complex"):
            raise SourceFormatError(f"the data type {dataset.dtypes[0]} is not supported")
        epsg = dataset.crs.to_epsg(confidence_threshold=100)
        crs = f"EPSG:{epsg}" if epsg else dataset.crs.to_wkt()
        dtype = _get_masked_dtype(dataset) or dataset.dtypes[0]
        header = RasterHeader(
            crs, dataset.transform[:6], dataset.width, dataset.height, dtype, dataset.nodata
        )
        return header, dataset.count


def read_windows(data: bytes, windows: Iterable[Window]) -> Iterator[NDArray[Any]]:
    """Yield the (band, row, column) pixels of each of `windows`."""
    with _open_dataset(data) as dataset:
        dtype, is_alpha = _get_masked_dtype(dataset), _flag_alpha_bands(dataset)
        for row, column, height, width in windows:
            window = (row, row + height), (column, column + width)
            pixels = dataset.read(window=window, out_dtype=dtype)
            if is_alpha.any():
                pixels[~is_alpha[:, None, None] & ~pixels[is_alpha].all(axis=0)] = np.nan
            if _has_internal_mask(dataset):
                pixels[:, dataset.read_masks(1, window=window) == 0] = np.nan
            yield pixels
