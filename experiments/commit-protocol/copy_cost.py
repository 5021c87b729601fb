"""CPU of each step of saving and reading objects on two nodes: `copy_cost.py DIRECTORY [tls]`.

Run it from the repository's root with PYTHONPATH=. so that it finds tests/support.
"""

import asyncio
import multiprocessing
import os
import secrets
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import psutil

from nearcube.cluster.certificates import CertificateAuthority
from nearcube.spec.settings import TlsSettings
from nearcube.storage.marker import ObjectHeader
from nearcube.storage.object_file import ObjectWriter
from nearcube.storage.protocol import create_location
from nearcube.storage.store import Copy
from tests.support.storage import StorageNode

CHUNK = os.urandom(400_001)
CHUNK_COUNT = 100
OBJECT_COUNT = 25  # 1 GB in all.


async def serve_peer(peer):
    await peer.start()
    await asyncio.Event().wait()


async def measure_steps(node, peer, peer_process):
    totals = {}

    def read_clocks():
        return time.process_time(), sum(peer_process.cpu_times()[:2]), time.perf_counter()

    @contextmanager
    def measure_step(name):
        start = read_clocks()
        yield
        values = zip(totals.get(name, [0] * 3), start, read_clocks(), strict=True)
        totals[name] = [total + after - before for total, before, after in values]

    await node.start()
    await node.save_object(b"waits for the peer")
    locations = []
    for _ in range(OBJECT_COUNT):
        copy = Copy(secrets.token_hex(32), "a")
        with (
            measure_step("write"),
            node.store.create_staging_paths(1) as [path],
            ObjectWriter(path) as writer,
        ):
            for _ in range(CHUNK_COUNT):
                writer.append("data", CHUNK)
            record = writer.finish(ObjectHeader(*copy, "cube"))
            node.store.install_copy(copy, path)
        with measure_step("copy"):
            await node.commit_object(copy.id, record)
        with measure_step("write"):
            node.store.release_page_cache(copy, record.size)
        locations.append(create_location(copy.id, record, (peer.settings.url,)))
    for name in "read", "reread":
        with measure_step(name):
            for streamed in node.context.remote.stream_objects(locations):
                assert sum(len(part.data) for part in streamed.parts) == CHUNK_COUNT * len(CHUNK)
    print(
        "node CPU/peer CPU/wall, s per GB:",
        *(f"{n} {a:.2f}/{b:.2f}/{c:.2f}" for n, (a, b, c) in totals.items()),
    )
    await node.stop()


with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
    directory, tls = Path(name), None
    if "tls" in sys.argv:
        CertificateAuthority(directory / "ca.pem").issue_certificate(directory / "node.pem", "node", [])
        tls = TlsSettings(f"{name}/ca.pem", f"{name}/node.pem", f"{name}/node.pem")
    node, peer = (StorageNode(directory, name, 2, tls=tls) for name in ("node", "peer"))
    process = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(serve_peer(peer)))
    process.start()
    try:
        asyncio.run(measure_steps(node, peer, psutil.Process(process.pid)))
    finally:
        process.kill()
        process.join()
