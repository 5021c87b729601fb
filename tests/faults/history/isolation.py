"""A network namespace and an ext4 file system for each simulated machine. They need root on Linux.

Everything here runs inside `UNSHARE_COMMAND`, so no packet leaves the run, and its processes, mounts and
routes disappear when it ends.
"""

import errno
import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
from contextlib import suppress

from tests.faults.history.history import poll_until

UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
ROUTER_HOST = "10.200.0.1"
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_command(*arguments, stdin_text=None):
    subprocess.run(list(map(str, arguments)), input=stdin_text, text=True, check=True)


def can_isolate():
    """Return whether this process may create namespaces, virtual links and loop mounts."""
    if not all(map(shutil.which, ("unshare", "nsenter", "ip", "mkfs.ext4"))):
        return False
    script = "ip link add type veth && mkfs.ext4 -q image 8M && mkdir disk && mount -o loop image disk"
    with tempfile.TemporaryDirectory() as directory:
        command = [*UNSHARE_COMMAND, "sh", "-c", script]
        return subprocess.run(command, cwd=directory, capture_output=True).returncode == 0


def start_router():
    """Make the run's own namespace the router between the machines."""
    assert os.getpid() == 1, "the router must run inside UNSHARE_COMMAND"
    run_command("ip", "-batch", "-", stdin_text=f"link set lo up\naddress add {ROUTER_HOST}/32 dev lo\n")
    for name, value in (("ip_forward", 1), ("conf/all/rp_filter", 0), ("conf/default/rp_filter", 0)):
        with open(f"/proc/sys/net/ipv4/{name}", "w") as file:
            file.write(str(value))


def change_drop_rules(action, selectors):
    """Add or delete routing rules that silently drop the forwarded packets that match `selectors`."""
    run_command("ip", "-batch", "-", stdin_text="".join(f"rule {action} {s} blackhole\n" for s in selectors))


class Network:
    """The network namespace of the machine with the zero-based `index`, bound to the file `path`."""

    def __init__(self, path, index):
        self.host, gateway = f"10.200.{index + 1}.2", f"10.200.{index + 1}.1"
        self.command_prefix = ["nsenter", f"--net={path}"]
        path.touch()
        run_command("unshare", f"--net={path}", "true")
        outer_commands = f"""link add name link{index} type veth peer name eth0 netns {path}
            address add {gateway}/24 dev link{index}
            link set dev link{index} up\n"""
        inner_commands = f"""link set lo up
            address add {self.host}/24 dev eth0
            link set eth0 up
            route add default via {gateway}\n"""
        run_command("ip", "-batch", "-", stdin_text=outer_commands)
        run_command(*self.command_prefix, "ip", "-batch", "-", stdin_text=inner_commands)

    def is_blocked(self, host, port):
        """Return whether a connection from this namespace is neither accepted nor refused."""
        command = [*self.command_prefix, "timeout", "0.7", "bash", "-c", f"exec 3<>/dev/tcp/{host}/{port}"]
        return subprocess.run(command, capture_output=True).returncode == 124


class Disk:
    """A sparse ext4 image that is mounted on `directory`."""

    def __init__(self, directory):
        self._directory, self._image_path = directory, directory.with_suffix(".image")
        with self._image_path.open("wb") as file:
            file.truncate(8 << 30)
        features = "lazy_itable_init=1,lazy_journal_init=1"
        run_command("mkfs.ext4", "-q", "-m", 0, "-N", 50000, "-E", features, self._image_path)
        self._mount_image()

    def _mount_image(self):
        options = "loop,noinit_itable,noauto_da_alloc,commit=60"
        run_command("mount", "-o", options, self._image_path, self._directory)

    def cut_power(self):
        """Stop all writes, including those of the journal and the page cache."""
        (self._directory / "canary").write_text("unsynced")
        descriptor = os.open(self._directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def restore_power(self):
        """Mount the image again, and return whether an unsynced write was lost."""
        command = ["umount", self._directory]
        assert poll_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, 30)
        self._mount_image()
        path = self._directory / "canary"
        is_lost = not path.exists() or path.read_text() != "unsynced"
        path.unlink(missing_ok=True)
        return is_lost

    def fill_space(self):
        """Allocate all free blocks, and return whether a further write is refused."""
        with (self._directory / "filler").open("ab", buffering=0) as file:
            for size in (1 << 30, 1 << 24, 1 << 18, 1 << 12):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
            try:
                file.write(bytes(1 << 16))
                file.write(bytes(1 << 16))
            except OSError as error:
                return error.errno == errno.ENOSPC
        return False

    def free_space(self):
        (self._directory / "filler").unlink()
