"""Chooses the byte ranges in which to request the tiles of a file."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

Range = tuple[int, int]

# A gap between two required tiles is fetched if that is faster than another request. Archives have byte
# quotas too, so gaps may add only MAX_WASTE_FRACTION to the bytes, unless they save nearly a whole request.
MAX_WASTE_FRACTION = 0.2
_CHEAP_GAP_FRACTION = 0.125  # Of the cost of a request.
_TILE_PADDING_BYTES = 64  # A COG has a few bytes before and after each tile.


def coalesce_spans(
    spans: NDArray[np.int64], held_spans: NDArray[np.int64], request_cost_bytes: int
) -> list[Range]:
    """Return ranges that cover the sorted (start, end) `spans`, and no byte of the sorted `held_spans`."""
    if not len(spans):
        return []
    starts, ends = spans[:, 0], np.maximum.accumulate(spans[:, 1])
    gaps = np.maximum(starts[1:] - ends[:-1], 0)
    held_starts = held_spans[:, 0]
    is_allowed = held_starts.searchsorted(ends[:-1]) >= held_starts.searchsorted(starts[1:])
    order = np.argsort(gaps, kind="stable")
    is_affordable = np.empty(len(gaps), bool)
    is_affordable[order] = (gaps * is_allowed)[order].cumsum() <= MAX_WASTE_FRACTION * (ends - starts).sum()
    is_cheap = gaps <= max(_TILE_PADDING_BYTES, _CHEAP_GAP_FRACTION * request_cost_bytes)
    is_split = ~(is_allowed & (is_cheap | is_affordable & (gaps < request_cost_bytes)))
    return list(
        zip(starts[np.r_[True, is_split]].tolist(), ends[np.r_[is_split, True]].tolist(), strict=True)
    )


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
