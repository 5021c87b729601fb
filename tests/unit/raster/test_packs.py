import numpy as np
import pytest

from nearcube.raster.errors import CorruptPackError
from nearcube.raster.pack import Pack, encode_pack
from nearcube.raster.pack_blocks import Layer, RasterHeader, choose_block_size, merge_blocks
from nearcube.raster.pack_codec import decode_window, encode_blocks
from nearcube.spec.encoding import digest_bytes

PIXELS = (np.arange(50 * 70).reshape(50, 70) ** 2 % 997).astype("uint16")


def create_layer(pixels, block_size=16, granule_id="granule"):
    header = RasterHeader("EPSG:32632", (10, 0, 0, 0, -10, 0), *pixels.shape[::-1], pixels.dtype.name, None)
    return Layer(granule_id, 0, header, block_size)


@pytest.fixture
def blocks():
    return encode_blocks(create_layer(PIXELS), PIXELS)


@pytest.mark.parametrize("block_size", [16, 32, 64])
@pytest.mark.parametrize("dtype", ["u1", "i1", "u2", "i2", "u4", "i4", "u8", "i8", "f4", "f8"])
def test_every_bit_pattern_survives(dtype, block_size):
    data = np.random.default_rng(0).bytes(70 * 131 * np.dtype(dtype).itemsize)
    pixels = np.frombuffer(data, dtype).reshape(70, 131)
    assert (
        decode_window(encode_blocks(create_layer(pixels, block_size), pixels), 0, 0, 70, 131).tobytes()
        == data
    )


def test_every_bit_width_survives():
    random = np.random.default_rng(0)
    differences = random.integers(-32768, 32768, (640, 64)) >> random.integers(0, 17, (640, 1))
    pixels = differences.cumsum(0).astype("int16")
    blocks = encode_blocks(create_layer(pixels, 64), pixels)
    assert len(blocks.data) < 0.6 * pixels.nbytes
    np.testing.assert_array_equal(decode_window(blocks, 3, 5, 600, 50), pixels[3:603, 5:55])


def test_window_gives_only_whole_blocks(blocks):
    part = encode_blocks(blocks.layer, PIXELS[10:, 32:69], 10, 32)
    assert part.ids.tolist() == [7, 8, 12, 13, 17, 18]
    assert part.data.tobytes() == blocks.select_blocks(part.ids).data.tobytes()
    with pytest.raises(ValueError, match="outside"):
        encode_blocks(blocks.layer, PIXELS[10:], 10, 0, ids=[0])


def test_overlapping_subsets_merge_into_the_original(blocks):
    merged = merge_blocks([blocks.select_blocks(ids) for ids in (range(9, 99), [], range(12), [3, 3, 15])])
    assert merged.ids.tolist() == blocks.ids.tolist()
    assert merged.data.tobytes() == blocks.data.tobytes()


def test_pack_round_trip(tmp_path, blocks):
    empty = encode_blocks(create_layer(PIXELS, granule_id="empty"), PIXELS, ids=[])
    path = tmp_path / "pack"
    other = encode_blocks(create_layer(PIXELS, 32, "other"), PIXELS)
    path.write_bytes(b"".join(encode_pack([empty, blocks, other], {"name": b"value"})))
    for pack in (Pack(path), Pack(path.read_bytes())):
        pack.verify_blocks()
        assert pack.attachments == {"name": b"value"}
        assert len(pack.read_blocks(("empty", 0)).ids) == 0
        window = decode_window(pack.read_blocks(blocks.layer.key, [6, 7, 99]), 16, 16, 16, 32)
        np.testing.assert_array_equal(window, PIXELS[16:32, 16:48])


def test_any_flipped_bit_or_truncation_is_detected(blocks):
    data = b"".join(encode_pack([blocks.select_blocks([1, 2])]))
    for index in range(len(data)):
        flipped = data[:index] + bytes([data[index] ^ 1 << index % 8]) + data[index + 1 :]
        for damaged in (flipped, data[:index]):
            with pytest.raises(CorruptPackError):
                Pack(damaged).read_blocks(blocks.layer.key)
        with pytest.raises(CorruptPackError):
            Pack(flipped).verify_blocks()


def test_newer_version_is_refused():
    data = b"".join(encode_pack([]))
    with pytest.raises(CorruptPackError, match="format version 2"):
        Pack(data[:8] + b"\2" + data[9:])


def test_block_encoding_is_stable(blocks):
    assert digest_bytes(blocks.data.tobytes())[:16] == "ed3cc4d3c6a1c189"


def test_block_size_divides_source_blocks():
    cases = [(1024, 512, 5490), (96, 128, 5490), (240, 240, 5490), (256, 256, 549)]
    assert [choose_block_size(*case) for case in cases] == [64, 32, 16, 32]
