"""Objects over TLS, where threads encrypt and send them."""

import asyncio
import random
import time

import pytest

from nearcube.cluster.certificates import CertificateAuthority
from nearcube.errors import UnavailableError
from nearcube.service.http import HttpClient
from nearcube.service.tls import SharedTlsSession
from nearcube.spec.settings import TlsSettings
from nearcube.storage import sending
from tests.support.storage import flip_bit, start_storage_nodes

DATA = random.Random(1).randbytes(11_500_000)


@pytest.fixture
async def node(tmp_path):
    CertificateAuthority(tmp_path / "ca.pem").issue_certificate(tmp_path / "node.pem", "node", [])
    tls = TlsSettings(*(str(tmp_path / name) for name in ("ca.pem", "node.pem", "node.pem")))
    async with start_storage_nodes(tmp_path, 2, tls=tls) as nodes:
        yield nodes[0]


def read_stream(node, location, delay=0):
    data = bytearray()
    for streamed in node.context.remote.stream_objects([location]):
        for part in streamed.parts:
            data += part.data
            time.sleep(delay)
    return data


async def test_a_slow_reader_gets_every_byte_from_the_threads(node, monkeypatch):
    location, sizes, encrypt_data = await node.save_object(DATA * 3), [], SharedTlsSession.encrypt_data

    def record_size(session, data):
        sizes.append(len(data))
        return encrypt_data(session, data)

    monkeypatch.setattr(SharedTlsSession, "encrypt_data", record_size)
    assert await asyncio.to_thread(read_stream, node, location, 0.02) == DATA * 3
    assert 3 * len(DATA) <= sum(sizes) < location.size


@pytest.mark.parametrize("uses_threads", [True, False])
async def test_a_connection_is_reusable_after_a_large_body(node, monkeypatch, uses_threads):
    if not uses_threads:
        monkeypatch.setattr(sending, "_get_socket_encoder", lambda transport: None)
    location = await node.save_object(DATA)
    http = HttpClient("cluster-token", node.settings.tls.ca_file)
    url = f"{node.settings.url}/v1/objects/{location.id}/{location.attempt}/files/data"
    for size in len(DATA), 10, 1 << 20, 3_000_000:
        response = await asyncio.to_thread(http.request, "GET", url, headers={"Range": f"bytes=0-{size - 1}"})
        assert response.data == DATA[:size]


async def test_a_damaged_copy_fails_over(node):
    location = await node.save_object(DATA)
    flip_bit(node.get_path(location), len(DATA) - 1)
    assert await asyncio.to_thread(read_stream, node, location) == DATA


async def test_another_authority_or_host_name_is_refused(node, tmp_path):
    CertificateAuthority(tmp_path / "other.pem")
    for ca_file, host in (tmp_path / "other.pem", "127.0.0.1"), (node.settings.tls.ca_file, "127.1"):
        with pytest.raises(UnavailableError, match="certificate verify failed"):
            http = HttpClient("cluster-token", str(ca_file))
            await asyncio.to_thread(http.request, "GET", f"https://{host}:{node.settings.port}/health")
