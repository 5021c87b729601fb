"""Starting, finding and stopping daemons. Each daemon leads its own session and process group."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Collection
from pathlib import Path
from typing import IO, get_args

import msgspec
import psutil

from nearcube.cluster.configuration import MachineRole
from nearcube.service.files import update_private_file
from nearcube.service.supervision import SUPERVISED_FLAG
from nearcube.spec.settings import ServiceSettings

_MODULES = {
    "catalog": "nearcube.cluster.member",
    "controller": "nearcube.controller",
    "node": "nearcube.worker",
}
# Inherited by a daemon's children, it identifies the process group even after the leader has died.
_OWNER_VARIABLE = "NEARCUBE_DAEMON"
_STOP_TIMEOUT = 10.0


class Daemon:
    """The daemon whose settings and process id are in `run_directory`."""

    def __init__(self, run_directory: Path, machine_name: str, role: MachineRole) -> None:
        self.machine_name = machine_name
        self.role = role
        self._settings_path = run_directory / f"{machine_name}.{role}.json"
        self._pid_path = self._settings_path.with_suffix(".pid")
        self.process: subprocess.Popen[bytes] | None = None  # Set if this object started the daemon.

    def has_settings(self, settings: ServiceSettings) -> bool:
        """Return whether the daemon was last started with `settings`."""
        return self._settings_path.read_bytes() == msgspec.json.encode(settings)

    def start(self, settings: ServiceSettings, log_file: IO[bytes] | None = None) -> subprocess.Popen[bytes]:
        """Kill what remains of the previous run and start the daemon.

        With `log_file` it is detached. Without, it shares this process's output and dies with this process.
        """
        self.kill_group()
        update_private_file(self._settings_path, msgspec.json.encode(settings))
        command = [sys.executable, "-P", "-m", _MODULES[self.role], str(self._settings_path)]
        self.process = subprocess.Popen(
            command if log_file else [*command, SUPERVISED_FLAG],
            stdin=subprocess.DEVNULL if log_file else subprocess.PIPE,
            stdout=log_file,
            stderr=log_file,
            cwd="/",
            env=self._create_environment(),
            start_new_session=True,
        )
        self._pid_path.write_text(str(self.process.pid))
        return self.process

    def _create_environment(self) -> dict[str, str]:
        environment = {**os.environ, _OWNER_VARIABLE: str(self._settings_path)}
        environment.pop("NEARCUBE_TOKEN", None)
        if python_path := environment.get("PYTHONPATH"):
            environment["PYTHONPATH"] = os.pathsep.join(map(os.path.abspath, python_path.split(os.pathsep)))
        return environment

    def _read_pid(self) -> int | None:
        try:
            return self.process.pid if self.process else int(self._pid_path.read_text())
        except (FileNotFoundError, ValueError):
            return None

    def _is_in_group(self, pid: int, group_id: int) -> bool:
        """Return whether `pid` is a live process of this daemon, which a recycled id never is."""
        try:
            return os.getpgid(pid) == group_id and (
                psutil.Process(pid).environ().get(_OWNER_VARIABLE) == str(self._settings_path)
            )
        except (OSError, psutil.Error):
            return False

    def find_pid(self) -> int | None:
        """Return the id of the running daemon, or None."""
        pid = self._read_pid()
        if self.process:
            return pid if self.process.poll() is None else None
        return pid if pid and self._is_in_group(pid, pid) else None

    def kill_group(self) -> None:
        """Send SIGKILL to the daemon's process group, if any of its processes is left."""
        group_id = self._read_pid()
        if group_id and any(self._is_in_group(pid, group_id) for pid in psutil.pids()):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group_id, signal.SIGKILL)
        if self.process:
            self.process.kill()
            self.process.communicate()
            self.process = None
        self._pid_path.unlink(missing_ok=True)


def find_daemons(run_directory: Path) -> list[Daemon]:
    """Return every daemon that has a process id file in `run_directory`."""
    return [
        Daemon(run_directory, path.name.removesuffix(f".{role}.pid"), role)
        for role in get_args(MachineRole)
        for path in sorted(run_directory.glob(f"*.{role}.pid"))
    ]


def stop_daemons(daemons: Collection[Daemon]) -> None:
    """Stop `daemons` with SIGTERM and then SIGKILL. The catalog goes last, since the others write to it."""
    _stop_concurrently([daemon for daemon in daemons if daemon.role != "catalog"])
    _stop_concurrently([daemon for daemon in daemons if daemon.role == "catalog"])


def _stop_concurrently(daemons: list[Daemon]) -> None:
    for daemon in daemons:
        if pid := daemon.find_pid():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
                os.killpg(pid, signal.SIGCONT)
    deadline = time.monotonic() + _STOP_TIMEOUT
    for daemon in daemons:
        while daemon.find_pid() and time.monotonic() < deadline:
            time.sleep(0.02)
        daemon.kill_group()
