"""Choosing the etcd member that a process talks to, and leaving it when it loses its quorum."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any, TypeVar

from nearcube.catalog.etcd_endpoint import (
    EtcdEndpoint,
    NotSubmittedError,
    discard_task,
    get_generation,
    wait_for_first_success,
)
from nearcube.errors import UnavailableError
from nearcube.spec.settings import CatalogSettings

T = TypeVar("T")

logger = logging.getLogger(__name__)

_PROBE_INTERVAL = 0.3
_IDLE_PROBE_INTERVAL = 1.2  # Longer than the interval of heartbeats, which then replace the probes.
_PROBE_TIMEOUT = 5.0
_FAILOVER_DELAY = 0.9  # Other members are probed once the current one has not answered for this long.
_RETRY_DELAY = 0.05


@dataclass
class Session:
    """A member and the Raft term in which it was seen to have a quorum."""

    endpoint: EtcdEndpoint
    term: int
    ended: asyncio.Future[None] = field(default_factory=asyncio.Future)

    async def wait_for(self, operation: Awaitable[T]) -> T:
        """Await `operation`, unless the session ends first.

        etcd never answers a proposal that it forwarded to a dead leader, and a paused member answers nothing.
        """
        task = asyncio.ensure_future(operation)
        futures: list[asyncio.Future[Any]] = [task, self.ended]
        try:
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
            if task.done():
                return task.result()
        finally:
            discard_task(task)
        raise UnavailableError(f"etcd at {self.endpoint.address} stopped answering or changed its leader")


class EndpointSelector:
    """Probes the current member with linearizable reads, and starts a new session when one is needed."""

    def __init__(self, settings: CatalogSettings) -> None:
        self._endpoints = [EtcdEndpoint(address, settings.etcd_tls) for address in settings.etcd_endpoints]
        self._session: asyncio.Future[Session] = asyncio.Future()
        self._cluster_id = 0
        self._highest_generation = 0
        self._errors: dict[EtcdEndpoint, str] = {}
        self.latest_revision = 0  # In the latest reply to a call.
        self._reply_time = 0.0  # Of the latest reply in the session's term.
        self._unanswered_since: float | None = None  # When the first call after that reply was sent.
        self._monitor = asyncio.create_task(self._monitor_quorum())

    async def get_session(self) -> Session:
        """Return the current session, waiting for the first one."""
        return await asyncio.shield(self._session)

    async def call(
        self, send: Callable[[EtcdEndpoint], Awaitable[Any]], *, is_write: bool = False, timeout: float = 5.0
    ) -> Any:
        """Return the response of `send`, retrying for `timeout` seconds. A write is applied at most once."""
        try:
            async with asyncio.timeout(timeout):
                while True:
                    session = await self.get_session()
                    self._unanswered_since = self._unanswered_since or time.monotonic()
                    try:
                        response = await session.wait_for(send(session.endpoint))
                        self.check_header(session, response.header)
                        self.latest_revision = response.header.revision
                        if response.header.raft_term == session.term:
                            self._reply_time, self._unanswered_since = time.monotonic(), None
                        return response
                    except UnavailableError as error:
                        if is_write and not isinstance(error, NotSubmittedError):
                            raise
                        self._errors[session.endpoint] = str(error)
                    await asyncio.wait([session.ended], timeout=_RETRY_DELAY)
        except TimeoutError:
            message = f"The catalog did not answer within {timeout:g} s"
            raise UnavailableError("; ".join([message, *self._errors.values()])) from None

    def check_header(self, session: Session, header: Any) -> None:
        """Refuse a response from a generation that was not probed: its data may have a single copy."""
        if (header.cluster_id, get_generation(header.raft_term)) != (
            self._cluster_id,
            get_generation(session.term),
        ):
            raise UnavailableError(f"etcd at {session.endpoint.address} is recovering")

    async def _monitor_quorum(self) -> None:
        session = await wait_for_first_success(map(self._probe_until_serving, self._endpoints))
        self._session.set_result(session)
        while True:
            self._errors.clear()
            await asyncio.sleep(_PROBE_INTERVAL)
            if not self._is_probe_due():
                continue
            candidate = await self._find_session(session.endpoint)
            self._reply_time = time.monotonic()
            if (candidate.endpoint, candidate.term) != (session.endpoint, session.term):
                logger.info("Using etcd at %s in term %d", candidate.endpoint.address, candidate.term)
                session.ended.set_result(None)
                session = candidate
                self._session = asyncio.Future()
                self._session.set_result(session)

    def _is_probe_due(self) -> bool:
        """Calls go through the Raft log, so their replies prove a quorum as well as a probe does."""
        now = time.monotonic()
        is_call_late = now - (self._unanswered_since or now) > _PROBE_INTERVAL / 2
        return is_call_late or now - self._reply_time > _IDLE_PROBE_INTERVAL

    async def _find_session(self, preferred: EtcdEndpoint) -> Session:
        probe = asyncio.create_task(self._probe_endpoint(preferred))
        try:
            await asyncio.wait([probe], timeout=_FAILOVER_DELAY)
            if probe.done() and not probe.exception():
                return probe.result()
            return await wait_for_first_success([probe, *map(self._probe_until_serving, self._endpoints)])
        finally:
            discard_task(probe)

    async def _probe_until_serving(self, endpoint: EtcdEndpoint) -> Session:
        while True:
            try:
                return await self._probe_endpoint(endpoint)
            except UnavailableError as error:
                self._errors[endpoint] = str(error)
                await asyncio.sleep(_RETRY_DELAY)

    async def _probe_endpoint(self, endpoint: EtcdEndpoint) -> Session:
        header, is_serving = await endpoint.probe_quorum(_PROBE_TIMEOUT)
        if self._cluster_id not in (0, header.cluster_id):
            # The revisions that this process holds mean nothing in another cluster.
            raise UnavailableError(
                f"etcd at {endpoint.address} holds a different catalog; restart this process"
            )
        if not is_serving or get_generation(header.raft_term) < self._highest_generation:
            raise UnavailableError(f"etcd at {endpoint.address} is recovering")
        self._cluster_id, self._highest_generation = header.cluster_id, get_generation(header.raft_term)
        return Session(endpoint, header.raft_term)

    async def close(self) -> None:
        """Stop probing and close the channels."""
        self._monitor.cancel()
        await asyncio.wait([self._monitor])
        for endpoint in self._endpoints:
            await endpoint.close()
