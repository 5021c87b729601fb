"""Artifacts on the nodes as xarray and GeoPandas objects."""

import asyncio
import io
import json
import re
from collections.abc import AsyncIterator, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import xarray
from xarray.backends import BackendArray
from xarray.core import indexing
from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, Store, SuffixByteRequest
from zarr.core.buffer import Buffer, BufferPrototype

from nearcube.client.artifacts import ArtifactLocator
from nearcube.raster.cube_metadata import check_format_version

_METADATA_OR_COORDINATE_KEY = re.compile(r"zarr\.json|[^/]+/c(/0)?")


class RemoteCubeStore(Store):
    """A read-only Zarr store over verified range reads.

    Zarr fills an absent chunk with nodata, so only the cube's marker may decide that a key is absent.
    """

    supports_writes = False
    supports_deletes = False
    supports_listing = True

    def __init__(self, locator: ArtifactLocator, object_id: str) -> None:
        super().__init__(read_only=True)
        self._locator = locator
        self._object_id = object_id
        self._keys = locator.read_object(object_id, locator.remote.read_marker).files.keys()
        # xarray would request these one after another, at a round trip each.
        keys = list(filter(_METADATA_OR_COORDINATE_KEY.fullmatch, self._keys))
        with ThreadPoolExecutor(len(keys)) as executor:
            self._cached_ranges: dict[tuple[str, int, int | None], bytes] = {
                (key, 0, None): data
                for key, data in zip(keys, executor.map(self._read_range, keys), strict=True)
            }

    def __eq__(self, other: object) -> bool:
        return isinstance(other, RemoteCubeStore) and other._object_id == self._object_id

    def __deepcopy__(self, memo: object) -> "RemoteCubeStore":
        return self  # xarray copies lazy arrays with their store, which is immutable.

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        if key not in self._keys:
            return None
        start, end = 0, None
        if isinstance(byte_range, RangeByteRequest):
            start, end = int(byte_range.start), int(byte_range.end)
        elif isinstance(byte_range, OffsetByteRequest):
            start = byte_range.offset
        elif isinstance(byte_range, SuffixByteRequest):
            start = -byte_range.suffix
        data = self._cached_ranges.get((key, start, end))
        if data is None:
            data = await asyncio.to_thread(self._read_range, key, start, end)
        if start < 0:  # A shard's index, which Zarr reads again for every selection.
            self._cached_ranges[key, start, end] = data
        return prototype.buffer.from_bytes(data)

    def _read_range(self, key: str, start: int = 0, end: int | None = None) -> bytes:
        read_file = self._locator.remote.read_file
        return self._locator.read_object(
            self._object_id, lambda location: read_file(location, key, start, end)
        )

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        return await asyncio.gather(*(self.get(key, prototype, byte_range) for key, byte_range in key_ranges))

    async def exists(self, key: str) -> bool:
        return key in self._keys

    async def set(self, key: str, value: Buffer) -> None:
        self._check_writable()

    async def delete(self, key: str) -> None:
        self._check_writable()

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        for key in self._keys:
            if key.startswith(prefix):
                yield key

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        prefix = prefix and prefix.rstrip("/") + "/"
        for name in dict.fromkeys(
            [key[len(prefix) :].split("/")[0] async for key in self.list_prefix(prefix)]
        ):
            yield name


class _Float32Array(BackendArray):
    """Rounds the lazy float64 `variable` as it is read. A float32 `scale_factor` would round differently."""

    def __init__(self, variable: xarray.Variable) -> None:
        self._variable = variable
        self.shape, self.dtype = variable.shape, np.dtype("float32")

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read_selection)

    def _read_selection(self, key: tuple[Any, ...]) -> Any:
        return self._variable[key].to_numpy().astype(self.dtype)


def open_remote_cube(locator: ArtifactLocator, cell_id: str) -> xarray.Dataset:
    """Open the cube of `cell_id` lazily, with the float32 values that a model gets."""
    store = RemoteCubeStore(locator, locator.find_artifact(cell_id, "cube"))
    cube = xarray.open_dataset(store, engine="zarr", cache=False, zarr_format=3)  # type: ignore[arg-type]
    check_format_version(cube.attrs)
    for name in list(cube.data_vars):
        variable = cube.variables[name]
        data: Any = indexing.LazilyIndexedArray(_Float32Array(variable))
        data = indexing.MemoryCachedArray(indexing.CopyOnWriteArray(data))  # type: ignore[no-untyped-call]
        cube[name] = variable.copy(data=data)
    return cube


def read_remote_prediction(locator: ArtifactLocator, cell_id: str) -> Any:
    """Read the prediction of `cell_id`, whose object has one file, in one request."""
    parts = locator.read_object(
        locator.find_artifact(cell_id, "prediction"),
        lambda location: [
            part for streamed in locator.remote.stream_objects([location]) for part in streamed.parts
        ],
    )
    file = io.BytesIO(b"".join(part.data for part in parts))
    if parts[0].name.endswith(".parquet"):
        import geopandas

        return geopandas.read_parquet(file)
    return json.load(file) if parts[0].name.endswith(".json") else _decode_raster(file)


def _decode_raster(file: io.BytesIO) -> xarray.DataArray:
    import rasterio

    with rasterio.open(file) as dataset:
        transform = dataset.transform
        georeference = {
            "crs_wkt": dataset.crs.to_wkt(),
            "GeoTransform": " ".join(map(str, transform.to_gdal())),
        }
        coordinates = {
            "layer": list(dataset.descriptions if all(dataset.descriptions) else range(dataset.count)),
            "y": transform.f + (np.arange(dataset.height) + 0.5) * transform.e,
            "x": transform.c + (np.arange(dataset.width) + 0.5) * transform.a,
            "spatial_ref": ((), 0, georeference),
        }
        attributes = dataset.tags() | ({} if dataset.nodata is None else {"_FillValue": dataset.nodata})
        array = xarray.DataArray(dataset.read(), coordinates, ("layer", "y", "x"), "prediction", attributes)
    return array.squeeze("layer", drop=True) if len(array) == 1 else array
