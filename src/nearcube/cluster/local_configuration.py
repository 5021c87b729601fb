"""The configuration of a one-machine cluster, in which each daemon is a machine on the loopback address."""

import itertools
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from nearcube.cluster.configuration import (
    CONFIGURATION_FILE_NAME,
    CONFIGURATION_VERSION,
    ClusterConfiguration,
    MachineRole,
    parse_configuration,
    read_document,
)
from nearcube.cluster.ports import allocate_ports
from nearcube.cluster.provisioning import provision_cluster
from nearcube.cluster.resources import compute_memory_budget, count_usable_cores, parse_size
from nearcube.errors import InvalidRequestError

_HOST = "127.0.0.1"


@dataclass(frozen=True)
class LocalOptions:
    """Options of `cluster up`. None keeps the stored value, or selects the default in a new cluster."""

    nodes: int | None = None
    catalog: str | None = None
    workers: int | None = None  # This and the sizes apply to each node.
    memory: int | str | None = None
    disk_limit: int | str | None = None


def configure_local_cluster(directory: Path, options: LocalOptions) -> ClusterConfiguration:
    """Create or update the configuration and secrets in `directory`."""
    path = directory / CONFIGURATION_FILE_NAME
    if path.exists():
        document = read_document(path)
        configuration = parse_configuration(document, directory)
        _check_options(configuration, options)
        current_count = len(configuration.select_machines("node"))
    else:
        document, current_count = _create_document(directory, options), 0
    node_count = options.nodes or current_count or 1
    sizes = {"memory": options.memory, "disk_limit": options.disk_limit}
    overrides = {name: parse_size(size) for name, size in sizes.items() if size is not None}
    if options.workers:
        overrides["workers"] = options.workers
    defaults = document["defaults"] = document.get("defaults", {}) | overrides
    for fields, name in itertools.product(document["machines"].values(), overrides):
        fields.pop(name, None)
    # Stored with each node, so that adding a node neither changes nor restarts the others.
    shares = {
        "workers": max(1, count_usable_cores() // node_count),
        "memory": compute_memory_budget() // node_count,
    }
    for _ in range(node_count - current_count):
        _add_machine(
            document, "node", directory, **{name: shares[name] for name in shares if name not in defaults}
        )
    return provision_cluster(document, directory)


def _create_document(directory: Path, options: LocalOptions) -> dict[str, Any]:
    node_count = options.nodes or 1
    backend = options.catalog or ("etcd" if node_count >= 3 else "sqlite")
    document = {
        "version": CONFIGURATION_VERSION,
        "tls": False,
        "catalog": {"backend": backend},
        "defaults": {"host": _HOST, "data_dir": "data/{name}"},
        "machines": {},
    }
    for _ in range(3 if backend == "etcd" else 0):
        _add_machine(document, "catalog", directory)
    for _ in range(min(3, node_count) if backend == "etcd" else 1):
        _add_machine(document, "controller", directory)
    return document


def _add_machine(document: dict[str, Any], role: MachineRole, directory: Path, **fields: int) -> None:
    machines = document["machines"]
    name = next(f"{role}{index}" for index in itertools.count() if f"{role}{index}" not in machines)
    port = allocate_ports(directory, {machine.get("port") for machine in machines.values()})
    machines[name] = {"roles": [role], "port": port, **fields}


def _check_options(configuration: ClusterConfiguration, options: LocalOptions) -> None:
    subject = f"The cluster in {configuration.directory}"
    if any(machine.host != _HOST for machine in configuration.machines.values()):
        raise InvalidRequestError(
            f"{subject} has other hosts than {_HOST}; use `nearcube node start` on each"
        )
    if options.catalog not in (None, configuration.catalog.backend):
        raise InvalidRequestError(
            f"{subject} uses the {configuration.catalog.backend} catalog; move it to a new cluster with"
            " `nearcube catalog backup` and `nearcube catalog restore`"
        )
    node_count = len(configuration.select_machines("node"))
    if options.nodes and options.nodes < node_count:
        raise InvalidRequestError(
            f"{subject} has {node_count} nodes, and --nodes cannot reduce that; drain a node and delete it"
            f" from {CONFIGURATION_FILE_NAME} instead"
        )
