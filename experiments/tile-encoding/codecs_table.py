"""Ratio and speed of block codecs on the uint16 GeoTIFFs given as arguments. Every block is checked."""

import sys
import time

import imagecodecs
import numpy as np
import rasterio

from nearcube.raster.kernels.codec import decode_blocks
from nearcube.raster.pack_blocks import Layer, RasterHeader
from nearcube.raster.pack_codec import encode_blocks


def measure_rate(function, byte_count):
    seconds = []
    for _ in range(7):
        start = time.process_time()
        function()
        seconds.append(time.process_time() - start)
    return round(byte_count / np.median(seconds) / 1e6)


def read_blocks(size):
    blocks = []
    for path in sys.argv[1:]:
        with rasterio.open(path) as dataset:
            windows = np.lib.stride_tricks.sliding_window_view(dataset.read(1), (size, size))
        blocks += [block for block in windows[::size, ::size].reshape(-1, size, size) if block.all()]
    return np.array(blocks)


def measure_bit_packing(blocks):
    size = blocks.shape[1]
    column = blocks.reshape(-1, size)
    layer = Layer("", 0, RasterHeader("", (1, 0, 0, 0, 1, 0), size, len(column), "uint16", 0), size)
    encoded = encode_blocks(layer, column)
    data, output = np.pad(encoded.data, 32), np.empty_like(blocks[:, None], np.int16)
    decode_rate = measure_rate(lambda: decode_blocks(data, encoded.offsets + 32, output), blocks.nbytes)
    assert output.tobytes() == blocks.tobytes()
    return len(encoded.data), measure_rate(lambda: encode_blocks(layer, column), blocks.nbytes), decode_rate


def measure_library(blocks, encode, decode):
    encoded = list(map(encode, blocks))
    assert b"".join(map(decode, encoded)) == blocks.tobytes()
    encode_rate = measure_rate(lambda: list(map(encode, blocks)), blocks.nbytes)
    return (
        sum(map(len, encoded)),
        encode_rate,
        measure_rate(lambda: list(map(decode, encoded)), blocks.nbytes),
    )


def main():
    for size in (32, 64, 128):
        blocks = read_blocks(size)
        results = {"bit-packing": measure_bit_packing(blocks)} if size <= 64 else {}
        for name, level, shuffle in (("lz4", 5, "shuffle"), ("lz4", 5, "bitshuffle"), ("zstd", 1, "shuffle")):
            options = {"level": level, "compressor": name, "shuffle": shuffle, "numthreads": 1}
            results[f"Blosc {name} {shuffle}"] = measure_library(
                blocks,
                lambda block, options=options: imagecodecs.blosc_encode(block, **options),
                imagecodecs.blosc_decode,
            )
        results["DEFLATE, predictor"] = measure_library(
            imagecodecs.delta_encode(blocks),
            imagecodecs.deflate_encode,
            lambda data, size=size: imagecodecs.deflate_decode(data, out=2 * size**2),
        )
        for name, (byte_count, encode_rate, decode_rate) in results.items():
            print(f"{size} px {name}: {blocks.nbytes / byte_count:.2f}x, {encode_rate} / {decode_rate} MB/s")


main()
