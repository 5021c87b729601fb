import asyncio
import os

import pytest

from nearcube.storage.marker import ObjectHeader
from nearcube.worker.pool import WorkerPool
from nearcube.worker.tasks import CubeTask, TaskFailedError


def create_task(output_path, base_path):
    """Return a task that does nothing but open `base_path`."""
    header = ObjectHeader("0" * 64, "a", "cube")
    return CubeTask(header, str(output_path), None, str(base_path), None, None, [], b"\x80", ())


async def test_a_hung_or_cancelled_worker_fails_only_its_own_task(tmp_path, monkeypatch):
    monkeypatch.setattr("nearcube.worker.pool.HANG_TIMEOUT", 0.5)
    os.mkfifo(tmp_path / "fifo")  # Opening it blocks.
    pool = WorkerPool("node0")
    await pool.start()
    try:
        hung, cancelled = (
            asyncio.create_task(pool.run_task(create_task(tmp_path / name, tmp_path / "fifo")))
            for name in ("hung", "cancelled")
        )
        await asyncio.sleep(0.2)
        cancelled.cancel()
        with pytest.raises(TaskFailedError, match="made no progress") as failure:
            await hung
        assert failure.value.reason == "worker_crashed"
        monkeypatch.undo()
        with pytest.raises(TaskFailedError, match="FileNotFoundError"):
            await pool.run_task(create_task(tmp_path / "next", tmp_path / "absent"))
        with pytest.raises(OSError, match=r"No such device|not configured"):  # No worker still waits for it.
            os.open(tmp_path / "fifo", os.O_WRONLY | os.O_NONBLOCK)
    finally:
        pool.close()
