"""gRPC calls to one etcd member."""

import asyncio
from collections.abc import Awaitable, Iterable
from pathlib import Path
from typing import Any, TypeVar

import grpc
from aetcd import rpc

from nearcube.errors import UnavailableError
from nearcube.spec.settings import TlsSettings

T = TypeVar("T")

# Holds the generation whose members have enough copies to accept clients; see `nearcube.cluster.member`.
SERVING_KEY = b"nearcube-serving"
TERMS_PER_GENERATION = 10**9
REQUIRE_LEADER = (("hasleader", "true"),)  # A member that knows no leader refuses the call at once.

_READ_INDEX_TIMEOUT = 0.2
_CHANNEL_OPTIONS = {
    "grpc.enable_http_proxy": 0,
    "grpc.use_local_subchannel_pool": 1,
    "grpc.max_receive_message_length": -1,
    "grpc.initial_reconnect_backoff_ms": 100,
    "grpc.max_reconnect_backoff_ms": 200,
    "grpc.min_reconnect_backoff_ms": 5000,  # Despite its name, the timeout of a connection attempt.
    "grpc.keepalive_time_ms": 10_000,  # etcd disconnects clients that ping within 5 s.
    "grpc.keepalive_timeout_ms": 5000,
}


class NotSubmittedError(UnavailableError):
    """The call did not reach the Raft log, so even a write can be repeated."""


def get_generation(term: int) -> int:
    """Return the generation of a Raft `term`: 0 for an etcd that nearcube does not supervise."""
    return term // TERMS_PER_GENERATION


def create_transaction(**fields: Any) -> Any:
    """Return a `TxnRequest` that goes through the Raft log even if it only reads.

    A read that bypasses the log can be stale after a member was paused (etcd issue 20418). The deletion, of a
    key that never exists, makes etcd treat the transaction as a write.
    """
    deletion = rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=b"nearcube-absent"))
    return rpc.TxnRequest(failure=[deletion], **fields)


async def wait_for_first_success(attempts: Iterable[Awaitable[T]]) -> T:
    """Return the first result of the concurrent `attempts` and cancel the rest; raise if all fail."""
    tasks = [asyncio.ensure_future(attempt) for attempt in attempts]
    messages = []
    try:
        pending = set(tasks)
        while pending:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            for task in sorted(done, key=tasks.index):
                try:
                    return task.result()
                except UnavailableError as error:
                    messages.append(str(error))
        raise UnavailableError("; ".join(sorted(set(messages))))
    finally:
        for task in tasks:
            discard_task(task)


def discard_task(task: asyncio.Future[Any]) -> None:
    """Cancel `task`, and keep asyncio from logging an exception that it has already raised."""
    task.cancel()
    task.add_done_callback(lambda task: task.cancelled() or task.exception())


class EtcdEndpoint:
    """A channel to the member at `address` ("host:port")."""

    def __init__(self, address: str, tls: TlsSettings | None) -> None:
        self.address = address
        options = list(_CHANNEL_OPTIONS.items())
        if tls:
            paths = (tls.ca_file, tls.key_file, tls.certificate_file)
            credentials = grpc.ssl_channel_credentials(*(Path(path).read_bytes() for path in paths))
            self._channel = grpc.aio.secure_channel(address, credentials, options)
        else:
            self._channel = grpc.aio.insecure_channel(address, options)
        self.kv = rpc.KVStub(self._channel)
        self.watch = rpc.WatchStub(self._channel)
        self.cluster = rpc.ClusterStub(self._channel)
        self.maintenance = rpc.MaintenanceStub(self._channel)

    async def call(self, method: Any, request: Any, timeout: float = 5.0) -> Any:
        """Call `method` of one of this endpoint's stubs, and raise `UnavailableError` if it fails."""
        try:
            return await method(request, timeout=timeout, metadata=REQUIRE_LEADER)
        except grpc.aio.AioRpcError as error:
            details = error.details() or error.code().name
            is_refusal = details.startswith(("etcdserver: no leader", "failed to connect to all addresses"))
            error_type = NotSubmittedError if is_refusal else UnavailableError
            raise error_type(f"etcd at {self.address}: {details}") from None

    async def read_keys(self, keys: Iterable[bytes], timeout: float = 5.0) -> Any:
        """Return the `TxnResponse` of a linearizable read of `keys`."""
        reads = [rpc.RequestOp(request_range=rpc.RangeRequest(key=key)) for key in keys]
        return await self.call(self.kv.Txn, create_transaction(success=reads), timeout)

    async def _read_serving_key(self, timeout: float) -> Any:
        """Read `SERVING_KEY` with ReadIndex, which costs no fsync, and if that is slow, through the log.

        A ReadIndex message that is dropped, as in an election, blocks the member's later ones for over 6 s.
        The logged read is repeated at growing intervals, because one forwarded to a dead leader is lost too.
        """
        request = rpc.TxnRequest(success=[rpc.RequestOp(request_range=rpc.RangeRequest(key=SERVING_KEY))])
        attempts = [asyncio.create_task(self.call(self.kv.Txn, request, timeout))]
        try:
            while True:
                delay = _READ_INDEX_TIMEOUT * 1.3 ** (len(attempts) - 1)
                done, _ = await asyncio.wait(attempts, timeout=delay, return_when=asyncio.FIRST_COMPLETED)
                if done:
                    return done.pop().result()
                attempts.append(asyncio.create_task(self.read_keys([SERVING_KEY], timeout)))
        finally:
            for attempt in attempts:
                discard_task(attempt)

    async def probe_quorum(self, timeout: float) -> tuple[Any, bool]:
        """Return the header of a linearizable read, and whether the generation accepts clients."""
        response = await self._read_serving_key(timeout)
        values = [pair.value for pair in response.responses[0].response_range.kvs]
        generation = get_generation(response.header.raft_term)
        return response.header, generation == 0 or values == [b"%d" % generation]

    async def get_status(self, timeout: float = 5.0) -> Any:
        """Return the member's `StatusResponse`."""
        return await self.call(self.maintenance.Status, rpc.StatusRequest(), timeout)

    async def list_members(self) -> list[Any]:
        """Return the cluster's `Member` entries, as far as this member has applied the log."""
        return list((await self.call(self.cluster.MemberList, rpc.MemberListRequest())).members)

    async def close(self) -> None:
        """Close the channel."""
        await self._channel.close()
