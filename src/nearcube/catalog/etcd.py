"""The catalog of a multi-machine cluster: etcd 3.4 or later."""

import asyncio
import logging
import zlib
from collections.abc import AsyncIterator, Mapping, Sequence
from functools import partial
from typing import Any

import grpc
from aetcd import rpc

from nearcube.catalog.etcd_endpoint import EtcdEndpoint, create_transaction
from nearcube.catalog.etcd_failover import EndpointSelector
from nearcube.catalog.etcd_paging import read_pages
from nearcube.catalog.interface import MAX_TRANSACTION_OPERATIONS, Catalog, CompactedError, Entry
from nearcube.catalog.limits import check_transaction
from nearcube.errors import UnavailableError
from nearcube.spec.settings import CatalogSettings

logger = logging.getLogger(__name__)

PAGE_TIMEOUT = 30.0

_CHECKSUM_BYTES = 4
_CONCURRENT_READS = 8
# etcd sends a current watch one message for each revision, and a new watch its backlog in one message.
# A watch of every key restarts when it is this many revisions behind (journal/scheduling.md).
_MAX_WATCH_LAG = 100


class CorruptValueError(UnavailableError):
    """A member returned a value that fails its checksum. etcd does not checksum its database."""


def _compute_checksum(key: bytes, value: bytes) -> bytes:
    return zlib.crc32(value, zlib.crc32(key)).to_bytes(_CHECKSUM_BYTES)


def extract_value(pair: Any) -> bytes:
    """Verify a stored `KeyValue`, and return its value without the checksum."""
    stored: bytes = pair.value
    value = stored[:-_CHECKSUM_BYTES]
    if _compute_checksum(pair.key, value) != stored[-_CHECKSUM_BYTES:]:
        raise CorruptValueError(f"The value of the catalog key {pair.key!r} fails its checksum")
    return value


class EtcdCatalog(Catalog):
    """Keys are stored under `etcd_prefix`, and each value is followed by the CRC-32 of the key and value."""

    def __init__(self, settings: CatalogSettings) -> None:
        self._prefix = settings.etcd_prefix.encode()
        self._selector = EndpointSelector(settings)

    def _encode_key(self, key: str) -> bytes:
        return self._prefix + key.encode()

    def _decode_entry(self, pair: Any, deleted: bool = False) -> Entry:
        value = b"" if deleted else extract_value(pair)
        return Entry(pair.key[len(self._prefix) :].decode(), value, pair.mod_revision, deleted)

    async def get_revision(self) -> int:
        response = await self._selector.call(lambda endpoint: endpoint.read_keys([self._prefix]))
        return int(response.header.revision)

    async def get_entries(self, keys: Sequence[str]) -> dict[str, Entry]:
        entries = {}
        starts = range(0, len(keys), MAX_TRANSACTION_OPERATIONS)
        remaining_starts = iter(starts)

        async def read_batches() -> None:
            for start in remaining_starts:
                batch = [self._encode_key(key) for key in keys[start : start + MAX_TRANSACTION_OPERATIONS]]
                response = await self._selector.call(partial(EtcdEndpoint.read_keys, keys=batch))
                for result in response.responses:
                    for entry in map(self._decode_entry, result.response_range.kvs):
                        entries[entry.key] = entry

        await asyncio.gather(*(read_batches() for _ in starts[:_CONCURRENT_READS]))
        return entries

    async def scan_range(self, start: str, end: str) -> AsyncIterator[list[Entry]]:
        async for pairs in read_pages(self._read_page, self._prefix, start.encode(), end.encode()):
            yield [self._decode_entry(pair) for pair in pairs]

    async def _read_page(self, request: Any) -> Any:
        async def send_request(endpoint: EtcdEndpoint) -> Any:
            barrier = await endpoint.read_keys([self._prefix])
            response = await endpoint.call(endpoint.kv.Range, request, PAGE_TIMEOUT)
            if response.header.member_id != barrier.header.member_id:
                raise UnavailableError(f"etcd at {endpoint.address} restarted during a read")
            return response

        return await self._selector.call(send_request, timeout=PAGE_TIMEOUT)

    async def commit(self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None]) -> int | None:
        check_transaction(conditions, writes)
        request = create_transaction()
        for key, revision in conditions.items():
            request.compare.add(key=self._encode_key(key), target=rpc.Compare.MOD, mod_revision=revision)
        for key, value in writes.items():
            stored_key = self._encode_key(key)
            if value is None:
                request.success.add(request_delete_range=rpc.DeleteRangeRequest(key=stored_key))
            else:
                stored_value = value + _compute_checksum(stored_key, value)
                request.success.add(request_put=rpc.PutRequest(key=stored_key, value=stored_value))
        response = await self._selector.call(
            lambda endpoint: endpoint.call(endpoint.kv.Txn, request), is_write=True
        )
        return int(response.header.revision) if response.succeeded else None

    async def watch_prefix(self, prefix: str, after_revision: int) -> AsyncIterator[list[Entry]]:
        key = self._encode_key(prefix)
        while True:
            session = await self._selector.get_session()
            # One revision early: etcd accepts a watch from the compacted revision but omits its deletions.
            create = rpc.WatchCreateRequest(
                key=key, range_end=key + b"\xff", start_revision=after_revision or 1
            )
            stream, retry_delay = session.endpoint.watch.Watch(), 0.2
            try:
                await session.wait_for(stream.write(rpc.WatchRequest(create_request=create)))
                while (response := await session.wait_for(stream.read())) is not grpc.aio.EOF:
                    self._selector.check_header(session, response.header)
                    if response.compact_revision:
                        raise CompactedError(f"Revision {after_revision + 1} has been compacted")
                    if response.canceled:
                        raise UnavailableError(f"etcd cancelled the watch: {response.cancel_reason}")
                    changes = [
                        self._decode_entry(event.kv, deleted=event.type == rpc.Event.DELETE)
                        for event in response.events
                        if event.kv.mod_revision > after_revision
                    ]
                    if changes:
                        after_revision = changes[-1].revision
                        yield changes
                        is_current = after_revision == response.header.revision
                        lag = self._selector.latest_revision - after_revision
                        if not prefix and is_current and lag > _MAX_WATCH_LAG:
                            retry_delay = 0.0
                            break
            except (UnavailableError, grpc.aio.AioRpcError, asyncio.InvalidStateError) as error:
                logger.debug("Restarting the watch of %r: %s", prefix, error)
            finally:
                stream.cancel()
            await asyncio.wait([session.ended], timeout=retry_delay)

    async def close(self) -> None:
        await self._selector.close()
