"""The fork server process.

A client connects and sends a model kind with two descriptors, a channel and a log. The server forks a runner
on them and replies with its pid, and later with its exit code, each as a signed 32-bit integer. When the
client sends a byte, the runner prints its stack; when the client disconnects or dies, the runner and all its
descendants are killed.
"""

import contextlib
import gc
import os
import selectors
import shutil
import signal
import socket
import sys
import traceback
from pathlib import Path
from typing import NoReturn

from nearcube.models import process_control
from nearcube.models.libraries import list_distributions
from nearcube.models.preload import preload_kind, preload_xarray
from nearcube.models.runner_main import serve_calls
from nearcube.service.priority import lower_priority

_REQUEST_TIMEOUT = 10.0


class _Server:
    """Single-threaded, so that forking is safe."""

    def __init__(self, listener: socket.socket, scratch_directory: Path) -> None:
        self._listener = listener
        self._scratch_directory = scratch_directory
        self._distributions = list_distributions()
        self._clients: dict[int, socket.socket] = {}  # By runner pid.
        self._selector = selectors.DefaultSelector()
        self._wakeup_sockets = socket.socketpair()

    def serve_clients(self, parent_pid: int) -> None:
        """Run until standard input closes or the process `parent_pid` exits."""
        wakeup_reader, wakeup_writer = self._wakeup_sockets
        wakeup_writer.setblocking(False)
        signal.set_wakeup_fd(wakeup_writer.fileno(), warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        for source in (self._listener, wakeup_reader, sys.stdin):
            self._selector.register(source, selectors.EVENT_READ)
        while os.getppid() == parent_pid:
            for key, _ in self._selector.select(timeout=1):
                if key.fileobj is sys.stdin:
                    return
                if key.fileobj is self._listener:
                    self._accept_client()
                elif key.fileobj is wakeup_reader:
                    wakeup_reader.recv(4096)
                else:
                    self._read_client(key.data)
            self._reap_runners()

    def _accept_client(self) -> None:
        client, _ = self._listener.accept()
        client.settimeout(_REQUEST_TIMEOUT)
        descriptors: list[int] = []
        try:
            kind, descriptors, _, _ = socket.recv_fds(client, 64, 2)
            channel, log = descriptors
            preload_kind(kind.decode())
            gc.freeze()  # A runner's collections then do not write to the shared pages.
            server_pid = os.getpid()
            if (pid := os.fork()) == 0:
                client.close()
                self._become_runner(server_pid, channel, log)
        except (OSError, ValueError):
            traceback.print_exc()
            client.close()
            return
        finally:
            for descriptor in descriptors:
                os.close(descriptor)
        self._clients[pid] = client
        self._selector.register(client, selectors.EVENT_READ, pid)
        _send_integer(client, pid)

    def _become_runner(self, server_pid: int, channel: int, log: int) -> NoReturn:
        try:
            process_control.exit_with_parent(server_pid)
            process_control.become_subreaper()
            process_control.raise_oom_score()
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            self._selector.close()
            for connection in (self._listener, *self._wakeup_sockets, *self._clients.values()):
                connection.close()
            with open(os.devnull) as null_device:
                for target, source in enumerate((null_device.fileno(), log, log)):
                    os.dup2(source, target)
            os.close(log)
            os.set_inheritable(channel, False)
            serve_calls(channel, self._scratch_directory / str(os.getpid()), self._distributions)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)

    def _read_client(self, pid: int) -> None:
        command = b""
        with contextlib.suppress(OSError):
            command = self._clients[pid].recv(1)
        os.kill(pid, signal.SIGUSR1 if command else signal.SIGKILL)
        if not command:
            self._selector.unregister(self._clients[pid])

    def _reap_runners(self) -> None:
        while self._clients:
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                return
            if client := self._clients.pop(pid, None):
                process_control.kill_children(spared_pids=self._clients)
                shutil.rmtree(self._scratch_directory / str(pid), ignore_errors=True)
                _send_integer(client, os.waitstatus_to_exitcode(status))
                with client, contextlib.suppress(KeyError):
                    self._selector.unregister(client)


def _send_integer(client: socket.socket, value: int) -> None:
    with contextlib.suppress(OSError):  # The selector reports a disconnected client.
        client.sendall(value.to_bytes(4, signed=True))


def main() -> None:
    """Serve with the arguments that `ForkServer.start` passes."""
    listener_descriptor, parent_pid, scratch_directory = sys.argv[1:]
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    shutil.rmtree(scratch_directory, ignore_errors=True)
    process_control.become_subreaper()
    server = _Server(socket.socket(fileno=int(listener_descriptor)), Path(scratch_directory))
    preload_xarray()
    lower_priority()
    try:
        server.serve_clients(int(parent_pid))
    finally:
        process_control.kill_children(spared_pids=())
        shutil.rmtree(scratch_directory, ignore_errors=True)


if __name__ == "__main__":
    main()
