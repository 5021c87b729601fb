"""The main loop of a member supervisor: wait, join or recover, supervise the voter, repeat."""

import asyncio
import random
import time
from collections import Counter
from pathlib import Path

from nearcube.catalog.etcd import CorruptValueError
from nearcube.cluster.member.context import MemberContext
from nearcube.cluster.member.decisions import choose_winner, select_quorum_members
from nearcube.cluster.member.etcd_process import EtcdExitedError
from nearcube.cluster.member.join import join_cluster
from nearcube.cluster.member.protocol import MemberStatus
from nearcube.cluster.member.recovery import recover_cluster
from nearcube.cluster.member.voter import supervise_voter
from nearcube.errors import ConflictError, NearcubeError

_MAX_RECOVERY_FAILURES = 3  # Then the log counts as damaged, and the next most advanced one wins.
_FAILURE_EXPIRY = 20.0  # The cause may have been temporary, such as a full disk or a port in use.
_MAX_RETRY_DELAY = 3.0


class MemberSupervisor:
    """Keeps one member in the cluster."""

    def __init__(self, member: MemberContext) -> None:
        self._member = member
        self._recovery_failures: Counter[Path] = Counter()

    async def run(self) -> None:
        """Supervise the member until cancelled."""
        member = self._member
        await member.etcd.kill_orphans()
        retry_delay, reason = 0.0, ""
        while True:
            unusable = [
                path for path, count in self._recovery_failures.items() if count >= _MAX_RECOVERY_FAILURES
            ]
            member.contents = await asyncio.to_thread(member.disk.read_contents, unusable)
            member.generation = max(member.generation, member.contents.generation)
            member.set_state("waiting", reason)
            await asyncio.sleep(retry_delay * random.uniform(0.5, 1))
            try:
                required_voter_count = await self._become_voter()
                retry_delay = 0.0
                reason = await supervise_voter(member, required_voter_count)
            except (NearcubeError, OSError) as error:
                retry_delay, reason = min(2 * retry_delay + 0.1, _MAX_RETRY_DELAY), str(error)
            member.set_state("starting", reason)
            await member.etcd.stop()

    async def _become_voter(self) -> int:
        """Join or recover the cluster, and return the number of voters that it needs to admit clients."""
        member = self._member
        start_time = time.monotonic()
        while True:
            peers = await member.fetch_peer_statuses()
            if sources := select_quorum_members(peers):
                if not any(peer.state == "joining" for peer in peers):
                    member.set_state("joining")
                    await join_cluster(member, member.endpoints[random.choice(sources).name])
                    return member.majority
                member.set_state("waiting", "another member is joining")
            elif participants := self._select_participants(peers):
                member.set_state("recovering")
                await self._recover_cluster(participants)
                return min(member.majority, len(participants))
            elapsed = time.monotonic() - start_time
            if self._recovery_failures and elapsed > _FAILURE_EXPIRY:
                self._recovery_failures.clear()
                raise ConflictError("trying the log that etcd failed on again")
            await asyncio.sleep(min(0.03 + elapsed / 30, 0.5))

    def _select_participants(self, peers: list[MemberStatus]) -> list[MemberStatus]:
        """Return the participants of a recovery that this member should lead now, or an empty list."""
        member = self._member
        excluded_names = member.get_excluded_names()
        participants = [member.get_status()] + [
            peer for peer in peers if peer.state != "unreachable" or peer.name not in (excluded_names or ())
        ]
        try:
            winner = choose_winner(participants, is_forced=excluded_names is not None)
        except ConflictError as error:
            member.set_state("waiting", str(error))
            return []
        member.set_state("waiting", f"{winner.name} has the most advanced log")
        return participants if winner == participants[0] else []

    async def _recover_cluster(self, participants: list[MemberStatus]) -> None:
        try:
            await recover_cluster(self._member, participants)
            self._recovery_failures.clear()
        except (EtcdExitedError, CorruptValueError):
            if self._member.contents.etcd_directory:
                self._recovery_failures[self._member.contents.etcd_directory] += 1
            raise
