"""Distributes a scene's blocks over the new packs of a fill's targets."""

import numpy as np
from numpy.typing import NDArray

from nearcube.raster.needs import BlockNeeds
from nearcube.raster.pack import encode_pack
from nearcube.raster.pack_blocks import Blocks, Layer, LayerKey
from nearcube.tiles.ingest_tasks import (
    HEADER_ATTACHMENT,
    PIN_ATTACHMENT,
    ImportedFile,
    SceneWork,
    get_pack_name,
)
from nearcube.tiles.scene_blocks import BlockSet, SceneBlocks, create_block_set, list_block_ids, write_buffers
from nearcube.tiles.store import TilePaths

_NO_NEEDS = BlockNeeds(np.empty(0, np.uint32), np.empty(0, np.uint64))


def create_empty_blocks(layer: Layer) -> Blocks:
    """Return none of the blocks of `layer`."""
    return Blocks(layer, np.empty(0, np.uint32), np.zeros(1, np.int64), np.empty(0, np.uint8))


class TargetPacks:
    """Each target gets the blocks that it reads and lacks.

    A fetched block that no target reads goes to the nearest target, so that it is never fetched again.
    """

    def __init__(self, work: SceneWork, blocks: SceneBlocks) -> None:
        self._work = work
        self._blocks = blocks
        self._parts: list[list[Blocks]] = [[] for _ in work.groups]
        self._attachments: list[dict[str, bytes]] = [{} for _ in work.groups]
        self._added_keys: set[LayerKey] = set()

    def add_layer(self, layer: Layer, parts: list[Blocks], needs: list[BlockNeeds]) -> list[int]:
        """Distribute `parts`. Return, for each target, the cells that will still lack a block."""
        self._added_keys.add(layer.key)
        loaded = create_block_set(layer, *(part.ids for part in parts))
        selections = np.zeros((len(needs), len(loaded)), bool)
        for selected, target_needs in zip(selections, needs, strict=True):
            selected[target_needs.ids] = True
        required = selections.any(axis=0)
        is_complete = not (required & ~loaded).any()
        if self._keeps_unread_blocks(layer.granule_id):
            unread_ids = list_block_ids(loaded & ~required & ~self._blocks.find_held_blocks(layer))
            if len(unread_ids):
                selections[_find_nearest_targets(layer, selections, unread_ids), unread_ids] = True
        incomplete_masks = []
        for index, (selected, target_needs) in enumerate(zip(selections, needs, strict=True)):
            stored_ids = self._blocks.list_target_blocks(layer, index)
            for ids in stored_ids:
                selected[ids] = False
            new_parts = [
                part.select_blocks(ids) for part in parts if len(ids := part.ids[selected[part.ids]])
            ]
            # The builder needs the layer's header even to know that a cell lies outside it.
            self._parts[index] += new_parts if new_parts or stored_ids else [create_empty_blocks(layer)]
            if is_complete:
                incomplete_masks.append(0)
            else:
                present_ids = np.concatenate([list_block_ids(loaded), *stored_ids])
                incomplete_masks.append(target_needs.find_incomplete_cells(present_ids))
        return incomplete_masks

    def add_unread_layers(self, granule_ids: set[str]) -> None:
        """Add the decoded layers of `granule_ids` that no cell reads: other bands of a file, and evidence."""
        for key, parts in self._blocks.decoded.items():
            if parts and key[0] in granule_ids and key not in self._added_keys:
                self.add_layer(parts[0].layer, parts, [_NO_NEEDS] * len(self._parts))

    def add_verdict(self, attachment: dict[str, bytes]) -> None:
        """Give the offset verdict to each target that lacks it."""
        informed_indices = {
            pack.target_index
            for pack in self._work.held_packs
            if attachment.items() <= pack.listing.attachments.items()
        }
        for index, attachments in enumerate(self._attachments):
            if index not in informed_indices:
                attachments.update(attachment)

    def write_files(self, batch_index: int, granule_attachments: dict[str, bytes]) -> list[dict[str, int]]:
        """Stage the packs, and return each target's size by pack name.

        A granule's pin goes into every pack that has the granule, and its header into the first of them.
        """
        paths = TilePaths(self._work.settings.data_dir)
        remaining = dict(granule_attachments)
        sizes = []
        for index, (parts, attachments) in enumerate(zip(self._parts, self._attachments, strict=True)):
            for granule_id in {part.layer.granule_id for part in parts} if remaining else ():
                if pin := remaining.get(PIN_ATTACHMENT + granule_id):
                    attachments[PIN_ATTACHMENT + granule_id] = pin
                if header := remaining.pop(HEADER_ATTACHMENT + granule_id, None):
                    attachments[HEADER_ATTACHMENT + granule_id] = header
            name = get_pack_name(self._work.file_prefix, batch_index, index)
            has_content = parts or attachments
            sizes.append(
                {name: write_buffers(paths.get_staged_path(name), encode_pack(parts, attachments))}
                if has_content
                else {}
            )
        return sizes

    def _keeps_unread_blocks(self, granule_id: str) -> bool:
        """Return False for a tiled import, whose tiles are cheap to decode again."""
        if isinstance(self._work.files.get(granule_id), ImportedFile):
            raster = self._blocks.get_raster(granule_id)
            return raster is not None and raster.grid is None
        return True


def _find_nearest_targets(layer: Layer, selections: BlockSet, ids: NDArray[np.uint32]) -> NDArray[np.intp]:
    """Return, for each of the blocks `ids`, the target whose selected blocks have the nearest centroid."""
    rows, columns = np.divmod(np.arange(selections.shape[1]), layer.block_column_count)
    positions = rows + 1j * columns
    counts = selections.sum(axis=1)
    centroids = (selections * positions).sum(axis=1) / np.maximum(counts, 1)
    centroids[counts == 0] = np.inf
    nearest_targets: NDArray[np.intp] = np.abs(positions[ids, None] - centroids).argmin(axis=1)
    return nearest_targets
