"""The leader's scheduling loop: end reported and stale units, then assign new ones."""

import asyncio
import logging
import random
import time

from prometheus_client import Counter

from nearcube.catalog import keys
from nearcube.catalog.interface import Entry
from nearcube.catalog.reports import FailureBatch, decode_report, encode_failures
from nearcube.controller.assignments import ActiveUnit, Assignment, BuildWork, ExportWork, FetchWork
from nearcube.controller.build_dispatch import BuildDispatcher
from nearcube.controller.fill_dispatch import dispatch_fills
from nearcube.controller.job_run import JobRun
from nearcube.controller.leader_state import LeaderState
from nearcube.controller.node_loads import NodeLoads
from nearcube.controller.reports import apply_report
from nearcube.spec.encoding import decode, encode
from nearcube.spec.results import FINAL_JOB_STATES

logger = logging.getLogger(__name__)

_UNITS_ASSIGNED = Counter("nearcube_units_assigned", "Units assigned by this controller", ["kind"])
_UNITS_REVOKED = Counter("nearcube_units_revoked", "Units ended without a report")
_COLLECTION_TIMEOUT = 15.0  # For a node to ask for the payload of a unit.
_MIN_PASS_INTERVAL = 0.002


class Scheduler:
    """The only writer of assignments."""

    def __init__(self, state: LeaderState) -> None:
        self._state = state
        self._measured_at = time.monotonic()
        self._boot_ids: dict[str, str] = {}  # Of the schedulable nodes at the last pass.
        self._liveness: tuple[set[str], ...] = ()
        for name, value in state.view.units.items():
            node, _, unit_id = name.rpartition("/")
            state.units.add_unit(ActiveUnit(unit_id, node, decode(value, Assignment), uncollected_since=None))
        for object_id in state.view.objects.get_objects(state.units.by_claim):
            state.units.record_commit(object_id)

    async def run(self) -> None:
        """Run a pass after every change of the catalog, using at most half of the event loop's time."""
        state = self._state
        state.view.listeners.append(self._observe_entries)
        try:
            while True:
                await state.scheduler_wakeup.wait()
                state.scheduler_wakeup.clear()
                started_at = time.thread_time()
                await self._run_pass()
                state.scheduler_pass.set()
                state.scheduler_pass.clear()
                await asyncio.sleep(min(max(time.thread_time() - started_at, _MIN_PASS_INTERVAL), 0.05))
        finally:
            state.view.listeners.remove(self._observe_entries)

    def _observe_entries(self, entries: list[Entry]) -> None:
        state = self._state
        object_ids = []
        for entry in entries:
            if entry.key.startswith(keys.OBJECTS):
                object_ids.append(entry.key.removeprefix(keys.OBJECTS))
                if not entry.deleted and (unit := state.units.record_commit(object_ids[-1])):
                    run, node = state.runs.get(unit.assignment.job_id), state.view.nodes.get(unit.node)
                    if run and node:
                        run.costs.record_cell(unit.node, node.worker_count)
            if not entry.key.startswith((keys.HEARTBEATS, keys.PINS)):
                state.scheduler_wakeup.set()
        for run in state.runs.values() if object_ids else ():
            run.mark_artifacts(object_ids)

    async def _run_pass(self) -> None:
        state = self._state
        deletions = await self._end_units()
        self._follow_membership()
        for run in list(state.runs.values()):
            await state.refresh_run(run)
        self._measure_costs()
        for run in state.runs.values():
            with state.isolate_job(run.job_id):
                dispatch_fills(state, run)
                BuildDispatcher(state, run).dispatch_cells()
        self._dispatch_exports()
        revoked = []
        for run in state.runs.values():
            with state.isolate_job(run.job_id):
                revoked += self._move_stragglers(run)
        await self._commit_assignments(deletions | dict.fromkeys(unit.key for unit in revoked))

    def _measure_costs(self) -> None:
        state, now = self._state, time.monotonic()
        for job_id, run in state.runs.items():
            loads, names = NodeLoads(state, run), state.units.job_nodes.get(job_id, ())
            run.costs.record_time(
                now - self._measured_at, {name: loads.count_busy_workers(name) for name in names}
            )
        self._measured_at = now

    def _move_stragglers(self, run: JobRun) -> list[ActiveUnit]:
        """Assign the cells of slow nodes' units to idle nodes, and return those units."""
        state, dispatcher = self._state, BuildDispatcher(self._state, run)
        moves = dispatcher.find_stragglers()
        for unit, name in moves:
            logger.info("Moving unit %s from slow node %s to %s", unit.id, unit.node, name)
            _UNITS_REVOKED.inc()
            self._release_unit(unit)
            for group in list(run.dirty_groups):
                run.refresh_group(group, state.view.objects, state.membership, state.units)
            dispatcher.reassign_unit(unit, name)
        return [unit for unit, _ in moves]

    async def _end_units(self) -> dict[str, bytes | None]:
        """Release reported and stale units. Return the deletions that can wait for the new assignments."""
        state = self._state
        writes: dict[str, bytes | None] = {}
        ended: list[tuple[ActiveUnit, FailureBatch]] = []
        for unit_id in state.view.reports.keys() - state.units.by_id.keys():
            writes[keys.REPORTS + unit_id] = None
        for unit in state.units.by_id.values():
            job_id = unit.assignment.job_id
            is_loaded = job_id in state.runs or job_id in state.exports
            failures = []
            if is_loaded and unit.id in state.view.reports:
                with state.isolate_job(job_id):
                    report = decode_report(state.view.reports[unit.id])
                    if report.error:
                        logger.warning("Unit %s failed on node %s: %s", unit.id, unit.node, report.error)
                    if failures := apply_report(state, unit, report):
                        failures = self._drop_done_cells(state.runs[job_id], failures)
                        writes[f"{keys.FAILURES}{job_id}/{unit.id}"] = encode_failures(failures)
            elif self._is_stale(unit):
                _UNITS_REVOKED.inc()
            else:
                continue
            writes[unit.key] = writes[keys.REPORTS + unit.id] = None
            ended.append((unit, failures))
        # A failure must be saved before it is shown, and a running unit fenced before it is released.
        if any(failures or unit.id not in state.view.reports for unit, failures in ended):
            await state.leadership.commit_batches(writes)
            writes = {}
        for unit, failures in ended:
            self._release_unit(unit)
            if run := state.runs.get(unit.assignment.job_id):
                for group_index, failure in failures:
                    run.record_failure(run.groups[group_index], failure)
        return writes

    @staticmethod
    def _drop_done_cells(run: JobRun, failures: FailureBatch) -> FailureBatch:
        """A cell that a client may have seen as done never becomes failed."""
        return [item for item in failures if not run.groups[item[0]].done_mask >> item[1].cell_index & 1]

    def _is_stale(self, unit: ActiveUnit) -> bool:
        membership = self._state.membership
        job = self._state.view.jobs.get(unit.assignment.job_id)
        if job is None or job.cancel_requested or job.status.state in FINAL_JOB_STATES:
            return True
        if not membership.is_running(unit.node, unit.assignment.boot_id):
            # A controller that has just started has not yet seen every node's heartbeat.
            return membership.is_settled or unit.node in membership.up_nodes
        since = unit.uncollected_since
        if since is not None and membership.clock - since > _COLLECTION_TIMEOUT:
            logger.warning("Node %s did not collect unit %s", unit.node, unit.id)
            membership.suspend_node(unit.node)
            return True
        return False

    def _release_unit(self, unit: ActiveUnit) -> None:
        state, work = self._state, unit.assignment.work
        state.units.remove_unit(unit)
        if isinstance(work, BuildWork):
            for run in state.runs.values():
                run.mark_artifacts(unit.assignment.claims)
        elif isinstance(work, FetchWork):
            owner = state.runs.get(unit.assignment.job_id)
            for scene_key, targets in zip(unit.assignment.claims, work.fills.values(), strict=True):
                state.held_scenes[unit.node].add(scene_key)
                for target in targets:
                    state.held_scenes[target.node].add(scene_key)
                    if owner:
                        owner.dirty_groups.add(owner.groups[target.group_index])

    def _follow_membership(self) -> None:
        """Move groups off nodes that left or restarted, and look for tiles on nodes that returned."""
        membership = self._state.membership
        boot_ids = {name: node.boot_id for name, node in membership.schedulable_nodes.items()}
        liveness = set(membership.up_nodes), membership.awaited_nodes
        if boot_ids == self._boot_ids and liveness == self._liveness:
            return
        departed = {name for name, _ in self._boot_ids.items() - boot_ids.items()}
        has_arrivals = bool(boot_ids.items() - self._boot_ids.items())
        self._boot_ids, self._liveness = boot_ids, liveness
        for run in self._state.runs.values():
            run.dirty_groups.update(group for group in run.groups if not group.is_finished)
            for group in run.groups:
                if group.tiles.node in departed:
                    run.unplace_group(group)
                elif has_arrivals and group.waiting_mask:
                    run.unplaced_groups.add(group)

    def _dispatch_exports(self) -> None:
        state = self._state
        for job_id, export in state.exports.items():
            if export.failure or export.object_id in state.units.by_claim:
                continue
            item = state.view.objects.get_object(export.object_id)
            nodes = state.membership.schedulable_nodes
            names = [name for name in nodes if not state.membership.is_backing_off(name)]
            if names and (item is None or state.membership.is_object_lost(item)):
                name = random.choice(names)
                claims = (export.object_id,)
                assignment = Assignment(job_id, export.unit.user, nodes[name].boot_id, claims, ExportWork())
                state.units.create_unit(name, assignment, state.membership.clock)

    async def _commit_assignments(self, deletions: dict[str, bytes | None]) -> None:
        state, writes = self._state, dict(deletions)
        for unit in state.units.uncommitted:
            writes[unit.key] = encode(unit.assignment)
            _UNITS_ASSIGNED.labels(unit.assignment.work.__struct_config__.tag).inc()
            if run := state.runs.get(unit.assignment.job_id):
                run.totals["units_dispatched"] += 1
        state.units.uncommitted.clear()
        await state.leadership.commit_batches(writes)
