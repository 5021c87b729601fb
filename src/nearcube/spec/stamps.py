"""Stamps: the values that identify artifacts. `digest_value(stamp)` is the artifact's object id."""

from typing import Any, Literal

from nearcube.spec.cells import GeoBox
from nearcube.spec.encoding import Record
from nearcube.spec.recipe import Recipe

# Increment when the same stamp would otherwise give different output.
ALGORITHM_VERSION = 1

ExportFormat = Literal["tif", "gpkg", "parquet", "csv", "stac"]


class ModelSpec(Record, frozen=True):
    """A model and its arguments."""

    kind: Literal["python", "sklearn", "onnx", "sample"]  # "sample" extracts features at labelled geometries.
    name: str
    version: str
    bundle: str  # Object id of the bundle, which is the digest of its code and weights.
    entry_point: str
    params: dict[str, Any]
    features: tuple[str, ...] = ()  # Column order for tabular models.
    libraries: tuple[str, ...] = ()  # Declared distribution names, sorted.


class CubeStamp(Record, frozen=True, tag="cube"):
    """Identity of a cube."""

    geobox: GeoBox
    recipe: Recipe
    scenes: str  # Digest of the cell's scene versions and solar days, in mosaic order.
    region: str | None  # Digest of the whole region, with `reuse: request`.
    algorithm: int = ALGORITHM_VERSION


class PredictionStamp(Record, frozen=True, tag="prediction"):
    """Identity of a prediction."""

    cube: str
    model: ModelSpec
    library_versions: dict[str, str]
    algorithm: int = ALGORITHM_VERSION


class ExportSpec(Record, frozen=True):
    """A job-wide output."""

    job_id: str
    format: ExportFormat
    options: dict[str, Any]  # Validated by `nearcube.exports`.


class ExportStamp(Record, frozen=True, tag="export"):
    """Identity of an export."""

    format: str
    options: str  # Digest of `ExportSpec.options`.
    request: str  # Digest of the job's request, which includes the whole region.
    cells: str  # Digest of every cell's id, state and artifact ids.
    algorithm: int = ALGORITHM_VERSION
