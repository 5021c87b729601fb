"""Messages between a `ModelRunner` and its runner processes, and the failure that they report."""

from typing import Literal

from nearcube.errors import NearcubeError
from nearcube.spec.encoding import Record
from nearcube.spec.results import CellFailureError
from nearcube.spec.stamps import ModelSpec


class ModelFailure(CellFailureError):
    """A model did not load or predict. With "worker_crashed" or "out_of_space", it is not at fault."""


class ModelContractError(NearcubeError):
    """A model's declaration or result is invalid. It is reported as "model_error", without a traceback."""


class Call(Record, frozen=True):
    """Load `model`, and predict if `cube_path` is set. All calls to one process have the same model."""

    model: ModelSpec
    bundle_directory: str
    memory_bytes: int | None
    cube_path: str | None = None
    library_versions: dict[str, str] | None = None  # From the stamp.


class Reply(Record, frozen=True):
    """A call is answered with "accepted", then "loaded" if the model loads, then a final status."""

    status: Literal[
        "accepted", "loaded", "done", "error", "exited", "out_of_memory", "out_of_space", "corrupt_cube"
    ]
    message: str = ""
    library_versions: dict[str, str] = {}
    files: dict[str, bytes] = {}
