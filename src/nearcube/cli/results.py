"""Commands that bring a job's results to this machine."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from nearcube.cli.build import RequestArgument
from nearcube.cli.job_reports import JobArgument, report_final_status
from nearcube.cli.output import JsonOption, print_json, print_progress, print_result
from nearcube.client.api import Client
from nearcube.client.progress import format_bytes
from nearcube.errors import InvalidRequestError

app = typer.Typer()


@app.command("download")
def download_job(
    job_id: JobArgument,
    directory: Annotated[Path, typer.Argument(metavar="DIR", file_okay=False)],
    predictions_only: Annotated[bool, typer.Option("--predictions-only", help="Skip the cubes.")] = False,
    zarr_format: Annotated[
        int, typer.Option(min=2, max=3, help="2 writes a file for each chunk, which GDAL 3.10 can read.")
    ] = 3,
    as_json: JsonOption = False,
) -> None:
    """Save each done cell as DIR/<cell_id>. Run it again to resume."""
    job = Client().get_job(job_id)
    summary = job.download(directory, predictions_only=predictions_only, zarr_format=zarr_format)
    text = (
        f"Downloaded {summary.downloaded:,} cells ({format_bytes(summary.byte_count)}) to {directory}; "
        f"{summary.already_present:,} were already there and {summary.not_done:,} are not done."
    )
    print_result(summary, as_json, text)


@app.command("export")
def export_job(
    job_id: JobArgument,
    path: Path,
    fields: Annotated[
        Path | None, typer.Option(help="A vector file; a table gets a row for each feature.")
    ] = None,
    classes: Annotated[
        Path | None, typer.Option(exists=True, help="A YAML file of class names and colours.")
    ] = None,
    crs: Annotated[
        str | None, typer.Option(help="EPSG code of the mosaic. Default: that of most cells.")
    ] = None,
    resolution: Annotated[float | None, typer.Option(help="Pixel size of the mosaic.")] = None,
    clip: Annotated[bool, typer.Option(help="Clip the mosaic to the region.")] = True,
    as_json: JsonOption = False,
) -> None:
    """Write one file for a whole job.

    The extension of PATH selects a prediction mosaic (.tif), a table of cells, fields or samples (.gpkg,
    .parquet, .csv), or a STAC collection of the files that `download` saves beside it (.json).
    """
    job = Client().get_job(job_id)
    summary = job.export(path, fields=fields, classes=classes, crs=crs, resolution=resolution, clip=clip)
    if summary.not_done:
        print_progress(
            f"{summary.not_done:,} cells of job {job_id} are not done and have no results in {path}."
        )
    print_result(summary, as_json, f"Wrote {path} ({format_bytes(summary.byte_count)}).")


@app.command("sample")
def sample_labels(
    request: RequestArgument,
    labels: Annotated[Path, typer.Argument(help="A vector file of labelled points or polygons.")],
    path: Annotated[Path, typer.Argument(help="A .parquet, .gpkg or .csv file.")],
    id_column: Annotated[str | None, typer.Option(help="The column of LABELS with the field ids.")] = None,
    column: Annotated[
        list[str] | None, typer.Option(help="A column to copy; repeatable. Default: all.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Write the request's features at each labelled pixel."""
    from nearcube.client.export_options import select_format

    if select_format(path, labels) in ("tif", "stac"):
        raise InvalidRequestError(f"{path} must have the extension .parquet, .gpkg or .csv")
    job = Client().sample(request, labels, id_column=id_column, columns=column)
    status = job.wait()
    if status.state != "done":
        print_progress(
            f"Nothing was written. `nearcube export {job.id} PATH` collects the cells that are done."
        )
        report_final_status(job, status, as_json)
    summary = job.export(path)
    print_result(summary, as_json, f"Wrote {path} ({format_bytes(summary.byte_count)}).")


@app.command("pin")
def pin_request(
    job_id: JobArgument,
    path: Annotated[Path | None, typer.Argument(help="Default: stdout.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Write a request that reproduces a job's exact scene versions."""
    request = Client().get_job(job_id).get_request(pinned=True)
    if path is None:
        print_json(request)
        return
    path.write_bytes(msgspec.json.format(msgspec.json.encode(request)) + b"\n")
    for name in (request.get("model", {}).get("path"), request.get("sample", {}).get("labels")):
        if name and not (path.parent / name).exists():
            print_progress(f"Before you submit {path}, copy {name} beside it.")
    scene_count = len(request["pin"]["scenes"])
    print_result(
        {"path": path, "scenes": scene_count}, as_json, f"Wrote {path}, which pins {scene_count:,} scenes."
    )
