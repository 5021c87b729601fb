"""The blocks of one scene, wherever they are: in packs on any node, in fetched bytes or in imported files."""

import os
import pickle
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from functools import cache, lru_cache, partial

import numpy as np
from numpy.typing import NDArray

from nearcube.errors import NearcubeError, OutOfSpaceError, UnavailableError
from nearcube.raster.errors import CorruptPackError
from nearcube.raster.pack import Pack
from nearcube.raster.pack_blocks import Blocks, Layer, LayerKey
from nearcube.raster.source_reader import SourceRaster
from nearcube.raster.source_tiff import SourceFormatError
from nearcube.service.http import HttpClient
from nearcube.spec.encoding import encode
from nearcube.spec.scenes import Granule
from nearcube.spec.settings import NodeSettings
from nearcube.storage.disk import is_out_of_space
from nearcube.storage.marker import BLOB_FILE, CorruptObjectError
from nearcube.storage.object_file import ObjectReader
from nearcube.storage.remote import RemoteObjects
from nearcube.storage.store import get_copy_path
from nearcube.tiles.ingest_tasks import (
    HeldPack,
    ImportedFile,
    SceneWork,
    SpooledFile,
    TileRequest,
    get_decoded_name,
)
from nearcube.tiles.messages import BLOCKS_PATH, BlockSelection
from nearcube.tiles.store import TilePaths

_IMPORT_READ_BYTES = 4 << 20
_MIN_SAVED_PIXELS = 1 << 18  # A smaller raster is decoded again faster than it is saved and read back.
_PEER_TIMEOUT = 20.0

BlockSet = NDArray[np.bool_]  # A flag for each block of a layer, by id.


def create_block_set(layer: Layer, *id_arrays: NDArray[np.uint32]) -> BlockSet:
    """Return the set of the blocks in any of `id_arrays`."""
    flags = np.zeros(layer.block_row_count * layer.block_column_count, bool)
    for ids in id_arrays:
        flags[ids] = True
    return flags


def list_block_ids(blocks: BlockSet) -> NDArray[np.uint32]:
    """Return the sorted ids of `blocks`."""
    return blocks.nonzero()[0].astype(np.uint32)


def write_buffers(path: str, buffers: Iterable[bytes | memoryview]) -> int:
    """Write a file and return its size."""
    try:
        with open(path, "wb", buffering=1 << 18) as file:
            file.writelines(buffers)
            return file.tell()
    except OSError as error:
        if is_out_of_space(error):
            raise OutOfSpaceError(str(error)) from error
        raise


class SceneBlocks:
    """Decodes each source tile at most once. An unreadable pack or import raises `UnavailableError`."""

    def __init__(self, work: SceneWork) -> None:
        self._work = work
        self._paths = TilePaths(work.settings.data_dir)
        self._rasters: dict[str, SourceRaster] = {}
        self._layers: dict[LayerKey, Layer] = {}
        self._held: defaultdict[LayerKey, list[tuple[HeldPack, NDArray[np.uint32]]]] = defaultdict(list)
        self._local_packs: dict[str, Pack] = {}
        for pack in sorted(work.held_packs, key=lambda pack: pack.url != work.settings.url):
            for layer, ids in pack.listing.layers:
                self._layers[layer.key] = layer
                self._held[layer.key].append((pack, np.frombuffer(ids, np.uint32)))
        self.decoded: defaultdict[LayerKey, list[Blocks]] = defaultdict(list)
        self._has_unsaved_blocks = False
        self._decoded_path = self._paths.get_staged_path(get_decoded_name(work.file_prefix))
        with suppress(FileNotFoundError), open(self._decoded_path, "rb") as file:
            self.decoded.update(pickle.load(file))

    def save_decoded(self) -> None:
        """Keep the decoded blocks for the fill's next task, which may run in another process."""
        if self._has_unsaved_blocks:
            write_buffers(self._decoded_path, [pickle.dumps(self.decoded, pickle.HIGHEST_PROTOCOL)])

    def get_raster(self, granule_id: str) -> SourceRaster | None:
        """Return the source file of a granule, or None if not even its header is at hand."""
        file = self._work.files.get(granule_id)
        if file is not None and granule_id not in self._rasters:
            if isinstance(file, SpooledFile):
                self._rasters[granule_id] = SourceRaster(granule_id, partial(_read_spooled, file), file.size)
            else:
                reader = _ImportReader(self._work.settings, file)
                self._rasters[granule_id] = SourceRaster(granule_id, reader.read_bytes, file.size)
        return self._rasters.get(granule_id)

    def get_layer(self, granule: Granule) -> Layer | None:
        """Return the layer of `granule`, or None if nothing is known about it."""
        if layer := self._layers.get((granule.id, granule.band_index)):
            return layer
        raster = self.get_raster(granule.id)
        if raster and granule.band_index >= len(raster.layers):
            raise SourceFormatError(
                f"the file has {len(raster.layers)} bands, so no band {granule.band_index + 1}"
            )
        return raster.layers[granule.band_index] if raster else None

    def list_target_blocks(self, layer: Layer, target_index: int) -> list[NDArray[np.uint32]]:
        """Return the block ids of each pack of a target that has `layer`."""
        return [ids for pack, ids in self._held[layer.key] if pack.target_index == target_index]

    def find_held_blocks(self, layer: Layer) -> BlockSet:
        """Return the blocks that some node stores."""
        return create_block_set(layer, *(ids for _, ids in self._held[layer.key]))

    def find_missing_blocks(self, layer: Layer, required: BlockSet) -> BlockSet:
        """Return those of the `required` blocks that only the archive has."""
        file = self._work.files.get(layer.granule_id)
        if isinstance(file, ImportedFile):
            return create_block_set(layer)
        missing = required & ~self.find_held_blocks(layer)
        return missing & ~self._find_spooled_blocks(layer, file) if file and missing.any() else missing

    def create_tile_request(self, layer: Layer, missing: BlockSet) -> TileRequest | None:
        """Return the request for the `missing` blocks, or None if the header is required first."""
        raster = self.get_raster(layer.granule_id)
        if raster is None:
            return None
        tiles = raster.map_blocks_to_tiles()
        return TileRequest(_list_unique(tiles[missing]), _list_unique(tiles[self.find_held_blocks(layer)]))

    def load_blocks(self, requirements: list[tuple[Layer, BlockSet]]) -> dict[LayerKey, list[Blocks]]:
        """Return the decoded blocks of each layer, with those other required blocks that a node stores."""
        parts = {layer.key: list(self.decoded[layer.key]) for layer, _ in requirements}
        selections: defaultdict[str, list[BlockSelection]] = defaultdict(list)
        for layer, required in requirements:
            if not self._held[layer.key]:
                continue
            missing = required & ~create_block_set(layer, *(part.ids for part in parts[layer.key]))
            for pack, held_ids in self._held[layer.key]:
                if len(ids := held_ids[missing[held_ids]]):
                    missing[ids] = False
                    if blocks := self._read_local_blocks(pack, layer.key, ids):
                        parts[layer.key].append(blocks)
                    else:
                        selections[pack.url].append(
                            BlockSelection(pack.listing.name, layer.key, ids.tobytes())
                        )
        for url, node_selections in selections.items():
            http = _get_http_client(self._work.settings)
            try:
                response = http.request(
                    "POST", url + BLOCKS_PATH, body=encode(node_selections), timeout=_PEER_TIMEOUT
                )
                copy = Pack(response.data)
                for key in copy.layers:
                    parts[key].append(copy.read_blocks(key))
            except NearcubeError as error:
                raise UnavailableError(f"cannot copy tiles from {url}: {error}") from error
        return parts

    def decode_blocks(self, layer: Layer, required: BlockSet) -> None:
        """Decode every fetched tile of `layer`, or the `required` tiles of an import, if not stored."""
        file = self._work.files.get(layer.granule_id)
        if file is None:
            return
        pending = self._find_spooled_blocks(layer, file) if isinstance(file, SpooledFile) else required.copy()
        for _, ids in self._held[layer.key]:
            pending[ids] = False
        for part in self.decoded[layer.key]:
            pending[part.ids] = False
        if pending.any() and (raster := self.get_raster(layer.granule_id)):
            for part in raster.decode_tiles(_list_unique(raster.map_blocks_to_tiles()[pending])):
                self.decoded[part.layer.key].append(part)
            self._has_unsaved_blocks |= layer.header.width * layer.header.height >= _MIN_SAVED_PIXELS

    def _find_spooled_blocks(self, layer: Layer, file: SpooledFile) -> BlockSet:
        if file.ranges == [(0, file.size)]:
            return ~create_block_set(layer)
        raster = self.get_raster(layer.granule_id)
        assert raster and raster.grid
        return raster.grid.flag_tiles_within(file.ranges)[raster.map_blocks_to_tiles()]

    def _read_local_blocks(self, pack: HeldPack, key: LayerKey, ids: NDArray[np.uint32]) -> Blocks | None:
        if pack.url == self._work.settings.url:
            name = pack.listing.name
            # On damage the caller asks the daemon, which then finds the same damage and deletes the pack.
            with suppress(CorruptPackError, FileNotFoundError):
                if name not in self._local_packs:
                    self._local_packs[name] = Pack(self._paths.get_pack_path(name))
                return self._local_packs[name].read_blocks(key, ids)
        return None


def is_decodable(file: SpooledFile) -> bool:
    """Return whether every pixel of a complete file can be decoded."""
    try:
        raster = SourceRaster("", partial(_read_spooled, file), file.size)
        for _ in raster.decode_tiles(_list_unique(raster.map_blocks_to_tiles())):
            pass
    except SourceFormatError:
        return False
    return True


def _list_unique(tiles: NDArray[np.intp]) -> list[int]:
    unique_tiles: list[int] = np.bincount(tiles).nonzero()[0].tolist()
    return unique_tiles


def _read_spooled(file: SpooledFile, start: int, end: int) -> bytes | memoryview:
    if file.data is not None:
        return memoryview(file.data)[start:end]
    descriptor = os.open(file.path, os.O_RDONLY)
    try:
        return os.pread(descriptor, max(0, min(end, file.size) - start), start)
    finally:
        os.close(descriptor)


@cache
def _get_http_client(settings: NodeSettings) -> HttpClient:
    return HttpClient(settings.cluster_token, settings.tls.ca_file if settings.tls else None)


@lru_cache(1)
def _get_remote_objects(settings: NodeSettings) -> RemoteObjects:
    return RemoteObjects(_get_http_client(settings))


class _ImportReader:
    """Reads an imported file in large verified pieces, from the local copy if there is an intact one."""

    def __init__(self, settings: NodeSettings, file: ImportedFile) -> None:
        self._settings = settings
        self._file = file
        self._start = 0
        self._data = memoryview(b"")

    def read_bytes(self, start: int, end: int) -> memoryview:
        end = max(start, min(end, self._file.size))
        if start < self._start or end > self._start + len(self._data):
            read_end = min(max(end, start + _IMPORT_READ_BYTES), self._file.size)
            self._start = start
            self._data = memoryview(
                self._read_object(self._file.offset + start, self._file.offset + read_end)
            )
        return self._data[start - self._start : end - self._start]

    def _read_object(self, start: int, end: int) -> bytes | memoryview:
        location = self._file.location
        path = get_copy_path(self._settings.data_dir, location.id, location.attempt)
        with suppress(FileNotFoundError, CorruptObjectError), ObjectReader(path) as reader:
            if reader.marker.header.id == location.id:
                return reader.read_file(BLOB_FILE, start, end)
        return _get_remote_objects(self._settings).read_file(location, BLOB_FILE, start, end)
