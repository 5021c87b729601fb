"""A deployed cluster on loopback addresses: one `nearcube node start` process for each machine."""

import shutil
import subprocess
import sys

import tomli_w

from nearcube.cluster.configuration import read_document
from nearcube.cluster.ports import allocate_ports
from tests.support.cluster import LocalCluster


class MachineCluster(LocalCluster):
    """Machines that share nothing: each has its own copy of the configuration, and only its own secrets."""

    def __init__(self, directory):
        super().__init__(directory)
        self.supervisors = {}

    def add_machines(self, *names):
        """Run `cluster init`, then move the new machines to free ports of the loopback address."""
        self.run_cli("cluster", "init", "--dir", self.directory, "--allow-root", "--data-dir", "data", *names)
        path = self.directory / "cluster.toml"
        document = read_document(path)
        for name in names:
            document["machines"][name].update(
                host="127.0.0.1", port=allocate_ports(self.directory), workers=1
            )
        path.write_text(tomli_w.dumps(document))
        self.run_cli("cluster", "init", "--dir", self.directory)

    def get_machine_directory(self, name):
        return self.directory / "machines" / name

    def start_machines(self, *names, arguments=()):
        (self.directory / "logs").mkdir(exist_ok=True)
        for name in names:
            directory = self.get_machine_directory(name)
            shutil.copytree(
                self.directory / "secrets" / name, directory / "secrets" / name, dirs_exist_ok=True
            )
            path = shutil.copy(self.directory / "cluster.toml", directory)
            command = [sys.executable, "-m", "nearcube", "node", "start", "--config", path, "--name", name]
            with (self.directory / "logs" / f"{name}.log").open("ab") as log_file:
                self.supervisors[name] = subprocess.Popen([*command, *arguments], stderr=log_file)

    def stop_machines(self, *names):
        """Stop machines as a service manager does."""
        for name in names:
            self.supervisors[name].terminate()
        for name in names:
            assert self.supervisors[name].wait(60) == 0

    def kill_machines(self, *names):
        """Kill the supervisors, with which the daemons die."""
        for name in names:
            self.supervisors[name].kill()
            self.supervisors[name].wait()
