"""Other ways to read the missing granules: `python -m benchmarks.cold_peers METHOD JOB.json`.

They discard what they read, and build nothing. odc-stac skips scenes that declare full cloud cover.
"""

import itertools
import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import dask
import numpy as np
import odc.stac
import pystac
import shapely
import urllib3
from odc.geo.geobox import GeoBox, GeoboxTiles

from benchmarks.cold_model import BLOCK_METRES, CONNECTION_COUNT
from benchmarks.workloads import PIXEL_EPSG

CHUNK_PIXELS = 4096
GDAL_OPTIONS = {
    "GDAL_DISABLE_READDIR_ON_OPEN": "EMPTY_DIR",
    "GDAL_HTTP_MULTIRANGE": "SERIAL",  # The default opens more connections than the archive allows.
    "GDAL_HTTP_MERGE_CONSECUTIVE_RANGES": "YES",
    "GDAL_HTTP_MAX_RETRY": "10",
    "GDAL_HTTP_RETRY_DELAY": "0.5",
    "GDAL_MAX_RAW_BLOCK_CACHE_SIZE": str(256 << 20),
    "CPL_VSIL_CURL_CACHE_SIZE": str(2000 << 20),
}


def download_whole_files(items):
    pool = urllib3.PoolManager(maxsize=CONNECTION_COUNT)

    def download_file(href):
        response = pool.request("GET", href, preload_content=False)
        assert response.status == 200
        for _ in response.stream(1 << 20):
            pass

    assets = sorted(
        (asset for item in items for asset in item.assets.values()),
        key=lambda asset: asset.extra_fields["gsd"],
    )
    with ThreadPoolExecutor(CONNECTION_COUNT) as threads:
        list(threads.map(download_file, [asset.href for asset in assets]))


def load_lazily(items, geobox, chunk_pixels):
    """Return a Dask array for each asset that has the resolution of `geobox`."""
    assets = [
        key for key, asset in items[0].assets.items() if asset.extra_fields["gsd"] == geobox.resolution.x
    ]
    chunks = {"x": chunk_pixels, "y": chunk_pixels}
    dataset = odc.stac.load(items, assets, geobox=geobox, groupby="solar_day", chunks=chunks)
    return [dataset[asset].data for asset in assets]


def list_mosaic_chunks(items, cells):
    """The documented use: one mosaic for each resolution, here without the chunks outside the cells."""
    for resolution in BLOCK_METRES:
        geobox = GeoBox.from_bbox(cells.bounds, PIXEL_EPSG, resolution=resolution)
        chunks = GeoboxTiles(geobox, (CHUNK_PIXELS, CHUNK_PIXELS))
        for array, index in itertools.product(
            load_lazily(items, geobox, CHUNK_PIXELS), np.ndindex(*chunks.shape)
        ):
            if (cells & chunks[index].extent.geom).area:
                yield array.blocks[:, index[0], index[1]]


def list_block_rows(items, cells):
    """The fewest bytes and requests without masks: a load for each row of source blocks under the cells."""
    items = sorted(items, key=lambda item: item.properties["grid:code"])
    for _, members in itertools.groupby(items, lambda item: item.properties["grid:code"]):
        tile_items = list(members)
        for geobox in odc.stac.parse_item(tile_items[0]).geoboxes():
            block_pixels = BLOCK_METRES[geobox.resolution.x] // int(geobox.resolution.x)
            for row in range(0, geobox.height, block_pixels):
                part = cells & geobox[row : min(row + block_pixels, geobox.height), :].extent.geom
                if part.area:
                    window = GeoBox.from_bbox(part.bounds, PIXEL_EPSG, resolution=geobox.resolution)
                    yield from load_lazily(tile_items, window, -1)


def main():
    method, job = sys.argv[1], json.loads(Path(sys.argv[2]).read_text())
    items = [pystac.Item.from_dict(item) for item in job["items"]]
    cells = shapely.union_all(shapely.box(*np.transpose(job["cell_bounds"])))
    if method == "whole_files":
        download_whole_files(items)
        return
    odc.stac.configure_rio(**GDAL_OPTIONS)
    list_arrays = {"odc_mosaic": list_mosaic_chunks, "odc_block_rows": list_block_rows}[method]
    arrays = list_arrays([item for item in items if item.properties["eo:cloud_cover"] < 100], cells)
    maxima = dask.compute(
        *(array.max() for array in arrays), scheduler="threads", num_workers=CONNECTION_COUNT
    )
    assert max(maxima) > 0


if __name__ == "__main__":
    main()
