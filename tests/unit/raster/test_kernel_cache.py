import fcntl
import threading

import numba
import numpy as np
import pytest

from nearcube.raster.kernels import jit
from nearcube.raster.kernels.jit import kernel


def get_first(values):
    return values[0]


def check_both_signatures():
    compiled = kernel(get_first)
    get_first.__qualname__ = "get_first"
    assert [compiled(np.array([7], dtype)) for dtype in ("int32", "float32")] == [7, 7]
    return sum(compiled.stats.cache_hits.values())


@pytest.fixture(autouse=True)
def filled_cache(tmp_path, monkeypatch):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path))
    assert [check_both_signatures(), check_both_signatures()] == [0, 2]


@pytest.mark.parametrize("pattern", ["*.nbi", "*.nbc"])
def test_truncated_cache_is_rewritten(tmp_path, pattern):
    for path in tmp_path.rglob(pattern):
        path.write_bytes(b"")
    assert [check_both_signatures(), check_both_signatures()] == [0, 2]


def test_code_of_another_signature_is_not_run(tmp_path):
    first, second = tmp_path.rglob("*.nbc")
    first.write_bytes(second.read_bytes())
    assert [check_both_signatures(), check_both_signatures()] == [1, 2]


def test_a_miss_waits_for_the_process_that_compiles(tmp_path):
    (index_path,) = tmp_path.rglob("*.nbi")
    hidden_path = index_path.rename(tmp_path / "hidden")
    with next(tmp_path.rglob("*.lock")).open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        threading.Timer(0.3, lambda: (hidden_path.rename(index_path), lock.close())).start()
        assert check_both_signatures() == 2


def test_a_paused_lock_holder_only_delays_compilation(tmp_path, monkeypatch):
    monkeypatch.setattr(jit, "LOCK_TIMEOUT", 0.1)
    next(tmp_path.rglob("*.nbi")).unlink()
    with next(tmp_path.rglob("*.lock")).open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert check_both_signatures() == 0
