"""Injects faults. Each `inject_*` method undoes its fault and returns whether it took effect."""

import email.utils
import os
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import psutil

from tests.faults.history.api import RECOVERY_TIMEOUT
from tests.faults.history.history import get_time, poll_until
from tests.faults.history.isolation import change_drop_rules, run_command
from tests.faults.history.machines import PORT_OFFSETS, list_process_tree, send_signal, wait_for_status
from tests.faults.history.schedule import RECOVERY_FAILPOINTS

FAILPOINT_TIMEOUT = 20
FLIPPED_BIT_COUNT = 24


def list_files(directories):
    return sorted(path for directory in directories for path in directory.rglob("*") if path.is_file())


def list_role_directories(machine, role):
    return [machine.data_directory / name for name in machine.roles if role in (name, "machine")]


def erase_directories(directories):
    """Delete `directories`, and return whether they held files."""
    had_files = bool(list_files(directories))
    for directory in directories:
        shutil.rmtree(directory)
    return had_files


def flip_bit(path, generator):
    """Flip a bit in a nonzero byte of `path`, which avoids preallocated space. Return the offset or None."""
    with suppress(OSError), path.open("r+b", buffering=0) as file:
        offsets = np.flatnonzero(np.frombuffer(file.read(8 << 20), np.uint8))
        if len(offsets) and (data := os.pread(file.fileno(), 1, offset := int(generator.choice(offsets)))):
            os.pwrite(file.fileno(), bytes([data[0] ^ 1 << generator.randrange(8)]), offset)
            return offset
    return None


class FaultInjector:
    """Runs episodes on `cluster`. At most one machine loses data before the cluster has recovered."""

    def __init__(self, cluster, workload):
        self._cluster, self._workload = cluster, workload
        self._api, self._history = workload.api, workload.history
        self._restart_lock = threading.Lock()

    def wait_for_recovery(self):
        """Return whether the cluster returns to full health without an operator."""

        def list_problems():
            return self._cluster.list_problems(self._api.call_controller("GET", "/v1/cluster", timeout=3))

        with self._history.record_operation("recovery", is_required=True) as event:
            if not poll_until(lambda: not list_problems(), RECOVERY_TIMEOUT, 0.5):
                raise TimeoutError(f"after {RECOVERY_TIMEOUT} s: {list_problems()}")
        return "error" not in event

    def run_episode(self, faults):
        machines = [self._select_machine(fault) for fault in faults]
        with ThreadPoolExecutor() as executor:
            list(executor.map(self._run_fault, faults, machines))
        if not self.wait_for_recovery():
            return False
        if faults[0].name == "flip_bits" and faults[0].role == "node":
            self._workload.verify_objects()  # Undetected damage and the next lost disk would be two failures.
            time.sleep(1)
            return self.wait_for_recovery()
        return True

    def _select_machine(self, fault):
        machines = self._cluster.list_machines(fault.role)
        if fault.targets_leader and fault.role != "node":
            if fault.role in ("catalog", "etcd"):
                entries = self._cluster.get_catalog_status()
            else:
                entries = self._api.call_controller("GET", "/v1/cluster")["controllers"]
            leader_names = [entry["name"] for entry in entries if entry["leader"]]
            machines = [machine for machine in machines if machine.name in leader_names] or machines
        return random.Random(fault.seed).choice(machines)

    def _run_fault(self, fault, machine):
        time.sleep(fault.delay)
        with self._history.record_operation("fault", **vars(fault), machine=machine.name) as event:
            event["is_effective"] = bool(getattr(self, f"inject_{fault.name}")(fault, machine, event))

    def _restart_machines(self, machines, while_stopped=lambda: True, loses_power=False):
        """Kill `machines` at one instant, call `while_stopped`, and start them again."""
        with self._restart_lock:
            for machine in machines:
                machine.pause_processes()
            disks = [machine.disk for machine in machines if loses_power]
            for disk in disks:
                disk.cut_power()
            effects = [machine.kill_processes() for machine in machines]
            effects += [disk.restore_power() for disk in disks]
            effects.append(while_stopped())
            for machine in machines:
                machine.start_daemons()
        return all(effects)

    def inject_kill(self, fault, machine, event):
        duration = fault.duration if fault.mode == "hold" else 0
        if fault.role == "machine":
            return self._restart_machines([machine], lambda: time.sleep(duration) or True)
        supervisors = [machine.supervisor]
        send_signal(supervisors, signal.SIGSTOP)  # Delays the daemon's restart.
        is_killed = machine.kill_processes(fault.role)
        time.sleep(duration)
        with self._restart_lock:
            send_signal(supervisors, signal.SIGCONT)
        return is_killed

    def inject_pause(self, fault, machine, event):
        processes = machine.pause_processes(fault.role)
        time.sleep(fault.duration)
        is_paused = wait_for_status(processes, psutil.STATUS_STOPPED)
        with self._restart_lock:
            send_signal(processes, signal.SIGCONT)
        return is_paused and any(process.is_running() for process in processes)

    def inject_partition(self, fault, machine, event):
        """Cut links between machines. Clients still reach every machine, so they can get stale answers."""
        peers = [peer for peer in self._cluster.machines if peer is not machine]
        if fault.mode == "one_peer":
            peers = [random.Random(fault.seed).choice(peers)]
        role_ports = {"controller": (7410, 7410), "node": (7411, 7411), "catalog": (7414, 7414)}
        first_port, last_port = role_ports[fault.role] if fault.mode == "role_port" else (7410, 7414)
        ports = "" if fault.mode == "sent_packets" else f" ipproto tcp dport {first_port}-{last_port}"
        selectors = []
        if fault.mode != "inbound":
            selectors += [f"from {machine.host} to {peer.host}{ports}" for peer in peers]
        if fault.mode not in ("outbound", "sent_packets"):
            selectors += [f"from {peer.host} to {machine.host}{ports}" for peer in peers]
        event["peers"] = [peer.name for peer in peers]
        change_drop_rules("add", selectors)
        deadline = get_time() + fault.duration
        is_outbound_blocked = machine.network.is_blocked(peers[0].host, first_port)
        is_inbound_blocked = peers[0].network.is_blocked(machine.host, first_port)
        time.sleep(max(0, deadline - get_time()))
        change_drop_rules("delete", selectors)
        return (is_outbound_blocked, is_inbound_blocked) == (
            fault.mode != "inbound",
            fault.mode != "outbound",
        )

    def inject_clock_skew(self, fault, machine, event):
        magnitude = random.Random(fault.seed).choice([20, 600, 7200])
        event["offset"] = offset = magnitude if fault.mode == "forward" else -magnitude
        machine.set_clock_offset(offset)
        time.sleep(fault.duration)
        url = f"https://{machine.host}:{machine.port + PORT_OFFSETS[fault.role]}/health"
        token = (self._cluster.directory / "secrets" / machine.name / "cluster.token").read_text().strip()
        status, response = self._api.send_request("GET", url, {"Authorization": f"Bearer {token}"})
        machine.set_clock_offset(0)
        date = status and email.utils.parsedate_to_datetime(response.headers["Date"])
        return date and abs(date.timestamp() - time.time() - offset) < 8

    def _list_restarted_machines(self, fault, machine):
        return self._cluster.machines if fault.mode in ("cluster_restart", "all") else [machine]

    def inject_empty_disk(self, fault, machine, event):
        directories = list_role_directories(machine, fault.role)
        machines = self._list_restarted_machines(fault, machine)
        return self._restart_machines(machines, lambda: erase_directories(directories))

    def inject_old_disk(self, fault, machine, event):
        directories = list_role_directories(machine, fault.role)
        snapshot_directory = machine.data_directory / "snapshot"
        snapshot_directory.mkdir()
        with self._restart_lock:
            processes = machine.pause_processes()
            wait_for_status(processes, psutil.STATUS_STOPPED)
            run_command("cp", "--archive", "--sparse=always", *directories, snapshot_directory)
            send_signal(processes, signal.SIGCONT)
        time.sleep(fault.duration)

        def restore_snapshot():
            new_times = [path.stat().st_mtime_ns for path in list_files(directories)]
            erase_directories(directories)
            for directory in directories:
                (snapshot_directory / directory.name).rename(directory)
            snapshot_directory.rmdir()
            if machine.disk:  # A later power loss must not damage the restored files.
                run_command("sync", "--file-system", machine.data_directory)
            return new_times != [path.stat().st_mtime_ns for path in list_files(directories)]

        return self._restart_machines(self._list_restarted_machines(fault, machine), restore_snapshot)

    def inject_flip_bits(self, fault, machine, event):
        generator = random.Random(fault.seed)

        def flip_bits():
            directory = machine.data_directory / fault.role
            paths = sorted(
                os.path.join(root, name) for root, _, names in os.walk(directory) for name in names
            )
            paths = [
                os.path.relpath(path, directory) for path in generator.choices(paths, k=FLIPPED_BIT_COUNT)
            ]
            event["flips"] = [(path, flip_bit(directory / path, generator)) for path in paths]
            return any(offset is not None for _, offset in event["flips"])

        if fault.mode == "restart":
            return self._restart_machines([machine], flip_bits)
        is_flipped = flip_bits()
        time.sleep(fault.duration)
        return is_flipped

    def inject_full_disk(self, fault, machine, event):
        deadline, is_full = get_time() + fault.duration, False
        while get_time() < deadline:
            is_full |= machine.disk.fill_space()
            time.sleep(0.5)
        machine.disk.free_space()
        return is_full

    def inject_power_loss(self, fault, machine, event):
        return self._restart_machines(self._list_restarted_machines(fault, machine), loses_power=True)

    def inject_cluster_restart(self, fault, machine, event):
        if fault.mode == "terminate":
            supervisors = [machine.supervisor for machine in self._cluster.machines]
            processes = [process for supervisor in supervisors for process in list_process_tree(supervisor)]
            send_signal(supervisors, signal.SIGTERM)
            wait_for_status(processes, psutil.STATUS_ZOMBIE)
            send_signal(processes, signal.SIGKILL)  # As a service manager does after its timeout.
        return self._restart_machines(self._cluster.machines)

    def inject_lose_machine(self, fault, machine, event):
        """Keep a machine down until a new job has finished, then replace it with an empty one."""

        def replace_machine():
            self._workload.run_probe_job()
            return erase_directories(list_role_directories(machine, "machine"))

        return self._restart_machines([machine], replace_machine)

    def _trigger_failpoint(self, fault, machine):
        """Arm a failpoint, and return the machine and the daemon that reach it, or two Nones."""
        name, action = fault.failpoint, "stop" if fault.mode == "stop" else "kill"
        log_path = self._cluster.failpoint_directory / "triggered.log"
        log_path.write_text("")
        daemons = {}

        def find_trigger():
            for machine in self._cluster.list_machines(fault.role):
                if daemon := machine.find_daemon(fault.role):
                    daemons[daemon.pid] = machine, daemon
            return log_path.read_text().split()

        find_trigger()
        (armed_path := self._cluster.failpoint_directory / f"{name}.{action}").touch()
        if fault.role == "catalog":
            for member in (
                self._cluster.list_machines("catalog") if name in RECOVERY_FAILPOINTS else [machine]
            ):
                member.kill_processes("catalog")
        if name.startswith(("fetch", "sweep")) and not poll_until(find_trigger, 2):
            threading.Thread(target=self._workload.collect_garbage, args=[True], daemon=True).start()
        if name.startswith("drop"):
            generator = random.Random(fault.seed)
            flip_bit(generator.choice(list_files([machine.data_directory / "node" / "objects"])), generator)
            threading.Thread(target=self._workload.verify_objects, daemon=True).start()
        poll_until(find_trigger, FAILPOINT_TIMEOUT)
        armed_path.unlink(missing_ok=True)
        trigger = poll_until(find_trigger, 1)
        return daemons[int(trigger[1])] if trigger else (None, None)

    def inject_failpoint(self, fault, machine, event):
        machine, daemon = self._trigger_failpoint(fault, machine)
        if not machine:
            return False
        event["machine"] = machine.name
        if fault.mode == "stop":
            is_stopped = wait_for_status([daemon], psutil.STATUS_STOPPED)
            time.sleep(fault.duration + 4)  # Another node should finish the same work meanwhile.
            send_signal(list_process_tree(daemon), signal.SIGCONT)
            return is_stopped
        is_killed = wait_for_status([daemon], psutil.STATUS_ZOMBIE)
        if fault.mode == "empty_disk":
            directories = list_role_directories(machine, "node")
            return self._restart_machines([machine], lambda: erase_directories(directories)) and is_killed
        if fault.mode == "power_loss":
            return self._restart_machines(self._cluster.machines, loses_power=True) and is_killed
        if fault.mode == "replace_granule":
            with self._history.record_operation("fault", name="archive_replace", role="crash") as replacement:
                replacement["is_effective"] = self._workload.archive.replace_fetched_granule()
        return is_killed

    inject_member_failpoint = inject_failpoint
