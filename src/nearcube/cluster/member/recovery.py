"""Starting a new generation from the most advanced log, when no quorum is running."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from pathlib import Path

from aetcd import rpc

from nearcube.catalog.etcd_endpoint import TERMS_PER_GENERATION
from nearcube.cluster.member import protocol
from nearcube.cluster.member.context import MemberContext
from nearcube.cluster.member.decisions import choose_winner
from nearcube.cluster.member.maintenance import verify_values
from nearcube.cluster.member.protocol import MemberStatus
from nearcube.cluster.member.wal import DamagedLogError, commit_log, read_position
from nearcube.errors import ConflictError, UnavailableError
from nearcube.service.failpoints import check_failpoint

_START_TIMEOUT = 600.0  # etcd rebuilds its index from the whole database.


async def recover_cluster(member: MemberContext, statuses: Sequence[MemberStatus]) -> None:
    """Become the only voter of a new generation. `statuses` are those of all participants, this one first.

    Every participant first promises the generation's number, so no number is used twice. Only a waiting
    member promises, and this one has stopped waiting, so two members cannot both succeed.
    """
    generation = max(status.generation for status in statuses) + 1
    member.promise_generation(generation)
    urls = {address.name: address.url for address in member.other_members}
    promises = await asyncio.gather(
        *(
            member.peers.call(urls[status.name], protocol.PROMISE_PATH, generation, MemberStatus, timeout=10)
            for status in statuses[1:]
        )
    )
    if choose_winner([statuses[0], *promises], member.get_excluded_names() is not None) != statuses[0]:
        raise ConflictError("another log became the most advanced")
    check_failpoint("member.after_promise")

    directory = member.contents.etcd_directory or await _create_first_log(member)
    await asyncio.to_thread(commit_log, directory, generation * TERMS_PER_GENERATION)
    check_failpoint("member.after_commit_log")
    member.etcd.start(directory, {"force-new-cluster": "true"})
    member_id = await _wait_for_leadership(member)
    request = rpc.MemberUpdateRequest(ID=member_id, peerURLs=[member.settings.get_address().peer_url])
    await member.local.call(member.local.cluster.MemberUpdate, request)
    await verify_values(member)  # The other members are about to copy this database.


async def _create_first_log(member: MemberContext) -> Path:
    """Let etcd write the log of a new one-member cluster, on a port that no client knows."""
    directory = member.disk.create_etcd_directory(kept_directory=None)
    member.etcd.start(directory, {"listen-client-urls": "https://127.0.0.1:0"})
    while True:
        await asyncio.sleep(0.02)
        member.etcd.check_running()
        with contextlib.suppress(DamagedLogError):  # A read can overlap one of etcd's writes.
            if await asyncio.to_thread(read_position, directory):
                await member.etcd.stop()
                return directory


async def _wait_for_leadership(member: MemberContext) -> int:
    """Return the member id once etcd answers a linearizable read."""
    deadline = time.monotonic() + _START_TIMEOUT
    while True:
        member.etcd.check_running()
        try:
            header, _ = await member.local.probe_quorum(timeout=1)
            return int(header.member_id)
        except UnavailableError:
            if time.monotonic() > deadline:
                raise
        await asyncio.sleep(0.03)
