"""Measures the CPU time and memory of process trees that are pinned to chosen cores."""

import re
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil


class ProcessTree:
    """A command and all of its descendants, daemons included. Leaving the context kills what remains."""

    def __init__(self, command, cores):
        self.command = [str(argument) for argument in command]
        self.cores = cores
        subreaper = [sys.executable, "-I", "-S", Path(__file__).with_name("subreaper.py")]
        self._root = psutil.Popen(
            ["taskset", "-c", ",".join(map(str, cores)), *subreaper, *self.command],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self._map_processes(psutil.Process.kill, self._root.children(recursive=True))
        self._root.communicate()

    def wait_for_command(self):
        """Block until the command itself exits, and raise if it failed."""
        if status := int(self._root.stdout.readline()):
            raise subprocess.CalledProcessError(status, self.command)

    def get_cpu_seconds(self):
        """Return the user and system time of each live process and of its reaped children, by process id."""
        processes = [self._root, *self._root.children(recursive=True)]
        return self._map_processes(lambda process: sum(process.cpu_times()[:4]), processes)

    @contextmanager
    def measure_usage(self):
        """Yield a dict that receives the tree's resource usage during the context.

        `busy_core_seconds` covers the pinned cores, including kernel threads and other programs.
        """
        descendants = self._root.children(recursive=True)
        self._map_processes(
            lambda process: Path(f"/proc/{process.pid}/clear_refs").write_text("5"), descendants
        )
        usage = {}
        start_cpu, start_busy, start_time = (
            self.get_cpu_seconds(),
            self._get_busy_seconds(),
            time.perf_counter(),
        )
        yield usage
        usage["wall_seconds"] = time.perf_counter() - start_time
        usage["busy_core_seconds"] = self._get_busy_seconds() - start_busy
        end_cpu = self.get_cpu_seconds()
        usage["cpu_seconds"] = sum(end_cpu.values()) - sum(start_cpu.values())
        peaks = self._map_processes(_read_peak_megabytes, self._root.children(recursive=True))
        busiest_pid = max(peaks, key=lambda pid: end_cpu.get(pid, 0) - start_cpu.get(pid, 0))
        usage["busiest_process_peak_mb"] = peaks[busiest_pid]
        usage["summed_peak_mb"] = sum(peaks.values())

    def _get_busy_seconds(self):
        times = psutil.cpu_times(percpu=True)
        return sum(
            times[core].user + times[core].nice + times[core].system + times[core].softirq
            for core in self.cores
        )

    @staticmethod
    def _map_processes(function, processes):
        results = {}
        for process in processes:
            with suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
                results[process.pid] = function(process)
        return results


def _read_peak_megabytes(process):
    match = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())
    return int(match[1]) * 1024 / 1e6 if match else 0  # A zombie has no memory.


def measure_command(command, cores):
    """Run `command` on `cores` and return its wall time and the CPU time of all of its processes."""
    start_time = time.perf_counter()
    with ProcessTree(command, cores) as tree:
        tree.wait_for_command()
        return {
            "wall_seconds": time.perf_counter() - start_time,
            "cpu_seconds": sum(tree.get_cpu_seconds().values()),
        }
