"""Download of a job's cells: one verified stream from each node, in parallel."""

import os
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import groupby
from pathlib import Path

import msgspec

from nearcube.client import artifacts, download_directory
from nearcube.client.download_directory import RECEIPT_VERSION, Receipt, StagedCell
from nearcube.client.progress import ProgressLine, format_bytes
from nearcube.errors import ConflictError, InvalidRequestError, UnavailableError
from nearcube.spec.artifact_files import CUBE_DIRECTORY
from nearcube.spec.encoding import Record
from nearcube.spec.results import Manifest, ObjectLocation
from nearcube.storage.remote import RemoteObjects, StreamedObject

_MAX_STREAM_COUNT = 32
_PUBLICATION_INTERVAL = 0.1
_GROUP_FILES = {2: f"{CUBE_DIRECTORY}/.zgroup", 3: f"{CUBE_DIRECTORY}/zarr.json"}  # By Zarr format.


class DownloadSummary(Record, frozen=True):
    """Cell counts of a download, and the bytes that it transferred."""

    job_id: str
    directory: str
    downloaded: int
    already_present: int
    not_done: int
    byte_count: int


def download_job(
    locator: artifacts.ArtifactLocator,
    directory: Path,
    predictions_only: bool,
    progress: ProgressLine,
    zarr_format: int = 3,
) -> DownloadSummary:
    """Save each done cell as `directory/<cell_id>`. Cells that no node supplies raise an error at the end."""
    if zarr_format not in _GROUP_FILES:
        raise InvalidRequestError(f"zarr_format must be 2 or 3, not {zarr_format!r}")
    manifest = locator.refresh_manifest()
    done_cells = [cell for cell in manifest.cells if cell.state == "done"]
    if any(not (cell.prediction_stamp if predictions_only else cell.cube_stamp) for cell in done_cells):
        raise InvalidRequestError(
            f"Job {manifest.job_id} has no {'predictions' if predictions_only else 'cubes'}"
        )
    with download_directory.open_staging_directory(directory) as staging_directory:
        cells = _select_cells(manifest, directory, staging_directory, predictions_only, zarr_format)
        transfer = _Transfer(locator.remote, progress, zarr_format)
        transfer.stream_cells(cells, manifest.objects)
        for delay in artifacts.RETRY_DELAYS:
            if pending_cells := [cell for cell in cells if cell.pending_ids]:
                time.sleep(delay)
                transfer.stream_cells(pending_cells, locator.refresh_manifest().objects)
    if names := [cell.cell_directory.name for cell in cells if cell.pending_ids]:
        raise UnavailableError(
            f"{len(names)} of {len(done_cells)} cells, such as {names[0]}, could not be downloaded: "
            f"{transfer.failure}. The other cells are saved; download again to resume, or retry "
            "the job to rebuild artifacts that have no intact copy."
        )
    present_count, not_done_count = len(done_cells) - len(cells), len(manifest.cells) - len(done_cells)
    return DownloadSummary(
        manifest.job_id, str(directory), len(cells), present_count, not_done_count, transfer.byte_count
    )


def _select_cells(
    manifest: Manifest, directory: Path, staging_directory: Path, predictions_only: bool, zarr_format: int
) -> list[StagedCell]:
    receipts = download_directory.read_receipts(directory, manifest)
    cells = []
    for index, cell in enumerate(manifest.cells):
        if cell.state != "done":
            continue
        cell_directory = directory / download_directory.check_relative_path(cell.cell_id)
        if cell.cell_id not in receipts and cell_directory.exists() and any(cell_directory.iterdir()):
            raise ConflictError(
                f"{cell_directory} exists and is not a download. Move it or use another directory."
            )
        receipt = receipts.get(cell.cell_id) or Receipt(
            RECEIPT_VERSION, cell.cube_stamp, cell.prediction_stamp
        )
        cube_files = receipt.file_sizes.get(cell.cube_stamp or "")
        if cube_files and not predictions_only and _GROUP_FILES[zarr_format] not in cube_files:
            raise ConflictError(
                f"The cube in {cell_directory} is not in Zarr format {zarr_format}. "
                "Nothing was changed; repeat the earlier format or use another directory."
            )
        pending_ids = [
            object_id
            for object_id in (None if predictions_only else cell.cube_stamp, cell.prediction_stamp)
            if object_id and not download_directory.is_object_present(cell_directory, receipt, object_id)
        ]
        if pending_ids:
            cells.append(StagedCell(staging_directory / str(index), cell_directory, receipt, pending_ids))
    return cells


class _Transfer:
    """Streams objects into staged cells, and meanwhile publishes the complete ones in batches."""

    def __init__(self, remote: RemoteObjects, progress: ProgressLine, zarr_format: int) -> None:
        self.byte_count = 0
        self.failure = "no node holds their artifacts, so retry the job"
        self._remote = remote
        self._progress = progress
        self._zarr_format = zarr_format
        self._lock = threading.Lock()
        self._complete_cells: list[StagedCell] = []
        self._is_aborted = False

    def stream_cells(self, cells: list[StagedCell], locations: dict[str, ObjectLocation]) -> None:
        groups = self._group_by_node(cells, locations)
        published_count = 0
        with ThreadPoolExecutor(_MAX_STREAM_COUNT) as executor:
            try:
                streams = {executor.submit(self._stream_group, group) for group in groups}
                while streams:
                    finished_streams, streams = wait(streams, _PUBLICATION_INTERVAL)
                    with self._lock:
                        batch, self._complete_cells = self._complete_cells, []
                    if batch:
                        download_directory.publish_cells(batch)
                    published_count += len(batch)
                    for stream in finished_streams:
                        stream.result()
                    text = f"{published_count:,}/{len(cells):,} cells, {format_bytes(self.byte_count)}"
                    self._progress.update(published_count, len(cells), text)
            except BaseException:
                self._is_aborted = True
                raise

    def _group_by_node(
        self, cells: list[StagedCell], locations: dict[str, ObjectLocation]
    ) -> list[list[tuple[ObjectLocation, StagedCell]]]:
        """Balance the cells over the replicas. A cell's objects share a stream, so it completes early."""
        groups: dict[str, list[tuple[ObjectLocation, StagedCell]]] = defaultdict(list)
        for cell in cells:
            url = ""
            for location in filter(None, map(locations.get, cell.pending_ids)):
                urls = sorted(
                    location.urls,
                    key={other: (other != url, len(groups[other])) for other in location.urls}.__getitem__,
                )
                url = urls[0] if urls else ""
                groups[url].append((msgspec.structs.replace(location, urls=tuple(urls)), cell))
        return list(filter(None, groups.values()))

    def _stream_group(self, group: list[tuple[ObjectLocation, StagedCell]]) -> None:
        cells_by_object = defaultdict(list)  # Cells of a custom grid that coincide share their objects.
        for location, cell in group:
            cells_by_object[location.id].append(cell)
        try:
            for streamed in self._remote.stream_objects(location for location, _ in group):
                self._stage_object(streamed, cells_by_object[streamed.location.id].pop())
        except UnavailableError as error:
            self.failure = str(error)

    def _stage_object(self, streamed: StreamedObject, cell: StagedCell) -> None:
        prefix = f"{CUBE_DIRECTORY}/" if streamed.marker.header.kind == "cube" else ""
        file_sizes = {prefix + name: streamed.marker.get_file_size(name) for name in streamed.marker.files}
        paths = {
            name: f"{cell.staged_directory}/{download_directory.get_staged_name(name)}"
            for name in map(download_directory.check_relative_path, file_sizes)
        }
        for parent in sorted(set(map(os.path.dirname, paths.values()))):
            os.makedirs(parent, exist_ok=True)
        try:
            for name, parts in groupby(streamed.parts, lambda part: part.name):
                with open(os.open(paths[prefix + name], os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
                    for part in parts:
                        if self._is_aborted:
                            raise InterruptedError
                        file.seek(part.offset)
                        file.write(part.data)
                        with self._lock:
                            self.byte_count += len(part.data)
        except UnavailableError as error:
            self.failure = str(error)
            for path in paths.values():  # The next transfer may be of another attempt, with shorter files.
                Path(path).unlink(missing_ok=True)
            return
        if prefix and self._zarr_format == 2:
            from nearcube.client.zarr_v2 import convert_cube  # Other downloads do not import NumPy.

            sizes = convert_cube(cell.staged_directory / download_directory.get_staged_name(prefix))
            file_sizes = {prefix + name: size for name, size in sizes.items()}
        with self._lock:
            cell.receipt.file_sizes[streamed.location.id] = file_sizes
            cell.pending_ids.remove(streamed.location.id)
            if not cell.pending_ids:
                self._complete_cells.append(cell)
