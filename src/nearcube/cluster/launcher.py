"""Starting and stopping a one-machine cluster. Its daemons are detached, and nothing restarts them."""

import asyncio
import contextlib
import json
import time
from pathlib import Path

from nearcube.cluster.bootstrap import bootstrap_catalog
from nearcube.cluster.configuration import CONFIGURATION_FILE_NAME, ClusterConfiguration
from nearcube.cluster.credentials import find_credentials
from nearcube.cluster.daemon_settings import create_daemon_settings
from nearcube.cluster.local_configuration import LocalOptions, configure_local_cluster
from nearcube.cluster.member_client import MemberClient
from nearcube.cluster.processes import Daemon, find_daemons, stop_daemons
from nearcube.errors import InvalidRequestError, NearcubeError, UnavailableError
from nearcube.service.files import create_private_directory, lock_directory
from nearcube.spec.settings import ServiceSettings

_READY_TIMEOUT = 180.0


def start_cluster(directory: Path, options: LocalOptions, catalog_only: bool = False) -> ClusterConfiguration:
    """Start each daemon that is not running with its configured settings, and wait until all are ready."""
    directory = directory.expanduser().resolve()
    run_directory = directory / "run"
    with lock_directory(run_directory, _READY_TIMEOUT):
        configuration = configure_local_cluster(directory, options)
        settings = {
            Daemon(run_directory, machine.name, role): create_daemon_settings(
                configuration, machine, role, find_credentials(configuration, machine.name)
            )
            for machine in configuration.machines.values()
            for role in machine.roles
            if role == "catalog" or not catalog_only
        }
        stop_daemons(
            [
                daemon
                for daemon in find_daemons(run_directory)
                if daemon.machine_name not in configuration.machines
            ]
            + [
                daemon
                for daemon in settings
                if daemon.find_pid() and not daemon.has_settings(settings[daemon])
            ]
        )
        asyncio.run(_start_daemons(configuration, settings))
    return configuration


def stop_cluster(directory: Path) -> list[str]:
    """Stop the cluster in `directory`, and return the names of the daemons that were running."""
    directory = directory.expanduser().resolve()
    if not (directory / CONFIGURATION_FILE_NAME).exists():
        raise InvalidRequestError(f"{directory} holds no cluster: {CONFIGURATION_FILE_NAME} is missing")
    with lock_directory(directory / "run", _READY_TIMEOUT):
        daemons = find_daemons(directory / "run")
        running_names = [daemon.machine_name for daemon in daemons if daemon.find_pid()]
        stop_daemons(daemons)
    return running_names


async def _start_daemons(
    configuration: ClusterConfiguration, settings: dict[Daemon, ServiceSettings]
) -> None:
    log_directory = configuration.directory / "logs"
    create_private_directory(log_directory)
    deadline = time.monotonic() + _READY_TIMEOUT
    bootstrap = asyncio.create_task(bootstrap_catalog(configuration, find_credentials(configuration)))
    while True:
        # Repeated, because a daemon that was killed just before this command may have looked alive.
        for daemon in settings:
            _ensure_running(daemon, settings[daemon], log_directory / f"{daemon.machine_name}.log")
        try:
            if not bootstrap.done():
                raise UnavailableError("the catalog does not answer")
            bootstrap.result()
            return _check_readiness(configuration, list(settings))
        except UnavailableError as error:
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"The cluster is not ready after {_READY_TIMEOUT:g} s: {error}. See {log_directory}"
                ) from None
        await asyncio.sleep(0.05)


def _ensure_running(daemon: Daemon, settings: ServiceSettings, log_path: Path) -> None:
    if daemon.find_pid():
        return
    if daemon.process:
        last_line = log_path.read_text(errors="replace").rstrip().rpartition("\n")[2]
        with contextlib.suppress(ValueError, KeyError, TypeError):
            last_line = json.loads(last_line)["message"]
        raise NearcubeError(
            f"{daemon.machine_name} exited with status {daemon.process.returncode}."
            f" {log_path} ends: {last_line}"
        )
    with log_path.open("ab") as log_file:
        daemon.start(settings, log_file)


def _check_readiness(configuration: ClusterConfiguration, daemons: list[Daemon]) -> None:
    """Raise `UnavailableError` unless the current process of each daemon has taken up its role."""
    ready_pids = {
        member.pid for member in MemberClient(configuration).get_statuses() if member.state == "serving"
    }
    if any(daemon.role == "controller" for daemon in daemons):
        http = find_credentials(configuration).create_http_client()
        url = configuration.get_urls("controller")[0]
        status = http.request_json("GET", f"{url}/v1/cluster", dict, timeout=5)
        if not any(controller["leader"] for controller in status["controllers"]):
            raise UnavailableError("no controller is the leader")
        ready_pids |= {controller["pid"] for controller in status["controllers"]}
        ready_pids |= {node["pid"] for node in status["nodes"] if node["state"] not in ("down", "lost")}
    if names := [daemon.machine_name for daemon in daemons if daemon.find_pid() not in ready_pids - {None}]:
        raise UnavailableError(f"waiting for {', '.join(names)}")
