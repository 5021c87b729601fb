"""Joining a cluster that has a quorum: remove the old identity, add a learner, catch up, be promoted."""

import asyncio
import random
import time
from typing import Any

from aetcd import rpc

from nearcube.catalog.etcd_endpoint import EtcdEndpoint, get_generation
from nearcube.cluster.member.context import MemberContext
from nearcube.cluster.member.decisions import ConditionTimer, select_quorum_members
from nearcube.errors import ConflictError, UnavailableError
from nearcube.service.failpoints import check_failpoint

_CATCH_UP_TIMEOUT = 60.0
_MIN_TRANSFER_BYTES_PER_SECOND = 2 << 20
_QUORUM_LOSS_TIMEOUT = 3.0
_UNREACHABLE_LEARNER_DELAY = 2.0


async def join_cluster(member: MemberContext, source: EtcdEndpoint) -> None:
    """Become a voter of the cluster that `source` is in, with a new member id and a new log."""
    await _check_cluster(member, source)
    await remove_member(member, source, member.settings.name)
    check_failpoint("member.after_remove")
    await _remove_abandoned_learners(member, source)
    status = await source.get_status()
    directory = await asyncio.to_thread(member.disk.create_etcd_directory, member.contents.etcd_directory)
    request = rpc.MemberAddRequest(peerURLs=[member.settings.get_address().peer_url], isLearner=True)
    response = await source.call(source.cluster.MemberAdd, request)
    check_failpoint("member.after_add")
    initial_cluster = ",".join(
        f"{member.settings.name if entry.ID == response.member.ID else entry.ID}={entry.peerURLs[0]}"
        for entry in response.members
    )
    member.etcd.start(directory, {"initial-cluster-state": "existing", "initial-cluster": initial_cluster})
    timeout = _CATCH_UP_TIMEOUT + status.dbSize / _MIN_TRANSFER_BYTES_PER_SECOND
    await _wait_for_promotion(member, source, response.member.ID, timeout)
    check_failpoint("member.after_promote")


async def _check_cluster(member: MemberContext, source: EtcdEndpoint) -> None:
    """Refuse a cluster that may lack writes which this member's log holds."""
    header, is_serving = await source.probe_quorum(timeout=2)
    generation, position = get_generation(header.raft_term), member.contents.position
    if position and (position.cluster_id != header.cluster_id or get_generation(position.term) > generation):
        raise ConflictError(
            f"{member.disk.root} holds a different or newer catalog than {source.address};"
            " move the directory away to join regardless"
        )
    if not is_serving and generation < member.generation:
        raise ConflictError(f"generation {generation} is forming, but {member.generation} was promised")
    member.promise_generation(max(generation, member.generation))


def _get_owner_name(member: MemberContext, entry: Any) -> str:
    """Return the name of an entry of etcd's member list, which has none until its process has started."""
    names = (address.name for address in member.settings.members if address.peer_url in entry.peerURLs)
    return next(names, str(entry.name))


async def remove_member(member: MemberContext, source: EtcdEndpoint, name: str) -> bool:
    """Remove the stopped member `name` through `source`, and return whether it was in the cluster."""
    entries = [entry for entry in await source.list_members() if _get_owner_name(member, entry) == name]
    for entry in entries:
        await source.call(source.cluster.MemberRemove, rpc.MemberRemoveRequest(ID=entry.ID))
    return bool(entries)


async def _remove_abandoned_learners(member: MemberContext, source: EtcdEndpoint) -> None:
    """Remove the learner of a member that failed while joining, because etcd allows only one."""
    for learner in [entry for entry in await source.list_members() if entry.isLearner]:
        states = {status.name: status.state for status in await member.fetch_peer_statuses()}
        owner_state = states.get(_get_owner_name(member, learner), "unreachable")
        if owner_state == "unreachable":
            await asyncio.sleep(_UNREACHABLE_LEARNER_DELAY)  # It may be partitioned from this member only.
        is_still_learner = any(
            entry.isLearner and entry.ID == learner.ID for entry in await source.list_members()
        )
        if is_still_learner and owner_state in ("unreachable", "starting", "waiting"):
            await source.call(source.cluster.MemberRemove, rpc.MemberRemoveRequest(ID=learner.ID))


async def _wait_for_promotion(
    member: MemberContext, source: EtcdEndpoint, member_id: int, timeout: float
) -> None:
    deadline = time.monotonic() + timeout
    quorum_loss = ConditionTimer(_QUORUM_LOSS_TIMEOUT)
    while True:
        member.etcd.check_running()
        try:
            # etcd answers only after it has applied an entry that it proposed at start-up: it has caught up.
            status = await member.local.get_status(timeout=1)
            if not status.isLearner:
                return
            check_failpoint("member.before_promote")
            await source.call(source.cluster.MemberPromote, rpc.MemberPromoteRequest(ID=member_id), timeout=2)
        except UnavailableError:
            sources = select_quorum_members(await member.fetch_peer_statuses())
            if quorum_loss.has_expired(not sources) or time.monotonic() > deadline:
                raise
            if sources:
                source = member.endpoints[random.choice(sources).name]
        await asyncio.sleep(0.03)
