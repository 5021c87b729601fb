"""Receipts: which cells the packs of one scene and group can build.

A fill computes them from the pixels, so that a coverage query needs neither packs nor geometry.
"""

import xxhash

from nearcube.spec.encoding import Record, encode
from nearcube.spec.recipe import ReadRule
from nearcube.spec.scenes import Granule, Scene
from nearcube.spec.stamps import ALGORITHM_VERSION


class Receipt(Record, frozen=True, array_like=True):
    """Cell masks that hold for one read rule and one version of the scene's mask."""

    evaluated_mask: int = 0  # Every mask block is stored. The other masks are subsets of this one.
    covered_mask: int = 0  # The scene's mask has data at every pixel.
    clear_mask: int = 0  # The cell reads the bands.
    input_masks: dict[int, int] = {}  # By `hash_band` or `hash_evidence`: all that the cell reads is stored.

    def merge(self, other: "Receipt") -> "Receipt":
        """Return the receipt of the packs of both receipts."""
        input_masks = self.input_masks | {
            key: cell_mask | self.input_masks.get(key, 0) for key, cell_mask in other.input_masks.items()
        }
        return Receipt(
            self.evaluated_mask | other.evaluated_mask,
            self.covered_mask | other.covered_mask,
            self.clear_mask | other.clear_mask,
            input_masks,
        )

    def compute_stored_mask(self, input_hashes: list[int]) -> int:
        """Return the cells that lack nothing of `input_hashes`."""
        complete_mask = self.evaluated_mask
        for input_hash in input_hashes:
            complete_mask &= self.input_masks.get(input_hash, 0)
        return complete_mask | self.evaluated_mask & ~self.clear_mask


def hash_rule(read_rule: ReadRule, scene: Scene) -> int:
    """Return the key of the receipt that applies to `scene` under `read_rule`."""
    mask = scene.mask and (scene.mask.id, scene.mask.band_index, scene.mask.nodata)
    return xxhash.xxh3_64_intdigest(encode((ALGORITHM_VERSION, read_rule, mask)))


def hash_band(granule: Granule) -> int:
    """Return the key of a band in `Receipt.input_masks`."""
    return xxhash.xxh3_64_intdigest(granule.id.encode(), granule.band_index)


def hash_evidence(scene: Scene) -> int:
    """Return the key of the verdict on `scene.offset_evidence` in `Receipt.input_masks`."""
    return xxhash.xxh3_64_intdigest(encode([granule.id for granule in scene.offset_evidence]))


def list_input_hashes(scene: Scene) -> list[int]:
    """Return the keys of everything that a clear cell reads of `scene`, besides the mask."""
    return [hash_band(band) for band in scene.bands] + (
        [hash_evidence(scene)] if scene.offset_evidence else []
    )
