"""The size of a cube, estimated before it is built, for disk reservations and memory admission."""

from functools import lru_cache

from nearcube.spec.scenes import compute_solar_day, unpack_scene
from nearcube.spec.units import BuildCell, BuildUnit


@lru_cache(maxsize=8192)
def _read_scene_time(packed_scene: bytes) -> float:
    return unpack_scene(packed_scene).time


def estimate_value_count(cell: BuildCell, unit: BuildUnit) -> int:
    """Return time steps x bands x pixels."""
    recipe = unit.recipe
    if recipe.composite is None:
        longitude = cell.cell.longitude
        step_count = len(
            {
                compute_solar_day(_read_scene_time(unit.scenes[index]), longitude)
                for index in cell.scene_indices
            }
        )
    elif recipe.composite.period == "all":
        step_count = 1
    else:
        period_days = 28 if recipe.composite.period == "month" else int(recipe.composite.period[:-1])
        step_count = (recipe.end - recipe.start).days // period_days + 1
    return step_count * len(recipe.bands) * cell.cell.geobox.width * cell.cell.geobox.height
