"""`nearcube cluster`: set up, start, stop and inspect a cluster."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any

import typer

from nearcube.cli.output import JsonOption, format_table, print_result

app = typer.Typer(help="Set up, start, stop and inspect a cluster.", no_args_is_help=True)

DirectoryOption = Annotated[Path, typer.Option("--dir", help="The cluster's directory.", file_okay=False)]
CatalogOnlyOption = Annotated[
    bool, typer.Option("--catalog-only", help="Start only the catalog, to restore a backup into it.")
]


class CatalogBackend(StrEnum):
    """Values of --catalog."""

    SQLITE = "sqlite"
    ETCD = "etcd"


@app.command("up")
def start_cluster(
    directory: DirectoryOption,
    nodes: Annotated[int | None, typer.Option(min=1, max=200, help="Number of nodes. Default: 1.")] = None,
    catalog: Annotated[
        CatalogBackend | None, typer.Option(help="Default: etcd for 3 or more nodes, otherwise sqlite.")
    ] = None,
    workers: Annotated[
        int | None, typer.Option(min=1, help="Worker processes of each node. Default: cores / nodes.")
    ] = None,
    memory: Annotated[
        str | None, typer.Option(metavar="SIZE", help="Memory of each node. Default: 70% of memory / nodes.")
    ] = None,
    disk_limit: Annotated[
        str | None, typer.Option(metavar="SIZE", help="Disk quota of each node, such as 50GB.")
    ] = None,
    catalog_only: CatalogOnlyOption = False,
    as_json: JsonOption = False,
) -> None:
    """Start a cluster on this machine, or restart whatever is not running. Options are remembered."""
    import shlex

    from nearcube.cluster import launcher
    from nearcube.cluster.local_configuration import LocalOptions
    from nearcube.cluster.provisioning import CLIENT_FILE_NAME

    options = LocalOptions(nodes, catalog and catalog.value, workers, memory, disk_limit)
    configuration = launcher.start_cluster(directory, options, catalog_only)
    url, client_path = configuration.get_urls("controller")[0], configuration.directory / CLIENT_FILE_NAME
    text = (
        f"The cluster is ready at {url}. To use it:\n  export NEARCUBE_CONFIG={shlex.quote(str(client_path))}"
    )
    print_result(
        {"url": url, "config": client_path}, as_json, "The catalog is ready." if catalog_only else text
    )


@app.command("down")
def stop_cluster(directory: DirectoryOption, as_json: JsonOption = False) -> None:
    """Stop the cluster that `cluster up` started. Its data stays."""
    from nearcube.cluster import launcher

    names = launcher.stop_cluster(directory)
    print_result(
        {"stopped": names}, as_json, f"Stopped {', '.join(names)}." if names else "Nothing was running."
    )


@app.command("init")
def initialize_cluster(
    directory: DirectoryOption,
    hosts: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[NAME=]HOST...", help="The first three also run the catalog and a controller."
        ),
    ] = None,
    user: Annotated[
        str | None, typer.Option(help="The user that `node start` switches to from root.")
    ] = None,
    allow_root: Annotated[
        bool | None, typer.Option("--allow-root", help="Let daemons and users' models run as root.")
    ] = None,
    data_dir: Annotated[str | None, typer.Option(help="On each machine. Default: /var/lib/nearcube.")] = None,
    port: Annotated[int | None, typer.Option(help="The first of a machine's 5 ports. Default: 7410.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Write the configuration, certificates and secrets of a multi-machine cluster, or add machines to it."""
    from nearcube.cluster import provisioning

    options = {"user": user, "allow_root": allow_root, "data_dir": data_dir, "port": port}
    defaults = {name: value for name, value in options.items() if value is not None}
    configuration = provisioning.initialize_cluster(directory, hosts or [], defaults)
    print_result(
        {"directory": configuration.directory, "machines": list(configuration.machines)},
        as_json,
        f"{configuration.directory} now describes {len(configuration.machines)} machines.\n"
        "Copy cluster.toml and secrets/NAME to each machine, and run there:\n"
        "  nearcube node start --config cluster.toml --name NAME\n"
        "client.toml and ca.pem give administrator access. Keep authority/ private.",
    )


@app.command("status")
def show_status(
    directory: Annotated[
        Path | None, typer.Option("--dir", help="Use the client.toml of this directory.", file_okay=False)
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show the nodes and controllers, and the catalog members if cluster.toml lies beside client.toml."""
    from nearcube.cli.catalog import format_members
    from nearcube.client.connection import Connection
    from nearcube.client.progress import format_bytes

    status = Connection(config=directory and directory / "client.toml").call("GET", "/v1/cluster")
    status["catalog"] = _find_members(directory, {controller["url"] for controller in status["controllers"]})
    size_fields = ("object_bytes", "tile_bytes", "free_bytes")
    node_rows = [
        [
            node["name"],
            node["state"],
            node["pid"],
            node["worker_count"],
            *(format_bytes(node[field]) for field in size_fields),
        ]
        for node in status["nodes"]
    ]
    controller_rows = [
        [
            controller["name"],
            "leader" if controller["leader"] else "standby",
            controller["pid"],
            controller["url"],
        ]
        for controller in status["controllers"]
    ]
    sections = [
        format_table(["NODE", "STATE", "PID", "WORKERS", "OBJECTS", "TILES", "FREE"], node_rows),
        format_table(["CONTROLLER", "ROLE", "PID", "URL"], controller_rows),
        *([format_members(status["catalog"])] if status["catalog"] else []),
        *(
            f"Archive {name}: {state['state']} {state['message']}"
            for name, state in status["archives"].items()
        ),
        f"Objects with too few copies: {status['under_replicated']}",
    ]
    print_result(status, as_json, "\n\n".join(sections))


def _find_members(directory: Path | None, controller_urls: set[str]) -> list[Any]:
    """Return the members' statuses, if the configuration beside client.toml is that of `controller_urls`."""
    import os

    from nearcube.cluster.configuration import read_configuration
    from nearcube.cluster.member_client import MemberClient
    from nearcube.errors import InvalidRequestError

    try:
        configuration = read_configuration(directory or Path(os.environ["NEARCUBE_CONFIG"]).parent)
        if controller_urls.isdisjoint(configuration.get_urls("controller")):
            return []
        return MemberClient(configuration).get_statuses()
    except (KeyError, InvalidRequestError, PermissionError):
        return []
