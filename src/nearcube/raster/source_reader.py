"""Decodes tiles of a source file into pack blocks.

Deflated single-band TIFF tiles, which nearly all archives serve, are decoded directly. GDAL decodes the rest.
"""

from collections.abc import Callable, Iterator
from typing import Any

import imagecodecs
import numpy as np
from numpy.typing import NDArray

from nearcube.raster.caches import SizedCache
from nearcube.raster.kernels.predictor import accumulate_rows
from nearcube.raster.pack_blocks import Blocks, Layer, RasterHeader, choose_block_size
from nearcube.raster.pack_codec import encode_blocks
from nearcube.raster.source_gdal import Window, read_header, read_windows
from nearcube.raster.source_tiff import (
    MAX_HEADER_BYTES,
    TIFF_SIGNATURES,
    USUAL_HEADER_BYTES,
    IncompleteHeaderError,
    SourceFormatError,
    TiffLayout,
    TileGrid,
    parse_tiff_layout,
)
from nearcube.raster.workspace import get_buffer

MAX_SAMPLES = 1 << 34  # Of a file: pixels times bands.
_MAX_TILE_PIXELS = 1 << 28
_WINDOW_PIXELS = 1 << 21  # Adjacent tiles are decoded together up to this size, which stays in the CPU cache.
_STRIP_WINDOW_HEIGHT = 1024  # For files without TIFF tiles. Sentinel-2 JPEG 2000 tiles have this height.

ReadBytes = Callable[[int, int], bytes | memoryview]  # Returns file[start:end].

_headers: SizedCache[bytes, tuple[RasterHeader, int]] = SizedCache(8 << 20)


class SourceRaster:
    """A source file of `size` bytes, of which at least the header can be read.

    A file without TIFF tiles counts as the single tile 0. Damage raises `SourceFormatError`.
    """

    def __init__(self, granule_id: str, read_bytes: ReadBytes, size: int) -> None:
        self._read_bytes = read_bytes
        self._size = size
        self._layout = layout = _read_layout(read_bytes, size)
        self.grid = layout.grid if layout else None
        header, band_count = self._read_header()
        self._tile_shape = (self.grid.tile_height, self.grid.tile_width) if self.grid else (0, 0)
        if (
            header.width * header.height * band_count > MAX_SAMPLES
            or np.prod(self._tile_shape) > _MAX_TILE_PIXELS
        ):
            raise SourceFormatError(
                f"the raster exceeds {MAX_SAMPLES} samples, or its tiles exceed {_MAX_TILE_PIXELS} pixels"
            )
        block_size = choose_block_size(*self._tile_shape, header.width)
        self.layers = [Layer(granule_id, index, header, block_size) for index in range(band_count)]

    def map_blocks_to_tiles(self) -> NDArray[np.intp]:
        """Return the tile of each block, by block id."""
        layer = self.layers[0]
        if self.grid is None:
            return np.zeros(layer.block_row_count * layer.block_column_count, np.intp)
        rows = np.arange(layer.block_row_count) // (self.grid.tile_height // layer.block_size)
        columns = np.arange(layer.block_column_count) // (self.grid.tile_width // layer.block_size)
        return np.add.outer(rows * self.grid.column_count, columns).ravel()

    def decode_tiles(self, tiles: list[int]) -> Iterator[Blocks]:
        """Yield the blocks of every band of the sorted `tiles`, window by window."""
        windows = self._list_windows(tiles)
        if self._layout and self.grid and self._layout.is_directly_decodable:
            layout, grid = self._layout, self.grid
            images: Iterator[NDArray[Any]] = (
                self._inflate_window(layout, grid, window) for window in windows
            )
        else:
            images = read_windows(bytes(self._read_bytes(0, self._size)), windows)
        for window, image in zip(windows, images, strict=True):
            for layer, pixels in zip(self.layers, image, strict=True):
                yield encode_blocks(layer, pixels, window.row, window.column)

    def _read_header(self) -> tuple[RasterHeader, int]:
        if self._layout is None:
            return read_header(bytes(self._read_bytes(0, self._size)))
        key = self._layout.header_key
        header = _headers.get(key)
        if header is None:
            header = read_header(bytes(self._read_bytes(0, self._layout.header_size)))
            _headers.put(key, header, len(key) + 1024)
        return header

    def _list_windows(self, tiles: list[int]) -> list[Window]:
        header = self.layers[0].header
        if self.grid is None:
            rows = range(0, header.height, _STRIP_WINDOW_HEIGHT) if tiles else ()
            return [
                Window(row, 0, min(_STRIP_WINDOW_HEIGHT, header.height - row), header.width) for row in rows
            ]
        if len(tiles) == self.grid.offsets.shape[1] and header.width * header.height <= _WINDOW_PIXELS:
            return [Window(0, 0, header.height, header.width)]
        windows: list[Window] = []
        tile_height, tile_width = self._tile_shape
        for tile in tiles:
            row, column = (
                tile // self.grid.column_count * tile_height,
                tile % self.grid.column_count * tile_width,
            )
            width = min(tile_width, header.width - column)
            last = windows[-1] if windows else None
            if (
                last
                and (last.row, last.column + last.width) == (row, column)
                and last.width * tile_height < _WINDOW_PIXELS
            ):
                windows[-1] = last._replace(width=last.width + width)
            else:
                windows.append(Window(row, column, min(tile_height, header.height - row), width))
        return windows

    def _inflate_window(self, layout: TiffLayout, grid: TileGrid, window: Window) -> NDArray[Any]:
        header = self.layers[0].header
        height, width = self._tile_shape
        rows, columns = range(0, window.height, height), range(0, window.width, width)
        unsigned_type = f"u{np.dtype(header.dtype).itemsize}"
        image = get_buffer("source window", (len(rows) * height, len(columns) * width), unsigned_type)
        samples = get_buffer("source tile", self._tile_shape, unsigned_type)
        sample_bytes = samples.data.cast("B")
        for row in rows:
            first_tile = (window.row + row) // height * grid.column_count + window.column // width
            tiles = slice(first_tile, first_tile + len(columns))
            offsets, sizes = grid.offsets[0, tiles].tolist(), grid.sizes[0, tiles].tolist()
            for column, offset, size in zip(columns, offsets, sizes, strict=True):
                if size == 0:
                    image.view(header.dtype)[row : row + height, column : column + width] = header.nodata or 0
                    continue
                try:
                    data = self._read_bytes(offset, min(offset + size, self._size))
                    decoded = imagecodecs.deflate_decode(data, out=sample_bytes)  # type: ignore[arg-type]
                    if len(decoded) != samples.nbytes:
                        raise ValueError("it has too few pixels")
                except (imagecodecs.DeflateError, ValueError) as error:
                    raise SourceFormatError(f"the tile at byte {offset} is damaged: {error}") from None
                if layout.has_differencing:
                    accumulate_rows(samples, image, row, column)
                else:
                    image[row : row + height, column : column + width] = samples
        return image.view(header.dtype)[None]


def _read_layout(read_bytes: ReadBytes, size: int) -> TiffLayout | None:
    prefix = read_bytes(0, USUAL_HEADER_BYTES)
    if not bytes(prefix[:4]).startswith(TIFF_SIGNATURES):
        return None
    while True:
        try:
            return parse_tiff_layout(prefix)
        except IncompleteHeaderError as error:
            prefix = read_bytes(
                0, size if error.required_size > MAX_HEADER_BYTES else 2 * error.required_size
            )
            if len(prefix) < error.required_size:
                raise
