"""Resolution of a job's artifacts to the nodes that currently hold them."""

import time
from collections.abc import Callable
from typing import TypeVar

from nearcube.errors import NotFoundError, UnavailableError
from nearcube.spec.results import CellResult, Manifest, ObjectLocation
from nearcube.storage.remote import RemoteObjects

T = TypeVar("T")

RETRY_DELAYS = (0.0, 0.5, 1.5, 4.0)  # Seconds before each new lookup of an object that no node supplied.


class ArtifactLocator:
    """Caches a job's manifest, and requests it again when an artifact is absent or has moved."""

    def __init__(self, get_manifest: Callable[[], Manifest], remote: RemoteObjects) -> None:
        self.remote = remote
        self._get_manifest = get_manifest
        self._cells: dict[str, CellResult] = {}
        self._locations: dict[str, ObjectLocation] = {}

    def refresh_manifest(self) -> Manifest:
        """Request the current manifest."""
        manifest = self._get_manifest()
        self._cells = {cell.cell_id: cell for cell in manifest.cells}
        self._locations = manifest.objects
        return manifest

    def find_artifact(self, cell_id: str, kind: str) -> str:
        """Return the object id of a cell's saved artifact of `kind`, which is "cube" or "prediction"."""
        if getattr(self._cells.get(cell_id), f"{kind}_stamp", None) not in self._locations:
            self.refresh_manifest()
        cell = self._cells.get(cell_id)
        if cell is None:
            raise NotFoundError(f"The job has no cell {cell_id!r}")
        object_id: str = getattr(cell, f"{kind}_stamp")
        if object_id not in self._locations:
            state = ": ".join(filter(None, (cell.state, cell.reason, cell.message)))
            raise NotFoundError(f"Cell {cell_id} has no saved {kind}; its state is {state}")
        return object_id

    def read_object(self, object_id: str, read: Callable[[ObjectLocation], T]) -> T:
        """Call `read` with the object's location, and again with a new one while no node supplies it."""
        delays = iter(RETRY_DELAYS)
        while True:
            try:
                if object_id not in self._locations:
                    raise UnavailableError(f"No node holds object {object_id}; retry the job to rebuild it")
                return read(self._locations[object_id])
            except UnavailableError:
                if (delay := next(delays, None)) is None:
                    raise
            time.sleep(delay)
            self.refresh_manifest()
