"""Adding copies to saved objects, and restoring records from markers."""

import asyncio
from collections.abc import Iterable, Mapping, Sequence

from nearcube.catalog.recovery import record_recovery
from nearcube.errors import NearcubeError, OutOfSpaceError
from nearcube.spec.records import ObjectRecord
from nearcube.storage import records
from nearcube.storage.committer import Committer
from nearcube.storage.context import StorageContext
from nearcube.storage.download import store_copies
from nearcube.storage.peer_table import Peer
from nearcube.storage.protocol import Receipt, create_location
from nearcube.storage.second_copy import request_copies
from nearcube.storage.store import Copy, ObjectStore
from nearcube.storage.threads import DISK_THREADS

_CONFIRM_TIMEOUT = 2.0
_CONFIRM_BYTES_PER_SECOND = 20e6


async def replicate_objects(context: StorageContext, object_ids: Sequence[str]) -> list[str]:
    """Copy saved objects to this node and add it to their records. Return the ids for which it did."""
    copied_ids: list[str] = []
    for batch in records.split_batches(object_ids):
        try:
            copied_ids += await _replicate_batch(context, await records.read_records(context.catalog, batch))
        except OutOfSpaceError:
            if not copied_ids:
                raise
            break
    return copied_ids


async def _replicate_batch(context: StorageContext, saved: Mapping[str, ObjectRecord]) -> list[str]:
    receipt = await store_copies(context, [await context.locate_object(*item) for item in saved.items()])

    def add_node(object_id: str, record: ObjectRecord) -> list[str] | None:
        return (
            [*record.nodes, receipt.node] if record.marker_digest == saved[object_id].marker_digest else None
        )

    while True:
        copied_ids = await records.update_nodes(context.catalog, receipt.object_ids, add_node, [receipt])
        if copied_ids or receipt.revision == context.registration.revision:
            return copied_ids
        receipt = await context.issue_receipt(
            [Copy(object_id, saved[object_id].attempt) for object_id in receipt.object_ids]
        )


async def confirm_holders(
    context: StorageContext, nodes: Iterable[Peer], objects: Mapping[str, ObjectRecord]
) -> list[Receipt]:
    """Return the receipts of those live `nodes` that have an intact copy of at least one of `objects`."""
    locations = [create_location(object_id, record, ()) for object_id, record in objects.items()]
    timeout = _CONFIRM_TIMEOUT + sum(location.size for location in locations) / _CONFIRM_BYTES_PER_SECOND

    async def confirm_holder(node: Peer) -> Receipt | None:
        try:
            return await asyncio.wait_for(request_copies(context, node, locations), timeout)
        except (NearcubeError, TimeoutError):
            return None

    receipts = await asyncio.gather(*(confirm_holder(node) for node in nodes if node.is_live))
    return [receipt for receipt in receipts if receipt and receipt.object_ids]


def find_intact_copy(store: ObjectStore, object_id: str) -> ObjectRecord | None:
    """Return the record, without nodes, of a verified and durable local attempt of `object_id`. Blocks."""
    for copy in sorted(store.list_copies(object_id)):
        if record := store.verify_copy(copy):
            store.sync_name(copy)
            return record
    return None


async def adopt_objects(
    context: StorageContext, committer: Committer, object_ids: list[str] | None
) -> list[str]:
    """Commit the intact copies of `object_ids` (None means all) that have no record; return their ids."""
    selected_ids = None if object_ids is None else set(object_ids)
    adopted_ids: list[str] = []
    for prefix in records.ID_PREFIXES:
        local_ids = {copy.id for copy in await DISK_THREADS.run(context.store.list_copies, prefix)}
        if selected_ids is not None:
            local_ids &= selected_ids
        unsaved_ids = local_ids - (await records.read_records(context.catalog, local_ids)).keys()
        if unsaved_ids and selected_ids is None and not adopted_ids:
            await record_recovery(context.catalog)
        for batch in records.split_batches(list(unsaved_ids)):
            adopted_ids += await _adopt_batch(context, committer, batch)
    return adopted_ids


async def _adopt_batch(context: StorageContext, committer: Committer, object_ids: Sequence[str]) -> list[str]:
    found = await DISK_THREADS.map(lambda object_id: find_intact_copy(context.store, object_id), object_ids)
    intact = {object_id: record for object_id, record in zip(object_ids, found, strict=True) if record}
    nodes = await context.peer_table.get_nodes()
    peers = [node for node in nodes.values() if node.name != context.settings.name]
    receipts = await confirm_holders(context, peers, intact)

    async def adopt_object(object_id: str) -> None:
        holders = tuple(receipt.node for receipt in receipts if object_id in receipt.object_ids)
        await committer.commit_object(object_id, intact[object_id], {}, holders=holders)

    await asyncio.gather(*map(adopt_object, intact))
    return list(intact)
