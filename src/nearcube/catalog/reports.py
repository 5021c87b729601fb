"""Catalog values that hold cell failures. Their size is bounded, so that one transaction can write them."""

from collections.abc import Callable
from functools import lru_cache

import zstandard
from msgspec.structs import replace

from nearcube.spec.encoding import decode, encode
from nearcube.spec.units import CellFailure, GranuleFailure, UnitReport

FailureBatch = list[tuple[int, CellFailure]]  # With the group index; the value of a `keys.FAILURES` key.

_MAX_VALUE_BYTES = 1_200_000
_MAX_ITEM_COUNT = 1 << 16  # More granule ids than this cannot fit.
# The cells of a unit list nearly the same granules, and one cell's list can exceed the default window.
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(3, window_log=25, enable_ldm=True)


def encode_report(report: UnitReport) -> bytes:
    """Return the value of a `keys.REPORTS` key."""
    return _encode_within_limit(
        lambda count: replace(
            report, failures=tuple(_truncate_failure(item, count) for item in report.failures)
        )
    )


def decode_report(value: bytes) -> UnitReport:
    """Decode the value of a `keys.REPORTS` key."""
    report = decode(zstandard.decompress(value), UnitReport)
    return replace(report, failures=tuple(map(_intern_granules, report.failures)))


def encode_failures(batch: FailureBatch) -> bytes:
    """Return the value of a `keys.FAILURES` key."""
    return _encode_within_limit(
        lambda count: [(index, _truncate_failure(item, count)) for index, item in batch]
    )


def decode_failures(value: bytes) -> FailureBatch:
    """Decode the value of a `keys.FAILURES` key."""
    batch = decode(zstandard.decompress(value), FailureBatch)
    return [(index, _intern_granules(failure)) for index, failure in batch]


def _encode_within_limit(create_value: Callable[[int], object]) -> bytes:
    """Encode `create_value(item_count)`, halving `item_count` until the result fits."""
    compressor, item_count = zstandard.ZstdCompressor(compression_params=_COMPRESSION), _MAX_ITEM_COUNT
    while (
        len(data := compressor.compress(encode(create_value(item_count)))) > _MAX_VALUE_BYTES
        and item_count > 1
    ):
        item_count //= 2
    return data


def _truncate_failure(failure: CellFailure, item_count: int) -> CellFailure:
    return replace(failure, message=failure.message[-item_count:], granules=failure.granules[:item_count])


@lru_cache(maxsize=_MAX_ITEM_COUNT)
def _intern_granule(granule: GranuleFailure) -> GranuleFailure:
    return granule


def _intern_granules(failure: CellFailure) -> CellFailure:
    """Share equal records, because the leader keeps every failure and hundreds of cells lack each granule."""
    return replace(failure, granules=tuple(map(_intern_granule, failure.granules)))
