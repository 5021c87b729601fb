"""Operating system controls on the fork server and its runners. Those without a portable form need Linux."""

import contextlib
import ctypes
import os
import resource
import signal
import sys
from collections.abc import Container
from pathlib import Path

import psutil

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_M_MMAP_THRESHOLD = -3
_LIBC = ctypes.CDLL(None)


def _set_process_option(option: int, value: int) -> None:
    if sys.platform == "linux":
        _LIBC.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0)))


def become_subreaper() -> None:
    """Make orphaned descendants children of this process, so that none leaves its process tree."""
    _set_process_option(_PR_SET_CHILD_SUBREAPER, 1)


def exit_with_parent(parent_pid: int) -> None:
    """Have the kernel kill this process when its single-threaded parent exits."""
    _set_process_option(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def kill_children(spared_pids: Container[int]) -> None:
    """Kill and reap the children of this subreaper, and their descendants, except `spared_pids`."""
    while children := [child for child in psutil.Process().children() if child.pid not in spared_pids]:
        for child in children:
            os.kill(child.pid, signal.SIGKILL)
        for child in children:
            os.waitpid(child.pid, 0)


def raise_oom_score() -> None:
    """Make this process the kernel's first choice when the machine runs out of memory."""
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")


def get_data_size() -> int:
    """Return the size of this process's private writable mappings, which RLIMIT_DATA bounds."""
    return getattr(psutil.Process().memory_info(), "data", 0)


def limit_data_size(byte_count: int | None) -> None:
    """Make allocations fail when `get_data_size` would exceed `byte_count`. None removes the limit."""
    if sys.platform == "linux":
        hard_limit = resource.getrlimit(resource.RLIMIT_DATA)[1]
        if byte_count is None or resource.RLIM_INFINITY != hard_limit < byte_count:
            byte_count = hard_limit
        resource.setrlimit(resource.RLIMIT_DATA, (byte_count, hard_limit))


def set_mmap_threshold(byte_count: int) -> None:
    """Serve smaller allocations from the heap. glibc before 2.35 ignores a `byte_count` above 32 MiB."""
    if hasattr(_LIBC, "mallopt"):
        _LIBC.mallopt(_M_MMAP_THRESHOLD, byte_count)


def release_free_memory() -> None:
    """Return the heap's free pages to the kernel."""
    if hasattr(_LIBC, "malloc_trim"):
        _LIBC.malloc_trim(0)


def exceeds_memory(pid: int, byte_count: int) -> bool:
    """Return whether the unshared memory of process `pid` and its descendants exceeds `byte_count`."""
    try:
        root = psutil.Process(pid)
        processes = [root, *root.children(recursive=True)]
        # The resident size is an upper bound that does not need a walk of the page tables.
        if sum(process.memory_info().rss for process in processes) <= byte_count:
            return False
        return sum(int(process.memory_full_info().uss) for process in processes) > byte_count
    except psutil.Error:
        return False
