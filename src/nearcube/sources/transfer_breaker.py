"""The circuit breaker of a source. While it is open, the whole cluster sends one probe at a time.

A node opens its breaker after its own failures only, so a node that alone is cut off stops nobody else. To
probe, it must replace the source's `ArchiveState` conditionally, after it has seen the record unchanged for
one probe interval on its own monotonic clock.
"""

import time
from collections.abc import Callable

from msgspec.structs import replace

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog
from nearcube.spec.encoding import decode, encode
from nearcube.spec.records import ArchiveState

_FAILURES_TO_OPEN = 4
# The probe interval is this fraction of the outage so far, which bounds the idle time after its end.
_PROBE_FRACTION = 0.05
_MIN_PROBE_INTERVAL = 0.25
_MAX_PROBE_INTERVAL = 10.0
_ABANDONED_PROBE_TIMEOUT = 25.0  # Longer than a stalled request, so the probing node must have died.
_PUBLISH_INTERVAL = 1.0


class CircuitBreaker:
    """One node's view of a source's health."""

    def __init__(self, catalog: Catalog, source_name: str, node_name: str) -> None:
        self.opened_at: float | None = None
        self.message = ""
        self.served_href = ""  # Of the last file that this node got, or else another node.
        self._catalog = catalog
        self._key = keys.ARCHIVES + source_name
        self._node_name = node_name
        self._failure_count = 0
        self._revision = -1
        self._revision_seen_at = 0.0
        self._has_seen_outage = False
        self._published_state = ""
        self._published_at = 0.0

    def record_success(self) -> None:
        """Close the breaker: the archive answered."""
        self._failure_count = 0
        self.opened_at = None

    def record_failure(self, message: str) -> None:
        """Count a request that the archive did not serve."""
        self._failure_count += 1
        self.message = message
        if self.opened_at is None and self._failure_count >= _FAILURES_TO_OPEN:
            self.opened_at = time.monotonic()
            self._has_seen_outage = False
            self._published_state = "outage"

    async def coordinate_probe(self, has_work: bool, start_probe: Callable[[], object]) -> None:
        """Call `start_probe` if it is this node's turn. Call it repeatedly while open and not probing."""
        entry = await self._catalog.get_entry(self._key)
        if self.opened_at is None:
            return
        shared = decode(entry.value, ArchiveState) if entry else ArchiveState("ok")
        self.served_href = self.served_href or shared.served_href
        self._observe_revision(entry.revision if entry else 0)
        now = time.monotonic()
        interval = min(
            max(_PROBE_FRACTION * (now - self.opened_at), _MIN_PROBE_INTERVAL), _MAX_PROBE_INTERVAL
        )
        wait_seconds = _ABANDONED_PROBE_TIMEOUT if shared.probing_node else interval
        if shared.state != "outage" and self._has_seen_outage:
            # Another node reached the archive. Only a request of this node can close its breaker.
            if has_work:
                self._has_seen_outage = False
                start_probe()
        elif shared.state != "outage" or shared.probing_node == self._node_name:
            await self._write_outage(shared, "")
        else:
            self._has_seen_outage = True
            is_due = has_work and now - self._revision_seen_at >= wait_seconds
            if is_due and await self._write_outage(shared, self._node_name):
                start_probe()

    async def publish_state(self, state: ArchiveState, is_idle: bool) -> None:
        """Write the `state` of a closed breaker, if it changed or was last written long ago.

        A node that `is_idle` withdraws `request_seconds`, on which the next fill's allocation would depend.
        """
        now = time.monotonic()
        if is_idle or state.state != self._published_state or now - self._published_at > _PUBLISH_INTERVAL:
            state = replace(state, served_href=self.served_href)
            if entry := await self._catalog.get_entry(self._key):
                shared = decode(entry.value, ArchiveState)
                state = replace(
                    state,
                    served_href=state.served_href or shared.served_href,
                    bytes_per_second=state.bytes_per_second or shared.bytes_per_second,
                    request_seconds=None if is_idle else state.request_seconds or shared.request_seconds,
                )
            await self._catalog.commit({}, {self._key: encode(state)})
            if self.opened_at is None:
                self._published_state, self._published_at = state.state, now

    async def _write_outage(self, shared: ArchiveState, probing_node: str) -> bool:
        state = replace(
            shared,
            state="outage",
            message=self.message,
            probing_node=probing_node,
            served_href=self.served_href,
        )
        revision = await self._catalog.commit({self._key: self._revision}, {self._key: encode(state)})
        if revision is not None:
            self._has_seen_outage = True
            self._observe_revision(revision)
        return revision is not None

    def _observe_revision(self, revision: int) -> None:
        if revision != self._revision:
            self._revision, self._revision_seen_at = revision, time.monotonic()
