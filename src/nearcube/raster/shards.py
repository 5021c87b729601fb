"""Zarr v3 shards: one for each variable, with one Blosc chunk for each time step."""

from collections.abc import Sequence
from typing import Any

import google_crc32c
import imagecodecs
import numpy as np
from numpy.typing import NDArray

from nearcube.raster.kernels.blosc import encode_frames
from nearcube.raster.variables import Variable
from nearcube.raster.work_grids import WorkGrid
from nearcube.raster.workspace import get_buffer
from nearcube.spec.cells import GeoBox
from nearcube.storage.object_file import ObjectReader, ObjectWriter

ABSENT = -1  # Offset and size, read as signed integers, of a chunk that has only the fill value.
_BLOSC_BLOCK_BYTES = 96 << 10
_CHECKSUM_BYTES = 4
_MIN_PAIRED_ROW_BYTES = 32
_MAX_PAIRED_BLOCK_BYTES = 2 * 0xFFFF  # Twice the longest distance of an LZ4 match.


def get_shard_key(name: str) -> str:
    """Return the Zarr key of the shard of the variable `name`."""
    return f"{name}/c/0/0/0"


def read_shard_index(reader: ObjectReader, name: str, step_count: int) -> list[list[int]]:
    """Return the offset and size of each chunk of the variable `name`."""
    data = reader.read_file(get_shard_key(name), -16 * step_count - _CHECKSUM_BYTES, -_CHECKSUM_BYTES)
    index: list[list[int]] = np.frombuffer(data, "<i8").reshape(-1, 2).tolist()
    return index


def decode_chunk(frame: bytes | memoryview, output: NDArray[Any]) -> None:
    """Write the stored values of a chunk to the contiguous `output`."""
    imagecodecs.blosc_decode(frame, numthreads=1, out=output.data.cast("B"))  # type: ignore[arg-type]


class ShardWriter:
    """Appends the chunks of one variable, in any order, and then their index."""

    def __init__(self, writer: ObjectWriter, variable: Variable, geobox: GeoBox, step_count: int) -> None:
        self._writer, self._width = writer, geobox.width
        self._key = get_shard_key(variable.name)
        self._index = [(ABSENT, ABSENT)] * max(step_count, 1)
        item_size = np.dtype(variable.dtype).itemsize
        self._bits_type = np.dtype(f"i{item_size}")
        fill_value = np.nan if variable.dtype == "float32" else variable.empty_value
        bits = np.array([variable.empty_value, fill_value], variable.dtype).view(self._bits_type)
        self._empty_bits, self._fill_bits = bits.tolist()
        row_bytes = geobox.width * item_size
        self._block_row_count = max(_BLOSC_BLOCK_BYTES // row_bytes // 6, 1) * 6
        self._block_bytes = self._block_row_count * row_bytes
        self._can_pair = row_bytes >= _MIN_PAIRED_ROW_BYTES and self._block_bytes <= _MAX_PAIRED_BLOCK_BYTES
        self._max_frame_bytes = geobox.height * (row_bytes + row_bytes // 128 + 8) + 128

    def write_planes(self, step_indices: Sequence[int], values: NDArray[Any], work_grid: WorkGrid) -> None:
        """Encode `values`, a plane on `work_grid` for each of `step_indices`."""
        frames = get_buffer("frames", (len(values) * self._max_frame_bytes,))
        sizes = np.empty(len(values), np.int64)
        paired_expansion = work_grid.paired_expansion if self._can_pair else None
        total_size = encode_frames(
            values.view(self._bits_type),
            (paired_expansion or work_grid.expansion).address,
            self._width // 2 if paired_expansion else self._width,
            paired_expansion is not None,
            self._block_row_count,
            self._empty_bits,
            self._fill_bits,
            get_buffer("shuffled", (self._block_bytes,)),
            frames,
            sizes,
        )
        if total_size:
            offset = self._writer.append(self._key, frames[:total_size])
            for step_index, size in zip(step_indices, sizes.tolist(), strict=True):
                if size:
                    self._index[step_index] = offset, size
                    offset += size

    def copy_chunks(self, reader: ObjectReader, chunks: dict[int, list[int]]) -> None:
        """Copy from the same variable in `reader`. `chunks` has the offset and size there, by step index."""
        ranges: list[list[int]] = []
        for offset, size in sorted(chunks.values()):
            if ranges and ranges[-1][1] == offset:
                ranges[-1][1] += size
            elif size != ABSENT:
                ranges.append([offset, offset + size])
        for start, end in ranges:
            offsets = [
                self._writer.append(self._key, data) for data in reader.iterate_file(self._key, start, end)
            ]
            for step_index, (offset, size) in chunks.items():
                if start <= offset < end:
                    self._index[step_index] = offsets[0] + offset - start, size

    def write_index(self) -> None:
        """Finish the shard."""
        data = np.array(self._index, "<i8").tobytes()
        self._writer.append(self._key, data + google_crc32c.value(data).to_bytes(_CHECKSUM_BYTES, "little"))
