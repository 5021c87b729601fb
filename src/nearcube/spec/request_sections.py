"""The nested sections of a request."""

import re
from typing import Annotated, Any, Literal, Self

from pydantic import Field, JsonValue, field_validator, model_validator

from nearcube.spec import limits
from nearcube.spec.encoding import encode, encode_canonical
from nearcube.spec.region_forms import FeaturesForm
from nearcube.spec.request_values import (
    AS_KEYWORD,
    AS_LIST,
    AS_NUMBER,
    ByteCount,
    Date,
    Section,
    Text,
    normalize_crs,
    normalize_keyword,
)

Names = Annotated[tuple[Text, ...], AS_LIST]
_CellSide = Annotated[int, Field(ge=1, le=limits.MAX_CELL_SIDE), AS_NUMBER]
_MaskValues = Annotated[
    tuple[Annotated[int, Field(ge=0, le=65535), AS_NUMBER], ...], Field(min_length=1), AS_LIST
]
_BitNumbers = Annotated[tuple[Annotated[int, Field(ge=0, le=15), AS_NUMBER], ...], AS_LIST]


class DateRange(Section):
    """Solar days, both included."""

    start: Date
    end: Date

    @model_validator(mode="after")
    def _check_order(self) -> Self:
        day_count = (self.end - self.start).days + 1
        if day_count < 1:
            raise ValueError(f"end {self.end} is before start {self.start}")
        if day_count > limits.MAX_DAY_COUNT:
            raise ValueError(f"the range has {day_count:,} days; the limit is {limits.MAX_DAY_COUNT:,}")
        if self.start.year < limits.MIN_YEAR or self.end.year > limits.MAX_YEAR:
            raise ValueError(f"the years must be from {limits.MIN_YEAR} to {limits.MAX_YEAR}")
        return self


class GridOptions(Section):
    """A regular grid counted from the origin of its CRS, or the custom grid in `cells`."""

    resolution: Annotated[float, Field(ge=1e-7, le=100_000), AS_NUMBER] = Field(
        default=10.0, description="Pixel size, in the units of the CRS."
    )
    cell_size: tuple[_CellSide, _CellSide] = Field(default=(600, 550), description="Width, height in pixels.")
    crs: str = Field(default="utm", description="'utm', or one EPSG code.")
    cells: FeaturesForm | None = Field(default=None, description="A custom grid: a polygon for each cell.")
    id_column: Text | None = Field(default=None, description="The column of `cells` with the cell ids.")
    crs_column: Text | None = Field(default=None, description="The column of `cells` with EPSG codes.")

    @field_validator(
        "cell_size", mode="before", json_schema_input_type=tuple[_CellSide, _CellSide] | int | str
    )
    @classmethod
    def _parse_cell_size(cls, value: Any) -> Any:
        sides = re.split(r" *[x,] *", value.strip().lower()) if isinstance(value, str) else value
        if isinstance(value, int | float) or (isinstance(value, str) and len(sides) == 1):
            return value, value
        return sides

    @field_validator("crs", mode="before", json_schema_input_type=str | int)
    @classmethod
    def _parse_crs(cls, value: Any) -> str:
        crs = "utm" if normalize_keyword(value) == "utm" else str(normalize_crs(value))
        if not re.fullmatch(r"utm|EPSG:\d+", crs):
            raise ValueError(f"expected 'utm' or an EPSG code such as EPSG:3035, not {crs[:40]!r}")
        return crs

    @model_validator(mode="after")
    def _check_columns(self) -> Self:
        if self.cells is None and (self.id_column or self.crs_column):
            raise ValueError("id_column and crs_column need a custom grid in grid.cells")
        return self


class MaskOptions(Section):
    """Which pixels are clear. An omitted key takes its value from the source's profile."""

    keep: _MaskValues | None = Field(default=None, description="Mask classes that are clear.")
    reject_bits: _BitNumbers | None = Field(default=None, description="Bit numbers that reject a pixel.")
    buffer: Annotated[float, Field(ge=0, le=limits.MAX_MASK_BUFFER), AS_NUMBER] = Field(
        default=0.0, description="Metres around rejected pixels that are rejected too."
    )

    @field_validator("keep", "reject_bits")
    @classmethod
    def _sort_values(cls, values: tuple[int, ...] | None) -> tuple[int, ...] | None:
        return None if values is None else tuple(sorted(set(values)))


class CompositeOptions(Section):
    """Reduction of the solar days of each period to one time step."""

    period: str = Field(description="'month', 'all', or a number of days such as '10d'.")
    method: Annotated[Literal["median", "mean"], AS_KEYWORD] = "median"

    @field_validator("period", mode="before")
    @classmethod
    def _parse_period(cls, value: Any) -> str:
        period = str(normalize_keyword(value))
        if period in ("month", "monthly", "all"):
            return period.removesuffix("ly")
        if match := re.fullmatch(r"0*([1-9]\d{0,3}) ?(d|days?)", period):
            return f"{match[1]}d"
        raise ValueError(f"expected month, all, none or a number of days such as 10d, not {period[:40]!r}")


class GapFillOptions(Section):
    """Linear interpolation in time."""

    max_gap: Annotated[int, Field(ge=0, le=1000), AS_NUMBER] = Field(
        description="The longest run of nodata time steps that is filled."
    )


class ModelOptions(Section):
    """The model that is applied to each cube."""

    path: Text = Field(description="A Python file, a directory, or a .joblib or .onnx file.")
    entry_point: Text = Field(default="predict", description="A function, estimator method or ONNX output.")
    name: Text = Field(default="model", description="A label.")
    version: Text = Field(default="1", description="A label. The content digest is stamped too.")
    params: dict[str, JsonValue] = Field(default={}, description="Keyword arguments of the entry point.")
    features: Names = Field(default=(), description="Column order of a scikit-learn or ONNX model.")
    libraries: Names = Field(default=(), description="Distributions whose installed versions are stamped.")
    timeout: Annotated[float, Field(gt=0, le=86_400), AS_NUMBER] = Field(
        default=600.0, description="Seconds for one cell."
    )
    memory: ByteCount | None = Field(default=None, description="Memory for one cell, such as 4GiB.")

    @field_validator("params", mode="before")
    @classmethod
    def _default_params(cls, value: Any) -> Any:
        return {} if value is None else value

    @field_validator("params")
    @classmethod
    def _check_params(cls, params: dict[str, JsonValue]) -> dict[str, JsonValue]:
        limits.check_size("params", len(encode_canonical(params)), limits.MAX_PARAMS_BYTES)
        try:
            encode(params)
        except OverflowError:
            raise ValueError("an integer does not fit in 64 bits") from None
        return params

    @field_validator("libraries")
    @classmethod
    def _normalize_libraries(cls, names: tuple[str, ...]) -> tuple[str, ...]:
        for name in names:
            if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]*", name):
                raise ValueError(f"expected a distribution name without a version, not {name!r}")
        return tuple(sorted({re.sub(r"[-_.]+", "-", name).lower() for name in names}))

    @property
    def kind(self) -> Literal["python", "sklearn", "onnx"]:
        """The kind of model, by the extension of `path`."""
        if self.path.lower().endswith(".joblib"):
            return "sklearn"
        return "onnx" if self.path.lower().endswith(".onnx") else "python"


class SampleOptions(Section):
    """Extraction of a training table at labelled points or polygons."""

    labels: FeaturesForm = Field(description="The labelled points or polygons.")
    id_column: Text | None = Field(default=None, description="The column of `labels` with the field ids.")
    columns: Names | None = Field(default=None, description="Label columns to copy; by default, all.")
    features: Names = Field(default=(), description="By default, each band at each time step.")


class Pin(Section):
    """The exact scene versions of an earlier job."""

    plan: Text | None = Field(default=None, description="Object id of that job's plan.")
    scenes: dict[str, Text] = Field(description="Scene version by item id.")
