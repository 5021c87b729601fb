"""Reads and compare-and-swap updates of object records. They wait until the catalog is available."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import TypeVar

import msgspec

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog, Entry
from nearcube.catalog.retry import retry_unavailable
from nearcube.spec.encoding import decode, encode
from nearcube.spec.records import ObjectRecord
from nearcube.storage.protocol import Receipt

T = TypeVar("T")

# Each object has up to two conditions and each receipt one, within MAX_TRANSACTION_OPERATIONS.
MAX_BATCH_OBJECTS = 60
ID_PREFIXES = "0123456789abcdef"  # Passes over the whole store take one at a time, to bound their memory.


def split_batches(items: Sequence[T], batch_size: int = MAX_BATCH_OBJECTS) -> Iterator[Sequence[T]]:
    """Yield consecutive slices of `items`."""
    return (items[index : index + batch_size] for index in range(0, len(items), batch_size))


def are_conditions_met(conditions: Mapping[str, int], entries: Mapping[str, Entry]) -> bool:
    """Return whether every key of `conditions` is in `entries` with the required revision."""
    return all(key in entries and entries[key].revision == revision for key, revision in conditions.items())


def get_receipt_conditions(receipts: Iterable[Receipt]) -> dict[str, int]:
    """Return the transaction conditions under which `receipts` are valid."""
    return {keys.NODES + receipt.node: receipt.revision for receipt in receipts}


def replace_nodes(record: ObjectRecord, nodes: Iterable[str]) -> ObjectRecord:
    """Return `record` with the distinct names in `nodes`."""
    return msgspec.structs.replace(record, nodes=tuple(dict.fromkeys(nodes)))


def decode_entries(entries: Iterable[Entry]) -> dict[str, ObjectRecord]:
    """Return the records in `entries` by object id."""
    return {entry.key.removeprefix(keys.OBJECTS): decode(entry.value, ObjectRecord) for entry in entries}


async def read_records(catalog: Catalog, object_ids: Iterable[str]) -> dict[str, ObjectRecord]:
    """Return the records of those `object_ids` that are saved."""
    records: dict[str, ObjectRecord] = {}
    for batch in split_batches([keys.OBJECTS + object_id for object_id in object_ids], 2048):
        records |= decode_entries((await retry_unavailable(catalog.get_entries, batch)).values())
    return records


async def update_nodes(
    catalog: Catalog,
    object_ids: Iterable[str],
    compute_nodes: Callable[[str, ObjectRecord], Sequence[str] | None],
    receipts: Iterable[Receipt] = (),
) -> list[str]:
    """Give each existing record the nodes that `compute_nodes` returns for it; None leaves it unchanged.

    A record without nodes is deleted. Return the ids that were written. The update stops as soon as one of
    `receipts` is no longer valid.
    """
    fences = get_receipt_conditions(receipts)
    written_ids: list[str] = []
    for batch in split_batches([keys.OBJECTS + object_id for object_id in dict.fromkeys(object_ids)]):
        while True:
            entries = await retry_unavailable(catalog.get_entries, [*fences, *batch])
            if not are_conditions_met(fences, entries):
                return written_ids
            writes = {
                keys.OBJECTS + object_id: encode(replace_nodes(record, nodes)) if nodes else None
                for object_id, record in decode_entries(
                    entries[key] for key in batch if key in entries
                ).items()
                if (nodes := compute_nodes(object_id, record)) is not None
            }
            conditions = fences | {key: entries[key].revision for key in writes}
            if not writes or await retry_unavailable(catalog.commit, conditions, writes) is not None:
                written_ids += [key.removeprefix(keys.OBJECTS) for key in writes]
                break
    return written_ids
