import pytest

from tests.support.storage import start_storage_nodes


@pytest.fixture
async def two_nodes(tmp_path):
    async with start_storage_nodes(tmp_path, 2) as nodes:
        yield nodes


@pytest.fixture
async def three_nodes(tmp_path):
    async with start_storage_nodes(tmp_path, 3) as nodes:
        yield nodes
