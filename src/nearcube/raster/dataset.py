"""Opens a stored cube as `xarray.open_zarr` would, in float32 and without zarr-python's overhead."""

from collections.abc import Iterator
from typing import Any

import imagecodecs
import msgspec
import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from nearcube.raster.cube_metadata import check_format_version
from nearcube.raster.kernels.blosc import decode_reflectance
from nearcube.raster.shards import ABSENT, decode_chunk, get_shard_key, read_shard_index
from nearcube.raster.workspace import get_buffer
from nearcube.storage.object_file import ObjectReader

_ENCODING_ATTRIBUTES = ("scale_factor", "_FillValue", "coordinates")


class _ArrayMetadata(msgspec.Struct):
    shape: tuple[int, ...]
    data_type: str
    dimension_names: tuple[str, ...]
    attributes: dict[str, Any]


class _ConsolidatedMetadata(msgspec.Struct):
    metadata: dict[str, _ArrayMetadata]


class _GroupMetadata(msgspec.Struct):
    attributes: dict[str, Any]
    consolidated_metadata: _ConsolidatedMetadata


class _ShardArray(BackendArray):
    """Decodes the time steps of one variable on demand."""

    def __init__(self, reader: ObjectReader, name: str, metadata: _ArrayMetadata) -> None:
        self._reader, self._name = reader, name
        self._scale = metadata.attributes.get("scale_factor")
        self._index: list[list[int]] | None = None
        self.shape = metadata.shape
        self.dtype = np.dtype("float32" if self._scale else metadata.data_type)

    def __deepcopy__(self, memo: object) -> "_ShardArray":
        return self  # The array is read-only, and its open file cannot be copied.

    def __reduce__(self) -> tuple[Any, ...]:
        return indexing.NumpyIndexingAdapter, (self._read_selection((slice(None),) * 3),)

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read_selection)

    def _read_selection(self, key: tuple[Any, ...]) -> NDArray[Any]:
        steps, rows, columns = (np.arange(size)[item] for size, item in zip(self.shape, key, strict=True))
        plane_shape = self.shape[1:]
        is_whole = (
            all(isinstance(item, slice) for item in key[1:]) and (rows.size, columns.size) == plane_shape
        )
        output = np.empty((steps.size, *rows.shape, *columns.shape), self.dtype)
        for position, frame in enumerate(self._read_frames(steps.ravel().tolist())):
            if frame is None:
                output[position] = np.nan if self.dtype.kind == "f" else 0
            elif is_whole:
                self._decode_frame(frame, output[position])
            else:
                plane = get_buffer("decoded plane", plane_shape, self.dtype)
                self._decode_frame(frame, plane)
                output[position] = plane[key[1]][..., key[2]]
        return output.reshape(steps.shape + output.shape[1:])

    def _read_frames(self, steps: list[int]) -> Iterator[memoryview | None]:
        """Yield the chunk of each step, reading the extent that small chunks share only once."""
        if self._index is None:
            self._index = read_shard_index(self._reader, self._name, self.shape[0])
        key = get_shard_key(self._name)
        start, data = 0, memoryview(b"")
        for step in steps:
            offset, size = self._index[step]
            if size != ABSENT and not start <= offset <= start + len(data) - size:
                extents = self._reader.marker.select_extents(key, offset, offset + size)
                start, data = extents[0].start, memoryview(b"".join(map(self._reader.read_extent, extents)))
            yield None if size == ABSENT else data[offset - start : offset - start + size]

    def _decode_frame(self, frame: memoryview, plane: NDArray[Any]) -> None:
        values = plane.reshape(-1)
        stored = get_buffer("stored plane", values.shape, np.int16) if self._scale else values
        decode_chunk(frame, stored)
        if self._scale:
            decode_reflectance(stored, self._scale, values)


def open_cube(reader: ObjectReader) -> xarray.Dataset:
    """Return the cube in `reader`, which must stay open. Bands are lazy float32 with NaN for nodata."""
    group = msgspec.json.decode(reader.read_file("zarr.json"), type=_GroupMetadata)
    check_format_version(group.attributes)
    bands: dict[str, xarray.Variable] = {}
    coordinates: dict[str, xarray.Variable] = {}
    for name, metadata in group.consolidated_metadata.metadata.items():
        encoding_names: tuple[str, ...] = _ENCODING_ATTRIBUTES
        data: Any
        if len(metadata.shape) == 3:
            data = indexing.LazilyIndexedArray(_ShardArray(reader, name, metadata))
            data = indexing.MemoryCachedArray(indexing.CopyOnWriteArray(data))  # type: ignore[no-untyped-call]
        else:
            chunk = reader.read_file(f"{name}/c" + "/0" * len(metadata.shape)) if all(metadata.shape) else b""
            data = np.frombuffer(chunk, metadata.data_type).reshape(metadata.shape).copy()
        if name == "time":
            data = data.astype("datetime64[D]").astype("datetime64[ns]")
            encoding_names = "units", "calendar"
        attributes = metadata.attributes
        encoding = {key: attributes.pop(key) for key in encoding_names if key in attributes}
        encoding["dtype"] = np.dtype(metadata.data_type)
        variable = xarray.Variable(metadata.dimension_names, data, attributes, encoding, fastpath=True)
        (bands if "coordinates" in encoding else coordinates)[name] = variable
    return xarray.Dataset(bands, coordinates, group.attributes)


def load_kernels() -> None:
    """Load what `open_cube` calls, so that processes forked afterwards share it."""
    imagecodecs.blosc_version()
    decode_reflectance(np.zeros(1, np.int16), 1.0, np.zeros(1, np.float32))
