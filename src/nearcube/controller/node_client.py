"""The leader's calls to nodes."""

import asyncio
import io
import logging
import random
from collections.abc import Coroutine, Mapping
from typing import Any, TypeVar

from nearcube.controller.membership import Membership
from nearcube.controller.view import CatalogView
from nearcube.errors import NearcubeError, NotFoundError, UnavailableError
from nearcube.service.peers import PeerSession, check_response, translate_peer_errors
from nearcube.spec.encoding import decode, digest_bytes
from nearcube.spec.results import ObjectLocation
from nearcube.storage.marker import BLOB_FILE
from nearcube.storage.protocol import BLOB_PATH, FILES_PATH

logger = logging.getLogger(__name__)
T = TypeVar("T")

_LIVENESS_CHECK_INTERVAL = 0.25
_BASE_TIMEOUT = 10.0
_MINIMUM_BYTES_PER_SECOND = 2e6


class NodeClient:
    """Bulk calls and metadata objects. A call ends as soon as its node is declared down."""

    def __init__(self, peers: PeerSession, view: CatalogView, membership: Membership) -> None:
        self._peers = peers
        self._view = view
        self._membership = membership

    async def call_node(self, name: str, path: str, body: object, reply_type: type[T], timeout: float) -> T:
        """Call node `name`."""
        call = self._peers.call(self._get_url(name), path, body, reply_type, timeout)
        return await self._run_while_up(name, call, timeout)

    async def call_nodes(
        self, path: str, bodies: Mapping[str, object], reply_type: type[T], timeout: float
    ) -> dict[str, T]:
        """Send each node its entry of `bodies`, concurrently. Nodes that fail are left out of the result."""
        replies: dict[str, T] = {}

        async def collect_reply(name: str) -> None:
            try:
                replies[name] = await self.call_node(name, path, bodies[name], reply_type, timeout)
            except NearcubeError as error:
                logger.warning("Call to %s on node %s failed: %s", path, name, error)

        await asyncio.gather(*map(collect_reply, bodies))
        return replies

    def locate_object(self, object_id: str) -> ObjectLocation:
        """Return the location of `object_id`, or raise `NotFoundError`."""
        item = self._view.objects.get_object(object_id)
        if item is None:
            raise NotFoundError(f"Every copy of object {object_id} is lost")
        return self._membership.locate_object(item)

    async def put_metadata(self, object_id: str, data: bytes) -> None:
        """Save `data`, whose digest is `object_id`, as a replicated object."""
        names = list(self._membership.schedulable_nodes)
        random.shuffle(names)
        if item := self._view.objects.get_object(object_id):
            names.sort(key=lambda name: name not in item.record.nodes)
        last_error: NearcubeError = UnavailableError("No node is up")
        for name in names[:5]:
            try:
                await self._transfer(
                    name, "PUT", BLOB_PATH.format(id=object_id) + "?kind=metadata", data, len(data)
                )
                return await self._view.catch_up()
            except NearcubeError as error:
                last_error = error
        raise last_error

    async def read_metadata(self, object_id: str) -> bytes:
        """Return the content of a metadata object, or raise `NotFoundError` if it has no record."""
        location = self.locate_object(object_id)
        path = FILES_PATH.format(id=object_id, attempt=location.attempt) + BLOB_FILE
        for name in [name for name, node in self._membership.up_nodes.items() if node.url in location.urls]:
            try:
                data = await self._transfer(name, "GET", path, None, location.size)
                if await asyncio.to_thread(digest_bytes, data) == object_id:
                    return data
            except NearcubeError as error:
                logger.warning("Reading object %s from node %s failed: %s", object_id, name, error)
        raise UnavailableError(f"No node that holds object {object_id} answers")

    async def read_record(self, object_id: str, record_type: type[T]) -> T:
        """Return a metadata object, decoded from MessagePack."""
        return decode(await self.read_metadata(object_id), record_type)

    def _get_url(self, name: str) -> str:
        if name not in self._membership.up_nodes:
            raise UnavailableError(f"Node {name} is down")
        return self._membership.up_nodes[name].url

    async def _transfer(self, name: str, method: str, path: str, data: bytes | None, size: int) -> bytes:
        url = self._get_url(name) + path

        async def send_request() -> bytes:
            body = None if data is None else io.BytesIO(data)
            async with self._peers.session.request(method, url, data=body) as response:
                await check_response(response)
                return await response.read()

        return await self._run_while_up(
            name, send_request(), _BASE_TIMEOUT + size / _MINIMUM_BYTES_PER_SECOND
        )

    async def _run_while_up(self, name: str, call: Coroutine[Any, Any, T], timeout: float) -> T:
        task = asyncio.create_task(asyncio.wait_for(call, timeout))
        try:
            while not task.done():
                self._get_url(name)
                await asyncio.wait([task], timeout=_LIVENESS_CHECK_INTERVAL)
            with translate_peer_errors(f"node {name}"):
                return task.result()
        finally:
            task.cancel()
