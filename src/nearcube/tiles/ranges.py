"""Chooses the byte ranges in which to request the tiles of a file."""

from collections.abc import Collection, Iterable

import numpy as np
from numpy.typing import NDArray

Range = tuple[int, int]

# A gap between two required tiles is fetched if that is faster than another request. Archives have byte
# quotas too, so gaps may add only MAX_WASTE_FRACTION to the bytes, unless they save nearly a whole request.
MAX_WASTE_FRACTION = 0.2
_CHEAP_GAP_FRACTION = 0.125  # Of the cost of a request.
_TILE_PADDING_BYTES = 64  # A COG has a few bytes before and after each tile.


class TileSpans:
    """The sorted (start, end) offsets of the tiles to fetch from one file, and of those fetched before."""

    def __init__(self, spans: NDArray[np.int64], held_spans: NDArray[np.int64]) -> None:
        self._starts, self._ends = spans[:, 0], np.maximum.accumulate(spans[:, 1])
        self.byte_count = int((spans[:, 1] - spans[:, 0]).sum())
        gap_starts, gap_ends, held_starts = self._ends[:-1], self._starts[1:], held_spans[:, 0]
        has_held_tile = held_starts.searchsorted(gap_starts) < held_starts.searchsorted(gap_ends)
        self.gaps = np.where(has_held_tile, np.inf, np.maximum(gap_ends - gap_starts, 0))

    def coalesce(self, max_gap: float) -> list[Range]:
        """Return ranges that cover the tiles and the gaps of up to `max_gap` bytes, but no held tile."""
        if not len(self._starts):
            return []
        is_split = self.gaps > max_gap
        starts, ends = self._starts[np.r_[True, is_split]], self._ends[np.r_[is_split, True]]
        return list(zip(starts.tolist(), ends.tolist(), strict=True))


def choose_max_gap(files: Collection[TileSpans], request_cost_bytes: float) -> float:
    """Return the size of the largest gap to fetch.

    The `files` of a scene share one budget, so its large bands pay for the small gaps of its coarse bands.
    """
    gaps = np.sort(np.concatenate([[0.0], *(file.gaps for file in files)]))
    affordable = gaps[gaps.cumsum() <= MAX_WASTE_FRACTION * sum(file.byte_count for file in files)]
    cheap_gap = max(_TILE_PADDING_BYTES, _CHEAP_GAP_FRACTION * request_cost_bytes)
    return max(cheap_gap, min(float(affordable[-1]), request_cost_bytes))


def merge_ranges(ranges: Iterable[Range]) -> list[Range]:
    """Return the union of `ranges` as sorted ranges that do not touch."""
    merged: list[Range] = []
    for start, end in sorted(ranges):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(end, merged[-1][1])
        else:
            merged.append((start, end))
    return merged


def subtract_ranges(ranges: list[Range], removed_ranges: list[Range]) -> list[Range]:
    """Return the parts of `ranges` outside `removed_ranges`."""
    for removed_start, removed_end in removed_ranges:
        parts = [
            part
            for start, end in ranges
            for part in ((start, min(end, removed_start)), (max(start, removed_end), end))
        ]
        ranges = [(start, end) for start, end in parts if start < end]
    return ranges
