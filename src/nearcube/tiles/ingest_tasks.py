"""What the fetcher asks of ingest processes. Only they import Numba and GDAL."""

from typing import NamedTuple

from nearcube.spec.cells import CellGroup
from nearcube.spec.encoding import Record, decode
from nearcube.spec.recipe import ReadRule
from nearcube.spec.results import FailureReason, ObjectLocation
from nearcube.spec.scenes import Scene
from nearcube.spec.settings import NodeSettings
from nearcube.tiles.messages import PackListing
from nearcube.tiles.receipts import Receipt

HEADER_ATTACHMENT = "header/"  # <granule id>: the first bytes of a file that was fetched by range.
PIN_ATTACHMENT = "pin/"  # <granule id>: its Pin, in case the catalog is restored from an older backup.

Failures = dict[str, tuple[FailureReason, str]]  # Reason and cause by granule id.


class HeldPack(Record, frozen=True):
    """A stored pack of the scene."""

    listing: PackListing
    url: str  # Of its node.
    target_index: int | None  # Set if it is in that target's entry.


class SpooledFile(Record, frozen=True, tag="spooled"):
    """Fetched bytes of a source file, in `data` or else in the sparse file `path`."""

    path: str
    data: bytearray | None
    size: int
    ranges: list[tuple[int, int]]


class ImportedFile(Record, frozen=True, tag="imported"):
    """A source file inside a stored object."""

    location: ObjectLocation
    offset: int
    size: int


class SceneWork(Record, frozen=True):
    """The state of a scene's fill."""

    settings: NodeSettings
    file_prefix: str  # Of every file that the fill stages: 16 hexadecimal digits.
    scene: Scene
    read_rule: ReadRule
    groups: list[CellGroup]  # Of the targets.
    keeps_whole_granules: bool
    held_packs: list[HeldPack]
    files: dict[str, SpooledFile | ImportedFile]  # By granule id.
    failed_ids: frozenset[str]


class TileRequest(NamedTuple):
    """The tiles of a source file that must be fetched, and those that were fetched before."""

    missing_tiles: list[int]
    held_tiles: list[int]


class ScenePlan(NamedTuple):
    """What must be fetched next."""

    requests: dict[str, TileRequest | None]  # By granule id. None asks for the header.
    is_last_stage: bool  # No other granule's needs depend on the requested pixels.
    failures: Failures


class WrittenPack(NamedTuple):
    """One target's share of a `write_packs` call."""

    sizes: dict[str, int]  # Of the staged pack, by name; empty if the target lacked nothing.
    receipt: Receipt


def get_pack_name(file_prefix: str, batch_index: int, target_index: int) -> str:
    """Return the name of the pack that one `write_packs` call stages for a target."""
    return f"{file_prefix}{batch_index:03x}{target_index:05x}"


def get_decoded_name(file_prefix: str) -> str:
    """Return the name of the staged file in which `plan_scene` keeps what it has decoded."""
    return f"{file_prefix}.decoded"


def plan_scene(work: bytes) -> ScenePlan:
    """Return what the encoded `SceneWork` still needs from the archive."""
    from nearcube.tiles.ingest import SceneIngest

    return SceneIngest(decode(work, SceneWork)).plan_fetches()


def write_packs(
    work: bytes, batch_index: int, granule_ids: list[str], attachments: dict[str, bytes]
) -> tuple[list[WrittenPack], Failures]:
    """Stage each target's pack of `granule_ids`. Batch 0 has the mask and the offset evidence."""
    from nearcube.tiles.ingest import SceneIngest

    return SceneIngest(decode(work, SceneWork)).write_packs(batch_index, granule_ids, attachments)


def is_valid_raster(file: SpooledFile) -> bool:
    """Return whether every pixel of a complete file can be decoded."""
    from nearcube.tiles.scene_blocks import is_decodable

    return is_decodable(file)
