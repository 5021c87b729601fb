"""The real scheduler, with simulated nodes, catalog and time."""

import asyncio
import datetime
import json
from collections import Counter
from dataclasses import dataclass, field
from functools import cache
from types import SimpleNamespace
from unittest.mock import patch

import shapely
import zstandard

from nearcube.catalog import keys
from nearcube.catalog.interface import Entry
from nearcube.controller import planner
from nearcube.controller.job_run import JobRun
from nearcube.controller.leader_state import LeaderState
from nearcube.controller.membership import CONTROLLER_HEARTBEAT_INTERVAL, Membership
from nearcube.controller.placement import place_groups
from nearcube.controller.scheduler import Scheduler
from nearcube.controller.view import CatalogView
from nearcube.spec.encoding import encode
from nearcube.spec.grid import compute_footprints, select_groups
from nearcube.spec.node_calls import Coverage
from nearcube.spec.records import ControllerRecord, Heartbeat, JobRecord, NodeRecord, ObjectRecord
from nearcube.spec.request import parse_request
from nearcube.spec.results import JobStatus
from nearcube.spec.scenes import Granule, Scene
from nearcube.spec.settings import CatalogSettings, ControllerSettings
from nearcube.spec.source import Source
from nearcube.spec.units import UnitReport

SOURCE = Source("s2", "http://127.0.0.1:1/", "sentinel-2-l2a", "sentinel-2-l2a")
GROUP_CELL_COUNT = 25
COPY_BYTES_PER_SECOND = 400e6


@cache
def create_plan(group_count, end_day=30):
    """Return the plan of `group_count` full groups in a column. Plans share stamps if `end_day` is equal."""
    request = {
        "source": SOURCE.name,
        "region": {"bbox": [480000, 5500000, 510000, 5500000 + 27500 * group_count], "crs": "EPSG:32632"},
        "dates": {"start": "2024-01-01", "end": f"2024-03-{end_day:02}"},
        "bands": ["B02", "B03", "B04", "B08"],
    }
    summary = planner.summarize_request(json.dumps(request).encode(), {SOURCE.name: SOURCE}, None)
    scenes = []
    for day in range(1, 29):
        time = datetime.datetime(2024, 2, day, 10, tzinfo=datetime.UTC).timestamp()
        mask, *bands = (Granule(f"{day}{name}", name, "") for name in ("SCL", *request["bands"]))
        scenes.append(
            (Scene(str(day), str(day), time, "", 32632, tuple(bands), mask), shapely.box(0, 40, 20, 80))
        )
    parsed = parse_request(summary.request_json)
    groups = select_groups(parsed)
    footprints = compute_footprints([cell for group in groups for cell in group.cells])
    return planner.assemble_plan(
        planner.PlanningInput(summary, {}, [], {}, None), parsed, groups, footprints, scenes
    )


@dataclass
class SimulatedNode:
    slowdown: float = 1.0
    worker_count: int = 2
    finish_times: dict = field(default_factory=dict)  # Of the running cells, by (unit, artifact id).


class SimulatedCluster:
    """A cell takes its job's `cell_seconds` times its node's `slowdown`, plus the time to copy its tiles."""

    def __init__(self, directory, nodes, time_step=0.05):
        self.nodes = nodes
        self.time = 0.0
        self.start_counts = Counter()  # By artifact id.
        self.built_counts = Counter()  # By node.
        self.finish_times = {}  # By job id.
        self._time_step = time_step
        self._cell_seconds = {}
        self._view = view = CatalogView(None, directory)
        settings = ControllerSettings(
            name="",
            bind_host="",
            port=0,
            url="",
            data_dir="",
            catalog=CatalogSettings(),
            cluster_token="",
            replica_count=1,
        )
        view.objects.create_indexes()
        self.state = LeaderState(view, Membership(view, settings), None, None, self, 1)
        self.state.copy_bytes_per_second = COPY_BYTES_PER_SECOND
        for name, node in nodes.items():
            self.write_keys(
                {
                    keys.NODES + name: encode(NodeRecord(name, "boot", 0, "", node.worker_count)),
                    keys.HEARTBEATS + name: encode(Heartbeat("boot", 1 << 40, 0, 0)),
                }
            )

    def write_keys(self, writes):
        revision = self._view.revision + 1
        self._view._apply_entries(
            [Entry(key, value or b"", revision, value is None) for key, value in writes.items()]
        )

    def silence_nodes(self, names, seconds):
        """Advance the membership clock by `seconds`, without heartbeats of the nodes `names`."""
        heartbeats = {
            keys.HEARTBEATS + name: encode(self._view.heartbeats[name])
            for name in self.nodes.keys() - set(names)
        }
        for _ in range(round(seconds / CONTROLLER_HEARTBEAT_INTERVAL)):
            self.write_keys({keys.CONTROLLERS: encode(ControllerRecord("", "", 0))} | heartbeats)

    async def commit_batches(self, writes):
        self.write_keys(writes)

    async def add_job(self, holders, cell_seconds, user="user", end_day=30):
        """Start a job with a group for each item of `holders`: the nodes that have the group's tiles."""
        job = JobRecord(JobStatus(f"job{len(self._cell_seconds)}", "running", "build", user, 0.0), "")
        run = self.state.runs[job.status.job_id] = JobRun(job, create_plan(len(holders), end_day))
        self._cell_seconds[run.job_id] = cell_seconds
        self.write_keys({keys.JOBS + run.job_id: encode(job)})
        await self.state.refresh_run(run)
        inventory = {
            group.key: dict.fromkeys(names, Coverage(group.cell_masks, group.cell_masks))
            for group, names in zip(run.plan.groups, holders, strict=True)
        }
        place_groups(self.state, run, run.groups, inventory)
        return run

    async def run_jobs(self, timeout=1000.0, observe_step=lambda: None):
        """Advance time until every job is finished, and return the time."""
        clock = SimpleNamespace(monotonic=lambda: self.time, thread_time=lambda: 0.0)
        with patch.multiple("nearcube.controller.scheduler", time=clock, _MIN_PASS_INTERVAL=0):
            async with asyncio.TaskGroup() as tasks:
                scheduler = tasks.create_task(Scheduler(self.state).run())
                while self.finish_times.keys() != self.state.runs.keys():
                    assert self.time < timeout, [run.counts for run in self.state.runs.values()]
                    self.state.scheduler_wakeup.set()
                    await self.state.scheduler_pass.wait()
                    for run in self.state.runs.values():
                        if run.is_finished:
                            self.finish_times.setdefault(run.job_id, self.time)
                    observe_step()
                    self.time += self._time_step
                    for name, node in self.nodes.items():
                        self._finish_cells(name, node)
                        self._start_cells(name, node)
                scheduler.cancel()
        return max(self.finish_times.values())

    def _finish_cells(self, name, node):
        for (unit, object_id), finish_time in list(node.finish_times.items()):
            if unit.id not in self.state.units.by_id:
                del node.finish_times[unit, object_id]
            elif finish_time <= self.time + 1e-9:
                del node.finish_times[unit, object_id]
                record = ObjectRecord("cube", "", "", 0, (name,), unit.assignment.job_id)
                self.write_keys({keys.OBJECTS + object_id: encode(record)})
                self.built_counts[name] += 1
                if not unit.unfinished_ids:
                    self.write_keys({keys.REPORTS + unit.id: zstandard.compress(encode(UnitReport()))})

    def _start_cells(self, name, node):
        units = self.state.units.by_node[name].values()
        cells = [
            (unit, item)
            for unit in units
            for item in unit.unfinished_ids
            if (unit, item) not in node.finish_times
        ]
        while cells and len(node.finish_times) < node.worker_count:
            running_counts = Counter(unit.assignment.user for unit, _ in node.finish_times)
            unit, object_id = min(cells, key=lambda cell: running_counts[cell[0].assignment.user])
            cells.remove((unit, object_id))
            job_id, tile_node = unit.assignment.job_id, unit.assignment.work.tile_node
            seconds = self._cell_seconds[job_id] * node.slowdown
            if tile_node != name:
                seconds += (
                    self.state.runs[job_id].costs.estimate_copy_seconds(self.state.copy_bytes_per_second)
                    * self.nodes[tile_node].slowdown
                )
            node.finish_times[unit, object_id] = self.time + seconds
            self.start_counts[object_id] += 1
