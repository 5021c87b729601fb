"""Lookup of the cluster's address and the user's token."""

import os
import tomllib
from pathlib import Path

import msgspec

from nearcube.errors import NearcubeError
from nearcube.spec.encoding import Record


class ConfigurationError(NearcubeError):
    """The client configuration is absent or invalid."""


class ClientConfiguration(Record, frozen=True):
    """Contents of a `client.toml`."""

    url: str
    token: str
    urls: tuple[str, ...] = ()  # Other controllers of the cluster.
    ca_file: str | None = None  # Relative to the configuration file.

    def __post_init__(self) -> None:
        if not self.url.startswith(("http://", "https://")):
            raise ConfigurationError(f"The cluster URL {self.url!r} must start with http:// or https://")
        if not (self.token.isascii() and self.token.isprintable()):
            raise ConfigurationError("The token contains a line break or another invalid character")

    def __repr__(self) -> str:
        return f"ClientConfiguration(url={self.url!r})"


def get_default_path() -> Path:
    """Return the path of `client.toml` in the user's configuration directory."""
    return Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config") / "nearcube" / "client.toml"


def read_configuration(path: Path) -> ClientConfiguration:
    """Read the configuration file at `path`."""
    try:
        configuration = msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), ClientConfiguration)
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"Cannot read the client configuration {path}: {error}") from error
    ca_file = configuration.ca_file and str(path.parent.absolute() / Path(configuration.ca_file).expanduser())
    return msgspec.structs.replace(configuration, ca_file=ca_file)


def find_configuration(
    url: str | None = None, token: str | None = None, path: str | os.PathLike[str] | None = None
) -> ClientConfiguration:
    """Resolve the configuration from the arguments, the environment and a file, in that order.

    An explicit `path` takes precedence over the environment. A file's token is sent only to that file's URLs.
    """
    if path is None:
        url = url or os.environ.get("NEARCUBE_URL", "").strip()
        token = token or os.environ.get("NEARCUBE_TOKEN", "").strip()
        path = os.environ.get("NEARCUBE_CONFIG")
    file_path = Path(path).expanduser() if path else get_default_path()
    try:
        stored = read_configuration(file_path)
    except ConfigurationError:
        if not (url and token) and (path or file_path.exists()):
            raise
    else:
        if not url or url.rstrip("/") in (known.rstrip("/") for known in (stored.url, *stored.urls)):
            return ClientConfiguration(
                url or stored.url, token or stored.token, (stored.url, *stored.urls), stored.ca_file
            )
    if not url:
        raise ConfigurationError(
            "No cluster is configured. Set NEARCUBE_URL and NEARCUBE_TOKEN, set NEARCUBE_CONFIG to the "
            f"client.toml that `nearcube cluster up` wrote, or copy that file to {file_path}."
        )
    if not token:
        raise ConfigurationError(f"No token is configured for {url}. Set NEARCUBE_TOKEN.")
    return ClientConfiguration(url, token, ca_file=os.environ.get("NEARCUBE_CA_FILE"))
