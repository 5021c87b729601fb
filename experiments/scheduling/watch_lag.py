"""How long a busy process waits for its watch to show its own commit, with and without watch restarts.

Usage: python -m experiments.scheduling.watch_lag HOST:PORT, the address of a scratch etcd without TLS.
"""

import asyncio
import multiprocessing
import statistics
import sys
import time
from unittest.mock import patch

from nearcube.catalog import etcd
from nearcube.spec.settings import CatalogSettings

SETTINGS = CatalogSettings(etcd_endpoints=(sys.argv[1],))
WRITER_COUNT = 40  # Each writes about 20 times a second, together like 200 busy nodes.


async def write_keys():
    catalog = etcd.EtcdCatalog(SETTINGS)

    async def rewrite_key(key):
        while True:
            await asyncio.gather(catalog.commit({}, {key: b"x"}), asyncio.sleep(0.05))

    await asyncio.gather(*(rewrite_key(str(index)) for index in range(WRITER_COUNT)))


async def measure_lag(busy_seconds):
    catalog = etcd.EtcdCatalog(SETTINGS)
    revision, lags = await catalog.get_revision(), []

    async def follow_watch():
        nonlocal revision
        async for entries in catalog.watch_prefix("", revision):
            assert [entry.revision for entry in entries] == list(
                range(revision + 1, entries[-1].revision + 1)
            )
            revision = entries[-1].revision

    async def occupy_loop():
        while True:
            deadline = time.monotonic() + busy_seconds
            while time.monotonic() < deadline:
                pass
            await asyncio.sleep(0.002)

    tasks = [asyncio.create_task(follow_watch()), asyncio.create_task(occupy_loop())]
    end_time = time.monotonic() + 3
    while time.monotonic() < end_time:
        committed, start_time = await catalog.commit({}, {"own": b""}), time.monotonic()
        while revision < committed:
            assert not tasks[0].done(), tasks[0].result()
            await asyncio.sleep(0.001)
        lags.append(time.monotonic() - start_time)
    for task in tasks:
        task.cancel()
    await catalog.close()
    return f"median {statistics.median(lags):.3f} s, worst {max(lags):.3f} s"


def main():
    multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(write_keys()), daemon=True).start()
    runner = asyncio.Runner()
    for busy_seconds in 0.002, 0.02:
        for max_lag in (sys.maxsize, etcd._MAX_WATCH_LAG) * 3:
            with patch.object(etcd, "_MAX_WATCH_LAG", max_lag):
                print(
                    busy_seconds,
                    f"restarts={max_lag < sys.maxsize}",
                    runner.run(measure_lag(busy_seconds)),
                    flush=True,
                )


if __name__ == "__main__":
    main()
