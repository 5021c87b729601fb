"""Following this node's assignments: fetching payloads, running and cancelling units, and reporting."""

import asyncio
import itertools
import logging
from collections.abc import Awaitable, Callable, Mapping

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog, Entry
from nearcube.catalog.mirror import follow_prefix
from nearcube.catalog.reports import encode_report
from nearcube.catalog.retry import retry_unavailable
from nearcube.errors import NearcubeError
from nearcube.service.failpoints import check_failpoint
from nearcube.service.peers import PeerSession
from nearcube.spec.encoding import decode
from nearcube.spec.records import ControllerRecord
from nearcube.spec.units import Unit, UnitReport
from nearcube.worker import metrics

logger = logging.getLogger(__name__)

UnitRunner = Callable[[Unit, Mapping[str, int]], Awaitable[UnitReport]]

_PAYLOAD_BATCH_SIZE = 32
_MIN_PAYLOAD_TIMEOUT = 5.0  # Doubles after each failure, because an export's payload can be large.
_MAX_PAYLOAD_TIMEOUT = 40.0
_MIN_RETRY_DELAY = 0.01
_MAX_RETRY_DELAY = 0.25


class AssignmentFollower:
    """Runs each unit for as long as its key keeps the revision at which it was assigned."""

    def __init__(
        self, node_name: str, boot_revision: int, catalog: Catalog, peers: PeerSession, run_unit: UnitRunner
    ) -> None:
        self._prefix = keys.get_unit_key(node_name, "")
        self._boot_revision = boot_revision
        self._catalog = catalog
        self._peers = peers
        self._run_unit = run_unit
        self._tasks = asyncio.TaskGroup()
        self._revisions: dict[str, int] = {}  # Of every assigned unit.
        self._pending: dict[str, int] = {}  # Units without a payload.
        self._running: dict[str, asyncio.Task[None]] = {}
        self._has_pending = asyncio.Event()
        metrics.UNITS.set_function(lambda: len(self._revisions))

    async def run(self) -> None:
        """Follow the assignments until cancelled."""
        async with self._tasks:
            self._tasks.create_task(self._follow_leader())
            async for is_snapshot, entries in follow_prefix(self._catalog, self._prefix):
                if is_snapshot:
                    for unit_id in self._revisions.keys() - {self._get_unit_id(entry) for entry in entries}:
                        self._remove_unit(unit_id)
                for entry in entries:
                    self._apply_entry(entry)

    def _get_unit_id(self, entry: Entry) -> str:
        return entry.key.removeprefix(self._prefix)

    def _apply_entry(self, entry: Entry) -> None:
        unit_id = self._get_unit_id(entry)
        if not entry.deleted and self._revisions.get(unit_id) == entry.revision:
            return
        self._remove_unit(unit_id)
        if not entry.deleted and entry.revision > self._boot_revision:
            self._revisions[unit_id] = self._pending[unit_id] = entry.revision
            self._has_pending.set()

    def _remove_unit(self, unit_id: str) -> None:
        self._revisions.pop(unit_id, None)
        self._pending.pop(unit_id, None)
        if task := self._running.pop(unit_id, None):
            task.cancel()

    async def _follow_leader(self) -> None:
        fetcher = None
        async for _, entries in follow_prefix(self._catalog, keys.LEADER):
            for entry in entries:
                if fetcher:
                    fetcher.cancel()  # Its call may be waiting for a leader that is paused or cut off.
                if not entry.deleted:
                    leader_url = decode(entry.value, ControllerRecord).url
                    fetcher = self._tasks.create_task(self._fetch_payloads(leader_url))

    async def _fetch_payloads(self, leader_url: str) -> None:
        delay, timeout = _MIN_RETRY_DELAY, _MIN_PAYLOAD_TIMEOUT
        while True:
            while not self._pending:
                self._has_pending.clear()
                await self._has_pending.wait()
            requested = dict(itertools.islice(self._pending.items(), _PAYLOAD_BATCH_SIZE))
            try:
                units = await self._peers.call(
                    leader_url, "/internal/payloads", list(requested), dict[str, Unit], timeout
                )
                timeout = _MIN_PAYLOAD_TIMEOUT
            except NearcubeError as error:
                if timeout < _MAX_PAYLOAD_TIMEOUT:
                    logger.warning("Cannot get payloads from the leader: %s", error)
                units, timeout = {}, min(2 * timeout, _MAX_PAYLOAD_TIMEOUT)
            for unit_id, revision in requested.items():
                if self._pending.get(unit_id) != revision:
                    continue
                del self._pending[unit_id]
                if unit_id in units:
                    self._running[unit_id] = self._tasks.create_task(
                        self._complete_unit(unit_id, revision, units[unit_id])
                    )
                else:
                    self._pending[unit_id] = revision  # Now last, so that it does not block later units.
            if units:
                delay = _MIN_RETRY_DELAY
            else:
                await asyncio.sleep(delay)
                delay = min(2 * delay, _MAX_RETRY_DELAY)

    async def _complete_unit(self, unit_id: str, revision: int, unit: Unit) -> None:
        fence = {self._prefix + unit_id: revision}
        try:
            report = await self._run_unit(unit, fence)
        except Exception as error:
            logger.exception("A unit raised an unexpected error", extra={"unit": unit_id, "job": unit.job_id})
            report = UnitReport(error=f"{type(error).__name__}: {error}")
        check_failpoint("unit.finished")
        writes = {keys.REPORTS + unit_id: encode_report(report)}
        await retry_unavailable(self._catalog.commit, fence, writes)
