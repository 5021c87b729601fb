"""Pack files: some blocks of some layers of one scene. docs/formats/packs.md specifies the format."""

import os
import struct
from collections.abc import Iterable, Mapping
from functools import cached_property
from itertools import accumulate

import numpy as np
import xxhash
from numpy.typing import ArrayLike

from nearcube.raster.errors import CorruptPackError
from nearcube.raster.pack_blocks import (
    BlockIndex,
    Blocks,
    Layer,
    LayerKey,
    accumulate_sizes,
    are_blocks_intact,
    merge_blocks,
)
from nearcube.spec.encoding import Record, decode, encode
from nearcube.spec.scenes import Scene

FORMAT_VERSION = 1
PREFIX = struct.Struct("<8sIIQ")  # Magic number, format version, index size, index checksum.
_MAGIC = b"NEARPACK"
_HEAD_BYTES = 16 << 10  # The first read, which holds the whole index of a small pack.
_SINGLE_PASS_BYTES = 256 << 10  # The temporary arrays for a larger pack would exceed the CPU cache.


class _Index(Record, frozen=True):
    layers: list[Layer]
    block_counts: list[int]
    block_ids: bytes  # uint32, layer after layer.
    block_sizes: bytes  # uint16, in the same order.
    attachments: dict[str, bytes]


def encode_pack(parts: Iterable[Blocks], attachments: Mapping[str, bytes] | None = None) -> list[memoryview]:
    """Return the buffers whose concatenation is a pack. `parts` of the same layer are merged."""
    parts_by_key: dict[LayerKey, list[Blocks]] = {}
    for part in parts:
        parts_by_key.setdefault(part.layer.key, []).append(part)
    merged = [merge_blocks(layer_parts) for layer_parts in parts_by_key.values()]
    index = _Index(
        [blocks.layer for blocks in merged],
        [len(blocks.ids) for blocks in merged],
        b"".join(blocks.ids.astype("<u4").tobytes() for blocks in merged),
        b"".join(np.diff(blocks.offsets).astype("<u2").tobytes() for blocks in merged),
        dict(attachments or {}),
    )
    index_data = encode(index)
    prefix = PREFIX.pack(_MAGIC, FORMAT_VERSION, len(index_data), xxhash.xxh3_64_intdigest(index_data))
    return [memoryview(prefix + index_data), *(blocks.data.data for blocks in merged)]


class Pack:
    """The verified index of a pack in a file or in memory. It keeps no file open.

    Damage raises `CorruptPackError`; an absent file raises `FileNotFoundError`.
    """

    def __init__(self, source: str | os.PathLike[str] | bytes | memoryview) -> None:
        self._data = memoryview(source) if isinstance(source, bytes | memoryview) else None
        self.path = "" if isinstance(source, bytes | memoryview) else os.fspath(source)
        self.size = os.stat(self.path).st_size if self._data is None else len(self._data)
        (head,) = self._read_ranges([(0, max(min(self.size, _HEAD_BYTES), PREFIX.size))])
        self.prefix = bytes(head[: PREFIX.size])
        magic, version, index_size, checksum = PREFIX.unpack(self.prefix)
        if magic != _MAGIC or PREFIX.size + index_size > self.size:
            raise CorruptPackError(self.path, "invalid magic number or index size")
        if version != FORMAT_VERSION:
            raise CorruptPackError(
                self.path, f"it has format version {version}, but this release reads {FORMAT_VERSION}"
            )
        index_data = head[PREFIX.size : PREFIX.size + index_size]
        if len(index_data) < index_size:
            (index_data,) = self._read_ranges([(PREFIX.size, PREFIX.size + index_size)])
        if xxhash.xxh3_64_intdigest(index_data) != checksum:
            raise CorruptPackError(self.path, "checksum mismatch in the index")
        index = decode(index_data, _Index)
        ids = np.frombuffer(index.block_ids, np.uint32)
        offsets = accumulate_sizes(np.frombuffer(index.block_sizes, np.uint16))
        offsets += PREFIX.size + index_size
        if offsets[-1] != self.size:
            raise CorruptPackError(self.path, f"the size is {self.size} bytes, expected {offsets[-1]}")
        self.attachments = index.attachments
        self.block_ids, self.block_offsets = ids, offsets
        starts = accumulate(index.block_counts, initial=0)
        # Each layer, its first position in `block_ids` and `block_offsets`, and its block count.
        self.layer_spans = {
            (span[0].granule_id, span[0].band_index): span
            for span in zip(index.layers, starts, index.block_counts, strict=False)
        }

    @cached_property
    def layers(self) -> dict[LayerKey, BlockIndex]:
        """The blocks of each layer."""
        return {
            key: BlockIndex(
                layer, self.block_ids[start : start + count], self.block_offsets[start : start + count + 1]
            )
            for key, (layer, start, count) in self.layer_spans.items()
        }

    def read_blocks(self, key: LayerKey, ids: ArrayLike | None = None) -> Blocks:
        """Read and verify those of the blocks `ids` (by default all) that the layer `key` has."""
        index = self.layers[key]
        positions = np.arange(len(index.ids)) if ids is None else index.find_positions(ids)
        blocks = index.assemble_blocks(positions, self._read_ranges(index.list_ranges(positions)))
        blocks.verify_checksums(self.path)
        return blocks

    def verify_blocks(self) -> None:
        """Verify every block of every layer."""
        if self.size > _SINGLE_PASS_BYTES:
            for key in self.layers:
                self.read_blocks(key)
        elif len(self.block_ids):
            layers, _, counts = zip(*self.layer_spans.values(), strict=True)
            seeds = np.array([layer.checksum_seed for layer in layers], np.uint64).repeat(counts)
            (data,) = self._read_ranges([(self.block_offsets.item(0), self.size)])
            if not are_blocks_intact(data, self.block_offsets, seeds + self.block_ids):
                raise CorruptPackError(self.path, "checksum mismatch in a block")

    def _read_ranges(self, ranges: list[tuple[int, int]]) -> list[memoryview]:
        if self._data is not None:
            buffers = [self._data[start:end] for start, end in ranges]
        else:
            with open(self.path, "rb", buffering=0) as file:
                buffers = [memoryview(os.pread(file.fileno(), end - start, start)) for start, end in ranges]
        if sum(map(len, buffers)) != sum(end - start for start, end in ranges):
            raise CorruptPackError(self.path, "it is truncated")
        return buffers


def create_offset_attachment(scene: Scene, offset_applied: bool) -> dict[str, bytes]:
    """Return the attachment that records the verdict on `scene.offset_evidence`.

    If `offset_applied` is true, the builder ignores `Granule.offset` of the scene's bands.
    """
    return {_get_offset_attachment_name(scene): bytes([offset_applied])}


def get_offset_applied(scene: Scene, attachments: Mapping[str, bytes]) -> bool | None:
    """Return the verdict on `scene.offset_evidence`, or None if `attachments` has none."""
    verdict = attachments.get(_get_offset_attachment_name(scene))
    return None if verdict is None else bool(verdict[0])


def _get_offset_attachment_name(scene: Scene) -> str:
    return "/".join(["offset_applied", *(granule.id for granule in scene.offset_evidence)])
