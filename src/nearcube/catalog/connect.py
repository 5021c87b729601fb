"""Opening the configured catalog back end."""

import asyncio
import logging
from pathlib import Path

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog
from nearcube.catalog.sqlite import SqliteCatalog
from nearcube.errors import NearcubeError, UnavailableError
from nearcube.spec.encoding import decode
from nearcube.spec.settings import CatalogSettings

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1  # Of the keys and records; the value of `keys.FORMAT`.


async def open_catalog(settings: CatalogSettings) -> Catalog:
    """Return the catalog once it answers, waiting through an outage. A newer format is refused."""
    catalog: Catalog
    if settings.sqlite_path is not None:
        catalog = SqliteCatalog(Path(settings.sqlite_path))
    else:
        from nearcube.catalog.etcd import EtcdCatalog  # Only this back end pays for importing gRPC.

        catalog = EtcdCatalog(settings)
    try:
        await _check_format(catalog)
    except BaseException:
        await catalog.close()
        raise
    return catalog


async def _check_format(catalog: Catalog) -> None:
    while True:
        try:
            entry = await catalog.get_entry(keys.FORMAT)
            break
        except UnavailableError as error:
            logger.info("Waiting for the catalog: %s", error)
            await asyncio.sleep(0.1)
    if entry and (version := decode(entry.value, int)) > FORMAT_VERSION:
        raise NearcubeError(
            f"The catalog has format version {version}; this release reads up to {FORMAT_VERSION}"
        )
