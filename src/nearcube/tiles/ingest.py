"""The pixel work of a scene's fill: what the targets need, and the packs that give it to them."""

from collections.abc import Iterator
from contextlib import contextmanager

from nearcube.raster.needs import BlockNeeds, GroupNeeds
from nearcube.raster.pack import create_offset_attachment, get_offset_applied
from nearcube.raster.pack_blocks import Blocks, Layer, merge_blocks
from nearcube.raster.source_offset import OffsetSample, OffsetUnknownError
from nearcube.raster.source_tiff import SourceFormatError
from nearcube.spec.scenes import Granule
from nearcube.tiles.ingest_tasks import Failures, ScenePlan, SceneWork, TileRequest, WrittenPack
from nearcube.tiles.receipts import Receipt, hash_band, hash_evidence
from nearcube.tiles.scene_blocks import BlockSet, SceneBlocks, create_block_set
from nearcube.tiles.target_packs import TargetPacks, create_empty_blocks


class SceneIngest:
    """One task's view of a fill. It keeps nothing between tasks, so any process can run the next."""

    def __init__(self, work: SceneWork) -> None:
        self._work = work
        self._scene = work.scene
        self._blocks = SceneBlocks(work)
        self._needs = [GroupNeeds(group.cells, work.read_rule) for group in work.groups]
        self._requests: dict[str, TileRequest | None] = {}
        self._failures: Failures = {}

    def plan_fetches(self) -> ScenePlan:
        """Return the next stage of transfers: the mask, and then the bands where the mask leaves pixels."""
        if self._scene.mask and self._apply_mask(self._scene.mask) is None:
            return ScenePlan(self._requests, False, self._failures)
        is_read = any(needs.clear_mask for needs in self._needs)
        is_last_stage = True
        if is_read and self._scene.offset_evidence and self._get_held_verdict() is None:
            is_last_stage = self._sample_evidence() is not None or not self._requests
        for band in self._scene.bands if is_read or self._work.keeps_whole_granules else ():
            with self._record_damage(band):
                if layer := self._get_layer(band):
                    self._request_blocks(layer, _unite_needs(layer, self._find_band_needs(layer)))
        self._blocks.save_decoded()
        return ScenePlan(self._requests, is_last_stage, self._failures)

    def write_packs(
        self, batch_index: int, granule_ids: list[str], attachments: dict[str, bytes]
    ) -> tuple[list[WrittenPack], Failures]:
        """Stage what each target lacks of `granule_ids`. The receipts show any absent block."""
        scene = self._scene
        packs = TargetPacks(self._work, self._blocks)
        evaluated_masks = [0 if scene.mask else group.cell_mask for group in self._work.groups]
        if scene.mask and (applied := self._apply_mask(scene.mask, allows_gaps=True)):
            evaluated_masks = [needs.evaluated_mask for needs in self._needs]
            if batch_index == 0:
                packs.add_layer(applied[0].layer, [applied[0]], applied[1])
        receipts = [
            Receipt(evaluated_mask, needs.covered_mask, needs.clear_mask & evaluated_mask, {})
            for evaluated_mask, needs in zip(evaluated_masks, self._needs, strict=True)
        ]
        is_read = any(receipt.clear_mask for receipt in receipts)
        if (
            batch_index == 0
            and is_read
            and scene.offset_evidence
            and (verdict := self._find_verdict()) is not None
        ):
            packs.add_verdict(create_offset_attachment(scene, verdict))
            for receipt in receipts:
                receipt.input_masks[hash_evidence(scene)] = receipt.evaluated_mask
        bands = []
        for band in scene.bands if any(evaluated_masks) else ():
            with self._record_damage(band):
                if band.id in granule_ids and (layer := self._get_layer(band)):
                    band_needs = self._find_band_needs(layer)
                    required = _unite_needs(layer, band_needs)
                    self._blocks.decode_blocks(layer, required)
                    bands.append((band, layer, band_needs, required))
        parts = self._blocks.load_blocks([(layer, required) for _, layer, _, required in bands])
        for band, layer, band_needs, _ in bands:
            incomplete_masks = packs.add_layer(layer, parts[layer.key], band_needs)
            for receipt, incomplete_mask in zip(receipts, incomplete_masks, strict=True):
                receipt.input_masks[hash_band(band)] = receipt.evaluated_mask & ~incomplete_mask
        packs.add_unread_layers(set(granule_ids) - self._failures.keys())
        sizes = packs.write_files(batch_index, attachments)
        return list(map(WrittenPack, sizes, receipts)), self._failures

    @contextmanager
    def _record_damage(self, granule: Granule) -> Iterator[None]:
        try:
            yield
        except SourceFormatError as error:
            self._failures[granule.id] = "source_corrupt", str(error)

    def _get_layer(self, granule: Granule) -> Layer | None:
        """Return the layer of `granule`; or None if it has failed, or after requesting its header."""
        if granule.id in self._work.failed_ids or self._failures.get(granule.id, "_")[0] == "source_corrupt":
            return None
        layer = self._blocks.get_layer(granule)
        if layer is None:
            self._requests[granule.id] = None
        return layer

    def _request_blocks(self, layer: Layer, required: BlockSet) -> bool:
        """Request those of the `required` blocks that only the archive has. Return whether there are any."""
        missing = self._blocks.find_missing_blocks(layer, required | self._work.keeps_whole_granules)
        if not missing.any():
            return False
        request = self._blocks.create_tile_request(layer, missing)
        if request and (earlier := self._requests.get(layer.granule_id)):
            request = TileRequest(
                sorted({*earlier.missing_tiles, *request.missing_tiles}), request.held_tiles
            )
        self._requests[layer.granule_id] = request
        return True

    def _load_blocks(self, layer: Layer, required: BlockSet) -> Blocks:
        self._blocks.decode_blocks(layer, required)
        parts = self._blocks.load_blocks([(layer, required)])[layer.key]
        return merge_blocks(parts) if parts else create_empty_blocks(layer)

    def _find_band_needs(self, layer: Layer) -> list[BlockNeeds]:
        return [needs.find_band_blocks(layer) for needs in self._needs]

    def _apply_mask(self, mask: Granule, allows_gaps: bool = False) -> tuple[Blocks, list[BlockNeeds]] | None:
        """Restrict the bands' needs to the clear pixels. Return the mask's blocks and each target's needs."""
        with self._record_damage(mask):
            if layer := self._get_layer(mask):
                mask_needs = [needs.find_mask_blocks(layer) for needs in self._needs]
                required = _unite_needs(layer, mask_needs)
                if allows_gaps or not self._request_blocks(layer, required):
                    blocks = self._load_blocks(layer, required)
                    for needs in self._needs:
                        needs.apply_mask(mask, blocks)
                    return blocks, mask_needs
        return None

    def _get_held_verdict(self) -> bool | None:
        verdicts = (
            get_offset_applied(self._scene, pack.listing.attachments) for pack in self._work.held_packs
        )
        return next((verdict for verdict in verdicts if verdict is not None), None)

    def _sample_evidence(self) -> tuple[OffsetSample, Layer, BlockSet] | None:
        """Return the sample, the red layer and its sampled blocks; or request them and return None."""
        red, mask = self._scene.offset_evidence
        mask_blocks = None
        if mask.href:
            with self._record_damage(mask):
                if (layer := self._get_layer(mask)) and not self._request_blocks(
                    layer, ~create_block_set(layer)
                ):
                    mask_blocks = self._load_blocks(layer, ~create_block_set(layer))
            if mask_blocks is None:
                return None
        with self._record_damage(red):
            if layer := self._get_layer(red):
                sample = OffsetSample(layer, mask_blocks)
                required = create_block_set(layer, sample.list_red_blocks())
                if not self._request_blocks(layer, required):
                    return sample, layer, required
        return None

    def _find_verdict(self) -> bool | None:
        verdict = self._get_held_verdict()
        if verdict is None and (evidence := self._sample_evidence()):
            sample, layer, required = evidence
            try:
                with self._record_damage(self._scene.offset_evidence[0]):
                    return sample.is_offset_removed(self._load_blocks(layer, required))
            except OffsetUnknownError as error:
                cause = (
                    f"neither the item nor its pixels show whether the values include the offset of 1000"
                    f" ({error}); state it with `nearcube source add --boa-offset present|absent`"
                )
                self._failures.update({band.id: ("offset_unknown", cause) for band in self._scene.bands})
        return verdict


def _unite_needs(layer: Layer, needs: list[BlockNeeds]) -> BlockSet:
    return create_block_set(layer, *(target_needs.ids for target_needs in needs))
