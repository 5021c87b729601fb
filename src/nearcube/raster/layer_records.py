"""Describes stored layers and mask rules to the kernels."""

import math
import struct
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from nearcube.raster.kernels.tables import FLOAT, LAYER, MASK_RULE, PART, SIGNED, UNSIGNED
from nearcube.raster.pack_blocks import Layer
from nearcube.raster.pack_codec import get_sample_type
from nearcube.raster.workspace import KernelRecord, get_address
from nearcube.spec.recipe import MaskRule
from nearcube.spec.scenes import Granule

_SAMPLE_KINDS = {"u": UNSIGNED, "i": SIGNED, "f": FLOAT}
_LAYER_STRUCT, _PART_STRUCT = (
    struct.Struct("".join(dtype[name].char for name in dtype.names or ())) for dtype in (LAYER, PART)
)

Part = tuple[int, int, int, int]  # The fields of a PART.


class LayerTable:
    """LAYER records and their PARTs in one allocation. A worker makes one for each scene that it opens."""

    def __init__(self, layer_count: int, max_part_count: int) -> None:
        self._buffer = np.empty(layer_count * (LAYER.itemsize + max_part_count * PART.itemsize), np.uint8)
        self._view, self._address, self._size = self._buffer.data, get_address(self._buffer), 0
        self._mask_rule: KernelRecord | None = None

    def add_band(
        self, granule: Granule, layer: Layer, parts: Sequence[Part], gain: float, bias: float
    ) -> int:
        """Add a band and return its address. The caller keeps alive what `parts` point to."""
        return self._add_layer(granule, layer, parts, 0, gain, bias)

    def add_mask(self, granule: Granule, layer: Layer, parts: Sequence[Part], rule: MaskRule) -> int:
        """Add the table's only mask and return its address."""
        self._mask_rule = _create_mask_rule_record(rule)
        return self._add_layer(granule, layer, parts, self._mask_rule.address, 1.0, 0.0)

    def _add_layer(
        self, granule: Granule, layer: Layer, parts: Sequence[Part], mask_rule: int, gain: float, bias: float
    ) -> int:
        nodata = layer.header.nodata if granule.nodata is None else granule.nodata
        kind, plane_count, nodata = _describe_samples(layer.header.dtype, nodata)
        start, end = self._size, self._size + _LAYER_STRUCT.size
        fields = self._address + end, len(parts), layer.checksum_seed, kind, plane_count, mask_rule
        _LAYER_STRUCT.pack_into(self._view, start, *fields, nodata, gain, bias)
        for part in parts:
            _PART_STRUCT.pack_into(self._view, end, *part)
            end += _PART_STRUCT.size
        self._size = end
        return self._address + start


@lru_cache(maxsize=64)
def _describe_samples(dtype: str, nodata: float | None) -> tuple[int, int, float]:
    sample_type = get_sample_type(dtype)
    if nodata is not None and sample_type == np.float32:
        with np.errstate(over="ignore"):
            nodata = float(np.dtype(dtype).type(nodata))
    return _SAMPLE_KINDS[sample_type.kind], sample_type.itemsize // 2, math.nan if nodata is None else nodata


@lru_cache(maxsize=64)
def _create_mask_rule_record(rule: MaskRule) -> KernelRecord:
    return KernelRecord(
        MASK_RULE,
        reject_bits=rule.reject_bits % 2**63,
        nodata_bits=rule.nodata_bits % 2**63,
        keep_values=np.array(rule.keep or (), np.float64),
        keep_count=-1 if rule.keep is None else len(rule.keep),
        nodata_values=np.array(rule.nodata_values, np.float64),
        nodata_count=len(rule.nodata_values),
    )
