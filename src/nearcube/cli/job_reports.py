"""Text reports about jobs, and the argument and completion behaviour that job commands share."""

from collections import Counter
from typing import Annotated

import typer

from nearcube.cli.output import ExitStatus, format_table, print_result
from nearcube.client.api import Client
from nearcube.client.job import Job
from nearcube.client.progress import describe_progress, format_bytes, format_duration
from nearcube.errors import NearcubeError
from nearcube.spec.results import CellResult, FetchPlan, JobStatus, PlanSummary

_EXIT_STATUSES = {"failed": ExitStatus.FAILED_CELLS, "cancelled": ExitStatus.FAILED_CELLS}
_MAX_LISTED_STALE_CELLS = 20
_COMPLETION_TIMEOUT = 1.0


def _complete_job_id() -> list[str]:
    try:
        connection = Client().connection
        url = f"{connection.url}/v1/jobs"
        statuses = connection.http.request_json("GET", url, list[JobStatus], timeout=_COMPLETION_TIMEOUT)
    except NearcubeError:
        return []
    return [status.job_id for status in statuses]


JobArgument = Annotated[str, typer.Argument(metavar="JOB", help="A job id.", autocompletion=_complete_job_id)]


def format_status(status: JobStatus) -> str:
    """Describe a job's state and counts."""
    lines = [f"Job {status.job_id}: {status.state}"]
    if status.state != "planning":
        lines.append(describe_progress(status))
    for name, counts in (("cubes", status.cubes), ("predictions", status.predictions)):
        if counts.built or counts.reused:
            lines.append(f"{name}: {counts.built:,} built, {counts.reused:,} reused")
    lines += [f"{reason}: {count:,} cells" for reason, count in status.failures.items()]
    if status.error:
        lines.append(f"error: {status.error}")
    return "\n  ".join(lines)


def format_failures(job_id: str, cells: list[CellResult]) -> str:
    """Show one failed cell for each reason, and the commands that follow up."""
    examples = {cell.reason: cell for cell in reversed(cells) if cell.reason}
    lines = [f"{cell.cell_id}: {reason}: {cell.message}" for reason, cell in examples.items()]
    commands = ("cells --failed", "fetch-plan", "retry")
    return "\n".join([*lines, "Next:", *(f"  nearcube {command} {job_id}" for command in commands)])


def report_final_status(job: Job, status: JobStatus, as_json: bool) -> None:
    """Print the outcome of a job and exit with the corresponding status."""
    text = format_status(status)
    if status.cells.failed and not (as_json or status.error):
        text += "\n" + format_failures(job.id, job.list_cells(failed_only=True))
    print_result(status, as_json, text)
    raise typer.Exit(_EXIT_STATUSES.get(status.state, ExitStatus.SUCCESS))


def format_plan(plan: PlanSummary) -> str:
    """Describe a dry run."""
    groups = {
        "cells": plan.cells,
        "cubes": plan.cubes,
        "predictions": plan.predictions,
        "granules": plan.granules,
    }
    lines = [
        f"{name}: " + ", ".join(f"{count:,} {key.replace('_', ' ')}" for key, count in counts.items())
        for name, counts in groups.items()
    ]
    lines.append(f"scenes: {plan.scenes:,}")
    lines.append(
        f"estimate: {format_bytes(plan.bytes_to_fetch)} to fetch, "
        f"{format_bytes(plan.bytes_to_write)} to write, {format_duration(plan.expected_seconds)}"
    )
    causes = {cell_id: ", ".join(fields) for cell_id, fields in plan.stale.items()}
    if len(causes) > _MAX_LISTED_STALE_CELLS:
        lines.append(format_table(["CHANGED", "STALE CELLS"], Counter(causes.values()).most_common()))
    elif causes:
        lines.append(format_table(["STALE CELL", "CHANGED"], causes.items()))
    return "\n".join(lines)


def format_fetch_plan(plan: FetchPlan) -> str:
    """List the missing granules and the searches that found no scene."""
    rows = [(item.reason, len(item.cell_ids), item.item_id, item.asset, item.href) for item in plan.granules]
    for search in plan.searches:
        dates = f"{search.dates['start']}/{search.dates['end']}"
        bbox = ",".join(f"{value:.4f}" for value in search.bbox)
        rows.append(("no_imagery", len(search.cell_ids), dates, ",".join(search.bands), bbox))
    return (
        format_table(["REASON", "CELLS", "SCENE", "BANDS", "LOCATION"], rows)
        if rows
        else "No imagery is missing."
    )
