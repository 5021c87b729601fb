"""Selection of one processing of each acquisition."""

import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import shapely

from nearcube.sources.footprints import parse_time
from nearcube.sources.profiles.base import Processing
from nearcube.sources.stac import Item, get_text

_MAX_PASS_SECONDS = 900.0  # A tile's time and the start of its datatake differ by minutes; orbits by 100.
_MAX_JITTER_SECONDS = 2.0  # Between processings of an item whose tile or satellite is unknown.
_MIN_OVERLAP = 0.9  # Intersection over union of the footprints of two processings.
_DATASTRIP_START = re.compile(r"_S(\d{8}T\d{6})")


class Candidate(NamedTuple):
    """An item's packed scenes, with the metadata that identifies its acquisition."""

    item_id: str
    time: float
    tile: str
    platform: str
    datastrip: str
    processing: Processing
    footprint: shapely.Geometry
    intersects_area: bool
    packed_scenes: tuple[bytes, ...]
    needs_etags: bool


def get_datastrip(item: Item) -> str:
    """Return the sensing start of the item's datastrip, which reprocessing keeps, or ""."""
    names = ("s2:datastrip_id", "sentinel2:datastrip_id", "eopf:datastrip_id")
    match = _DATASTRIP_START.search(get_text(item.properties, *names))
    return match[1] if match else ""


def select_processings(candidates: Iterable[Candidate]) -> Iterator[Candidate]:
    """Yield the latest processing of each acquisition. The result does not depend on the input order."""
    for members in _group_by_pass(candidates):
        if (
            len({(member.processing, member.datastrip) for member in members}) == 1
            and not members[0].datastrip
        ):
            yield from members
            continue
        selected: list[Candidate] = []
        for candidate in sorted(members, key=_get_rank, reverse=True) if members[1:] else members:
            if not any(_supersedes(other, candidate) for other in selected):
                selected.append(candidate)
        yield from selected


def _group_by_pass(candidates: Iterable[Candidate]) -> Iterator[list[Candidate]]:
    series: dict[tuple[str, str], list[Candidate]] = defaultdict(list)
    for candidate in candidates:
        series[candidate.tile, candidate.platform].append(candidate)
    for (tile, platform), members in series.items():
        max_gap = _MAX_PASS_SECONDS if tile and platform else _MAX_JITTER_SECONDS
        group: list[Candidate] = []
        for candidate in sorted(members, key=lambda member: member.time):
            if group and candidate.time - group[-1].time > max_gap:
                yield group
                group = []
            group.append(candidate)
        yield group


def _get_rank(candidate: Candidate) -> tuple[list[int], float, list[int], str]:
    version, time_text, sequence = candidate.processing
    try:
        time = parse_time(time_text)
    except ValueError:
        time = -math.inf
    return _parse_numbers(version), time, _parse_numbers(sequence), candidate.item_id


def _parse_numbers(text: str) -> list[int]:
    return [int(number) for number in re.findall(r"\d{1,18}", text)]


def _supersedes(newer: Candidate, older: Candidate) -> bool:
    """Return whether two items of one pass are processings of the same pixels, not parts of a tile."""
    shared_area: float = shapely.intersection(newer.footprint, older.footprint).area
    areas: tuple[float, float] = newer.footprint.area, older.footprint.area
    if newer.datastrip and older.datastrip:
        if newer.datastrip == older.datastrip:
            return shared_area > min(areas) / 2
        if newer.processing.version == older.processing.version:
            return False
    return newer.processing != older.processing and shared_area > _MIN_OVERLAP * (sum(areas) - shared_area)
