"""The etcd child process of a member supervisor."""

import asyncio
import contextlib
import logging
import os
import secrets
import signal
import subprocess
from collections.abc import Mapping
from pathlib import Path

import psutil

from nearcube.cluster.etcd_binary import read_etcd_version
from nearcube.cluster.member.settings import MemberSettings, format_address
from nearcube.errors import NearcubeError, UnavailableError

QUOTA_BYTES = 8 << 30

_STOP_TIMEOUT = 0.5  # Enough for a leader to hand over its leadership.
_FIXED_FLAGS = {
    "heartbeat-interval": 75,
    "election-timeout": 750,
    "pre-vote": "true",
    # The check refuses every change for 5 s after a member connects. The supervisors add only learners and
    # remove only stopped members, and neither can cost a quorum.
    "strict-reconfig-check": "false",
    "quota-backend-bytes": QUOTA_BYTES,
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "5m",
    "snapshot-count": 10_000,
    "max-wals": 2,
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    "logger": "zap",
}


class EtcdExitedError(NearcubeError):
    """etcd exited by itself."""


class EtcdProcess:
    """Starts and stops etcd in the supervisor's process group."""

    def __init__(self, settings: MemberSettings) -> None:
        self._settings = settings
        self._process: subprocess.Popen[bytes] | None = None
        self._directory = Path(settings.data_dir)
        address = settings.get_address()
        self._flags: dict[str, object] = _FIXED_FLAGS | {
            "name": settings.name,
            "log-level": "info" if logging.getLogger().isEnabledFor(logging.DEBUG) else "error",
            "listen-client-urls": f"https://{format_address(settings.bind_host, settings.client_port)}",
            "listen-peer-urls": f"https://{format_address(settings.bind_host, settings.peer_port)}",
            "advertise-client-urls": f"https://{address.client_address}",
            "initial-advertise-peer-urls": address.peer_url,
            "initial-cluster": f"{settings.name}={address.peer_url}",
            "initial-cluster-token": secrets.token_hex(16),
        }
        # A peer's certificate must still be signed by the cluster's authority, but its source address may
        # differ from its advertised one, as behind NAT or on a machine with several interfaces.
        prefix = "experimental-" if read_etcd_version(settings.etcd_binary) < (3, 6) else ""
        self._flags[f"{prefix}peer-skip-client-san-verification"] = "true"
        if tls := settings.catalog.etcd_tls:
            files = {
                "trusted-ca-file": tls.ca_file,
                "cert-file": tls.certificate_file,
                "key-file": tls.key_file,
            }
            self._flags |= {prefix + name: path for name, path in files.items() for prefix in ("", "peer-")}

    def start(self, directory: Path, flags: Mapping[str, str]) -> None:
        """Start etcd on the data directory `directory`, with `flags` overriding the usual ones."""
        self._directory = directory
        arguments = [
            f"--{name}={value}" for name, value in {"data-dir": directory, **self._flags, **flags}.items()
        ]
        environment = {name: value for name, value in os.environ.items() if _is_inherited(name)}
        self._process = subprocess.Popen(
            [self._settings.etcd_binary, *arguments], stdin=subprocess.DEVNULL, env=environment
        )

    def check_running(self) -> None:
        """Raise `UnavailableError` if etcd was killed, and `EtcdExitedError` if it failed by itself."""
        status = self._process.poll() if self._process else None
        if status in (-signal.SIGKILL, -signal.SIGTERM):
            raise UnavailableError(f"etcd was ended by signal {-status}")
        if status is not None:
            raise EtcdExitedError(f"etcd exited with status {status}")
        if not self._directory.exists():
            raise EtcdExitedError(f"{self._directory} was deleted")

    async def stop(self) -> None:
        """Stop etcd, if it is running."""
        process, self._process = self._process, None
        if process:
            try:
                process.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    await asyncio.to_thread(process.wait, _STOP_TIMEOUT)
            finally:
                process.kill()
                process.wait()

    async def kill_orphans(self) -> None:
        """Kill the etcd of an earlier supervisor of this data directory, and wait for it to exit."""
        argument = f"--data-dir={self._settings.data_dir}/etcd-"
        while orphans := [
            process
            for process in psutil.process_iter(["cmdline"], ad_value=None)
            if "".join((process.info["cmdline"] or [])[1:2]).startswith(argument)
        ]:
            for process in orphans:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            await asyncio.sleep(0.05)


def _is_inherited(variable_name: str) -> bool:
    """Exclude the variables that would configure etcd or send its Raft messages through a proxy."""
    return not variable_name.startswith("ETCD_") and not variable_name.lower().endswith("_proxy")
