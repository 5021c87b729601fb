"""Checks of stamps, saved artifacts and transfers. Each `check_*` function yields its violations."""

import itertools
from collections import defaultdict

from tests.faults.history.requests import CUBE_FIELDS, MODEL_FIELDS, get_label

# Seconds without a fault in which a node must learn that another one has finished its unit.
REVOCATION_TIMEOUT = 15


def check_stamps(index):
    """A stamp belongs to one set of inputs, and unchanged inputs have one stamp."""
    inputs_by_stamp, stamps_by_inputs = {}, {}
    for job, cell_id, cell in index.list_cells("done"):
        pairs = [(cell["cube_stamp"], (cell_id, get_label(job.variant, CUBE_FIELDS)))]
        if job.variant["entry_point"]:
            pairs.append(
                (cell["prediction_stamp"], (cell["cube_stamp"], get_label(job.variant, MODEL_FIELDS)))
            )
        for stamp, inputs in pairs:
            first_inputs, first_job = inputs_by_stamp.setdefault(stamp, (inputs, job))
            if first_inputs != inputs:
                names = [name for name, value in job.variant.items() if first_job.variant[name] != value]
                yield f"jobs {first_job.id} and {job.id} differ in {names}, but share stamp {stamp}"
            if job.is_stable and stamps_by_inputs.setdefault(inputs, stamp) != stamp:
                yield f"job {job.id} cell {cell_id} has a new stamp for unchanged inputs"


def check_single_answer(index):
    """While a job retains a done cell, all jobs see one marker and one answer for each of its stamps."""
    observations = defaultdict(list)
    for job, event in index.list_job_events("manifest"):
        for cell in event["cells"].values():
            if cell and cell["state"] == "done" and event["end"] < job.delete_requested_at:
                for stamp in filter(None, (cell["cube_stamp"], cell["prediction_stamp"])):
                    if stamp in event["markers"]:
                        observations["markers", stamp].append((job, event, event["markers"][stamp]))
                    else:
                        yield f"job {job.id} has a done cell without the object {stamp}"
    for job, event in index.list_job_events("read"):
        for cell_id, value in event["predictions"].items():
            if isinstance(value, dict) and cell_id in job.cells and event["end"] < job.delete_requested_at:
                stamp = job.cells[cell_id]["prediction_stamp"]
                observations["answers", stamp].append((job, event, value["nonce"]))
    for job, cell_id, cell in index.list_cells("done"):
        for key in itertools.product(("markers", "answers"), (cell["cube_stamp"], cell["prediction_stamp"])):
            values = {
                value
                for observed_job, event, value in observations[key]
                if observed_job is job or job.cell_times[cell_id] < event["start"]
                if event["end"] < job.delete_requested_at
            }
            if len(values) > 1:
                yield f"stamp {key[1]} of cell {cell_id} has the {key[0]} {sorted(values)}"


def get_fault_free_seconds(index, start, end):
    """Return the length of the longest part of the interval in which no machine fault was in force."""
    longest_seconds = 0
    outages = [event for event in index.events["fault"] if event["role"] != "archive"]
    for event in sorted(outages + index.events["recovery"], key=lambda event: event["start"]):
        if event["start"] < end:
            longest_seconds, start = max(longest_seconds, event["start"] - start), max(start, event["end"])
    return max(longest_seconds, end - start)


def list_late_invocations(index):
    """Return (invocation, job, cell id) for each model invocation on a cell that was saved and retained."""
    saved_cells = defaultdict(list)
    for job, cell_id, _ in index.list_cells("done"):
        if job.is_stable:
            saved_cells[get_label(job.variant), *index.geoboxes[cell_id].position].append((job, cell_id))
    late_invocations = []
    for event in index.events["invocation"]:
        candidates = [
            (job.cell_times[cell_id], job.id, cell_id)
            for job, cell_id in saved_cells[event["label"], *event["position"]]
            if job.cell_times[cell_id] < event["end"] < job.delete_requested_at
        ]
        if candidates:
            _, job_id, cell_id = min(candidates)
            late_invocations.append((event, index.jobs[job_id], cell_id))
    return late_invocations


def check_no_rebuild(index):
    """The model runs on a saved cell only on a node that can still hold an assignment from before."""
    for event, job, cell_id in list_late_invocations(index):
        saved_at = job.cell_times[cell_id]
        is_restarted = event["node_age"] < event["end"] - saved_at
        if is_restarted or get_fault_free_seconds(index, saved_at, event["end"]) > REVOCATION_TIMEOUT:
            yield (
                f"job {job.id} cell {cell_id} was done at {saved_at:.1f}, but its model ran again at "
                f"{event['end']:.1f} on {event['host']}, whose node was {event['node_age']:.1f} s old"
            )


def check_answer_origin(index):
    """An answer of the nondeterministic model comes from an invocation for that cell and request."""
    origins = {event["nonce"]: (event["label"], event["position"]) for event in index.events["invocation"]}
    for job, event in index.list_job_events("read"):
        for cell_id, value in event["predictions"].items():
            expected_origin = get_label(job.variant), index.geoboxes[cell_id].position
            if isinstance(value, dict) and origins.get(value["nonce"]) != expected_origin:
                yield f"job {job.id} cell {cell_id} has the answer of {origins.get(value['nonce'])}"


def check_copies(index):
    """Two nodes serve each artifact when it is first done and after recovery, and none is ever lost."""
    for event in index.events["copies"]:
        for stamp, count in event["counts"].items():
            if count < 2:
                yield f"object {stamp} has {count} copies at {event['end']:.1f}"
    for event in index.list_successes("verify"):
        if event["reply"]["lost"]:
            yield f"verify reports lost objects at {event['end']:.1f}: {event['reply']['lost']}"


def check_downloads(index):
    """A download that succeeds has every cell that was done before it began, and no failed cell."""
    for job, event in index.list_job_events("download"):
        for cell_id, cell in job.cells.items() if "error" not in event else ():
            is_saved = cell["state"] == "done" and job.cell_times[cell_id] < event["start"]
            if is_saved and cell_id not in event["cell_ids"]:
                yield f"the download of job {job.id} at {event['end']:.1f} lacks the done cell {cell_id}"
            if cell["state"] == "failed" and cell_id in event["cell_ids"]:
                yield f"the download of job {job.id} has the failed cell {cell_id}"


def check_transfers(index):
    """Without faults no byte is fetched twice, the connection cap holds, and a rerun fetches nothing."""
    for event in index.events["fault_free_transfers"]:
        covered_ends = defaultdict(int)
        for transfer in sorted(event["transfers"], key=lambda transfer: transfer["start"]):
            granule = transfer["item_id"], transfer["band"]
            if transfer["sent_bytes"] and transfer["start"] < covered_ends[granule]:
                yield f"granule {granule} was fetched twice from byte {transfer['start']}"
            covered_ends[granule] = max(covered_ends[granule], transfer["start"] + transfer["sent_bytes"])
            # The archive logs a transfer's end late, so a connection counts only during the fixed latency.
            delays = [transfer["started_at"] - other["started_at"] for other in event["transfers"]]
            if (count := sum(0 <= delay < event["latency"] for delay in delays)) > event["max_connections"]:
                yield f"{count} archive connections were open, above max_connections"
    for event in index.events["rerun_transfers"]:
        if event["transfers"]:
            yield f"unchanged reruns caused {len(event['transfers'])} transfers: {event['transfers'][0]}"
