"""A cluster with TLS on this computer: one `nearcube node start` for each simulated machine."""

import json
import os
import signal
import struct
import sys
from contextlib import suppress
from pathlib import Path

import psutil
import tomli_w

from nearcube.cluster.ports import allocate_ports
from tests.faults.history.history import poll_until
from tests.faults.history.isolation import Disk, Network
from tests.support.cluster import run_cli

ROLE_MODULES = {
    "catalog": "nearcube.cluster.member",
    "controller": "nearcube.controller",
    "node": "nearcube.worker",
}
PORT_OFFSETS = {"controller": 0, "node": 1, "catalog": 2}
ALL_ROLES = list(ROLE_MODULES)
LAYOUTS = {
    "three": [ALL_ROLES] * 3,
    "five": [ALL_ROLES] * 3 + [["node"]] * 2,
    "split": [["catalog"]] * 3 + [["controller"]] * 2 + [["node"]] * 3,
}


def send_signal(processes, signal_number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def get_process_status(process):
    try:
        return process.status()
    except psutil.NoSuchProcess:
        return psutil.STATUS_ZOMBIE


def wait_for_status(processes, status):
    """Return whether all of `processes` reach `status` or end."""
    statuses = {status, psutil.STATUS_ZOMBIE}
    return poll_until(lambda: set(map(get_process_status, processes)) <= statuses, 10, 0.02)


def list_process_tree(process):
    with suppress(psutil.NoSuchProcess):
        return [process, *process.children(recursive=True)] if process else []
    return []


class Machine:
    """One machine's supervisor, data directory and clock, and with isolation its network and disk."""

    def __init__(self, cluster_directory, index, roles, is_isolated):
        self.name, self.roles = f"m{index}", roles
        self._cluster_directory = cluster_directory
        self.data_directory = cluster_directory / "data" / self.name
        self.data_directory.mkdir(parents=True)
        self.network = Network(self.data_directory.with_suffix(".net"), index) if is_isolated else None
        self.disk = Disk(self.data_directory) if is_isolated else None
        self.host = self.network.host if is_isolated else "127.0.0.1"
        self.port = 7410 if is_isolated else allocate_ports(cluster_directory)
        self._clock_path = self.data_directory.with_suffix(".clock")
        self._clock_path.write_bytes(bytes(8))
        python_paths = [str(Path(__file__).parent / "clock"), os.environ.get("PYTHONPATH")]
        self.environment = {
            "NEARCUBE_FAILPOINTS": str(cluster_directory / "failpoints"),
            "CLOCK_OFFSET_FILE": str(self._clock_path),
            "PYTHONPATH": os.pathsep.join(filter(None, python_paths)),
        }
        self.supervisor = None

    def set_clock_offset(self, seconds):
        with self._clock_path.open("r+b") as file:
            file.write(struct.pack("q", seconds))

    def start_daemons(self):
        command = [*(self.network.command_prefix if self.network else []), sys.executable, "-m", "nearcube"]
        command += ["node", "start", "--config", self._cluster_directory / "cluster.toml"]
        with (self._cluster_directory.parent / f"{self.name}.log").open("ab") as log:
            self.supervisor = psutil.Popen(
                [*command, "--name", self.name], stdout=log, stderr=log, env=os.environ | self.environment
            )

    def find_daemon(self, role):
        """Return the process of `role`, or None. The role "machine" is the supervisor."""
        if role == "machine":
            return self.supervisor
        with suppress(psutil.NoSuchProcess):
            if role == "etcd":
                processes = list_process_tree(self.find_daemon("catalog"))
                return next((process for process in processes if process.name() == "etcd"), None)
            # Reading a killed sibling's command line raises.
            children = [
                child
                for child in self.supervisor.children()
                if get_process_status(child) != psutil.STATUS_ZOMBIE
            ]
            return next((child for child in children if ROLE_MODULES[role] in child.cmdline()), None)
        return None

    def pause_processes(self, role="machine"):
        """Stop the processes of `role`, including any that they were just starting, and return them."""
        daemon, processes = self.find_daemon(role), []
        while new_processes := [process for process in list_process_tree(daemon) if process not in processes]:
            send_signal(new_processes, signal.SIGSTOP)
            processes += new_processes
        return processes

    def kill_processes(self, role="machine"):
        """Return whether `role` had processes, and all have ended."""
        processes = self.pause_processes(role)
        send_signal(processes, signal.SIGKILL)
        return bool(processes) and wait_for_status(processes, psutil.STATUS_ZOMBIE)


class Cluster:
    """The machines of `layout`, configured in `directory` as docs/operations.md describes."""

    def __init__(self, directory, layout, node_loss_timeout, is_isolated):
        self.directory, self.failpoint_directory = directory, directory / "failpoints"
        self.failpoint_directory.mkdir(parents=True)
        self.machines = [
            Machine(directory, index, roles, is_isolated) for index, roles in enumerate(LAYOUTS[layout])
        ]
        defaults = {"allow_root": True, "workers": 1, "memory": "3GB", "data_dir": "data/{name}"}
        machines = {
            machine.name: {"roles": machine.roles, "host": machine.host, "port": machine.port}
            for machine in self.machines
        }
        document = {"version": 1, "defaults": defaults, "machines": machines}
        document["controller"] = {"node_loss_timeout": node_loss_timeout}
        (directory / "cluster.toml").write_text(tomli_w.dumps(document))
        run_cli("cluster", "init", "--dir", directory)

    def list_machines(self, role):
        role = "catalog" if role == "etcd" else role
        return [machine for machine in self.machines if role in (*machine.roles, "machine")]

    def get_catalog_status(self):
        arguments = "catalog", "status", "--json", "--config", self.directory
        return json.loads(run_cli(*arguments, expected_status=None).stdout)

    def list_problems(self, status):
        """Return what an operator would wait for before touching another machine, given /v1/cluster."""
        problems = [f"{status['under_replicated']} under-replicated"] if status["under_replicated"] else []
        for role in ("node", "controller"):
            pids = {entry["pid"] for entry in status[f"{role}s"] if entry["state"] == "up"}
            for machine in self.list_machines(role):
                if not (daemon := machine.find_daemon(role)) or daemon.pid not in pids:
                    problems.append(f"the {role} of {machine.name} is not up")
        return problems or [str(entry) for entry in self.get_catalog_status() if entry["state"] != "serving"]
