"""Restores the replica count of objects whose nodes are lost, draining or have dropped a damaged copy."""

import asyncio
import random
from collections import defaultdict

from msgspec.structs import replace

from nearcube.catalog import keys
from nearcube.controller.leader_state import LeaderState
from nearcube.spec.encoding import encode
from nearcube.spec.node_calls import Replication

_IDLE_INTERVAL = 1.0
_OBJECTS_PER_NODE = 32  # In one round.
_MAX_ROUND_OBJECTS = 4000
_BASE_TIMEOUT = 30.0
_MINIMUM_BYTES_PER_SECOND = 5e6


async def run_repair(state: LeaderState) -> None:
    """Repair in rounds until cancelled."""
    while True:
        await asyncio.sleep(0 if await _repair_objects(state) else _IDLE_INTERVAL)


def count_under_replicated(state: LeaderState) -> int:
    """Return the number of objects with too few copies on nodes that are up."""
    up_nodes, objects = state.membership.up_nodes, state.view.objects
    return objects.count_by_replica_sets(
        [nodes for nodes in objects.replica_sets if len(up_nodes.keys() & nodes) < state.replica_count]
    )


def count_node_objects(state: LeaderState, name: str) -> int:
    """Return the number of objects whose record names node `name`."""
    objects = state.view.objects
    return objects.count_by_replica_sets([nodes for nodes in objects.replica_sets if name in nodes])


async def _repair_objects(state: LeaderState) -> bool:
    """Run one round, and return whether it changed a record."""
    membership, view = state.membership, state.view
    free_bytes = {name: view.heartbeats[name].free_bytes for name in membership.schedulable_nodes}
    copies: defaultdict[str, list[str]] = defaultdict(list)
    trimmed: dict[str, bytes] = {}
    revisions = {}
    copy_budget, byte_count = _OBJECTS_PER_NODE * len(free_bytes), 0
    kept_names = {name for name in view.nodes if not membership.is_lost(name) and name not in view.drains}
    degraded_sets = [
        nodes
        for nodes in view.objects.replica_sets
        if len(nodes) < state.replica_count or not kept_names.issuperset(nodes)
    ]
    for nodes in random.sample(degraded_sets, len(degraded_sets)):
        kept = tuple(name for name in nodes if name in kept_names)
        if len(kept) < state.replica_count:
            if copy_budget <= 0 or membership.up_nodes.keys().isdisjoint(nodes):
                continue
            for item in view.objects.find_by_replica_set(nodes, copy_budget):
                targets = [
                    name for name, free in free_bytes.items() if name not in nodes and free > item.record.size
                ]
                if targets:
                    copies[random.choice(targets)].append(item.id)
                    copy_budget -= 1
                    byte_count += item.record.size
        elif kept != nodes and len(membership.up_nodes.keys() & kept) >= state.replica_count:
            # A name leaves a record only after its replacement is in it.
            for item in view.objects.find_by_replica_set(nodes, max(_MAX_ROUND_OBJECTS - len(trimmed), 1)):
                trimmed[keys.OBJECTS + item.id] = encode(replace(item.record, nodes=kept))
                revisions[keys.OBJECTS + item.id] = item.revision
    trimmed_keys = await state.leadership.commit_batches(trimmed, revisions)
    bodies = {name: Replication(object_ids) for name, object_ids in copies.items()}
    timeout = _BASE_TIMEOUT + byte_count / _MINIMUM_BYTES_PER_SECOND
    replies = await state.nodes.call_nodes("/internal/objects/replicate", bodies, list[str], timeout)
    return bool(trimmed_keys) or any(replies.values())
