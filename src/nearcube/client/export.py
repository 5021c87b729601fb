"""Resumable download of an export job's output."""

import os
from pathlib import Path
from typing import IO

from nearcube.client.artifacts import ArtifactLocator
from nearcube.client.download_directory import lock_exclusively
from nearcube.client.export_stac import publish_collection
from nearcube.client.progress import ProgressLine, format_bytes
from nearcube.errors import InvalidRequestError, NearcubeError
from nearcube.spec.encoding import Record
from nearcube.spec.results import JobStatus, ObjectLocation
from nearcube.storage.marker import BLOB_FILE, CorruptObjectError, Marker
from nearcube.storage.remote import RemoteObjects

_RESUME_RANGE_BYTES = 64 << 20


class ExportSummary(Record, frozen=True):
    """A saved export. `not_done` counts the cells that had no results when it was requested."""

    job_id: str
    export_job_id: str
    path: str
    byte_count: int
    not_done: int


def save_export(locator: ArtifactLocator, status: JobStatus, path: Path, progress: ProgressLine) -> int:
    """Atomically replace `path` with the output of the final export job `status`, and return its size."""
    if status.state != "done" or status.output is None:
        error_type = InvalidRequestError if "invalid_request" in status.failures else NearcubeError
        raise error_type(f"Export job {status.job_id} is {status.state}: {status.error or 'no output'}")
    partial_path = path.with_name(f".{path.name}.nearcube-partial")
    path.parent.mkdir(parents=True, exist_ok=True)
    with partial_path.open("a+b") as file:
        lock_exclusively(file.fileno(), path)
        locator.read_object(
            status.output, lambda location: _complete_file(locator.remote, location, file, progress)
        )
        file.flush()
        os.fsync(file.fileno())
        byte_count = file.tell()
        if path.suffix.lower() == ".json":
            publish_collection(file, partial_path, path)
        else:
            partial_path.replace(path)
    return byte_count


def _complete_file(
    remote: RemoteObjects, location: ObjectLocation, file: IO[bytes], progress: ProgressLine
) -> None:
    if file.seek(0, os.SEEK_END):
        marker = remote.read_marker(location)
        starts = range(
            _keep_verified_prefix(file, marker), marker.get_file_size(BLOB_FILE), _RESUME_RANGE_BYTES
        )
        chunks = (
            remote.read_file(location, BLOB_FILE, start, start + _RESUME_RANGE_BYTES) for start in starts
        )
    else:
        chunks = (part.data for streamed in remote.stream_objects([location]) for part in streamed.parts)
    for chunk in chunks:
        file.write(chunk)
        progress.update(file.tell(), location.size, f"{format_bytes(file.tell())} downloaded")
    progress.update(1, 1, f"{format_bytes(file.tell())} downloaded")


def _keep_verified_prefix(file: IO[bytes], marker: Marker) -> int:
    """Truncate `file` to the leading extents that match `marker`, and return its new size."""
    size = file.seek(0)
    for extent in marker.files[BLOB_FILE]:
        try:
            extent.verify_data(file.read(extent.size), marker.header.id)
        except CorruptObjectError:
            break
        size += extent.size
    return file.truncate(file.seek(size))
