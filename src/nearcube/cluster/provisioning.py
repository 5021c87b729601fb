"""Writing a cluster's configuration, certificates, secrets and client.toml."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import tomli_w

from nearcube.catalog.tokens import generate_token, get_token_key
from nearcube.cluster import credentials
from nearcube.cluster.certificates import CertificateAuthority
from nearcube.cluster.configuration import (
    CONFIGURATION_FILE_NAME,
    CONFIGURATION_VERSION,
    ClusterConfiguration,
    parse_configuration,
    read_document,
)
from nearcube.errors import ConflictError, InvalidRequestError
from nearcube.service.files import update_private_file

CLIENT_FILE_NAME = "client.toml"


def initialize_cluster(
    directory: Path, hosts: Sequence[str], defaults: dict[str, Any]
) -> ClusterConfiguration:
    """Add `hosts` ("HOST" or "NAME=HOST") to the configuration in `directory`, and write what is missing.

    In a new configuration the first three machines, or the first of fewer, also run the catalog and a
    controller. A known name gets the given host and keeps its other settings.
    """
    path = directory / CONFIGURATION_FILE_NAME
    if not path.exists() and not hosts:
        raise InvalidRequestError(f"{path} does not exist; name at least one host")
    document: dict[str, Any] = read_document(path) if path.exists() else {"version": CONFIGURATION_VERSION}
    if defaults:
        document.setdefault("defaults", {}).update(defaults)
    machines = document.setdefault("machines", {})
    member_count = 0 if machines else 3 if len(hosts) >= 3 else 1
    for index, argument in enumerate(hosts):
        name, _, host = argument.partition("=")
        roles = ["catalog", "controller", "node"] if index < member_count else ["node"]
        machine = machines.setdefault(name, {"host": name, "roles": roles})
        if host:
            machine["host"] = host
    return provision_cluster(document, directory)


def provision_cluster(document: dict[str, Any], directory: Path) -> ClusterConfiguration:
    """Validate and store the configuration `document`, and create the secrets that it lacks."""
    configuration = parse_configuration(document, directory)
    authority_directory = directory / "authority"
    if (directory / "secrets").exists() and not authority_directory.exists():
        raise ConflictError(
            f"{directory} has secrets but no authority directory; use the directory in which the cluster was"
            " initialized"
        )
    path = directory / CONFIGURATION_FILE_NAME
    if not path.exists() or read_document(path) != document:
        update_private_file(path, tomli_w.dumps(document).encode())

    token_path = authority_directory / credentials.CLUSTER_TOKEN_FILE
    if not token_path.exists():
        update_private_file(token_path, generate_token().encode())
    authority = CertificateAuthority(authority_directory / "authority.pem")
    shared_files = {
        credentials.CA_FILE: authority.certificate_pem,
        credentials.CLUSTER_TOKEN_FILE: token_path.read_bytes(),
        credentials.ADMIN_TOKEN_KEY_FILE: get_token_key(
            _write_client_file(configuration, authority)
        ).encode(),
    }
    for machine in configuration.machines.values():
        secrets_directory = credentials.get_secrets_directory(configuration, machine.name)
        for file_name, data in shared_files.items():
            update_private_file(secrets_directory / file_name, data)
        authority.issue_certificate(
            secrets_directory / credentials.CERTIFICATE_FILE, machine.name, [machine.host, machine.bind_host]
        )
    return configuration


def _write_client_file(configuration: ClusterConfiguration, authority: CertificateAuthority) -> str:
    """Write client.toml with the current controller URLs, and return its administrator token."""
    path = configuration.directory / CLIENT_FILE_NAME
    token: str = (path.exists() and read_document(path).get("token")) or generate_token()
    urls = configuration.get_urls("controller")
    document: dict[str, Any] = {"url": urls[0], "token": token, "urls": urls}
    if configuration.tls:
        update_private_file(configuration.directory / credentials.CA_FILE, authority.certificate_pem)
        document["ca_file"] = credentials.CA_FILE
    update_private_file(path, tomli_w.dumps(document).encode())
    return token
