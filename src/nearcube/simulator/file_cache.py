"""Generates files on demand in child processes and keeps the most recently used ones on disk."""

import asyncio
import hashlib
import mmap
import multiprocessing
import os
import signal
import threading
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from nearcube.simulator.rendering import (
    SimulatedGranule,
    assemble_pooled_file,
    load_kernels,
    render_file,
    render_pool,
)
from nearcube.spec.encoding import digest_value

GENERATOR_VERSION = 1  # Increase it when equal settings give other bytes; it is part of the cache's path.
_MAX_BATCHED_TILE_SIZE = 512  # Up to this size, one task renders all bands of a scene.


@dataclass(frozen=True)
class ArchiveFile:
    """The bytes of a file, as consecutive parts."""

    parts: Sequence[bytes | mmap.mmap]
    size: int
    digest: str  # SHA-256 of the bytes; of the granule's identity for a pooled file without a checksum.

    def iterate_chunks(self, start: int, end: int, chunk_size: int) -> Iterator[memoryview]:
        """Yield the bytes from `start` up to `end` without copying them."""
        for part in self.parts:
            for offset in range(max(start, 0), min(end, len(part)), chunk_size):
                yield memoryview(part)[offset : min(offset + chunk_size, end)]
            start, end = start - len(part), end - len(part)


def _initialize_generator() -> None:
    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(0)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()


def _describe_parts(parts: list[bytes]) -> tuple[int, str]:
    hasher = hashlib.sha256()
    for part in parts:
        hasher.update(part)
    return sum(map(len, parts)), hasher.hexdigest()


def _write_files(granules: list[SimulatedGranule], directory: Path) -> list[tuple[int, str]]:
    descriptions = []
    staging_path = directory / f"{os.getpid()}.partial"
    for granule in granules:
        parts = render_file(granule)
        size, digest = _describe_parts(parts)
        with staging_path.open("wb") as file:
            file.writelines(parts)
        staging_path.rename(directory / f"{granule.key}.{digest}.tif")
        descriptions.append((size, digest))
    return descriptions


class FileCache:
    """The files of one archive. The constructor forks, so call it before any thread or event loop starts."""

    def __init__(
        self, first_granule: SimulatedGranule, directory: Path, capacity_bytes: int, process_count: int
    ) -> None:
        self._identity = digest_value((GENERATOR_VERSION, first_granule.imagery))
        self._pool_tile = first_granule.scene.tile
        self._directory = directory / self._identity[:16]
        self._directory.mkdir(parents=True, exist_ok=True)
        self._free_bytes = capacity_bytes
        self._descriptions: dict[str, tuple[int, str]] = {}  # Outlive the eviction of their files.
        self._paths: OrderedDict[str, Path] = OrderedDict()  # Least recently used first.
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._pools: dict[object, asyncio.Future[list[bytes]]] = {}
        for path in self._directory.glob("*.tif"):
            key, digest = path.stem.split(".")
            self._register_file(key, path.stat().st_size, digest)
        load_kernels(first_granule)
        context = multiprocessing.get_context("fork")
        self._executor = ProcessPoolExecutor(process_count, context, _initialize_generator)
        self._executor.submit(int).result()  # The first task starts the processes.

    def close(self) -> None:
        """Stop the generator processes."""
        self._executor.shutdown(cancel_futures=True)

    async def describe_file(self, granule: SimulatedGranule) -> tuple[int, str]:
        """Return the size and the digest of the granule's file, generating it if they are unknown."""
        if granule.key not in self._descriptions:
            await self.open_file(granule)
        return self._descriptions[granule.key]

    async def open_file(self, granule: SimulatedGranule) -> ArchiveFile:
        """Return the granule's file, which stays readable after its eviction."""
        if granule.pool_key:
            return await self._open_pooled_file(granule)
        key = granule.key
        while key not in self._paths:
            await asyncio.shield(self._tasks.get(key) or self._start_generation(granule))
        self._paths.move_to_end(key)
        with self._paths[key].open("rb", buffering=0) as file:
            content = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        while self._free_bytes < 0 and len(self._paths) > 1:
            evicted_key, path = self._paths.popitem(last=False)
            path.unlink()
            self._free_bytes += self._descriptions[evicted_key][0]
        return ArchiveFile([content], *self._descriptions[key])

    async def _open_pooled_file(self, granule: SimulatedGranule) -> ArchiveFile:
        if granule.pool_key not in self._pools:
            future = self._executor.submit(render_pool, granule, self._pool_tile)
            self._pools[granule.pool_key] = asyncio.wrap_future(future)
        parts = assemble_pooled_file(granule, await asyncio.shield(self._pools[granule.pool_key]))
        if not granule.imagery.checksums:
            self._descriptions[granule.key] = (
                sum(map(len, parts)),
                digest_value((self._identity, granule.key)),
            )
        elif granule.key not in self._descriptions:
            self._descriptions[granule.key] = await asyncio.to_thread(_describe_parts, parts)
        return ArchiveFile(parts, *self._descriptions[granule.key])

    def _start_generation(self, granule: SimulatedGranule) -> asyncio.Task[None]:
        batch = {granule.key: granule}
        if granule.imagery.tile_size <= _MAX_BATCHED_TILE_SIZE and not granule.imagery.pooled:
            for band in granule.imagery.bands:
                sibling = replace(granule, band=band, revision=0)
                if sibling.key not in self._descriptions and sibling.key not in self._tasks:
                    batch[sibling.key] = sibling
        task = asyncio.create_task(self._generate_files(batch))
        self._tasks.update(dict.fromkeys(batch, task))
        return task

    async def _generate_files(self, batch: dict[str, SimulatedGranule]) -> None:
        try:
            future = self._executor.submit(_write_files, list(batch.values()), self._directory)
            for key, description in zip(batch, await asyncio.wrap_future(future), strict=True):
                self._register_file(key, *description)
        finally:
            for key in batch:
                del self._tasks[key]

    def _register_file(self, key: str, size: int, digest: str) -> None:
        self._descriptions[key] = size, digest
        self._paths[key] = self._directory / f"{key}.{digest}.tif"
        self._free_bytes -= size
