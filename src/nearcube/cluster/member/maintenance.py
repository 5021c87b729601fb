"""Periodic checks of a serving member: value checksums, fragmentation and the quota alarm.

etcd compacts its history by itself. Only one member at a time leaves service for maintenance.
"""

import asyncio
import logging
import random
import time

from aetcd import rpc

from nearcube.catalog.etcd import PAGE_TIMEOUT, CorruptValueError, extract_value
from nearcube.catalog.etcd_paging import read_pages
from nearcube.cluster.member.context import MemberContext
from nearcube.cluster.member.etcd_process import QUOTA_BYTES
from nearcube.errors import UnavailableError

logger = logging.getLogger(__name__)

_MIN_INTERVAL = 10.0
_MAX_DUTY_CYCLE = 0.005
_MIN_RECLAIMABLE_BYTES = 256 << 20
_DEFRAGMENT_TIMEOUT = 600.0


async def run_maintenance(member: MemberContext) -> None:
    """Maintain the database. Return only if it is corrupt and the other members can replace it."""
    interval = _MIN_INTERVAL
    while True:
        await asyncio.sleep(interval * random.uniform(1, 1.5))
        if member.state != "serving":
            continue
        start_time = time.process_time()
        try:
            await verify_values(member)
            interval = max(_MIN_INTERVAL, (time.process_time() - start_time) / _MAX_DUTY_CYCLE)
            await reclaim_space(member)
        except CorruptValueError as error:
            logger.error("%s", error)
            if await _are_peers_serving(member):
                return
        except UnavailableError as error:
            logger.warning("Maintenance failed: %s", error)


async def _are_peers_serving(member: MemberContext) -> bool:
    return all(status.state == "serving" for status in await member.fetch_peer_statuses())


async def verify_values(member: MemberContext) -> None:
    """Raise `CorruptValueError` if a value in this member's database fails its checksum."""
    local, prefix = member.local, member.settings.catalog.etcd_prefix.encode()
    pages = read_pages(
        lambda request: local.call(local.kv.Range, request, PAGE_TIMEOUT), prefix, b"", b"\xff"
    )
    async for pairs in pages:
        for pair in pairs:
            extract_value(pair)


async def reclaim_space(member: MemberContext, min_reclaimable_bytes: int = _MIN_RECLAIMABLE_BYTES) -> None:
    """Defragment a database that is half empty or near its quota, and then clear its quota alarm."""
    local = member.local
    status = await local.get_status()
    reclaimable_bytes = status.dbSize - status.dbSizeInUse
    is_near_quota = status.dbSize > 0.9 * QUOTA_BYTES
    if reclaimable_bytes > min_reclaimable_bytes and (
        reclaimable_bytes > status.dbSizeInUse or is_near_quota
    ):
        # Announced before the others are asked, so two members never both proceed.
        member.set_state("defragmenting")
        try:
            if await _are_peers_serving(member):
                await _defragment_database(member)
        finally:
            member.set_state("serving")
    elif status.errors and not is_near_quota:
        # An alarm can name a member id that no longer exists. A member that is still full raises it again.
        for alarm in (await local.call(local.maintenance.Alarm, rpc.AlarmRequest())).alarms:
            request = rpc.AlarmRequest(
                action=rpc.AlarmRequest.DEACTIVATE, memberID=alarm.memberID, alarm=rpc.NOSPACE
            )
            await local.call(local.maintenance.Alarm, request)


async def _defragment_database(member: MemberContext) -> None:
    """Hand over any leadership, then defragment. The member answers no request meanwhile."""
    local = member.local
    status = await local.get_status()
    other_ids = [entry.ID for entry in await local.list_members() if status.header.member_id != entry.ID]
    if other_ids and status.leader == status.header.member_id:
        await local.call(
            local.maintenance.MoveLeader, rpc.MoveLeaderRequest(targetID=random.choice(other_ids))
        )
    await local.call(local.maintenance.Defragment, rpc.DefragmentRequest(), _DEFRAGMENT_TIMEOUT)
