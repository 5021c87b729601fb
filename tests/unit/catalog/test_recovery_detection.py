from nearcube.catalog import keys
from nearcube.catalog.connect import open_catalog
from nearcube.catalog.recovery import detect_replaced_catalog
from nearcube.spec.settings import CatalogSettings
from tests.support.storage import flip_bit


async def test_another_identity_is_a_recovery_but_a_damaged_file_is_not(tmp_path):
    catalog = await open_catalog(CatalogSettings(sqlite_path=str(tmp_path / "catalog.sqlite")))
    await detect_replaced_catalog(catalog, tmp_path, has_objects=True)
    flip_bit(tmp_path / "catalog-identity", 0)
    await detect_replaced_catalog(catalog, tmp_path, has_objects=True)
    assert await catalog.get_entry(keys.RECOVERY) is None
    await catalog.commit({}, {keys.IDENTITY: None})
    await detect_replaced_catalog(catalog, tmp_path, has_objects=True)
    assert await catalog.get_entry(keys.RECOVERY)
    await catalog.close()
