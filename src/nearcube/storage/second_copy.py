"""Choosing the peer for a second copy, and replacing a peer that is slow or unreachable."""

import asyncio
import logging
import random
import time
from collections import Counter
from collections.abc import Collection, Sequence

from nearcube.errors import NearcubeError, OutOfSpaceError, UnavailableError
from nearcube.spec.results import ObjectLocation
from nearcube.storage import metrics
from nearcube.storage.context import StorageContext
from nearcube.storage.peer_table import Peer
from nearcube.storage.protocol import COPY_PATH, Receipt

logger = logging.getLogger(__name__)

_OBJECT_COST_BYTES = 1 << 20  # The fsyncs of one object take about as long as this many bytes.
_MIN_BYTES_PER_SECOND = 1e6  # A slower transfer times out.
_MIN_HEDGE_DELAY = 1.0
_HEDGE_FACTOR = 4.0  # Another peer is asked too once a copy takes this many times longer than usual.
_AVOID_SECONDS = 15.0


def _compute_cost(locations: Sequence[ObjectLocation]) -> int:
    return sum(location.size + _OBJECT_COST_BYTES for location in locations)


async def request_copies(context: StorageContext, peer: Peer, locations: Sequence[ObjectLocation]) -> Receipt:
    """Run `download.store_copies` on `peer`."""
    timeout = 10 + _compute_cost(locations) / _MIN_BYTES_PER_SECOND
    receipt = await context.peers.call(peer.url, COPY_PATH, locations, Receipt, timeout)
    if receipt.node != peer.name:
        raise UnavailableError(f"{peer.url} is now node {receipt.node}, not {peer.name}")
    return receipt


class SecondCopies:
    """Has peers copy this node's uncommitted objects."""

    def __init__(self, context: StorageContext) -> None:
        self._context = context
        self._request_counts: Counter[str] = Counter()
        self._avoided_until: dict[str, float] = {}
        self._seconds_per_byte = 1 / 50e6  # Moving average over all peers.

    async def place_copies(
        self, locations: Sequence[ObjectLocation], holders: Collection[str]
    ) -> Receipt | None:
        """Return one peer's receipt for at least one of `locations`. The nodes in `holders` are asked first.

        Return None if no peer is live. Raise `OutOfSpaceError` if all are full, and `UnavailableError` if all
        fail.
        """
        peers = await self._rank_peers(min(location.size for location in locations), holders)
        if not peers:
            return None
        hedge_delay = max(_MIN_HEDGE_DELAY, _HEDGE_FACTOR * self._seconds_per_byte * _compute_cost(locations))
        requests: dict[asyncio.Task[Receipt | NearcubeError], Peer] = {}
        errors: list[NearcubeError] = []
        try:
            while peers or requests:
                if peers:
                    peer = peers.pop(0)
                    requests[self._start_request(peer, locations)] = peer
                finished, _ = await asyncio.wait(
                    requests, timeout=hedge_delay if peers else None, return_when=asyncio.FIRST_COMPLETED
                )
                if not finished:
                    metrics.HEDGED_COPIES.inc()
                    self._avoid_peer(peer)
                    hedge_delay *= _HEDGE_FACTOR  # If this node is the slow one, more requests only add load.
                for request in finished:
                    del requests[request]
                    result = request.result()
                    if isinstance(result, Receipt):
                        return result
                    errors.append(result)
        finally:
            for request in requests:
                request.cancel()
        if all(isinstance(error, OutOfSpaceError) for error in errors):
            raise OutOfSpaceError(f"no node has space for the second copy: {errors[0]}")
        raise UnavailableError(f"no node accepts the second copy: {errors[0]}")

    async def _rank_peers(self, byte_count: int, holders: Collection[str]) -> list[Peer]:
        nodes = await self._context.peer_table.get_nodes()
        now = time.monotonic()
        return sorted(
            (peer for peer in nodes.values() if peer.is_live and peer.name != self._context.settings.name),
            key=lambda peer: (
                peer.name not in holders,
                peer.is_draining,  # The last resort, so that a drain and a failure together stop no build.
                peer.free_bytes < byte_count,
                self._avoided_until.get(peer.name, now) > now,
                self._request_counts[peer.name],
                random.expovariate(peer.free_bytes + 1),  # Chooses in proportion to free space.
            ),
        )

    def _start_request(
        self, peer: Peer, locations: Sequence[ObjectLocation]
    ) -> asyncio.Task[Receipt | NearcubeError]:
        self._request_counts[peer.name] += 1  # Before another batch can rank the peers.
        request = asyncio.create_task(self._request_copies(peer, locations))
        request.add_done_callback(lambda _: self._request_counts.subtract([peer.name]))
        return request

    async def _request_copies(
        self, peer: Peer, locations: Sequence[ObjectLocation]
    ) -> Receipt | NearcubeError:
        start_time = time.monotonic()
        try:
            receipt = await request_copies(self._context, peer, locations)
            if not receipt.object_ids:
                raise UnavailableError(f"node {peer.name} cannot read from this node")
        except NearcubeError as error:
            logger.warning("Node %s did not store a second copy: %s", peer.name, error)
            self._avoid_peer(peer)
            return error
        # The cap keeps one pause of either node from disabling hedging.
        sample = min((time.monotonic() - start_time) / _compute_cost(locations), 8 * self._seconds_per_byte)
        self._seconds_per_byte += (sample - self._seconds_per_byte) / 8
        return receipt

    def _avoid_peer(self, peer: Peer) -> None:
        self._avoided_until[peer.name] = time.monotonic() + _AVOID_SECONDS
