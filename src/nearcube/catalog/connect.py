"""Opening the configured catalog back end."""

from pathlib import Path

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog
from nearcube.catalog.retry import retry_unavailable
from nearcube.catalog.sqlite import SqliteCatalog
from nearcube.errors import ConflictError, NearcubeError
from nearcube.spec.encoding import decode
from nearcube.spec.settings import CatalogSettings

FORMAT_VERSION = 1  # Of the keys and records; the value of `keys.FORMAT`.


def create_catalog(settings: CatalogSettings) -> Catalog:
    """Return the configured back end without contacting it."""
    if settings.sqlite_path is not None:
        return SqliteCatalog(Path(settings.sqlite_path))
    from nearcube.catalog.etcd import EtcdCatalog  # Only this back end pays for importing gRPC.

    return EtcdCatalog(settings)


async def open_catalog(settings: CatalogSettings) -> Catalog:
    """Return the catalog once it answers. A newer format and a partial restore are refused."""
    catalog = create_catalog(settings)
    try:
        entries = await retry_unavailable(catalog.get_entries, [keys.FORMAT, keys.RESTORE])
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
