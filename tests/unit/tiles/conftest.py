import pytest

from nearcube.catalog.connect import open_catalog
from nearcube.spec.settings import CatalogSettings
from tests.support.tiles import start_file_server


@pytest.fixture
def server():
    with start_file_server() as running_server:
        yield running_server


@pytest.fixture
def catalog_settings(tmp_path):
    return CatalogSettings(sqlite_path=str(tmp_path / "catalog.sqlite"))


@pytest.fixture
async def catalog(catalog_settings):
    open_instance = await open_catalog(catalog_settings)
    yield open_instance
    await open_instance.close()
