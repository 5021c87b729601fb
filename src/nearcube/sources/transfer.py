"""A node's transfers from one source: connection slots, fair order, retries and timeouts.

All state belongs to the event loop. Only the attempts themselves run in threads, one for each slot.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial

from nearcube.catalog.interface import Catalog
from nearcube.errors import UnavailableError
from nearcube.sources.access import ArchiveAccess
from nearcube.sources.transfer_breaker import CircuitBreaker
from nearcube.sources.transfer_file import ByteRange, GranuleError, RemoteFile, TransferFault
from nearcube.sources.transfer_http import ArchiveConnection, Timing
from nearcube.sources.transfer_limits import ConcurrencyLimit, LinkEstimate
from nearcube.sources.transfer_queue import FairQueue, Ticket
from nearcube.sources.transfer_spool import NullSpool
from nearcube.spec.records import ArchiveState
from nearcube.spec.source import Source

logger = logging.getLogger(__name__)

STALL_TIMEOUT = 20.0  # Seconds without a byte.
_MIN_STALL_TIMEOUT = 2.0
MAX_ATTEMPTS = 8  # Failures of one transfer without progress, while the archive serves others.
_FAILURES_BEFORE_CONTROL = 4
_FIRST_RETRY_DELAY = 0.02
_MAX_RETRY_DELAY = 5.0
_MAINTENANCE_INTERVAL = 0.1
_THROTTLED_SECONDS = 10.0  # For this long after a 429, the published state is "throttled".
_BLOCKED_JOB_MEMORY = 30.0  # Seconds without a transfer, after which a job's timeout starts again.
_MAX_THREADS = 1024


@dataclass(slots=True, eq=False)
class _Transfer:
    file: RemoteFile
    byte_range: ByteRange
    ticket: Ticket
    result: asyncio.Future[None] = field(default_factory=asyncio.Future)
    failure_count: int = 0  # Since the last progress, as are the next two.
    own_failure_count: int = 0  # Failures that an outage or throttling does not explain.
    first_failure_at: float | None = None
    seen_success_count: int = 0
    furthest_position: int = 0
    choose_end: Callable[[], int | None] | None = None
    is_control: bool = (
        False  # Asks once for a byte of a file that was served, to tell a bad file from an outage.
    )
    control: asyncio.Task[None] | None = None


class ArchiveClient:
    """Keeps up to `connection_count` requests in flight, on no more sockets than that for each host."""

    def __init__(self, source: Source, catalog: Catalog, node_name: str) -> None:
        self.source = source
        self.link = LinkEstimate()
        self._access = ArchiveAccess(source)
        self._breaker = CircuitBreaker(catalog, source.name, node_name)
        self._limit = ConcurrencyLimit()
        self._queue: FairQueue[_Transfer] = FairQueue()
        self._unfinished: set[_Transfer] = set()
        self._running: dict[_Transfer, tuple[ArchiveConnection, asyncio.Future[Timing]]] = {}
        self._idle_connections: list[ArchiveConnection] = []
        self._threads = ThreadPoolExecutor(_MAX_THREADS, "transfer")
        self._maintenance: asyncio.Task[None] | None = None
        self._success_count = 0
        self._hosts_without_etags: set[str] = set()  # Whose last file had no strong ETag.
        self._paused_until = 0.0
        self._throttled_until = 0.0
        self._last_fault = ""  # Empty if the archive has served a request since.
        # By job id: when the job was first and last seen waiting since `_last_fault` was set.
        self._blocked_times: dict[str, tuple[float, float]] = {}

    def update_source(self, source: Source) -> None:
        """Apply changed settings to the next requests."""
        if source != self.source:
            self.source, self._access = source, ArchiveAccess(source)

    def set_connection_count(self, connection_count: int) -> None:
        """Change this node's share of the connections. Idle sockets above it are closed at once."""
        if connection_count and not self._limit.maximum:
            self.link = LinkEstimate()  # The link may have changed since the last fill.
        self._limit.maximum = connection_count
        self._dispatch()

    async def fetch_range(self, file: RemoteFile, start: int, end: int | None, ticket: Ticket) -> None:
        """Write the bytes from `start` to `end` into `file.spool`, or raise `GranuleError`.

        No thread writes to the file after this call ends, even if it is cancelled.
        """
        await self._run_transfer(
            _Transfer(file, ByteRange(start, end, start), ticket, furthest_position=start)
        )

    async def fetch_prefix(self, file: RemoteFile, choose_size: Callable[[], int], ticket: Ticket) -> int:
        """Fetch the first bytes of `file` and return their number. `choose_size` runs once a slot is free.

        The whole file is fetched if its server gives no means to join a prefix with the rest.
        """

        def choose_end() -> int | None:
            is_prefix_useful = file.allows_parts or _get_host(file.href) not in self._hosts_without_etags
            return choose_size() if is_prefix_useful else None

        byte_range = ByteRange(0, None, 0)
        await self._run_transfer(_Transfer(file, byte_range, ticket, choose_end=choose_end))
        return byte_range.position

    async def _run_transfer(self, transfer: _Transfer) -> None:
        self._unfinished.add(transfer)
        if self._maintenance is None or self._maintenance.done():
            self._maintenance = asyncio.create_task(self._run_maintenance())
        self._enqueue(transfer)
        try:
            await transfer.result
        finally:
            self._unfinished.discard(transfer)
            if transfer in self._running:
                connection, attempt = self._running[transfer]
                connection.abort()
                await asyncio.wait([attempt])
            if transfer.control and transfer.control.cancel():
                await asyncio.wait([transfer.control])

    async def close(self) -> None:
        """Release the sockets and threads, after every `fetch_range` has ended."""
        self.set_connection_count(0)
        if self._maintenance:
            await self._maintenance
        self._threads.shutdown()

    def _enqueue(self, transfer: _Transfer) -> None:
        # In an outage the least tried transfer is the probe, so one bad file cannot hold the breaker open.
        is_open = self._breaker.opened_at is not None
        self._queue.push(transfer.ticket, transfer, transfer.failure_count if is_open else 0)
        self._dispatch()

    def _dispatch(self) -> None:
        if self._breaker.opened_at is None and time.monotonic() >= self._paused_until:
            while len(self._running) < self._limit.value and self._start_next_attempt():
                pass
        while self._idle_connections and len(self._idle_connections) + len(self._running) > self._limit.value:
            self._idle_connections.pop(0).close()

    def _start_next_attempt(self) -> bool:
        while self._queue:
            transfer = self._queue.pop()
            if transfer.result.done() or transfer.file.is_complete:
                self._queue.release(transfer.ticket)
                _finish_transfer(transfer, None)
                continue
            if transfer.choose_end:
                transfer.byte_range.end, transfer.choose_end = transfer.choose_end(), None
            connection = self._idle_connections.pop() if self._idle_connections else ArchiveConnection()
            stall_timeout = min(STALL_TIMEOUT, max(_MIN_STALL_TIMEOUT, self.source.outage_timeout))
            arguments = self._access, transfer.file, transfer.byte_range, stall_timeout
            attempt = asyncio.wrap_future(self._threads.submit(connection.read_range, *arguments))
            self._running[transfer] = connection, attempt
            attempt.add_done_callback(partial(self._end_attempt, transfer))
            return True
        return False

    def _end_attempt(self, transfer: _Transfer, attempt: asyncio.Future[Timing]) -> None:
        connection, _ = self._running.pop(transfer)
        self._queue.release(transfer.ticket)
        error = attempt.exception()
        if transfer.result.done() or isinstance(error, TransferFault):
            connection.close()
        else:
            self._idle_connections.append(connection)
        if transfer.result.done():
            pass
        elif transfer.is_control:
            if error is None:
                self._record_success()
            _finish_transfer(transfer, None)
        elif isinstance(error, TransferFault):
            self._handle_fault(transfer, error)
        elif error is not None:
            if isinstance(error, GranuleError) and error.reason != "archive_unavailable":
                self._record_success()
            _finish_transfer(transfer, error)
        else:
            self._record_success()
            self.link.record_timing(attempt.result())
            self._breaker.served_href = transfer.file.href
            if transfer.file.strong_etag:
                self._hosts_without_etags.discard(_get_host(transfer.file.href))
            else:
                self._hosts_without_etags.add(_get_host(transfer.file.href))
            if transfer.byte_range.position < (transfer.byte_range.end or 0):
                self._enqueue(transfer)  # The server limits the length of a range.
            else:
                _finish_transfer(transfer, None)
        self._dispatch()

    def _record_success(self) -> None:
        self._success_count += 1
        self._last_fault = ""
        self._blocked_times.clear()
        self._breaker.record_success()
        self._limit.record_success()

    def _handle_fault(self, transfer: _Transfer, fault: TransferFault) -> None:
        now = time.monotonic()
        if transfer.file.allows_parts and transfer.byte_range.position > transfer.furthest_position:
            transfer.furthest_position = transfer.byte_range.position
            transfer.failure_count = transfer.own_failure_count = 0
            transfer.first_failure_at = None
            self._record_success()
            self._enqueue(transfer)
            return
        transfer.failure_count += 1
        transfer.first_failure_at = transfer.first_failure_at or now
        is_file_fault = fault.kind in ("invalid", "rejected")
        if is_file_fault or (fault.kind != "throttled" and self._success_count > transfer.seen_success_count):
            transfer.own_failure_count += 1
        transfer.seen_success_count = self._success_count
        if fault.kind in ("denied", "rejected"):
            self._access.invalidate()
        delay = min(_FIRST_RETRY_DELAY * 2 ** min(transfer.failure_count, 16), _MAX_RETRY_DELAY)
        # A second denial had fresh credentials, so it may be the archive's way of throttling.
        if fault.kind == "throttled" or (fault.kind == "denied" and transfer.failure_count == 2):
            self._limit.record_throttling()
            self._throttled_until = now + fault.retry_after + _THROTTLED_SECONDS
            self._paused_until = max(self._paused_until, now + delay)
        if fault.kind in ("outage", "denied"):
            self._breaker.record_failure(str(fault))
            self._start_control(transfer)
        if not is_file_fault:
            self._last_fault = str(fault)
            pause_seconds = min(fault.retry_after, 2 * self.source.outage_timeout)
            self._paused_until = max(self._paused_until, now + pause_seconds)
        if transfer.own_failure_count >= MAX_ATTEMPTS * (1 if is_file_fault else 2):
            message = f"{fault}, in {transfer.failure_count} attempts"
            is_corrupt = fault.kind == "invalid"
            _finish_transfer(
                transfer, GranuleError("source_corrupt" if is_corrupt else "archive_unavailable", message)
            )
        elif not is_file_fault and now - transfer.first_failure_at > self.source.outage_timeout:
            _finish_transfer(transfer, self._create_timeout_error(str(fault)))
        elif self._breaker.opened_at is not None:
            self._enqueue(transfer)  # The breaker paces the probes.
        else:
            asyncio.get_running_loop().call_later(delay, self._enqueue, transfer)

    def _start_control(self, transfer: _Transfer) -> None:
        is_due = transfer.failure_count >= _FAILURES_BEFORE_CONTROL and self._breaker.served_href
        if is_due and not any(other.is_control for other in self._unfinished):
            file = RemoteFile(self._breaker.served_href, NullSpool(), (b"",))
            control = _Transfer(file, ByteRange(0, 1, 0), transfer.ticket, is_control=True)
            transfer.control = asyncio.create_task(self._run_transfer(control))

    def _create_timeout_error(self, cause: str) -> GranuleError:
        timeout = self.source.outage_timeout
        return GranuleError(
            "archive_unavailable", f"{cause}, for more than the outage_timeout of {timeout:g} s"
        )

    def _fail_expired_transfers(self) -> None:
        """Fail the transfers of jobs that the archive has not served for `outage_timeout`.

        The timeout runs for each job, so a job's later units do not each wait for it again.
        """
        now = time.monotonic()
        if any(transfer.byte_range.received_at > now - 1.0 for transfer in self._running):
            self._blocked_times.clear()
        for transfer in self._unfinished:
            first_time, last_time = self._blocked_times.get(transfer.ticket.job_id, (now, now))
            first_time = now if now - last_time > _BLOCKED_JOB_MEMORY else first_time
            self._blocked_times[transfer.ticket.job_id] = first_time, now
            if now - first_time > self.source.outage_timeout and transfer not in self._running:
                _finish_transfer(transfer, self._create_timeout_error(self._last_fault))

    async def _run_maintenance(self) -> None:
        is_active = True
        while is_active or self._unfinished:
            await asyncio.sleep(_MAINTENANCE_INTERVAL)
            is_active = self._limit.maximum > 0
            self._dispatch()
            now = time.monotonic()
            try:
                if self._breaker.opened_at is None:
                    is_throttled = is_active and now < self._throttled_until
                    if is_throttled or (self._success_count and not self._last_fault):
                        state = ArchiveState(
                            "throttled" if is_throttled else "ok",
                            bytes_per_second=self.link.bytes_per_second,
                            request_seconds=self.link.request_seconds,
                        )
                        await self._breaker.publish_state(state, is_idle=not is_active)
                elif not self._running:
                    has_work = bool(self._unfinished) and now >= self._paused_until
                    await self._breaker.coordinate_probe(has_work, self._start_next_attempt)
            except UnavailableError as error:
                logger.warning("Cannot share the state of source %s: %s", self.source.name, error)
            if self._last_fault:
                self._fail_expired_transfers()


def _get_host(href: str) -> str:
    return href.split("/", 3)[2]


def _finish_transfer(transfer: _Transfer, error: BaseException | None) -> None:
    if transfer.result.done():
        return
    if error is None or transfer.is_control:
        transfer.result.set_result(None)
    else:
        transfer.result.set_exception(error)
