"""The directory that `download` fills: receipts, staging and atomic publication of cells."""

import ctypes
import fcntl
import filecmp
import os
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import chain, islice
from pathlib import Path

import msgspec

from nearcube.errors import ConflictError, NearcubeError
from nearcube.service.files import sync_directory
from nearcube.spec.encoding import Record
from nearcube.spec.results import Manifest

RECEIPT_NAME = ".nearcube.json"
RECEIPT_VERSION = 1
# One syncfs is cheaper than more fsync calls than this, but it also waits for other programs' writes.
MAX_FSYNC_COUNT = 200
_FSYNC_THREAD_COUNT = 16
_STAGING_NAME = ".nearcube-staging"
_STAGED_SUFFIX = ".partial"  # So that not even a recursive search for cube.zarr finds an incomplete one.


class Receipt(Record, frozen=True):
    """What a cell's directory holds. Only the files that it lists belong to nearcube."""

    version: int
    cube_stamp: str | None = None
    prediction_stamp: str | None = None
    file_sizes: dict[str, dict[str, int]] = {}  # By object id, then by relative path.


@dataclass
class StagedCell:
    """A cell whose files are written to `staged_directory` and then published as `cell_directory`."""

    staged_directory: Path
    cell_directory: Path
    receipt: Receipt
    pending_ids: list[str]  # Objects that are not staged yet, the cube first.


@contextmanager
def open_staging_directory(directory: Path) -> Iterator[Path]:
    """Lock `directory` against other downloads and yield an empty staging directory inside it."""
    directory.mkdir(parents=True, exist_ok=True)
    with _open_directory(directory) as descriptor:
        lock_exclusively(descriptor, directory)
        staging_directory = directory / _STAGING_NAME
        shutil.rmtree(staging_directory, ignore_errors=True)
        staging_directory.mkdir()
        try:
            yield staging_directory
        finally:
            shutil.rmtree(staging_directory, ignore_errors=True)


def lock_exclusively(descriptor: int, path: Path) -> None:
    """Lock `descriptor` until it is closed, or raise ConflictError about `path`."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise ConflictError(f"Another download is writing to {path}") from None


def read_receipts(directory: Path, manifest: Manifest) -> dict[str, Receipt]:
    """Return the receipts in `directory` by cell id; raise ConflictError if one is not of `manifest`."""
    stamps = {cell.cell_id: (cell.cube_stamp, cell.prediction_stamp) for cell in manifest.cells}
    receipts = {}
    for path in directory.glob(f"*/{RECEIPT_NAME}"):
        try:
            receipt = receipts[path.parent.name] = msgspec.json.decode(path.read_bytes(), type=Receipt)
        except msgspec.DecodeError as error:
            raise ConflictError(f"Cannot read {path}: {error}. Move {path.parent} elsewhere.") from error
        if receipt.version > RECEIPT_VERSION:
            raise ConflictError(f"{path} has format version {receipt.version}; upgrade nearcube")
        if stamps.get(path.parent.name) != (receipt.cube_stamp, receipt.prediction_stamp):
            raise ConflictError(
                f"{directory} holds results of another request, such as cell {path.parent.name}. "
                "Nothing was changed; use another directory."
            )
    return receipts


def is_object_present(cell_directory: Path, receipt: Receipt, object_id: str) -> bool:
    """Return whether every file of the object exists; raise ConflictError if the size of one has changed."""
    for name, size in receipt.file_sizes.get(object_id, {}).items():
        try:
            if os.stat(f"{cell_directory}/{name}").st_size != size:
                raise ConflictError(
                    f"{cell_directory / name} was modified. Move or delete it, and download again."
                )
        except FileNotFoundError:
            return False
    return object_id in receipt.file_sizes


def check_relative_path(name: str) -> str:
    """Return `name`, which comes from the cluster, unless it could leave the directory or hide in it."""
    if any(not part or part.startswith(".") for part in name.split("/")):
        raise NearcubeError(f"The cluster sent the invalid file name {name!r}")
    return name


def get_staged_name(name: str) -> str:
    """Return the relative path at which the file `name` is written until its cell is complete."""
    entry, separator, remainder = name.partition("/")
    return entry + _STAGED_SUFFIX + separator + remainder


def publish_cells(cells: list[StagedCell]) -> None:
    """Sync complete `cells` and move them into place. An existing cell gains only its absent entries."""
    for cell in cells:
        for entry in list(cell.staged_directory.iterdir()):
            entry.rename(entry.with_suffix(""))
        (cell.staged_directory / RECEIPT_NAME).write_bytes(msgspec.json.encode(cell.receipt))
    sync_trees([cell.staged_directory for cell in cells])
    for cell in cells:
        if (cell.cell_directory / RECEIPT_NAME).exists():
            (cell.staged_directory / RECEIPT_NAME).replace(cell.cell_directory / RECEIPT_NAME)
            _move_absent_entries(cell.staged_directory, cell.cell_directory)
        else:
            cell.staged_directory.rename(cell.cell_directory)


def sync_trees(directories: list[Path]) -> None:
    """Make the contents of `directories`, which are on one file system, durable."""
    entries = chain(directories, *(directory.rglob("*") for directory in directories))
    paths = list(islice(entries, MAX_FSYNC_COUNT + 1))
    if len(paths) > MAX_FSYNC_COUNT:
        return _sync_file_system(directories[0])
    with ThreadPoolExecutor(_FSYNC_THREAD_COUNT) as executor:
        list(executor.map(sync_directory, paths))  # fsync by path, which works for files too.


def _sync_file_system(directory: Path) -> None:
    library = ctypes.CDLL(None, use_errno=True)
    if not hasattr(library, "syncfs"):  # Only Linux has it.
        return os.sync()
    with _open_directory(directory) as descriptor:
        if library.syncfs(descriptor):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(directory))


@contextmanager
def _open_directory(directory: Path) -> Iterator[int]:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _move_absent_entries(source_directory: Path, target_directory: Path) -> None:
    for source in list(source_directory.iterdir()):
        target = target_directory / source.name
        if not target.exists():
            source.rename(target)
        elif source.is_dir():
            _move_absent_entries(source, target)
        elif not filecmp.cmp(source, target, shallow=False):
            raise ConflictError(
                f"{target} differs from the job's result. Move or delete it, and download again."
            )
