"""Keeping a local copy of a key prefix up to date."""

import logging
from collections.abc import AsyncIterator

from nearcube.catalog.interface import Catalog, CompactedError, Entry
from nearcube.catalog.retry import retry_unavailable

logger = logging.getLogger(__name__)


async def follow_prefix(catalog: Catalog, prefix: str) -> AsyncIterator[tuple[bool, list[Entry]]]:
    """Yield `(True, every entry under prefix)` and then `(False, changes)`, without end.

    A snapshot replaces the caller's copy; another follows whenever the watch falls behind compaction.
    An outage only delays the next item. A change that the snapshot already holds is not repeated.
    """
    while True:
        revision = await retry_unavailable(catalog.get_revision)
        snapshot = await retry_unavailable(catalog.read_prefix, prefix)
        newer_revisions = {entry.key: entry.revision for entry in snapshot if entry.revision > revision}
        yield True, snapshot
        del snapshot
        try:
            async for entries in catalog.watch_prefix(prefix, revision):
                changes = [entry for entry in entries if entry.revision > newer_revisions.get(entry.key, 0)]
                if changes:
                    yield False, changes
        except CompactedError:
            logger.warning("The watch of %r fell behind compaction; reading it again", prefix)
