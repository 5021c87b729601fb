"""Source decoding equals rasterio's, and the offset rule holds on real scenes."""

from pathlib import Path

import numpy as np
import pytest
import rasterio
import rasterio.shutil

from nearcube.raster.pack_blocks import merge_blocks
from nearcube.raster.pack_codec import decode_window
from nearcube.raster.source_offset import OffsetSample, OffsetUnknownError
from nearcube.raster.source_reader import SourceRaster
from nearcube.raster.source_tiff import SourceFormatError
from tests.support.tiles import encode_raster

REAL_RASTERS = Path(__file__).parents[4] / "shared" / "realdata" / "rasters"
TILED = {"driver": "GTiff", "tiled": True, "blockxsize": 96, "blockysize": 48, "compress": "deflate"}
needs_real_data = pytest.mark.skipif(not REAL_RASTERS.exists(), reason="the real rasters are absent")


def decode_file(data):
    """Return the blocks of each band."""
    raster = SourceRaster("granule", lambda start, end: data[start:end], len(data))
    parts = list(raster.decode_tiles(np.unique(raster.map_blocks_to_tiles()).tolist()))
    return [merge_blocks([part for part in parts if part.layer is layer]) for layer in raster.layers]


def check_against_rasterio(data):
    with rasterio.MemoryFile(data) as file, file.open() as dataset:
        for blocks, expected in zip(decode_file(data), dataset.read(), strict=True):
            header = blocks.layer.header
            assert rasterio.CRS.from_user_input(header.crs) == dataset.crs
            assert (header.transform, repr(header.nodata)) == (dataset.transform[:6], repr(dataset.nodata))
            np.testing.assert_array_equal(decode_window(blocks, 0, 0, *dataset.shape), expected, strict=True)


@pytest.mark.parametrize("dtype", ["uint8", "int16", "uint16", "int32", "float32", "float64"])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"tags": {"AREA_OR_POINT": "Point"}, "bigtiff": "yes"},
        {"compress": "zstd", "crs": "+proj=sinu +R=6371007.181"},
        TILED | {"sparse_ok": True, "nodata": 7},
        TILED | {"endianness": "big", "predictor": 2},
        {"driver": "GTiff", "compress": "lzw"},
    ],
    ids=["cog", "point registration", "zstd", "sparse", "big-endian", "strips"],
)
def test_pixels_and_georeferencing_equal_rasterio(dtype, options):
    pixels = np.random.default_rng(0).integers(-30000, 30000, (301, 203)).astype(dtype)
    pixels[:96, :96] = 7
    check_against_rasterio(encode_raster(pixels, **options))


@pytest.mark.parametrize(
    ("shape", "dtype", "options"),
    [
        ((130, 150), "float32", TILED | {"predictor": 3, "nodata": float("nan")}),
        ((130, 150), "uint16", TILED | {"nbits": 12}),
        ((130, 150), "float32", TILED | {"nbits": 16}),
        ((3, 130, 150), "uint16", {}),
        ((1100, 2500), "uint8", {"blocksize": 1024}),
        ((1100, 70), "uint16", {"driver": "JP2OpenJPEG", "codec": "JP2"}),
    ],
)
def test_unusual_layouts_equal_rasterio(shape, dtype, options):
    check_against_rasterio(
        encode_raster(np.random.default_rng(0).uniform(0, 250, shape).astype(dtype), **options)
    )


@pytest.mark.parametrize("driver", ["GTiff", "COG"])
@pytest.mark.parametrize("has_alpha", [False, True])
@pytest.mark.parametrize("nodata", [None, 2])
def test_pixels_under_a_mask_band_are_nan(tmp_path, driver, has_alpha, nodata):
    pixels = np.random.default_rng(0).integers(0, 3, (1 + has_alpha, 600, 150), np.uint8)
    is_valid = pixels[-1] > 0 if has_alpha else np.tri(600, 150, dtype=bool)
    path = tmp_path / "masked.tif"
    path.write_bytes(encode_raster(pixels, nodata=nodata, **TILED | ({"alpha": "yes"} if has_alpha else {})))
    decode_file(path.read_bytes())  # Caches the header, which an internal mask leaves unchanged.
    if not has_alpha:
        with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=True), rasterio.open(path, "r+") as dataset:
            dataset.build_overviews([2])
            dataset.write_mask(is_valid)
    if driver == "COG":
        rasterio.shutil.copy(path, path := tmp_path / "cog.tif", driver)
    blocks = decode_file(path.read_bytes())[0]
    assert blocks.layer.header.nodata == nodata
    decoded = decode_window(blocks, 0, 0, 600, 150)
    np.testing.assert_array_equal(decoded, np.where(is_valid, pixels[0], np.nan))


def test_header_after_the_pixels(tmp_path):
    path = tmp_path / "edited.tif"
    path.write_bytes(
        encode_raster(np.random.default_rng(0).integers(0, 9000, (300, 300), np.uint16), **TILED)
    )
    with rasterio.open(path, "r+") as dataset:
        dataset.nodata = 5
    check_against_rasterio(path.read_bytes())


@needs_real_data
@pytest.mark.parametrize(
    "pattern", ["landsat8/*.TIF", "s2-12band-native/**/*.tif*", "s2-antimeridian/**/SCL*.jp2"]
)
def test_real_files_equal_rasterio(pattern):
    paths = sorted(REAL_RASTERS.glob(pattern))
    assert paths
    for path in paths:
        check_against_rasterio(path.read_bytes())


@pytest.mark.parametrize("options", [{}, {"driver": "GTiff"}, {"driver": "JP2OpenJPEG", "codec": "JP2"}])
@pytest.mark.parametrize("size", [0, 6, 300, 10_000])
def test_truncated_file_is_refused(options, size):
    data = encode_raster(np.random.default_rng(0).integers(0, 9000, (256, 256), np.uint16), **options)
    with pytest.raises(SourceFormatError):
        decode_file(data[:size])


def test_file_without_crs_is_refused():
    with pytest.raises(SourceFormatError, match="no CRS"):
        decode_file(encode_raster(np.ones((16, 16), np.uint8), crs=None))
    with pytest.raises(SourceFormatError, match="neither geographic nor projected"):
        decode_file(encode_raster(np.ones((16, 16), np.uint8), crs='LOCAL_CS["site"]'))


def test_virtual_raster_cannot_name_a_local_file(tmp_path):
    (tmp_path / "private.tif").write_bytes(encode_raster(np.ones((16, 16), np.uint8)))
    rasterio.shutil.copy(tmp_path / "private.tif", tmp_path / "link.vrt", driver="VRT")
    document = (tmp_path / "link.vrt").read_text().replace('"1">private', f'"0">{tmp_path}/private')
    with rasterio.MemoryFile(document.encode()) as file, file.open() as dataset:
        assert dataset.read().all()
    with pytest.raises(SourceFormatError):
        decode_file(document.encode())


def decide_offset(red, classes):
    (red_blocks,) = decode_file(encode_raster(red.astype(np.uint16), overviews="none"))
    mask = None if classes is None else decode_file(encode_raster(classes, overviews="none"))[0]
    sample = OffsetSample(red_blocks.layer, mask)
    try:
        return sample.is_offset_removed(red_blocks.select_blocks(sample.list_red_blocks()))
    except OffsetUnknownError:
        return None


@needs_real_data
def test_offset_rule_on_real_scenes():
    paths = sorted(REAL_RASTERS.glob("s2-series/**/B04.tif"))
    assert len(paths) == 10
    for path in paths:
        with rasterio.open(path) as red_file, rasterio.open(path.with_name("SCL.tif")) as mask_file:
            red, classes = red_file.read(1), mask_file.read(1)
        shifted = np.where(red > 0, red + 1000, 0)
        assert decide_offset(red, classes) is decide_offset(red, None) is True
        assert decide_offset(shifted, classes) is False
        assert decide_offset(shifted, None) is None


@pytest.mark.parametrize("scene_class", [5, 9, 11], ids=["desert", "cloud", "snow"])
def test_bright_scene_leaves_the_offset_unknown(scene_class):
    red = np.random.default_rng(0).integers(1500, 5000, (200, 200))
    assert decide_offset(red, np.full((100, 100), scene_class, np.uint8)) is None
