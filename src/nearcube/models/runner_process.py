"""The client side of one runner process: calls, limits and the capture of its output."""

import contextlib
import os
import re
import signal
import socket
import time
from multiprocessing.connection import Pipe, wait
from pathlib import Path

from nearcube.models.fork_server import open_socket_address
from nearcube.models.process_control import exceeds_memory
from nearcube.models.protocol import Call, ModelFailure, Reply
from nearcube.spec.encoding import decode, encode
from nearcube.spec.results import FailureReason
from nearcube.storage.marker import CorruptObjectError

LOAD_TIMEOUT = 90.0  # Seconds. A longer `model.timeout` applies to loading too.
_POLL_INTERVAL = 0.5
_STACK_DUMP_TIMEOUT = 2.0
_EXIT_TIMEOUT = 30.0
_MAX_OUTPUT_BYTES = 1 << 16
_MAX_OUTPUT_LENGTH = 3000
_MAX_MESSAGE_LENGTH = 4000
# The lines of a stack dump that say nothing about the model.
_RUNNER_FRAMES = re.compile(
    rf'^(  File "({re.escape(str(Path(__file__).parent))}/|<frozen )|Extension modules: ).*\n?', re.MULTILINE
)


class RetryableFailure(ModelFailure):
    """A failure that the cell may not have caused, so the call is repeated once in a new process."""


class RunnerProcess:
    """A process forked by the fork server at `socket_path`. It is killed when this object is closed."""

    def __init__(self, socket_path: Path, kind: str) -> None:
        self.is_usable = True
        self._call_count = 0
        self._output = b""
        self._resources = contextlib.ExitStack()
        self._control = self._resources.enter_context(socket.socket(socket.AF_UNIX))
        self._channel, remote_channel = Pipe()
        self._log, remote_log = os.pipe()
        self._resources.callback(self._channel.close)
        self._resources.callback(os.close, self._log)
        try:
            with open_socket_address(socket_path) as address:
                self._control.connect(address)
            socket.send_fds(self._control, [kind.encode()], [remote_channel.fileno(), remote_log])
            self.pid = self._receive_integer()
        except (OSError, EOFError) as error:
            self.close()
            raise RetryableFailure(
                "worker_crashed", f"the model fork server is not running: {error!r}"
            ) from None
        finally:
            remote_channel.close()
            os.close(remote_log)
        self._control.settimeout(_EXIT_TIMEOUT)

    def close(self) -> None:
        """Have the fork server kill the process and its descendants."""
        self.is_usable = False
        self._resources.close()

    def call(self, call: Call, timeout: float) -> Reply:
        """Return the "done" reply. After an exception, the process must be closed unless `is_usable`."""
        self.is_usable = False
        self._output = b""
        with contextlib.suppress(OSError):  # An exit is detected below.
            self._channel.send_bytes(encode(call))
        try:
            self._receive_reply(call, LOAD_TIMEOUT)
        except ModelFailure as failure:
            raise RetryableFailure("worker_crashed", f"the model runner did not start: {failure}") from None
        reply = self._receive_reply(call, max(timeout, LOAD_TIMEOUT))
        if reply.status == "loaded":
            reply = self._receive_reply(call, timeout)
            self.is_usable = reply.status in ("done", "error", "corrupt_cube")
        if reply.status == "out_of_memory":
            raise self._create_memory_failure(call, reply.message)
        if reply.status == "out_of_space":
            raise self._create_failure("out_of_space", reply.message)
        self._call_count += call.cube_path is not None
        if reply.status == "corrupt_cube":
            raise CorruptObjectError(str(call.cube_path), reply.message)
        if reply.status != "done":
            raise self._create_failure(
                "model_error" if reply.status == "error" else "model_crashed", reply.message
            )
        return reply

    def _receive_integer(self) -> int:
        if not (data := self._control.recv(4)):
            raise EOFError
        return int.from_bytes(data, signed=True)

    def _read_output(self) -> bool:
        """Append readable output to the retained tail, and return False at the end of the stream."""
        data = os.read(self._log, 1 << 20)
        self._output = (self._output + data)[-_MAX_OUTPUT_BYTES:]
        return bool(data)

    def _receive_reply(self, call: Call, timeout: float) -> Reply:
        descriptors = [self._channel.fileno(), self._control.fileno(), self._log]
        elapsed, next_memory_check = 0.0, _POLL_INTERVAL
        previous_time = time.monotonic()
        while elapsed < timeout:
            ready = wait(descriptors, min(_POLL_INTERVAL, timeout - elapsed))
            if self._log in ready and not self._read_output():
                descriptors.remove(self._log)
            if self._channel.fileno() in ready:
                try:
                    return decode(self._channel.recv_bytes(), Reply)
                except (OSError, EOFError):
                    raise self._create_exit_failure() from None
            if self._control.fileno() in ready:
                raise self._create_exit_failure()
            # A longer step means that the node was paused, which is not charged to the model.
            current_time = time.monotonic()
            elapsed += min(current_time - previous_time, _POLL_INTERVAL)
            previous_time = current_time
            if call.memory_bytes and elapsed >= next_memory_check:
                next_memory_check = elapsed + _POLL_INTERVAL
                if exceeds_memory(self.pid, call.memory_bytes):
                    self._dump_stack()
                    raise self._create_memory_failure(call, "")
        self._dump_stack()
        raise self._create_failure(
            "model_timeout", f"the model did not finish within {timeout:g} s (model.timeout)"
        )

    def _dump_stack(self) -> None:
        with contextlib.suppress(OSError):
            self._control.sendall(b"\0")
        deadline = time.monotonic() + _STACK_DUMP_TIMEOUT
        while b"in serve_calls" not in self._output and (remaining := deadline - time.monotonic()) > 0:
            if not wait([self._log], remaining) or not self._read_output():
                return

    def _create_failure(
        self, reason: FailureReason, message: str, is_retryable: bool = False
    ) -> ModelFailure:
        if wait([self._log], 0):
            self._read_output()
        if len(message) > _MAX_MESSAGE_LENGTH:
            message = f"{message[: _MAX_MESSAGE_LENGTH // 2]}\n...\n{message[-_MAX_MESSAGE_LENGTH // 2 :]}"
        output = _RUNNER_FRAMES.sub("", self._output.decode(errors="replace")).strip()[-_MAX_OUTPUT_LENGTH:]
        if output:
            message += f"\nLast output of the model:\n{output}"
        return (RetryableFailure if is_retryable else ModelFailure)(reason, message)

    def _create_memory_failure(self, call: Call, traceback: str) -> ModelFailure:
        limit = f" (the limit, model.memory, is {call.memory_bytes >> 20} MiB)" if call.memory_bytes else ""
        message = f"the model ran out of memory{limit}\n{traceback}".strip()
        # Memory that the model kept from earlier cells must not fail this one.
        return self._create_failure("model_crashed", message, is_retryable=self._call_count > 0)

    def _create_exit_failure(self) -> ModelFailure:
        try:
            exit_code = self._receive_integer()
        except TimeoutError:
            return self._create_failure(
                "model_crashed", "the model closed its runner's channel", is_retryable=True
            )
        except (OSError, EOFError):
            return RetryableFailure("worker_crashed", "the model fork server exited")
        cause = f"exited with status {exit_code}"
        if exit_code < 0:
            cause = f"was killed by signal {-exit_code} ({signal.strsignal(-exit_code)})"
        is_external = -exit_code in (signal.SIGKILL, signal.SIGTERM)  # From an operator or the OOM killer.
        return self._create_failure("model_crashed", f"the model {cause}", is_retryable=is_external)
