"""The leader's CPU time to list one node's records: `node_records.py NODE_COUNT RECORD_COUNT`."""

import random
import sqlite3
import sys
import time
from collections import Counter

from nearcube.catalog import keys
from nearcube.catalog.interface import Entry
from nearcube.controller.object_index import ObjectIndex
from nearcube.spec.encoding import encode
from nearcube.spec.records import ObjectRecord

names = [f"host{number}" for number in range(int(sys.argv[1]))]
index, expected_counts = ObjectIndex(sqlite3.connect(":memory:")), Counter()
for _ in range(int(sys.argv[2])):
    record = ObjectRecord("cube", "a" * 12, "0" * 64, 1, tuple(random.sample(names, 2)), "0" * 16, "0" * 64)
    expected_counts.update(record.nodes)
    index.apply_entry(Entry(keys.OBJECTS + random.randbytes(32).hex(), encode(record), 1))
index.create_indexes()
for name in names[:3]:
    cursor, record_count, byte_count, page_seconds = 0, 0, 0, []
    while True:
        start_time = time.process_time()
        records, cursor = index.find_by_node(name, cursor)
        byte_count += len(encode(records))
        page_seconds.append(time.process_time() - start_time)
        record_count += len(records)
        if not records:
            break
    assert record_count == expected_counts[name]
    print(
        f"{record_count} records, {byte_count} B, {sum(page_seconds):.2f} s, page {max(page_seconds):.3f} s"
    )
