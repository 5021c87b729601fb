"""Converts a staged cube to Zarr v2, for readers such as GDAL 3.10. Chunks are moved, not decoded."""

import struct
from collections.abc import Iterator
from pathlib import Path
from shutil import rmtree
from typing import Any

import imagecodecs
import msgspec
import numpy as np

Json = dict[str, Any]

_INDEX_ENTRY = struct.Struct("<qq")  # Offset and size of a chunk in its shard; both are -1 if it is absent.
_INDEX_CHECKSUM_BYTES = 4
_COMPRESSOR = {"id": "blosc", "cname": "lz4", "clevel": 5, "shuffle": 1, "blocksize": 0}


def convert_cube(cube_directory: Path) -> dict[str, int]:
    """Convert `cube_directory` in place, and return the size of each file by relative path."""
    group = msgspec.json.decode((cube_directory / "zarr.json").read_bytes())
    (cube_directory / "zarr.json").unlink()
    documents = {".zgroup": {"zarr_format": 2}, ".zattrs": group["attributes"]}
    for path in sorted(cube_directory.glob("*/zarr.json")):
        array = msgspec.json.decode(path.read_bytes())
        path.unlink()
        documents[f"{path.parent.name}/.zarray"] = _convert_array(path.parent, array)
        attributes = array["attributes"] | {"_ARRAY_DIMENSIONS": array["dimension_names"]}
        attributes.pop("_FillValue", None)
        documents[f"{path.parent.name}/.zattrs"] = attributes
    consolidated = {"zarr_consolidated_format": 1, "metadata": documents}
    for name, document in (documents | {".zmetadata": consolidated}).items():
        (cube_directory / name).write_bytes(msgspec.json.encode(document))
    paths = filter(Path.is_file, cube_directory.rglob("*"))
    return {str(path.relative_to(cube_directory)): path.stat().st_size for path in paths}


def _convert_array(directory: Path, array: Json) -> Json:
    """Move the chunks of the Zarr v3 `array` to their v2 keys, and return its v2 metadata."""
    dtype = np.dtype(array["data_type"]).newbyteorder("<")
    chunk_shape = array["chunk_grid"]["configuration"]["chunk_shape"]
    chunk_path = directory / ("c" + "/0" * len(chunk_shape))
    is_sharded = array["codecs"][0]["name"] == "sharding_indexed"
    # Readers of v2 mask the fill value, so an array in which 0 is valid has none, and needs every chunk.
    fill_value = array["fill_value"] or None
    if is_sharded:
        chunk_shape = [1, *chunk_shape[1:]]
        zeros = np.zeros(chunk_shape, dtype).tobytes()
        zero_frame = imagecodecs.blosc_encode(zeros, compressor="lz4", typesize=dtype.itemsize, numthreads=1)
        for step_index, frame in enumerate(_read_frames(chunk_path, array["shape"][0])):
            if frame or fill_value is None:
                (directory / f"{step_index}.0.0").write_bytes(frame or zero_frame)
    elif chunk_path.exists():
        chunk_path.rename(directory / "0")
    rmtree(directory / "c", ignore_errors=True)
    return {
        "zarr_format": 2,
        "shape": array["shape"],
        "chunks": chunk_shape,
        "dtype": dtype.str,
        "compressor": _COMPRESSOR if is_sharded else None,
        "fill_value": fill_value,
        "order": "C",
        "filters": None,
    }


def _read_frames(shard_path: Path, step_count: int) -> Iterator[bytes]:
    """Yield the Blosc frame of each time step, which is empty if the chunk is absent."""
    index_size = step_count * _INDEX_ENTRY.size
    with shard_path.open("rb") as shard:
        shard.seek(shard_path.stat().st_size - index_size - _INDEX_CHECKSUM_BYTES)
        for offset, size in _INDEX_ENTRY.iter_unpack(shard.read(index_size)):
            shard.seek(max(offset, 0))
            yield shard.read(max(size, 0))
