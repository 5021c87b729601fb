"""Work units and their reports.

The leader writes a small assignment under `keys.get_unit_key`; nodes treat its value as opaque. The node
watches its prefix and gets the payloads with `POST /internal/payloads` on the leader (a list of unit ids in,
`dict[str, Unit]` out; 503, or an id left out, means ask again while the key exists). Deleting the key
cancels the unit. Every commit, and the unit's single final report, is conditional on the key's revision.
A starting node ignores assignments older than its registration; the leader revokes them.
"""

from nearcube.spec.cells import Cell, CellGroup
from nearcube.spec.encoding import Record
from nearcube.spec.recipe import ReadRule, Recipe
from nearcube.spec.results import FailureReason, Manifest, ObjectLocation
from nearcube.spec.stamps import CubeStamp, ExportSpec, ExportStamp, PredictionStamp


class GranuleFailure(Record, frozen=True):
    """A granule that could not be filled."""

    granule_id: str
    scene_key: str
    reason: FailureReason
    message: str


class FillTarget(Record, frozen=True):
    """Cells that `node` must be able to build from its own tile store."""

    group: CellGroup
    node: str


class SceneFill(Record, frozen=True):
    """One scene's part of a fetch unit. At most one fill of a scene key is assigned at a time."""

    scene: bytes  # Packed.
    targets: tuple[FillTarget, ...]
    holders: tuple[str, ...]  # Live nodes that may hold tiles of the scene, which are copied, not fetched.


class FetchUnit(Record, frozen=True, tag="fetch"):
    """Fill scenes into tile stores from peers, imported objects and the archive."""

    job_id: str
    user: str  # Connections are shared fairly by user, then by job.
    source: str  # Name; the settings are in the catalog.
    # This node's share of the source's `max_connections`, common to all its fetch units of the source.
    # 0 if the unit may only read imports and copy tiles.
    connection_count: int
    read_rule: ReadRule
    fills: tuple[SceneFill, ...]


class BuildCell(Record, frozen=True):
    """One cell's part of a build unit."""

    cell: Cell
    scene_indices: tuple[int, ...]  # Into `BuildUnit.scenes`, by solar day and then in mosaic order.
    cube_stamp: CubeStamp
    prediction_stamp: PredictionStamp | None  # None if no prediction is required.
    lineage: str  # Copied into the object records.
    saved_cube: ObjectLocation | None  # Set if only the prediction is required.
    base_cube: ObjectLocation | None  # An earlier cube of the cell that may have equal time steps.


class ModelLimits(Record, frozen=True):
    """Resource limits of one prediction. They are not stamped."""

    timeout: float = 600.0  # Seconds.
    memory_bytes: int | None = None  # None is the node's default.


class BuildUnit(Record, frozen=True, tag="build"):
    """Build and commit cells of one group. Each cell commits or fails by itself."""

    job_id: str
    user: str  # Workers are shared fairly by user, then by job, cell by cell.
    request: str  # Digest of the request, for markers.
    group_key: str
    recipe: Recipe
    scenes: tuple[bytes, ...]  # Packed.
    cells: tuple[BuildCell, ...]
    tile_node: str  # If this is another node, the cells' tiles are first copied from it.
    unavailable: tuple[GranuleFailure, ...]  # A cell that needs one of these fails with its reason.
    bundle: ObjectLocation | None
    model_limits: ModelLimits
    # Object id to the revision of a record whose nodes are all lost, which the commit may overwrite.
    replaceable: dict[str, int]


class ExportUnit(Record, frozen=True, tag="export"):
    """Write and commit one export, as an object with the single file "data"."""

    job_id: str
    user: str
    stamp: ExportStamp
    spec: ExportSpec
    request: bytes  # JSON of the exported job's request.
    manifest: Manifest
    replaceable: dict[str, int]


Unit = FetchUnit | BuildUnit | ExportUnit


class CellFailure(Record, frozen=True):
    """A cell that was not completed. The leader retries `worker_crashed` and `out_of_space`."""

    cell_index: int
    reason: FailureReason
    message: str
    granules: tuple[GranuleFailure, ...] = ()  # Every unavailable granule that the cell needs.


class FillResult(Record, frozen=True):
    """Outcome of a `SceneFill`."""

    # For each target: mask of the cells in which the scene's mask has data at every pixel, so that later
    # scenes of the solar day cannot contribute; None if the target's node did not store the tiles.
    covered_masks: tuple[int | None, ...]
    failures: tuple[GranuleFailure, ...] = ()
    bytes_fetched: int = 0
    full_nodes: tuple[str, ...] = ()  # Target nodes that refused the tiles for lack of space.
    needs_archive: bool = False  # Nothing was stored, because the unit has no connections.


class UnitReport(Record, frozen=True):
    """End of a unit. A cell that is neither committed nor listed here is assigned again."""

    failures: tuple[CellFailure, ...] = ()  # An export reports its failure as cell 0.
    missing_tiles_mask: int = 0  # Cells whose tiles were absent or corrupt; corrupt packs are deleted first.
    fills: tuple[FillResult, ...] = ()  # In the order of `FetchUnit.fills`.
    error: str | None = None  # A transient fault, such as an unreachable peer.
