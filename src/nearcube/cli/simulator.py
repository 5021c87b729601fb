"""`nearcube simulator`: the simulated archive and the delay proxy."""

import signal
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from nearcube.cli.output import JsonOption, format_table, print_result
from nearcube.errors import InvalidRequestError
from nearcube.simulator.archive import Archive
from nearcube.simulator.settings import COLLECTION, ArchiveSettings, Conditions, Imagery

DEFAULT_PORT = 8790
DEFAULT_URL = f"http://127.0.0.1:{DEFAULT_PORT}"

app = typer.Typer(help="Run a simulated imagery archive or a slow link.", no_args_is_help=True)

UrlOption = Annotated[str, typer.Option(help="URL of a simulated archive on this machine.")]
Assignments = Annotated[
    list[str] | None, typer.Argument(metavar="[NAME=VALUE]...", help="Settings, with values in YAML.")
]


def _parse_assignments(assignments: list[str] | None) -> dict[str, Any]:
    values = {}
    for assignment in assignments or []:
        name, separator, text = assignment.partition("=")
        if not separator:
            raise InvalidRequestError(f"expected NAME=VALUE, got {assignment!r}")
        try:
            values[name] = msgspec.yaml.decode(text)
        except msgspec.DecodeError as error:
            raise InvalidRequestError(f"the value of {name} is not valid YAML: {error}") from error
    return values


@app.command("serve")
def serve_archive(assignments: Assignments = None, as_json: JsonOption = False) -> None:
    """Serve a STAC API and Sentinel-2-like COGs until interrupted."""
    from nearcube.simulator.server import run_archive

    values = {"port": DEFAULT_PORT} | _parse_assignments(assignments)
    for section, record_type in (("imagery", Imagery), ("conditions", Conditions)):
        values[section] = {name: values.pop(name) for name in record_type.__struct_fields__ if name in values}
    try:
        settings = msgspec.convert(values, ArchiveSettings, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid simulator settings: {error}") from error

    def report_url(url: str) -> None:
        options = f"--url {url} --collection {COLLECTION} --profile {Archive.profile}"
        text = f"Serving at {url}. Register it with:\n  nearcube source add simulated {options}"
        print_result({"url": url, "collection": COLLECTION, "bbox": settings.imagery.bbox}, as_json, text)

    run_archive(settings, report_url)


@app.command("set")
def set_conditions(
    assignments: Assignments = None, url: UrlOption = DEFAULT_URL, as_json: JsonOption = False
) -> None:
    """Change the limits and faults of a running archive, and show them."""
    conditions = Archive(url).set_conditions(**_parse_assignments(assignments))
    print_result(
        conditions, as_json, format_table(["NAME", "VALUE"], msgspec.structs.asdict(conditions).items())
    )


@app.command("transfers")
def list_transfers(url: UrlOption = DEFAULT_URL, as_json: JsonOption = False) -> None:
    """Show the archive's log of file requests."""
    transfers = Archive(url).get_transfers()
    rows = ((entry.granule, entry.method, entry.status, entry.start, entry.sent_bytes) for entry in transfers)
    print_result(transfers, as_json, format_table(["GRANULE", "METHOD", "STATUS", "START", "BYTES"], rows))


@app.command("fields")
def save_fields(
    path: Annotated[Path, typer.Argument(help="GeoJSON file to write.")],
    bbox: Annotated[
        tuple[float, float, float, float] | None, typer.Option(help="West, south, east, north.")
    ] = None,
    url: UrlOption = DEFAULT_URL,
    as_json: JsonOption = False,
) -> None:
    """Save the outlines and true crop classes of the simulated fields."""
    fields = Archive(url).get_fields(bbox)
    path.write_bytes(msgspec.json.encode(fields))
    field_count = len(fields["features"])
    print_result({"path": path, "fields": field_count}, as_json, f"Wrote {field_count} fields to {path}")


@app.command("proxy")
def serve_proxy(
    target_url: Annotated[str, typer.Argument(help="URL of the server behind the link.")],
    round_trip_time: Annotated[float, typer.Option(min=0, help="Seconds.")] = 0.15,
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 selects a free port.")] = 0,
    as_json: JsonOption = False,
) -> None:
    """Forward TCP connections with a delay until interrupted."""
    from nearcube.simulator.delay_proxy import start_delay_proxy

    with start_delay_proxy(target_url, round_trip_time, port) as proxy, suppress(KeyboardInterrupt):
        print_result({"url": proxy.url}, as_json, f"Forwarding {proxy.url} to {target_url}")
        signal.pause()
