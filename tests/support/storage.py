"""Object services of several nodes in one process, with real sockets and a SQLite catalog."""

import asyncio
import secrets
import socket
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from nearcube.catalog import keys
from nearcube.catalog.connect import open_catalog
from nearcube.catalog.tokens import TokenTable
from nearcube.service.peers import PeerSession
from nearcube.service.server import create_application, start_server
from nearcube.spec.settings import CatalogSettings, NodeSettings
from nearcube.storage import metrics
from nearcube.storage.context import StorageContext
from nearcube.storage.disk import DiskBudget
from nearcube.storage.marker import ObjectHeader
from nearcube.storage.object_file import ObjectWriter
from nearcube.storage.records import read_records
from nearcube.storage.service import ObjectService
from nearcube.storage.store import Copy, create_attempt


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


async def await_condition(condition, timeout=30):
    async with asyncio.timeout(timeout):
        while not await condition():
            await asyncio.sleep(0.01)


class StorageNode:
    def __init__(self, directory, name, replica_count, disk_bytes=None, tls=None):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        self.name = name
        self.settings = NodeSettings(
            name=name,
            bind_host="127.0.0.1",
            port=port,
            url=f"{'https' if tls else 'http'}://127.0.0.1:{port}",
            data_dir=str(directory / name),
            catalog=CatalogSettings(sqlite_path=str(directory / "catalog.sqlite")),
            cluster_token="cluster-token",
            replica_count=replica_count,
            worker_count=1,
            memory_bytes=1 << 30,
            disk_bytes=disk_bytes,
            tls=tls,
        )
        self._resources = AsyncExitStack()

    async def start(self):
        settings = self.settings
        Path(settings.data_dir).mkdir(exist_ok=True)
        self.catalog = await open_catalog(settings.catalog)
        self._resources.push_async_callback(self.catalog.close)
        peers = PeerSession(settings)
        self._resources.push_async_callback(peers.close)
        disk = DiskBudget(settings.data_dir, settings.disk_bytes)
        self.context = StorageContext(settings, self.catalog, peers, disk)
        self.store = self.context.store
        self.service = ObjectService(self.context)
        # The gauge is global, and would fail a later test's /metrics once this directory is deleted.
        self._resources.callback(metrics.DISK_BYTES.labels("free").set_function, int)
        await self.service.reconcile_disk()
        application = create_application(TokenTable(self.catalog, settings.cluster_token).authenticate)
        self.service.add_routes(application)
        self._resources.push_async_callback((await start_server(application, settings)).cleanup)
        for coroutine in self.service.run(), self.context.registration.send_heartbeats(disk):
            self._resources.callback(asyncio.create_task(coroutine).cancel)
        await await_condition(self._has_heartbeat)

    async def stop(self):
        await self._resources.aclose()

    def install_object(self, data, object_id=None):
        """Write and install an uncommitted cube; return its id and record."""
        header = ObjectHeader(object_id or secrets.token_hex(32), create_attempt(), "cube")
        with self.store.create_staging_paths(1) as [path], ObjectWriter(path) as writer:
            writer.append("data", data)
            record = writer.finish(header)
            self.store.install_copy(Copy(header.id, header.attempt), path)
        return header.id, record

    async def commit_object(self, object_id, record, fence=None, **options):
        return await self.service.committer.commit_object(object_id, record, fence or {}, **options)

    async def save_object(self, data):
        object_id, record = self.install_object(data)
        return await self.context.locate_object(object_id, await self.commit_object(object_id, record))

    async def read_record(self, object_id):
        return (await read_records(self.catalog, [object_id])).get(object_id)

    async def call_endpoint(self, name, body, reply_type):
        return await self.context.peers.call(self.settings.url, f"/internal/objects/{name}", body, reply_type)

    def get_path(self, location):
        return Path(self.store.get_path(Copy(location.id, location.attempt)))

    async def _has_heartbeat(self):
        entry = await self.catalog.get_entry(keys.HEARTBEATS + self.name)
        return entry and entry.revision > self.context.registration.boot_revision


@asynccontextmanager
async def start_storage_nodes(directory, node_count, quotas=None, tls=None):
    nodes = [
        StorageNode(directory, f"node{index}", min(node_count, 2), (quotas or {}).get(index), tls)
        for index in range(node_count)
    ]
    async with AsyncExitStack() as resources:
        for node in nodes:
            resources.push_async_callback(node.stop)
            await node.start()
        for node in nodes:
            await node.context.peer_table.get_nodes(max_age=0)
        yield nodes
