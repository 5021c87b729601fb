"""CPU time of the pixel path alone, on one core, against the time to move its bytes.

    python -m benchmarks.roofline [--seed N] [--cases NAME ...]

Imagery comes from the simulator, and packs stay in the page cache. One cell of each case is compared with the
NumPy reference in tests/support. benchmarks/reference_pixels.py measures the whole system.
"""

import argparse
import json
import os
import tempfile
import time
from pathlib import Path

import numpy as np
import pyproj
import rasterio
import shapely
from msgspec.structs import replace

from benchmarks import max_ndvi_model
from benchmarks.arithmetic_rates import SAMPLE_SIDE, measure_arithmetic_rates
from benchmarks.workloads import create_pixel_workload, create_reference_workload
from nearcube.raster.cog import encode_cog
from nearcube.raster.dataset import open_cube
from nearcube.raster.needs import GroupNeeds
from nearcube.raster.pack import Pack
from nearcube.raster.source_reader import SourceRaster
from nearcube.simulator.bands import BANDS, MASK_BAND
from nearcube.simulator.rendering import SimulatedGranule, render_file
from nearcube.simulator.scenes import create_scenes
from nearcube.spec.grid import compute_footprints, select_groups
from nearcube.spec.recipe import OutputBand
from nearcube.spec.request import validate_request
from nearcube.spec.scenes import Granule, Scene
from nearcube.storage.object_file import ObjectReader
from tests.support import rasters
from tests.support.cube_reference import compute_reference

BAND_NAMES = tuple(name for name in BANDS if name != MASK_BAND)
CHECKED_BANDS = ("B01", "B04", "B11")  # Without a mask, `clear_count` follows the first band.
CASES = {
    "every_date": {},
    "monthly": {"period": "month"},
    "whole_range": {"period": "all"},
    "monthly_mean": {"period": "month", "method": "mean"},
    "bilinear": {"period": "month", "resampling": "bilinear"},
    "gap_fill": {"period": "month", "max_gap": 2},
    "no_mask": {"period": "month", "mask": None},
    "cross_zone": {"period": "month"},
    "cross_zone_bilinear": {"period": "month", "resampling": "bilinear"},
    "landsat_scale": {"period": "month"},
    "small_monthly": {"period": "month"},
    "small_every_date": {},
}


def measure_cpu(function, repeat_count=3):
    """Return the sorted CPU seconds of `repeat_count` calls that follow a warm-up."""
    seconds = []
    for _ in range(repeat_count + 1):
        start = time.process_time()
        function()
        seconds.append(time.process_time() - start)
    return sorted(seconds[1:])


class Store:
    """The COGs and packs, in `directory`, of the scenes under `cell_count` adjacent cells of a workload."""

    def __init__(self, workload, directory, cell_count):
        self.imagery, self.directory = workload.imagery, directory
        directory.mkdir(exist_ok=True)
        groups = select_groups(validate_request(workload.request | {"model": None}))
        self.cells = [cell for group in groups for cell in group.cells][:cell_count]
        self._footprints = dict(zip(self.cells, compute_footprints(self.cells), strict=True))
        area = shapely.union_all(list(self._footprints.values()))
        epsg = self.cells[0].geobox.epsg
        self.scenes = sorted(
            (scene for scene in create_scenes(self.imagery).values() if scene.footprint.intersects(area)),
            key=lambda scene: (scene.overpass.index, scene.tile.zone.epsg != epsg, scene.id),
        )
        self.packs = {scene.id: [self.ingest_scene(scene)] for scene in self.scenes}

    def get_cog_path(self, scene, band):
        path = self.directory / f"{scene.id}-{band}.tif"
        if not path.exists():
            path.write_bytes(b"".join(render_file(SimulatedGranule(self.imagery, scene, band))))
        return path

    def ingest_scene(self, scene):
        parts = []
        for band in BANDS:
            data = self.get_cog_path(scene, band).read_bytes()
            source = SourceRaster(
                f"{scene.id}-{band}", lambda start, end, data=data: data[start:end], len(data)
            )
            parts += source.decode_tiles(list(range(source.grid.offsets.shape[1])))
        return rasters.write_pack(self.directory, parts).replace(self.directory / f"{scene.id}.pack")

    def read_sample(self):
        """Return the corner of the red band of the scene that has the most clear pixels there."""

        def read_corner(scene, band, side):
            with rasterio.open(self.get_cog_path(scene, band)) as dataset:
                return dataset.read(1, window=((0, side), (0, side)))

        def count_clear_pixels(scene):
            return np.isin(read_corner(scene, MASK_BAND, SAMPLE_SIDE // 2), (4, 5)).sum()

        return read_corner(max(self.scenes, key=count_clear_pixels), "B04", SAMPLE_SIDE)

    def create_recipe(self, names=BAND_NAMES, **settings):
        bands = tuple(OutputBand(name, (index,)) for index, name in enumerate(names))
        dates = {"start": self.imagery.start, "end": self.imagery.end}
        return rasters.create_recipe(bands=bands, source_bands=names, **dates | settings)

    def list_sources(self, names=BAND_NAMES, scale=1e-4):
        """Return each cell's scenes, without pixels."""
        sources = []
        for scene in self.scenes:
            offset = -scene.value_offset / 1e4
            bands = tuple(
                Granule(f"{scene.id}-{name}", name, "", scale=scale, offset=offset) for name in names
            )
            mask = Granule(f"{scene.id}-{MASK_BAND}", MASK_BAND, "")
            record = Scene(scene.id, scene.id, scene.time.timestamp(), "", None, bands, mask)
            sources.append((scene.footprint, rasters.SourceScene(record, [], None)))
        return [
            [source for footprint, source in sources if footprint.intersects(self._footprints[cell])]
            for cell in self.cells
        ]

    def check_cube(self, path, settings, cell, sources):
        def read_raster(scene, granule):
            layer = Pack(self.packs[scene.key][0]).layers[granule.id, 0].layer
            with rasterio.open(self.directory / f"{granule.id}.tif") as dataset:
                return rasters.Raster(granule, layer, dataset.read(1))

        def read_source(scene):
            bands = {granule.asset: granule for granule in scene.bands}
            checked = [read_raster(scene, bands[name]) for name in CHECKED_BANDS]
            return rasters.SourceScene(scene, checked, read_raster(scene, scene.mask))

        recipe = self.create_recipe(CHECKED_BANDS, **settings)
        actual = rasters.read_stored_values(path)
        expected = compute_reference(recipe, (read_source(source.scene) for source in sources), cell)
        # Bilinear ties round either way in float32, and an even-count median then rounds again.
        tolerance = 2 * (recipe.read_rule.resampling == "bilinear")
        for name, values in expected.items():
            np.testing.assert_allclose(actual[name], values, 0, tolerance)

    def count_needed_bytes(self, recipe, cell, sources):
        """Return the encoded and decoded size of the blocks that `cell` reads."""
        encoded_size = decoded_size = 0
        covered_times = set()
        for scene in (source.scene for source in sources):
            if scene.time // 86400 in covered_times:
                continue
            pack, needs = Pack(self.packs[scene.key][0]), GroupNeeds([cell], recipe.read_rule)
            for granule in scene.granules if recipe.read_rule.mask else scene.bands:
                layer = pack.layers[granule.id, 0].layer
                find_blocks = needs.find_mask_blocks if granule is scene.mask else needs.find_band_blocks
                blocks = pack.read_blocks(layer.key, find_blocks(layer).ids)
                if granule is scene.mask:
                    needs.apply_mask(granule, blocks)
                encoded_size += len(blocks.data)
                decoded_size += len(blocks.ids) * layer.block_size**2 * 2
            if needs.covered_mask:
                covered_times.add(scene.time // 86400)
        return encoded_size, decoded_size


def measure_bandwidths(directory):
    """Return bytes per CPU second of page cache writes and reads, and of a copy that fits the L3 cache."""
    buffer, target = np.ones(1 << 22, np.uint8), np.ones(1 << 22, np.uint8)
    file_size = 128 * len(buffer)
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:

        def write_file():
            file.truncate(0)
            for offset in range(0, file_size, 1 << 19):
                os.pwrite(file.fileno(), buffer[: 1 << 19], offset)

        def read_file():
            for offset in range(0, file_size, 1 << 17):
                os.preadv(file.fileno(), [target[: 1 << 17]], offset)

        def copy_memory():
            for _ in range(128):
                target[:] = buffer

        functions = {"write": write_file, "read": read_file, "copy": copy_memory}
        return {name: file_size / measure_cpu(function)[0] for name, function in functions.items()}


def move_to_next_zone(cell):
    geobox = cell.geobox
    transformer = pyproj.Transformer.from_crs(geobox.epsg, geobox.epsg + 1, always_xy=True)
    left, top = transformer.transform(geobox.left, geobox.top)
    return replace(
        cell, geobox=replace(geobox, epsg=geobox.epsg + 1, left=left // 10 * 10, top=top // 10 * 10)
    )


def run_case(name, store, bandwidths, is_checked=True):
    recipe = store.create_recipe(**CASES[name])
    cells = [move_to_next_zone(cell) if "cross_zone" in name else cell for cell in store.cells]
    work = list(zip(cells, store.list_sources(scale=2.75e-5 if "landsat" in name else 1e-4), strict=True))

    def build_cell(cell, sources):
        return rasters.build_object(store.directory, recipe, sources, cell, store.packs)

    def predict_cell(cell, path):
        with ObjectReader(path) as reader:
            encode_cog(max_ndvi_model.predict(open_cube(reader)), cell.geobox, np.nan)

    build_seconds = measure_cpu(lambda: [build_cell(*item).unlink() for item in work], 5)
    paths = [build_cell(*item) for item in work]
    predict_seconds = measure_cpu(lambda: list(map(predict_cell, cells, paths)), 5)
    if is_checked:
        store.check_cube(paths[len(work) // 2], CASES[name], *work[len(work) // 2])
    written_size = sum(path.stat().st_size for path in paths)
    for path in paths:
        path.unlink()
    read_size, decoded_size = np.sum([store.count_needed_bytes(recipe, *item) for item in work], axis=0)
    sizes = {"read": read_size, "copy": decoded_size + written_size, "write": written_size}
    is_median = recipe.composite is not None and recipe.composite.method == "median"
    computed_sizes = {
        "checksum": read_size + written_size,
        "decode": decoded_size,
        "median": decoded_size * is_median,
        "encode": written_size,
    }
    milliseconds = {
        "build_ms": build_seconds[::2],  # Best, median and worst.
        "predict_ms": predict_seconds[::2],
        "roofline_ms": sum(size / bandwidths[kind] for kind, size in sizes.items()),
        # Decoding and encoding replace the copy.
        "roofline_with_arithmetic_ms": sum(
            size / bandwidths[kind] for kind, size in (sizes | computed_sizes).items() if kind != "copy"
        ),
    }
    return {
        "case": name,
        **{
            key: np.round(np.multiply(value, 1e3 / len(work)), 1).tolist()
            for key, value in milliseconds.items()
        },
        **{f"{kind}_mb": round(size / 1e6 / len(work), 2) for kind, size in sizes.items()},
        "scenes": sum(len(sources) for _, sources in work) // len(work),
    }


def create_store(seed, directory, is_small):
    """Return nine cells of 600 x 550 px with 24 dates, or 25 of 30 x 27 px with 18 months."""
    if not is_small:
        return Store(create_pixel_workload(seed, side=3, date_count=24), directory / f"full-{seed}", 9)
    workload = create_reference_workload(seed, directory, scale=20, cell_count=25)
    workload.request["region"] = {"bbox": [582_000, 5_280_000, 612_000, 5_307_000], "crs": "EPSG:32632"}
    return Store(workload, directory / f"small-{seed}", 25)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        bandwidths = measure_bandwidths(directory)
        print(json.dumps({f"{name}_gb_per_s": round(rate / 1e9, 1) for name, rate in bandwidths.items()}))
        stores, rates = {}, {}
        for name in arguments.cases:
            is_small = name.startswith("small")
            if is_small not in stores:
                stores[is_small] = create_store(arguments.seed, Path(directory), is_small)
                rates[is_small] = bandwidths | measure_arithmetic_rates(stores[is_small].read_sample())
            print(json.dumps(run_case(name, stores[is_small], rates[is_small])), flush=True)


if __name__ == "__main__":
    main()
