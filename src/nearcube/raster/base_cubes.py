"""Reuses the time steps of a cell's earlier cube whose digests match."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from nearcube.raster.shards import ABSENT, ShardWriter, decode_chunk, get_shard_key, read_shard_index
from nearcube.raster.time_steps import VariableDigests
from nearcube.raster.variables import Variable, create_flag_variable
from nearcube.spec.cells import GeoBox
from nearcube.spec.encoding import decode
from nearcube.storage.object_file import ObjectReader

# Zarr readers ignore unknown keys under an array. A change of the chunk encoding needs a new name.
DIGESTS_KEY = "time/digests-1.msgpack"

PlaneReaders = dict[int, Callable[[], NDArray[Any]]]  # By step index; each returns a (y, x) array.


def _match_steps(digests: list[bytes], base_digests: list[bytes]) -> dict[int, int]:
    base_indices = {digest: index for index, digest in enumerate(base_digests)}
    return {index: base_indices[digest] for index, digest in enumerate(digests) if digest in base_indices}


class BaseCube:
    """The cube in `reader`, as a source for the cube of `geobox` that has `digests`."""

    def __init__(self, reader: ObjectReader, geobox: GeoBox, digests: dict[str, VariableDigests]) -> None:
        self._reader, self._geobox, self._digests = reader, geobox, digests
        has_digests = DIGESTS_KEY in reader.marker.files
        stored = decode(reader.read_file(DIGESTS_KEY), dict[str, VariableDigests]) if has_digests else {}
        self._base_digests = {
            name: base
            for name, base in stored.items()
            if name in digests and digests[name].settings == base.settings
        }
        self._shard_indices = {
            name: read_shard_index(reader, name, len(base.steps)) for name, base in self._base_digests.items()
        }

    def copy_chunks(self, name: str, shard: ShardWriter) -> set[int]:
        """Copy the matching chunks of the variable `name`, and return their step indices."""
        if name not in self._base_digests:
            return set()
        matches = _match_steps(self._digests[name].steps, self._base_digests[name].steps)
        shard.copy_chunks(
            self._reader, {index: self._shard_indices[name][base] for index, base in matches.items()}
        )
        return set(matches)

    def find_unfilled_planes(self, band: Variable) -> PlaneReaders:
        """Return the steps of the gap-filled `band` whose observed pixels match."""
        if band.name not in self._base_digests:
            return {}
        matches = _match_steps(
            self._digests[band.name].unfilled_steps, self._base_digests[band.name].unfilled_steps
        )
        return {index: partial(self._read_unfilled_plane, band, base) for index, base in matches.items()}

    def _read_unfilled_plane(self, band: Variable, base_index: int) -> NDArray[Any]:
        values, flags = (self._read_plane(item, base_index) for item in (band, create_flag_variable(band)))
        values[(flags != 0) | np.isnan(values)] = band.empty_value
        return values

    def _read_plane(self, variable: Variable, base_index: int) -> NDArray[Any]:
        plane = np.empty((self._geobox.height, self._geobox.width), variable.dtype)
        offset, size = self._shard_indices[variable.name][base_index]
        if size == ABSENT:
            plane.fill(variable.empty_value)
        else:
            decode_chunk(self._reader.read_file(get_shard_key(variable.name), offset, offset + size), plane)
        return plane
