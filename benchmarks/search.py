"""CPU time and memory of a search: `python -m benchmarks.search --items 7000`.

A child process serves items of the size of Earth Search's (23 assets, about 15 kB) on 30 tiles.
"""

import argparse
import datetime
import hashlib
import json
import multiprocessing
import resource
import threading
import time

import numpy as np
import shapely

from nearcube.sources.discovery import find_scenes
from nearcube.spec.source import Source
from tests.support.stac_server import create_item, create_recipe, start_stac_server

BANDS = ["B01", "B02", "B03", "B04", "B05", "B06", "B07", "B08", "B8A", "B09", "B11", "B12"]
ASSET_KEYS = [*BANDS, "SCL", *(f"other{index}" for index in range(10))]
START_TIME = datetime.datetime(2024, 1, 1, tzinfo=datetime.UTC).timestamp()
DURATION = 540 * 86_400
TILE_COUNT = 30


def create_template(tile: int) -> bytes:
    """Return the JSON of an item of `tile`, with placeholders for its id, time and digest."""
    west, south = 10 + tile % 6, 45 + tile // 6
    properties = {f"s2:statistic_{index}": index / 7 for index in range(40)}
    properties |= {"platform": "sentinel-2a", "grid:code": f"MGRS-{tile + 1}TPR", "proj:epsg": 32632}
    item = create_item("<id>", "<time>", (west, south, west + 1, south + 1), properties)
    item["assets"] = {
        key: {
            "href": f"http://localhost/sentinel-2-c1-l2a/32/T/PR/2024/4/S2A_T32TPR_<id>_L2A/{key}.tif",
            "type": "image/tiff; application=geotiff; profile=cloud-optimized",
            "eo:bands": [{"name": key, "common_name": "red", "center_wavelength": 0.665}],
            "proj:shape": [10980, 10980],
            "proj:transform": [10, 0, 399960, 0, -10, 4500000],
            "raster:bands": [{"nodata": 0, "data_type": "uint16", "scale": 0.0001, "offset": -0.1}],
            "file:checksum": "1220%s",
            "file:size": 50135369,
            "roles": ["data", "reflectance"],
        }
        for key in ASSET_KEYS
    }
    return json.dumps(item).encode()


def serve_items(item_count: int, urls: multiprocessing.Queue) -> None:
    """Serve `item_count` items, evenly spaced in time, until the process is terminated."""
    templates = [create_template(tile) for tile in range(TILE_COUNT)]
    times = START_TIME + np.arange(item_count) * DURATION // item_count

    def encode_item(index: int) -> bytes:
        text = datetime.datetime.fromtimestamp(times[index], datetime.UTC).isoformat()
        digests = tuple(hashlib.sha256(f"{index}{key}".encode()).hexdigest().encode() for key in ASSET_KEYS)
        item = templates[index % TILE_COUNT] % digests
        return item.replace(b"<id>", b"%d" % index).replace(b"<time>", text.encode())

    def create_page(request):
        if request.path != "/search":
            return None
        parameters = request.parameters
        start, end = (datetime.datetime.fromisoformat(text) for text in parameters["datetime"].split("/"))
        indices = range(*np.searchsorted(times, [start.timestamp(), end.timestamp() + 1]))
        offset = parameters.get("offset", 0)
        next_offset = offset + parameters["limit"]
        link = {"rel": "next", "href": "search", "body": {"offset": next_offset}, "merge": True}
        links = json.dumps([link] if next_offset < len(indices) else []).encode()
        features = b",".join(map(encode_item, indices[offset:next_offset]))
        return 200, b'{"features":[%s],"links":%s,"numberMatched":%d}' % (features, links, len(indices)), {}

    with start_stac_server() as server:
        server.intercept = create_page
        urls.put(server.url)
        threading.Event().wait()


def main() -> None:
    """Search once, check the scenes and print the cost as JSON."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=7000)
    parser.add_argument("--cells", type=int, default=4000)
    options = parser.parse_args()
    urls = multiprocessing.Queue()
    multiprocessing.Process(target=serve_items, args=(options.items, urls), daemon=True).start()
    source = Source("s2", urls.get(), "c", "sentinel-2-l2a")
    recipe = create_recipe(source, BANDS, "2024-01-01", "2025-06-30")
    west, south = np.random.default_rng(0).uniform((10, 45), (15.9, 49.9), (options.cells, 2)).T
    area = shapely.geometrycollections(shapely.box(west, south, west + 0.07, south + 0.05))

    start_memory = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    start_time, start_cpu = time.perf_counter(), time.process_time()
    scene_count = 0
    for scene, _ in find_scenes(source, recipe, area):
        assert scene.item_id == str(scene_count) and scene.bands[11].offset == -0.1
        scene_count += 1
    assert scene_count == options.items
    report = {
        "wall_seconds": round(time.perf_counter() - start_time, 2),
        "cpu_seconds": round(time.process_time() - start_cpu, 2),
        "added_megabytes": (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - start_memory) >> 10,
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
