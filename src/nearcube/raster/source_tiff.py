"""The layout of a TIFF file's full-resolution image, read from its directories."""

import struct
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from nearcube.errors import NearcubeError

TIFF_SIGNATURES = (b"II*\0", b"MM\0*", b"II+\0", b"MM\0+")
JPEG2000_SIGNATURES = (b"\0\0\0\x0cjP  \r\n\x87\n", b"\xff\x4f\xff\x51")
RASTER_SIGNATURES = TIFF_SIGNATURES + JPEG2000_SIGNATURES
USUAL_HEADER_BYTES = 16 << 10
MAX_HEADER_BYTES = 4 << 20  # A header that ends later follows the pixels, so the file is read whole.

_MAX_DIRECTORY_COUNT = 64
_MASK_SUBFILE = 4  # A flag of _SUBFILE_TYPE.
_SUBFILE_TYPE = 254
_WIDTH, _HEIGHT, _BITS_PER_SAMPLE, _COMPRESSION, _PHOTOMETRIC, _FILL_ORDER = 256, 257, 258, 259, 262, 266
_SAMPLES_PER_PIXEL, _PLANAR_CONFIGURATION, _PREDICTOR, _SAMPLE_FORMAT = 277, 284, 317, 339
_TILE_WIDTH, _TILE_HEIGHT, _TILE_OFFSETS, _TILE_BYTE_COUNTS = 322, 323, 324, 325
_STRIP_OFFSETS, _STRIP_BYTE_COUNTS, _DESCRIPTION, _DATE_TIME, _GDAL_METADATA = 273, 279, 270, 306, 42112
# These differ between files whose georeferencing, type and nodata value are equal.
_CONTENT_TAGS = frozenset(
    (
        _TILE_OFFSETS,
        _TILE_BYTE_COUNTS,
        _STRIP_OFFSETS,
        _STRIP_BYTE_COUNTS,
        _DESCRIPTION,
        _DATE_TIME,
        _GDAL_METADATA,
    )
)
_TYPE_SIZES = {3: 2, 4: 4, 5: 8, 8: 2, 9: 4, 10: 8, 11: 4, 12: 8, 13: 4, 16: 8, 17: 8, 18: 8}  # Others: 1.
_DEFLATE_CODES = (8, 32946)


class SourceFormatError(NearcubeError):
    """A source file is damaged, or is not a georeferenced raster."""


class IncompleteHeaderError(SourceFormatError):
    """The header extends to at least `required_size` bytes."""

    def __init__(self, required_size: int) -> None:
        super().__init__(f"the TIFF header is truncated before byte {required_size}")
        self.required_size = required_size


@dataclass(frozen=True, slots=True)
class TileGrid:
    """The tiles of a tiled TIFF file, numbered row by row."""

    tile_height: int
    tile_width: int
    column_count: int
    offsets: NDArray[np.int64]  # By plane and tile, as is `sizes`.
    sizes: NDArray[np.int64]  # 0 for a tile that a sparse file omits.

    def list_spans(self, tiles: NDArray[np.intp]) -> NDArray[np.int64]:
        """Return the (start, end) byte offsets of every plane of `tiles`, sorted."""
        starts, sizes = self.offsets[:, tiles].ravel(), self.sizes[:, tiles].ravel()
        spans = np.stack([starts, starts + sizes], axis=1)[sizes > 0]
        return spans.take(spans[:, 0].argsort(), axis=0)

    def flag_tiles_within(self, ranges: list[tuple[int, int]]) -> NDArray[np.bool_]:
        """Return, for each tile, whether all of its bytes lie in the disjoint, non-adjacent `ranges`."""
        is_present = self.sizes == 0
        for start, end in ranges:
            is_present |= (self.offsets >= start) & (self.offsets + self.sizes <= end)
        return np.asarray(is_present.all(axis=0))


@dataclass(frozen=True, slots=True)
class TiffLayout:
    """Where the pixels are, and how they are encoded."""

    header_size: int  # The directories and their values lie before this offset.
    header_key: bytes  # Equal for files whose size, type, georeferencing and nodata value are equal.
    grid: TileGrid | None  # None for a file with strips or an internal mask, which is read whole.
    is_deflated: bool  # Then each tile ends with a checksum of its pixels.
    is_directly_decodable: bool  # One band of little-endian deflated samples, at most with differencing.
    has_differencing: bool


def _get_byte_order(prefix: bytes | memoryview) -> str:
    return "<" if prefix[:2] == b"II" else ">"


def measure_first_directory(prefix: bytes) -> int:
    """Return the offset at which the first directory and its values end, or raise `IncompleteHeaderError`."""
    return _read_directories(memoryview(prefix), 1)[1]


def parse_tiff_layout(prefix: bytes | memoryview) -> TiffLayout:
    """Parse the first bytes of a TIFF file. Raise `IncompleteHeaderError` if more are required."""
    order = _get_byte_order(prefix)
    (tags, *other_directories), header_size = _read_directories(memoryview(prefix), _MAX_DIRECTORY_COUNT)
    # The flag is in the lowest byte and the others are 0, so the sum is right for either byte order.
    has_mask = any(sum(other.get(_SUBFILE_TYPE, (0, b""))[1]) & _MASK_SUBFILE for other in other_directories)

    def get_values(tag: int) -> NDArray[Any]:
        if tag not in tags or not tags[tag][1]:
            raise SourceFormatError(f"the TIFF header lacks tag {tag}")
        return np.frombuffer(tags[tag][1], f"{order}u{tags[tag][0]}")

    def get_value(tag: int, default: int | None = None) -> int:
        return default if default is not None and tag not in tags else int(get_values(tag)[0])

    sample_count, predictor = get_value(_SAMPLES_PER_PIXEL, 1), get_value(_PREDICTOR, 1)
    tile_height, tile_width = get_value(_TILE_HEIGHT, 0), get_value(_TILE_WIDTH, 0)
    grid = None
    if tile_height and tile_width and tile_height % 16 == tile_width % 16 == 0 and not has_mask:
        column_count = -(-get_value(_WIDTH) // tile_width)
        plane_count = sample_count if get_value(_PLANAR_CONFIGURATION, 1) == 2 else 1
        shape = plane_count, column_count * -(-get_value(_HEIGHT) // tile_height)
        offsets, sizes = (get_values(tag).astype(np.int64) for tag in (_TILE_OFFSETS, _TILE_BYTE_COUNTS))
        if not len(offsets) == len(sizes) == shape[0] * shape[1] or min(offsets.min(), sizes.min()) < 0:
            raise SourceFormatError("the TIFF tile index does not match the size of the image")
        grid = TileGrid(tile_height, tile_width, column_count, offsets.reshape(shape), sizes.reshape(shape))
    is_deflated = get_value(_COMPRESSION, 1) in _DEFLATE_CODES
    is_directly_decodable = (
        is_deflated
        and grid is not None
        and (order, sample_count, get_value(_FILL_ORDER, 1)) == ("<", 1, 1)
        and get_value(_PHOTOMETRIC, 1) in (1, 3)
        and get_value(_BITS_PER_SAMPLE, 1)
        in ((32, 64) if get_value(_SAMPLE_FORMAT, 1) == 3 else (8, 16, 32, 64))
        and predictor in (1, 2)
    )
    header_key = bytes([has_mask]) + b"".join(
        b"%d:%d:%b" % (tag, len(value), value) for tag, (_, value) in tags.items() if tag not in _CONTENT_TAGS
    )
    return TiffLayout(header_size, header_key, grid, is_deflated, is_directly_decodable, predictor == 2)


def _read_directories(prefix: memoryview, max_count: int) -> tuple[list[dict[int, tuple[int, bytes]]], int]:
    """Return each directory's element size and value bytes by tag, and the end of the last byte read."""
    order, header_size = _get_byte_order(prefix), 0

    def read_bytes(offset: int, size: int) -> memoryview:
        nonlocal header_size
        header_size = max(header_size, offset + size)
        if header_size > len(prefix):
            raise IncompleteHeaderError(header_size)
        return prefix[offset : offset + size]

    is_big = b"+" in bytes(read_bytes(2, 2))
    pointer = struct.Struct(order + ("Q" if is_big else "I"))
    counter = struct.Struct(order + ("Q" if is_big else "H"))
    entry = struct.Struct(order + ("HHQ8s" if is_big else "HHI4s"))
    (directory_offset,) = pointer.unpack(read_bytes(pointer.size, pointer.size))
    directories: list[dict[int, tuple[int, bytes]]] = []
    while len(directories) < max_count:
        (entry_count,) = counter.unpack(read_bytes(directory_offset, counter.size))
        entries = read_bytes(directory_offset + counter.size, entry_count * entry.size + pointer.size)
        tags, locations = {}, []
        for tag, type_code, count, value in entry.iter_unpack(entries[: -pointer.size]):
            element_size = _TYPE_SIZES.get(type_code, 1)
            if element_size * count <= pointer.size:
                tags[tag] = element_size, value[: element_size * count]
            else:
                locations.append((pointer.unpack(value)[0], element_size * count, element_size, tag))
        # The farthest value first, so that one error states the whole size.
        for offset, size, element_size, tag in sorted(locations, reverse=True):
            tags[tag] = element_size, bytes(read_bytes(offset, size))
        directories.append(tags)
        (directory_offset,) = pointer.unpack(entries[-pointer.size :])
        if not directory_offset:
            break
    return directories, header_size
