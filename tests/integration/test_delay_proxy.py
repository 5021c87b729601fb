"""The delay proxy, in front of an echo server."""

import random
import shutil
import socket
import socketserver
import threading
import time
from urllib.parse import urlsplit

import pytest

from nearcube.simulator.delay_proxy import start_delay_proxy

ROUND_TRIP_TIME = 0.1


class EchoHandler(socketserver.StreamRequestHandler):
    rbufsize = 0

    def handle(self):
        shutil.copyfileobj(self.rfile, self.wfile)


@pytest.fixture
def proxy():
    with socketserver.TCPServer(("127.0.0.1", 0), EchoHandler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        with start_delay_proxy(f"tcp://127.0.0.1:{server.server_address[1]}", ROUND_TRIP_TIME) as proxy:
            yield proxy


@pytest.fixture
def connection(proxy):
    with socket.create_connection(("127.0.0.1", urlsplit(proxy.url).port), timeout=60) as connection:
        yield connection


def test_handshake_and_each_exchange_take_a_round_trip(proxy, request):
    start_time = time.monotonic()
    connection = request.getfixturevalue("connection")
    for message in (b"a", b"b", b"c"):
        connection.sendall(message)
        assert connection.recv(1) == message
    assert time.monotonic() - start_time >= 3.99 * ROUND_TRIP_TIME
    assert proxy.round_trip_count == 4


def test_large_stream_arrives_intact_after_a_half_close(connection):
    data = random.Random(0).randbytes(16 << 20)
    connection.sendall(data)
    connection.shutdown(socket.SHUT_WR)
    with connection.makefile("rb") as stream:
        assert stream.read() == data
