"""Transaction limits, enforced identically by both back ends."""

from collections.abc import Iterable, Iterator, Mapping

from nearcube.catalog.interface import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS
from nearcube.errors import InvalidRequestError


def _measure_write(key: str, value: bytes | None) -> int:
    return len(key.encode()) + len(value or b"")


def check_transaction(conditions: Mapping[str, int], writes: Mapping[str, bytes | None]) -> None:
    """Raise `InvalidRequestError` if the transaction exceeds a limit."""
    if max(len(conditions), len(writes)) > MAX_TRANSACTION_OPERATIONS:
        raise InvalidRequestError(
            f"The transaction has {len(conditions)} conditions and {len(writes)} writes;"
            f" the limit for each is {MAX_TRANSACTION_OPERATIONS}"
        )
    size = sum(_measure_write(key, value) for key, value in writes.items())
    if size > MAX_TRANSACTION_BYTES:
        raise InvalidRequestError(f"The transaction has {size} bytes; the limit is {MAX_TRANSACTION_BYTES}")


def split_writes(
    writes: Iterable[tuple[str, bytes | None]], reserved_count: int = 0
) -> Iterator[dict[str, bytes | None]]:
    """Group `writes`, in order, into transactions that have room for `reserved_count` small operations."""
    max_count, max_size = (
        MAX_TRANSACTION_OPERATIONS - reserved_count,
        MAX_TRANSACTION_BYTES - 100 * reserved_count,
    )
    batch: dict[str, bytes | None] = {}
    batch_size = 0
    for key, value in writes:
        size = _measure_write(key, value)
        if batch and (len(batch) == max_count or batch_size + size > max_size):
            yield batch
            batch, batch_size = {}, 0
        batch[key] = value
        batch_size += size
    if batch:
        yield batch
