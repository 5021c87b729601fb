import numba
import numpy as np
import pytest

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
