"""Finds a scene's granules in its packs, and remembers them from one cell to the next."""

import errno
import os
import threading
from collections.abc import Mapping, Sequence

import numpy as np

from nearcube.raster.caches import SizedCache
from nearcube.raster.errors import CorruptPackError
from nearcube.raster.kernels.tables import SOURCE
from nearcube.raster.layer_records import create_layer_record
from nearcube.raster.pack import PREFIX, Pack, get_offset_applied
from nearcube.raster.pack_blocks import LayerKey
from nearcube.raster.pixel_maps import SourceGrid, get_source_grid
from nearcube.raster.variables import STORED_UNITS
from nearcube.raster.workspace import KernelRecord, get_address
from nearcube.spec.recipe import Recipe
from nearcube.spec.scenes import Scene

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

        block_sizes: dict[LayerKey, int] = {}
        for pack in self._packs:
            for key, blocks in pack.layers.items():
                if block_sizes.setdefault(key, blocks.layer.block_size) != blocks.layer.block_size:
                    raise CorruptPackError(pack.path, f"another pack has {key} with another block size")
        attachments = {name: data for pack in self._packs for name, data in pack.attachments.items()}
        offset_applied = get_offset_applied(scene, attachments) if scene.offset_evidence else False
        source_addresses = range(get_address(self._sources), 2**63 - 1, SOURCE.itemsize)
        unit = STORED_UNITS[recipe.dtype]
        self._records: list[KernelRecord | None] = []
        grids: list[SourceGrid | None] = []
        for index, granule in enumerate(self._granules):
            key = (granule.id, granule.band_index) if granule else ("", 0)
            packs = zip(source_addresses, self._packs, strict=False)
            parts = [(address, pack.layers[key]) for address, pack in packs if key in pack.layers]
            record = None
            if granule and parts and index == len(scene.bands):
                record = create_layer_record(granule, parts, recipe.read_rule.mask)
            elif granule and parts and offset_applied is not None:
                factors = granule.scale, 0.0 if offset_applied else granule.offset
                # Rounding removes the binary representation error of decimal factors such as 0.0001.
                gain, bias = (float(f"{factor * unit:.12g}") for factor in factors)
                record = create_layer_record(granule, parts, None, gain, bias)
            self._records.append(record)
            grids.append(get_source_grid(parts[0][1].layer) if record else None)
        self.grids = tuple(grids)
        self.addresses = np.array([record.address if record else 0 for record in self._records])
        block_count = sum(len(index.ids) for pack in self._packs for index in pack.layers.values())
        self.byte_count = 12 * block_count + 3000 * len(grids) + sum(map(len, attachments.values()))

    def list_pack_paths(self, layer_index: int) -> list[str]:
        """Return the path of each part of a layer."""
        granule = self._granules[layer_index]
        key = granule and (granule.id, granule.band_index)
        return [pack.path for pack in self._packs if key in pack.layers]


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
