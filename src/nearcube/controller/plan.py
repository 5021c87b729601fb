"""The stored plan of a job: its cells, pinned scenes and stamps."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from nearcube.errors import NearcubeError
from nearcube.spec.cells import Cell
from nearcube.spec.encoding import Record
from nearcube.spec.recipe import Recipe
from nearcube.spec.scenes import compute_solar_day
from nearcube.spec.stamps import ALGORITHM_VERSION, CubeStamp, ModelSpec, PredictionStamp
from nearcube.spec.units import ModelLimits

METADATA_FORMAT_VERSION = 1


class VersionedRecord(Record, frozen=True, kw_only=True):
    """Root of a metadata object."""

    format_version: int = METADATA_FORMAT_VERSION

    def __post_init__(self) -> None:
        if self.format_version > METADATA_FORMAT_VERSION:
            raise NearcubeError(f"job metadata has format version {self.format_version}; upgrade nearcube")


class StampTemplate(Record, frozen=True):
    """The stamp fields that all cells of a job share."""

    recipe: Recipe
    region: str | None
    model: ModelSpec | None
    library_versions: dict[str, str]
    algorithm: int = ALGORITHM_VERSION

    def create_cube_stamp(self, cell: Cell, scenes_digest: str) -> CubeStamp:
        """Return the stamp of the cube of `cell`."""
        return CubeStamp(cell.geobox, self.recipe, scenes_digest, self.region, self.algorithm)

    def create_prediction_stamp(self, cube_id: str) -> PredictionStamp | None:
        """Return the stamp of the prediction on `cube_id`, or None without a model."""
        if self.model is None:
            return None
        return PredictionStamp(cube_id, self.model, self.library_versions, self.algorithm)


class PlanCell(Record, frozen=True):
    """A cell and the ids of its artifacts."""

    cell: Cell
    scenes_digest: str
    cube_id: str
    prediction_id: str | None

    @property
    def artifact_ids(self) -> tuple[str, ...]:
        """The cube's id, then the prediction's if there is a model."""
        return (self.cube_id,) if self.prediction_id is None else (self.cube_id, self.prediction_id)


class PlanGroup(Record, frozen=True):
    """A cell group and the scenes that its cells read."""

    key: str
    cells: tuple[PlanCell, ...]
    scene_indices: bytes  # Little-endian uint32 indices into `Plan.scenes`, in mosaic order.
    cell_masks: bytes  # Little-endian uint64 for each of those scenes: the cells that read it.


class PlanScene(Record, frozen=True, array_like=True):
    """A packed scene with the fields that the scheduler reads."""

    key: str
    time: float
    footprint: bytes  # WKB in EPSG:4326.
    import_id: str | None  # An object that holds the scene's files, if every granule is imported.
    packed: bytes


class Plan(VersionedRecord, frozen=True):
    """Everything that a leader needs to run or resume a job without searching again."""

    source: str
    template: StampTemplate
    model_limits: ModelLimits
    groups: list[PlanGroup]
    scenes: list[PlanScene]  # In fill order.
    import_ids: list[str]
    generations: dict[str, int]  # The source's generation numbers at planning.

    def iterate_object_ids(self) -> Iterator[str]:
        """Yield the id of every object that the job reads or writes."""
        yield from self.import_ids
        for group in self.groups:
            for cell in group.cells:
                yield from cell.artifact_ids


def order_cell_scenes(
    cell: Cell, cell_masks: NDArray[np.uint64], times: NDArray[np.float64]
) -> tuple[NDArray[np.intp], NDArray[np.float64]]:
    """Return the positions of the group's scenes that `cell` reads, and their solar days.

    The order is by solar day, and within a day the mosaic order of the input arrays.
    """
    positions = np.flatnonzero(cell_masks & np.uint64(1 << cell.index))
    days = compute_solar_day(times[positions], cell.longitude)
    order = np.argsort(days, kind="stable")
    return positions[order], days[order]
