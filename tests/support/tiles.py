"""A scriptable file server, generated rasters, and tile stores without the rest of a cluster."""

import hashlib
import re
import socket
import threading
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import rasterio
from aiohttp import web

from nearcube.catalog import keys
from nearcube.raster.pack import Pack
from nearcube.raster.pack_blocks import merge_blocks
from nearcube.raster.pack_codec import decode_window
from nearcube.service.peers import PeerSession
from nearcube.service.server import create_application
from nearcube.spec.cells import Cell, CellGroup, GeoBox
from nearcube.spec.encoding import encode
from nearcube.spec.node_calls import Coverage, CoverageQuery
from nearcube.spec.records import NodeRecord, TokenRecord
from nearcube.spec.scenes import pack_scene
from nearcube.spec.settings import NodeSettings
from nearcube.storage.disk import DiskBudget
from nearcube.tiles.messages import INVENTORY_PATH, InventoryQuery, PackListing
from nearcube.tiles.service import TileService
from nearcube.tiles.store import TilePaths

LEFT, TOP, EPSG = 500_000.0, 5_300_000.0, 32633
CELL_SIZE = 128


def encode_raster(pixels, resolution=10.0, tags=None, **options):
    """Return a file with the (band, row, column) or (row, column) `pixels`; by default a COG."""
    pixels = pixels.reshape(-1, *pixels.shape[-2:])
    profile = {
        "count": len(pixels),
        "height": pixels.shape[1],
        "width": pixels.shape[2],
        "dtype": pixels.dtype,
        "crs": f"EPSG:{EPSG}",
        "transform": rasterio.Affine(resolution, 0, LEFT, 0, -resolution, TOP),
    }
    if "driver" not in options:
        profile |= {"driver": "COG", "compress": "deflate", "predictor": 2, "blocksize": 128, "level": 1}
    with rasterio.MemoryFile() as file:
        with file.open(**profile | options) as dataset:
            dataset.update_tags(**tags or {})
            dataset.write(pixels)
        return file.read()


def create_group(key, *positions):
    """Return cells of CELL_SIZE pixels at the (row, column) `positions` of an 8 x 8 grid."""
    cells = []
    for row, column in positions:
        left, top = LEFT + column * CELL_SIZE * 10, TOP - row * CELL_SIZE * 10
        geobox = GeoBox(EPSG, left, top, 10.0, CELL_SIZE, CELL_SIZE)
        cells.append(Cell(f"{row}-{column}", row * 8 + column, geobox, 15.0))
    return CellGroup(key, tuple(cells))


@dataclass
class Exchange:
    """A request and its response, which `FileServer.intercept` may change."""

    name: str
    request_headers: dict
    status: int
    headers: dict
    body: bytes = b""
    start: int = 0

    def set_response(self, status, body=b"", headers=None):
        self.status, self.body, self.headers = status, body, {"Content-Length": len(body), **(headers or {})}


class _FileHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        self.server.open_sockets.add(self.connection)
        self.server.socket_count += 1
        with suppress(ConnectionError):
            super().handle()
        self.server.open_sockets.discard(self.connection)

    def do_GET(self):
        exchange = self.server.create_exchange(self.path[1:].partition("?")[0], dict(self.headers))
        self.server.intercept(exchange)
        self.server.exchanges.append(exchange)
        self.send_response(exchange.status)
        for name, value in exchange.headers.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(exchange.body)
        self.close_connection = len(exchange.body) != exchange.headers.get("Content-Length")

    def log_message(self, *arguments):
        pass


class FileServer(ThreadingHTTPServer):
    """Serves `files` with ranges and ETags, and records every exchange."""

    request_queue_size = 64

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _FileHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.files = {}
        self.exchanges = []
        self.open_sockets = set()
        self.socket_count = 0
        self.ignored_headers = ()
        self.create_etag = lambda data: f'"v-{hashlib.md5(data).hexdigest()}"'
        self.intercept = lambda exchange: None

    def create_exchange(self, name, request_headers):
        exchange = Exchange(name, request_headers, 404, {"Content-Length": 0})
        headers = {key: value for key, value in request_headers.items() if key not in self.ignored_headers}
        if (data := self.files.get(name)) is None:
            return exchange
        etag = self.create_etag(data)
        validators = {"ETag": etag} if etag else {}
        if headers.get("If-Match", etag) != etag:
            exchange.set_response(412)
        elif match := re.fullmatch(r"bytes=(\d+)-(\d*)", headers.get("Range", "")):
            exchange.start, last = int(match[1]), min(int(match[2] or len(data)), len(data) - 1)
            validators["Content-Range"] = f"bytes {exchange.start}-{last}/{len(data)}"
            exchange.set_response(206, data[exchange.start : last + 1], validators)
        else:
            exchange.set_response(200, data, validators)
        return exchange

    def list_exchanges(self, name):
        return [exchange for exchange in self.exchanges if exchange.name == name]

    def count_sends(self, name):
        """Return how many times each byte of a file was sent."""
        counts = np.zeros(len(self.files[name]), np.uint8)
        for exchange in self.list_exchanges(name):
            counts[exchange.start : exchange.start + len(exchange.body)] += 1
        return counts


@contextmanager
def start_file_server():
    with FileServer() as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


@dataclass
class TileNode:
    settings: NodeSettings
    service: TileService
    session: PeerSession

    async def get_stored_mask(self, scene, group_key, read_rule):
        query = CoverageQuery(read_rule, {0: pack_scene(scene)}, {group_key: [0]})
        reply = await self.session.call(
            self.settings.url, "/internal/tiles/coverage", query, dict[str, Coverage]
        )
        return int.from_bytes(reply[group_key].stored_masks, "little") if reply else 0

    async def list_pack_paths(self, scene, group_key=None):
        query = [InventoryQuery(scene.key, frozenset(), group_key)]
        (packs,) = await self.session.call(self.settings.url, INVENTORY_PATH, query, list[list[PackListing]])
        return [TilePaths(self.settings.data_dir).get_pack_path(pack.name) for pack in packs]

    async def read_cell(self, scene, group_key, granule, row, column):
        """Return the stored pixels of a 10 m band under a cell of `create_group`."""
        key = granule.id, granule.band_index
        packs = map(Pack, await self.list_pack_paths(scene, group_key))
        blocks = merge_blocks([pack.read_blocks(key) for pack in packs if key in pack.layers])
        return decode_window(blocks, row * CELL_SIZE, column * CELL_SIZE, CELL_SIZE, CELL_SIZE)


@asynccontextmanager
async def start_tile_node(name, directory, catalog, catalog_settings, disk_bytes=None):
    """Serve and register a tile store."""

    async def authenticate(token):
        return TokenRecord("cluster", "cluster")

    listener = socket.create_server(("127.0.0.1", 0))
    port = listener.getsockname()[1]
    settings = NodeSettings(
        name=name,
        bind_host="127.0.0.1",
        port=port,
        url=f"http://127.0.0.1:{port}",
        data_dir=str(directory / name),
        catalog=catalog_settings,
        cluster_token="cluster-token",
        replica_count=1,
        worker_count=2,
        memory_bytes=1 << 30,
    )
    session, disk = PeerSession(settings), DiskBudget(directory, disk_bytes)
    disk.cache = service = TileService(settings, catalog, session, disk)
    application = create_application(authenticate)
    service.add_routes(application)
    runner = web.AppRunner(application, shutdown_timeout=0.1)
    await runner.setup()
    await web.SockSite(runner, listener).start()
    await catalog.commit({}, {keys.NODES + name: encode(NodeRecord(settings.url, "boot", 0, "", 2))})
    try:
        yield TileNode(settings, service, session)
    finally:
        await session.close()
        await runner.cleanup()
        await service.close()
