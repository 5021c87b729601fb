"""Deriving each daemon's settings from the cluster's configuration."""

from typing import Any

from nearcube.cluster.configuration import ClusterConfiguration, Machine, MachineRole
from nearcube.cluster.credentials import CLUSTER_TOKEN_FILE, Credentials
from nearcube.cluster.etcd_binary import find_etcd
from nearcube.cluster.member.settings import MemberAddress, MemberSettings
from nearcube.cluster.resources import compute_memory_budget, count_usable_cores, parse_size
from nearcube.spec.settings import (
    CatalogSettings,
    ControllerSettings,
    NodeSettings,
    ServiceSettings,
    TlsSettings,
)


def create_catalog_settings(configuration: ClusterConfiguration, credentials: Credentials) -> CatalogSettings:
    """Return the settings with which the holder of `credentials` opens the catalog."""
    options = configuration.catalog
    if options.backend == "sqlite":
        directory = configuration.get_data_directory(configuration.select_machines("controller")[0])
        return CatalogSettings(sqlite_path=str(directory / "catalog" / "catalog.sqlite"))
    if options.endpoints:
        endpoints = tuple(endpoint.removeprefix("https://").rstrip("/") for endpoint in options.endpoints)
        paths = (options.ca_file, options.certificate_file, options.key_file)
        tls = TlsSettings(*(str(configuration.directory / path) for path in paths))
    else:
        endpoints = tuple(member.client_address for member in list_members(configuration))
        tls = credentials.get_tls_settings()
    return CatalogSettings(etcd_endpoints=endpoints, etcd_tls=tls, etcd_prefix=options.prefix)


def list_members(configuration: ClusterConfiguration) -> tuple[MemberAddress, ...]:
    """Return the addresses of the catalog members that nearcube supervises."""
    return tuple(
        MemberAddress(
            name=machine.name,
            url=configuration.get_url(machine, "catalog"),
            client_address=machine.get_address("etcd_client"),
            peer_url=f"https://{machine.get_address('etcd_peer')}",
        )
        for machine in configuration.select_machines("catalog")
    )


def create_daemon_settings(
    configuration: ClusterConfiguration, machine: Machine, role: MachineRole, credentials: Credentials
) -> ServiceSettings:
    """Return the settings of the daemon with `role` on `machine`, which must be this machine."""
    common: dict[str, Any] = {
        "name": machine.name,
        "bind_host": machine.bind_host,
        "port": machine.get_port(role),
        "url": configuration.get_url(machine, role),
        "data_dir": str(configuration.get_data_directory(machine) / role),
        "catalog": create_catalog_settings(configuration, credentials),
        "cluster_token": credentials.read_text(CLUSTER_TOKEN_FILE),
        "replica_count": min(2, len(configuration.select_machines("node"))),
        "tls": credentials.get_tls_settings() if configuration.tls else None,
    }
    if role == "controller":
        return ControllerSettings(**common, **configuration.controller_timeouts)
    if role == "node":
        return NodeSettings(
            **common,
            worker_count=machine.workers or count_usable_cores(),
            memory_bytes=parse_size(machine.memory) if machine.memory else compute_memory_budget(),
            disk_bytes=parse_size(machine.disk_limit) if machine.disk_limit else None,
        )
    etcd_path = configuration.directory / machine.etcd_binary if machine.etcd_binary else None
    return MemberSettings(
        **common,
        etcd_binary=str(find_etcd(etcd_path)),
        client_port=machine.get_port("etcd_client"),
        peer_port=machine.get_port("etcd_peer"),
        members=list_members(configuration),
    )
