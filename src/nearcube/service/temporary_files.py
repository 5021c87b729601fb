"""A daemon's temporary directory."""

import os
import shutil
import tempfile
from multiprocessing.util import Finalize
from pathlib import Path

from nearcube.service.files import create_private_directory

_MAX_TEMPORARY_PATH_BYTES = 68  # `multiprocessing` appends 32 bytes, and the result must fit `sockaddr_un`.


def redirect_temporary_files(directory: Path) -> None:
    """Empty `directory` and make it TMPDIR, so that a restart removes what killed processes left."""
    shutil.rmtree(directory, ignore_errors=True)
    create_private_directory(directory)
    # At exit, after `multiprocessing` has removed its own subdirectory with priority -100.
    Finalize(None, shutil.rmtree, (directory, True), exitpriority=-200)
    path = str(directory.absolute())
    if len(os.fsencode(path)) > _MAX_TEMPORARY_PATH_BYTES:
        path = f"/proc/{os.getpid()}/fd/{os.open(directory, os.O_RDONLY)}"
    if os.path.isdir(path):
        os.environ["TMPDIR"] = tempfile.tempdir = path
