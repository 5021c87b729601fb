"""Results that the controller's HTTP API returns as JSON."""

from typing import Literal

from nearcube.errors import NearcubeError
from nearcube.spec.cells import GeoBox
from nearcube.spec.encoding import Record

JobKind = Literal["build", "prefetch", "export"]
JobState = Literal["planning", "running", "done", "failed", "cancelled"]
CellState = Literal["waiting", "queued", "running", "done", "failed"]  # "waiting" is for imagery.
FailureReason = Literal[
    "imagery_missing",
    "no_imagery",
    "archive_unavailable",
    "source_corrupt",
    "source_changed",
    "offset_unknown",
    "model_error",
    "model_crashed",
    "model_timeout",
    "worker_crashed",
    "out_of_space",
    "invalid_request",
    "cancelled",
]
FINAL_JOB_STATES = ("done", "failed", "cancelled")


class CellFailureError(NearcubeError):
    """Fails the cells that it affects with `reason`. Its `args` let it cross a process boundary."""

    def __init__(self, reason: FailureReason, message: str) -> None:
        super().__init__(reason, message)
        self.reason: FailureReason = reason
        self.message = message

    def __str__(self) -> str:
        return self.message


class CellCounts(Record, frozen=True):
    """Cells by state."""

    total: int = 0
    done: int = 0
    failed: int = 0
    pending: int = 0


class ArtifactCounts(Record, frozen=True):
    """Saved artifacts, by whether this job's work produced them."""

    built: int = 0
    reused: int = 0


class Progress(Record, frozen=True):
    """What the pending cells wait for. The counters restart after a controller failover."""

    cells_waiting: int = 0  # For imagery.
    cells_running: int = 0
    scenes_pending: int = 0
    bytes_fetched: int = 0
    units_dispatched: int = 0
    cells_moved: int = 0  # Assigned to a node that first had to copy their tiles.
    archive_state: str = "ok"


class JobStatus(Record, frozen=True):
    """Summary of a job."""

    job_id: str
    state: JobState
    kind: JobKind
    user: str
    submitted_at: float  # Unix seconds, for display only.
    finished_at: float | None = None
    cells: CellCounts = CellCounts()
    cubes: ArtifactCounts = ArtifactCounts()
    predictions: ArtifactCounts = ArtifactCounts()
    progress: Progress = Progress()
    failures: dict[str, int] = {}  # Cell count by reason.
    error: str | None = None  # Cause of a failure of the whole job.
    output: str | None = None  # Object id of an export job's file.


class CellResult(Record, frozen=True):
    """State of one cell of a job. The stamps are the planned digests, whether or not they are saved."""

    cell_id: str
    state: CellState
    reason: FailureReason | None
    message: str | None
    cube_stamp: str | None
    prediction_stamp: str | None
    geobox: GeoBox


class MissingGranule(Record, frozen=True):
    """A granule whose absence failed `cell_ids`."""

    item_id: str
    asset: str
    href: str
    reason: FailureReason
    cell_ids: list[str]


class MissingSearch(Record, frozen=True):
    """A search that must return a scene before `cell_ids` can be built."""

    bbox: tuple[float, float, float, float]  # EPSG:4326.
    dates: dict[str, str]
    bands: list[str]
    cell_ids: list[str]


class FetchPlan(Record, frozen=True):
    """The imagery that a job's failed cells lack."""

    granules: list[MissingGranule] = []
    searches: list[MissingSearch] = []


class ObjectLocation(Record, frozen=True):
    """Where the committed attempt of an object can be read."""

    id: str
    attempt: str
    marker_digest: str
    size: int
    urls: tuple[str, ...]  # Base URLs of the nodes that hold it, live nodes first.


class Manifest(Record, frozen=True):
    """A job's cells and the locations of its saved artifacts."""

    job_id: str
    identity: str  # Digest of every cell's id and stamps; equal for jobs with interchangeable results.
    cells: list[CellResult]
    objects: dict[str, ObjectLocation]


class PlanSummary(Record, frozen=True):
    """Result of a dry run. Byte counts and times are estimates."""

    cells: dict[str, int]  # total, reused, to_build, no_imagery
    cubes: dict[str, int]  # reused, to_build
    predictions: dict[str, int]  # reused, to_build
    scenes: int
    granules: dict[str, int]  # total, to_fetch
    bytes_to_fetch: int
    bytes_to_write: int
    expected_seconds: float
    stale: dict[str, list[str]]  # Cell id to the stamp fields that differ from its latest saved artifact.
