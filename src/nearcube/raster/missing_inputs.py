"""Decides whether absent blocks fail a cell or only call for another fill."""

from collections.abc import Iterable

from nearcube.raster.errors import MissingTilesError, UnavailableGranulesError
from nearcube.raster.scene_layers import MASK
from nearcube.spec.scenes import Scene
from nearcube.spec.units import GranuleFailure


class MissingInputs:
    """Collects every `unavailable` granule that a cell needs."""

    def __init__(self, unavailable: Iterable[GranuleFailure]) -> None:
        self._unavailable = {failure.granule_id: failure for failure in unavailable}
        self._needed: dict[str, GranuleFailure] = {}
        self._messages_by_scene_key: dict[str, str] = {}

    def __bool__(self) -> bool:
        return bool(self._needed or self._messages_by_scene_key)

    def add_layer(self, scene: Scene, layer_index: int) -> None:
        """Record that the cell reads an absent block of a band of `scene`, or of its MASK."""
        granule = scene.granules[0] if layer_index == MASK else scene.bands[layer_index]
        causes = [cause for cause in (granule, *scene.offset_evidence) if cause.id in self._unavailable]
        if not causes:
            message = f"no pack has the required blocks of asset {granule.asset} of item {scene.item_id}"
            if layer_index == MASK:  # Which other granules the cell needs is unknown.
                raise MissingTilesError(message)
            self._messages_by_scene_key[scene.key] = message
        elif layer_index == MASK:
            causes += [band for band in scene.bands if band.id in self._unavailable]
        self._needed.update({cause.id: self._unavailable[cause.id] for cause in causes})

    def raise_error(self) -> None:
        """Raise the error that the recorded layers amount to, if any."""
        failed_scene_keys = {failure.scene_key for failure in self._needed.values()}
        for scene_key, message in self._messages_by_scene_key.items():
            if scene_key not in failed_scene_keys:
                raise MissingTilesError(message)
        if self._needed:
            raise UnavailableGranulesError(tuple(self._needed.values()))
