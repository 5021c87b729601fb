"""Failure detection for nodes and controllers."""

from collections import Counter
from collections.abc import Iterable

from nearcube.catalog import keys
from nearcube.catalog.interface import Entry
from nearcube.controller.object_index import IndexedObject
from nearcube.controller.view import CatalogView
from nearcube.spec.records import NodeRecord
from nearcube.spec.results import ObjectLocation
from nearcube.spec.settings import ControllerSettings
from nearcube.storage.protocol import create_location

CONTROLLER_HEARTBEAT_INTERVAL = 0.5
_ERRORS_BEFORE_SUSPENSION = 3
_SUSPENSION_SECONDS = 20.0
# Repair only adds a copy, but a rebuild replaces a saved answer, so it waits this many loss timeouts.
_REBUILD_LOSS_TIMEOUTS = 6


class Membership:
    """Which nodes are up, down or lost.

    Time is counted in this controller's own heartbeats as they return through the watch. It therefore stops
    while the catalog is unavailable, the watch lags or the controller is paused, and none of those makes a
    healthy peer look dead.
    """

    def __init__(self, view: CatalogView, settings: ControllerSettings) -> None:
        self._view = view
        self._settings = settings
        self._heartbeat_times: dict[str, float] = {}  # By catalog key.
        self.awaited_nodes: set[str] = set()  # Their objects are not rebuilt yet.
        self._error_counts: Counter[str] = Counter()
        self._error_times: dict[str, float] = {}
        self._suspended_until: dict[str, float] = {}
        self.clock = 0.0
        self.up_nodes: dict[str, NodeRecord] = {}
        self.down_nodes: set[str] = set()  # Silent, but not yet lost.
        self.schedulable_nodes: dict[str, NodeRecord] = {}  # Up, and neither draining nor suspended.
        view.listeners.append(self._observe_entries)
        self._classify_nodes()

    @property
    def is_settled(self) -> bool:
        """Whether every running node has had time to show a heartbeat to this controller."""
        return not self.down_nodes or self.clock >= self._settings.node_timeout

    def is_controller_silent(self, name: str) -> bool:
        """Return whether controller `name` has passed the leader timeout."""
        last_time = self._heartbeat_times.get(keys.CONTROLLERS + name, 0.0)
        return self.clock - last_time >= self._settings.leader_timeout

    def is_lost(self, name: str) -> bool:
        """Return whether node `name` is removed or has passed the loss timeout."""
        return name not in self.up_nodes and name not in self.down_nodes

    def is_object_lost(self, item: IndexedObject) -> bool:
        """Return whether every node that holds `item` is removed, or silent for too long to wait for."""
        return self.awaited_nodes.isdisjoint(item.record.nodes)

    def is_running(self, name: str, boot_id: str) -> bool:
        """Return whether node `name` is up and has not restarted since `boot_id`."""
        return name in self.up_nodes and self.up_nodes[name].boot_id == boot_id

    def record_outcome(self, succeeded_nodes: Iterable[str], failed_nodes: Iterable[str]) -> None:
        """Count consecutive transient errors, which reveal a node that has heartbeats but no peers."""
        for name in succeeded_nodes:
            del self._error_counts[name]
        for name in failed_nodes:
            # One fault fails every queued unit at once; count those as one error.
            if self.clock - self._error_times.get(name, -1.0) >= 1.0:
                self._error_times[name] = self.clock
                self._error_counts[name] += 1
            if self._error_counts[name] >= _ERRORS_BEFORE_SUSPENSION:
                self.suspend_node(name)

    def is_backing_off(self, name: str) -> bool:
        """Return whether node `name` had a transient error in the last second."""
        return name in self._error_counts and self.clock - self._error_times[name] < 1.0

    def suspend_node(self, name: str) -> None:
        """Give node `name` no work for a while, unless no other node is schedulable."""
        self._suspended_until[name] = self.clock + _SUSPENSION_SECONDS
        self._classify_nodes()

    def locate_object(self, item: IndexedObject) -> ObjectLocation:
        """Return where `item` can be read, live nodes first."""
        record = item.record
        names = sorted(record.nodes, key=lambda name: name not in self.up_nodes)
        urls = tuple(self._view.nodes[name].url for name in names if name in self._view.nodes)
        return create_location(item.id, record, urls)

    def _observe_entries(self, entries: list[Entry]) -> None:
        changed = False
        for entry in entries:
            if entry.key == keys.CONTROLLERS + self._settings.name:
                self.clock += CONTROLLER_HEARTBEAT_INTERVAL
                changed = True
            if entry.key.startswith((keys.CONTROLLERS, keys.HEARTBEATS)):
                self._heartbeat_times[entry.key] = self.clock
            if entry.key.startswith(keys.HEARTBEATS):
                name = entry.key.removeprefix(keys.HEARTBEATS)
                if name not in self.up_nodes:
                    self._suspended_until.pop(name, None)
                    del self._error_counts[name]
                    changed = True
            changed |= entry.key.startswith((keys.NODES, keys.DRAINS))
        if changed:
            self._classify_nodes()

    def _classify_nodes(self) -> None:
        self.up_nodes, self.down_nodes, self.awaited_nodes = {}, set(), set()
        for name, node in self._view.nodes.items():
            heartbeat = self._view.heartbeats.get(name)
            last_time = self._heartbeat_times.get(keys.HEARTBEATS + name)
            silence = self.clock - (last_time or 0.0)
            is_reconciled = last_time is not None and heartbeat and heartbeat.boot_id == node.boot_id
            if is_reconciled and silence < self._settings.node_timeout:
                self.up_nodes[name] = node
            elif silence < self._settings.node_loss_timeout:
                self.down_nodes.add(name)
            if name in self.up_nodes or silence < _REBUILD_LOSS_TIMEOUTS * self._settings.node_loss_timeout:
                self.awaited_nodes.add(name)
        eligible = {name: node for name, node in self.up_nodes.items() if name not in self._view.drains}
        self.schedulable_nodes = {
            name: node for name, node in eligible.items() if self._suspended_until.get(name, 0) <= self.clock
        } or eligible
