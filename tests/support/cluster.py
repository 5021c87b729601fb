"""Real one-machine clusters for tests."""

import json
import os
import signal
import subprocess
import sys
import time
import tomllib
from contextlib import contextmanager
from pathlib import Path

from nearcube.cluster.configuration import read_configuration
from nearcube.cluster.credentials import CLUSTER_TOKEN_FILE, find_credentials
from nearcube.cluster.daemon_settings import create_catalog_settings
from nearcube.cluster.processes import find_daemons


def wait_until(condition, timeout=60, interval=0.05):
    """Return the first true result of `condition()`, or fail after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"{condition} is still {result!r} after {timeout} s"
        time.sleep(interval)
    return result


def run_cli(*arguments, environment=None, expected_status=0, timeout=300, cwd=None):
    """Run `nearcube` and return its `CompletedProcess`. An `expected_status` of None accepts any status."""
    inherited = {
        name: value for name, value in os.environ.items() if name not in ("NEARCUBE_URL", "NEARCUBE_TOKEN")
    }
    result = subprocess.run(
        [sys.executable, "-m", "nearcube", *map(str, arguments)],
        env=inherited | (environment or {}),
        capture_output=True,
        text=True,
        timeout=timeout,
        cwd=cwd,
    )
    assert expected_status in (None, result.returncode), (
        f"nearcube {arguments} exited with status {result.returncode}:\n{result.stdout}\n{result.stderr}"
    )
    return result


class LocalCluster:
    """The cluster in `directory`. Its daemons are named node0, controller0, catalog0 and so on."""

    def __init__(self, directory, environment=None):
        self.directory = Path(directory).resolve()
        self.config_path = self.directory / "client.toml"
        self.environment = {"NEARCUBE_CONFIG": str(self.config_path), **(environment or {})}

    @property
    def url(self):
        return tomllib.loads(self.config_path.read_text())["url"]

    @property
    def token(self):
        return tomllib.loads(self.config_path.read_text())["token"]

    @property
    def configuration(self):
        return read_configuration(self.directory)

    @property
    def cluster_token(self):
        return find_credentials(self.configuration).read_text(CLUSTER_TOKEN_FILE)

    @property
    def catalog_settings(self):
        return create_catalog_settings(self.configuration, find_credentials(self.configuration))

    def run_cli(self, *arguments, **options):
        """Run `nearcube` against this cluster."""
        return run_cli(*arguments, environment=self.environment, **options)

    def run_json(self, *arguments, **options):
        """Run `nearcube` with --json against this cluster, and return the value that it prints."""
        return json.loads(self.run_cli(*arguments, "--json", **options).stdout)

    def start(self, *arguments):
        """Run `cluster up`, which starts whatever is not running."""
        self.run_cli("cluster", "up", "--dir", self.directory, *arguments)

    def stop(self):
        """Run `cluster down`."""
        self.run_cli("cluster", "down", "--dir", self.directory)

    def get_status(self):
        return self.run_json("cluster", "status")

    def get_pids(self):
        """Return the process group id of each running daemon, by name."""
        daemons = find_daemons(self.directory / "run")
        return {daemon.machine_name: pid for daemon in daemons if (pid := daemon.find_pid())}

    def get_data_directory(self, name):
        machine = self.configuration.machines[name]
        return self.configuration.get_data_directory(machine) / machine.roles[0]

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text()

    def send_signal(self, name, signal_number):
        """Signal the process group of the daemon `name`."""
        os.killpg(self.get_pids()[name], signal_number)

    def kill_daemon(self, name):
        """Kill the process group of the daemon `name`, and wait for its leader to exit."""
        self.send_signal(name, signal.SIGKILL)
        wait_until(lambda: name not in self.get_pids())

    def kill_all_daemons(self):
        for daemon in find_daemons(self.directory / "run"):
            daemon.kill_group()


@contextmanager
def start_cluster(directory, nodes=1, catalog="sqlite", workers=1, arguments=(), environment=None):
    """Yield a running `LocalCluster`. `arguments` are added to `cluster up`."""
    cluster = LocalCluster(directory, environment)
    try:
        cluster.start("--nodes", nodes, "--catalog", catalog, "--workers", workers, *arguments)
        yield cluster
    finally:
        cluster.kill_all_daemons()
