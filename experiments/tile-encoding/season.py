"""CPU and disk of three tile stores over a season's jobs. Run from the repository root with PYTHONPATH=.

ingest: COGs become packs at first use, and are dropped.
cache:  COGs are kept, and also become packs at their second use.
none:   COGs are kept, and each job inflates their blocks once for the whole group of cells.

The builder reads only packs, so reading a COG is modelled as inflating it. The builds, which are the same for
every store, are timed apart.
"""

import collections
import datetime
import sys
import tempfile
import time
from pathlib import Path

import imagecodecs
import numpy as np

from benchmarks.roofline import BAND_NAMES, create_store, measure_cpu
from nearcube.raster.kernels.predictor import accumulate_rows
from nearcube.raster.pack import Pack
from nearcube.raster.pack_codec import decode_window
from nearcube.raster.source_reader import SourceRaster
from tests.support import rasters

CROP_BANDS = ("B02", "B03", "B04", "B08", "B11", "B12")
# First day, end day and bands that each job reads. A new model reads no tile.
JOBS = {
    "cold build": (0, 91, CROP_BANDS),
    "later dates": (91, 120, CROP_BANDS),
    "other bands": (0, 120, tuple(name for name in BAND_NAMES if name not in CROP_BANDS)),
    "overlapping region, other grid": (0, 120, CROP_BANDS),
    "other composite": (0, 120, BAND_NAMES),
}


def inflate_cog(data, source):
    grid = source.grid
    size, row_count = grid.tile_width, grid.offsets.shape[1] // grid.column_count
    tile, image = np.empty((size, size), "u2"), np.empty((row_count * size, grid.column_count * size), "u2")
    for index, (offset, length) in enumerate(zip(grid.offsets[0], grid.sizes[0], strict=True)):
        imagecodecs.deflate_decode(data[offset : offset + length], out=tile.data.cast("B"))
        accumulate_rows(tile, image, index // grid.column_count * size, index % grid.column_count * size)
    return image


def open_cog(store, scene, band):
    data = memoryview(store.get_cog_path(scene, band).read_bytes())
    return data, SourceRaster(f"{scene.id}-{band}", lambda start, end: data[start:end], len(data))


def run_season(store, policy):
    use_counts, seconds, disk_bytes = collections.Counter(), [], 0
    for first_day, end_day, bands in JOBS.values():
        start = time.process_time()
        for scene in store.scenes:
            day = (scene.time.date() - store.imagery.start).days
            for band in (*bands, "SCL") if first_day <= day < end_day else ():
                data, source = open_cog(store, scene, band)
                use_counts[scene.id, band] += 1
                use_count, packed_at = (
                    use_counts[scene.id, band],
                    {"ingest": 1, "cache": 2, "none": 99}[policy],
                )
                if use_count == 1 < packed_at:
                    with tempfile.TemporaryFile(dir=store.directory) as file:
                        disk_bytes += file.write(data)
                if use_count < packed_at:
                    inflate_cog(data, source)
                elif use_count == packed_at:
                    parts = source.decode_tiles(list(range(source.grid.offsets.shape[1])))
                    path = rasters.write_pack(store.directory, parts)
                    disk_bytes += path.stat().st_size
                    path.unlink()
        seconds.append(time.process_time() - start)
    return seconds, disk_bytes


def measure_build(store, first_day, end_day, bands):
    start, end = (store.imagery.start + datetime.timedelta(day) for day in (first_day, end_day - 1))
    recipe = store.create_recipe(bands, period="month", start=start, end=end)
    work = list(zip(store.list_sources(bands), store.cells, strict=True))
    return measure_cpu(
        lambda: [rasters.build_object(store.directory, recipe, *item, store.packs).unlink() for item in work]
    )[1]


def main():
    with tempfile.TemporaryDirectory() as directory:
        store = create_store(int(sys.argv[1]), Path(directory), is_small=False)
        data, source = open_cog(store, store.scenes[0], "B04")
        blocks = Pack(store.packs[store.scenes[0].id][0]).read_blocks(source.layers[0].key)
        assert (decode_window(blocks, 0, 0, 1500, 1500) == inflate_cog(data, source)[:1500, :1500]).all()
        scale = 1e3 / len(store.cells)
        print("ms a cell for", list(JOBS))
        print("builds", [round(measure_build(store, *job) * scale) for job in JOBS.values()])
        for policy in ("ingest", "cache", "none") * 3:
            seconds, disk_bytes = run_season(store, policy)
            milliseconds = [round(value * scale) for value in seconds]
            print(policy, milliseconds, "total", sum(milliseconds), f"{disk_bytes / 1e6:.0f} MB", flush=True)


main()
