"""`nearcube node`: start, drain and remove the machines of a cluster."""

import time
from typing import Annotated

import typer

from nearcube.cli.catalog import ConfigurationOption
from nearcube.cli.cluster import CatalogOnlyOption
from nearcube.cli.output import JsonOption, print_result
from nearcube.client.connection import Connection, quote_segment
from nearcube.cluster.configuration import read_configuration
from nearcube.errors import ConflictError

_FAILURE_DETECTION_TIMEOUT = 15.0  # A node that has just stopped still counts as running for a few seconds.

app = typer.Typer(help="Start, drain and remove the machines of a cluster.", no_args_is_help=True)


@app.command("start")
def start_machine(
    config: ConfigurationOption,
    name: Annotated[str, typer.Option(help="This machine's name in the configuration.")],
    catalog_only: CatalogOnlyOption = False,
) -> None:
    """Run this machine's catalog member, controller and node in the foreground, restarting any that exits."""
    from nearcube.cluster.machine import run_machine

    run_machine(read_configuration(config), name, catalog_only)


@app.command("drain")
def drain_node(
    name: str,
    wait: Annotated[bool, typer.Option("--wait", help="Return when the node can be stopped.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Stop giving work to a node, and copy its objects to other nodes."""
    connection = Connection()
    connection.call("POST", f"/v1/nodes/{quote_segment(name)}/drain")
    while (state := _get_node_state(connection, name)) == "draining" and wait:
        time.sleep(0.5)
    if wait and state != "drained":
        raise ConflictError(f"The drain of {name} did not finish: the node is {state}")
    print_result({"name": name, "state": state}, as_json, f"{name} is {state}.")


@app.command("resume")
def resume_node(name: str, as_json: JsonOption = False) -> None:
    """Cancel a drain."""
    connection = Connection()
    connection.call("DELETE", f"/v1/nodes/{quote_segment(name)}/drain")
    state = _get_node_state(connection, name)
    print_result({"name": name, "state": state}, as_json, f"{name} is {state}.")


@app.command("remove")
def remove_node(name: str, as_json: JsonOption = False) -> None:
    """Remove a stopped node from the cluster's membership."""
    connection = Connection()
    deadline = time.monotonic() + _FAILURE_DETECTION_TIMEOUT
    while _get_node_state(connection, name) in ("up", "draining", "drained") and time.monotonic() < deadline:
        time.sleep(0.5)
    connection.call("DELETE", f"/v1/nodes/{quote_segment(name)}")
    print_result({"name": name, "state": "removed"}, as_json, f"{name} is removed.")


def _get_node_state(connection: Connection, name: str) -> str:
    nodes = connection.call("GET", "/v1/cluster")["nodes"]
    return next((node["state"] for node in nodes if node["name"] == name), "removed")
