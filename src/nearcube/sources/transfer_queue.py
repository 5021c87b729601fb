"""A queue that shares a resource fairly by user, then by job, and serves each job's oldest work first."""

import heapq
import itertools
from collections import Counter
from typing import Generic, NamedTuple, TypeVar

T = TypeVar("T")


class Ticket(NamedTuple):
    """The owner of some work, and its position in the job's order."""

    user: str
    job_id: str
    sequence: int


class FairQueue(Generic[T]):
    """Picks the user, then the job, that holds the fewest slots; of equals, the one served least recently."""

    def __init__(self) -> None:
        self._heaps: dict[str, dict[str, list[tuple[int, int, int, T]]]] = {}  # By user and job id.
        self._user_slots: Counter[str] = Counter()
        self._job_slots: Counter[str] = Counter()
        self._counter = itertools.count()

    def __bool__(self) -> bool:
        return bool(self._heaps)

    def push(self, ticket: Ticket, item: T, rank: int = 0) -> None:
        """Add `item`. Within a job, a lower `rank` goes first, and then a lower `ticket.sequence`."""
        heap = self._heaps.setdefault(ticket.user, {}).setdefault(ticket.job_id, [])
        heapq.heappush(heap, (rank, ticket.sequence, next(self._counter), item))

    def pop(self) -> T:
        """Remove the next item. Its owner holds a slot until `release`."""
        user = min(self._heaps, key=self._user_slots.__getitem__)
        jobs = self._heaps.pop(user)
        job_id = min(jobs, key=self._job_slots.__getitem__)
        heap = jobs.pop(job_id)
        item = heapq.heappop(heap)[-1]
        # Reinsertion moves the job and the user behind the others.
        if heap:
            jobs[job_id] = heap
        if jobs:
            self._heaps[user] = jobs
        self._user_slots[user] += 1
        self._job_slots[job_id] += 1
        return item

    def release(self, ticket: Ticket) -> None:
        """Return the slot of an item that `pop` returned."""
        for slots, key in ((self._user_slots, ticket.user), (self._job_slots, ticket.job_id)):
            slots[key] -= 1
            if not slots[key]:
                del slots[key]
