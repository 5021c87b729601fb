"""The upload endpoint for blobs: objects whose id is the digest of their only file."""

import asyncio
from typing import cast, get_args

import blake3
from aiohttp import web

from nearcube.errors import InvalidRequestError, UnavailableError
from nearcube.service.server import create_json_response, require_admin
from nearcube.spec.records import ObjectRecord
from nearcube.spec.results import ObjectLocation
from nearcube.storage import records
from nearcube.storage.committer import Committer
from nearcube.storage.context import StorageContext
from nearcube.storage.marker import BLOB_FILE, FORMAT_VERSION, ObjectHeader
from nearcube.storage.object_file import MAX_EXTENT_BYTES, ObjectWriter
from nearcube.storage.protocol import BlobKind
from nearcube.storage.repair import confirm_holders
from nearcube.storage.store import Copy
from nearcube.storage.threads import DISK_THREADS

_BODY_TIMEOUT = 120.0  # For each extent.
_COMMIT_TIMEOUT = 10.0
_COMMIT_BYTES_PER_SECOND = 10e6


class BlobUploads:
    """Saves uploaded blobs."""

    def __init__(self, context: StorageContext, committer: Committer) -> None:
        self._context = context
        self._committer = committer

    async def put_blob(self, request: web.Request) -> web.Response:
        """Save the body and reply with its `ObjectLocation`. An existing record is written again."""
        require_admin(request)
        kind, size = request.query.get("kind"), request.content_length
        if kind not in get_args(BlobKind):
            raise InvalidRequestError(f"kind must be one of {get_args(BlobKind)}, not {kind!r}")
        if size is None:
            raise InvalidRequestError("the upload needs a Content-Length header")
        object_id = request.match_info["id"]
        try:
            with self._context.store.pin_object(object_id):
                return create_json_response(
                    await self._save_blob(request, object_id, cast(BlobKind, kind), size)
                )
        except TimeoutError:
            raise UnavailableError(
                f"cannot save blob {object_id}: the uploader, the catalog or every other node is unreachable"
            ) from None

    async def _save_blob(
        self, request: web.Request, object_id: str, kind: BlobKind, size: int
    ) -> ObjectLocation:
        context = self._context
        timeout = _COMMIT_TIMEOUT + size / _COMMIT_BYTES_PER_SECOND
        async with asyncio.timeout(timeout):
            saved = (await records.read_records(context.catalog, [object_id])).get(object_id)
            location = await self._confirm_saved(object_id, saved) if saved else None
        if location:
            await request.release()
            return location
        # Every upload of a blob gives the same file, so that a repeated one adds copies to the same record.
        saved_kind = saved.kind if saved else kind
        header = ObjectHeader(object_id, f"{saved_kind}{FORMAT_VERSION}", saved_kind)
        record = await self._install_body(request, header, size)
        async with asyncio.timeout(timeout):
            record = await self._committer.commit_object(
                object_id, record, {}, holders=saved.nodes if saved else ()
            )
            return await context.locate_object(object_id, record)

    async def _confirm_saved(self, object_id: str, saved: ObjectRecord) -> ObjectLocation | None:
        """If enough intact copies exist, write the record again, which fails a concurrent deletion."""
        context = self._context
        nodes = await context.peer_table.get_nodes()
        holders = [nodes[name] for name in saved.nodes if name in nodes]
        receipts = await confirm_holders(context, holders, {object_id: saved})

        def add_holders(_object_id: str, record: ObjectRecord) -> list[str] | None:
            if record.marker_digest != saved.marker_digest:
                return None
            return [*record.nodes, *(receipt.node for receipt in receipts)]

        if len(receipts) >= context.settings.replica_count and await records.update_nodes(
            context.catalog, [object_id], add_holders, receipts
        ):
            return await context.locate_object(object_id, saved)
        return None

    async def _install_body(self, request: web.Request, header: ObjectHeader, size: int) -> ObjectRecord:
        store = self._context.store
        hasher = blake3.blake3()
        with (
            store.disk.reserve(0, header.kind == "metadata") as reservation,
            store.create_staging_paths(1) as [path],
            ObjectWriter(path) as writer,
        ):
            await DISK_THREADS.run(reservation.resize, size)

            def append_data(data: bytes) -> None:
                hasher.update(data)
                writer.append(BLOB_FILE, data)

            for offset in range(0, max(size, 1), MAX_EXTENT_BYTES):
                async with asyncio.timeout(_BODY_TIMEOUT):
                    data = (
                        await request.content.readexactly(min(MAX_EXTENT_BYTES, size - offset))
                        if size
                        else b""
                    )
                await DISK_THREADS.run(append_data, data)
            if hasher.hexdigest() != header.id:
                raise InvalidRequestError(f"the body has the digest {hasher.hexdigest()}, not {header.id}")
            record = await DISK_THREADS.run(writer.finish, header)
            await DISK_THREADS.run(store.install_copy, Copy(header.id, header.attempt), path)
        return record
