"""Errors of the pixel path."""

from nearcube.errors import NearcubeError
from nearcube.spec.units import GranuleFailure


class MissingTilesError(NearcubeError):
    """A block that a cell reads is in none of the packs. Filling the tiles again cures it."""


class CorruptPackError(MissingTilesError):
    """The pack at `path` is damaged or has another format version. `path` is empty for data in memory."""

    def __init__(self, path: str, detail: str) -> None:
        super().__init__(path, detail)
        self.path = path

    def __str__(self) -> str:
        return f"pack {self.path or 'in memory'} is unreadable: {self.args[1]}"


class UnavailableGranulesError(NearcubeError):
    """A cell needs `granules`, which could not be filled."""

    def __init__(self, granules: tuple[GranuleFailure, ...]) -> None:
        super().__init__(granules)
        self.granules = granules

    def __str__(self) -> str:
        other_count = len(self.granules) - 1
        suffix = f" (and {other_count} more unavailable granules)" if other_count else ""
        return self.granules[0].message + suffix
