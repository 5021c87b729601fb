import pytest

from tests.support.stac_server import start_stac_server


@pytest.fixture
def server():
    with start_stac_server() as server:
        yield server


@pytest.fixture
def other_server():
    with start_stac_server() as server:
        yield server
