"""Connections to archives and token services: direct, or through HTTPS_PROXY and HTTP_PROXY."""

import http.client
import re
import ssl
import urllib.request
from functools import cache
from typing import Any, NamedTuple
from urllib.parse import unquote, urlsplit

import urllib3

from nearcube.sources.errors import ArchiveUnavailableError
from nearcube.sources.hrefs import get_origin, is_http_url

_LOOPBACK_HOST = re.compile(r"localhost|127(\.\d+){3}|::1")

_get_tls_context = cache(ssl.create_default_context)


class _Proxy(NamedTuple):
    address: str  # "host:port".
    credentials: str  # "user:password" or "".

    @property
    def headers(self) -> dict[str, str]:
        return urllib3.make_headers(proxy_basic_auth=self.credentials)


def _find_proxy(url: str) -> _Proxy | None:
    scheme, host, port = get_origin(url)
    proxy_url = urllib.request.getproxies().get(scheme)
    if not proxy_url or _LOOPBACK_HOST.fullmatch(host or "") or urllib.request.proxy_bypass(f"{host}:{port}"):
        return None
    proxy_url = "http://" + proxy_url.removeprefix("http://")
    if proxy_url.count("://") > 1 or not is_http_url(proxy_url):
        raise ArchiveUnavailableError(f"{scheme.upper()}_PROXY must be http://[user:password@]host[:port]")
    parts = urlsplit(proxy_url)
    credentials, _, address = parts.netloc.rpartition("@")
    return _Proxy(address if parts.port else f"{address}:80", unquote(credentials))


class ArchivePool:
    """Thread-safe urllib3 pools that keep up to `connection_count` connections to each host."""

    def __init__(self, connection_count: int = 1) -> None:
        self._connection_count = connection_count
        self._managers: dict[_Proxy | None, urllib3.PoolManager] = {
            None: urllib3.PoolManager(maxsize=connection_count)
        }

    def get_manager(self, url: str) -> urllib3.PoolManager:
        """Return the manager through which to request `url`."""
        proxy = _find_proxy(url)
        if proxy and proxy not in self._managers:
            self._managers[proxy] = urllib3.ProxyManager(
                f"http://{proxy.address}", proxy_headers=proxy.headers, maxsize=self._connection_count
            )
        return self._managers[proxy]

    def clear(self) -> None:
        """Close the idle connections."""
        for manager in list(self._managers.values()):
            manager.clear()


class _ForwardedConnection(http.client.HTTPConnection):
    """Sends the plain HTTP requests for `origin` to a proxy, which needs absolute URLs."""

    def __init__(self, proxy: _Proxy, origin: str, timeout: float) -> None:
        super().__init__(proxy.address, timeout=timeout)
        self._proxy, self._origin = proxy, origin

    def putrequest(self, method: str, url: str, *arguments: Any, **options: Any) -> None:
        super().putrequest(method, self._origin + url, *arguments, **options)
        for name, value in self._proxy.headers.items():
            self.putheader(name, value)


def create_connection(url: str, timeout: float) -> http.client.HTTPConnection:
    """Return an unopened connection for requests to the origin of `url`."""
    proxy, parts = _find_proxy(url), urlsplit(url)
    address = parts.netloc.rpartition("@")[2]
    if parts.scheme == "https":
        connection = http.client.HTTPSConnection(
            proxy.address if proxy else address, timeout=timeout, context=_get_tls_context()
        )
        if proxy:
            connection.set_tunnel(address, headers=proxy.headers)
        return connection
    if proxy:
        return _ForwardedConnection(proxy, f"http://{address}", timeout)
    return http.client.HTTPConnection(address, timeout=timeout)
