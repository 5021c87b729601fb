"""A cube's time axis, and the digests by which a later cube reuses its chunks."""

import datetime
import struct
from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import accumulate, pairwise

import numpy as np
import xxhash

from nearcube.raster.variables import CLEAR_COUNT, Variable
from nearcube.spec.cells import Cell
from nearcube.spec.encoding import Record, digest_value, encode
from nearcube.spec.recipe import Composite, Recipe
from nearcube.spec.scenes import Scene, compute_solar_day
from nearcube.spec.stamps import ALGORITHM_VERSION

_EPOCH = datetime.date(1970, 1, 1)
_DIGEST_BYTES = 16


@dataclass(frozen=True, slots=True)
class TimeStep:
    """One element of the time axis. Days are counted from 1970-01-01."""

    label: int
    scenes_by_day: dict[int, list[Scene]]  # Each list is in mosaic order.


class VariableDigests(Record, frozen=True):
    """Two chunks have equal pixels if `settings` and their elements of `steps` are equal."""

    settings: str
    steps: list[bytes]
    unfilled_steps: list[bytes] = []  # With gap filling: the same for the pixels that are not interpolated.


def list_time_steps(cell: Cell, recipe: Recipe, scenes: Sequence[Scene]) -> list[TimeStep]:
    """Group `scenes`, which are ordered by solar day and then for the mosaic, into time steps."""
    first_day, last_day = (recipe.start - _EPOCH).days, (recipe.end - _EPOCH).days
    scenes_by_day: dict[int, list[Scene]] = {}
    days = compute_solar_day(np.array([scene.time for scene in scenes]), cell.longitude).astype(int)
    for day, scene in zip(days.tolist(), scenes, strict=True):
        if first_day <= day <= last_day:
            scenes_by_day.setdefault(day, []).append(scene)
    if recipe.composite is None:
        return [TimeStep(day, {day: scenes_by_day[day]}) for day in sorted(scenes_by_day)]
    labels = _list_period_starts(recipe.composite, first_day, last_day)
    steps = [TimeStep(label, {}) for label in labels]
    for day in sorted(scenes_by_day):
        steps[bisect_right(labels, day) - 1].scenes_by_day[day] = scenes_by_day[day]
    return steps


def _list_period_starts(composite: Composite, first_day: int, last_day: int) -> list[int]:
    if composite.period == "all":
        return [first_day]
    if composite.period == "month":
        first_month, last_month = np.array([first_day, last_day], "datetime64[D]").astype("datetime64[M]")
        starts: list[int] = (
            np.arange(first_month, last_month + 1).astype("datetime64[D]").astype(int).tolist()
        )
        return starts
    return list(range(first_day, last_day + 1, int(composite.period.removesuffix("d"))))


def compute_digests(
    cell: Cell, recipe: Recipe, steps: Sequence[TimeStep], variables: Sequence[Variable]
) -> dict[str, VariableDigests]:
    """Return, by variable name, the digests of everything on which each chunk's pixels depend."""
    # One row for each scene: its solar day, the version of its mask, and those of its bands.
    rows = [
        [
            day.to_bytes(_DIGEST_BYTES, "little", signed=True) + _digest_granules(scene)
            for day, scenes in step.scenes_by_day.items()
            for scene in scenes
        ]
        for step in steps
    ]
    table = np.frombuffer(b"".join(map(b"".join, rows)), f"V{_DIGEST_BYTES}")
    table = table.reshape(-1, len(recipe.source_bands) + 2)
    bounds = list(pairwise(accumulate(map(len, rows), initial=0)))
    method = recipe.composite and recipe.composite.method
    settings = ALGORITHM_VERSION, cell.geobox, recipe.dtype, recipe.read_rule, method, recipe.max_gap
    digests = {}
    for variable in variables:
        columns = [0, 1, *(index + 2 for index in variable.inputs)]
        data, width = table.take(columns, axis=1).tobytes(), len(columns) * _DIGEST_BYTES
        own = [xxhash.xxh3_128_digest(data[start * width : end * width]) for start, end in bounds]
        unfilled = own if recipe.max_gap and variable.is_band else []
        if recipe.max_gap and variable.name != CLEAR_COUNT:
            labelled = [
                digest + struct.pack("<q", step.label) for digest, step in zip(own, steps, strict=True)
            ]
            own = [
                xxhash.xxh3_128_digest(
                    b"".join([centre, *labelled[max(index - recipe.max_gap, 0) : index + recipe.max_gap + 1]])
                )
                for index, centre in enumerate(labelled)
            ]
        digests[variable.name] = VariableDigests(digest_value((settings, variable.name)), own, unfilled)
    return digests


@lru_cache(maxsize=2048)
def _digest_granules(scene: Scene) -> bytes:
    evidence_ids = [granule.id for granule in scene.offset_evidence]
    versions = [
        granule
        and (granule.id, granule.band_index, granule.scale, granule.offset, granule.nodata, evidence_ids)
        for granule in (scene.mask, *scene.bands)
    ]
    return b"".join(map(xxhash.xxh3_128_digest, map(encode, versions)))
