"""Authorization of each request to an archive, at the time that it is sent."""

from collections.abc import Mapping
from posixpath import basename
from typing import Any
from urllib.parse import unquote, urlsplit

import msgspec

from nearcube.sources.connections import ArchivePool
from nearcube.sources.credentials import OAuthSession, TokenCache, read_secret, request_sas_token
from nearcube.sources.errors import ArchiveResponseError
from nearcube.sources.hrefs import (
    SIGNING_ITEM_MARKER,
    append_query,
    get_origin,
    is_http_url,
    remove_credentials,
    resolve_remote_href,
    select_href,
)
from nearcube.sources.item_lookup import read_item_page
from nearcube.sources.responses import describe_url, open_response, read_document
from nearcube.sources.s3 import S3Signer
from nearcube.sources.stac import Document
from nearcube.spec.source import BearerAuth, OAuth, SasAuth, Source

_PLANETARY_COMPUTER = "https://planetarycomputer.microsoft.com"
_SIGNED_URL_LIFETIME = 60.0  # Seconds. A signature that expires sooner is replaced after its 403.


class ArchiveAccess:
    """Adds a source's credentials to requests for its own origins and buckets. Thread-safe."""

    def __init__(self, source: Source) -> None:
        self._origins = {get_origin(url) for url in (source.url, *source.credential_origins) if url}
        self._auth = source.auth
        if self._auth is None and get_origin(_PLANETARY_COMPUTER) in self._origins:
            self._auth = SasAuth(f"{_PLANETARY_COMPUTER}/api/sas/v1/token")
        self._pool = ArchivePool()
        self._s3_settings = source.s3
        self._s3 = S3Signer(source.s3)
        self._oauth = OAuthSession(self._auth, self._pool) if isinstance(self._auth, OAuth) else None
        self._tokens: TokenCache[str] = TokenCache()
        self._signed_urls: TokenCache[dict[tuple[str, str], str]] = TokenCache()

    def authorize(
        self, href: str, method: str = "GET", headers: Mapping[str, str] | None = None
    ) -> tuple[str, dict[str, str]]:
        """Return the HTTP URL and the headers with which to request `href`. Neither may be logged.

        Call it for every attempt and every redirect. It blocks while a token is requested, and then may raise
        TransientArchiveError; any other ArchiveUnavailableError is final.
        """
        headers = dict(headers or {})
        if href.startswith("s3://"):
            return self._s3.sign_request(href, method, headers)
        url, _, reference = href.partition(SIGNING_ITEM_MARKER)
        if reference.count(",") == 2:
            url = self._sign_from_item(url, *map(unquote, reference.split(",")))
        return self._add_credentials(url, headers)

    def invalidate(self) -> None:
        """Discard cached tokens and signatures, after a 401 or 403. Does not block."""
        self._tokens.clear()
        self._signed_urls.clear()

    def _add_credentials(self, url: str, headers: dict[str, str]) -> tuple[str, dict[str, str]]:
        if not is_http_url(url):
            raise ArchiveResponseError(f"{describe_url(url)!r} is not an HTTP, HTTPS or S3 URL")
        if isinstance(self._auth, SasAuth):
            return self._add_sas_token(self._auth, url), headers
        if get_origin(url) in self._origins:
            if isinstance(self._auth, BearerAuth):
                headers["Authorization"] = f"Bearer {read_secret(self._auth.token)}"
            elif self._oauth:
                headers["Authorization"] = f"Bearer {self._tokens.get_value('', self._oauth.request_token)}"
        return url, headers

    def _add_sas_token(self, settings: SasAuth, url: str) -> str:
        parts, origin = urlsplit(url), get_origin(url)
        segments = parts.path.split("/")[1:]
        if parts.scheme == "https" and parts.netloc.endswith(".blob.core.windows.net"):
            segments.insert(0, parts.netloc.partition(".")[0])
        elif origin not in self._origins or origin == get_origin(settings.token_url):
            return url
        if len(segments) < 3:  # On the source's other origins, paths are /<account>/<container>/<blob>.
            return url
        account, container = segments[:2]
        token = self._tokens.get_value(
            f"{account}/{container}", lambda: request_sas_token(settings, self._pool, account, container)
        )
        return append_query(remove_credentials(url), token)

    def _sign_from_item(self, url: str, document_url: str, item_id: str, asset: str) -> str:
        urls = self._signed_urls.get_value(
            document_url, lambda: self._read_signed_urls(document_url, item_id)
        )
        signed_url = urls.get((item_id, asset), url)
        # Providers reuse an item id after reprocessing, and the new file is not the planned version.
        if basename(urlsplit(signed_url).path) != basename(urlsplit(url).path):
            raise ArchiveResponseError(
                f"the item now names another file than {describe_url(url)}; retry the job"
            )
        return signed_url

    def _read_document(self, document_url: str, body: dict[str, Any] | None) -> Document:
        url, headers = self._add_credentials(
            document_url, {"Content-Type": "application/json"} if body else {}
        )
        method, data = ("POST", msgspec.json.encode(body)) if body else ("GET", None)
        with open_response(self._pool, method, url, headers, data) as response:
            return read_document(response, document_url, Document)

    def _read_signed_urls(self, document_url: str, item_id: str) -> tuple[dict[tuple[str, str], str], float]:
        """Return the hrefs of an item or ItemCollection by item id and asset key, and their lifetime."""
        items = read_item_page(self._read_document, document_url, item_id)
        try:
            return {
                (str(item.id), key): resolve_remote_href(
                    select_href(item.decode_asset(key), self._s3_settings), document_url
                )
                for item in items
                for key in item.assets
            }, _SIGNED_URL_LIFETIME
        except ValueError as error:
            raise ArchiveResponseError(
                f"{describe_url(document_url)} has an invalid asset: {error}"
            ) from None
