"""Rebuilding the catalog's object records from the markers on the nodes."""

import time
from collections.abc import Iterator

from nearcube.cluster.configuration import ClusterConfiguration
from nearcube.cluster.credentials import find_credentials
from nearcube.errors import UnavailableError
from nearcube.service.http import HttpClient
from nearcube.spec.encoding import decode, encode

_ADOPTION_TIMEOUT = 86400.0  # A node verifies every byte that it registers.
_START_TIMEOUT = 20.0  # For all nodes together: the command usually follows their restart.
_RETRY_DELAY = 0.5


def adopt_objects(configuration: ClusterConfiguration) -> Iterator[tuple[str, int]]:
    """Have each node register its objects that have no record; yield its name and their number.

    Nodes take turns, so that the two holders of an object do not both register it.
    """
    http = find_credentials(configuration).create_http_client()
    errors = []
    deadline = time.monotonic() + _START_TIMEOUT
    for machine in configuration.select_machines("node"):
        url = f"{configuration.get_url(machine, 'node')}/internal/objects/adopt"
        try:
            object_ids = _request_adoption(http, url, deadline)
        except UnavailableError as error:
            errors.append(f"{machine.name}: {error}")
        else:
            yield machine.name, len(object_ids)
    if errors:
        advice = "These nodes did not answer; run the command again if any of them returns:"
        raise UnavailableError("\n".join([advice, *errors]))


def _request_adoption(http: HttpClient, url: str, retry_deadline: float) -> list[str]:
    while True:
        try:
            response = http.request("POST", url, body=encode(None), timeout=_ADOPTION_TIMEOUT)
            return decode(response.data, list[str])
        except UnavailableError:
            if time.monotonic() > retry_deadline:
                raise
            time.sleep(_RETRY_DELAY)
