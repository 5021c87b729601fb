"""What the SQLite catalog adds to the contract: sharing between processes, and a schema version."""

import asyncio
import sqlite3
import sys
from contextlib import closing

import pytest

from nearcube.catalog.connect import open_catalog
from nearcube.catalog.sqlite import SqliteCatalog
from nearcube.catalog.sqlite_store import SCHEMA_VERSION
from nearcube.errors import NearcubeError
from nearcube.spec.settings import CatalogSettings

WRITER_PROGRAM = """
import asyncio, itertools, os, pathlib, sys
from nearcube.catalog.sqlite import SqliteCatalog

async def write_keys():
    catalog = SqliteCatalog(pathlib.Path(sys.argv[1]))
    for index in itertools.count():
        key = f"{os.getpid()}/{index}"
        revision = await catalog.commit({}, {key: b"", key + "/twin": b""})
        os.write(1, f"{key} {revision}\\n".encode())

asyncio.run(write_keys())
"""


async def test_killed_writers_leave_every_acknowledged_transaction_whole(tmp_path):
    path = tmp_path / "catalog.sqlite"

    async def run_writer():
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-c", WRITER_PROGRAM, path, stdout=asyncio.subprocess.PIPE
        )
        lines = [await process.stdout.readline() for _ in range(50)]
        process.kill()
        return lines + (await process.communicate())[0].splitlines()

    outputs = await asyncio.gather(*(run_writer() for _ in range(4)))
    catalog = SqliteCatalog(path)
    revisions = {entry.key: entry.revision async for page in catalog.scan_prefix("") for entry in page}
    await catalog.close()
    for key, revision in (line.decode().split() for lines in outputs for line in lines):
        assert revisions[key] == revisions[f"{key}/twin"] == int(revision)
    assert len(revisions) == 2 * max(revisions.values())


async def test_newer_schema_is_refused(tmp_path):
    path = tmp_path / "catalog.sqlite"
    with closing(sqlite3.connect(path)) as connection:
        connection.execute(f"PRAGMA user_version = {SCHEMA_VERSION + 1}")
    with pytest.raises(NearcubeError, match="schema version"):
        await open_catalog(CatalogSettings(sqlite_path=str(path)))
