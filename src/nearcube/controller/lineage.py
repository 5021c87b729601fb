"""Lineages: a cell's key followed by a short digest of each stamp field.

Object records carry them, so the controller can name the fields that make a cell stale and choose the base
of an in-season update without reading markers. They are hints: reuse compares whole stamps.
"""

from collections.abc import Mapping

from nearcube.spec.cells import GeoBox
from nearcube.spec.encoding import digest_value
from nearcube.spec.recipe import Recipe
from nearcube.spec.stamps import ALGORITHM_VERSION, ModelSpec

_CELL_KEY_LENGTH = 16
_FIELD_LENGTH = 4
# The order is stored in object records. Append new fields at the end.
_FIELDS = (
    "scenes",
    "dates.start",
    "dates.end",
    "bands",
    "mask",
    "resampling",
    "composite",
    "gap_fill",
    "region",
    "algorithm",
    "model",
    "libraries",
)
MODEL_FIELDS = frozenset({"model", "libraries"})


def digest_request_fields(
    recipe: Recipe, region: str | None, model: ModelSpec | None, library_versions: Mapping[str, str]
) -> str:
    """Return the part of a lineage that all cells of a request share."""
    values = (
        recipe.start,
        recipe.end,
        (recipe.bands, recipe.source_bands, recipe.dtype),
        recipe.read_rule.mask,
        recipe.read_rule.resampling,
        recipe.composite,
        recipe.max_gap,
        region,
        ALGORITHM_VERSION,
        model,
        library_versions,
    )
    return "".join(digest_value(value)[:_FIELD_LENGTH] for value in values)


def create_lineage(geobox: GeoBox, scenes_digest: str, request_fields: str) -> str:
    """Return the lineage of a cell's artifacts."""
    return digest_value(geobox)[:_CELL_KEY_LENGTH] + scenes_digest[:_FIELD_LENGTH] + request_fields


def get_cell_key(lineage: str) -> str:
    """Return the part of `lineage` that identifies the cell."""
    return lineage[:_CELL_KEY_LENGTH]


def compare_lineages(first: str, second: str) -> list[str]:
    """Return the names of the stamp fields that differ."""
    offsets = range(_CELL_KEY_LENGTH, _CELL_KEY_LENGTH + len(_FIELDS) * _FIELD_LENGTH, _FIELD_LENGTH)
    return [
        name
        for name, offset in zip(_FIELDS, offsets, strict=True)
        if first[offset : offset + _FIELD_LENGTH] != second[offset : offset + _FIELD_LENGTH]
    ]
