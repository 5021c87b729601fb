"""The secret files of one machine."""

from dataclasses import dataclass
from pathlib import Path

from nearcube.cluster.configuration import ClusterConfiguration
from nearcube.errors import InvalidRequestError
from nearcube.service.http import HttpClient
from nearcube.spec.settings import TlsSettings

CA_FILE = "ca.pem"
CERTIFICATE_FILE = "machine.pem"  # The machine's certificate and private key.
CLUSTER_TOKEN_FILE = "cluster.token"
ADMIN_TOKEN_KEY_FILE = "admin.digest"  # The catalog key of the token in client.toml, not the token.
FILE_NAMES = (CA_FILE, CERTIFICATE_FILE, CLUSTER_TOKEN_FILE, ADMIN_TOKEN_KEY_FILE)


@dataclass(frozen=True)
class Credentials:
    """A directory that holds the files in `FILE_NAMES`."""

    directory: Path

    def get_tls_settings(self) -> TlsSettings:
        """Return the paths of the PEM files."""
        certificate_path = str(self.directory / CERTIFICATE_FILE)
        return TlsSettings(str(self.directory / CA_FILE), certificate_path, certificate_path)

    def read_text(self, file_name: str) -> str:
        """Return the content of a one-line file."""
        return (self.directory / file_name).read_text().strip()

    def create_http_client(self) -> HttpClient:
        """Return a client that sends the cluster token."""
        return HttpClient(self.read_text(CLUSTER_TOKEN_FILE), str(self.directory / CA_FILE))


def get_secrets_directory(configuration: ClusterConfiguration, machine_name: str) -> Path:
    """Return the directory, beside the configuration file, that holds a machine's credentials."""
    return configuration.directory / "secrets" / machine_name


def find_credentials(configuration: ClusterConfiguration, machine_name: str | None = None) -> Credentials:
    """Return the credentials of `machine_name`, or by default those of any machine."""
    for name in [machine_name] if machine_name else configuration.machines:
        directory = get_secrets_directory(configuration, name)
        if all((directory / file_name).exists() for file_name in FILE_NAMES):
            return Credentials(directory)
    raise InvalidRequestError(
        f"{get_secrets_directory(configuration, machine_name or '*')} must hold {', '.join(FILE_NAMES)};"
        " copy it from the directory that `nearcube cluster init` wrote"
    )
