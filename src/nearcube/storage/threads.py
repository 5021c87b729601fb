"""Thread pools for the object store's blocking calls."""

import asyncio
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

T = TypeVar("T")
Result = TypeVar("Result")
Arguments = TypeVarTuple("Arguments")


class ThreadPool:
    """Runs blocking functions for coroutines."""

    def __init__(self, name: str, thread_count: int) -> None:
        self._executor = ThreadPoolExecutor(thread_count, name)

    def start(self, function: Callable[[*Arguments], object], *arguments: *Arguments) -> None:
        """Call `function(*arguments)` without waiting for it."""
        self._executor.submit(function, *arguments)

    async def run(self, function: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
        """Return `function(*arguments)`."""
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)

    async def map(self, function: Callable[[T], Result], items: Iterable[T]) -> list[Result]:
        """Apply `function` to each of `items`, in one thread."""
        return await self.run(lambda: [function(item) for item in items])


# A download waits for another node's read. In one shared pool, two nodes' downloads could occupy every thread
# and wait for each other; and reads would queue behind fsyncs.
DISK_THREADS = ThreadPool("object-disk", 64)
READ_THREADS = ThreadPool("object-read", 32)
DOWNLOAD_THREADS = ThreadPool("object-download", 32)
