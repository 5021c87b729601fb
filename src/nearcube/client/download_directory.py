"""The directory that `download` fills: receipts, staging and atomic publication of cells."""

import fcntl
import filecmp
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from nearcube.errors import ConflictError, NearcubeError
from nearcube.service.files import sync_directory
from nearcube.spec.encoding import Record
from nearcube.spec.results import Manifest

RECEIPT_NAME = ".nearcube.json"
RECEIPT_VERSION = 1
_STAGING_NAME = ".nearcube-staging"
_STAGED_SUFFIX = ".partial"  # So that not even a recursive search for cube.zarr finds an incomplete one.


class Receipt(Record, frozen=True):
    """What a cell's directory holds. Only the files that it lists belong to nearcube."""

    version: int
    cube_stamp: str | None = None
    prediction_stamp: str | None = None
    file_sizes: dict[str, dict[str, int]] = {}  # By object id, then by relative path.


@contextmanager
def open_staging_directory(directory: Path) -> Iterator[Path]:
    """Lock `directory` against other downloads and yield an empty staging directory inside it."""
    directory.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        lock_exclusively(descriptor, directory)
        staging_directory = directory / _STAGING_NAME
        shutil.rmtree(staging_directory, ignore_errors=True)
        staging_directory.mkdir()
        try:
            yield staging_directory
        finally:
            shutil.rmtree(staging_directory, ignore_errors=True)
    finally:
        os.close(descriptor)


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


def publish_cell(staged_directory: Path, cell_directory: Path, receipt: Receipt) -> None:
    """Durably move a staged cell to `cell_directory`. If that exists, only its absent entries are added."""
    (staged_directory / RECEIPT_NAME).write_bytes(msgspec.json.encode(receipt))
    for entry in list(staged_directory.glob(f"*{_STAGED_SUFFIX}")):
        entry.rename(entry.with_suffix(""))
    for parent, _, names in os.walk(staged_directory):
        for name in [*names, "."]:
            sync_directory(f"{parent}/{name}")  # fsync by path, which works for files too.
    if (cell_directory / RECEIPT_NAME).exists():
        (staged_directory / RECEIPT_NAME).replace(cell_directory / RECEIPT_NAME)
        _move_absent_entries(staged_directory, cell_directory)
    else:
        staged_directory.rename(cell_directory)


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
