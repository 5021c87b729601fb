"""Catalog backups, which are independent of the back end.

A backup is one Zstandard frame, with a checksum, of a MessagePack `_Backup`. It holds no object data.
"""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Annotated

import msgspec
import zstandard

from nearcube.catalog import keys
from nearcube.catalog.connect import FORMAT_VERSION, create_catalog
from nearcube.catalog.interface import Catalog
from nearcube.catalog.limits import split_writes
from nearcube.catalog.recovery import record_recovery
from nearcube.errors import ConflictError, InvalidRequestError
from nearcube.service.files import write_private_file
from nearcube.spec.encoding import Record, decode, digest_bytes, encode
from nearcube.spec.settings import CatalogSettings

# These describe running processes, and mean nothing in the catalog that a backup is restored into.
_TRANSIENT_PREFIXES = (
    keys.BACKUP,
    keys.LEADER,
    keys.SEQUENCE,
    keys.CONTROLLERS,
    keys.HEARTBEATS,
    keys.ARCHIVES,
    keys.UNITS,
    keys.REPORTS,
)
_NEW_CATALOG_PREFIXES = (keys.FORMAT, keys.BOOTSTRAPS, keys.TOKENS, keys.BACKUP)


class _Backup(Record, frozen=True):
    format_version: Annotated[int, msgspec.Meta(le=FORMAT_VERSION)]
    values: dict[str, bytes]


@asynccontextmanager
async def _connect_catalog(settings: CatalogSettings) -> AsyncIterator[Catalog]:
    catalog = create_catalog(settings)
    try:
        yield catalog
    finally:
        await catalog.close()


async def _read_consistent_copy(catalog: Catalog) -> dict[str, bytes]:
    """Return every value as of one revision: a scan, corrected by the changes made during it."""
    start_revision = await catalog.get_revision()
    values = {entry.key: entry.value async for page in catalog.scan_prefix("") for entry in page}
    end_revision = await catalog.commit({keys.RESTORE: 0}, {keys.BACKUP: b""})
    if end_revision is None:
        raise ConflictError("The catalog is partly restored and cannot be backed up")
    async for changes in catalog.watch_prefix("", start_revision):
        for entry in changes:
            if entry.deleted:
                values.pop(entry.key, None)
            else:
                values[entry.key] = entry.value
        if changes[-1].revision >= end_revision:
            break
    return values


async def back_up_catalog(settings: CatalogSettings, path: Path) -> int:
    """Write a backup to `path`, and return its number of records."""
    async with _connect_catalog(settings) as catalog:
        values = await _read_consistent_copy(catalog)
    values = {key: value for key, value in values.items() if not key.startswith(_TRANSIENT_PREFIXES)}
    compressor = zstandard.ZstdCompressor(write_checksum=True)
    write_private_file(path, compressor.compress(encode(_Backup(FORMAT_VERSION, values))))
    return len(values)


async def restore_catalog(settings: CatalogSettings, path: Path) -> int:
    """Load the backup at `path` into an unused catalog, and return its number of records.

    An interrupted restore can be repeated with the same backup.
    """
    data = path.read_bytes()
    try:
        values = decode(zstandard.decompress(data), _Backup).values
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise InvalidRequestError(f"{path} is not a backup that this release can read: {error}") from error
    digest = digest_bytes(data).encode()
    async with _connect_catalog(settings) as catalog:
        marker = await catalog.get_entry(keys.RESTORE)
        if marker is None:
            await _check_unused(catalog)
        elif marker.value != digest:
            raise ConflictError("The catalog is partly restored from another backup; repeat that restore")
        revision = await catalog.commit({keys.LEADER: 0}, {keys.RESTORE: digest})
        for writes in split_writes([*(values | {keys.RECOVERY: b""}).items(), (keys.RESTORE, None)]):
            if revision is None or await catalog.commit({keys.RESTORE: revision}, writes) is None:
                raise ConflictError("A controller or another restore is using the catalog")
    return len(values)


async def record_lost_writes(settings: CatalogSettings) -> None:
    """Make `gc` ask for a confirmation, after a recovery without some members."""
    async with _connect_catalog(settings) as catalog:
        await record_recovery(catalog)


async def _check_unused(catalog: Catalog) -> None:
    async for page in catalog.scan_prefix(""):
        for entry in page:
            if not entry.key.startswith(_NEW_CATALOG_PREFIXES):
                raise ConflictError(
                    f"The catalog has been used: it holds {entry.key!r}. Restore into a new catalog that was"
                    " started with --catalog-only"
                )
