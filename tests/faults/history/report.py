"""Runs every check on a history, and summarizes runs."""

import math
from collections import Counter

from tests.faults.history import check_artifacts, check_jobs, check_pixels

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
    counts["ranges refused with 412"] = sum(
        event["refused_count"] for event in index.events["audit_finished"]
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
