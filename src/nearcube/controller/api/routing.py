"""Serves each request from the leader: directly, or from a standby by forwarding it."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

import aiohttp
from aiohttp import web

from nearcube.controller.leader import Leader
from nearcube.controller.view import CatalogView
from nearcube.errors import UnavailableError
from nearcube.service.http import CONTROLLERS_HEADER
from nearcube.service.peers import PeerSession, translate_peer_errors

LeaderHandler = Callable[[web.Request, Leader], Coroutine[Any, Any, web.StreamResponse]]
Route = tuple[str, str, LeaderHandler]

_FORWARDED_HEADER = "Nearcube-Forwarded"
_REQUEST_HEADERS = ("Authorization", "Content-Type", "Content-Length", "Idempotency-Key", "Accept-Encoding")
_RESPONSE_HEADERS = ("Content-Type", "Content-Encoding")
_TERM_CHECK_INTERVAL = 0.5


class LeaderRouter:
    """Routes requests by the controller's current role."""

    def __init__(self, name: str, peers: PeerSession) -> None:
        self._name = name
        self._peers = peers
        self.view: CatalogView | None = None
        self.leader: Leader | None = None

    async def add_controllers_header(self, request: web.Request, response: web.StreamResponse) -> None:
        """Tell an authenticated client the URLs to which it can fail over."""
        if self.view and response.status < 300 and request.path.startswith("/v1/"):
            urls = sorted(record.url for record in self.view.controllers.values())
            response.headers[CONTROLLERS_HEADER] = " ".join(urls)

    def wrap_handler(self, handler: LeaderHandler) -> Callable[[web.Request], Awaitable[web.StreamResponse]]:
        """Return an aiohttp handler that ends with status 503 if the leader changes while it runs."""

        async def handle_request(request: web.Request) -> web.StreamResponse:
            view = self.view
            if view is None:
                raise UnavailableError("The controller is loading the catalog")
            term = view.leader.revisions.get("")
            task = asyncio.create_task(self._route_request(request, view, handler))
            try:
                while not task.done():
                    if self.view is not view or view.leader.revisions.get("") != term:
                        raise UnavailableError("The leader changed during the request")
                    await asyncio.wait([task], timeout=_TERM_CHECK_INTERVAL)
                return task.result()
            finally:
                task.cancel()

        return handle_request

    async def _route_request(
        self, request: web.Request, view: CatalogView, handler: LeaderHandler
    ) -> web.StreamResponse:
        if leader := self.leader:
            # A stale payload is harmless, because the node's commits are fenced on the assignment.
            if not request.path.startswith("/internal/"):
                await view.catch_up()
                leader.state.leadership.check_term()
            return await handler(request, leader)
        record = view.leader.get("")
        if record is None or record.name == self._name or _FORWARDED_HEADER in request.headers:
            raise UnavailableError("No controller is the leader yet")
        headers = {"Accept-Encoding": "identity", _FORWARDED_HEADER: "1"}
        headers |= {name: request.headers[name] for name in _REQUEST_HEADERS if name in request.headers}
        with translate_peer_errors(record.url):
            async with self._peers.session.request(
                request.method,
                record.url + request.raw_path,
                headers=headers,
                data=request.content if request.body_exists else None,
                timeout=aiohttp.ClientTimeout(sock_connect=2),
                auto_decompress=False,
            ) as reply:
                response = web.StreamResponse(
                    status=reply.status,
                    headers={
                        name: reply.headers[name] for name in _RESPONSE_HEADERS if name in reply.headers
                    },
                )
                await response.prepare(request)
                async for data in reply.content.iter_any():
                    await response.write(data)
                return response
