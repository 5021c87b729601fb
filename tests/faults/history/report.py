"""Runs every check on a history, and summarizes runs."""

import math
from collections import Counter, defaultdict

from tests.faults.history import check_artifacts, check_jobs, check_pixels
from tests.faults.history.requests import CUBE_FIELDS, get_label

CHECKS = {
    name: function
    for module in (check_jobs, check_artifacts, check_pixels)
    for name, function in vars(module).items()
    if name.startswith("check_")
}


def find_violations(index):
    """Return the distinct messages of each check that fails."""
    results = {name: list(dict.fromkeys(check(index))) for name, check in CHECKS.items()}
    return {name: messages for name, messages in results.items() if messages}


def measure_commit_delay(index, fault_time):
    """Return the seconds from `fault_time` until a client saw a cell done whose model ran after that time."""
    invocation_times = {event["nonce"]: event["end"] for event in index.events["invocation"]}
    done_times = [
        job.cell_times.get(cell_id, math.inf)
        for job, event in index.list_job_events("read")
        for cell_id, value in event["predictions"].items()
        if isinstance(value, dict) and invocation_times.get(value["nonce"], 0) > fault_time
    ]
    return min(done_times, default=math.inf) - fault_time


def count_extended_cubes(index):
    """Count the cubes first requested while the same cube with an earlier end date was saved."""
    saved_cubes, is_extended_by_stamp = defaultdict(list), {}
    for job, cell_id, cell in sorted(index.list_cells("done"), key=lambda entry: entry[0].submitted_at):
        dates = job.variant["dates"]
        earlier_jobs = saved_cubes[cell_id, get_label(job.variant | {"dates": dates["start"]}, CUBE_FIELDS)]
        is_extended = any(
            earlier_job.variant["dates"]["end"] < dates["end"]
            and earlier_job.cell_times[cell_id] < job.submitted_at < earlier_job.delete_requested_at
            for earlier_job in earlier_jobs
        )
        is_extended_by_stamp.setdefault(cell["cube_stamp"], is_extended)
        earlier_jobs.append(job)
    return sum(is_extended_by_stamp.values())


def create_report(index):
    injected, effective = Counter(), Counter()
    for fault in index.events["fault"]:
        names = [f"{fault['name']} {fault.get('failpoint') or fault['role']}"]
        names += [f"{fault['name']} mode={fault['mode']}"] if fault.get("mode", "hold") != "hold" else []
        injected.update(names)
        effective.update(names if fault.get("is_effective") else [])
    counts = Counter(f"read by {event['method']}" for event in index.list_successes("read"))
    for kind in ("cancel", "delete", "gc", "import", "invocation"):
        counts[kind] = len(index.list_successes(kind))
    for kind in ("cubes", "predictions"):
        counts[f"{kind} compared"] = sum(len(event[kind]) for event in index.events["read"])
    counts.update(f"cells failed as {cell['reason']}" for _, _, cell in index.list_cells("failed"))
    counts["jobs"], counts["cells done"] = len(index.jobs), len(index.list_cells("done"))
    counts["retry"] = sum(bool(event["retried_id"]) for event in index.events["submit"])
    counts["invocations on saved cells"] = len(check_artifacts.list_late_invocations(index))
    counts["cubes extended to a later end date"] = count_extended_cubes(index)
    for event in index.events["audit_finished"]:
        counts["ranges refused with 412"] += event["refused_count"]
        counts["ranges inside a file"] += event.get("range_count", 0)
    for event in index.list_successes("gc"):
        counts["gc with tile eviction"] += event["evict_tiles"]
        counts["objects deleted by gc"] += event["reply"]["deleted_objects"]
        counts["gc that freed bytes and deleted no object"] += bool(
            event["evict_tiles"] and event["reply"]["freed_bytes"] and not event["reply"]["deleted_objects"]
        )
    losses = [fault for fault in index.events["fault"] if fault["name"] == "lose_machine"]
    return {
        "name": index.directory.name,
        "violations": find_violations(index),
        "injected": injected,
        "effective": effective,
        "counts": counts,
        "commit_delays": [round(measure_commit_delay(index, fault["start"]), 1) for fault in losses],
    }


def format_violations(report):
    lines = [f"{report['name']}: {'FAILED' if report['violations'] else 'passed'}"]
    for name, messages in report["violations"].items():
        lines += [f"  {name} ({len(messages)}): {message[:600]}" for message in messages[:2]]
    return "\n".join(lines)


def format_summary(reports):
    injected, effective, counts = (
        sum((Counter(report[key]) for report in reports), Counter())
        for key in ("injected", "effective", "counts")
    )
    lines = ["Faults that took effect / were injected:"]
    lines += [f"  {name}: {effective[name]} / {count}" for name, count in sorted(injected.items())]
    lines += ["Operations:", *(f"  {name}: {count}" for name, count in sorted(counts.items()))]
    delays = sorted(delay for report in reports for delay in report["commit_delays"])
    lines.append(f"Seconds from the loss of a machine to the next commit: {delays}")
    failed_names = [report["name"] for report in reports if report["violations"]]
    return "\n".join([*lines, f"{len(reports)} runs, {len(failed_names)} failed: {' '.join(failed_names)}"])
