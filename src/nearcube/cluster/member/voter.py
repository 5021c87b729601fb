"""Supervising a voter: admitting clients to a new generation, and deciding when to stop etcd."""

import asyncio

from aetcd import rpc

from nearcube.catalog.etcd_endpoint import SERVING_KEY, get_generation
from nearcube.cluster.member.context import MemberContext
from nearcube.cluster.member.decisions import ConditionTimer, select_quorum_members
from nearcube.cluster.member.maintenance import run_maintenance
from nearcube.cluster.member.protocol import MemberState
from nearcube.errors import UnavailableError
from nearcube.service.failpoints import check_failpoint

_PROBE_TIMEOUT = 2.0
_ELECTION_TIMEOUT = 3.0  # Several elections.
_STALL_TIMEOUT = 30.0


async def supervise_voter(member: MemberContext, required_voter_count: int) -> str:
    """Return, with the reason, once this member should stop its etcd and rejoin. Stopping is always safe."""
    maintenance = asyncio.create_task(run_maintenance(member))
    recovery_wait, stall = ConditionTimer(_ELECTION_TIMEOUT), ConditionTimer(_STALL_TIMEOUT)
    try:
        while not maintenance.done():
            member.etcd.check_running()
            state = await _probe_member(member, required_voter_count)
            if member.state != "defragmenting":
                member.set_state(state)
            is_awaited = is_stalled = False
            if member.state in ("forming", "no_quorum"):
                excluded_names = member.get_excluded_names() or frozenset()
                peers = [
                    peer for peer in await member.fetch_peer_statuses() if peer.name not in excluded_names
                ]
                if state == "forming" and any(peer.generation > member.generation for peer in peers):
                    return "a later generation was promised"
                if state == "no_quorum":
                    peer_states = {peer.state for peer in peers}
                    has_quorum_elsewhere = bool(select_quorum_members(peers))
                    can_recover = "unreachable" not in peer_states and not has_quorum_elsewhere
                    is_awaited = can_recover and ("waiting" in peer_states or bool(excluded_names))
                    is_stalled = can_recover or has_quorum_elsewhere
            if recovery_wait.has_expired(is_awaited):
                return "there is no quorum, and all members are present to compare logs"
            if stall.has_expired(is_stalled):
                return f"etcd reached no quorum for {_STALL_TIMEOUT:g} s although the other members answer"
            await asyncio.sleep(0.05 if state == "forming" else 0.25)
        maintenance.result()
        return "the database is corrupt"
    finally:
        maintenance.cancel()
        await asyncio.wait([maintenance])


async def _probe_member(member: MemberContext, required_voter_count: int) -> MemberState:
    """Return the member's state, and admit clients once the generation has `required_voter_count` voters."""
    local = member.local
    try:
        header, is_serving = await local.probe_quorum(_PROBE_TIMEOUT)
        if not is_serving:
            if sum(not entry.isLearner for entry in await local.list_members()) < required_voter_count:
                return "forming"
            check_failpoint("member.before_serving")
            # This write commits only once a majority of those voters hold it, and so the whole log.
            request = rpc.PutRequest(key=SERVING_KEY, value=b"%d" % get_generation(header.raft_term))
            await local.call(local.kv.Put, request)
        member.is_leader = (await local.get_status()).leader == header.member_id
    except UnavailableError:
        return "no_quorum"
    return "serving"
