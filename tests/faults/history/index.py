"""Arranges a history by job and by stamp for the checks."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from tests.faults.history.history import read_events
from tests.faults.history.observer import FINAL_STATES


@dataclass(frozen=True)
class Geobox:
    epsg: int
    left: float
    top: float
    resolution: float
    width: int
    height: int

    @property
    def bounds(self):
        right, bottom = self.left + self.width * self.resolution, self.top - self.height * self.resolution
        return self.left, bottom, right, self.top

    @property
    def position(self):
        """The EPSG code and the first pixel's centre, by which a model identifies its cell."""
        return [self.epsg, round(self.left + self.resolution / 2), round(self.top - self.resolution / 2)]


@dataclass
class Job:
    """An accepted job. A time is infinite if the event never happened."""

    id: str
    variant: dict
    is_stable: bool
    submitted_at: float
    accepted_at: float
    planned_at: float = math.inf  # This and the next are the times at which a client had seen it.
    finished_at: float = math.inf
    cancel_requested_at: float = math.inf
    delete_requested_at: float = math.inf
    deleted_at: float = math.inf
    status: list | None = None  # The first final one: state, total, done, failed, error.
    cells: dict = field(default_factory=dict)  # The first final result of each cell.
    cell_times: dict = field(default_factory=dict)


class HistoryIndex:
    """The history in `directory`."""

    def __init__(self, directory):
        self.directory = directory
        self.all_events = read_events(directory / "history.jsonl")
        self.events = defaultdict(list)
        for event in self.all_events:
            self.events[event["kind"]].append(event)
        self.geoboxes = {event["cell_id"]: Geobox(**event["geobox"]) for event in self.events["geobox"]}
        self.jobs = {}
        for event in self.list_successes("submit"):
            job = Job(event["job_id"], event["variant"], event["is_stable"], event["start"], event["end"])
            self.jobs.setdefault(job.id, job)
        for job, event in self.list_job_events("cancel"):
            job.cancel_requested_at = event["start"]
        for job, event in self.list_job_events("delete"):
            job.delete_requested_at = event["start"]
            job.deleted_at = math.inf if "error" in event else event["end"]
        for event in self.events["job_list"]:
            for job_id in event["jobs"].keys() & self.jobs.keys():
                job, status = self.jobs[job_id], event["jobs"][job_id]
                if status[0] != "planning":
                    job.planned_at = min(job.planned_at, event["end"])
                if status[0] in FINAL_STATES and not job.status:
                    job.status, job.finished_at = status, event["end"]
        for job, event in self.list_job_events("manifest"):
            for cell_id, cell in event["cells"].items():
                if cell and cell_id not in job.cells:
                    job.cells[cell_id], job.cell_times[cell_id] = cell, event["end"]

    def list_successes(self, kind):
        return [event for event in self.events[kind] if "error" not in event]

    def list_job_events(self, kind):
        return [(self.jobs[event["job_id"]], event) for event in self.events[kind] if event["job_id"]]

    def list_cells(self, state):
        """Return (job, cell id, result) for each cell that ended in `state`."""
        return [
            (job, cell_id, cell)
            for job in self.jobs.values()
            for cell_id, cell in job.cells.items()
            if cell["state"] == state
        ]

    def has_fault(self, name, start, end):
        """Return whether a fault called `name` was in force at some time from `start` to `end`."""
        faults = self.events["fault"]
        return any(
            fault["name"] == name and fault["start"] < end and start < fault["end"] for fault in faults
        )
