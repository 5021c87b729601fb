"""`nearcube catalog`: inspect, recover, back up and restore the catalog."""

from collections.abc import Callable, Coroutine, Iterable
from pathlib import Path
from typing import Annotated, Any, TypeVar

import typer

from nearcube.cli.output import JsonOption, format_table, print_progress, print_result
from nearcube.cluster.configuration import read_configuration
from nearcube.cluster.member.protocol import MemberStatus
from nearcube.cluster.member_client import MemberClient

T = TypeVar("T")

app = typer.Typer(help="Inspect, recover, back up and restore the catalog.", no_args_is_help=True)

ConfigurationOption = Annotated[
    Path, typer.Option("--config", "--dir", help="cluster.toml, or the directory that holds it.")
]


def format_members(members: Iterable[MemberStatus]) -> str:
    """Return a table of `members`."""
    rows = [
        [member.name, member.state, "leader" if member.leader else "", member.pid, member.message]
        for member in members
    ]
    return format_table(["MEMBER", "STATE", "ROLE", "PID", "MESSAGE"], rows)


@app.command("status")
def show_status(config: ConfigurationOption, as_json: JsonOption = False) -> None:
    """Show the state of each catalog member. This works without a quorum."""
    members = MemberClient(read_configuration(config)).get_statuses()
    print_result(members, as_json, format_members(members) if members else "nearcube supervises no member.")


@app.command("recover")
def recover_catalog(
    config: ConfigurationOption,
    without: Annotated[list[str], typer.Option(metavar="NAME", help="A member that is lost. Repeatable.")],
    as_json: JsonOption = False,
) -> None:
    """Restart a catalog that has no quorum without some members. Writes that only they hold are lost."""
    from nearcube.cluster import backup

    members = MemberClient(read_configuration(config)).recover_without(without)
    _run_operation(backup.record_lost_writes, config)
    print_result(members, as_json, format_members(members))


@app.command("remove-member")
def remove_member(name: str, config: ConfigurationOption, as_json: JsonOption = False) -> None:
    """Remove a stopped member that will not return under the same name or address."""
    MemberClient(read_configuration(config)).remove_member(name)
    print_result({"removed": name}, as_json, f"Removed the member {name}.")


def _run_operation(operation: Callable[..., Coroutine[Any, Any, T]], config: Path, *arguments: Path) -> T:
    """Run `operation` against the catalog that `config` describes."""
    import asyncio

    from nearcube.cluster.credentials import find_credentials
    from nearcube.cluster.daemon_settings import create_catalog_settings

    configuration = read_configuration(config)
    return asyncio.run(
        operation(create_catalog_settings(configuration, find_credentials(configuration)), *arguments)
    )


@app.command("backup")
def back_up_catalog(
    file: Annotated[Path, typer.Argument(dir_okay=False)],
    config: ConfigurationOption,
    as_json: JsonOption = False,
) -> None:
    """Write a consistent copy of the catalog to FILE. The cluster keeps running."""
    from nearcube.cluster import backup

    record_count = _run_operation(backup.back_up_catalog, config, file)
    print_result({"records": record_count}, as_json, f"Wrote {record_count} records to {file}.")


@app.command("restore")
def restore_catalog(
    file: Annotated[Path, typer.Argument(exists=True, dir_okay=False)],
    config: ConfigurationOption,
    as_json: JsonOption = False,
) -> None:
    """Load FILE into a new catalog that was started with --catalog-only."""
    from nearcube.cluster import backup

    record_count = _run_operation(backup.restore_catalog, config, file)
    print_result({"records": record_count}, as_json, f"Restored {record_count} records.")


@app.command("rebuild-index")
def rebuild_index(config: ConfigurationOption, as_json: JsonOption = False) -> None:
    """Verify, replicate and register every object that a node holds and the catalog lacks."""
    from nearcube.cluster.index_rebuild import adopt_objects

    counts = {}
    for node_name, object_count in adopt_objects(read_configuration(config)):
        print_progress(f"{node_name}: {object_count} objects")
        counts[node_name] = object_count
    print_result({"adopted": counts}, as_json, f"Registered {sum(counts.values())} objects.")
