"""Decides from pixels whether a Sentinel-2 scene's stored values include the offset of 1000.

The sample depends only on the red and mask granules, never on the requested cells or on what is cached, so
every cube of the scene gets the same verdict.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from nearcube.errors import NearcubeError
from nearcube.raster.pack_blocks import Blocks, Layer
from nearcube.raster.pack_codec import decode_window
from nearcube.raster.source_gdal import Window

_WINDOW_SIZE = 512
_WINDOW_COUNT = 3
_RANKING_STEP = 8  # Windows are ranked by every eighth pixel of every eighth row.
_NO_DATA, _VEGETATION, _WATER, _UNCLASSIFIED = 0, 4, 6, 7  # Scene classes.

_OFFSET = 1000
_IMPOSSIBLE_LIMIT = 800  # With the offset, a lower value would be a red reflectance below -0.02.
_MIN_PIXEL_COUNT = 20
_MIN_IMPOSSIBLE_FRACTION = 0.02  # Of all sampled pixels, to conclude that there is no offset;
_MIN_IMPOSSIBLE_DARK_FRACTION = 0.1  # or of the vegetation and water pixels.
_MAX_IMPOSSIBLE_FRACTION = 0.001  # Of all sampled pixels, to conclude that there is one.
_DARKEST_RANGE = (900, 2000)  # Of the first percentile of vegetation and water, with the offset.


class OffsetUnknownError(NearcubeError):
    """The pixels fit both explanations, or neither."""


class OffsetSample:
    """The windows of the red band with the most vegetation and water, which are dark in red."""

    def __init__(self, red: Layer, mask: Blocks | None) -> None:
        """`mask` has every block of the scene classification, or is None if the item has none."""
        self._red = red
        if mask is None:
            self._classes = np.full((1, 1), _UNCLASSIFIED)
        else:
            self._classes = decode_window(mask, 0, 0, mask.layer.header.height, mask.layer.header.width)
        self._windows = self._choose_windows()

    def list_red_blocks(self) -> NDArray[np.uint32]:
        """Return the ids of the blocks that `is_offset_removed` reads."""
        return np.sort(np.concatenate([self._red.list_window_blocks(*window) for window in self._windows]))

    def is_offset_removed(self, red_blocks: Blocks) -> bool:
        """Return whether the provider already subtracted the offset, or raise `OffsetUnknownError`."""
        red = np.concatenate([decode_window(red_blocks, *window).ravel() for window in self._windows])
        classes = np.concatenate([self._sample_classes(window, 1).ravel() for window in self._windows])
        has_data = (red > 0) & (classes != _NO_DATA)
        return _decide_offset(red[has_data], red[has_data & np.isin(classes, (_VEGETATION, _WATER))])

    def _choose_windows(self) -> list[Window]:
        height, width = self._red.header.height, self._red.header.width

        def rank_window(window: Window) -> tuple[int, int, int]:
            classes = self._sample_classes(window, _RANKING_STEP)
            dark_count = np.count_nonzero((classes == _VEGETATION) | (classes == _WATER))
            # Ties are scattered over the scene, so that a swath edge does not empty the whole sample.
            scatter = (window.row * 7 + window.column * 13) // _WINDOW_SIZE % 101
            return -int(dark_count), -int(np.count_nonzero(classes)), scatter

        windows = [
            Window(row, column, min(_WINDOW_SIZE, height - row), min(_WINDOW_SIZE, width - column))
            for row in range(0, height, _WINDOW_SIZE)
            for column in range(0, width, _WINDOW_SIZE)
        ]
        return sorted(windows, key=rank_window)[:_WINDOW_COUNT]

    def _sample_classes(self, window: Window, step: int) -> NDArray[Any]:
        """Return the classes under a window of the red band, which has the mask's extent."""
        rows = np.arange(window.row, window.row + window.height, step)
        columns = np.arange(window.column, window.column + window.width, step)
        height, width = self._classes.shape
        return self._classes[
            np.ix_(rows * height // self._red.header.height, columns * width // self._red.header.width)
        ]


def _decide_offset(values: NDArray[Any], dark_values: NDArray[Any]) -> bool:
    impossible_count = np.count_nonzero(values < _IMPOSSIBLE_LIMIT)
    impossible_dark_count = np.count_nonzero(dark_values < _IMPOSSIBLE_LIMIT)
    if impossible_count >= max(_MIN_PIXEL_COUNT, _MIN_IMPOSSIBLE_FRACTION * len(values)):
        return True
    if impossible_dark_count >= max(_MIN_PIXEL_COUNT, _MIN_IMPOSSIBLE_DARK_FRACTION * len(dark_values)):
        return True
    if len(dark_values) < _MIN_PIXEL_COUNT:
        raise OffsetUnknownError(f"only {len(dark_values)} sampled pixels are vegetation or water")
    darkest, median = np.quantile(dark_values, (0.01, 0.5), method="lower")
    if (
        impossible_count <= _MAX_IMPOSSIBLE_FRACTION * len(values)
        and _DARKEST_RANGE[0] <= darkest <= _DARKEST_RANGE[1]
        and median >= _OFFSET
    ):
        return False
    raise OffsetUnknownError(
        f"vegetation and water have a first percentile of {darkest} and a median of {median} in the red band,"
        f" and {impossible_count} of {len(values)} sampled values are below {_IMPOSSIBLE_LIMIT}"
    )
