"""The child process of `start_archive`: reads its settings from stdin, and stops when stdin closes."""

import asyncio
import signal
import sys

import msgspec

from nearcube.simulator.server import run_archive
from nearcube.simulator.settings import ArchiveSettings


def _stop_server() -> None:
    asyncio.get_running_loop().remove_reader(sys.stdin)
    signal.raise_signal(signal.SIGTERM)


def _report_url(url: str) -> None:
    asyncio.get_running_loop().add_reader(sys.stdin, _stop_server)
    print(url, flush=True)


if __name__ == "__main__":
    run_archive(msgspec.json.decode(sys.stdin.readline(), type=ArchiveSettings), _report_url)
