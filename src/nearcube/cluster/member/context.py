"""The state and connections that the phases of a member supervisor share."""

import asyncio
import logging
import os
import time
from pathlib import Path

from nearcube.catalog.etcd_endpoint import EtcdEndpoint
from nearcube.cluster.member import protocol
from nearcube.cluster.member.disk import DiskContents, MemberDisk
from nearcube.cluster.member.etcd_process import EtcdProcess
from nearcube.cluster.member.protocol import MemberState, MemberStatus
from nearcube.cluster.member.settings import MemberAddress, MemberSettings, format_address
from nearcube.errors import NearcubeError
from nearcube.service.peers import PeerSession

logger = logging.getLogger(__name__)

_STATUS_TIMEOUT = 2.0
_LOOPBACK_HOSTS = {"0.0.0.0": "127.0.0.1", "::": "::1"}


class MemberContext:
    """One supervisor's view of its member and of the others."""

    def __init__(self, settings: MemberSettings) -> None:
        self.settings = settings
        self.disk = MemberDisk(Path(settings.data_dir))
        self.etcd = EtcdProcess(settings)
        self.peers = PeerSession(settings)
        self.other_members = [member for member in settings.members if member.name != settings.name]
        tls = settings.catalog.etcd_tls
        self.endpoints = {
            member.name: EtcdEndpoint(member.client_address, tls) for member in self.other_members
        }
        local_host = _LOOPBACK_HOSTS.get(settings.bind_host, settings.bind_host)
        self.local = EtcdEndpoint(format_address(local_host, settings.client_port), tls)
        self.majority = len(settings.members) // 2 + 1

        self.state: MemberState = "starting"
        self.contents = DiskContents()
        self.generation = 0
        self.is_leader = False
        self._message = ""
        self._excluded_names: frozenset[str] = frozenset()
        self._exclusion_deadline = 0.0

    def set_state(self, state: MemberState, message: str = "") -> None:
        """Publish and log a change of state."""
        if (state, message) != (self.state, self._message):
            logger.info("The member is %s%s", state, message and f": {message}", extra={"state": state})
        self.state, self._message = state, message
        if state == "serving":
            self._exclusion_deadline = 0.0

    def get_status(self) -> MemberStatus:
        """Return this member's status."""
        return MemberStatus(
            name=self.settings.name,
            state=self.state,
            pid=os.getpid(),
            data_dir=self.settings.data_dir,
            leader=self.is_leader and self.state == "serving",
            message=self._message,
            generation=self.generation,
            log=self.contents.position if self.state == "waiting" else None,
            damaged=self.contents.damaged and self.state == "waiting",
        )

    async def fetch_peer_statuses(self) -> list[MemberStatus]:
        """Return the statuses of the other members."""
        return await asyncio.gather(*map(self._fetch_status, self.other_members))

    async def _fetch_status(self, member: MemberAddress) -> MemberStatus:
        try:
            return await self.peers.call(
                member.url, protocol.STATUS_PATH, None, MemberStatus, _STATUS_TIMEOUT
            )
        except NearcubeError as error:
            return MemberStatus(member.name, "unreachable", message=str(error))

    def promise_generation(self, generation: int) -> None:
        """Durably undertake to help no generation below `generation` to form."""
        self.disk.write_generation(generation)
        self.generation = generation

    def exclude_members(self, names: frozenset[str]) -> None:
        """Record an operator's permission for the next recovery to proceed without `names`."""
        self._excluded_names = names
        self._exclusion_deadline = time.monotonic() + protocol.RECOVER_TIMEOUT

    def get_excluded_names(self) -> frozenset[str] | None:
        """Return the members that an operator excluded, or None if no permission is in force."""
        return self._excluded_names if time.monotonic() < self._exclusion_deadline else None

    async def close(self) -> None:
        """Stop etcd and close the connections."""
        await self.etcd.stop()
        await self.peers.close()
        for endpoint in (self.local, *self.endpoints.values()):
            await endpoint.close()
