"""Finding or installing the etcd executable."""

import asyncio
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from nearcube.errors import NearcubeError
from nearcube.service.files import lock_directory, open_private_file
from nearcube.service.user_cache import get_cache_directory

MINIMUM_VERSION = (3, 4)

_TESTED_VERSIONS = "etcd>=3.4,<3.6"
_INSTALL_TIMEOUT = 600


def read_etcd_version(binary: Path | str) -> tuple[int, int]:
    """Return the major and minor version of the executable `binary`."""
    output = subprocess.run([binary, "--version"], capture_output=True, text=True, env={}).stdout
    match = re.search(r"etcd Version: (\d+)\.(\d+)", output)
    if not match:
        raise NearcubeError(f"`{binary} --version` does not report an etcd version")
    return int(match[1]), int(match[2])


def find_etcd(configured_path: Path | None = None) -> Path:
    """Return `configured_path`, or etcd from PATH, or a copy installed into the user's cache on first use."""
    binary = configured_path or shutil.which("etcd")
    if binary and read_etcd_version(binary) >= MINIMUM_VERSION:
        return Path(binary).absolute()
    if configured_path:
        raise NearcubeError(f"etcd_binary = {configured_path} is older than etcd 3.4")
    cached_binary = get_cache_directory() / "etcd" / "etcd"
    with lock_directory(cached_binary.parent, _INSTALL_TIMEOUT):
        if not cached_binary.exists():
            # In a child process, because the caller may be running an event loop.
            command = [sys.executable, "-P", "-m", __name__, str(cached_binary)]
            result = subprocess.run(command, capture_output=True, text=True, timeout=_INSTALL_TIMEOUT)
            if not cached_binary.exists():
                raise NearcubeError(
                    "Cannot install etcd from conda-forge. Put etcd 3.4 or later on PATH, or set etcd_binary."
                    f" The installer reported: {result.stderr.strip()[-500:]}"
                )
    return cached_binary


async def _install_etcd(target: Path) -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"], [_TESTED_VERSIONS], virtual_packages=rattler.VirtualPackage.detect()
    )
    prefix = target.with_name("environment")
    await rattler.install(records, target_prefix=prefix, show_progress=False)
    with open_private_file(target) as file, (prefix / "bin" / "etcd").open("rb") as source:
        shutil.copyfileobj(source, file)
        os.fchmod(file.fileno(), 0o755)
    shutil.rmtree(prefix)


if __name__ == "__main__":
    asyncio.run(_install_etcd(Path(sys.argv[1])))
