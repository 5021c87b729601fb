"""An operator's calls to the supervisors of the catalog members."""

import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from nearcube.cluster.configuration import ClusterConfiguration
from nearcube.cluster.credentials import find_credentials
from nearcube.cluster.member import protocol
from nearcube.cluster.member.protocol import MemberStatus
from nearcube.errors import ConflictError, InvalidRequestError, UnavailableError
from nearcube.spec.encoding import decode, encode

_QUORUM_LOSS_DELAY = 5.0  # Seconds in which a member notices that the others have stopped.


class MemberClient:
    """Calls the members in `configuration` with the credentials that lie beside it."""

    def __init__(self, configuration: ClusterConfiguration) -> None:
        self._http = find_credentials(configuration).create_http_client()
        self._urls = {
            machine.name: configuration.get_url(machine, "catalog")
            for machine in configuration.select_machines("catalog")
        }

    def _call_member(self, name: str, path: str, body: object, timeout: float = 10) -> MemberStatus:
        response = self._http.request("POST", self._urls[name] + path, body=encode(body), timeout=timeout)
        return decode(response.data, MemberStatus)

    def _get_status(self, name: str) -> MemberStatus:
        try:
            return self._call_member(name, protocol.STATUS_PATH, None, timeout=1)
        except UnavailableError:
            return MemberStatus(name, "unreachable")

    def get_statuses(self) -> list[MemberStatus]:
        """Return the status of every configured member."""
        with ThreadPoolExecutor() as executor:
            return list(executor.map(self._get_status, self._urls))

    def _get_states(self) -> dict[str, protocol.MemberState]:
        return {status.name: status.state for status in self.get_statuses()}

    def recover_without(self, absent_names: Sequence[str]) -> list[MemberStatus]:
        """Recover the catalog without `absent_names`, which must be exactly the unreachable members."""
        states = self._get_states()
        if "serving" in states.values() and 2 * list(states.values()).count("unreachable") > len(states):
            time.sleep(_QUORUM_LOSS_DELAY)
            states = self._get_states()
        if "serving" in states.values():
            raise ConflictError("The catalog has a quorum and needs no recovery")
        unreachable_names = {name for name, state in states.items() if state == "unreachable"}
        if unreachable_names == set(states):
            raise UnavailableError("No catalog member answers; start the surviving machines first")
        if set(absent_names) != unreachable_names:
            raise InvalidRequestError(
                f"--without must name exactly the unreachable members, which are {sorted(unreachable_names)}"
            )
        for name in states.keys() - unreachable_names:
            self._call_member(name, protocol.RECOVER_PATH, absent_names)
        deadline = time.monotonic() + protocol.RECOVER_TIMEOUT
        while time.monotonic() < deadline:
            statuses = self.get_statuses()
            if all(status.state == "serving" for status in statuses if status.name not in absent_names):
                return statuses
            time.sleep(0.2)
        raise UnavailableError("The catalog has not recovered yet; see `nearcube catalog status`")

    def remove_member(self, name: str) -> None:
        """Remove the stopped member `name` from etcd's voters."""
        states = self._get_states()
        if states.get(name, "unreachable") != "unreachable":
            raise ConflictError(f"The member {name} is running and would rejoin; stop it first")
        serving_names = [member_name for member_name, state in states.items() if state == "serving"]
        if not serving_names:
            raise UnavailableError("The catalog has no quorum; see `nearcube catalog status`")
        self._call_member(serving_names[0], protocol.REMOVE_PATH, name)
