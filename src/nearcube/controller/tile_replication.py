"""Gives the tiles of each group that a job used a second copy, in idle time (journal/tile-replication.md).

The queue lives in the leader's memory. After a failover, the next job over a group queues its copy again.
"""

import asyncio
import logging
import random
import time
from collections import Counter
from dataclasses import dataclass

from nearcube.controller.job_run import GroupRun
from nearcube.controller.leader_state import LeaderState
from nearcube.errors import NearcubeError
from nearcube.spec.node_calls import TILE_COPY_BYTES, TileCopy

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.5
_MAX_DELAY = 600.0  # Then a copy proceeds between busy nodes too.
_CALL_TIMEOUT = 300.0
_SPEED_WEIGHT = 0.2  # Of one call in the moving average.
_MIN_FREE_FRACTION = 0.15  # Of the target's disk. A copy never causes an eviction.


@dataclass
class _Copy:
    group_key: str
    target: str
    estimated_bytes: int
    deadline: float  # On the membership clock.


class TileReplication:
    """Runs one copy at a time from each node."""

    def __init__(self, state: LeaderState) -> None:
        self._state = state
        self._queues: dict[str, dict[str, _Copy]] = {}  # By source node and group key.
        self._targets: dict[str, str] = {}  # By group key: the target of its latest copy.
        self._pair_counts: Counter[frozenset[str]] = Counter()
        self._incoming_bytes: Counter[str] = Counter()

    async def run(self) -> None:
        """Queue a copy of each placed group when its fill or its job ends, until cancelled."""
        state = self._state
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(_POLL_INTERVAL)
                groups = [
                    group
                    for group, job_id in state.uncopied_groups.items()
                    if not group.waiting_mask or job_id not in state.runs
                ]
                for group in sorted(groups, key=lambda group: -group.tile_bytes):
                    del state.uncopied_groups[group]
                    if (source := group.tiles.node) and (copy := self._plan_copy(group, source)):
                        if source not in self._queues:
                            tasks.create_task(self._run_copies(source))
                        self._queues.setdefault(source, {})[copy.group_key] = copy
                    await asyncio.sleep(0)

    def _plan_copy(self, group: GroupRun, source: str) -> _Copy | None:
        membership, key = self._state.membership, group.plan.key
        names = [name for name in membership.schedulable_nodes if name != source]
        if not names or key in self._queues.get(source, ()):
            return None

        def rank_node(name: str) -> tuple[float, ...]:
            tile_bytes = self._state.view.heartbeats[name].tile_bytes + self._incoming_bytes[name]
            return (
                self._get_spare_bytes(name) < self._incoming_bytes[name],
                name != self._targets.get(key),
                -group.replica_input_counts.get(name, 0),
                self._pair_counts[frozenset((source, name))],  # A lost node's work spreads over many others.
                tile_bytes / membership.schedulable_nodes[name].worker_count,
                random.random(),
            )

        target = min(names, key=rank_node)
        self._pair_counts[frozenset((source, target))] += target != self._targets.get(key)
        self._targets[key] = target
        self._state.group_holders[key].add(target)
        self._incoming_bytes[target] += group.tile_bytes
        return _Copy(key, target, group.tile_bytes, membership.clock + _MAX_DELAY)

    def _get_spare_bytes(self, name: str) -> int:
        heartbeat = self._state.view.heartbeats[name]
        capacity = heartbeat.free_bytes + heartbeat.object_bytes
        return heartbeat.free_bytes - heartbeat.tile_bytes - int(_MIN_FREE_FRACTION * capacity)

    async def _run_copies(self, source: str) -> None:
        queue = self._queues[source]
        while queue:
            copy = queue.pop(next(iter(queue)))
            try:
                await self._run_copy(source, copy)
            except NearcubeError as error:
                logger.warning(
                    "Cannot copy the tiles of group %s to %s: %s", copy.group_key, copy.target, error
                )
            self._incoming_bytes[copy.target] -= copy.estimated_bytes
        del self._queues[source]

    async def _run_copy(self, source: str, copy: _Copy) -> None:
        state, membership = self._state, self._state.membership
        while source in membership.up_nodes and copy.target in membership.schedulable_nodes:
            is_busy = state.units.by_node[source] or state.units.by_node[copy.target]
            if is_busy and membership.clock < copy.deadline:
                await asyncio.sleep(_POLL_INTERVAL)
                continue
            body = TileCopy(copy.group_key, copy.target, self._get_spare_bytes(copy.target))
            start_time = time.monotonic()
            if not await state.nodes.call_node(source, "/internal/tiles/copy", body, bool, _CALL_TIMEOUT):
                return
            speed = TILE_COPY_BYTES / (time.monotonic() - start_time)
            state.copy_bytes_per_second += _SPEED_WEIGHT * (speed - state.copy_bytes_per_second)
