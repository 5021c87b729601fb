"""`nearcube source`: registering the archives that requests may name."""

from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from nearcube.cli.output import JsonOption, format_table, print_result
from nearcube.errors import InvalidRequestError
from nearcube.spec.source import BoaOffset, ProfileName, Source

app = typer.Typer(help="Register sources of imagery.", no_args_is_help=True)

NameArgument = Annotated[str, typer.Argument(help="The name that requests use.")]


@app.command("add")
def add_source(
    name: NameArgument,
    url: Annotated[
        str | None, typer.Option(help="A STAC API or static catalog. Omit it for a source of imports only.")
    ] = None,
    collection: Annotated[str | None, typer.Option(help="The STAC collection id.")] = None,
    profile: Annotated[ProfileName | None, typer.Option(help="The kind of imagery.")] = None,
    max_connections: Annotated[
        int | None, typer.Option(help="Connections to the archive, from all nodes.", show_default="4")
    ] = None,
    outage_timeout: Annotated[
        float | None, typer.Option(help="Seconds of outage after which cells fail.", show_default="900")
    ] = None,
    whole_granules: Annotated[
        bool | None, typer.Option("--whole-granules", help="Fetch and keep whole files, as a mirror.")
    ] = None,
    unverified_ranges: Annotated[
        bool | None,
        typer.Option(
            "--unverified-ranges", help="Fetch ranges even where that leaves a checksum unverified."
        ),
    ] = None,
    boa_offset: Annotated[
        BoaOffset | None,
        typer.Option(help="Whether Sentinel-2 values include the offset of 1000.", show_default="auto"),
    ] = None,
    settings: Annotated[
        Path | None,
        typer.Option(help="A YAML or JSON file with any settings, such as auth, s3 and definition."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Register a source, or replace the settings of an existing one."""
    from nearcube.client.connection import Connection, quote_segment
    from nearcube.sources.validation import validate_source

    options = {
        "name": name,
        "url": url,
        "collection": collection,
        "profile": profile,
        "max_connections": max_connections,
        "outage_timeout": outage_timeout,
        "whole_granules": whole_granules,
        "unverified_ranges": unverified_ranges,
        "boa_offset": boa_offset,
    }
    document = _read_settings(settings) if settings else {}
    document |= {key: value for key, value in options.items() if value is not None}
    if "profile" not in document:
        raise InvalidRequestError("--profile is required: sentinel-2-l2a, landsat-c2-l2 or generic")
    try:
        source = msgspec.convert(document, Source, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid source settings: {error}") from None
    validate_source(source)  # Before it is sent, in case a secret stands in place of its reference.
    Connection().call("PUT", f"/v1/sources/{quote_segment(name)}", source)
    print_result(source, as_json, f"Registered source {name}.")


@app.command("list")
def list_sources(as_json: JsonOption = False) -> None:
    """List the registered sources."""
    from nearcube.client.connection import Connection

    sources = Connection().call("GET", "/v1/sources", None, list[Source])
    rows = [
        (source.name, source.profile, source.collection, source.max_connections, source.url or "imports only")
        for source in sources
    ]
    print_result(
        sources, as_json, format_table(("NAME", "PROFILE", "COLLECTION", "CONNECTIONS", "URL"), rows)
    )


@app.command("remove")
def remove_source(name: NameArgument, as_json: JsonOption = False) -> None:
    """Unregister a source."""
    from nearcube.client.connection import Connection, quote_segment

    Connection().call("DELETE", f"/v1/sources/{quote_segment(name)}")
    print_result({"name": name, "removed": True}, as_json, f"Removed source {name}.")


def _read_settings(path: Path) -> dict[str, Any]:
    from nearcube.spec.request_yaml import decode_yaml

    try:
        document = decode_yaml(path.read_bytes())
    except OSError as error:
        raise InvalidRequestError(f"cannot read --settings {path}: {error.strerror}") from None
    if not isinstance(document, dict):
        raise InvalidRequestError(f"{path}: expected a mapping of source settings")
    return document
