"""Reusable buffers, which spare the pixel path the page faults of fresh memory, and records for kernels."""

import math
import threading
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

_ALIGNMENT = 64
_SLACK_BYTES = 1024  # Vector loads and stores may run past the end of an array.
_MAX_RETAINED_BYTES = 160 << 20


class _Buffers(threading.local):
    def __init__(self) -> None:
        self.by_name: dict[str, NDArray[np.uint8]] = {}


_buffers = _Buffers()


def get_buffer(name: str, shape: tuple[int, ...], dtype: DTypeLike = np.uint8) -> NDArray[Any]:
    """Return an uninitialised array, which the thread's next call with the same `name` may overwrite."""
    byte_count = math.prod(shape) * np.dtype(dtype).itemsize + _SLACK_BYTES
    buffer = _buffers.by_name.get(name)
    if buffer is None or len(buffer) < byte_count:
        allocation = np.empty(byte_count + byte_count // 8 + _ALIGNMENT, np.uint8)
        buffer = _buffers.by_name[name] = allocation[-get_address(allocation) % _ALIGNMENT :]
    return np.ndarray(shape, dtype, buffer)


def trim_buffers() -> None:
    """Free the thread's buffers if an unusually large cell has grown them."""
    if sum(map(len, _buffers.by_name.values())) > _MAX_RETAINED_BYTES:
        _buffers.by_name.clear()


def get_address(array: NDArray[Any]) -> int:
    """Return the address of the first element of `array`."""
    return array.ctypes.data


def round_up(value: int, multiple: int) -> int:
    """Return the smallest multiple of `multiple` that is not below `value`."""
    return -(-value // multiple) * multiple


class KernelRecord:
    """One value of a structured `dtype`, at `address`. Omitted fields are 0.

    A field that is given a C-contiguous array or a record holds its address and keeps it alive.
    """

    __slots__ = ("_fields", "_row", "address", "byte_count")

    def __init__(self, dtype: np.dtype[np.void], **fields: Any) -> None:
        self._fields = fields
        self.byte_count: int = dtype.itemsize
        values = []
        for name in dtype.names or ():
            value = fields.get(name, 0)
            if isinstance(value, np.ndarray):
                if not value.flags.c_contiguous:
                    raise ValueError(f"the array of field {name} is not C-contiguous")
                self.byte_count += value.nbytes
                value = get_address(value)
            elif isinstance(value, KernelRecord):
                self.byte_count += value.byte_count
                value = value.address
            values.append(value)
        self._row = np.array(tuple(values), dtype)
        self.address: int = get_address(self._row)
