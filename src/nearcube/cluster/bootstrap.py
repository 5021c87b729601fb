"""The first records of a catalog: its format version and the administrator token of client.toml."""

from nearcube.catalog import keys
from nearcube.catalog.connect import FORMAT_VERSION, open_catalog
from nearcube.catalog.retry import retry_unavailable
from nearcube.cluster.configuration import ClusterConfiguration
from nearcube.cluster.credentials import ADMIN_TOKEN_KEY_FILE, Credentials
from nearcube.cluster.daemon_settings import create_catalog_settings
from nearcube.spec.encoding import encode
from nearcube.spec.records import TokenRecord


async def bootstrap_catalog(configuration: ClusterConfiguration, credentials: Credentials) -> None:
    """Wait for the catalog and write the records that it never had. A revoked token stays revoked."""
    token_key = credentials.read_text(ADMIN_TOKEN_KEY_FILE)
    marker_key = keys.BOOTSTRAPS + token_key
    token_writes = {marker_key: b"", token_key: encode(TokenRecord(user="admin", role="admin"))}
    catalog = await open_catalog(create_catalog_settings(configuration, credentials))
    try:
        await retry_unavailable(catalog.commit, {keys.FORMAT: 0}, {keys.FORMAT: encode(FORMAT_VERSION)})
        await retry_unavailable(catalog.commit, {marker_key: 0}, token_writes)
    finally:
        await catalog.close()
