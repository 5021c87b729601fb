"""A Cloud Optimized GeoTIFF writer whose time and memory depend on the tiles with data, not on the extent."""

import io
import os
import struct
import tempfile
from collections import deque
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import lru_cache
from itertools import product
from pathlib import Path
from typing import IO, Any
from xml.etree import ElementTree
from xml.sax.saxutils import escape

import imagecodecs
import numpy as np
import pyproj
import zstandard
from numpy.typing import NDArray

from nearcube.spec.cells import GeoBox

TILE_SIZE = 512
TileIndex = tuple[int, int]  # Row, column.
Tile = NDArray[Any]  # (row, column, layer).

_DEFLATE, _ZSTANDARD = 8, 50000  # Values of the Compression field.
_COMPRESSORS: dict[int, Callable[[Any], Any]] = {
    _DEFLATE: lambda tile: imagecodecs.deflate_encode(tile, level=3),
    # Level -1 has no entropy coder, which gains little on floats.
    _ZSTANDARD: lambda tile: zstandard.compress(tile, -1 if tile.dtype.kind == "f" else 1),
}
_FIELD_TYPES = {"|S1": 2, "<u2": 3, "<u4": 4, "<f8": 12, "<u8": 16}
_SAMPLE_FORMATS = {"u": 1, "i": 2, "f": 3}
_LAYOUT = (
    b"LAYOUT=IFDS_BEFORE_DATA\nBLOCK_ORDER=ROW_MAJOR\nBLOCK_LEADER=SIZE_AS_UINT4\n"
    b"BLOCK_TRAILER=LAST_4_BYTES_REPEATED\nKNOWN_INCOMPATIBLE_EDITION=NO\n "
)
_STRUCTURAL_METADATA = b"GDAL_STRUCTURAL_METADATA_SIZE=%06d bytes\n%s" % (len(_LAYOUT), _LAYOUT)
_FIRST_IFD_OFFSET = 200
_MAX_THREAD_COUNT = 8  # With this many compressing threads, rendering is the limit.
_MAX_PENDING_BYTES = 32 << 20


@dataclass(frozen=True)
class RasterProfile:
    """Georeferencing, value type and metadata of a raster."""

    geobox: GeoBox
    dtype: np.dtype[Any]
    nodata: float | None
    layer_names: tuple[str | None, ...]
    tags: dict[str, str]
    colors: dict[int, tuple[int, ...]]  # RGB by pixel value; requires one layer of uint8 or uint16.
    tile_size: int = TILE_SIZE  # A multiple of 16.
    compression: int = _DEFLATE

    def create_tile(self) -> Tile:
        """Return a tile of nodata."""
        return np.full((self.tile_size, self.tile_size, len(self.layer_names)), self.nodata or 0, self.dtype)


class _Level:
    """One resolution of the pyramid."""

    def __init__(self, profile: RasterProfile, depth: int, tile_indices: Collection[TileIndex]) -> None:
        self.depth = depth
        geobox, size = profile.geobox, profile.tile_size
        self.width, self.height = -(-geobox.width >> depth), -(-geobox.height >> depth)
        self.candidates = {(row >> depth, column >> depth) for row, column in tile_indices}
        self.offsets = np.zeros((-(-self.height // size), -(-self.width // size)), "<u8")
        self.sizes = np.zeros(self.offsets.shape, "<u4")
        self.spool_offsets: dict[TileIndex, int] = {}


_PyramidTile = tuple[_Level, TileIndex, Tile]
_CompressedTile = tuple[_Level, TileIndex, bytes]


def _map_in_threads(
    compress_tile: Callable[[_PyramidTile], _CompressedTile], tiles: Iterable[_PyramidTile]
) -> Iterator[_CompressedTile]:
    """Yield the results in order, taking at most `_MAX_PENDING_BYTES` of `tiles` in advance."""
    pending: deque[Future[_CompressedTile]] = deque()
    with ThreadPoolExecutor(min(os.cpu_count() or 1, _MAX_THREAD_COUNT)) as executor:
        for level, index, tile in tiles:
            pending.append(executor.submit(compress_tile, (level, index, tile)))
            if len(pending) * tile.nbytes > _MAX_PENDING_BYTES:
                yield pending.popleft().result()
        yield from map(Future.result, pending)


def write_sparse_cog(
    path: Path,
    profile: RasterProfile,
    tile_indices: Collection[TileIndex],
    render_tile: Callable[[TileIndex], Tile | None],
) -> None:
    """Write a BigTIFF with nearest-neighbour overviews. Tiles that are not rendered take no space.

    `render_tile` is called once for each of `tile_indices`, in Z-order, and returns a new array or None.
    """
    with tempfile.TemporaryFile(dir=path.parent) as spool, path.open("wb") as output:
        _write_cog(output, spool, profile, tile_indices, render_tile, _map_in_threads)


def encode_cog(
    array: NDArray[Any],
    geobox: GeoBox,
    nodata: float | None = None,
    layer_names: Sequence[str] = (),
    tags: Mapping[str, str] | None = None,
    colors: Mapping[int, tuple[int, ...]] | None = None,
) -> bytes:
    """Return the (y, x) or (layer, y, x) `array` as a COG. Only one uint8 or uint16 layer gets `colors`."""
    pixels = np.moveaxis(array.reshape(-1, geobox.height, geobox.width), 0, -1)
    side = max(geobox.height, geobox.width)
    tile_count = 1 << ((side - 1) // TILE_SIZE).bit_length()
    size = -(-side // (16 * tile_count)) * 16  # Tiles fit the cell, so that little padding is compressed.
    dtype = array.dtype.newbyteorder("<")
    palette = dict(colors or {}) if pixels.shape[2] == 1 and dtype.name in ("uint8", "uint16") else {}
    names = tuple(layer_names) or (None,) * pixels.shape[2]
    profile = RasterProfile(geobox, dtype, nodata, names, dict(tags or {}), palette, size, _ZSTANDARD)

    def render_tile(index: TileIndex) -> Tile:
        window = pixels[index[0] * size :, index[1] * size :][:size, :size]
        tile = profile.create_tile()
        tile[: window.shape[0], : window.shape[1]] = window
        return tile

    output = io.BytesIO()
    tile_indices = list(product(range(-(-geobox.height // size)), range(-(-geobox.width // size))))
    _write_cog(output, io.BytesIO(), profile, tile_indices, render_tile)
    return output.getvalue()


def _write_cog(
    output: IO[bytes],
    spool: IO[bytes],
    profile: RasterProfile,
    tile_indices: Collection[TileIndex],
    render_tile: Callable[[TileIndex], Tile | None],
    map_tiles: Callable[..., Iterable[_CompressedTile]] = map,
) -> None:
    levels = [_Level(profile, 0, tile_indices)]
    while levels[-1].sizes.size > 1:
        levels.append(_Level(profile, len(levels), tile_indices))

    def build_tile(level: _Level, index: TileIndex) -> Generator[_PyramidTile, None, Tile | None]:
        """Yield the descendants of a tile and the tile, and return the tile."""
        if index not in level.candidates:
            return None
        tile = None if level.depth else render_tile(index)
        half = profile.tile_size // 2
        for row, column in np.ndindex(2, 2) if level.depth else ():
            child_index = 2 * index[0] + row, 2 * index[1] + column
            child = yield from build_tile(levels[level.depth - 1], child_index)
            if child is not None:
                tile = profile.create_tile() if tile is None else tile
                tile[row * half :, column * half :][:half, :half] = child[::2, ::2]
        if tile is not None:
            yield level, index, tile
        return tile

    def compress_tile(item: _PyramidTile) -> _CompressedTile:
        level, index, tile = item
        return level, index, _COMPRESSORS[profile.compression](tile)

    for level, index, data in map_tiles(compress_tile, build_tile(levels[-1], (0, 0))):
        level.spool_offsets[index] = spool.tell()
        level.sizes[index] = spool.write(data)
    output.seek(len(_encode_header(profile, levels)))
    for level in reversed(levels):
        for index, spool_offset in sorted(level.spool_offsets.items()):
            spool.seek(spool_offset)
            data = spool.read(level.sizes[index])
            output.write(struct.pack("<I", len(data)))
            level.offsets[index] = output.tell()
            output.write(data + data[-4:])
    output.seek(0)
    output.write(_encode_header(profile, levels))


def _encode_header(profile: RasterProfile, levels: list[_Level]) -> bytes:
    """Encode every IFD, followed by the values that do not fit in an IFD entry."""
    directories = [_create_fields(profile, level) for level in levels]
    values_offset = _FIRST_IFD_OFFSET + sum(16 + 20 * len(fields) for fields in directories)
    header = struct.pack("<2sHHHQ", b"II", 43, 8, 0, _FIRST_IFD_OFFSET) + _STRUCTURAL_METADATA
    header = header.ljust(_FIRST_IFD_OFFSET, b"\0")
    values = bytearray()
    for fields in directories:
        header += struct.pack("<Q", len(fields))
        for tag in sorted(fields):
            data = fields[tag].tobytes()
            if len(data) > 8:
                offset = values_offset + len(values)
                values += data + bytes(len(data) % 2)
                data = struct.pack("<Q", offset)
            header += struct.pack("<HHQ8s", tag, _FIELD_TYPES[fields[tag].dtype.str], fields[tag].size, data)
        header += struct.pack("<Q", 0 if fields is directories[-1] else len(header) + 8)
    return header + values


def _create_fields(profile: RasterProfile, level: _Level) -> dict[int, NDArray[Any]]:
    layer_count = len(profile.layer_names)
    fields: dict[int, NDArray[Any]] = {
        254: np.array([level.depth > 0], "<u4"),  # NewSubfileType: reduced resolution.
        256: np.array([level.width], "<u4"),  # ImageWidth.
        257: np.array([level.height], "<u4"),  # ImageLength.
        258: np.full(layer_count, 8 * profile.dtype.itemsize, "<u2"),  # BitsPerSample.
        259: np.array([profile.compression], "<u2"),  # Compression.
        262: np.array([3 if profile.colors else 1], "<u2"),  # PhotometricInterpretation: palette or grey.
        277: np.array([layer_count], "<u2"),  # SamplesPerPixel.
        284: np.array([1], "<u2"),  # PlanarConfiguration: interleaved.
        322: np.array([profile.tile_size], "<u2"),  # TileWidth.
        323: np.array([profile.tile_size], "<u2"),  # TileLength.
        324: level.offsets,  # TileOffsets.
        325: level.sizes,  # TileByteCounts.
        339: np.full(layer_count, _SAMPLE_FORMATS[profile.dtype.kind], "<u2"),  # SampleFormat.
    }
    if profile.nodata is not None:
        fields[42113] = _encode_text(str(profile.nodata))  # GDAL_NODATA.
    if layer_count > 1:
        fields[338] = np.zeros(layer_count - 1, "<u2")  # ExtraSamples.
    if profile.colors:
        fields[320] = np.zeros((3, 256**profile.dtype.itemsize), "<u2")  # ColorMap.
        fields[320][:, list(profile.colors)] = 257 * np.array(list(profile.colors.values())).T
    return fields if level.depth else fields | _create_geotiff_fields(profile)


def _create_geotiff_fields(profile: RasterProfile) -> dict[int, NDArray[Any]]:
    geobox = profile.geobox
    model_type, crs_key = (2, 2048) if _is_geographic(geobox.epsg) else (1, 3072)
    geo_keys = [(1, 1, 0, 3), (1024, 0, 1, model_type), (1025, 0, 1, 1), (crs_key, 0, 1, geobox.epsg)]
    metadata = ElementTree.Element("GDALMetadata")
    for name, text in profile.tags.items():
        ElementTree.SubElement(metadata, "Item", name=name).text = escape(text)
    for index, layer_name in enumerate(profile.layer_names):
        if layer_name:
            attributes = {"name": "DESCRIPTION", "sample": str(index), "role": "description"}
            ElementTree.SubElement(metadata, "Item", attributes).text = escape(layer_name)
    return {
        33550: np.array([geobox.resolution, geobox.resolution, 0], "<f8"),  # ModelPixelScale.
        33922: np.array([0, 0, 0, geobox.left, geobox.top, 0], "<f8"),  # ModelTiepoint.
        34735: np.array(geo_keys, "<u2"),  # GeoKeyDirectory.
        42112: _encode_text(ElementTree.tostring(metadata, "unicode")),  # GDAL_METADATA, escaped twice.
    }


@lru_cache(maxsize=256)
def _is_geographic(epsg: int) -> bool:
    is_utm = epsg // 100 in (326, 327)  # Spares each new process the opening of PROJ's database.
    return not is_utm and pyproj.CRS.from_epsg(epsg).is_geographic


def _encode_text(text: str) -> NDArray[Any]:
    return np.frombuffer(text.encode() + b"\0", "S1")
