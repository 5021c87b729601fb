"""The seeded schedule of satellite passes and the scenes that they yield."""

import datetime
import math
import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
import shapely

from nearcube.errors import InvalidRequestError
from nearcube.simulator.geography import Tile, create_tiles, get_world_epsg, project_geometry
from nearcube.simulator.kernels import SWATH_SLOPE, compute_cloud_density
from nearcube.simulator.settings import Imagery
from nearcube.spec.encoding import digest_value

CLEAR_THRESHOLD = 1.0
OVERCAST_THRESHOLD = 0.0
FULL_SWATH = (-1e8, 1e8)
_CLOUD_SAMPLE_COUNT = 400


@dataclass(frozen=True)
class Overpass:
    """One pass of a satellite over the whole extent."""

    index: int
    time: datetime.datetime
    cloud_cover: float
    cloud_threshold: float
    swath: tuple[float, float]  # See `Raster.swath_west`.
    has_old_baseline: bool


@dataclass(frozen=True)
class SimulatedScene:
    """One processing of one pass over one tile."""

    tile: Tile
    overpass: Overpass
    time: datetime.datetime
    footprint: shapely.Polygon  # EPSG:4326.
    sequence: int = 0

    @property
    def satellite(self) -> str:
        """S2A or S2B."""
        return "S2" + "AB"[self.overpass.index % 2]

    @cached_property
    def id(self) -> str:
        """The STAC item id."""
        return f"{self.satellite}_{self.tile.name}_{self.overpass.time:%Y%m%d}_{self.sequence}_L2A"

    @property
    def baseline(self) -> str:
        """The processing baseline."""
        is_old = self.overpass.has_old_baseline and self.sequence == 0
        return "03.01" if is_old else f"05.{9 + self.sequence:02}"

    @property
    def value_offset(self) -> int:
        """The stored value of zero reflectance."""
        return 1000 if self.baseline >= "04.00" else 0


def derive_seed(*parts: object) -> int:
    """Return 48 bits that depend only on `parts`."""
    return int(digest_value(parts)[:12], 16)


def get_cloud_size(imagery: Imagery) -> float:
    """Return the typical diameter of a cloud in metres; small tiles get small clouds."""
    return min(300, imagery.tile_size / 5) * imagery.resolution


def _draw_cloud_cover(generator: random.Random, mean: float) -> float:
    if mean in (0, 1):
        return mean
    cover = generator.betavariate(0.8 * mean, 0.8 * (1 - mean))  # U-shaped.
    return cover if 0.05 < cover < 0.9 else round(cover)


def _create_overpasses(imagery: Imagery, bounds: Iterable[float]) -> Iterator[Overpass]:
    left, bottom, right, top = bounds
    first_time = datetime.datetime.combine(imagery.start, datetime.time(10, 30), datetime.UTC)
    first_time -= datetime.timedelta(seconds=round((imagery.bbox[0] + imagery.bbox[2]) * 120))
    count = math.ceil(((imagery.end - imagery.start).days + 1) / imagery.revisit_days)
    cloud_size = get_cloud_size(imagery)
    for index in range(count):
        generator = random.Random(derive_seed(imagery.seed, "overpass", index))
        swath = FULL_SWATH
        if generator.random() < imagery.swath_edge_fraction:
            edge = left + generator.uniform(0.25, 0.75) * (right - left) - SWATH_SLOPE * (bottom + top) / 2
            swath = generator.choice([(FULL_SWATH[0], edge), (edge, FULL_SWATH[1])])
        cover = _draw_cloud_cover(generator, imagery.cloud_cover)
        threshold = CLEAR_THRESHOLD if cover == 0 else OVERCAST_THRESHOLD
        if 0 < cover < 1:
            seed = derive_seed(imagery.seed, "cloud", index)
            densities = sorted(
                compute_cloud_density(
                    seed,
                    generator.uniform(left, right) / cloud_size,
                    generator.uniform(bottom, top) / cloud_size,
                )
                for _ in range(_CLOUD_SAMPLE_COUNT)
            )
            threshold = round(densities[int((1 - cover) * _CLOUD_SAMPLE_COUNT)], 4)
        time = first_time + datetime.timedelta(days=math.floor(index * imagery.revisit_days))
        yield Overpass(index, time, cover, threshold, swath, index < count * imagery.old_baseline_fraction)


def create_scenes(imagery: Imagery) -> dict[str, SimulatedScene]:
    """Return the archive's scenes by item id."""
    tiles = create_tiles(imagery)
    world_epsg = get_world_epsg(imagery)
    outlines = [tile.outline for tile in tiles]
    bounds = np.round(shapely.total_bounds(outlines)).tolist()
    bottom, top = bounds[1] - 1, bounds[3] + 1
    scenes = []
    for overpass in _create_overpasses(imagery, bounds):
        west, east = overpass.swath
        corners = ((west, bottom), (east, bottom), (east, top), (west, top))
        swath = shapely.Polygon([(x + SWATH_SLOPE * y, y) for x, y in corners])
        footprints = project_geometry(shapely.intersection(outlines, swath), world_epsg, 4326)
        for index, (tile, footprint) in enumerate(
            zip(tiles, shapely.orient_polygons(footprints), strict=True)
        ):
            if footprint.area == 0:
                continue
            time = overpass.time + datetime.timedelta(milliseconds=250 * index)
            scenes.append(SimulatedScene(tile, overpass, time, footprint))
            if derive_seed(imagery.seed, "reprocess", scenes[-1].id) / 2**48 < imagery.reprocessed_fraction:
                scenes.append(replace(scenes[-1], sequence=1))
    return {scene.id: scene for scene in scenes}


def add_processings(scenes: dict[str, SimulatedScene], item_ids: Iterable[str]) -> dict[str, SimulatedScene]:
    """Return `scenes` and, for each of `item_ids`, a new latest processing of its acquisition."""
    scenes = dict(scenes)
    for item_id in item_ids:
        if item_id not in scenes:
            raise InvalidRequestError(f"reprocessed names the unknown item {item_id!r}")
        scene = scenes[item_id]
        while scene.id in scenes:
            scene = replace(scene, sequence=scene.sequence + 1)
        scenes[scene.id] = scene
    return scenes
