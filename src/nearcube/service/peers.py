"""Asynchronous calls from one daemon to another."""

import io
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TypeVar

import aiohttp

from nearcube.errors import UnavailableError
from nearcube.service.http_errors import create_response_error
from nearcube.service.tls import create_client_context
from nearcube.spec.encoding import decode, encode
from nearcube.spec.settings import ServiceSettings

T = TypeVar("T")

MESSAGE_CONTENT_TYPE = "application/vnd.msgpack"
_KEEPALIVE_TIMEOUT = 120.0  # In a large cluster, calls to one peer are rare, and each would need a handshake.


@contextmanager
def translate_peer_errors(url: str) -> Iterator[None]:
    """Raise `UnavailableError` for aiohttp client errors and timeouts."""
    try:
        yield
    except (aiohttp.ClientError, ConnectionError, TimeoutError) as error:
        # Not repr(error): that of a ClientResponseError includes the Authorization header.
        raise UnavailableError(f"Request to {url} failed: {type(error).__name__} {error}") from error


async def check_response(response: aiohttp.ClientResponse) -> None:
    """Raise the `NearcubeError` of the status of `response`, unless it is 2xx."""
    if response.status >= 300:
        raise create_response_error(response.status, await response.read())


class PeerSession:
    """A connection pool that carries the cluster token. Create it inside the event loop."""

    def __init__(self, settings: ServiceSettings) -> None:
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                limit=0,
                keepalive_timeout=_KEEPALIVE_TIMEOUT,
                ssl=create_client_context(settings.tls) if settings.tls else True,
            ),
            headers={"Authorization": f"Bearer {settings.cluster_token}"},
            timeout=aiohttp.ClientTimeout(total=None, sock_connect=5, sock_read=60),
            cookie_jar=aiohttp.DummyCookieJar(),
            read_bufsize=1 << 20,
        )

    async def call(self, url: str, path: str, body: object, reply_type: type[T], timeout: float = 30) -> T:
        """POST `body` as MessagePack and return the reply, all within `timeout` seconds."""
        with translate_peer_errors(url + path):
            async with self.session.post(
                url + path,
                data=aiohttp.BytesIOPayload(io.BytesIO(encode(body)), content_type=MESSAGE_CONTENT_TYPE),
                timeout=aiohttp.ClientTimeout(total=timeout, sock_connect=5),
            ) as response:
                await check_response(response)
                return decode(await response.read(), reply_type)

    async def close(self) -> None:
        """Close the pooled connections."""
        await self.session.close()
