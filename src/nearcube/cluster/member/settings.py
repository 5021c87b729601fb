"""Settings of `python -m nearcube.cluster.member`."""

from nearcube.spec.encoding import Record
from nearcube.spec.settings import ServiceSettings


class MemberAddress(Record, frozen=True):
    """The advertised addresses of a catalog member."""

    name: str
    url: str  # The supervisor's API.
    client_address: str  # etcd's "host:port" for clients.
    peer_url: str  # etcd's URL for Raft messages.


class MemberSettings(ServiceSettings, frozen=True, kw_only=True):
    """`port` and `url` are those of the supervisor's API."""

    etcd_binary: str
    client_port: int
    peer_port: int
    members: tuple[MemberAddress, ...]  # Including this one.

    def get_address(self) -> MemberAddress:
        """Return this member's advertised addresses."""
        return next(member for member in self.members if member.name == self.name)


def format_address(host: str, port: int) -> str:
    """Return "host:port", with an IPv6 address in brackets."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
