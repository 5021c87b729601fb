"""CPU and wall time of writing, syncing and reading back objects: `write_modes.py DIRECTORY`."""

import mmap
import os
import sys
import tempfile
import time

CHUNK = os.urandom(400 << 10)
CHUNK_COUNT = 120
OBJECT_COUNT = 30
BUFFER = memoryview(mmap.mmap(-1, 10 * len(CHUNK), mmap.MAP_PRIVATE))


def write_object(path, mode, read_count):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | (os.O_DIRECT if mode == "direct" else 0))
    for index in range(CHUNK_COUNT):
        if mode != "direct":
            os.write(descriptor, CHUNK)
            continue
        BUFFER[index % 10 * len(CHUNK) :][: len(CHUNK)] = CHUNK
        if index % 10 == 9:
            os.write(descriptor, BUFFER)
    os.fsync(descriptor)
    for index in range(read_count * CHUNK_COUNT):
        os.preadv(descriptor, [BUFFER[: len(CHUNK)]], index % CHUNK_COUNT * len(CHUNK))
        assert BUFFER[:64] == CHUNK[:64]
    if mode == "buffered+drop":
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(descriptor)


for read_count in 0, 2:
    for mode in ["buffered", "buffered+drop", "direct"] * 3:
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
            cpu_start, wall_start = time.process_time(), time.perf_counter()
            for index in range(OBJECT_COUNT):
                write_object(f"{directory}/{index}", mode, read_count)
            gigabytes = OBJECT_COUNT * CHUNK_COUNT * len(CHUNK) / 1e9
            cpu_seconds = (time.process_time() - cpu_start) / gigabytes
            wall_seconds = (time.perf_counter() - wall_start) / gigabytes
        print(f"{read_count} reads {mode:14} {cpu_seconds:.3f} CPU-s/GB {wall_seconds:.2f} s/GB")
