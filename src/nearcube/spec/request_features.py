"""Feature names: the columns of a sample table, and the inputs of a tabular model.

`B04_2024-03-01` is a band at the time step with that label, `B04_t2` is a band at a zero-based time index,
and `B04` stands for the band at every time step.
"""

import datetime
import re
from collections.abc import Sequence
from typing import NamedTuple

from nearcube.errors import InvalidRequestError
from nearcube.spec.recipe import Recipe

_FEATURE_NAME = re.compile(r"(.+)_(?:(\d{4}-\d\d-\d\d)|t(-?\d+))")


class Feature(NamedTuple):
    """One band at one time step."""

    name: str
    band: str
    time_index: int | None  # None for a solar day on which the cell has no acquisition.


def resolve_features(names: Sequence[str], recipe: Recipe, time_labels: Sequence[str]) -> list[Feature]:
    """Resolve `names` for a cube whose time steps have the ISO 8601 dates `time_labels`."""
    bands = {band.name.lower(): band.name for band in recipe.bands}
    time_indices = {label: index for index, label in enumerate(time_labels)}
    features = []
    for name in names:
        if band := bands.get(name.lower()):
            features += [Feature(f"{band}_{label}", band, index) for label, index in time_indices.items()]
            continue
        match = _FEATURE_NAME.fullmatch(name)
        if match is None or match[1].lower() not in bands:
            raise InvalidRequestError(
                f"unknown feature {name!r}; expected BAND, BAND_YYYY-MM-DD or BAND_tINDEX, "
                f"where BAND is one of {', '.join(bands.values())}"
            )
        if match[3] and -len(time_labels) <= int(match[3]) < len(time_labels):
            time_index: int | None = int(match[3]) % len(time_labels)
        elif match[2] in time_indices or (match[2] and _is_requested_day(match[2], recipe)):
            time_index = time_indices.get(match[2])
        else:
            raise InvalidRequestError(
                f"feature {name!r} is not a time step from {recipe.start} "
                f"to {recipe.end}; use the start date and the composite period of the training samples"
            )
        features.append(Feature(name, bands[match[1].lower()], time_index))
    return features


def check_features(names: Sequence[str], recipe: Recipe) -> None:
    """Refuse, before any cube exists, features with an unknown band or a date outside the request's."""
    first_label, last_label = str(recipe.start.replace(day=1)), str(recipe.end)
    for name in names:
        match = _FEATURE_NAME.fullmatch(name)
        if match and match[3] and all(band.name.lower() != name.lower() for band in recipe.bands):
            name = match[1]  # The number of time steps may depend on the cell.
        is_in_range = match and match[2] and first_label <= match[2] <= last_label
        resolve_features([name], recipe, [match[2]] if match and is_in_range else [])


def _is_requested_day(label: str, recipe: Recipe) -> bool:
    try:
        return recipe.composite is None and recipe.start <= datetime.date.fromisoformat(label) <= recipe.end
    except ValueError:
        return False
