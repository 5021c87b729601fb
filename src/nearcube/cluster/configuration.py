"""The cluster's configuration file, `cluster.toml`. Every machine has the same copy."""

import ipaddress
import re
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from nearcube.cluster.member.settings import format_address
from nearcube.cluster.resources import parse_size
from nearcube.errors import InvalidRequestError
from nearcube.spec.encoding import Record

CONFIGURATION_VERSION = 1
CONFIGURATION_FILE_NAME = "cluster.toml"
DEFAULT_PORT = 7410
DEFAULT_DATA_DIRECTORY = "/var/lib/nearcube"

MachineRole = Literal["catalog", "controller", "node"]
# A machine's listeners use consecutive ports, in this order.
LISTENERS = ("controller", "node", "catalog", "etcd_client", "etcd_peer")

_Port = Annotated[int, msgspec.Meta(ge=1, le=65536 - len(LISTENERS))]
_Timeout = Annotated[float, msgspec.Meta(ge=1)]
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")
_HOST_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]*")


def parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Return the address that `host` spells, or None if it is a DNS name other than localhost."""
    try:
        return ipaddress.ip_address("127.0.0.1" if host == "localhost" else host)
    except ValueError:
        return None


class Machine(Record, frozen=True, forbid_unknown_fields=True):
    """An entry of `[machines]`, merged over `[defaults]`."""

    name: str
    host: str  # Advertised.
    bind_host: str
    roles: tuple[MachineRole, ...] = ("node",)
    port: _Port = DEFAULT_PORT
    advertised_port: _Port | None = None
    data_dir: str = DEFAULT_DATA_DIRECTORY
    workers: Annotated[int, msgspec.Meta(ge=1)] | None = None
    memory: int | str | None = None
    disk_limit: int | str | None = None
    etcd_binary: str | None = None
    user: str | None = None
    # Off by default, because models would run as root. It saves creating a user: turn it on only in a
    # disposable container or test machine (journal/catalog.md).
    allow_root: bool = False

    def get_port(self, listener: str) -> int:
        """Return the port that `listener` binds."""
        return self.port + LISTENERS.index(listener)

    def get_address(self, listener: str) -> str:
        """Return the "host:port" at which others reach `listener`."""
        return format_address(self.host, (self.advertised_port or self.port) + LISTENERS.index(listener))


class CatalogOptions(Record, frozen=True, forbid_unknown_fields=True):
    """The `[catalog]` table. `endpoints` and the file names describe an existing etcd."""

    backend: Literal["sqlite", "etcd"] = "etcd"
    prefix: Annotated[str, msgspec.Meta(min_length=1)] = "nearcube/"
    endpoints: tuple[str, ...] = ()
    ca_file: str = ""
    certificate_file: str = ""
    key_file: str = ""


class _Document(Record, frozen=True, forbid_unknown_fields=True):
    version: Annotated[int, msgspec.Meta(le=CONFIGURATION_VERSION)]
    machines: dict[str, dict[str, Any]]
    defaults: dict[str, Any] = {}
    catalog: CatalogOptions = CatalogOptions()
    controller: dict[Literal["leader_timeout", "node_timeout", "node_loss_timeout"], _Timeout] = {}
    tls: bool = True


@dataclass(frozen=True)
class ClusterConfiguration:
    """A validated configuration. Relative paths start at `directory`, which holds the file."""

    directory: Path
    machines: dict[str, Machine]
    catalog: CatalogOptions
    controller_timeouts: dict[str, Any]
    tls: bool  # For HTTP; etcd always uses mutual TLS.

    def get_machine(self, name: str) -> Machine:
        """Return the machine `name`."""
        if name not in self.machines:
            known_names = ", ".join(list(self.machines)[:10])
            raise InvalidRequestError(f"The configuration has no machine {name!r}; it has {known_names}")
        return self.machines[name]

    def select_machines(self, role: MachineRole) -> list[Machine]:
        """Return the machines that have `role`."""
        return [machine for machine in self.machines.values() if role in machine.roles]

    def get_url(self, machine: Machine, role: MachineRole) -> str:
        """Return the advertised URL of a daemon."""
        return f"{'https' if self.tls else 'http'}://{machine.get_address(role)}"

    def get_urls(self, role: MachineRole) -> list[str]:
        """Return the advertised URLs of all daemons with `role`."""
        return [self.get_url(machine, role) for machine in self.select_machines(role)]

    def get_data_directory(self, machine: Machine) -> Path:
        """Return the directory in which each role of `machine` has a subdirectory."""
        return self.directory / Path(machine.data_dir.replace("{name}", machine.name)).expanduser()


def read_document(path: Path) -> dict[str, Any]:
    """Return the TOML document at `path`, unvalidated."""
    try:
        return tomllib.loads(path.read_text("utf-8-sig"))
    except (OSError, ValueError) as error:
        raise InvalidRequestError(f"Cannot read {path}: {error}") from error


def read_configuration(path: Path) -> ClusterConfiguration:
    """Read and validate the file at `path`, or the `cluster.toml` in the directory `path`."""
    if path.is_dir():
        path /= CONFIGURATION_FILE_NAME
    return parse_configuration(read_document(path), path.parent)


def parse_configuration(values: dict[str, Any], directory: Path) -> ClusterConfiguration:
    """Validate the TOML document `values` of a file in `directory`."""
    try:
        document = msgspec.convert(values, _Document)
        machines = {
            name: _parse_machine(name, document.defaults | fields)
            for name, fields in document.machines.items()
        }
        timeouts = {str(name): seconds for name, seconds in document.controller.items()}
        configuration = ClusterConfiguration(
            directory.resolve(), machines, document.catalog, timeouts, document.tls
        )
        _check_roles(configuration)
        _check_addresses(configuration)
    except ValueError as error:
        raise InvalidRequestError(f"Invalid cluster configuration: {error}") from error
    return configuration


def _parse_machine(name: str, fields: dict[str, Any]) -> Machine:
    try:
        if not _NAME_PATTERN.fullmatch(name):
            raise ValueError("a name has up to 63 letters, digits, dots, hyphens and underscores")
        address = parse_ip_address(str(fields.get("host", name)))
        defaults = {"host": name, "bind_host": str(address or "0.0.0.0")}
        machine = msgspec.convert(defaults | fields | {"name": name}, Machine)
        if not address and not _HOST_PATTERN.fullmatch(machine.host):
            raise ValueError(f"host must be a DNS name or an IP address, not {machine.host!r}")
        ipaddress.ip_address(machine.bind_host)
        for size in (machine.memory, machine.disk_limit):
            if size is not None:
                parse_size(size)
    except ValueError as error:
        raise ValueError(f"machine {name!r}: {error}") from error
    return machine


def _check_roles(configuration: ClusterConfiguration) -> None:
    catalog = configuration.catalog
    member_count = len(configuration.select_machines("catalog"))
    if not configuration.select_machines("controller") or not configuration.select_machines("node"):
        raise ValueError('the roles "controller" and "node" each need at least one machine')
    if catalog.backend == "sqlite" or catalog.endpoints:
        if member_count:
            raise ValueError('the role "catalog" cannot be combined with SQLite or with catalog.endpoints')
    elif member_count not in (1, 3, 5):
        raise ValueError(f'1, 3 or 5 machines must have the role "catalog", not {member_count}')
    if catalog.backend == "sqlite" and len({machine.host for machine in configuration.machines.values()}) > 1:
        raise ValueError('catalog.backend = "sqlite" requires all machines to have the same host')
    if catalog.endpoints and not (catalog.ca_file and catalog.certificate_file and catalog.key_file):
        raise ValueError("catalog.endpoints requires catalog.ca_file, certificate_file and key_file")


def _check_addresses(configuration: ClusterConfiguration) -> None:
    owners: dict[str, str] = {}
    for machine in configuration.machines.values():
        for address in map(machine.get_address, LISTENERS):
            if owners.setdefault(address, machine.name) != machine.name:
                raise ValueError(f"machines {owners[address]!r} and {machine.name!r} both use {address}")
        hosts = map(parse_ip_address, (machine.host, machine.bind_host))
        if not configuration.tls and not all(host and host.is_loopback for host in hosts):
            raise ValueError(f"tls = false requires loopback addresses, and {machine.name!r} has another")
