"""Layers and their encoded blocks, which are selected, merged and verified without decoding."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
import xxhash
from numpy.typing import ArrayLike, NDArray

from nearcube.raster.errors import CorruptPackError
from nearcube.spec.encoding import Record

BLOCK_SIZES = (64, 32, 16)
CHECKSUM_MULTIPLIER = 0x9E3779B1
# A block of 64-bit samples that do not compress: the checksum, then four planes with their bit widths.
MAX_BLOCK_BYTES = 8 + 4 * (BLOCK_SIZES[0] ** 2 * 2 + BLOCK_SIZES[0] ** 2 // 32)
_CHECKSUM_WEIGHTS = np.arange(1, MAX_BLOCK_BYTES // 2, 2, dtype=np.uint64) * CHECKSUM_MULTIPLIER % 2**32

LayerKey = tuple[str, int]  # Granule id and band index.
Transform = tuple[float, float, float, float, float, float]


class RasterHeader(Record, frozen=True):
    """What a source file says about its pixels."""

    crs: str  # "EPSG:<code>" or WKT.
    transform: Transform  # (a, b, c, d, e, f): x = a * column + b * row + c, y = d * column + e * row + f.
    width: int
    height: int
    dtype: str  # NumPy name of an integer or floating-point type.
    nodata: float | None


class Layer(Record, frozen=True):
    """One band of one granule, divided into square blocks from pixel (0, 0).

    A block's id is `block row * block_column_count + block column`. `block_size` must be the same in every
    pack that has the layer.
    """

    granule_id: str
    band_index: int
    header: RasterHeader
    block_size: int

    @property
    def key(self) -> LayerKey:
        """Identity of the layer."""
        return self.granule_id, self.band_index

    @property
    def block_column_count(self) -> int:
        """Number of blocks in a row of the raster."""
        return -(-self.header.width // self.block_size)

    @property
    def block_row_count(self) -> int:
        """Number of blocks in a column of the raster."""
        return -(-self.header.height // self.block_size)

    @property
    def checksum_seed(self) -> int:
        """Term of every block checksum that ties the block to this layer."""
        return xxhash.xxh3_64_intdigest(self.granule_id.encode(), self.band_index) >> 1

    def list_window_blocks(self, row: int, column: int, height: int, width: int) -> NDArray[np.uint32]:
        """Return the sorted ids of the blocks whose pixels all lie in the given pixel window."""

        def list_axis_blocks(start: int, stop: int, length: int) -> NDArray[np.uint32]:
            end = -(-length // self.block_size) if stop >= length else stop // self.block_size
            return np.arange(-(-start // self.block_size), end, dtype=np.uint32)

        rows = list_axis_blocks(row, row + height, self.header.height)
        columns = list_axis_blocks(column, column + width, self.header.width)
        return (rows[:, None] * np.uint32(self.block_column_count) + columns).ravel()


def choose_block_size(source_block_height: int, source_block_width: int, raster_width: int) -> int:
    """Return the largest suitable block size that divides a source block; any divides 0.

    A narrow raster is read in small windows, for which the largest blocks are mostly waste.
    """
    sizes = BLOCK_SIZES if raster_width >= 1024 else BLOCK_SIZES[1:]
    divisors = (size for size in sizes if source_block_height % size == source_block_width % size == 0)
    return next(divisors, sizes[0])


@dataclass(frozen=True, slots=True, eq=False)
class BlockIndex:
    """Locations of some blocks of a layer: block `ids[i]` spans `offsets[i]` to `offsets[i + 1]`."""

    layer: Layer
    ids: NDArray[np.uint32]  # Sorted and unique.
    offsets: NDArray[np.int64]

    def find_positions(self, ids: ArrayLike) -> NDArray[np.intp]:
        """Return the sorted positions in `self.ids` of those `ids` that are present."""
        if not len(self.ids):
            return np.empty(0, np.intp)
        positions = np.minimum(self.ids.searchsorted(np.asarray(ids, np.uint32)), len(self.ids) - 1)
        is_selected = np.zeros(len(self.ids), bool)
        is_selected[positions[self.ids[positions] == ids]] = True
        return is_selected.nonzero()[0]

    def list_ranges(self, positions: NDArray[np.intp]) -> list[tuple[int, int]]:
        """Return the byte ranges of the blocks at `positions`, with adjacent ranges joined."""
        if not len(positions):
            return []
        is_boundary = np.ones(len(positions) + 1, bool)
        is_boundary[1:-1] = positions[1:] != positions[:-1] + 1
        starts = self.offsets[positions[is_boundary[:-1]]]
        ends = self.offsets[positions[is_boundary[1:]] + 1]
        return list(zip(starts.tolist(), ends.tolist(), strict=True))

    def assemble_blocks(self, positions: NDArray[np.intp], buffers: Sequence[Any]) -> "Blocks":
        """Return the blocks at `positions`, given the content of `list_ranges(positions)`."""
        offsets = accumulate_sizes(self.offsets[positions + 1] - self.offsets[positions])
        data = buffers[0] if len(buffers) == 1 else b"".join(buffers)
        return Blocks(self.layer, self.ids[positions], offsets, np.frombuffer(data, np.uint8))


@dataclass(frozen=True, slots=True, eq=False)
class Blocks(BlockIndex):
    """Encoded blocks of a layer in memory. `offsets` start at 0 and refer to `data`."""

    data: NDArray[np.uint8]

    def select_blocks(self, ids: ArrayLike) -> "Blocks":
        """Return those of the blocks `ids` that are present."""
        return self._take_blocks(self.find_positions(ids))

    def verify_checksums(self, path: str = "") -> None:
        """Raise `CorruptPackError` for `path` unless every block matches its checksum."""
        words = self.data.view(np.uint32)
        seed = self.layer.checksum_seed
        spans = pairwise((self.offsets // 4).tolist())
        for block_id, (start, end) in zip(self.ids.tolist(), spans, strict=True):
            total = int(_CHECKSUM_WEIGHTS[: end - start - 2].dot(words[start + 2 : end]))
            if (seed + block_id + total) % 2**64 != words.item(start) | words.item(start + 1) << 32:
                raise CorruptPackError(path, f"checksum mismatch in block {block_id} of {self.layer.key}")

    def _take_blocks(self, positions: NDArray[np.intp]) -> "Blocks":
        view = self.data.data
        buffers = [view[start:end] for start, end in self.list_ranges(positions)]
        return self.assemble_blocks(positions, buffers)


def are_blocks_intact(data: memoryview, offsets: NDArray[np.int64], seeds: NDArray[np.uint64]) -> bool:
    """Verify consecutive blocks in one pass; `seeds` include their ids. Beats a loop for small blocks."""
    words = np.frombuffer(data, np.uint32).astype(np.uint64)
    starts = (offsets[:-1] - offsets[0]) // 4
    checksums = words[starts] | words[starts + 1] << 32
    words[starts] = words[starts + 1] = 0
    positions = np.arange(len(words), dtype=np.uint32) - starts.astype(np.uint32).repeat(
        np.diff(offsets) // 4
    )
    words *= (2 * positions - 3) * np.uint32(CHECKSUM_MULTIPLIER)
    return bool((seeds + np.add.reduceat(words, starts) == checksums).all())


def accumulate_sizes(sizes: NDArray[Any]) -> NDArray[np.int64]:
    """Return the `len(sizes) + 1` offsets of consecutive items."""
    offsets = np.zeros(len(sizes) + 1, np.int64)
    sizes.cumsum(dtype=np.int64, out=offsets[1:])
    return offsets


def merge_blocks(parts: Sequence[Blocks]) -> Blocks:
    """Return the union of one or more `parts` of the same layer."""
    if len(parts) == 1:
        return parts[0]
    if len({(part.layer.key, part.layer.block_size) for part in parts}) != 1:
        raise ValueError("parts must have the same layer key and block_size")
    ids = np.concatenate([part.ids for part in parts])
    offsets = accumulate_sizes(np.concatenate([np.diff(part.offsets) for part in parts]))
    unsorted = Blocks(parts[0].layer, ids, offsets, np.concatenate([part.data for part in parts]))
    return unsorted._take_blocks(np.unique(ids, return_index=True)[1])
