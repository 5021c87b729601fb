"""The process from which workers are forked, so that imports and kernel compilation happen once.

Its standard input is a socket to the daemon. It sends one byte when it is ready. For each socket that it
then receives, it forks a worker to serve that socket and replies with the worker's process id. When the
daemon exits, it kills the workers.
"""

import faulthandler
import gc
import os
import signal
import socket
import sys
from contextlib import suppress

import psutil

from nearcube.raster.compilation import compile_kernels
from nearcube.service.logs import configure_logging
from nearcube.service.priority import lower_priority
from nearcube.worker.task_runner import serve_tasks


def _reap_workers(*_signal_arguments: object) -> None:
    # Ignoring SIGCHLD would reap them too, but would drop their CPU time from the process accounting.
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def serve_forks(control: socket.socket) -> None:
    """Fork workers until `control` closes."""
    signal.signal(signal.SIGCHLD, _reap_workers)
    control.sendall(b"1")
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as connection:
            process_id = os.fork()
            if process_id == 0:
                try:
                    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                    os.dup2(os.open(os.devnull, os.O_RDONLY), control.detach())
                    connection.set_inheritable(False)
                    serve_tasks(connection)
                finally:
                    os._exit(0)
        control.sendall(str(process_id).encode())


def main() -> None:
    """Prepare the kernels and serve the daemon, whose node name is the only argument."""
    configure_logging(sys.argv[1])
    faulthandler.enable()
    compile_kernels()
    lower_priority()
    gc.collect()
    gc.freeze()  # A collection in a worker would otherwise copy every inherited page.
    with suppress(ConnectionError):
        serve_forks(socket.socket(fileno=sys.stdin.fileno()))
    for child in psutil.Process().children():
        with suppress(psutil.NoSuchProcess):
            child.kill()
    os._exit(0)


if __name__ == "__main__":
    main()
