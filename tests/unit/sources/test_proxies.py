"""Searches and transfers reach an archive whose name only the proxy, a local server, knows."""

import base64
import os

import pytest

from nearcube.sources.access import ArchiveAccess
from nearcube.sources.connections import create_connection
from nearcube.sources.errors import ArchiveUnavailableError
from nearcube.sources.transfer_file import ByteRange, RemoteFile, TransferFault
from nearcube.sources.transfer_http import ArchiveConnection
from nearcube.sources.transfer_spool import Spool
from nearcube.spec.source import OAuth
from tests.support.stac_server import create_item, list_item_ids

PROXY_AUTHORIZATION = "Basic " + base64.b64encode(b"ada:p@ss").decode()


@pytest.fixture(autouse=True)
def set_proxy(server, monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    for name in ("HTTP_PROXY", "HTTPS_PROXY"):
        monkeypatch.setenv(name, server.url.replace("//", "//ada:p%40ss@"))


def fetch_file(source):
    file, connection = RemoteFile(f"{source.url}/a.tif", Spool(""), (b"II",)), ArchiveConnection()
    connection.read_range(ArchiveAccess(source), file, ByteRange(0, None, 0), 30)
    connection.close()
    return file.spool.data


def test_search_token_and_transfer_are_forwarded(server, monkeypatch):
    monkeypatch.setenv("TEST_SECRET", "secret")
    server.items, server.files = [create_item("a")], {"/token": {"access_token": "t"}, "/a.tif": b"II*"}
    auth = OAuth("http://archive.invalid/token", "client", "env:TEST_SECRET")
    source = server.create_source(url="http://archive.invalid", auth=auth)
    assert (list_item_ids(source), fetch_file(source)) == (["a"], b"II*")
    headers = {
        (request.headers["Host"], request.headers["Proxy-Authorization"]) for request in server.requests
    }
    assert headers == {("archive.invalid", PROXY_AUTHORIZATION)}


def test_https_requests_a_tunnel(server):
    source = server.create_source(url="https://archive.invalid", outage_timeout=0.0)
    with pytest.raises(ArchiveUnavailableError, match="ProxyError"):
        list_item_ids(source)
    with pytest.raises(TransferFault):
        fetch_file(source)
    requests = [(request.method, request.headers["Proxy-Authorization"]) for request in server.requests]
    assert requests == [("CONNECT", PROXY_AUTHORIZATION)] * 2


def test_loopback_and_listed_hosts_are_direct(server, other_server, monkeypatch):
    monkeypatch.setenv("NO_PROXY", ".invalid")
    assert create_connection("https://archive.invalid", 1).host == "archive.invalid"
    assert list_item_ids(other_server.create_source()) == server.requests == []


def test_unsupported_proxy_is_refused_without_its_password(monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", "socks5://ada:hunter2@127.0.0.1:1080")
    with pytest.raises(ArchiveUnavailableError, match="HTTPS_PROXY must be") as error:
        create_connection("https://archive.invalid", 1)
    assert "hunter2" not in str(error.value)
