"""A handle on one job. Methods import heavy libraries on first use, which keeps the CLI's start-up short."""

from __future__ import annotations

import math
import os
import time
from collections.abc import Iterator
from contextlib import closing
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any

from nearcube.client.connection import ClusterDownError, Connection, decode_reply, quote_segment
from nearcube.client.progress import ProgressLine, describe_progress
from nearcube.errors import UnavailableError
from nearcube.spec.results import FINAL_JOB_STATES, CellResult, FetchPlan, JobStatus, Manifest

if TYPE_CHECKING:
    import geopandas
    import xarray

    from nearcube.client.artifacts import ArtifactLocator
    from nearcube.client.download import DownloadSummary
    from nearcube.client.export import ExportSummary

RECONNECT_TIMEOUT = 600.0  # Seconds for which `wait` tolerates a cluster that stopped answering.
FIRST_CONNECT_TIMEOUT = 12.0  # The same, for a cluster that never answered: it may be restarting.
_EVENT_TIMEOUT = 10.0  # The controller sends an event at least every 2 seconds.
_RECONNECT_DELAY = 0.1


class Job:
    """A job on the cluster. It keeps running when the client disconnects."""

    def __init__(self, connection: Connection, job_id: str, status: JobStatus | None = None) -> None:
        self.connection = connection
        self.id = job_id
        self.last_status = status  # The most recent status that this handle received.
        self._path = f"/v1/jobs/{quote_segment(job_id)}"

    def __repr__(self) -> str:
        return f"Job({self.id!r})"

    def get_status(self) -> JobStatus:
        """Return the job's current status."""
        status: JobStatus = self.connection.call("GET", self._path, reply_type=JobStatus)
        self.last_status = status
        return status

    def follow_status(self, timeout: float | None = None) -> Iterator[JobStatus]:
        """Yield the status as it changes, up to the final one, across controller failovers and restarts.

        Raises TimeoutError if the job is not final after `timeout` seconds.
        """
        event_time = time.monotonic()
        deadline = event_time + (math.inf if timeout is None else timeout)
        is_final = False
        while True:
            event_timeout = min(_EVENT_TIMEOUT, max(deadline - time.monotonic(), 1.0))
            try:
                # The stream is read to its end, so that the next call reuses the connection.
                for line in self.connection.stream_lines(f"{self._path}/events", event_timeout):
                    status = self.last_status = decode_reply(line, JobStatus)
                    is_final, event_time = status.state in FINAL_JOB_STATES, time.monotonic()
                    yield status
                    if event_time > deadline:
                        break
            except UnavailableError as error:
                retry_timeout = (
                    FIRST_CONNECT_TIMEOUT if isinstance(error, ClusterDownError) else RECONNECT_TIMEOUT
                )
                if time.monotonic() > event_time + retry_timeout:
                    raise
            if is_final:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"Job {self.id} did not finish within {timeout:g} s; it keeps running")
            time.sleep(_RECONNECT_DELAY)

    def wait(self, timeout: float | None = None, *, progress: bool = True) -> JobStatus:
        """Block until the job is final and return its status. Failed cells raise no exception."""
        with closing(ProgressLine(progress)) as line:
            for status in self.follow_status(timeout):
                line.update(
                    status.cells.done + status.cells.failed, status.cells.total, describe_progress(status)
                )
        return status

    def cancel(self) -> JobStatus:
        """Cancel the job. Its saved artifacts stay."""
        status: JobStatus = self.connection.call("POST", f"{self._path}/cancel", reply_type=JobStatus)
        return status

    def retry(self) -> Job:
        """Start a new job with the same request, which reuses the cells that are done."""
        status = self.connection.call("POST", f"{self._path}/retry", reply_type=JobStatus)
        return Job(self.connection, status.job_id, status)

    def delete(self) -> None:
        """Delete a final job. Garbage collection then frees the artifacts that no other job references."""
        self.connection.call("DELETE", self._path)

    def list_cells(self, *, failed_only: bool = False) -> list[CellResult]:
        """Return the state of each cell."""
        path = f"{self._path}/cells{'?state=failed' if failed_only else ''}"
        return list(self.connection.call("GET", path, reply_type=list[CellResult]))

    def get_cells(self) -> geopandas.GeoDataFrame:
        """Return the state and the footprint (EPSG:4326) of each cell."""
        import geopandas

        from nearcube.exports.cell_table import create_cell_table

        table = create_cell_table(self.list_cells()).to_pandas()
        return geopandas.GeoDataFrame(
            table, geometry=geopandas.GeoSeries.from_wkb(table["geometry"], crs=4326)
        )

    def get_fetch_plan(self) -> FetchPlan:
        """Return the imagery that the failed cells lack."""
        plan: FetchPlan = self.connection.call("GET", f"{self._path}/fetch-plan", reply_type=FetchPlan)
        return plan

    def get_manifest(self) -> Manifest:
        """Return the cells and the current locations of their saved artifacts."""
        manifest: Manifest = self.connection.call("GET", f"{self._path}/manifest", reply_type=Manifest)
        return manifest

    def get_request(self, *, pinned: bool = False) -> dict[str, Any]:
        """Return the request, with its region inline and, if `pinned`, the version of every scene."""
        return dict(self.connection.call("GET", f"{self._path}/{'pinned-request' if pinned else 'request'}"))

    def open_cube(self, cell_id: str) -> xarray.Dataset:
        """Open a cell's cube lazily. Reading a chunk that no node can supply raises UnavailableError."""
        from nearcube.client.datasets import open_remote_cube

        return open_remote_cube(self._locator, cell_id)

    def open_prediction(self, cell_id: str) -> Any:
        """Return a cell's raster as a DataArray, its values as a dict, or its samples as a GeoDataFrame."""
        from nearcube.client.datasets import read_remote_prediction

        return read_remote_prediction(self._locator, cell_id)

    def download(
        self,
        directory: str | os.PathLike[str],
        *,
        predictions_only: bool = False,
        zarr_format: int = 3,
        progress: bool = True,
    ) -> DownloadSummary:
        """Save each cell that is done as `directory/<cell_id>`. Calling it again resumes.

        Use `zarr_format` 2 for readers without sharded Zarr v3, such as GDAL 3.10. It is not the default
        because it takes a file for each band and time step; see journal/exports.md.
        """
        from nearcube.client.download import download_job

        with closing(ProgressLine(progress)) as line:
            return download_job(self._locator, Path(directory), predictions_only, line, zarr_format)

    def export(self, path: str | os.PathLike[str], *, progress: bool = True, **options: Any) -> ExportSummary:
        """Compute a job-wide output on the cluster and save it at `path`, whose extension selects the format.

        `options` are the keyword arguments of `nearcube.client.export_options.create_export_spec`.
        """
        from nearcube.client.export import ExportSummary, save_export
        from nearcube.client.export_options import create_export_spec

        spec = create_export_spec(self.id, Path(path), **options)
        cells = self.get_status().cells
        status = self.connection.call("POST", "/v1/exports", spec, JobStatus)
        export_job = Job(self.connection, status.job_id)
        status = export_job.wait(progress=progress)
        with closing(ProgressLine(progress)) as line:
            byte_count = save_export(export_job._locator, status, Path(path), line)
        return ExportSummary(self.id, export_job.id, str(path), byte_count, cells.total - cells.done)

    @cached_property
    def _locator(self) -> ArtifactLocator:
        from nearcube.client.artifacts import ArtifactLocator
        from nearcube.storage.remote import RemoteObjects

        return ArtifactLocator(self.get_manifest, RemoteObjects(self.connection.http))
