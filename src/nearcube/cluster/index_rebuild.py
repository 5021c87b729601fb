"""Rebuilding the catalog's object records from the markers on the nodes."""

from collections.abc import Iterator

from nearcube.cluster.configuration import ClusterConfiguration
from nearcube.cluster.credentials import find_credentials
from nearcube.errors import UnavailableError
from nearcube.spec.encoding import decode, encode

_ADOPTION_TIMEOUT = 86400.0  # A node verifies every byte that it registers.


def adopt_objects(configuration: ClusterConfiguration) -> Iterator[tuple[str, int]]:
    """Have each node register its objects that have no record; yield its name and their number.

    Nodes take turns, so that the two holders of an object do not both register it.
    """
    http = find_credentials(configuration).create_http_client()
    errors = []
    for machine in configuration.select_machines("node"):
        url = f"{configuration.get_url(machine, 'node')}/internal/objects/adopt"
        try:
            response = http.request("POST", url, body=encode(None), timeout=_ADOPTION_TIMEOUT)
        except UnavailableError as error:
            errors.append(f"{machine.name}: {error}")
        else:
            yield machine.name, len(decode(response.data, list[str]))
    if errors:
        raise UnavailableError("\n".join(["Run the command again when these nodes are up:", *errors]))
