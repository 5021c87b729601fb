"""What the tasks of one leader term share. All of it is discarded when the term ends."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Iterator
from contextlib import asynccontextmanager, contextmanager
from dataclasses import dataclass, field

from nearcube.controller.assignments import UnitTable
from nearcube.controller.election import Leadership
from nearcube.controller.job_run import GroupRun, JobRun
from nearcube.controller.membership import Membership
from nearcube.controller.node_client import NodeClient
from nearcube.controller.view import CatalogView
from nearcube.service.process_pool import ProcessPool
from nearcube.spec.records import NodeRecord
from nearcube.spec.units import CellFailure, ExportUnit

logger = logging.getLogger(__name__)


@dataclass
class ExportRun:
    """State of an export job."""

    unit: ExportUnit
    object_id: str
    attempt_count: int = 0
    error_count: int = 0
    failure: CellFailure | None = None


class RootGuard:
    """Orders new references to objects against garbage collection."""

    def __init__(self) -> None:
        self.deletion_lock = asyncio.Lock()  # Held from choosing a batch until the view shows its deletion.
        self._collection_lock = asyncio.Lock()
        self._held: dict[object, Collection[str]] = {}
        self._protected: set[str] | None = None

    @asynccontextmanager
    async def hold_objects(self, object_ids: Collection[str]) -> AsyncIterator[None]:
        """Protect `object_ids` while the block commits the job record that makes them roots."""
        handle = object()
        self._held[handle] = object_ids
        try:
            if self._protected is not None:
                self._protected.update(object_ids)
            async with self.deletion_lock:
                pass
            yield
        finally:
            del self._held[handle]

    @asynccontextmanager
    async def start_collection(self) -> AsyncIterator[set[str]]:
        """Yield a set that receives every id held at any time during the block."""
        async with self._collection_lock:
            self._protected = set().union(*self._held.values())
            try:
                yield self._protected
            finally:
                self._protected = None


@dataclass
class LeaderState:
    """Services and job state of the leader."""

    view: CatalogView
    membership: Membership
    nodes: NodeClient
    planners: ProcessPool
    leadership: Leadership
    replica_count: int
    runs: dict[str, JobRun] = field(default_factory=dict)
    exports: dict[str, ExportRun] = field(default_factory=dict)
    job_errors: dict[str, str] = field(default_factory=dict)  # By job id: why the job must be aborted.
    units: UnitTable = field(default_factory=UnitTable)
    # By node: the keys of the scenes of which it may hold tiles. Cleared when no job is live.
    held_scenes: defaultdict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    # By the key of each group that this leader has looked for: the nodes that may hold tiles of it.
    group_holders: defaultdict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    copy_bytes_per_second: float = 50e6  # Of tiles from one node. Pessimistic until it is measured.
    # Placed groups whose tiles have no second copy, with their job's id.
    uncopied_groups: dict[GroupRun, str] = field(default_factory=dict)
    paused_sources: set[str] = field(default_factory=set)  # These get no new fetch units.
    roots: RootGuard = field(default_factory=RootGuard)
    scheduler_wakeup: asyncio.Event = field(default_factory=asyncio.Event)
    scheduler_pass: asyncio.Event = field(default_factory=asyncio.Event)  # Pulsed after each pass.

    @contextmanager
    def isolate_job(self, job_id: str) -> Iterator[None]:
        """Abort `job_id`, and no other job, if the block raises. The block must not call other services."""
        try:
            yield
        except Exception as error:
            if job_id not in self.job_errors and (job_id in self.runs or job_id in self.exports):
                logger.exception("Aborting job %s", job_id)
                self.job_errors[job_id] = f"{type(error).__name__}: {error}"

    def get_eligible_nodes(self, run: JobRun) -> dict[str, NodeRecord]:
        """Return the schedulable nodes, without those that were full for `run` unless all were."""
        nodes = self.membership.schedulable_nodes
        if not run.full_nodes:
            return nodes
        return {name: node for name, node in nodes.items() if name not in run.full_nodes} or nodes

    async def refresh_run(self, run: JobRun) -> None:
        """Refresh the dirty groups of `run`, yielding to other tasks between batches."""
        for count, group in enumerate(sorted(run.dirty_groups, key=lambda group: group.index), 1):
            run.refresh_group(group, self.view.objects, self.membership, self.units)
            if count % 50 == 0:
                await asyncio.sleep(0)
