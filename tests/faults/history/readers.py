"""Reads results in each way that a user can, and records a summary of what arrived."""

import csv
import hashlib
import json
import tempfile
from pathlib import Path

import rasterio
import xarray

import nearcube
from tests.faults.history.model import digest_plane, summarize_cube


class Reader:
    """Each `read` event has `cubes` and `predictions`, by cell id."""

    def __init__(self, api, observer, history, directory):
        self._api, self._observer, self._history, self._directory = api, observer, history, directory
        self._client = nearcube.Client(config=api.config_path)
        self._summaries = {}  # By the digest of a downloaded cube's files.

    def _record_read(self, method, job_id, **fields):
        return self._history.record_operation(
            "read", method=method, job_id=job_id, cubes={}, predictions={}, **fields
        )

    def open_cell(self, job_id, cell):
        with self._record_read("open", job_id) as event:
            job, cell_id = self._client.get_job(job_id), cell["cell_id"]
            event["cubes"][cell_id] = summarize_cube(job.open_cube(cell_id))
            if cell["prediction_stamp"]:
                value = job.open_prediction(cell_id)
                event["predictions"][cell_id] = value if isinstance(value, dict) else digest_plane(value.data)

    def _summarize_directory(self, path):
        digest = hashlib.sha256()
        for file in sorted(filter(Path.is_file, path.rglob("*"))):
            digest.update(bytes(file.relative_to(path)) + file.read_bytes())
        if digest.digest() not in self._summaries:
            self._summaries[digest.digest()] = summarize_cube(xarray.open_zarr(path, chunks=None))
        return self._summaries[digest.digest()]

    def download_job(self, job_id, is_required=False):
        """Download the job, and read every cell directory that exists, even if the download failed."""
        with tempfile.TemporaryDirectory(dir=self._directory) as directory:
            with self._history.record_operation("download", job_id=job_id, is_required=is_required) as event:
                self._client.get_job(job_id).download(directory)
                event["cell_ids"] = [path.name for path in Path(directory).glob("[!.]*")]
            with self._record_read("download", job_id, is_required=True) as event:
                for path in Path(directory).glob("[!.]*"):
                    event["cubes"][path.name] = self._summarize_directory(path / "cube.zarr")
                    entry_point = self._observer.variants[job_id]["entry_point"]
                    if entry_point == "predict_nonce":
                        event["predictions"][path.name] = json.loads((path / "prediction.json").read_text())
                    elif entry_point:
                        with rasterio.open(path / "prediction.tif") as dataset:
                            event["predictions"][path.name] = digest_plane(dataset.read(1))

    def export_job(self, job_id):
        """Export a final job that has done cells and a model, as a table or a mosaic."""
        with (
            tempfile.TemporaryDirectory(dir=self._directory) as directory,
            self._record_read("export", job_id) as event,
        ):
            job = self._client.get_job(job_id)
            cells = [cell for cell in job.list_cells() if cell.state == "done"]
            if self._observer.variants[job_id]["entry_point"] == "predict_nonce":
                job.export(path := Path(directory, "cells.csv"))
                with path.open(encoding="utf-8-sig", newline="") as file:
                    rows = {row["cell_id"]: row for row in csv.DictReader(file)}
                for cell in cells:
                    row = rows[cell.cell_id]
                    event["predictions"][cell.cell_id] = {"nonce": row["nonce"], "inputs": int(row["inputs"])}
                return
            job.export(path := Path(directory, "mosaic.tif"), clip=False)
            with rasterio.open(path) as dataset:
                for cell in cells:
                    if cell.geobox.epsg == dataset.crs.to_epsg():
                        pixels = dataset.read(1, window=dataset.window(*cell.geobox.bounds))
                        event["predictions"][cell.cell_id] = digest_plane(pixels)

    def count_copies(self, location):
        """Return the largest number of nodes that serve equal bytes for the object at `location`."""
        bodies = []
        for url in set(location["urls"]):
            status, response = self._api.send_request(
                "POST", f"{url}/v1/objects/stream", json=[[location["id"], location["attempt"]]]
            )
            if status == 200 and any(response.data[:8]):
                bodies.append(response.data)
        return max(map(bodies.count, bodies), default=0)
