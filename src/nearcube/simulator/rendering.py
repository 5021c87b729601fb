"""Generates the file of one granule, either pixel by pixel or from a pool of compressed blocks."""

import math
import random
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from nearcube.simulator.bands import BANDS, COARSEST_FACTOR, MASK_BAND
from nearcube.simulator.fields import FIELD_SIZE_PIXELS, compute_surface_table
from nearcube.simulator.geography import Tile
from nearcube.simulator.kernels import Raster, render_raster
from nearcube.simulator.scenes import CLEAR_THRESHOLD, FULL_SWATH, SimulatedScene, derive_seed, get_cloud_size
from nearcube.simulator.settings import Imagery
from nearcube.simulator.tiff import assemble_cog, compress_blocks, list_level_sizes
from nearcube.spec.cells import GeoBox


@dataclass(frozen=True)
class SimulatedGranule:
    """One revision of one band file."""

    imagery: Imagery
    scene: SimulatedScene
    band: str
    revision: int = 0

    @property
    def key(self) -> str:
        """Identifies the file's bytes among those of `imagery`."""
        return f"{self.scene.id}-{self.band}-{self.revision}"

    @property
    def pool_key(self) -> tuple[str, int, int] | None:
        """Identifies the pool of the file's blocks. None if the file is rendered."""
        is_pooled = self.imagery.pooled and self.band != MASK_BAND
        return (self.band, self.scene.overpass.time.month, self.scene.value_offset) if is_pooled else None

    @property
    def block_size(self) -> int:
        """Width and height of the file's blocks."""
        return BANDS[self.band].scale_block_size(self.imagery.block_size)

    @property
    def geobox(self) -> GeoBox:
        """The file's pixel grid."""
        tile, factor = self.scene.tile, BANDS[self.band].factor
        size = self.imagery.tile_size // factor
        return GeoBox(tile.zone.epsg, tile.left, tile.top, self.imagery.resolution * factor, size, size)

    @property
    def level_sizes(self) -> list[int]:
        """Widths of the image and of its overviews."""
        return list_level_sizes(self.geobox.width, self.block_size, self.imagery.overviews)


def _describe_raster(granule: SimulatedGranule) -> Raster:
    imagery, scene = granule.imagery, granule.scene
    tile, overpass = scene.tile, scene.overpass
    variation = derive_seed(imagery.seed, tile.name) % 41 - 20 if imagery.tile_variation else 0
    return Raster(
        left=float(tile.left),
        top=float(tile.top),
        resolution=float(imagery.resolution),
        factor=BANDS[granule.band].factor,
        centre_x=tile.zone.centre[0],
        centre_y=tile.zone.centre[1],
        field_seed=imagery.seed,
        field_size=float(FIELD_SIZE_PIXELS * imagery.resolution),
        cloud_seed=derive_seed(imagery.seed, "cloud", overpass.index),
        cloud_size=float(get_cloud_size(imagery)),
        cloud_threshold=overpass.cloud_threshold
        + (variation + 5 * (scene.sequence + granule.revision)) / 1000,
        swath_west=overpass.swath[0],
        swath_east=overpass.swath[1],
        noise_seed=derive_seed(imagery.seed, overpass.index, granule.band, scene.sequence, granule.revision),
        value_offset=float(scene.value_offset + variation),
        is_mask=granule.band == MASK_BAND,
    )


def _render_pixels(granule: SimulatedGranule, raster: Raster, size: int, day_of_year: int) -> NDArray[Any]:
    span = COARSEST_FACTOR // raster.factor
    pixels = np.zeros((math.ceil(size / span) * span,) * 2, np.uint16)
    table = compute_surface_table(granule.band, day_of_year)
    render_raster(pixels, raster, granule.scene.tile.zone.coefficients, table)
    return pixels[:size, :size].astype(np.uint8 if raster.is_mask else np.uint16, copy=False)


def load_kernels(granule: SimulatedGranule) -> None:
    """Compile or load the rendering kernel, so that forked processes inherit it."""
    _render_pixels(granule, _describe_raster(granule), 1, 1)


def render_file(granule: SimulatedGranule) -> list[bytes]:
    """Return the consecutive parts of the granule's file."""
    day_of_year = granule.scene.overpass.time.timetuple().tm_yday
    pixels = _render_pixels(granule, _describe_raster(granule), granule.geobox.width, day_of_year)
    levels = [
        compress_blocks(pixels[:: 2**level, :: 2**level], granule.block_size)
        for level in range(len(granule.level_sizes))
    ]
    # The padding makes a revision differ even if its pixels do not, as in the mask of an overcast scene.
    padding = bytes(granule.revision)
    return [*assemble_cog(granule.geobox, 8 * pixels.itemsize, granule.block_size, levels), padding]


def render_pool(granule: SimulatedGranule, tile: Tile) -> list[bytes]:
    """Return four cloudless blocks at the corner of `tile`, which depend only on `granule.pool_key`."""
    granule = replace(granule, scene=replace(granule.scene, tile=tile))
    raster = _describe_raster(granule)._replace(
        cloud_threshold=CLEAR_THRESHOLD,
        swath_west=FULL_SWATH[0],
        swath_east=FULL_SWATH[1],
        noise_seed=derive_seed(granule.imagery.seed, granule.pool_key),
    )
    day_of_year = granule.scene.overpass.time.month * 30 - 15
    return compress_blocks(
        _render_pixels(granule, raster, 2 * granule.block_size, day_of_year), granule.block_size
    )


def assemble_pooled_file(granule: SimulatedGranule, pool: list[bytes]) -> list[bytes]:
    """Return the consecutive parts of a file whose blocks are a seeded selection from `pool`."""
    generator = random.Random(derive_seed(granule.imagery.seed, granule.key))
    block_counts = (math.ceil(size / granule.block_size) ** 2 for size in granule.level_sizes)
    levels = [generator.choices(pool, k=block_count) for block_count in block_counts]
    return [*assemble_cog(granule.geobox, 16, granule.block_size, levels), bytes(granule.revision)]
