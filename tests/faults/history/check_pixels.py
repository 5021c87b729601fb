"""Compares results and failure reasons with the oracle. Each `check_*` function yields its violations."""

import itertools
from collections import defaultdict
from functools import cache
from unittest import mock

from tests.faults.history import model
from tests.faults.history.check_jobs import HEARTBEAT_SLACK
from tests.faults.history.imagery import get_date
from tests.faults.history.requests import CUBE_FIELDS, get_label
from tests.support import oracle


class Expectations:
    """The oracle's cubes. An archive state is a tuple of the indices of the changes that it includes."""

    def __init__(self, index):
        self._index = index
        archive = index.events["archive"][0]
        self.changes = index.list_successes("change")
        self.gaps = set(map(tuple, archive["gaps"]))
        self.first_mutable_date = archive["first_mutable_date"]
        self.has_checksums = "file:checksum" in archive["items"][0]["assets"]["red"]
        self._items = archive["items"]
        for item in self._items + [change["item"] for change in self.changes]:
            for asset in item["assets"].values():
                asset["href"] = str(index.directory / asset["href"])
        self._cubes, self._windows, self._open_window = {}, {}, oracle.SourceWindow

    def _get_window(self, item, asset, geobox, margin):
        key = item["assets"][asset]["href"], geobox, margin
        if key not in self._windows:
            self._windows[key] = self._open_window(item, asset, geobox, margin)
        return self._windows[key]

    def list_changes(self, job):
        """Return (index, change, whether a search shows it) for the changes within the job's dates."""
        return [
            (change_index, change, self.has_checksums or not change["band"])
            for change_index, change in enumerate(self.changes)
            if get_date(change["item"]) <= job.variant["dates"]["end"]
        ]

    def list_states(self, job):
        """Return the archive states that `job` may have pinned.

        Without checksums, a replaced file keeps its version, so a job may use either revision, but only one.
        """
        options = []
        for change_index, change, is_visible in self.list_changes(job):
            if is_visible and change["end"] < job.submitted_at:
                options.append([(change_index,)])
            elif change["start"] < (job.planned_at if is_visible else job.finished_at):
                options.append([(), (change_index,)])
        return [sum(parts, ()) for parts in itertools.product(*options)]

    def get_cube(self, variant, cell_id, state=()):
        """Return the summary of the expected cube, and the (item id, asset) pairs that it needs."""
        key = get_label(variant, CUBE_FIELDS[1:]), cell_id, state
        if key not in self._cubes:
            changed_items = [self.changes[change_index]["item"] for change_index in state]
            items = list({item["id"]: item for item in self._items + changed_items}.values())
            geobox = self._index.geoboxes[cell_id]
            with mock.patch.object(oracle, "SourceWindow", self._get_window):  # Reads each window once.
                cube = oracle.build_expected_cube(items, geobox, variant)
            arrays = cube.bands | ({} if cube.clear_count is None else {"clear_count": cube.clear_count})
            summary = model.summarize_arrays(geobox.epsg, geobox.position[1:], cube.dates, arrays)
            self._cubes[key] = summary, cube.used_assets
        return self._cubes[key]

    def get_result(self, job, kind, cell_id, state):
        summary, _ = self.get_cube(job.variant, cell_id, state)
        if kind == "cubes":
            return summary
        geobox = self._index.geoboxes[cell_id]
        shape = (4, 4) if job.variant["entry_point"] == "predict_nonce" else (geobox.height, geobox.width)
        raster = model.create_raster(summary, shape, job.variant["revision"], job.variant["parameter"])
        return model.digest_plane(raster)

    def list_needed_gaps(self, job, cell_id):
        return set() if job.is_stable else self.get_cube(job.variant, cell_id)[1] & self.gaps


get_expectations = cache(Expectations)


def check_results(index):
    """Every cube and prediction that was read of a job equals the oracle's for one state of the archive."""
    expectations, remaining_states = get_expectations(index), {}
    for job, event in index.list_job_events("read"):
        for kind in ("cubes", "predictions"):
            for cell_id, value in event[kind].items():
                actual = value["inputs"] if kind == "predictions" and isinstance(value, dict) else value
                states = remaining_states.setdefault(job.id, expectations.list_states(job))
                expected = {state: expectations.get_result(job, kind, cell_id, state) for state in states}
                if matching_states := [state for state in states if expected[state] == actual]:
                    remaining_states[job.id] = matching_states
                else:
                    yield (
                        f"job {job.id} cell {cell_id}: {event['method']} gave the {kind} {actual}; "
                        f"expected, by archive state, {expected}"
                    )


def list_gap_imports(index, job):
    events = index.events["import"]
    return [event for event in events if event["name"] == "gaps" and event["source"] == job.variant["source"]]


def is_failure_justified(index, job, cell_id, reason):
    expectations, failed_at = get_expectations(index), job.cell_times[cell_id]
    is_mutable = job.variant["dates"]["end"] >= expectations.first_mutable_date
    is_corrupted = is_mutable and index.has_fault("archive_corrupt", 0, failed_at)
    match reason:
        case "cancelled":
            return job.cancel_requested_at < failed_at
        case "model_error":
            position = index.geoboxes[cell_id].position
            return job.variant["entry_point"] == "predict_or_raise" and model.is_rejected(position)
        case "imagery_missing":
            imports = list_gap_imports(index, job)
            is_imported = any("error" not in event and event["end"] < job.submitted_at for event in imports)
            return not is_imported and bool(expectations.list_needed_gaps(job, cell_id))
        case "no_imagery":
            return not expectations.get_cube(job.variant | {"composite": "none"}, cell_id)[0]["dates"]
        case "source_corrupt":
            return is_corrupted
        case "source_changed":
            return is_corrupted or any(
                change["start"] < failed_at and not (is_visible and change["end"] < job.submitted_at)
                for _, change, is_visible in expectations.list_changes(job)
                if change["band"]
            )
        case "out_of_space":
            return index.has_fault("full_disk", job.submitted_at - HEARTBEAT_SLACK, failed_at)
    return False


def check_failures(index):
    """A cell fails only for a cause that the run supplied. No machine fault is such a cause."""
    for job, cell_id, cell in index.list_cells("failed"):
        if not is_failure_justified(index, job, cell_id, cell["reason"]):
            time = job.cell_times[cell_id]
            yield f"job {job.id} cell {cell_id} failed as {cell['reason']} at {time:.1f}: {cell['message']}"


def check_missing_imagery(index):
    """A cell that needs a missing granule is never done, and the fetch plan names what each cell lacks."""
    expectations = get_expectations(index)
    for job, cell_id, _ in index.list_cells("done"):
        is_imported = any(event["start"] < job.cell_times[cell_id] for event in list_gap_imports(index, job))
        if not is_imported and (gaps := expectations.list_needed_gaps(job, cell_id)):
            yield f"job {job.id} cell {cell_id} is done without the granules {gaps}"
    for event in index.list_successes("fetch_plan"):
        job, listed_granules = index.jobs[event["job_id"]], defaultdict(set)
        for granule in event["plan"]["granules"]:
            for cell_id in granule["cell_ids"] if granule["reason"] == "imagery_missing" else ():
                listed_granules[cell_id].add((granule["item_id"], granule["asset"]))
        searched_ids = {cell_id for search in event["plan"]["searches"] for cell_id in search["cell_ids"]}
        for cell_id, cell in job.cells.items():
            if cell["reason"] == "imagery_missing":
                gaps, listed = expectations.list_needed_gaps(job, cell_id), listed_granules[cell_id]
                if not gaps <= listed <= expectations.gaps:
                    yield f"job {job.id} cell {cell_id} lacks {gaps}, but its fetch plan lists {listed}"
            if cell["reason"] == "no_imagery" and cell_id not in searched_ids:
                yield f"job {job.id} cell {cell_id} has no imagery and no search in its fetch plan"
