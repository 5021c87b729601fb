"""Detects that the catalog has lost records, so that `gc` does not delete the objects that they named."""

import secrets
import zlib
from pathlib import Path

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog
from nearcube.catalog.retry import retry_unavailable
from nearcube.service.files import update_private_file

_IDENTITY_FILE_NAME = "catalog-identity"


async def record_recovery(catalog: Catalog) -> None:
    """Make `gc` refuse to run until an administrator confirms that the recovery is complete."""
    await retry_unavailable(catalog.commit, {}, {keys.RECOVERY: b""})


async def detect_replaced_catalog(catalog: Catalog, data_directory: Path, has_objects: bool) -> None:
    """Record a recovery if the objects in `data_directory` were saved under another catalog."""
    while (entry := await retry_unavailable(catalog.get_entry, keys.IDENTITY)) is None:
        identity = secrets.token_hex(16).encode()
        await retry_unavailable(catalog.commit, {keys.IDENTITY: 0}, {keys.IDENTITY: identity})
    path = data_directory / _IDENTITY_FILE_NAME
    content = path.read_bytes() if path.exists() else b""
    stored_identity = content.partition(b" ")[0]
    if has_objects and content == _append_checksum(stored_identity) and stored_identity != entry.value:
        await record_recovery(catalog)
    update_private_file(path, _append_checksum(entry.value))


def _append_checksum(identity: bytes) -> bytes:
    return b"%b %08x" % (identity, zlib.crc32(identity))
