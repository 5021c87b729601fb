"""Division of a search into slices of space and time."""

import datetime
import itertools
import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import shapely

from nearcube.sources.footprints import parse_time
from nearcube.spec.scenes import DAY_SECONDS, SECONDS_PER_DEGREE

Box = tuple[float, float, float, float]

# Degrees around the area that are searched too. Processings of one acquisition have slightly different
# footprints, and the choice between them must not depend on the region.
AREA_MARGIN = 0.02
_TIME_MARGIN = 3600
_MIN_SLICE_SECONDS = 8 * DAY_SECONDS
_MAX_BOX_COUNT = 64
_MIN_SAVED_AREA = 3.0  # Square degrees, about three scenes for each pass, that justify another query.
_MIN_BOX_SIDE = 0.005


class Slice(NamedTuple):
    """One query. `start` and `end` are Unix seconds, both included. `box` does not cross the antimeridian."""

    box: Box
    start: int
    end: int

    def format_interval(self) -> str:
        """Return the value of the `datetime` parameter."""
        times = (datetime.datetime.fromtimestamp(time, datetime.UTC) for time in (self.start, self.end))
        return "/".join(f"{time:%Y-%m-%dT%H:%M:%SZ}" for time in times)

    def split_time(self, item_times: Iterable[float]) -> list["Slice"]:
        """Return slices that separate `item_times`, or isolate their only second; [] if there are none."""
        seconds = sorted({math.floor(time) for time in item_times if self.start <= time <= self.end})
        if not seconds:
            return []
        middle = len(seconds) // 2
        cuts = [seconds[middle] - 1, seconds[middle] + 1]
        if middle and seconds[middle - 1] < cuts[0]:
            del cuts[1]
        edges = [self.start, *(cut for cut in cuts if self.start < cut < self.end), self.end]
        return [Slice(self.box, *pair) for pair in itertools.pairwise(edges)] if len(edges) > 2 else []

    def split_box(self) -> list["Slice"]:
        """Return the four quadrants, or [] if the box is too small."""
        west, south, east, north = self.box
        if max(east - west, north - south) < _MIN_BOX_SIDE:
            return []
        return [
            self._replace(box=(left, bottom, right, top))
            for left, right in itertools.pairwise((west, (west + east) / 2, east))
            for bottom, top in itertools.pairwise((south, (south + north) / 2, north))
        ]


def compute_time_range(start: datetime.date, end: datetime.date, area: shapely.Geometry) -> tuple[int, int]:
    """Return Unix seconds that enclose the solar days `start` to `end` everywhere in `area`."""
    west, _, east, _ = area.bounds
    if max(-west, east) > 170:  # A cell's longitude is continuous in its zone, so it may pass 180.
        west, east = -190, 190
    return (
        int(parse_time(start.isoformat()) - east * SECONDS_PER_DEGREE) - _TIME_MARGIN,
        int(parse_time(end.isoformat()) + DAY_SECONDS - west * SECONDS_PER_DEGREE) + _TIME_MARGIN,
    )


def create_slices(polygons: np.ndarray, start: int, end: int, connection_count: int) -> list[Slice]:
    """Return slices that cover `polygons` from `start` to `end` and occupy `connection_count` connections."""
    boxes = _cover_with_boxes(shapely.bounds(polygons), _MAX_BOX_COUNT)
    count = max(1, min(math.ceil(connection_count / len(boxes)), (end - start) // _MIN_SLICE_SECONDS))
    edges = [start + (end - start) * index // count for index in range(count + 1)]
    return [Slice(box, *pair) for box in boxes for pair in itertools.pairwise(edges)]


def _compute_prefix_areas(bounds: np.ndarray) -> np.ndarray:
    """Return the area around each prefix of `bounds` that holds the centres of the scenes that touch it."""
    sides = np.maximum.accumulate(bounds[:, 2:]) - np.minimum.accumulate(bounds[:, :2])
    areas: np.ndarray = (sides + 1.0).prod(axis=1)
    return areas


def _cover_with_boxes(bounds: np.ndarray, max_count: int) -> list[Box]:
    """Cover the rows of `bounds` by cutting recursively wherever that excludes the most area."""
    best_saving, halves = _MIN_SAVED_AREA, None
    for axis in (0, 1) if max_count > 1 and len(bounds) > 1 else ():
        ordered = bounds[np.argsort(bounds[:, axis], kind="stable")]
        prefixes, suffixes = _compute_prefix_areas(ordered), _compute_prefix_areas(ordered[::-1])[::-1]
        savings = prefixes[-1] - prefixes[:-1] - suffixes[1:]
        if savings.max() > best_saving:
            best_saving, halves = savings.max(), np.split(ordered, [int(savings.argmax()) + 1])
    if halves:
        return [box for half in halves for box in _cover_with_boxes(half, max_count // 2)]
    west, south = np.maximum(bounds[:, :2].min(axis=0) - AREA_MARGIN, (-180, -90)).round(4).tolist()
    east, north = np.minimum(bounds[:, 2:].max(axis=0) + AREA_MARGIN, (180, 90)).round(4).tolist()
    return [(west, south, east, north)]
