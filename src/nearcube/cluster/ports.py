"""Choosing ports for a one-machine cluster that stay free while its daemons are stopped."""

import contextlib
import random
import socket
from collections.abc import Collection
from pathlib import Path

from nearcube.cluster.configuration import LISTENERS
from nearcube.errors import NearcubeError
from nearcube.service.user_cache import get_cache_directory

# Below the ranges from which operating systems assign the ports of outgoing connections.
_BASE_PORTS = range(7500, 16000, len(LISTENERS))


def allocate_ports(owner_directory: Path, excluded_ports: Collection[int] = ()) -> int:
    """Return the first of `len(LISTENERS)` free loopback ports, other than `excluded_ports`.

    The range is claimed in the user's cache for as long as `owner_directory` exists. The claim of a stopped
    cluster is overridden only if no other range is free.
    """
    candidates = [port for port in _BASE_PORTS if port not in excluded_ports]
    random.SystemRandom().shuffle(candidates)
    fallback_port = None
    for port in filter(_is_range_free, candidates):
        if _claim_range(port, owner_directory):
            return port
        fallback_port = port
    if fallback_port is None:
        raise NearcubeError(f"No free ports between {_BASE_PORTS.start} and {_BASE_PORTS.stop}")
    return fallback_port


def _is_range_free(base_port: int) -> bool:
    try:
        for port in range(base_port, base_port + len(LISTENERS)):
            with socket.socket() as probe:
                # Without listen(), this cannot make the bind of a daemon that is starting fail.
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind(("127.0.0.1", port))
    except OSError:
        return False
    return True


def _claim_range(base_port: int, owner_directory: Path) -> bool:
    link = get_cache_directory() / "ports" / str(base_port)
    with contextlib.suppress(OSError):  # Without a writable cache, a free range is used unclaimed.
        link.parent.mkdir(parents=True, exist_ok=True)
        if not link.exists():
            link.unlink(missing_ok=True)
        try:
            link.symlink_to(owner_directory.absolute())
        except FileExistsError:
            return False
    return True
