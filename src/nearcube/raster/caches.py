"""A cache whose capacity is a number of bytes."""

import random
import threading
from typing import Generic, TypeVar

Key = TypeVar("Key")
Value = TypeVar("Value")


class SizedCache(Generic[Key, Value]):
    """Thread-safe cache that evicts at random, because cyclic scans would never hit in an LRU cache."""

    def __init__(self, capacity_bytes: int) -> None:
        self._free_bytes = capacity_bytes
        self._entries: dict[Key, tuple[Value, int]] = {}
        self._lock = threading.Lock()

    def get(self, key: Key) -> Value | None:
        """Return the value of `key`, or None."""
        entry = self._entries.get(key)
        return entry[0] if entry else None

    def put(self, key: Key, value: Value, byte_count: int) -> None:
        """Store `value`, which occupies `byte_count` bytes."""
        with self._lock:
            if key in self._entries:
                self._free_bytes += self._entries.pop(key)[1]
            while self._entries and self._free_bytes < byte_count:
                self._free_bytes += self._entries.pop(random.choice(list(self._entries)))[1]
            self._entries[key] = value, byte_count
            self._free_bytes -= byte_count
