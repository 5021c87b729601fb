"""Leader election, and the leader's fenced writes."""

import asyncio
import contextlib
import os
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog
from nearcube.catalog.limits import check_transaction, split_writes
from nearcube.controller.membership import CONTROLLER_HEARTBEAT_INTERVAL, Membership
from nearcube.controller.view import CatalogView
from nearcube.errors import InvalidRequestError, UnavailableError
from nearcube.spec.encoding import encode
from nearcube.spec.records import ControllerRecord

_RETRY_INTERVAL = 0.1
_TRANSACTION_ID_BYTES = 8


class LeadershipLostError(UnavailableError):
    """Another controller has taken over."""


class _Transaction(NamedTuple):
    writes: Mapping[str, bytes | None]
    conditions: Mapping[str, int]
    result: asyncio.Future[bool]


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
        self._queue: deque[_Transaction] = deque()
        self._sender: asyncio.Task[None] | None = None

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

        Return False if one of `conditions` is false. Concurrent transactions on different keys are sent as
        one, because the catalog accepts only one of the leader's at a time (journal/scheduling.md).
        """
        transaction = _Transaction(writes, conditions or {}, asyncio.Future())
        self._queue.append(transaction)
        if self._sender is None or self._sender.done():
            self._sender = asyncio.create_task(self._send_queue())
        applied = await transaction.result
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

    async def _send_queue(self) -> None:
        while self._queue:
            await self._send_batch(self._take_batch())

    def _take_batch(self) -> list[_Transaction]:
        batch: list[_Transaction] = []
        writes: dict[str, bytes | None] = {keys.SEQUENCE: bytes(_TRANSACTION_ID_BYTES)}
        conditions = {keys.LEADER: 0, keys.SEQUENCE: 0}
        while self._queue:
            item = self._queue[0]
            if batch and any(key in writes or key in conditions for key in (*item.writes, *item.conditions)):
                break
            writes |= item.writes
            conditions |= item.conditions
            try:
                check_transaction(conditions, writes)
            except InvalidRequestError:
                return batch or [self._queue.popleft()]
            batch.append(self._queue.popleft())
        return batch

    async def _send_batch(self, batch: list[_Transaction]) -> None:
        """Set the result of each transaction of `batch`. Retries end once every caller is cancelled."""
        batch = _select_awaited(batch)
        writes = {key: value for item in batch for key, value in item.writes.items()}
        conditions = {key: revision for item in batch for key, revision in item.conditions.items()}
        transaction_id, applied = os.urandom(_TRANSACTION_ID_BYTES), None
        try:
            while _select_awaited(batch):
                self.check_term()
                with contextlib.suppress(UnavailableError):
                    applied = await self._attempt_commit(transaction_id, writes, conditions)
                    if applied is not None:
                        break
                await asyncio.sleep(_RETRY_INTERVAL)
        except Exception as error:
            for item in _select_awaited(batch):
                item.result.set_exception(error)
        for item in _select_awaited(batch):
            if applied or len(batch) == 1:
                item.result.set_result(bool(applied))
            else:  # The catalog does not say whose condition is false.
                await self._send_batch([item])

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


def _select_awaited(batch: list[_Transaction]) -> list[_Transaction]:
    return [item for item in batch if not item.result.done()]
