"""Bearer tokens. The catalog holds only their digests."""

import hmac
import secrets

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog
from nearcube.catalog.mirror import follow_prefix
from nearcube.errors import AuthenticationError, UnavailableError
from nearcube.spec.encoding import decode, digest_bytes
from nearcube.spec.records import TokenRecord

CLUSTER_CALLER = TokenRecord(user="cluster", role="cluster")


def generate_token() -> str:
    """Return a new token with 256 random bits."""
    return "nc_" + secrets.token_urlsafe(32)


def get_token_key(token: str) -> str:
    """Return the catalog key of the `TokenRecord` of `token`."""
    return keys.TOKENS + digest_bytes(token.encode())


class TokenTable:
    """A daemon's copy of the token records."""

    def __init__(self, catalog: Catalog, cluster_token: str) -> None:
        self._catalog = catalog
        self._cluster_token = cluster_token.encode()
        self._values: dict[str, bytes] = {}
        self._is_bootstrapped = False

    async def run(self) -> None:
        """Follow the creation and revocation of tokens until cancelled."""
        async for is_snapshot, entries in follow_prefix(self._catalog, keys.TOKENS):
            self._is_bootstrapped |= bool(entries)
            if is_snapshot:
                self._values.clear()
            for entry in entries:
                if entry.deleted:
                    self._values.pop(entry.key, None)
                else:
                    self._values[entry.key] = entry.value

    async def authenticate(self, token: str) -> TokenRecord:
        """Return the holder of `token`, or raise `AuthenticationError`.

        A token that is not in the copy is looked up in the catalog, so a new token works at once.
        """
        if hmac.compare_digest(token.encode(), self._cluster_token):
            return CLUSTER_CALLER
        key = get_token_key(token)
        if key in self._values:
            return decode(self._values[key], TokenRecord)
        self._is_bootstrapped = self._is_bootstrapped or bool(await self._catalog.read_prefix(keys.TOKENS))
        if not self._is_bootstrapped:
            raise UnavailableError("The cluster is starting, and has not registered its first token yet")
        # Not cached: the watch may deliver the token's revocation before this read returns.
        entry = await self._catalog.get_entry(key)
        if entry is None:
            raise AuthenticationError("The token is unknown or revoked")
        return decode(entry.value, TokenRecord)
