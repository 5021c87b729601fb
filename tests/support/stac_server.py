"""A small STAC server on loopback whose behaviour a test can replace, and items for it."""

import contextlib
import dataclasses
import datetime
import hashlib
import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlencode, urlsplit

import numpy as np
import pytest
import rasterio
import shapely

from nearcube.sources.discovery import find_scenes
from nearcube.sources.recipes import resolve_recipe
from nearcube.spec.request import validate_request
from nearcube.spec.source import Source

REAL_DATA = Path(__file__).resolve().parents[3] / "shared" / "realdata"
requires_real_data = pytest.mark.skipif(not REAL_DATA.is_dir(), reason="../shared/realdata is absent")
WORLD = shapely.box(-180, -90, 180, 90)
RASTER_BOUNDS = (600_320, 5_059_840, 600_960, 5_060_480)  # In EPSG:32632; one cell of 64 x 64 px.


@dataclasses.dataclass
class HttpRequest:
    method: str
    path: str
    parameters: dict  # The query, or the JSON or form body.
    headers: dict


class StacServer:
    """Serves `files` by path, and searches `items`. A reply is (status, JSON value or bytes, headers)."""

    def __init__(self):
        self.url = ""
        self.items = []
        self.files = {}
        self.requests = []
        self.methods = ("GET", "POST")
        self.page_size = 10
        self.is_filtering = self.is_counting = self.has_next_links = self.has_etags = True
        self.intercept = lambda request: None  # May return a reply.

    def create_source(self, **settings):
        defaults = {"url": self.url, "collection": "c", "profile": "sentinel-2-l2a", "outage_timeout": 60.0}
        return Source("test", **defaults | settings)

    def list_searches(self):
        return [request for request in self.requests if request.path == "/search"]

    def create_reply(self, request):
        if request.path in self.files:
            return self._serve_file(request)
        if request.path == "/":
            links = [{"rel": "search", "href": "search", "method": method} for method in self.methods]
            return 200, {"type": "Catalog", "id": "root", "links": links}, {}
        if request.path != "/search":
            return 404, {}, {}
        return (200, self.create_page(request), {}) if request.method in self.methods else (405, {}, {})

    def create_page(self, request):
        parameters = request.parameters
        items = [item for item in self.items if not self.is_filtering or _matches(item, parameters)]
        start = int(parameters.get("offset", 0))
        end = start + min(int(parameters.get("limit", 10)), self.page_size)
        page = {"type": "FeatureCollection", "features": items[start:end], "links": []}
        if self.is_counting:
            page["numberMatched"] = len(items)
        if end < len(items) and self.has_next_links:
            link = {"rel": "next", "href": "?" + urlencode(parameters | {"offset": end})}
            if request.method == "POST":
                link |= {"href": "search", "method": "POST", "body": {"offset": end}, "merge": True}
            page["links"].append(link)
        return page

    def _serve_file(self, request):
        data = self.files[request.path]
        if not isinstance(data, bytes):
            return 200, data, {}
        headers = {"ETag": f'"{hashlib.sha256(data).hexdigest()}"'} if self.has_etags else {}
        if match := re.fullmatch(r"bytes=(\d+)-(\d*)", request.headers.get("Range", "")):
            start, last = int(match[1]), min(int(match[2] or len(data)), len(data) - 1)
            return (
                206,
                data[start : last + 1],
                headers | {"Content-Range": f"bytes {start}-{last}/{len(data)}"},
            )
        return 200, data, headers


def _matches(item, parameters):
    start, end = map(datetime.datetime.fromisoformat, parameters["datetime"].split("/"))
    bbox = parameters.get("bbox", WORLD.bounds)
    west, south, east, north = map(float, bbox.split(",") if isinstance(bbox, str) else bbox)
    assert -180 <= west <= east <= 180
    time = datetime.datetime.fromisoformat(item["properties"]["datetime"])
    footprint = shapely.geometry.shape(item["geometry"]) if start <= time <= end else None
    return shapely.intersects(footprint, shapely.box(west, south, east, north))


@contextlib.contextmanager
def start_stac_server():
    server = StacServer()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def send_reply(self):
            url = urlsplit(self.path)
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
            parameters = json.loads(body) if body.startswith("{") else dict(parse_qsl(body or url.query))
            request = HttpRequest(self.command, unquote(url.path), parameters, self.headers)
            server.requests.append(request)
            status, value, headers = server.intercept(request) or server.create_reply(request)
            data = value if isinstance(value, bytes) else json.dumps(value).encode()
            self.send_response(status)
            for name, text in ({"Content-Length": len(data)} | headers).items():
                self.send_header(name, text)
            with contextlib.suppress(ConnectionError):
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else data)

        do_GET = do_POST = do_HEAD = do_CONNECT = send_reply

        def log_message(self, *arguments):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as http_server:
        server.url = f"http://127.0.0.1:{http_server.server_port}"
        threading.Thread(target=http_server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            http_server.shutdown()


def create_item(item_id, time="2024-06-01T10:00:00Z", bounds=(10, 45, 11, 46), properties=(), **asset_fields):
    """Return a Sentinel-2 item of baseline 05.10. A property whose value is None is left out."""
    properties = {"datetime": time, "s2:processing_baseline": "05.10", **dict(properties)}
    return {
        "type": "Feature",
        "id": item_id,
        "collection": "c",
        "geometry": json.loads(shapely.to_geojson(shapely.box(*bounds))),
        "properties": {name: value for name, value in properties.items() if value is not None},
        "assets": {key: {"href": f"{item_id}/{key}.tif", **asset_fields} for key in ("red", "nir", "scl")},
    }


def create_recipe(source, bands=("red",), start="1980-01-01", end="2030-01-01", **options):
    request = {"source": source.name, "region": {"bbox": [0, 0, 1, 1]}, "dates": {"start": start, "end": end}}
    return resolve_recipe(source, validate_request({**request, "bands": list(bands), **options}))


def list_scenes(source, area=WORLD, imports=(), generations=None, pinned_item_ids=None, **request):
    recipe = create_recipe(source, **request)
    return [scene for scene, _ in find_scenes(source, recipe, area, imports, generations, pinned_item_ids)]


def list_item_ids(source, area=WORLD, **options):
    return sorted(scene.item_id for scene in list_scenes(source, area, **options))


def read_real_items(pattern):
    """Return the recorded items in the files that match `pattern`, as members of the collection "c"."""
    documents = [json.loads(path.read_bytes()) for path in sorted(REAL_DATA.glob(pattern))]
    items = [item for document in documents for item in document.get("features", [document])]
    for item in items:
        item.update(collection="c", links=[])
        for asset in item["assets"].values():  # Relative hrefs keep every request on the test server.
            asset["href"] = re.sub(r"^\w+://", "", asset["href"])
            asset.pop("alternate", None)
    return items


def write_raster(path, values, count=1, **options):
    """Write a GeoTIFF of 64 x 64 px at RASTER_BOUNDS, inside the default footprint of `create_item`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    transform = rasterio.Affine(10, 0, RASTER_BOUNDS[0], 0, -10, RASTER_BOUNDS[3])
    options = {"crs": "EPSG:32632", "transform": transform, "dtype": "uint16", **options}
    with rasterio.open(path, "w", "GTiff", 64, 64, count, **options) as dataset:
        dataset.write(np.full((count, 64, 64), values, options["dtype"]))
    return path
