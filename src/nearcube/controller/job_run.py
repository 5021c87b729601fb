"""The leader's state of one planned job. It is derived from the plan and the catalog."""

import heapq
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import numpy as np

from nearcube.controller.assignments import UnitTable
from nearcube.controller.build_costs import BuildCosts, estimate_tile_bytes
from nearcube.controller.group_tiles import GroupTiles
from nearcube.controller.lineage import create_lineage, digest_request_fields
from nearcube.controller.membership import Membership
from nearcube.controller.object_index import IndexedObject, ObjectIndex
from nearcube.controller.plan import Plan, PlanCell, PlanGroup
from nearcube.spec.cells import CellGroup
from nearcube.spec.records import JobRecord, ObjectRecord
from nearcube.spec.units import CellFailure, GranuleFailure


@dataclass(eq=False)
class GroupRun:
    """State of one group's cells. The integer fields that end in `_mask` are cell masks."""

    index: int
    plan: PlanGroup
    tiles: GroupTiles
    tile_bytes: int  # An estimate.
    done_mask: int = 0
    unbuilt_mask: int = 0  # Pending, without a saved cube.
    waiting_mask: int = 0  # Unbuilt, and lacking tiles.
    running_mask: int = 0  # Claimed by a unit of any job.
    failures: dict[int, CellFailure] = field(default_factory=dict)
    attempt_counts: Counter[int] = field(default_factory=Counter)
    counts: Counter[str] = field(default_factory=Counter)  # The group's share of `JobRun.counts`.
    records: dict[str, IndexedObject | None] = field(default_factory=dict)  # Cached while cells run.
    # The remaining fields are by node.
    replica_input_counts: dict[str, int] = field(default_factory=dict)  # Stored (cell, scene) pairs.
    tile_replicas: dict[str, int] = field(default_factory=dict)  # Cells whose tiles another node has too.
    queued_masks: dict[str, int] = field(default_factory=dict)  # The group's entries in `JobRun.queues`.
    replica_masks: dict[str, int] = field(default_factory=dict)  # And in `JobRun.replica_queues`.

    @property
    def is_finished(self) -> bool:
        """Whether every cell is done or failed."""
        return self.done_mask.bit_count() + len(self.failures) == len(self.plan.cells)

    def iterate_cells(self, cell_mask: int) -> Iterator[PlanCell]:
        """Yield the cells in `cell_mask`."""
        return (planned for planned in self.plan.cells if cell_mask >> planned.cell.index & 1)

    def create_cell_group(self, cell_mask: int) -> CellGroup:
        """Return the cells in `cell_mask` as a message to a node."""
        return CellGroup(self.plan.key, tuple(planned.cell for planned in self.iterate_cells(cell_mask)))


_Queues = dict[str, dict[GroupRun, int]]  # Cell masks by node and group.


class JobRun:
    """Cell states and work queues of a build or prefetch job."""

    def __init__(self, job: JobRecord, plan: Plan) -> None:
        self.job_id = job.status.job_id
        self.user = job.status.user
        self.request = job.request
        self.is_prefetch = job.status.kind == "prefetch"
        self.is_loaded = False  # Whether every group has been refreshed once.
        self._is_resumed = job.plan is not None  # An earlier leader may have shown any saved cell as done.
        self.plan = plan
        times = np.array([scene.time for scene in plan.scenes], np.float64)
        self.groups = [
            GroupRun(index, group, GroupTiles(group, times), estimate_tile_bytes(plan, group))
            for index, group in enumerate(plan.groups)
        ]
        self.cell_count = sum(len(group.cells) for group in plan.groups)
        self.counts: Counter[str] = Counter()  # Cells by state, and artifacts by kind and origin.
        self.totals: Counter[str] = Counter()  # Counters of `Progress`.
        self.failure_counts: Counter[str] = Counter()  # By reason.
        self.costs = BuildCosts(plan)
        self.queues: _Queues = {}  # Buildable cells by their home: a node that holds their inputs.
        self.queued_counts: Counter[str] = Counter()  # Of `queues`.
        self.replica_queues: _Queues = {}  # Buildable cells by each other node that holds their inputs.
        self.revoked_ids: set[str] = set()  # Artifacts that were taken away from a slow node.
        self.dirty_groups = set(self.groups)
        self.unplaced_groups: set[GroupRun] = set()
        self.unavailable: dict[int, dict[str, GranuleFailure]] = {}  # By scene index and granule id.
        self.error_counts: Counter[str] = Counter()  # Transient errors by scene key or cell id.
        self.full_nodes: set[str] = set()
        self.fill_queues: tuple[list[int], list[int]] = ([], [])  # Heaps of archive and local scenes.
        self.uncopyable_scenes: set[int] = set()  # Known to need the archive during its current outage.
        self._is_queued = np.zeros(len(plan.scenes), bool)
        template = plan.template
        self._request_fields = digest_request_fields(
            template.recipe, template.region, template.model, template.library_versions
        )
        # A lab's own grid may repeat a cell under two ids, so an artifact can belong to several groups.
        self._groups_by_artifact: dict[str, tuple[GroupRun, ...]] = {}
        self._groups_by_scene: list[list[GroupRun]] = [[] for _ in plan.scenes]
        for group in self.groups:
            for planned in group.plan.cells:
                for object_id in planned.artifact_ids:
                    self._groups_by_artifact[object_id] = (
                        *self._groups_by_artifact.get(object_id, ()),
                        group,
                    )
            for scene_index in group.tiles.scene_indices.tolist():
                self._groups_by_scene[scene_index].append(group)
            for planned in group.iterate_cells(~int(np.bitwise_or.reduce(group.tiles.cell_masks))):
                message = f"Source {plan.source!r} has no scene of this cell in the date range"
                self.record_failure(group, CellFailure(planned.cell.index, "no_imagery", message))

    @property
    def is_finished(self) -> bool:
        """Whether every cell is done or failed."""
        return self.counts["done"] + self.failure_counts.total() == self.cell_count

    def get_lineage(self, planned: PlanCell) -> str:
        """Return the lineage of the artifacts of `planned`."""
        return create_lineage(planned.cell.geobox, planned.scenes_digest, self._request_fields)

    def mark_artifacts(self, object_ids: Iterable[str]) -> None:
        """Schedule a refresh of the groups whose records or claims changed."""
        for object_id in self._groups_by_artifact.keys() & object_ids:
            for group in self._groups_by_artifact[object_id]:
                group.records.pop(object_id, None)
                self.dirty_groups.add(group)

    def record_failure(self, group: GroupRun, failure: CellFailure) -> None:
        """Fail a cell for good."""
        if failure.cell_index not in group.failures and not group.done_mask >> failure.cell_index & 1:
            group.failures[failure.cell_index] = failure
            self.failure_counts[failure.reason] += 1
            self.dirty_groups.add(group)

    def unplace_group(self, group: GroupRun) -> None:
        """Discard what is known about the tiles of `group`."""
        group.tiles.assign_node(None, None)
        group.tile_replicas = {}
        self.dirty_groups.add(group)

    def dequeue_cells(self, group: GroupRun, cell_mask: int) -> None:
        """Remove the cells in `cell_mask` from the queues until the group's next refresh."""
        queued, replicas = (
            {name: mask & ~cell_mask for name, mask in masks.items()}
            for masks in (group.queued_masks, group.replica_masks)
        )
        self._replace_queue_entries(group, queued, replicas)
        self.dirty_groups.add(group)

    def find_fill_targets(self, scene_index: int) -> list[tuple[GroupRun, int, int]]:
        """Return (group, position of the scene, cell mask) for each placed group that lacks the scene."""
        targets = []
        for group in self._groups_by_scene[scene_index]:
            if group.waiting_mask and group.tiles.node is not None:
                position = int((group.tiles.scene_indices == scene_index).argmax())
                if cell_mask := int(group.tiles.get_fillable_masks()[position]) & group.waiting_mask:
                    targets.append((group, position, cell_mask))
        return targets

    def queue_scenes(self, scene_indices: Iterable[int]) -> None:
        """Add scenes to the fill queues."""
        for index in scene_indices:
            if not self._is_queued[index]:
                self._is_queued[index] = True
                heapq.heappush(self.fill_queues[self.plan.scenes[index].import_id is not None], index)

    def queue_as_local(self, scene_indices: set[int]) -> None:
        """Move scenes from the archive's queue to the local one."""
        archive_queue, local_queue = self.fill_queues
        archive_queue[:] = sorted(set(archive_queue) - scene_indices)
        local_queue[:] = sorted(scene_indices.union(local_queue))

    def pop_scene(self, is_local: bool) -> int:
        """Remove and return the first scene of a fill queue."""
        index = heapq.heappop(self.fill_queues[is_local])
        self._is_queued[index] = False
        return index

    def refresh_group(
        self, group: GroupRun, objects: ObjectIndex, membership: Membership, units: UnitTable
    ) -> None:
        """Derive the cell states, counts and queue entries of `group` again."""
        self.dirty_groups.discard(group)
        counts: Counter[str] = Counter()
        queued: Counter[str] = Counter()
        replicas: Counter[str] = Counter()
        shown_mask = -1 if self._is_resumed and not self.is_prefetch else group.done_mask
        group.done_mask = group.unbuilt_mask = group.running_mask = 0
        for planned, records in self._read_saved_records(group, objects, membership):
            bit = 1 << planned.cell.index
            for record in records:
                counts[f"{record.kind}_{'built' if record.job_id == self.job_id else 'reused'}"] += 1
            holders = [[name for name in record.nodes if name in membership.up_nodes] for record in records]
            if planned.cell.index in group.failures:
                continue
            is_saved = len(records) == len(planned.artifact_ids)
            if (is_saved and all(holders)) or ((is_saved or self.is_prefetch) and shown_mask & bit):
                group.done_mask |= bit
            if group.done_mask & bit or not all(holders):
                continue  # An artifact whose nodes are all down is neither reusable nor lost yet.
            has_cube = bool(records) and records[0].kind == "cube"
            if not has_cube:
                group.unbuilt_mask |= bit
            if not units.by_claim.keys().isdisjoint(planned.artifact_ids[has_cube:]):
                group.running_mask |= bit
            elif has_cube:
                queued[holders[0][0]] |= bit
                for name in holders[0][1:]:
                    replicas[name] |= bit
        if not group.running_mask:
            group.records.clear()
        self._refresh_tiles(group)
        if ready_mask := group.unbuilt_mask & ~group.waiting_mask & ~group.running_mask:
            if self.is_prefetch:
                group.done_mask |= ready_mask
            elif group.tiles.node is not None:
                queued[group.tiles.node] |= ready_mask
                for name, cell_mask in group.tile_replicas.items():
                    replicas[name] |= cell_mask & ready_mask
        counts["done"] = group.done_mask.bit_count()
        counts["waiting"] = group.waiting_mask.bit_count()
        counts["running"] = group.running_mask.bit_count()
        counts["queued"] = sum(cell_mask.bit_count() for cell_mask in queued.values())
        self.counts.subtract(group.counts)
        self.counts.update(counts)
        group.counts = counts
        self._replace_queue_entries(group, queued, replicas)

    def _read_saved_records(
        self, group: GroupRun, objects: ObjectIndex, membership: Membership
    ) -> Iterator[tuple[PlanCell, list[ObjectRecord]]]:
        cells = group.plan.cells
        unread_ids = [name for cell in cells for name in cell.artifact_ids if name not in group.records]
        if unread_ids and not self.is_prefetch:
            group.records |= dict.fromkeys(unread_ids) | objects.get_objects(unread_ids)
        for planned in cells:
            items = map(group.records.get, planned.artifact_ids)
            yield planned, [item.record for item in items if item and not membership.is_object_lost(item)]

    def _refresh_tiles(self, group: GroupRun) -> None:
        group.waiting_mask = group.unbuilt_mask & ~group.running_mask
        if not group.waiting_mask:
            return
        tiles = group.tiles
        if tiles.node is None:
            self.unplaced_groups.add(group)
            return
        group.waiting_mask &= int(np.bitwise_or.reduce(tiles.get_missing_masks()))
        if group.waiting_mask:
            indices = tiles.scene_indices[tiles.get_fillable_masks() & np.uint64(group.waiting_mask) != 0]
            self.queue_scenes(indices[~self._is_queued[indices]].tolist())

    def _replace_queue_entries(
        self, group: GroupRun, queued: dict[str, int], replicas: dict[str, int]
    ) -> None:
        for sign, masks in (-1, group.queued_masks), (1, queued):
            for name, cell_mask in masks.items():
                self.queued_counts[name] += sign * cell_mask.bit_count()
        _replace_entries(self.queues, group, group.queued_masks, queued)
        _replace_entries(self.replica_queues, group, group.replica_masks, replicas)


def _replace_entries(
    queues: _Queues, group: GroupRun, masks: dict[str, int], new_masks: dict[str, int]
) -> None:
    """Set `masks`, the entries of `group` in `queues`, to the non-zero `new_masks`, keeping queue order."""
    for name in masks.keys() | new_masks.keys():
        if cell_mask := new_masks.get(name):
            masks[name] = queues.setdefault(name, {})[group] = cell_mask
        elif name in masks:
            del masks[name], queues[name][group]
            if not queues[name]:
                del queues[name]
