"""Bulk calls from the leader to a node: MessagePack `POST`s that need the cluster token."""

from nearcube.spec.encoding import Record
from nearcube.spec.recipe import ReadRule
from nearcube.spec.results import ObjectLocation
from nearcube.spec.stamps import ModelSpec

TILE_COPY_BYTES = 128 << 20  # Sent by one `TileCopy` call, unless it is the last.


class Holdings(Record, frozen=True):
    """`/internal/tiles/holdings`. The reply is the subset of which the node has at least one pack."""

    group_keys: list[str]
    scene_keys: list[str]


class CoverageQuery(Record, frozen=True):
    """`/internal/tiles/coverage`. The reply is `dict[str, Coverage]` for the groups that have a pack."""

    read_rule: ReadRule
    scenes: dict[int, bytes]  # Packed scenes by index.
    groups: dict[str, list[int]]  # Scene indices by group key.


class Coverage(Record, frozen=True):
    """Cell masks of one group: little-endian uint64 arrays with one element for each queried scene."""

    stored_masks: bytes  # Cells for which the node has every block that the scene's granules contribute.
    covered_masks: bytes  # See `FillResult.covered_masks`.


class TileCopy(Record, frozen=True):
    """`/internal/tiles/copy`: send `node` some of the group's packs that it lacks.

    The reply is a `bool`: whether to call again. Nothing is sent if `node` lacks more than `max_bytes`.
    """

    group_key: str
    node: str
    max_bytes: int


class ModelCheck(Record, frozen=True):
    """`/internal/models/check`: load the model.

    The reply is `dict[str, str]`, the library versions for the stamp, or status 400 with the cause.
    """

    model: ModelSpec
    bundle: ObjectLocation


class ObjectCheck(Record, frozen=True):
    """`/internal/objects/check`. Before replying, the node removes itself from each bad copy's record."""

    object_ids: list[str] | None  # None checks every object on the node.
    read_data: bool  # False checks presence and size only,
    read_budget: int = 0  # except of the most recently modified copies that fit in this many bytes.


class ObjectCheckResult(Record, frozen=True):
    """Reply to `ObjectCheck`."""

    checked_count: int
    damaged_ids: list[str]


class Replication(Record, frozen=True):
    """`/internal/objects/replicate`: copy objects to the node, which adds itself to their records.

    The reply is `list[str]`, the ids that were copied.
    """

    object_ids: list[str]


class Sweep(Record, frozen=True):
    """`/internal/objects/sweep`: delete the node's copies that no catalog record names."""

    keep_ids: list[str]  # Uncommitted objects that a live job may still adopt.
    evict_tiles: bool = False  # Also delete every tile pack that no assigned unit uses.


class SweepResult(Record, frozen=True):
    """Reply to `Sweep`."""

    deleted_count: int
    freed_bytes: int
