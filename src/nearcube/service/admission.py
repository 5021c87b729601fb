"""Fair sharing of a node's processes and memory between users and jobs."""

import asyncio
import bisect
import itertools
from collections import deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field


@dataclass(eq=False)
class _Request:
    amount: int
    rank: tuple[int, ...]
    is_granted: asyncio.Event = field(default_factory=asyncio.Event)


@dataclass
class _Share:
    """A user or a job that holds or waits for capacity."""

    used: int = 0
    waiting_count: int = 0
    last_grant: int = 0
    jobs: dict[str, "_Share"] = field(default_factory=dict)
    requests: deque[_Request] = field(default_factory=deque)


def _select_share(shares: dict[str, _Share]) -> _Share | None:
    waiting = (share for share in shares.values() if share.waiting_count)
    return min(waiting, key=lambda share: (share.used, share.last_grant), default=None)


class FairSemaphore:
    """Grants capacity to the user who holds least, then to that user's job that holds least, then in order.

    A request that does not fit yet is not overtaken by smaller ones behind it.
    """

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.used = 0
        self._users: dict[str, _Share] = {}
        self._grant_numbers = itertools.count(1)

    @property
    def waiting_count(self) -> int:
        """Number of requests that are not granted yet."""
        return sum(share.waiting_count for share in self._users.values())

    @asynccontextmanager
    async def acquire(
        self, user: str, job_id: str, amount: int = 1, rank: tuple[int, ...] = ()
    ) -> AsyncIterator[None]:
        """Hold `amount`, or the whole capacity if that is less. Within a job, a lower `rank` goes first."""
        request = _Request(min(amount, self.capacity), rank)
        user_share = self._users.setdefault(user, _Share())
        job_share = user_share.jobs.setdefault(job_id, _Share())
        bisect.insort(job_share.requests, request, key=lambda queued: queued.rank)
        for share in user_share, job_share:
            share.waiting_count += 1
        try:
            self._grant_requests()
            await request.is_granted.wait()
            yield
        finally:
            if request.is_granted.is_set():
                self.used -= request.amount
            else:
                job_share.requests.remove(request)
            for shares, name in (user_share.jobs, job_id), (self._users, user):
                share = shares[name]
                if request.is_granted.is_set():
                    share.used -= request.amount
                else:
                    share.waiting_count -= 1
                if not share.used and not share.waiting_count:
                    del shares[name]
            self._grant_requests()

    def _grant_requests(self) -> None:
        while (user_share := _select_share(self._users)) and (job_share := _select_share(user_share.jobs)):
            if self.used + job_share.requests[0].amount > self.capacity:
                return
            request = job_share.requests.popleft()
            request.is_granted.set()
            self.used += request.amount
            for share in user_share, job_share:
                share.used += request.amount
                share.waiting_count -= 1
                share.last_grant = next(self._grant_numbers)
