"""Runs users' models in separate, long-lived processes. This module imports no array library."""

import contextlib
import os
import tempfile
import threading
from pathlib import Path
from typing import Self

from nearcube.models.fork_server import ForkServer
from nearcube.models.protocol import Call, ModelFailure, Reply
from nearcube.models.runner_process import LOAD_TIMEOUT, RetryableFailure, RunnerProcess
from nearcube.spec.encoding import digest_value
from nearcube.spec.stamps import ModelSpec, PredictionStamp
from nearcube.spec.units import ModelLimits

__all__ = ["ModelFailure", "ModelRunner"]

_MAX_PROCESS_COUNT = 4
_CHECK_LIMITS = ModelLimits(timeout=LOAD_TIMEOUT)

PathLike = str | os.PathLike[str]


class ModelRunner:
    """Runs one call at a time, and keeps a process for each of the most recently used models.

    The processes come from the fork server at `socket_path`, or from a private one if that is None. They
    die with the process that owns this object. Models that differ in any stamped field never share one.
    """

    def __init__(self, socket_path: PathLike | None = None) -> None:
        self._resources = contextlib.ExitStack()
        self._private_server = None
        if socket_path is None:
            directory = self._resources.enter_context(tempfile.TemporaryDirectory(prefix="nearcube-"))
            self._private_server = self._resources.enter_context(contextlib.closing(ForkServer(directory)))
            socket_path = self._private_server.socket_path
        self._socket_path = Path(socket_path)
        self._processes: dict[str, RunnerProcess] = {}  # By model digest, least recently used first.
        self._lock = threading.Lock()

    def check(
        self, model: ModelSpec, bundle_directory: PathLike, limits: ModelLimits = _CHECK_LIMITS
    ) -> dict[str, str]:
        """Load `model` and return the library versions for its stamp, or raise ModelFailure."""
        call = Call(model, os.path.abspath(bundle_directory), limits.memory_bytes)
        return self._call(call, limits.timeout).library_versions

    def predict(
        self, stamp: PredictionStamp, bundle_directory: PathLike, cube_path: PathLike, limits: ModelLimits
    ) -> dict[str, bytes]:
        """Apply the stamp's model to the cube object at `cube_path`, and return the prediction's files.

        Raises ModelFailure, or CorruptObjectError if the cube could not be read.
        """
        directory, cube_path = os.path.abspath(bundle_directory), os.path.abspath(cube_path)
        call = Call(stamp.model, directory, limits.memory_bytes, cube_path, stamp.library_versions)
        return self._call(call, limits.timeout).files

    def close(self) -> None:
        """Stop all processes."""
        while self._processes:
            self._processes.popitem()[1].close()
        self._resources.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _call(self, call: Call, timeout: float) -> Reply:
        with self._lock:
            try:
                return self._call_once(call, timeout)
            except RetryableFailure:
                return self._call_once(call, timeout)

    def _call_once(self, call: Call, timeout: float) -> Reply:
        key = digest_value((call.model, call.bundle_directory))
        process = self._processes.pop(key, None) or self._start_process(call.model)
        try:
            return process.call(call, timeout)
        finally:
            if process.is_usable:
                self._processes[key] = process
            else:
                process.close()

    def _start_process(self, model: ModelSpec) -> RunnerProcess:
        if len(self._processes) >= _MAX_PROCESS_COUNT:
            self._processes.pop(next(iter(self._processes))).close()
        if self._private_server:
            self._private_server.start()
        return RunnerProcess(self._socket_path, model.kind)
