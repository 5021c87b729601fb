import contextlib
import functools
import itertools

import numpy as np
import pytest

from nearcube.models.fork_server import ForkServer
from nearcube.models.runner import ModelRunner
from tests.support.models import GEOBOX, NODATA, check_model, write_cube, write_files


@pytest.fixture(scope="session")
def fork_server(tmp_path_factory):
    directory = tmp_path_factory.mktemp("runners") / ("longer_than_sockaddr_un" * 4)
    with contextlib.closing(ForkServer(directory)) as server:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("NEARCUBE_TOKEN", "secret")
            server.start()
        yield server


@pytest.fixture
def runner(fork_server):
    with ModelRunner(fork_server.socket_path) as model_runner:
        yield model_runner


@pytest.fixture(scope="session")
def stored_values():
    values = np.random.default_rng(0).integers(0, 5000, (2, 3, GEOBOX.height, GEOBOX.width), dtype=np.int16)
    values[:, :, 0, 0] = values[:, 1, 0, 1] = NODATA
    return values


@pytest.fixture(scope="session")
def reflectance(stored_values):
    return np.where(stored_values == NODATA, np.nan, stored_values * 1e-4).astype(np.float32)


@pytest.fixture(scope="session")
def cube_path(tmp_path_factory, stored_values):
    return write_cube(tmp_path_factory.mktemp("cube") / "cube", stored_values)


@pytest.fixture
def load_request(runner, tmp_path):
    return functools.partial(check_model, runner, tmp_path / "bundles")


@pytest.fixture
def load_files(load_request, tmp_path):
    counter = itertools.count()

    def load(texts, **options):
        return load_request(model={"path": write_files(tmp_path / str(next(counter)), texts), **options})

    return load


@pytest.fixture
def load_statements(load_files):
    """Load a model whose entry point has the given statements."""

    def load(*statements, **options):
        header = "import ctypes, mmap, os, subprocess, sys, time\nimport numpy as np\nstate = []\n"
        body = "".join(f"    {statement}\n" for statement in statements)
        return load_files({"model.py": f"{header}def predict(cube, **params):\n{body}"}, **options)

    return load
