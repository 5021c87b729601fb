"""Describes stored layers and mask rules to the kernels."""

import math
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from nearcube.raster.kernels.tables import FLOAT, LAYER, MASK_RULE, PART, SIGNED, UNSIGNED
from nearcube.raster.pack_blocks import BlockIndex
from nearcube.raster.pack_codec import get_sample_type
from nearcube.raster.workspace import KernelRecord, get_address
from nearcube.spec.recipe import MaskRule
from nearcube.spec.scenes import Granule

_SAMPLE_KINDS = {"u": UNSIGNED, "i": SIGNED, "f": FLOAT}


def create_layer_record(
    granule: Granule,
    parts: Sequence[tuple[int, BlockIndex]],
    mask_rule: MaskRule | None,
    gain: float = 1.0,
    bias: float = 0.0,
) -> KernelRecord:
    """Return the LAYER of a band, or of a mask if there is a `mask_rule`.

    Each part is the address of a SOURCE and an index into it. The caller keeps both alive.
    """
    layer = parts[0][1].layer
    sample_type = get_sample_type(layer.header.dtype)
    nodata = layer.header.nodata if granule.nodata is None else granule.nodata
    if nodata is not None and sample_type == np.float32:
        with np.errstate(over="ignore"):
            nodata = float(np.dtype(layer.header.dtype).type(nodata))
    rows = [
        (source, get_address(index.ids), get_address(index.offsets), len(index.ids))
        for source, index in parts
    ]
    return KernelRecord(
        LAYER,
        parts=np.array(rows, PART),
        part_count=len(parts),
        checksum_seed=layer.checksum_seed,
        sample_kind=_SAMPLE_KINDS[sample_type.kind],
        plane_count=sample_type.itemsize // 2,
        mask_rule=_create_mask_rule_record(mask_rule) if mask_rule else 0,
        nodata=math.nan if nodata is None else nodata,
        gain=gain,
        bias=bias,
    )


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
