"""Copying objects from other nodes: second copies, repairs and the inputs of builds."""

import logging
from collections.abc import Sequence
from contextlib import closing

from nearcube.errors import OutOfSpaceError, UnavailableError
from nearcube.service.failpoints import check_failpoint
from nearcube.spec.results import ObjectLocation
from nearcube.storage import metrics
from nearcube.storage.block_writer import BlockWriter
from nearcube.storage.context import StorageContext
from nearcube.storage.object_file import encode_footer
from nearcube.storage.protocol import Receipt
from nearcube.storage.remote import StreamedObject
from nearcube.storage.store import Copy
from nearcube.storage.threads import DOWNLOAD_THREADS

logger = logging.getLogger(__name__)


async def store_copies(context: StorageContext, locations: Sequence[ObjectLocation]) -> Receipt:
    """Return a receipt for `locations`, after downloading those of which this node has no intact copy.

    The receipt omits objects that cannot be read, so locations without URLs only ask what the node holds.
    """
    return await context.issue_receipt(await DOWNLOAD_THREADS.run(_store_copies, context, locations))


def download_object(context: StorageContext, location: ObjectLocation, path: str) -> None:
    """Write the object file at `location` to `path`. Blocks."""
    with context.store.disk.reserve(location.size):
        for streamed in context.remote.stream_objects([location]):
            _write_object(streamed, path)


def _store_copies(context: StorageContext, locations: Sequence[ObjectLocation]) -> list[Copy]:
    store = context.store
    copies, missing = [], []
    for location in locations:
        copy = Copy(location.id, location.attempt)
        record = store.verify_copy(copy)
        if record and record.marker_digest == location.marker_digest:
            store.sync_name(copy)
            copies.append(copy)
        elif location.urls:
            missing.append(location)
    try:
        for streamed in context.remote.stream_objects(missing):
            copy = Copy(streamed.location.id, streamed.location.attempt)
            with (
                store.disk.reserve(streamed.location.size, streamed.marker.header.kind == "metadata"),
                store.create_staging_paths(1) as [path],
            ):
                try:
                    _write_object(streamed, path, is_direct=True)  # Nothing reads a replica soon.
                except UnavailableError as error:
                    logger.warning("Cannot copy an object: %s", error)
                    continue
                check_failpoint("copy.staged")
                store.install_copy(copy, path)
                check_failpoint("copy.installed")
            copies.append(copy)
    except UnavailableError as error:
        logger.warning("Cannot copy objects: %s", error)
    except OutOfSpaceError:
        if not copies:
            raise
    return copies


def _write_object(streamed: StreamedObject, path: str, is_direct: bool = False) -> None:
    with closing(BlockWriter(path, is_direct)) as file:
        for part in streamed.parts:
            file.write(part.data)
        file.write(
            streamed.marker_data + encode_footer(len(streamed.marker_data), streamed.location.marker_digest)
        )
        file.finish()
    metrics.RECEIVED_BYTES.inc(streamed.location.size)
