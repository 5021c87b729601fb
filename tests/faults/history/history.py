"""The record of one run: a JSON object on each line, with `kind`, `start` and `end`."""

import json
import socketserver
import threading
import time
from contextlib import contextmanager

_EPOCH = time.time() - time.monotonic()


def get_time():
    """Return Unix seconds that never step, for comparison with the daemons' logs."""
    return _EPOCH + time.monotonic()


def poll_until(condition, timeout, interval=0.1):
    """Return the first true result of `condition()`, or its last result after `timeout` seconds."""
    deadline = get_time() + timeout
    while not (result := condition()) and get_time() < deadline:
        time.sleep(interval)
    return result


class History:
    """Appends events to the file `path`, from any thread."""

    def __init__(self, path):
        self._path = path
        self._lock = threading.Lock()

    def add_event(self, kind, start=None, **fields):
        end = get_time()
        line = json.dumps({"kind": kind, "start": start or end, "end": end, **fields})
        with self._lock, self._path.open("a") as file:
            file.write(line + "\n")

    @contextmanager
    def record_operation(self, kind, **fields):
        """Yield the event's fields for the caller to extend. An exception is recorded, not raised."""
        start = get_time()
        try:
            yield fields
        except Exception as error:
            fields.update(error=type(error).__name__, message=str(error)[-1500:])
        self.add_event(kind, start, **fields)


def read_events(path):
    return sorted(map(json.loads, path.read_text().splitlines()), key=lambda event: event["end"])


@contextmanager
def serve_invocation_log(history, host, port):
    """Record the line that a model sends at each invocation, and yield the listening port."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            if line := self.rfile.readline():
                history.add_event("invocation", **json.loads(line))
                self.wfile.write(b"\n")

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True
        request_queue_size = 128

    with Server((host, port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server.server_address[1]
        server.shutdown()
