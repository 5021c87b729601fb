"""`nearcube demo`: a whole build on a temporary cluster, from a simulated archive."""

import shlex
import signal
import sys
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from nearcube.cli.job_reports import format_status, report_final_status
from nearcube.cli.output import JsonOption, print_progress, print_result

app = typer.Typer()


@app.command("demo")
def run_demo(
    directory: Annotated[Path, typer.Option("--dir", file_okay=False, help="Where to write the map.")] = Path(
        "nearcube-demo"
    ),
    keep_running: Annotated[
        bool, typer.Option("--keep-running", help="Keep the cluster up until Ctrl-C.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Build a crop map from simulated imagery."""
    from nearcube.cli import demo_environment

    for signal_number in (
        signal.SIGTERM,
        signal.SIGHUP,
    ):  # The daemons are detached, so they must be stopped.
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    directory.mkdir(parents=True, exist_ok=True)
    mosaic_path, image_path = (directory.resolve() / name for name in ("crop-map.tif", "crop-map.png"))
    print_progress("Starting a simulated archive and a cluster...")
    with (
        tempfile.TemporaryDirectory(prefix="nearcube-demo-") as temporary_name,
        demo_environment.start_environment(Path(temporary_name)) as environment,
    ):
        job = environment.client.submit(environment.request_path)
        status = job.wait()
        if status.state != "done":
            report_final_status(job, status, as_json)
        job.export(mosaic_path, progress=False)
        demo_environment.write_image(mosaic_path, image_path)
        text = f"{format_status(status)}\nGeoTIFF: {mosaic_path}\nMap: {image_path}"
        print_result({"map": image_path, "mosaic": mosaic_path, "job": status}, as_json, text)
        if keep_running:
            print_progress(
                f"The status page is at {environment.client.connection.url}. Its token is in this file:\n"
                f"  export NEARCUBE_CONFIG={shlex.quote(str(environment.configuration_path))}\n"
                f"  nearcube plan {shlex.quote(str(environment.request_path))}\n"
                "Press Ctrl-C to stop the cluster and delete its data."
            )
            while True:
                signal.pause()
