"""The handle of the fork server, the process from which a node's model runners are forked.

The fork server is executed afresh with an allow-listed environment, so it has never held a credential. It
imports xarray and the cube reader once, and never runs a user's code. See journal/models.md.
"""

import os
import socket
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

MIN_MMAP_THRESHOLD = 32 << 20
RETAINED_BYTES_VARIABLE = "MALLOC_TRIM_THRESHOLD_"
_MAX_SOCKET_PATH_BYTES = 100
_INHERITED_VARIABLES = (
    "PATH", "HOME", "PYTHONPATH", "PYTHONHOME", "LD_LIBRARY_PATH", "XDG_CACHE_HOME", "NUMBA_CACHE_DIR",
    "PROJ_DATA", "GDAL_DATA", "CUDA_VISIBLE_DEVICES",
)  # fmt: skip
_THREAD_COUNT_VARIABLES = (
    "OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS", "NUMEXPR_NUM_THREADS",
    "VECLIB_MAXIMUM_THREADS", "LOKY_MAX_CPU_COUNT",
)  # fmt: skip


def _create_environment(retained_bytes: int) -> dict[str, str]:
    return {
        **{name: os.environ[name] for name in _INHERITED_VARIABLES if name in os.environ},
        **dict.fromkeys(_THREAD_COUNT_VARIABLES, "1"),  # The node runs one model for each core.
        "JE_ARROW_MALLOC_CONF": "background_thread:false",  # The fork server must have no second thread.
        "LANG": "C.UTF-8",
        "TZ": "UTC",
        "PYTHONHASHSEED": "0",
        "PYTHONUNBUFFERED": "1",
        # Freed arrays stay in the heap, so the next cell's arrays cause no page faults.
        "MALLOC_MMAP_THRESHOLD_": str(MIN_MMAP_THRESHOLD),
        RETAINED_BYTES_VARIABLE: str(retained_bytes),
    }


@contextmanager
def open_socket_address(path: Path) -> Iterator[str]:
    """Yield an address of the Unix socket `path` that fits in `sockaddr_un`."""
    if len(os.fsencode(path)) <= _MAX_SOCKET_PATH_BYTES:
        yield str(path)
        return
    descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        yield f"/proc/self/fd/{descriptor}/{path.name}"
    finally:
        os.close(descriptor)


class ForkServer:
    """Owns a fork server, which keeps its socket and the runners' scratch files in `directory`.

    Between consecutive cells, each runner keeps up to `retained_bytes` of freed memory.
    """

    def __init__(self, directory: str | os.PathLike[str], retained_bytes: int = 256 << 20) -> None:
        self._retained_bytes = retained_bytes
        self._directory = Path(directory).absolute()
        self.socket_path = self._directory / "socket"
        self._process: subprocess.Popen[bytes] | None = None
        self._lock = threading.Lock()

    def start(self) -> None:
        """Start the process unless it is running. Connections queue until its imports have finished."""
        with self._lock:
            if self._process and self._process.poll() is None:
                return
            self._stop_process()
            self._directory.mkdir(parents=True, exist_ok=True)
            self._directory.chmod(0o700)  # Whoever can connect can run code.
            self.socket_path.unlink(missing_ok=True)
            with socket.socket(socket.AF_UNIX) as listener, open_socket_address(self.socket_path) as address:
                listener.bind(address)
                listener.listen(socket.SOMAXCONN)
                arguments = [str(listener.fileno()), str(os.getpid()), str(self._directory / "tmp")]
                self._process = subprocess.Popen(
                    [sys.executable, "-P", "-m", "nearcube.models.fork_server_main", *arguments],
                    stdin=subprocess.PIPE,  # The process exits when this pipe closes.
                    stdout=subprocess.DEVNULL,
                    pass_fds=[listener.fileno()],
                    env=_create_environment(self._retained_bytes),
                )

    def close(self) -> None:
        """Stop the process and its runners."""
        with self._lock:
            self._stop_process()

    def _stop_process(self) -> None:
        process, self._process = self._process, None
        if process is None:
            return
        try:
            process.communicate(timeout=2)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
