"""CPU of both nodes for each small object, at 100 objects a second: `small_objects.py DIRECTORY`."""

import asyncio
import os
import secrets
import sys
import tempfile
import time
from pathlib import Path

from nearcube.storage.marker import ObjectHeader
from nearcube.storage.object_file import ObjectWriter
from nearcube.storage.store import Copy
from tests.support.storage import start_storage_nodes

OBJECT_COUNT = 200


async def measure_commits(directory):
    async with start_storage_nodes(directory, 2) as (node, _):
        objects, commits = [], []
        for _ in range(OBJECT_COUNT):
            copy = Copy(secrets.token_hex(32), "a")
            with ObjectWriter(directory / "staged") as writer:
                for index in range(100):
                    writer.append(str(index % 12), os.urandom(400))
                objects.append((copy.id, writer.finish(ObjectHeader(*copy, "cube"))))
            node.store.install_copy(copy, str(directory / "staged"))
            await asyncio.sleep(0)
        start_time = time.process_time()
        for item in objects:
            commits.append(asyncio.create_task(node.commit_object(*item)))
            await asyncio.sleep(0.01)
        assert all(len(record.nodes) == 2 for record in await asyncio.gather(*commits))
        print(f"{(time.process_time() - start_time) / OBJECT_COUNT * 1000:.2f} CPU-ms per object")


with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
    asyncio.run(measure_commits(Path(name)))
