"""Decorators that compile kernels and cache their machine code on disk."""

import contextlib
import fcntl
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import xxhash
from numba.core.caching import FunctionCache
from numba.core.compiler_lock import global_compiler_lock

Function = TypeVar("Function", bound=Callable[..., Any])

# Kernels allocate nothing, so they run without reference counting. Without fastmath, floating-point results
# are the same on every CPU.
_OPTIONS = {"nogil": True, "error_model": "numpy", "no_cfunc_wrapper": True, "_nrt": False}
LOCK_TIMEOUT = 30.0  # Seconds after which a process compiles without the lock, whose holder may be paused.
_LOCK_POLL_INTERVAL = 0.02
_SOURCE_DIGEST = xxhash.xxh32_hexdigest(
    b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py")))
)


class _VerifiedCache(FunctionCache):  # type: ignore[misc]
    """Numba's disk cache, in which a damaged entry or a failed write only costs a compilation.

    A miss locks the function's cache, so that of several processes one compiles and the others load.
    """

    _lock_descriptor: int | None = None

    @contextlib.contextmanager
    def guard_compilation(self) -> Iterator[None]:
        """Release the lock of a miss at the end of the block."""
        with global_compiler_lock:
            try:
                yield
            finally:
                descriptor, self._lock_descriptor = self._lock_descriptor, None
                if descriptor is not None:
                    os.close(descriptor)

    def load_overload(self, argument_types: Any, target_context: Any) -> Any:
        if result := self._load_verified(argument_types, target_context):
            return result
        with contextlib.suppress(OSError):
            self._acquire_lock()
        return self._load_verified(argument_types, target_context)

    def save_overload(self, argument_types: Any, result: Any) -> None:
        with contextlib.suppress(OSError):
            super().save_overload(argument_types, result)

    def _acquire_lock(self) -> None:
        path = Path(self.cache_path, f"{self._py_func.__name__}.lock")
        self._lock_descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
        deadline = time.monotonic() + LOCK_TIMEOUT
        while time.monotonic() < deadline:
            with contextlib.suppress(BlockingIOError):
                return fcntl.flock(self._lock_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            time.sleep(_LOCK_POLL_INTERVAL)

    def _load_verified(self, argument_types: Any, target_context: Any) -> Any:
        try:
            result = super().load_overload(argument_types, target_context)
        except Exception:  # Numba does not sync its files, so a power loss can truncate them.
            with contextlib.suppress(OSError):
                self.flush()
            return None
        # Processes that save two signatures at once can both choose the same file name.
        return result if result and tuple(result.signature.args) == tuple(argument_types) else None


def kernel(function: Function) -> Function:
    """Compile `function` at its first call from Python."""
    # Numba notices changes to the function's own file only. The name selects the cache file.
    function.__qualname__ += f"_{_SOURCE_DIGEST}"
    dispatcher = numba.njit(**_OPTIONS)(function)
    with contextlib.suppress(RuntimeError):  # No cache directory is writable.
        dispatcher._cache = _VerifiedCache(function)
        dispatcher.compile = dispatcher._cache.guard_compilation()(dispatcher.compile)
    return cast(Function, dispatcher)


def subroutine(function: Function) -> Function:
    """Compile `function` for calls from kernels only."""
    return cast(Function, numba.njit(no_cpython_wrapper=True, **_OPTIONS)(function))


def inline(function: Function) -> Function:
    """Compile `function` into each kernel or subroutine that calls it."""
    return cast(Function, numba.njit(no_cpython_wrapper=True, forceinline=True, **_OPTIONS)(function))


def intrinsic(definition: Callable[..., Any]) -> Callable[..., Any]:
    """Define a function by `definition`, which returns a signature and a generator of LLVM IR."""
    return cast(Callable[..., Any], numba.extending.intrinsic(definition))
