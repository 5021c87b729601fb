"""Start-up time of one of 32 nodes with an empty disk: `reconcile.py DIRECTORY RECORD_COUNT`."""

import asyncio
import sys
import tempfile
import time
from pathlib import Path

from nearcube.catalog import keys
from nearcube.catalog.connect import open_catalog
from nearcube.catalog.limits import split_writes
from nearcube.spec.encoding import encode
from nearcube.spec.records import ObjectRecord
from nearcube.storage import node_records
from tests.support.storage import StorageNode

node_records.MAX_SCANNED_RECORDS = sys.maxsize  # Measures the scan, without a leader.


async def measure_start(directory, record_count):
    node = StorageNode(directory, "node0", 2)
    catalog = await open_catalog(node.settings.catalog)
    values = [
        encode(
            ObjectRecord("cube", "a", "0" * 64, 1, (f"node{index}", f"node{index + 16}"), "0" * 16, "0" * 64)
        )
        for index in range(16)
    ]
    for writes in split_writes(
        (f"{keys.OBJECTS}{index:064x}", values[index % 16]) for index in range(record_count)
    ):
        await catalog.commit({}, writes)
    await catalog.close()
    for name in "scan and leave every record", "scan only":
        start_time = time.perf_counter()
        await node.start()
        print(f"{name}: {time.perf_counter() - start_time:.1f} s")
        assert (await node.read_record("0" * 64)).nodes == ("node16",)
        await node.stop()


with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
    asyncio.run(measure_start(Path(name), int(sys.argv[2])))
