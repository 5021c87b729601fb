"""Checks of jobs and operations. Each `check_*` function yields a message for each violation."""

from collections import Counter

from tests.faults.history.observer import FINAL_STATES

HEARTBEAT_SLACK = 5  # Seconds for which the leader may still take a disk for full.


def is_error_allowed(index, event):
    if event.get("is_required") or event["kind"] not in ("read", "download", "import"):
        return False
    if event["error"] == "UnavailableError":
        return True
    job = index.jobs.get(event.get("job_id"))
    if job and job.delete_requested_at < event["end"]:
        return event["error"] in ("NotFoundError", "ConflictError", "InvalidRequestError", "NearcubeError")
    is_out_of_space = event["error"] == "OutOfSpaceError" or "space" in event["message"]
    return is_out_of_space and index.has_fault("full_disk", event["start"] - HEARTBEAT_SLACK, event["end"])


def check_operations(index):
    """Only a read or an import during faults may fail, and only with a documented error. Nothing is stuck."""
    for event in index.all_events:
        if "error" in event and not is_error_allowed(index, event):
            subject = " ".join(
                str(event[key]) for key in ("kind", "name", "method", "job_id") if key in event
            )
            yield f"{subject} at {event['end']:.1f}: {event['error']}: {event['message']}"
    for event in index.events["unexpected_status"]:
        yield f"at {event['end']:.1f}: {event['message']}"
    if not index.events["audit_finished"]:
        yield "the final audit did not run"


def check_accepted_jobs(index):
    """An accepted job exists until it is deleted and never afterwards, and a key gives one job."""
    job_ids_by_key = {}
    for event in index.list_successes("submit"):
        if job_ids_by_key.setdefault(event["key"], event["job_id"]) != event["job_id"]:
            yield f"one idempotency key gave jobs {job_ids_by_key[event['key']]} and {event['job_id']}"
    known_ids = index.jobs.keys() | {id for event in index.events["earlier_jobs"] for id in event["job_ids"]}
    for event in index.events["job_list"]:
        for job_id in event["jobs"].keys() - known_ids:
            yield f"job {job_id} exists, but no submission returned it"
        for job in index.jobs.values():
            is_retained = job.accepted_at < event["start"] and event["end"] < job.delete_requested_at
            if is_retained and job.id not in event["jobs"]:
                yield f"accepted job {job.id} is missing from the job list"
            if job.deleted_at < event["start"] and job.id in event["jobs"]:
                yield f"deleted job {job.id} is listed again"
    for job, event in index.list_job_events("not_found"):
        if event["end"] < job.delete_requested_at:
            yield f"accepted job {job.id} got 404 at {event['end']:.1f}: {event['message']}"


def check_final_states(index):
    """No reply contradicts a final state that a client had received before the request was sent."""
    for event in index.events["job_list"]:
        for job_id, status in event["jobs"].items():
            if (job := index.jobs.get(job_id)) and job.finished_at < event["start"] and status != job.status:
                yield f"job {job_id} was {job.status} at {job.finished_at:.1f}, and later {status}"
    for job, event in index.list_job_events("manifest"):
        for cell_id, cell in job.cells.items():
            later_cell = event["cells"].get(cell_id) or {}
            is_changed = any(later_cell.get(name) != cell[name] for name in cell.keys() - {"message"})
            if (
                job.cell_times[cell_id] < event["start"]
                and event["end"] < job.delete_requested_at
                and is_changed
            ):
                yield (
                    f"job {job.id} cell {cell_id} was {cell['state']} ({cell['reason']}) at "
                    f"{job.cell_times[cell_id]:.1f}, and {later_cell.get('state', 'pending')} "
                    f"({later_cell.get('reason')}) at {event['end']:.1f}"
                )


def check_cell_accounting(index):
    """Every cell of a final job is final, the counts match, and a region always has the same cells."""
    cell_ids_by_region = {}
    for job, event in index.list_job_events("manifest"):
        region, cell_ids = str(job.variant["region"]), set(event["cells"])
        if cell_ids and cell_ids_by_region.setdefault(region, cell_ids) != cell_ids:
            yield f"job {job.id} has other cells than an earlier job of region {region}"
        if job.finished_at < event["start"] and event["end"] < job.delete_requested_at:
            counts = Counter(cell and cell["state"] for cell in event["cells"].values())
            if counts[None] or job.status[1:4] != [len(cell_ids), counts["done"], counts["failed"]]:
                yield f"job {job.id} has status {job.status}, but its cells are {dict(counts)}"
    for job in index.jobs.values():
        state, total_count, done_count, failed_count, error = job.status or [None] * 5
        if state not in FINAL_STATES:
            yield f"job {job.id} never became final"
        elif state == "cancelled" and job.finished_at < job.cancel_requested_at:
            yield f"job {job.id} is cancelled, but no client cancelled it"
        elif (state == "done" and not 0 < done_count == total_count) or (
            state == "failed" and not failed_count
        ):
            yield f"job {job.id} has the inconsistent status {job.status}"
        elif (
            state == "failed"
            and error
            and not index.has_fault("full_disk", job.submitted_at, job.finished_at)
        ):
            yield f"job {job.id} failed as a whole: {error}"
