"""The (time, y, x) variables of a cube."""

import math
from dataclasses import dataclass

from nearcube.raster.kernels.tables import NODATA
from nearcube.spec.recipe import Recipe

CLEAR_COUNT = "clear_count"
STORED_UNITS = {"int16": 10000.0, "float32": 1.0}  # The stored value of 1, by `Recipe.dtype`.
NODATA_VALUES = {"int16": float(NODATA), "float32": -math.inf}  # Inside the pixel path; they sort first.


@dataclass(frozen=True)
class Variable:
    """A band, or an int16 coordinate that describes the bands."""

    name: str
    dtype: str
    is_band: bool
    inputs: tuple[int, ...]  # The source bands on which the values depend.

    @property
    def empty_value(self) -> float:
        """The value, inside the pixel path, of a pixel without observations."""
        return NODATA_VALUES[self.dtype] if self.is_band else 0.0


def create_flag_variable(band: Variable) -> Variable:
    """Return the variable that is 1 where gap filling has interpolated `band`."""
    return Variable(f"{band.name}_filled", "int16", False, band.inputs)


def list_computed_variables(recipe: Recipe) -> list[Variable]:
    """Return the variables that are computed from scenes: the bands, and a composite's count."""
    variables = [Variable(band.name, recipe.dtype, True, band.inputs) for band in recipe.bands]
    if recipe.composite:
        variables.append(Variable(CLEAR_COUNT, "int16", False, () if recipe.read_rule.mask else (0,)))
    return variables


def list_variables(recipe: Recipe) -> list[Variable]:
    """Return every variable of a cube."""
    variables = list_computed_variables(recipe)
    return variables + [create_flag_variable(band) for band in variables if band.is_band and recipe.max_gap]
