"""The fetcher's batched calls to the catalog and to tile stores, its own node's included."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager
from functools import cache, partial

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog, Entry
from nearcube.catalog.retry import retry_unavailable
from nearcube.errors import NearcubeError, UnavailableError
from nearcube.service.peers import PeerSession, check_response, translate_peer_errors
from nearcube.spec.encoding import decode, encode
from nearcube.spec.records import NodeRecord
from nearcube.spec.settings import NodeSettings
from nearcube.tiles import messages
from nearcube.tiles.batching import Batcher
from nearcube.tiles.messages import Delivery, DeliveryStatus, InventoryQuery, PackListing
from nearcube.tiles.store import TilePaths

_MAX_BATCH_KEYS = 512
_MAX_BATCH_QUERIES = 32
_MAX_BATCH_BYTES = 8 << 20
_SEND_BYTES = 2 << 20
_INVENTORY_TIMEOUT = 10.0
_DELIVERY_TIMEOUT = 20.0
_MIN_DELIVERY_BYTES_PER_SECOND = 1e6


class TilePeers:
    """A call to a node that does not answer raises `UnavailableError`. Catalog reads wait out an outage."""

    def __init__(
        self,
        settings: NodeSettings,
        catalog: Catalog,
        session: PeerSession,
        get_path: Callable[[str], str] | None = None,
    ) -> None:
        """`get_path` locates a pack to deliver, by default in the staging directory."""
        self._settings = settings
        self._get_path = get_path or TilePaths(settings.data_dir).get_staged_path
        self._catalog = catalog
        self._session = session
        self._urls: dict[str, str] = {}
        self._reads = Batcher(self._read_entries, _MAX_BATCH_KEYS)
        self._get_inventory_batcher = cache(
            lambda node: Batcher(partial(self._list_packs, node), _MAX_BATCH_QUERIES)
        )
        self._get_delivery_batcher = cache(
            lambda node: Batcher(partial(self._deliver_packs, node), _MAX_BATCH_BYTES)
        )

    async def read_entry(self, key: str) -> Entry | None:
        """Return the catalog entry of `key`."""
        return await self._reads.submit(key)

    async def get_url(self, node: str) -> str:
        """Return the base URL of a node."""
        if node == self._settings.name:
            return self._settings.url
        if node not in self._urls:
            entry = await self.read_entry(keys.NODES + node)
            if entry is None:
                raise UnavailableError(f"node {node} is not registered")
            self._urls[node] = decode(entry.value, NodeRecord).url
        return self._urls[node]

    async def list_packs(self, node: str, query: InventoryQuery) -> list[PackListing]:
        """Return the packs of `node` that `query` asks for."""
        return await self._get_inventory_batcher(node).submit(query)

    async def deliver_packs(self, node: str, delivery: Delivery) -> DeliveryStatus:
        """Store the staged packs of `delivery` on `node`."""
        return await self._get_delivery_batcher(node).submit(delivery, sum(delivery.packs.values()))

    async def _read_entries(self, entry_keys: list[str]) -> list[Entry | None]:
        entries = await retry_unavailable(self._catalog.get_entries, list(set(entry_keys)))
        return [entries.get(key) for key in entry_keys]

    @contextmanager
    def _translate_errors(self, node: str) -> Iterator[None]:
        try:
            with translate_peer_errors(node):
                yield
        except (NearcubeError, OSError) as error:
            self._urls.pop(node, None)  # It may have restarted at another address.
            raise UnavailableError(f"the tile store of {node} is unavailable: {error}") from error

    async def _list_packs(self, node: str, queries: list[InventoryQuery]) -> list[list[PackListing]]:
        with self._translate_errors(node):
            return await self._session.call(
                await self.get_url(node),
                messages.INVENTORY_PATH,
                queries,
                list[list[PackListing]],
                _INVENTORY_TIMEOUT,
            )

    async def _deliver_packs(self, node: str, deliveries: list[Delivery]) -> list[DeliveryStatus]:
        batch = messages.DeliveryBatch(deliveries, is_staged=node == self._settings.name)
        message = encode(batch)
        message = messages.DELIVERY_SIZE.pack(len(message)) + message
        sizes = {
            name: size
            for delivery in deliveries
            for name, size in delivery.packs.items()
            if not batch.is_staged
        }
        body_size = len(message) + sum(sizes.values())

        async def generate_body() -> AsyncIterator[bytes]:
            yield message
            chunks = self._read_chunks(list(sizes))
            while chunk := await asyncio.to_thread(next, chunks, b""):
                yield chunk

        with self._translate_errors(node):
            url = await self.get_url(node) + messages.DELIVERY_PATH
            async with (
                asyncio.timeout(_DELIVERY_TIMEOUT + body_size / _MIN_DELIVERY_BYTES_PER_SECOND),
                self._session.session.post(
                    url,
                    data=generate_body() if sizes else message,
                    headers={"Content-Length": str(body_size)},
                ) as response,
            ):
                await check_response(response)
                return decode(await response.read(), list[DeliveryStatus])

    def _read_chunks(self, names: list[str]) -> Iterator[bytes]:
        """Yield the content of the staged packs `names`, in chunks that do not depend on file boundaries."""
        pieces, byte_count = [], 0
        for name in names:
            with open(self._get_path(name), "rb", buffering=0) as file:
                while piece := file.read(_SEND_BYTES - byte_count):
                    pieces.append(piece)
                    byte_count += len(piece)
                    if byte_count == _SEND_BYTES:
                        yield b"".join(pieces)
                        pieces, byte_count = [], 0
        yield b"".join(pieces)
