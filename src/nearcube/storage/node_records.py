"""Listing the object records that name one node (journal/review-core.md)."""

from collections.abc import AsyncIterator

from nearcube.catalog import keys
from nearcube.catalog.retry import retry_unavailable
from nearcube.errors import UnavailableError
from nearcube.spec.encoding import decode
from nearcube.spec.records import ControllerRecord, ObjectRecord
from nearcube.storage import records
from nearcube.storage.context import StorageContext
from nearcube.storage.protocol import NODE_RECORDS_PATH, RecordPage, RecordQuery

# The catalog has no index by node. With more records than this, the leader's index is read instead.
MAX_SCANNED_RECORDS = 10_000


async def iterate_node_records(context: StorageContext) -> AsyncIterator[dict[str, ObjectRecord]]:
    """Yield pages that include every record which names this node throughout the call, perhaps twice."""
    scanned = await retry_unavailable(_scan_small_catalog, context)
    if scanned is not None:
        yield scanned
        return
    query: RecordQuery | None = RecordQuery(context.settings.name)
    while query:
        page = await retry_unavailable(_request_page, context, query)
        yield page.records
        query = page.next_query


async def _scan_small_catalog(context: StorageContext) -> dict[str, ObjectRecord] | None:
    saved: dict[str, ObjectRecord] = {}
    async for page in context.catalog.scan_prefix(keys.OBJECTS):
        saved |= records.decode_entries(page)
        if len(saved) > MAX_SCANNED_RECORDS:
            return None
    return {object_id: record for object_id, record in saved.items() if context.settings.name in record.nodes}


async def _request_page(context: StorageContext, query: RecordQuery) -> RecordPage:
    entry = await context.catalog.get_entry(keys.LEADER)
    if entry is None:
        raise UnavailableError("no controller is the leader yet")
    return await context.peers.call(
        decode(entry.value, ControllerRecord).url, NODE_RECORDS_PATH, query, RecordPage
    )
