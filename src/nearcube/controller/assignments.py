"""Assignments: the catalog values from which any leader can derive a unit's payload."""

import secrets
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from nearcube.catalog import keys
from nearcube.spec.encoding import Record


class AssignedTarget(Record, frozen=True, array_like=True):
    """Cells of a plan's group for which a scene is filled. `position` is the scene's, in the group."""

    group_index: int
    position: int
    cell_mask: int
    node: str
    boot_id: str


class FetchWork(Record, frozen=True, tag="fetch"):
    """Targets by scene index."""

    source: str
    connection_count: int
    fills: dict[int, list[AssignedTarget]]


class BuildWork(Record, frozen=True, tag="build"):
    """Cells of one group. `final_ids` has the id of each cell's last artifact."""

    group_index: int
    cell_mask: int
    tile_node: str
    final_ids: tuple[str, ...]


class ExportWork(Record, frozen=True, tag="export"):
    """The only unit of an export job."""


class Assignment(Record, frozen=True):
    """A unit. No other unit is assigned one of its `claims`, which are object ids or scene keys."""

    job_id: str
    user: str
    boot_id: str
    claims: tuple[str, ...]
    work: FetchWork | BuildWork | ExportWork


@dataclass(eq=False)
class ActiveUnit:
    """An assignment and what the leader has observed of it."""

    id: str
    node: str
    assignment: Assignment
    # On the membership clock, until the node asks for the payload. None for an earlier leader's unit.
    uncollected_since: float | None
    unfinished_ids: set[str] = field(default_factory=set)

    @property
    def key(self) -> str:
        """The assignment's catalog key."""
        return keys.get_unit_key(self.node, self.id)


class UnitTable:
    """The assigned units, indexed for dispatch."""

    def __init__(self) -> None:
        self.by_id: dict[str, ActiveUnit] = {}
        self.by_node: defaultdict[str, dict[str, ActiveUnit]] = defaultdict(dict)  # In assignment order.
        self.by_claim: dict[str, ActiveUnit] = {}
        self.fetches: dict[ActiveUnit, FetchWork] = {}
        # Unfinished cells by node and job, and by the other node from which their inputs are copied.
        self.cell_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self.copy_counts: Counter[str] = Counter()
        self.job_nodes: dict[str, set[str]] = {}  # By job: the nodes with unfinished cells.
        self.uncommitted: list[ActiveUnit] = []  # Created, but not yet written to the catalog.

    def create_unit(self, node: str, assignment: Assignment, clock: float) -> None:
        """Add a new unit, which the scheduler then writes to the catalog."""
        unit = ActiveUnit(secrets.token_hex(8), node, assignment, clock)
        self.add_unit(unit)
        self.uncommitted.append(unit)

    def add_unit(self, unit: ActiveUnit) -> None:
        """Index `unit`."""
        self.by_id[unit.id] = self.by_node[unit.node][unit.id] = unit
        self.by_claim.update(dict.fromkeys(unit.assignment.claims, unit))
        work = unit.assignment.work
        if isinstance(work, FetchWork):
            self.fetches[unit] = work
        elif isinstance(work, BuildWork):
            unit.unfinished_ids = set(work.final_ids)
            self._count_cells(unit, len(unit.unfinished_ids))

    def remove_unit(self, unit: ActiveUnit) -> None:
        """Release the claims of `unit`."""
        del self.by_id[unit.id], self.by_node[unit.node][unit.id]
        for claim in unit.assignment.claims:
            self.by_claim.pop(claim, None)
        self.fetches.pop(unit, None)
        self._count_cells(unit, -len(unit.unfinished_ids))

    def record_commit(self, object_id: str) -> ActiveUnit | None:
        """Return the unit of which the commit of `object_id` finishes a cell, if any."""
        unit = self.by_claim.get(object_id)
        if unit is None or object_id not in unit.unfinished_ids:
            return None
        unit.unfinished_ids.remove(object_id)
        self._count_cells(unit, -1)
        return unit

    def _count_cells(self, unit: ActiveUnit, difference: int) -> None:
        job_id, work = unit.assignment.job_id, unit.assignment.work
        if isinstance(work, BuildWork) and work.tile_node != unit.node:
            self.copy_counts[work.tile_node] += difference
        counts, nodes = self.cell_counts[unit.node], self.job_nodes.setdefault(job_id, set())
        counts[job_id] += difference
        nodes.add(unit.node)
        if not counts[job_id]:
            del counts[job_id]
            nodes.remove(unit.node)
        if not nodes:
            del self.job_nodes[job_id]
