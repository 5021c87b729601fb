"""Leader election, and the leader's fenced writes."""

import asyncio
import contextlib
import os
from collections.abc import Mapping

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog
from nearcube.catalog.limits import split_writes
from nearcube.controller.membership import CONTROLLER_HEARTBEAT_INTERVAL, Membership
from nearcube.controller.view import CatalogView
from nearcube.errors import UnavailableError
from nearcube.spec.encoding import encode
from nearcube.spec.records import ControllerRecord

_RETRY_INTERVAL = 0.1


class LeadershipLostError(UnavailableError):
    """Another controller has taken over."""


async def send_heartbeats(catalog: Catalog, controller: ControllerRecord) -> None:
    """Rewrite the controller's registration until cancelled."""
    while True:
        with contextlib.suppress(UnavailableError):
            await catalog.commit({}, {keys.CONTROLLERS + controller.name: encode(controller)})
        await asyncio.sleep(CONTROLLER_HEARTBEAT_INTERVAL)


async def acquire_leadership(
    view: CatalogView, membership: Membership, controller: ControllerRecord
) -> "Leadership":
    """Wait until the leader is absent, silent or an earlier run of this controller, and replace it."""
    while True:
        leader = view.leader.get("")
        if leader is None or leader.name == controller.name or membership.is_controller_silent(leader.name):
            conditions = {keys.LEADER: view.leader.revisions.get("", 0)}
            with contextlib.suppress(UnavailableError):
                revision = await view.catalog.commit(
                    conditions, {keys.LEADER: encode(controller), keys.SEQUENCE: b""}
                )
                if revision is not None:
                    await view.wait_for_revision(revision)
                    return Leadership(view, revision)
        await asyncio.sleep(_RETRY_INTERVAL)


class Leadership:
    """One term of a leader. Its writes are conditional on the term and are applied exactly once."""

    def __init__(self, view: CatalogView, revision: int) -> None:
        self._view = view
        self._revision = revision
        self._sequence_revision = revision
        self._lock = asyncio.Lock()

    def check_term(self) -> None:
        """Raise `LeadershipLostError` if the view shows another term."""
        if self._view.leader.revisions.get("") != self._revision:
            raise LeadershipLostError("this controller is no longer the leader")

    async def monitor_term(self) -> None:
        """Raise `LeadershipLostError` when the term ends."""
        while True:
            self.check_term()
            await asyncio.sleep(_RETRY_INTERVAL)

    async def commit(
        self, writes: Mapping[str, bytes | None], conditions: Mapping[str, int] | None = None
    ) -> bool:
        """Apply one transaction, retrying through outages, and wait until the view includes it.

        Return False if one of `conditions` is false.
        """
        transaction_id = os.urandom(8)
        async with self._lock:
            while True:
                self.check_term()
                with contextlib.suppress(UnavailableError):
                    applied = await self._attempt_commit(transaction_id, writes, conditions or {})
                    if applied is not None:
                        break
                await asyncio.sleep(_RETRY_INTERVAL)
        await self._view.wait_for_revision(self._sequence_revision)
        self.check_term()
        return applied

    async def commit_batches(
        self, writes: Mapping[str, bytes | None], conditions: Mapping[str, int] | None = None
    ) -> list[str]:
        """Apply any number of `writes`, each with its own key's condition. Return the keys written."""
        written_keys: list[str] = []
        for batch in split_writes(writes.items(), reserved_count=2):
            if await self.commit(batch, {key: conditions[key] for key in batch} if conditions else None):
                written_keys += batch
        return written_keys

    async def _attempt_commit(
        self, transaction_id: bytes, writes: Mapping[str, bytes | None], conditions: Mapping[str, int]
    ) -> bool | None:
        """Return whether the transaction is applied, or None if it must be sent again."""
        expected_revision = self._sequence_revision
        revision = await self._view.catalog.commit(
            {keys.LEADER: self._revision, keys.SEQUENCE: expected_revision, **conditions},
            {keys.SEQUENCE: transaction_id, **writes},
        )
        if revision is not None:
            self._sequence_revision = revision
            return True
        # A new leader also rewrites the sequence key, so an unchanged one means a false condition.
        sequence = await self._view.catalog.get_entry(keys.SEQUENCE)
        self._sequence_revision = sequence.revision if sequence else 0
        if sequence and sequence.value == transaction_id:
            return True
        return False if self._sequence_revision == expected_revision else None
