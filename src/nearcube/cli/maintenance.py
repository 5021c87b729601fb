"""Commands that check and clean the store."""

from typing import Annotated

import typer

from nearcube.cli.output import ExitStatus, JsonOption, print_result
from nearcube.client.api import Client
from nearcube.client.progress import format_bytes

app = typer.Typer()


@app.command("verify")
def verify_objects(
    job_id: Annotated[
        str | None, typer.Argument(metavar="[JOB]", help="By default, the whole store.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Check stored copies against their checksums.

    Damaged copies are repaired. The exit status is 1 if an object is lost or a node was not checked.
    """
    report = Client().verify_objects(job_id)
    lines = [f"{report['checked']:,} checked, {len(report['damaged'])} damaged, {len(report['lost'])} lost."]
    labels = {"damaged": "damaged", "lost": "lost", "unreachable_nodes": "unreachable node"}
    lines += [f"{label}: {name}" for key, label in labels.items() for name in report[key]]
    print_result(report, as_json, "\n".join(lines))
    if report["lost"] or report["unreachable_nodes"]:
        raise typer.Exit(ExitStatus.ERROR)


@app.command("gc")
def collect_garbage(
    evict_tiles: Annotated[bool, typer.Option("--evict-tiles", help="Also delete cached imagery.")] = False,
    after_recovery: Annotated[
        bool,
        typer.Option(
            "--after-recovery", help="Also delete the data of jobs and imports that the catalog lost."
        ),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Delete the artifacts that no job references."""
    report = Client().collect_garbage(evict_tiles=evict_tiles, after_recovery=after_recovery)
    text = f"Deleted {report['deleted_objects']:,} objects and freed {format_bytes(report['freed_bytes'])}."
    print_result(report, as_json, text)
