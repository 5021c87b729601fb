"""The size of a cube, estimated before it is built, for disk reservations and memory admission."""

from collections.abc import Sequence

from nearcube.spec.recipe import Recipe
from nearcube.spec.scenes import compute_solar_day
from nearcube.spec.units import BuildCell


def estimate_value_count(cell: BuildCell, recipe: Recipe, scene_times: Sequence[float]) -> int:
    """Return time steps x bands x pixels. `scene_times` has the time of each scene of the unit."""
    if recipe.composite is None:
        longitude = cell.cell.longitude
        step_count = len({compute_solar_day(scene_times[index], longitude) for index in cell.scene_indices})
    elif recipe.composite.period == "all":
        step_count = 1
    else:
        period_days = 28 if recipe.composite.period == "month" else int(recipe.composite.period[:-1])
        step_count = (recipe.end - recipe.start).days // period_days + 1
    return step_count * len(recipe.bands) * cell.cell.geobox.width * cell.cell.geobox.height
