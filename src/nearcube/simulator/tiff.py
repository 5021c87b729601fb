"""Assembles cloud-optimized GeoTIFFs, in the layout of GDAL's COG driver, from compressed blocks."""

import itertools
import struct
from collections.abc import Sequence
from typing import Any

import imagecodecs
import numpy as np
from numpy.typing import NDArray

from nearcube.spec.cells import GeoBox

Tags = dict[int, tuple[str, Sequence[float]]]  # Tag number to struct format character and values.

_TIFF_TYPES = {"B": 2, "H": 3, "I": 4, "d": 12}
_LAYOUT = (
    b"LAYOUT=IFDS_BEFORE_DATA\nBLOCK_ORDER=ROW_MAJOR\nBLOCK_LEADER=SIZE_AS_UINT4\n"
    b"BLOCK_TRAILER=LAST_4_BYTES_REPEATED\nKNOWN_INCOMPATIBLE_EDITION=NO\n "
)
_STRUCTURAL_METADATA = b"GDAL_STRUCTURAL_METADATA_SIZE=%06d bytes\n%s\0" % (len(_LAYOUT), _LAYOUT)


def list_level_sizes(size: int, block_size: int, has_overviews: bool) -> list[int]:
    """Return the width of the full image and of each overview."""
    sizes = [size]
    while has_overviews and sizes[-1] > block_size:
        sizes.append((sizes[-1] + 1) // 2)
    return sizes


def compress_blocks(pixels: NDArray[Any], block_size: int) -> list[bytes]:
    """Return the blocks of a square image in row-major order, each with its leader and trailer."""
    blocks = []
    for row, column in itertools.product(range(0, len(pixels), block_size), repeat=2):
        window = pixels[row : row + block_size, column : column + block_size]
        height, width = window.shape
        differences = np.zeros((block_size, block_size), pixels.dtype)
        differences[:height, 0] = window[:, 0]
        np.subtract(window[:, 1:], window[:, :-1], out=differences[:height, 1:width])
        data = imagecodecs.deflate_encode(differences.tobytes(), level=1)
        blocks.append(b"".join((struct.pack("<I", len(data)), data, data[-4:])))
    return blocks


def _encode_header(directories: list[Tags]) -> bytes:
    header = b"II*\0" + struct.pack("<I", 8 + len(_STRUCTURAL_METADATA)) + _STRUCTURAL_METADATA
    values_offset = len(header) + sum(6 + 12 * len(tags) for tags in directories)
    long_values = b""
    for tags in directories:
        header += struct.pack("<H", len(tags))
        for number, (character, values) in sorted(tags.items()):
            data = struct.pack(f"<{len(values)}{character}", *values)
            if len(data) > 4:
                data, long_values = struct.pack("<I", values_offset + len(long_values)), long_values + data
            header += struct.pack("<HHI4s", number, _TIFF_TYPES[character], len(values), data)
        header += struct.pack("<I", 0 if tags is directories[-1] else len(header) + 4)
    return header + long_values


def assemble_cog(geobox: GeoBox, bit_count: int, block_size: int, levels: list[list[bytes]]) -> list[bytes]:
    """Return the consecutive parts of a file. `levels` has the blocks of the image and of each overview."""
    sizes = list_level_sizes(geobox.width, block_size, len(levels) > 1)
    directories: list[Tags] = [
        {
            254: ("I", [size != geobox.width]),  # NewSubfileType
            256: ("I", [size]),  # ImageWidth
            257: ("I", [size]),  # ImageLength
            258: ("H", [bit_count]),  # BitsPerSample
            259: ("H", [8]),  # Compression: DEFLATE
            262: ("H", [1]),  # PhotometricInterpretation
            277: ("H", [1]),  # SamplesPerPixel
            284: ("H", [1]),  # PlanarConfiguration
            317: ("H", [2]),  # Predictor: horizontal differences
            322: ("H", [block_size]),  # TileWidth
            323: ("H", [block_size]),  # TileLength
            324: ("I", [0] * len(blocks)),  # TileOffsets, set below
            325: ("I", [len(block) - 8 for block in blocks]),  # TileByteCounts
            339: ("H", [1]),  # SampleFormat: unsigned
            42113: ("B", b"0\0"),  # GDAL_NODATA
        }
        for size, blocks in zip(sizes, levels, strict=True)
    ]
    directories[0] |= {
        33550: ("d", [geobox.resolution, geobox.resolution, 0]),  # ModelPixelScale
        33922: ("d", [0, 0, 0, geobox.left, geobox.top, 0]),  # ModelTiepoint
        34735: ("H", [1, 1, 0, 3, 1024, 0, 1, 1, 1025, 0, 1, 1, 3072, 0, 1, geobox.epsg]),  # GeoKeyDirectory
    }
    offset = len(_encode_header(directories)) + 4
    for tags, blocks in zip(reversed(directories), reversed(levels), strict=True):
        *offsets, offset = itertools.accumulate(map(len, blocks), initial=offset)
        tags[324] = ("I", offsets)
    return [_encode_header(directories), *itertools.chain.from_iterable(reversed(levels))]
