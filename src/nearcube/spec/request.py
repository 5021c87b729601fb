"""The request: what a user asks the cluster to build.

In a request file, `region`, `grid.cells`, `model.path` and `sample.labels` may be paths. In the wire form,
which `parse_request` reads, `region` and `grid.cells` are inline, and the other two only name the bundle.
"""

import json
from collections import Counter
from typing import Annotated, Any, Literal, Self

from pydantic import Discriminator, Field, Tag, ValidationError, field_validator, model_validator
from pydantic_core import ErrorDetails

from nearcube.errors import InvalidRequestError
from nearcube.spec import limits
from nearcube.spec.encoding import encode_canonical
from nearcube.spec.region_forms import RegionForm
from nearcube.spec.request_sections import (
    CompositeOptions,
    DateRange,
    GapFillOptions,
    GridOptions,
    MaskOptions,
    ModelOptions,
    Pin,
    SampleOptions,
)
from nearcube.spec.request_values import AS_KEYWORD, AS_LIST, AS_NUMBER, Section, Text, normalize_keyword
from nearcube.spec.stamps import ModelSpec
from nearcube.spec.units import ModelLimits

_MaskForm = Annotated[
    Annotated[MaskOptions, Tag("<options>")] | Annotated[Literal["none"], Tag("<none>")],
    Discriminator(lambda value: "<none>" if isinstance(value, str) else "<options>"),
]
_CellIds = Annotated[tuple[Text, ...], Field(min_length=1, max_length=limits.MAX_CELL_COUNT), AS_LIST]


class Request(Section):
    """A build of one cube, and optionally one prediction, for each grid cell of a region."""

    source: Text = Field(description="The name of a registered source.")
    region: RegionForm | None = Field(default=None, description="Defaults to sample.labels or grid.cells.")
    dates: DateRange
    bands: Annotated[tuple[Text, ...], Field(min_length=1, max_length=limits.MAX_BAND_COUNT), AS_LIST]
    grid: GridOptions = Field(default_factory=GridOptions.model_construct)
    mask: _MaskForm = Field(default_factory=MaskOptions.model_construct)
    resampling: Annotated[Literal["nearest", "bilinear"], AS_KEYWORD] = "nearest"
    composite: CompositeOptions | None = None
    gap_fill: GapFillOptions | None = None
    model: ModelOptions | None = None
    sample: SampleOptions | None = None
    reuse: Annotated[Literal["cell", "request"], AS_KEYWORD] = Field(
        default="cell", description="'request' adds the whole region to every stamp."
    )
    cells: _CellIds | None = Field(default=None, description="Build only the cells with these ids.")
    trial: Annotated[int, Field(ge=1, le=limits.MAX_CELL_COUNT), AS_NUMBER] | None = Field(
        default=None, description="Build only this many cells, spread over the region."
    )
    pin: Pin | None = None

    @field_validator("source")
    @classmethod
    def _check_source(cls, name: str) -> str:
        if "/" in name:
            raise ValueError("expected the name of a registered source, not a URL or a path")
        return name

    @field_validator("mask", mode="before")
    @classmethod
    def _parse_mask(cls, value: Any) -> Any:
        if value is None:
            raise ValueError("null is ambiguous; write 'none' for no mask, or omit the key for the default")
        return "none" if value is False else normalize_keyword(value)

    @field_validator(
        "composite", mode="before", json_schema_input_type=CompositeOptions | Literal["none"] | None
    )
    @classmethod
    def _parse_composite(cls, value: Any) -> Any:
        has_known_keys = isinstance(value, dict) and value.keys() <= CompositeOptions.model_fields.keys()
        period = value.get("period") if has_known_keys else value
        return None if normalize_keyword(period) == "none" else value

    @model_validator(mode="after")
    def _check_sections(self) -> Self:
        if self.model and self.sample:
            raise ValueError("model and sample exclude each other; remove one")
        if self.region is None and self.sample is None and self.grid.cells is None:
            raise ValueError("region: the key is required")
        return self


def _describe_error(error: ErrorDetails) -> str:
    location = ".".join(str(part) for part in error["loc"] if not str(part).startswith("<"))
    if error["type"] == "missing":
        message = "the key is required" if isinstance(error["loc"][-1], str) else "the element is required"
    elif error["type"] == "value_error":
        message = str(error["ctx"]["error"])
    else:
        message = "expected a mapping of keys to values" if error["type"] == "model_type" else error["msg"]
        if isinstance(error["input"], str | int | float | None):
            message += f" (got {error['input']!r:.60})"
    return f"{location}: {message}" if location else message


def validate_request(document: Any) -> Request:
    """Validate a decoded YAML or JSON `document`, raising InvalidRequestError with the offending keys."""
    try:
        return Request.model_validate(document)
    except ValidationError as error:
        details = error.errors(include_url=False)[:5]
        # A sequence whose only element is invalid is also reported as too short.
        causes = [
            _describe_error(item) for item in details if item["type"] != "too_short" or not item["input"]
        ]
        raise InvalidRequestError("invalid request: " + "; ".join(causes)) from None


def create_unique_mapping(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    """Convert `pairs` to a dict, raising InvalidRequestError for a duplicate key."""
    mapping = dict(pairs)
    if len(mapping) < len(pairs):
        key = Counter(key for key, _ in pairs).most_common(1)[0][0]
        raise InvalidRequestError(f"duplicate key {key!r}; remove one of its occurrences")
    return mapping


def decode_json(data: bytes) -> Any:
    """Decode the JSON of a request or a region, refusing duplicate keys and oversized input."""
    limits.check_size("the request", len(data), limits.MAX_REQUEST_BYTES)
    try:
        return json.loads(data, object_pairs_hook=create_unique_mapping)
    except (ValueError, RecursionError) as error:
        raise InvalidRequestError(f"invalid JSON: {error}") from None


def parse_request(data: bytes) -> Request:
    """Parse and validate the wire form of a request."""
    request = validate_request(decode_json(data))
    if request.region is None or isinstance(request.region, str) or isinstance(request.grid.cells, str):
        raise InvalidRequestError("invalid request: over HTTP, region and grid.cells must be given inline")
    return request


def encode_request(request: Request) -> bytes:
    """Return the canonical JSON of `request`, with its defaults filled in."""
    try:
        return encode_canonical(request.model_dump(exclude_none=True))
    except (TypeError, ValueError) as error:  # The properties of features are not validated.
        raise InvalidRequestError(f"invalid request: a value cannot be encoded as JSON: {error}") from None


def get_request_schema() -> dict[str, Any]:
    """Return the JSON Schema of request files."""
    return {"$schema": "https://json-schema.org/draft/2020-12/schema", **Request.model_json_schema()}


def create_model_spec(request: Request, bundle_id: str | None) -> ModelSpec | None:
    """Return the stamped part of the request's `model` or `sample`, or None if it has neither."""
    options = request.model or request.sample
    if options is None:
        return None
    if bundle_id is None:
        raise InvalidRequestError("a request with model or sample needs the multipart part 'bundle'")
    if isinstance(options, SampleOptions):
        params = {"clip_to_zone": request.grid.crs == "utm" and request.grid.cells is None}
        return ModelSpec("sample", "sample", "1", bundle_id, "sample", params, options.features)
    return ModelSpec(
        kind=options.kind,
        name=options.name,
        version=options.version,
        bundle=bundle_id,
        entry_point=options.entry_point,
        params=json.loads(encode_canonical(options.params)),  # Key order is not stamped, so it is fixed.
        features=options.features,
        libraries=options.libraries,
    )


def create_model_limits(request: Request) -> ModelLimits:
    """Return the resource limits of the request's model."""
    return ModelLimits(request.model.timeout, request.model.memory) if request.model else ModelLimits()
