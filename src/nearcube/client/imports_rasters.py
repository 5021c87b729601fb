"""Local raster files: inspection, checksums, and conversion into self-contained files."""

import contextlib
import math
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import rasterio
import rasterio.errors
import rasterio.shutil
import rasterio.warp
from rasterio._err import CPLE_BaseError
from rasterio.windows import Window

from nearcube.errors import InvalidRequestError
from nearcube.sources.multihash import HASH_FUNCTIONS

RASTER_SUFFIXES = (".tif", ".tiff", ".jp2")
_DRIVERS = ["GTiff", "JP2OpenJPEG"]
_EDGE_POINT_COUNT = 16


class RasterInfo(NamedTuple):
    """The header of a file, with its sidecar files applied."""

    crs: Any
    transform: Any
    shape: tuple[int, int]
    dtype: str
    bands: list[dict[str, Any]]  # As STAC 1.1 band objects.
    needs_sidecars: bool

    def compute_outline(self) -> list[list[float]]:
        """Return the closed ring of the file's edges, as longitudes and latitudes."""
        steps = np.linspace(0, 4, 4 * _EDGE_POINT_COUNT + 1)
        columns = np.interp(steps, range(5), (0, 0, 1, 1, 0)) * self.shape[1]
        rows = np.interp(steps, range(5), (0, 1, 1, 0, 0)) * self.shape[0]
        points = rasterio.transform.xy(self.transform, rows, columns, offset="ul")
        ring: list[list[float]] = (
            np.transpose(rasterio.warp.transform(self.crs, "EPSG:4326", *points)).round(7).tolist()
        )
        return ring

    def describe_grid(self) -> dict[str, Any]:
        """Return the asset fields of `sources.stac.Grid`. A crop's STAC item often has the original's."""
        fields: dict[str, Any] = {"proj:shape": list(self.shape), "proj:transform": list(self.transform[:6])}
        with contextlib.suppress(CPLE_BaseError):  # The edges of a global raster may lie off the globe.
            if np.isfinite(outline := self.compute_outline()).all():
                fields["nearcube:outline"] = outline
        return fields


@contextlib.contextmanager
def _open_raster(path: Path) -> Iterator[Any]:
    try:
        with rasterio.Env(), rasterio.io.DatasetReader(os.path.abspath(path), driver=_DRIVERS) as dataset:
            yield dataset
    except rasterio.errors.RasterioError as error:
        raise InvalidRequestError(
            f"{path} is not a complete GeoTIFF or JPEG 2000 file: {error.__cause__ or error}"
        ) from None


def _get_georeferencing(dataset: Any) -> tuple[Any, Any, str]:
    return dataset.crs, dataset.transform, repr(dataset.nodatavals)


def inspect_raster(path: Path) -> RasterInfo:
    """Read the header of `path`. Raise InvalidRequestError if it is truncated or not georeferenced."""
    with rasterio.Env(GDAL_PAM_ENABLED="NO", GDAL_GEOREF_SOURCES="INTERNAL"), _open_raster(path) as dataset:
        internal_georeferencing = _get_georeferencing(dataset)
    with _open_raster(path) as dataset:
        crs = dataset.crs
        if not (crs and (crs.is_geographic or crs.is_projected)) or dataset.transform.is_identity:
            raise InvalidRequestError(
                f"{path} has no CRS (geographic or projected) or no transform, in the file or in a sidecar"
            )
        if dataset.driver == "GTiff" or not _has_codestream_end(path):
            dataset.read(window=Window(dataset.width - 1, dataset.height - 1, 1, 1))  # The last block.
        bands = list(map(_describe_band, dataset.descriptions, dataset.scales, dataset.offsets))
        needs_sidecars = _get_georeferencing(dataset) != internal_georeferencing
        return RasterInfo(
            dataset.crs, dataset.transform, dataset.shape, dataset.dtypes[0], bands, needs_sidecars
        )


def _has_codestream_end(path: Path) -> bool:
    """Return whether a JPEG 2000 file ends with the EOC marker, which coded data cannot contain."""
    with path.open("rb") as file:
        file.seek(-2, os.SEEK_END)
        return file.read() == b"\xff\xd9"


def _describe_band(name: str | None, scale: float, offset: float) -> dict[str, Any]:
    band: dict[str, Any] = {"name": name} if name else {}
    if (scale, offset) != (1.0, 0.0) and math.isfinite(scale + offset):
        band |= {"raster:scale": scale, "raster:offset": offset}
    return band


def embed_sidecars(path: Path, output_path: Path) -> None:
    """Write the pixels of `path` losslessly, with the georeferencing of its sidecars, as a tiled GeoTIFF."""
    with _open_raster(path) as dataset:
        options = {"compress": "deflate", "zlevel": 1, "interleave": "band", "bigtiff": "if_safer"}
        rasterio.shutil.copy(
            dataset, output_path, "GTiff", tiled=True, blockxsize=512, blockysize=512, **options
        )


def compute_multihashes(path: Path, prefixes: Iterable[str]) -> dict[str, str]:
    """Return the multihash of `path` for each of `prefixes`, reading the file once."""
    hashers = {prefix: HASH_FUNCTIONS[prefix]() for prefix in prefixes}
    with path.open("rb") as file:
        while chunk := file.read(1 << 20):
            for hasher in hashers.values():
                hasher.update(chunk)
    return {prefix: prefix + hasher.hexdigest() for prefix, hasher in hashers.items()}
