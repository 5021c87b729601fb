"""The tasks that the daemon sends to a worker process, and the errors that come back."""

import pickle
import struct

from nearcube.errors import NearcubeError
from nearcube.spec.cells import Cell
from nearcube.spec.encoding import Record
from nearcube.spec.recipe import Recipe
from nearcube.spec.results import FailureReason
from nearcube.spec.stamps import PredictionStamp
from nearcube.spec.units import ExportUnit, GranuleFailure, ModelLimits
from nearcube.storage.marker import ObjectHeader

MESSAGE_SIZE = struct.Struct("<Q")


class CubeTask(Record, frozen=True):
    """Write a cube to `output_path`."""

    header: ObjectHeader
    output_path: str
    link_path: str | None  # A second name, which stays valid for the model while the first is renamed.
    base_path: str | None
    cell: Cell
    recipe: Recipe
    scenes: list[bytes]  # Packed.
    pack_paths: bytes  # Encoded `dict[str, list[str]]` by scene key; the same for every cell of a unit.
    unavailable: tuple[GranuleFailure, ...]


class PredictionTask(Record, frozen=True):
    """Run the model on the cube at `cube_path`, and write its result to `output_path`."""

    header: ObjectHeader
    output_path: str
    cube_path: str
    stamp: PredictionStamp
    bundle_directory: str
    limits: ModelLimits
    model_socket_path: str


class ExportTask(Record, frozen=True):
    """Write an export to `output_path`."""

    header: ObjectHeader
    output_path: str
    scratch_directory: str
    unit: ExportUnit
    token: str
    ca_file: str | None


Task = CubeTask | PredictionTask | ExportTask


class TaskFailedError(NearcubeError):
    """The task fails its cell with `reason`."""

    def __init__(
        self, reason: FailureReason, message: str, granules: tuple[GranuleFailure, ...] = ()
    ) -> None:
        super().__init__(reason, message, granules)
        self.reason = reason
        self.message = message
        self.granules = granules


class TilesRequiredError(NearcubeError):
    """The cell's tiles must be filled again; the packs in `corrupt_paths` are damaged."""

    def __init__(self, corrupt_paths: tuple[str, ...]) -> None:
        super().__init__(corrupt_paths)
        self.corrupt_paths = corrupt_paths


def encode_message(value: object) -> bytes:
    """Return the size and the pickle of `value`. Both ends are the same program and run no user code."""
    data = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    return MESSAGE_SIZE.pack(len(data)) + data
