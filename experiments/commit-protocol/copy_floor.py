"""CPU of a second copy with bare blocking sockets and reused buffers: `copy_floor.py DIRECTORY [tls]`."""

import mmap
import os
import socket
import ssl
import sys
import tempfile
import time
from pathlib import Path

import xxhash

from nearcube.cluster.certificates import CertificateAuthority

BLOCK = os.urandom(1 << 20)
FILE_BLOCK_COUNT, BLOCK_COUNT = 100, 954  # 1 GB in all.
buffer = memoryview(mmap.mmap(-1, len(BLOCK), mmap.MAP_PRIVATE))
checksum = xxhash.xxh3_64_intdigest(BLOCK)


def receive_blocks(connection, directory):
    if "tls" in sys.argv:
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        connection = context.wrap_socket(connection, server_hostname="127.0.0.1")
    descriptor = os.open(directory / "copy", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    for _ in range(BLOCK_COUNT):
        offset = 0
        while offset < len(buffer):
            offset += connection.recv_into(buffer[offset:])
        assert xxhash.xxh3_64_intdigest(buffer) == checksum
        os.write(descriptor, buffer)
    os.fsync(descriptor)


def send_blocks(connection, directory):
    if "tls" in sys.argv:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(directory / "node.pem")
        connection = context.wrap_socket(connection, server_side=True)
    descriptor = os.open(directory / "source", os.O_RDONLY)
    for index in range(BLOCK_COUNT):
        os.preadv(descriptor, [buffer], index % FILE_BLOCK_COUNT * len(BLOCK))
        connection.sendall(buffer)


with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name, socket.create_server(("127.0.0.1", 0)) as listener:
    directory = Path(name)
    CertificateAuthority(directory / "ca.pem").issue_certificate(directory / "node.pem", "node", [])
    (directory / "source").write_bytes(BLOCK * FILE_BLOCK_COUNT)
    if os.fork() == 0:
        receive_blocks(socket.create_connection(listener.getsockname()), directory)
        os._exit(0)
    start_time = time.process_time()
    send_blocks(listener.accept()[0], directory)
    print(f"sender {time.process_time() - start_time:.2f}, receiver {sum(os.wait3(0)[2][:2]):.2f} CPU-s/GB")
