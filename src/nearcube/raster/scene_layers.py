"""Finds a scene's granules in its packs, and remembers them from one cell to the next."""

import errno
import os
import threading
from collections.abc import Mapping, Sequence
from functools import lru_cache

import numpy as np

from nearcube.raster.caches import SizedCache
from nearcube.raster.errors import CorruptPackError
from nearcube.raster.kernels.tables import SOURCE
from nearcube.raster.layer_records import LayerTable, Part
from nearcube.raster.pack import PREFIX, Pack, get_offset_applied
from nearcube.raster.pack_blocks import Layer
from nearcube.raster.pixel_maps import SourceGrid, get_source_grid
from nearcube.raster.variables import STORED_UNITS
from nearcube.raster.workspace import get_address
from nearcube.spec.recipe import Recipe
from nearcube.spec.scenes import Granule, Scene

PackPath = str | os.PathLike[str]
MASK = -1  # Index of the mask among a scene's layers, after the bands.
MAX_OPEN_PACKS = 256  # The kernels open further packs for each read.


class SceneLayers:
    """The LAYER address and grid of each band of a scene and then of its mask; 0 and None if it is absent."""

    def __init__(self, scene: Scene, recipe: Recipe, paths: Sequence[PackPath]) -> None:
        self.scene = scene
        self._packs = [Pack(path) for path in paths]
        self.prefixes = [pack.prefix for pack in self._packs]
        self._path_buffers = [np.frombuffer(os.fsencode(path) + b"\0", np.uint8) for path in paths]
        self._sources = np.array([(-1, 0, get_address(buffer)) for buffer in self._path_buffers], SOURCE)
        self.descriptors = self._sources["descriptor"]
        self._granules = (*scene.bands, scene.mask if recipe.read_rule.mask else None)

        self._table = LayerTable(len(self._granules), len(paths))
        sources_address = get_address(self._sources)
        self._pack_addresses = [
            (
                pack,
                sources_address + index * SOURCE.itemsize,
                get_address(pack.block_ids),
                get_address(pack.block_offsets),
            )
            for index, pack in enumerate(self._packs)
        ]

        attachments = {name: data for pack in self._packs for name, data in pack.attachments.items()}
        offset_applied = get_offset_applied(scene, attachments) if scene.offset_evidence else False
        addresses = [0] * len(self._granules)
        grids: list[SourceGrid | None] = [None] * len(self._granules)
        for index, granule in enumerate(scene.bands if offset_applied is not None else ()):
            layer, parts = self._find_parts(granule)
            if layer:
                factors = _scale_factors(
                    granule.scale, 0.0 if offset_applied else granule.offset, recipe.dtype
                )
                addresses[index] = self._table.add_band(granule, layer, parts, *factors)
                grids[index] = get_source_grid(layer)
        if scene.mask and recipe.read_rule.mask:
            layer, parts = self._find_parts(scene.mask)
            if layer:
                addresses[MASK] = self._table.add_mask(scene.mask, layer, parts, recipe.read_rule.mask)
                grids[MASK] = get_source_grid(layer)
        self.grids = tuple(grids)
        self.addresses = np.array(addresses)
        index_bytes = sum(12 * len(pack.block_ids) + 1000 * len(pack.layer_spans) for pack in self._packs)
        self.byte_count = 4096 + index_bytes + sum(map(len, attachments.values()))

    def list_pack_paths(self, layer_index: int) -> list[str]:
        """Return the path of each part of a layer."""
        granule = self._granules[layer_index]
        key = granule and (granule.id, granule.band_index)
        return [pack.path for pack in self._packs if key in pack.layer_spans]

    def _find_parts(self, granule: Granule) -> tuple[Layer | None, list[Part]]:
        key = granule.id, granule.band_index
        layer: Layer | None = None
        parts = []
        for pack, source, ids, offsets in self._pack_addresses:
            if span := pack.layer_spans.get(key):
                if layer and layer.block_size != span[0].block_size:
                    raise CorruptPackError(pack.path, f"another pack has {key} with another block size")
                layer, start, block_count = span
                parts.append((source, ids + 4 * start, offsets + 8 * start, block_count))
        return layer, parts


@lru_cache(maxsize=256)
def _scale_factors(scale: float, offset: float, dtype: str) -> tuple[float, float]:
    """Convert to stored units. Rounding removes the binary representation error of factors such as 0.0001."""
    gain, bias = (float(f"{factor * STORED_UNITS[dtype]:.12g}") for factor in (scale, offset))
    return gain, bias


_cache: SizedCache[object, SceneLayers] = SizedCache(64 << 20)


class SceneOpener:
    """Opens the packs of scenes for one thread's kernels, until `close_packs`."""

    def __init__(self, recipe: Recipe, packs_by_scene_key: Mapping[str, Sequence[PackPath]]) -> None:
        self._recipe = recipe
        self._packs_by_scene_key = packs_by_scene_key
        # A `SceneLayers` holds file descriptors, so threads must not share it.
        self._cache_key = repr(
            (threading.get_ident(), recipe.source_bands, recipe.dtype, recipe.read_rule.mask)
        )
        self._descriptors: list[int] = []

    def open_scene(self, scene: Scene) -> SceneLayers:
        """Return the layers of `scene`. A pack that has been deleted is ignored."""
        paths, prefixes, descriptors = [], [], []
        for path in self._packs_by_scene_key.get(scene.key, ()):
            try:
                self._descriptors.append(descriptor := os.open(path, os.O_RDONLY))
                prefixes.append(os.pread(descriptor, PREFIX.size, 0))
            except FileNotFoundError:
                continue
            except OSError as error:
                if error.errno == errno.EIO:
                    raise CorruptPackError(os.fspath(path), str(error)) from error
                raise
            if len(self._descriptors) > MAX_OPEN_PACKS:
                os.close(self._descriptors.pop())
                descriptor = -1
            paths.append(path)
            descriptors.append(descriptor)
        key = self._cache_key, scene.key, *paths
        layers = _cache.get(key)
        if layers is None or layers.prefixes != prefixes or layers.scene != scene:
            layers = SceneLayers(scene, self._recipe, paths)
            _cache.put(key, layers, layers.byte_count)
        layers.scene = scene  # Makes the next cell's comparison one of identity.
        for index, descriptor in enumerate(descriptors):
            layers.descriptors[index] = descriptor
        return layers

    def close_packs(self) -> None:
        """Close the packs, after which the layers returned so far must not be read."""
        while self._descriptors:
            os.close(self._descriptors.pop())
