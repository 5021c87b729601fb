"""The request settings that determine a cube's pixels, resolved against a source's profile."""

import datetime
from typing import Literal

from nearcube.spec.encoding import Record

Resampling = Literal["nearest", "bilinear"]

# Common names of each spectral index's inputs, in the order of `OutputBand.inputs`.
INDEX_INPUTS = {"NDVI": ("nir", "red"), "EVI": ("nir", "red", "blue"), "NDRE": ("nir", "rededge1")}


class MaskRule(Record, frozen=True):
    """Classifies each value of a mask raster as no data, rejected or clear.

    A value is no data if it is in `nodata_values` or has one of `nodata_bits`. Any other value is clear if
    it is in `keep` (None allows all) and has none of `reject_bits`.
    """

    keep: tuple[int, ...] | None = None  # Sorted.
    reject_bits: int = 0
    nodata_values: tuple[int, ...] = ()
    nodata_bits: int = 0
    buffer: float = 0.0  # Mask pixels whose centre is within this many metres of a rejected one are rejected.


class ReadRule(Record, frozen=True):
    """The settings that decide which source pixels a cell reads."""

    mask: MaskRule | None
    resampling: Resampling


class OutputBand(Record, frozen=True):
    """A cube variable: one source band, or the spectral index `name` of several."""

    name: str
    inputs: tuple[int, ...]  # Indices into `Recipe.source_bands` and `Scene.bands`.


class Composite(Record, frozen=True):
    """Temporal reduction."""

    period: str  # "month", "all" or "<N>d".
    method: Literal["median", "mean"]


class Recipe(Record, frozen=True):
    """Everything except the cell and the scenes that a cube's pixels depend on."""

    start: datetime.date
    end: datetime.date  # Included.
    bands: tuple[OutputBand, ...]
    source_bands: tuple[str, ...]  # Canonical names.
    dtype: Literal["int16", "float32"]  # int16: scale 0.0001 and nodata -32768. float32: nodata NaN.
    read_rule: ReadRule
    composite: Composite | None
    max_gap: int = 0  # Longest run of nodata time steps that is filled by linear interpolation.
