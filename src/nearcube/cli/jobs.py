"""Commands that inspect and control existing jobs."""

import time
from typing import Annotated

import typer

from nearcube.cli.job_reports import JobArgument, format_fetch_plan, format_status, report_final_status
from nearcube.cli.output import JsonOption, format_table, print_json, print_result, print_text
from nearcube.client.api import Client

app = typer.Typer()


@app.command("jobs")
def list_jobs(as_json: JsonOption = False) -> None:
    """List the jobs."""
    statuses = Client().list_jobs()
    rows = []
    for status in statuses:
        submitted = time.strftime("%Y-%m-%d %H:%M", time.localtime(status.submitted_at))
        counts = (status.cells.done, status.cells.failed, status.cells.total)
        rows.append((status.job_id, status.user, status.kind, submitted, status.state, *counts))
    headers = ["JOB", "USER", "KIND", "SUBMITTED", "STATE", "DONE", "FAILED", "CELLS"]
    print_result(statuses, as_json, format_table(headers, rows))


@app.command("status")
def show_status(job_id: JobArgument, as_json: JsonOption = False) -> None:
    """Show a job's state and counts."""
    status = Client().get_job(job_id).get_status()
    print_result(status, as_json, format_status(status))


@app.command("wait")
def wait_for_job(
    job_id: JobArgument,
    timeout: Annotated[
        float | None, typer.Option(min=0, help="Exit with status 1 after this many seconds.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show progress until a job is final."""
    job = Client().get_job(job_id)
    report_final_status(job, job.wait(timeout), as_json)


@app.command("cells")
def list_cells(
    job_id: JobArgument,
    failed: Annotated[bool, typer.Option("--failed", help="List only the failed cells.")] = False,
    as_json: JsonOption = False,
) -> None:
    """List the state of each cell of a job."""
    cells = Client().get_job(job_id).list_cells(failed_only=failed)
    if as_json:
        print_json(cells)
        return
    # The last line of a traceback names the exception.
    rows = (
        (cell.cell_id, cell.state, cell.reason, (cell.message or "").strip().split("\n")[-1])
        for cell in cells
    )
    print_text(format_table(["CELL", "STATE", "REASON", "MESSAGE"], rows))


@app.command("fetch-plan")
def show_fetch_plan(job_id: JobArgument, as_json: JsonOption = False) -> None:
    """List the imagery that a job's failed cells lack."""
    plan = Client().get_job(job_id).get_fetch_plan()
    print_result(plan, as_json, format_fetch_plan(plan))


@app.command("cancel")
def cancel_job(job_id: JobArgument, as_json: JsonOption = False) -> None:
    """Cancel a job. Its saved artifacts stay."""
    status = Client().get_job(job_id).cancel()
    print_result(status, as_json, format_status(status))


@app.command("delete")
def delete_job(job_id: JobArgument, as_json: JsonOption = False) -> None:
    """Delete a final job. `gc` then frees the artifacts that no other job references."""
    Client().get_job(job_id).delete()
    print_result({"job_id": job_id, "deleted": True}, as_json, f"Deleted job {job_id}.")
