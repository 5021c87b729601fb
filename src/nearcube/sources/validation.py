"""Validation of a source's settings."""

import math
import re

from nearcube.errors import InvalidRequestError
from nearcube.sources.credentials import SECRET_REFERENCE
from nearcube.sources.hrefs import is_http_url, remove_credentials
from nearcube.sources.profiles.generic import check_band_name
from nearcube.spec.source import Definition, OAuth, Source

_MAX_CONNECTIONS = 1024
_SECRET_FIELDS = ("token", "password", "client_secret", "subscription_key", "access_key", "secret_key")


def check_input(condition: object, message: str) -> None:
    """Raise InvalidRequestError with `message` unless `condition` is true."""
    if not condition:
        raise InvalidRequestError(message)


def validate_source(source: Source) -> None:
    """Raise InvalidRequestError unless the settings of `source` are consistent. Does no I/O."""
    check_input(
        re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}", source.name),
        f"name: expected up to 64 letters, digits, '_', '.' and '-', not {source.name!r:.80}",
    )
    check_input(source.url is None or source.collection, "collection: required with url")
    check_input(
        1 <= source.max_connections <= _MAX_CONNECTIONS, f"max_connections: expected 1 to {_MAX_CONNECTIONS}"
    )
    check_input(0 <= source.outage_timeout < math.inf, "outage_timeout: expected a finite number of seconds")
    check_input(
        source.boa_offset == "auto" or source.profile == "sentinel-2-l2a",
        "boa_offset: applies only to the profile sentinel-2-l2a",
    )
    _validate_urls(source)
    _validate_credentials(source)
    if source.definition:
        check_input(source.profile == "generic", "definition: applies only to the profile generic")
        _validate_definition(source.definition)


def _validate_urls(source: Source) -> None:
    urls = [("url", source.url), ("s3.endpoint", source.s3.endpoint)]
    urls.append(("auth.token_url", getattr(source.auth, "token_url", None)))
    urls.extend(("credential_origins", origin) for origin in source.credential_origins)
    for field, url in urls:
        if url is not None:
            hint = "; load local files with `store import`" if field == "url" else ""
            check_input(is_http_url(url), f"{field}: expected an http:// or https:// URL{hint}")
            check_input(
                remove_credentials(url) == url,
                f"{field}: the URL contains a credential, which every user could read; set `auth` instead",
            )


def _validate_credentials(source: Source) -> None:
    for field in _SECRET_FIELDS:
        reference = getattr(source.auth, field, getattr(source.s3, field, None))
        check_input(
            reference is None or SECRET_REFERENCE.fullmatch(reference),
            f"{field}: expected a reference, 'env:NAME' or 'file:/absolute/path', not the secret itself",
        )
    s3 = source.s3
    check_input(
        bool(s3.access_key) == bool(s3.secret_key), "s3: set both access_key and secret_key, or neither"
    )
    check_input(
        s3.signed_buckets or not (s3.access_key or s3.requester_pays),
        "s3.signed_buckets: list the buckets for which the credentials may be used",
    )
    if isinstance(source.auth, OAuth):
        check_input(
            source.auth.password if source.auth.username else source.auth.client_secret,
            "auth: OAuth needs username and password, or client_secret",
        )


def _validate_definition(definition: Definition) -> None:
    owners: dict[str, str] = {}
    for name, band in definition.bands.items():
        check_band_name(name)
        for alias in (name, *band.aliases):
            owner = owners.setdefault(alias.lower(), name)
            check_input(owner == name, f"definition: {alias!r} names both {owner!r} and {name!r}")
        check_input(band.band is None or band.band >= 1, f"definition.bands.{name}.band: bands count from 1")
        check_input(
            band.scale != 0 and math.isfinite((band.scale or 0) + (band.offset or 0)),
            f"definition.bands.{name}: scale and offset must be finite, and scale must not be 0",
        )
    if mask := definition.mask:
        check_input(mask.band is None or mask.band >= 1, "definition.mask.band: bands count from 1")
        check_input(mask.keep or mask.reject_bits, "definition.mask: set keep or reject_bits")
        check_input(
            all(0 <= number < 16 for number in (*mask.reject_bits, *mask.nodata_bits))
            and all(0 <= value < 1 << 16 for value in (*(mask.keep or ()), *mask.nodata_values)),
            "definition.mask: expected bit numbers from 0 to 15 and values from 0 to 65535",
        )
