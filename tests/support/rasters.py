"""Small scenes in memory, stored as packs and built into cubes without a cluster."""

import datetime
import itertools
from dataclasses import dataclass

import numpy as np
import pyproj
import xarray

from nearcube.raster.cube import build_cube
from nearcube.raster.dataset import open_cube
from nearcube.raster.needs import GroupNeeds
from nearcube.raster.pack import encode_pack
from nearcube.raster.pack_blocks import Layer, RasterHeader
from nearcube.raster.pack_codec import encode_blocks
from nearcube.spec.cells import Cell, GeoBox
from nearcube.spec.recipe import Composite, MaskRule, OutputBand, ReadRule, Recipe
from nearcube.spec.scenes import Granule, Scene
from nearcube.storage.marker import ObjectHeader
from nearcube.storage.object_file import ObjectReader, ObjectWriter

CELL = Cell("cell", 3, GeoBox(32632, 720_030.0, 5_330_010.0, 10.0, 85, 70), 12.0)
SCL_RULE = MaskRule(keep=(4, 5, 6, 7), nodata_values=(0,))
START = datetime.date(2024, 3, 25)
_file_numbers = itertools.count()


@dataclass
class Raster:
    granule: Granule
    layer: Layer
    pixels: np.ndarray


@dataclass
class SourceScene:
    scene: Scene
    bands: list
    mask: Raster


def create_recipe(period=None, method="median", mask=SCL_RULE, resampling="nearest", **overrides):
    names = ("B04", "B11", "B01")
    settings = {
        "start": START,
        "end": START + datetime.timedelta(99),
        "bands": tuple(OutputBand(name, (index,)) for index, name in enumerate(names)),
        "source_bands": names,
        "dtype": "int16",
        "read_rule": ReadRule(mask, resampling),
        "composite": period and Composite(period, method),
    }
    return Recipe(**settings | overrides)


def create_raster(name, pixels, crs, transform, nodata=0, block_size=16, **conversion):
    granule = Granule(name, name, "", **conversion)
    header = RasterHeader(crs, transform, pixels.shape[1], pixels.shape[0], pixels.dtype.name, nodata)
    return Raster(granule, Layer(name, granule.band_index, header, block_size), pixels)


def assemble_scene(name, day, bands, mask):
    time = ((START - datetime.date(1970, 1, 1)).days + day + 0.42) * 86400
    scene = Scene(name, name, time, "", None, tuple(band.granule for band in bands), mask and mask.granule)
    return SourceScene(scene, bands, mask)


def create_patches(random, values, size, patch_size=7):
    patches = random.choice(values, (size // patch_size + 1,) * 2)
    return patches.repeat(patch_size, 0).repeat(patch_size, 1)[:size, :size]


def find_corner(epsg, shift=(0, 0)):
    """Return a point on the 60 m grid of `epsg`, about 300 m north-west of the cell plus `shift`."""
    transformer = pyproj.Transformer.from_crs(CELL.geobox.epsg, epsg, always_xy=True)
    x, y = transformer.transform(CELL.geobox.left - 300 + shift[0], CELL.geobox.top + 300 + shift[1])
    return x // 60 * 60, y // 60 * 60


def create_scene(seed, day, epsg=32632, shift=(0, 0), classes=(0, 3, 4, 4, 5, 6, 7, 9), block_size=16):
    """Return a scene like Sentinel-2, 1,500 m across, with bands of 10, 20 and 60 m."""
    random = np.random.default_rng(seed)
    left, top = find_corner(epsg, shift)

    def create_layer(name, pixels, **conversion):
        transform = (1500 / len(pixels), 0, left, 0, -1500 / len(pixels), top)
        return create_raster(f"{seed}-{name}", pixels, f"EPSG:{epsg}", transform, 0, block_size, **conversion)

    bands = []
    for size in (150, 75, 25):
        pixels = random.integers(1, 6000, (size, size)) * (random.random((size, size)) > 0.03)
        bands.append(create_layer(size, pixels.astype("uint16"), scale=1e-4, offset=-0.1 * (seed % 2)))
    mask = create_layer("SCL", create_patches(random, classes, 75).astype("uint8"))
    return assemble_scene(f"scene-{seed}", day, bands, mask)


def write_pack(directory, parts, attachments=None):
    path = directory / f"{next(_file_numbers)}.pack"
    path.write_bytes(b"".join(encode_pack(parts, attachments)))
    return path


def encode_needed_blocks(source, read_rule, cell=CELL):
    """Return the blocks that a fill stores for `cell`, and no others."""
    needs = GroupNeeds([cell], read_rule)
    parts = []
    if read_rule.mask:
        mask = source.mask
        parts.append(encode_blocks(mask.layer, mask.pixels, ids=needs.find_mask_blocks(mask.layer).ids))
        needs.apply_mask(mask.granule, parts[0])
    for band in source.bands if needs.clear_mask else ():
        parts.append(encode_blocks(band.layer, band.pixels, ids=needs.find_band_blocks(band.layer).ids))
    return parts


def fill_packs(directory, sources, read_rule, cell=CELL):
    return {
        source.scene.key: [write_pack(directory, encode_needed_blocks(source, read_rule, cell))]
        for source in sources
    }


def build_object(directory, recipe, sources, cell=CELL, packs=None, unavailable=(), base=None):
    """Build a cube, by default from the smallest packs that suffice, and return its path."""
    packs = fill_packs(directory, sources, recipe.read_rule, cell) if packs is None else packs
    path = directory / f"{next(_file_numbers)}.object"
    with ObjectWriter(path) as writer:
        build_cube(cell, recipe, [source.scene for source in sources], packs, unavailable, writer, base)
        writer.finish(ObjectHeader("id", "attempt", "cube"))
    return path


def read_stored_values(path):
    """Return each (time, y, x) variable in stored units, as float64 with NaN for nodata."""
    with ObjectReader(path) as reader:
        variables = {name: item for name, item in open_cube(reader).variables.items() if item.ndim == 3}
        return {
            name: np.rint(item.values * 1e4) if "scale_factor" in item.encoding else item.values.astype(float)
            for name, item in variables.items()
        }


def extract_zarr(path):
    directory = path.with_suffix(".zarr")
    with ObjectReader(path) as reader:
        for name in reader.marker.files:
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_bytes(reader.read_file(name))
    return directory


def open_with_xarray(path, **options):
    return xarray.open_zarr(extract_zarr(path), chunks=None, **options)
