"""What the fills of one fetcher process share."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar, TypeVarTuple
from weakref import WeakValueDictionary

from nearcube.catalog.interface import Catalog
from nearcube.service.admission import FairSemaphore
from nearcube.service.peers import PeerSession
from nearcube.service.process_pool import ProcessPool
from nearcube.sources.transfer import ArchiveClient
from nearcube.sources.transfer_queue import Ticket
from nearcube.spec.settings import NodeSettings
from nearcube.tiles.granule_fetch import AssetHint
from nearcube.tiles.peers import TilePeers
from nearcube.tiles.pins import PinTable
from nearcube.tiles.store import TilePaths

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_INGEST_PROCESS_BYTES = 512 << 20  # Peak memory for a whole Sentinel-2 tile.


@dataclass
class SourceState:
    """A source as this node uses it. What was learned about it outlasts its units."""

    archive: ArchiveClient
    hints: dict[str, AssetHint] = field(default_factory=dict)  # By asset key.
    connection_counts: list[int] = field(default_factory=list)  # Of the running units.
    # By job id. They bound the scenes that have staged source bytes, and so the staging directory.
    scene_limits: WeakValueDictionary[str, asyncio.Semaphore] = field(default_factory=WeakValueDictionary)


class FillContext:
    """Connections, ingest processes and limits."""

    def __init__(self, settings: NodeSettings, catalog: Catalog, session: PeerSession) -> None:
        self.settings = settings
        self.paths = TilePaths(settings.data_dir)
        self.peers = TilePeers(settings, catalog, session)
        self.pins = PinTable(catalog, self.peers)
        # For scenes that do not wait for an archive, so that an outage never holds them up.
        self.local_scenes = FairSemaphore(3 * settings.worker_count + 4)
        process_count = max(1, min(settings.worker_count, settings.memory_bytes // _INGEST_PROCESS_BYTES))
        self._processes = ProcessPool("nearcube.tiles.ingest_preload", process_count)
        self._process_slots = FairSemaphore(process_count)

    async def run_task(
        self, ticket: Ticket, rank: int, task: Callable[[*Arguments], T], *arguments: *Arguments
    ) -> T:
        """Run a function of `ingest_tasks` in an ingest process. Within a job, a lower `rank` goes first."""
        async with self._process_slots.acquire(ticket.user, ticket.job_id, rank=(rank, ticket.sequence)):
            return await self._processes.run(task, *arguments)
