"""Lossless conversion between source pixels and pack blocks."""

from functools import cache
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from nearcube.raster.kernels import codec
from nearcube.raster.pack_blocks import Blocks, Layer
from nearcube.raster.workspace import get_buffer

_DECODER_SLACK = 32


@cache
def get_sample_type(dtype: str) -> np.dtype[Any]:
    """Return the type, of 16 bits or more, in which blocks hold pixels of `dtype`."""
    source_type = np.dtype(dtype)
    if source_type.kind not in "uif" or source_type.itemsize > 8:
        raise ValueError(f"dtype {dtype} is not an integer or floating-point type of at most 64 bits")
    return np.promote_types(source_type, "f4" if source_type.kind == "f" else f"{source_type.kind}2")


def encode_blocks(
    layer: Layer, pixels: NDArray[Any], row: int = 0, column: int = 0, ids: ArrayLike | None = None
) -> Blocks:
    """Encode the blocks `ids` (by default all) in `pixels`, the window of `layer` at `row`, `column`."""
    size = layer.block_size
    pixels = pixels[: layer.header.height - row, : layer.header.width - column]
    block_ids = layer.list_window_blocks(row, column, *pixels.shape)
    if ids is not None:
        selected_ids = np.unique(np.asarray(ids, np.uint32))
        if not np.isin(selected_ids, block_ids).all():
            raise ValueError(
                f"ids has blocks outside the {pixels.shape} window at row {row}, column {column}"
            )
        block_ids = selected_ids
    samples = np.ascontiguousarray(pixels, get_sample_type(layer.header.dtype))
    # A read-only view gives the kernel one signature for writable and read-only input.
    planes = np.ascontiguousarray(samples[..., None].view(np.int16).transpose(2, 0, 1))
    planes.flags.writeable = False
    wide_ids = block_ids.astype(np.int64)
    origins = np.array(np.divmod(wide_ids, layer.block_column_count)) * size - [[row], [column]]
    capacity = len(block_ids) * (codec.CHECKSUM_BYTES + len(planes) * (size * size * 65 // 32))
    output = get_buffer("encoded blocks", (capacity,))
    offsets = np.zeros(len(block_ids) + 1, np.int64)
    padded = get_buffer("padded block", (size * size,), np.int16)
    codec.encode_window(planes, size, origins, wide_ids + layer.checksum_seed, padded, output, offsets)
    return Blocks(layer, block_ids, offsets, output[: offsets[-1]].copy())


def decode_window(blocks: Blocks, row: int, column: int, height: int, width: int) -> NDArray[Any]:
    """Return the source pixels of a window, with 0 where `blocks` has no block."""
    layer, size = blocks.layer, blocks.layer.block_size
    top, left = row // size * size, column // size * size
    mosaic_shape = (row + height - top + size - 1, column + width - left + size - 1)
    blocks = blocks.select_blocks(layer.list_window_blocks(top, left, *mosaic_shape))
    blocks.verify_checksums()
    sample_type = get_sample_type(layer.header.dtype)
    planes = np.empty((len(blocks.ids), sample_type.itemsize // 2, size, size), np.int16)
    codec.decode_blocks(np.pad(blocks.data, _DECODER_SLACK), blocks.offsets + _DECODER_SLACK, planes)
    row_count, column_count = mosaic_shape[0] // size + 1, mosaic_shape[1] // size + 1
    mosaic = np.zeros((row_count, size, column_count, size), layer.header.dtype)
    rows, columns = np.divmod(blocks.ids, layer.block_column_count)
    samples = np.ascontiguousarray(planes.transpose(0, 2, 3, 1)).view(sample_type)[..., 0]
    mosaic[rows - top // size, :, columns - left // size] = samples
    return mosaic.reshape(row_count * size, -1)[row - top :, column - left :][:height, :width]
