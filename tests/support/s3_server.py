"""A real S3 server on loopback: `rclone serve s3`, from PATH or installed from conda-forge."""

import contextlib
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.cluster import wait_until

ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
_INSTALL_SCRIPT = """
import asyncio, sys, rattler
async def install_rclone():
    platform = rattler.VirtualPackage.detect()
    records = await rattler.solve(["conda-forge"], ["rclone>=1.68"], virtual_packages=platform)
    await rattler.install(records, target_prefix=sys.argv[1], show_progress=False)
asyncio.run(install_rclone())
"""


def find_rclone():
    prefix = Path(sys.prefix, "share", "rclone")
    executable = Path(shutil.which("rclone") or prefix / "bin" / "rclone")
    if not executable.exists():
        command = [sys.executable, "-c", _INSTALL_SCRIPT, prefix]
        result = subprocess.run(command, capture_output=True, text=True, timeout=400)
        if not executable.exists():
            pytest.skip(f"rclone is not on PATH and could not be installed: {result.stderr[-300:]}")
    return executable


@contextlib.contextmanager
def start_s3_server(directory, requires_signature):
    """Yield the endpoint of a server whose buckets are the subdirectories of `directory`."""
    command = [find_rclone(), "serve", "s3", directory, "--addr", "127.0.0.1:0", "--config", ""]
    command += ["--auth-key", f"{ACCESS_KEY},{SECRET_KEY}"] if requires_signature else []
    log_path = directory.with_suffix(".log")
    with log_path.open("wb") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            yield wait_until(lambda: re.search(r"http://127\.0\.0\.1:\d+", log_path.read_text()))[0]
        finally:
            process.kill()
