"""Opening the configured catalog back end."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog
from nearcube.catalog.sqlite import SqliteCatalog
from nearcube.errors import ConflictError, NearcubeError, UnavailableError
from nearcube.spec.encoding import decode
from nearcube.spec.settings import CatalogSettings

T = TypeVar("T")

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1  # Of the keys and records; the value of `keys.FORMAT`.


def create_catalog(settings: CatalogSettings) -> Catalog:
    """Return the configured back end without contacting it."""
    if settings.sqlite_path is not None:
        return SqliteCatalog(Path(settings.sqlite_path))
    from nearcube.catalog.etcd import EtcdCatalog  # Only this back end pays for importing gRPC.

    return EtcdCatalog(settings)


async def retry_until_available(operation: Callable[[], Awaitable[T]]) -> T:
    """Repeat the idempotent `operation` for as long as it raises `UnavailableError`."""
    while True:
        try:
            return await operation()
        except UnavailableError as error:
            logger.info("Waiting for the catalog: %s", error)
            await asyncio.sleep(0.1)


async def open_catalog(settings: CatalogSettings) -> Catalog:
    """Return the catalog once it answers. A newer format and a partial restore are refused."""
    catalog = create_catalog(settings)
    try:
        entries = await retry_until_available(lambda: catalog.get_entries([keys.FORMAT, keys.RESTORE]))
        if keys.RESTORE in entries:
            raise ConflictError("The catalog is partly restored; run `nearcube catalog restore` again")
        if keys.FORMAT in entries and (version := decode(entries[keys.FORMAT].value, int)) > FORMAT_VERSION:
            raise NearcubeError(
                f"The catalog has format version {version}; this release reads up to {FORMAT_VERSION}"
            )
    except BaseException:
        await catalog.close()
        raise
    return catalog
