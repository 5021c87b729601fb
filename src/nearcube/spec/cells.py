"""Cells and the groups in which they are placed on nodes."""

from nearcube.spec.encoding import Record

MAX_GROUP_CELLS = 64


class GeoBox(Record, frozen=True):
    """A north-up grid of square pixels. `left` and `top` are pixel edges, in the units of `epsg`."""

    epsg: int
    left: float
    top: float
    resolution: float
    width: int
    height: int

    @property
    def bounds(self) -> tuple[float, float, float, float]:
        """(left, bottom, right, top)."""
        right = self.left + self.width * self.resolution
        return self.left, self.top - self.height * self.resolution, right, self.top


class Cell(Record, frozen=True):
    """One grid cell."""

    id: str
    index: int  # Bit number, below MAX_GROUP_CELLS, in every `cell_mask` of the cell's group.
    geobox: GeoBox
    longitude: float  # Of the centre, for solar days. Continuous inside a UTM zone, so it may pass 180.


class CellGroup(Record, frozen=True):
    """Some of the cells of one block of adjacent cells, about 3,000 px across, in one CRS.

    `key` and `Cell.index` together determine a cell's GeoBox, whatever the request.
    """

    key: str
    cells: tuple[Cell, ...]

    @property
    def cell_mask(self) -> int:
        """Bit mask of `cells`."""
        return sum(1 << cell.index for cell in self.cells)

    def select_cells(self, cell_mask: int) -> "CellGroup":
        """Return the group restricted to the cells in `cell_mask`."""
        return CellGroup(self.key, tuple(cell for cell in self.cells if cell_mask >> cell.index & 1))
