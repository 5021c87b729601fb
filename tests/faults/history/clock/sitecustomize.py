"""Shifts `time.time` and `time.time_ns` in each Python process that has this directory on PYTHONPATH.

The offset is the int64 of seconds in the file CLOCK_OFFSET_FILE, and may change at any time.
"""

import mmap
import os
import time

if "CLOCK_OFFSET_FILE" in os.environ:
    with open(os.environ["CLOCK_OFFSET_FILE"], "rb") as file:
        _offset = memoryview(mmap.mmap(file.fileno(), 8, access=mmap.ACCESS_READ)).cast("q")
    _get_real_nanoseconds = time.time_ns
    time.time_ns = lambda: _get_real_nanoseconds() + _offset[0] * 10**9
    time.time = lambda: time.time_ns() / 1e9
