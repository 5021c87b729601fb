"""Secrets given by reference, and the short-lived tokens obtained with them."""

import datetime
import os
import re
import threading
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Generic, TypeVar
from urllib.parse import quote, urlencode

import msgspec

from nearcube.sources.connections import ArchivePool
from nearcube.sources.errors import ArchiveResponseError, CredentialError
from nearcube.sources.responses import open_response, read_document
from nearcube.spec.source import OAuth, SasAuth

T = TypeVar("T")

SECRET_REFERENCE = re.compile(r"env:[A-Za-z_]\w*|file:/.+")
_REFRESH_FRACTION = 0.8  # Of a token's lifetime.
_MAX_CACHED_TOKENS = 256


def read_secret(reference: str) -> str:
    """Return the value of the environment variable or the content of the file that `reference` names."""
    kind, _, name = reference.partition(":")
    try:
        secret = (os.environ[name] if kind == "env" else Path(name).read_text("utf-8-sig")).strip()
    except (KeyError, OSError, UnicodeError):
        raise CredentialError(
            f"the secret {reference} is not readable; provide it on every controller and node"
        ) from None
    if not secret or not secret.isprintable():
        raise CredentialError(f"the secret {reference} must be one non-empty line")
    return secret


class TokenCache(Generic[T]):
    """Thread-safe cache of expiring values. Concurrent callers share one request."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._entries: dict[str, tuple[T, float]] = {}

    def get_value(self, key: str, request_value: Callable[[], tuple[T, float]]) -> T:
        """Return the value of `key`, calling `request_value` for (value, lifetime in seconds) if needed."""
        with self._lock:
            entries = self._entries
            now = time.monotonic()
            entry = entries.pop(key, None)
            if entry is None or now >= entry[1]:
                value, lifetime = request_value()
                entry = value, now + lifetime * _REFRESH_FRACTION
            entries[key] = entry
            if len(entries) > _MAX_CACHED_TOKENS:
                del entries[next(iter(entries))]
            return entry[0]

    def clear(self) -> None:
        """Discard every value, without waiting for a request in progress."""
        self._entries = {}


class _OAuthReply(msgspec.Struct):
    access_token: str
    expires_in: float = 300.0
    refresh_token: str | None = None


class _SasReply(msgspec.Struct):
    token: str
    expiry: datetime.datetime = msgspec.field(name="msft:expiry")


def _request_token(
    pool: ArchivePool, url: str, headers: Mapping[str, str], body: bytes | None, reply_type: type[T]
) -> T:
    try:
        with open_response(pool, "POST" if body else "GET", url, headers, body) as response:
            return read_document(response, url, reply_type)
    except ArchiveResponseError as error:
        raise CredentialError(f"the token service issued no token: {error}") from None


class OAuthSession:
    """Obtains access tokens. It prefers the refresh grant, because archives limit the number of logins."""

    def __init__(self, settings: OAuth, pool: ArchivePool) -> None:
        self._settings = settings
        self._pool = pool
        self._refresh_token: str | None = None

    def request_token(self) -> tuple[str, float]:
        """Return a new access token and its lifetime in seconds."""
        if self._refresh_token:
            try:
                return self._request_grant(grant_type="refresh_token", refresh_token=self._refresh_token)
            except CredentialError:
                self._refresh_token = None
        username, password = self._settings.username, self._settings.password
        if username and password:
            return self._request_grant(
                grant_type="password", username=username, password=read_secret(password)
            )
        return self._request_grant(grant_type="client_credentials")

    def _request_grant(self, **form: str) -> tuple[str, float]:
        form["client_id"] = self._settings.client_id
        if self._settings.client_secret:
            form["client_secret"] = read_secret(self._settings.client_secret)
        headers = {"Content-Type": "application/x-www-form-urlencoded"}
        body = urlencode(form).encode()
        reply = _request_token(self._pool, self._settings.token_url, headers, body, _OAuthReply)
        self._refresh_token = reply.refresh_token or self._refresh_token
        return reply.access_token, reply.expires_in


def request_sas_token(
    settings: SasAuth, pool: ArchivePool, account: str, container: str
) -> tuple[str, float]:
    """Return the query string that grants access to a storage container, and its lifetime in seconds."""
    key = settings.subscription_key
    headers = {"Ocp-Apim-Subscription-Key": read_secret(key)} if key else {}
    url = f"{settings.token_url.rstrip('/')}/{quote(account, safe='')}/{quote(container, safe='')}"
    reply = _request_token(pool, url, headers, None, _SasReply)
    # The lower bound limits the request rate under clock skew. An expired token is replaced after its 403.
    return reply.token, max(60.0, reply.expiry.timestamp() - time.time())
