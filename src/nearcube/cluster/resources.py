"""The cores, memory and directories that this process may use."""

import math
import os
from pathlib import Path

import psutil

from nearcube.errors import InvalidRequestError

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_WORKER_MEMORY_SHARE = 0.7  # The rest is for the daemons and the page cache.
_MIN_SIZE_BYTES = 100_000


def parse_size(size: int | str) -> int:
    """Return the byte count of a size such as 500MB or "8 GiB"."""
    if isinstance(size, str):
        import pydantic  # Takes about 100 ms, and most commands parse no size.

        try:
            byte_count = int(pydantic.TypeAdapter(pydantic.ByteSize).validate_python(size))
        except pydantic.ValidationError:
            byte_count = 0
    else:
        byte_count = size
    if byte_count < _MIN_SIZE_BYTES:
        raise InvalidRequestError(f"{size!r} is not a size of at least 100kB, such as 500MB or 8GiB")
    return byte_count


def _read_cgroup_limits(file_name: str) -> list[list[int]]:
    """Return the numbers in `file_name` of each enclosing version 2 control group that sets a limit."""
    try:
        lines = Path("/proc/self/cgroup").read_text().splitlines()
    except OSError:
        return []
    group = next((Path(line.removeprefix("0::/")) for line in lines if line.startswith("0::/")), Path())
    paths = [_CGROUP_ROOT / ancestor / file_name for ancestor in (group, *group.parents)]
    limits = [path.read_text().split() for path in paths if os.access(path, os.R_OK)]
    return [[int(field) for field in fields] for fields in limits if fields[0] != "max"]


def count_usable_cores() -> int:
    """Return the number of cores that the CPU affinity and the control groups allow."""
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return min([core_count, *(math.ceil(quota / period) for quota, period in _read_cgroup_limits("cpu.max"))])


def compute_memory_budget() -> int:
    """Return the bytes that all workers and model runners of this machine use by default."""
    limits = [psutil.virtual_memory().total, *(limit for (limit,) in _read_cgroup_limits("memory.max"))]
    return int(min(limits) * _WORKER_MEMORY_SHARE)
