"""Stated limits on a request. Input past a limit is refused before any work starts."""

from nearcube.errors import InvalidRequestError

MIB = 1 << 20

MAX_CELL_COUNT = 100_000
MAX_CELL_SIDE = 4096  # Pixels.
MAX_BAND_COUNT = 64
MAX_DAY_COUNT = 20_000  # About 54 years, the length of the Landsat record.
MIN_YEAR, MAX_YEAR = 1678, 2261  # The range of datetime64[ns], the type of a cube's time axis.
MAX_MASK_BUFFER = 1000.0  # Metres.
MAX_REQUEST_BYTES = 64 * MIB  # JSON, with the region inline.
MAX_PARAMS_BYTES = 64 << 10  # `model.params` is copied into every prediction stamp.
MAX_BUNDLE_BYTES = 256 * MIB
MAX_BUNDLE_FILE_COUNT = 10_000
MAX_NESTING_DEPTH = 32
MAX_ALIAS_EXPANSION = 100_000  # Characters that the aliases of a YAML request expand to, in all.


def check_size(subject: str, byte_count: int, limit: int) -> None:
    """Raise InvalidRequestError if `byte_count`, the size of `subject`, exceeds `limit`."""
    if byte_count > limit:
        limit_text = f"{limit // MIB} MiB" if limit >= MIB else f"{limit >> 10} KiB"
        raise InvalidRequestError(f"{subject} has {byte_count:,} bytes or more; the limit is {limit_text}")


def check_cell_count(cell_count: int) -> None:
    """Raise InvalidRequestError if `cell_count`, a lower bound, exceeds MAX_CELL_COUNT."""
    if cell_count > MAX_CELL_COUNT:
        raise InvalidRequestError(
            f"the request has {cell_count:,} cells or more; the limit is {MAX_CELL_COUNT:,}. "
            "Check the region's CRS, split the region, or increase grid.cell_size or grid.resolution"
        )
