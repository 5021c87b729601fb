"""Concurrent calls: awaiting all of them, and combining them into batches."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Generic, TypeVar

T = TypeVar("T")
Result = TypeVar("Result")


async def gather_results(calls: Iterable[Awaitable[T]]) -> list[T]:
    """Run `calls` concurrently. Unlike `asyncio.gather`, raise an error only after all of them have ended."""
    results = []
    for outcome in await asyncio.gather(*calls, return_exceptions=True):
        if isinstance(outcome, BaseException):
            raise outcome
        results.append(outcome)
    return results


class Batcher(Generic[T, Result]):
    """Runs `send` on one batch at a time. The items that arrive meanwhile form the next batch."""

    def __init__(self, send: Callable[[list[T]], Awaitable[Sequence[Result]]], max_weight: int) -> None:
        self._send = send
        self._max_weight = max_weight
        self._waiting: deque[tuple[T, int, asyncio.Future[Result]]] = deque()
        self._sender: asyncio.Task[None] | None = None

    async def submit(self, item: T, weight: int = 1) -> Result:
        """Return the result of `item`. If a batch fails, the items that waited for it fail with it."""
        result = asyncio.Future[Result]()
        self._waiting.append((item, weight, result))
        if self._sender is None or self._sender.done():
            self._sender = asyncio.create_task(self._send_batches())
        return await result

    async def _send_batches(self) -> None:
        while self._waiting:
            items, futures, total_weight = [], [], 0
            while self._waiting and total_weight < self._max_weight:
                item, weight, future = self._waiting.popleft()
                if not future.done():
                    items.append(item)
                    futures.append(future)
                    total_weight += weight
            try:
                for future, result in zip(futures, await self._send(items) if items else (), strict=True):
                    if not future.done():
                        future.set_result(result)
            except Exception as error:
                for future in (*futures, *(future for _, _, future in self._waiting)):
                    if not future.done():
                        future.set_exception(error)
