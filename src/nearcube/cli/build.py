"""Commands that plan and start jobs."""

from pathlib import Path
from typing import Annotated

import typer

from nearcube.cli.job_reports import JobArgument, format_plan, format_status, report_final_status
from nearcube.cli.output import JsonOption, print_json, print_progress, print_result, print_text
from nearcube.client.api import Client
from nearcube.client.job import Job

app = typer.Typer()

RequestArgument = Annotated[Path, typer.Argument(metavar="REQUEST", help="A YAML or JSON request file.")]
WaitOption = Annotated[bool, typer.Option("--wait", help="Show progress until the job is final.")]


@app.command("plan")
def plan_request(request: RequestArgument, as_json: JsonOption = False) -> None:
    """Show what a request would reuse, fetch and build."""
    plan = Client().plan(request)
    print_result(plan, as_json, format_plan(plan))


@app.command("submit")
def submit_request(
    request: RequestArgument,
    wait: WaitOption = False,
    trial: Annotated[
        int | None, typer.Option(min=1, metavar="N", help="Build only N cells, spread over the region.")
    ] = None,
    quiet: Annotated[bool, typer.Option("--quiet", help="Print only the job id.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Start a build."""
    if quiet and (wait or as_json):
        raise typer.BadParameter("--quiet excludes --wait and --json")
    job = Client().submit(request, trial=trial)
    if quiet:
        print_text(job.id)
    else:
        _report_new_job(job, wait, as_json)


@app.command("prefetch")
def prefetch_request(request: RequestArgument, wait: WaitOption = False, as_json: JsonOption = False) -> None:
    """Fetch a request's imagery without building."""
    _report_new_job(Client().prefetch(request), wait, as_json)


@app.command("retry")
def retry_job(job_id: JobArgument, wait: WaitOption = False, as_json: JsonOption = False) -> None:
    """Start a new job that completes a job's failed cells."""
    _report_new_job(Client().get_job(job_id).retry(), wait, as_json)


@app.command("schema")
def print_schema(as_json: JsonOption = False) -> None:
    """Print the JSON Schema of request files."""
    from nearcube.spec.request import get_request_schema

    print_json(get_request_schema())


def _report_new_job(job: Job, wait: bool, as_json: bool) -> None:
    if wait:
        print_progress(f"Submitted job {job.id}. It keeps running if this command is interrupted.")
        report_final_status(job, job.wait(), as_json)
    else:
        status = job.last_status or job.get_status()
        print_result(status, as_json, format_status(status))
