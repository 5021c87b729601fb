"""Validation of a source, and resolution of a request against its profile."""

import math
import re
from collections.abc import Iterable

from nearcube.errors import InvalidRequestError
from nearcube.sources.credentials import SECRET_REFERENCE
from nearcube.sources.hrefs import is_http_url, remove_credentials
from nearcube.sources.profiles import create_profile
from nearcube.sources.profiles.base import Profile
from nearcube.sources.profiles.generic import check_band_name
from nearcube.spec.recipe import INDEX_INPUTS, Composite, MaskRule, OutputBand, ReadRule, Recipe
from nearcube.spec.request import Request
from nearcube.spec.source import Definition, MaskDefinition, OAuth, Source

_MAX_CONNECTIONS = 1024
_MAX_SCL_CLASS = 11
_SECRET_FIELDS = ("token", "password", "client_secret", "subscription_key", "access_key", "secret_key")


def resolve_recipe(source: Source, request: Request) -> Recipe:
    """Return the canonical recipe of `request`, or raise InvalidRequestError."""
    profile = create_profile(source)
    source_bands: dict[str, int] = {}
    bands: dict[str, OutputBand] = {}
    for requested_name in request.bands:
        name, inputs = _resolve_output(profile, requested_name.strip())
        _require(name not in bands, f"bands: {requested_name!r} is a duplicate of {name!r}; remove one")
        bands[name] = OutputBand(name, tuple(source_bands.setdefault(b, len(source_bands)) for b in inputs))
    composite = request.composite
    return Recipe(
        start=request.dates.start,
        end=request.dates.end,
        bands=tuple(bands.values()),
        source_bands=tuple(source_bands),
        dtype=profile.dtype,
        read_rule=ReadRule(_resolve_mask(source, profile.mask, request), request.resampling),
        composite=Composite(composite.period, composite.method) if composite else None,
        max_gap=request.gap_fill.max_gap if request.gap_fill else 0,
    )


def _require(condition: object, message: str) -> None:
    if not condition:
        raise InvalidRequestError(message)


def _resolve_output(profile: Profile, name: str) -> tuple[str, list[str]]:
    index = name.upper()
    # Where asset keys are band names, "ndvi" is an asset and only "NDVI" is computed.
    if index not in INDEX_INPUTS or profile.find_band(name) or (not profile.band_aliases and name != index):
        band = profile.resolve_band(name)
        return band, [band]
    try:
        return index, [profile.resolve_band(band) for band in INDEX_INPUTS[index]]
    except InvalidRequestError:
        raise InvalidRequestError(
            f"bands: {index} needs the bands {', '.join(INDEX_INPUTS[index])}, "
            f"but the source has only {', '.join(profile.band_aliases)}"
        ) from None


def _combine_bits(bit_numbers: Iterable[int]) -> int:
    return sum(1 << number for number in set(bit_numbers))


def _resolve_mask(source: Source, default: MaskDefinition | None, request: Request) -> MaskRule | None:
    options = request.mask
    if options == "none":
        return None
    if default is None:
        _require(
            options.keep is None and options.reject_bits is None and not options.buffer,
            f"mask: the source {source.name!r} defines no mask asset; remove the key or write 'none'",
        )
        return None
    if source.profile == "sentinel-2-l2a":
        _require(options.reject_bits is None, "mask.reject_bits: SCL holds classes, not bits; use mask.keep")
        _require(
            max(options.keep or (0,)) <= _MAX_SCL_CLASS, f"mask.keep: SCL classes are 0 to {_MAX_SCL_CLASS}"
        )
    elif source.profile == "landsat-c2-l2":
        _require(
            all(value > _MAX_SCL_CLASS for value in options.keep or ()),
            "mask.keep: QA_PIXEL holds bit flags, not classes; use mask.reject_bits",
        )
    keep = default.keep if options.keep is None else options.keep
    return MaskRule(
        keep=None if keep is None else tuple(sorted(set(keep))),
        reject_bits=_combine_bits(
            default.reject_bits if options.reject_bits is None else options.reject_bits
        ),
        nodata_values=tuple(sorted(set(default.nodata_values))),
        nodata_bits=_combine_bits(default.nodata_bits),
        buffer=float(options.buffer),
    )


def validate_source(source: Source) -> None:
    """Raise InvalidRequestError unless the settings of `source` are consistent. Does no I/O."""
    _require(
        re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}", source.name),
        f"name: expected up to 64 letters, digits, '_', '.' and '-', not {source.name!r:.80}",
    )
    _require(source.url is None or source.collection, "collection: required with url")
    _require(
        1 <= source.max_connections <= _MAX_CONNECTIONS, f"max_connections: expected 1 to {_MAX_CONNECTIONS}"
    )
    _require(0 <= source.outage_timeout < math.inf, "outage_timeout: expected a finite number of seconds")
    _require(
        source.boa_offset == "auto" or source.profile == "sentinel-2-l2a",
        "boa_offset: applies only to the profile sentinel-2-l2a",
    )
    _validate_urls(source)
    _validate_credentials(source)
    if source.definition:
        _require(source.profile == "generic", "definition: applies only to the profile generic")
        _validate_definition(source.definition)


def _validate_urls(source: Source) -> None:
    urls = [("url", source.url), ("s3.endpoint", source.s3.endpoint)]
    urls.append(("auth.token_url", getattr(source.auth, "token_url", None)))
    urls.extend(("credential_origins", origin) for origin in source.credential_origins)
    for field, url in urls:
        if url is not None:
            hint = "; load local files with `store import`" if field == "url" else ""
            _require(is_http_url(url), f"{field}: expected an http:// or https:// URL{hint}")
            _require(
                remove_credentials(url) == url,
                f"{field}: the URL contains a credential, which every user could read; set `auth` instead",
            )


def _validate_credentials(source: Source) -> None:
    for field in _SECRET_FIELDS:
        reference = getattr(source.auth, field, getattr(source.s3, field, None))
        _require(
            reference is None or SECRET_REFERENCE.fullmatch(reference),
            f"{field}: expected a reference, 'env:NAME' or 'file:/absolute/path', not the secret itself",
        )
    s3 = source.s3
    _require(bool(s3.access_key) == bool(s3.secret_key), "s3: set both access_key and secret_key, or neither")
    _require(
        s3.signed_buckets or not (s3.access_key or s3.requester_pays),
        "s3.signed_buckets: list the buckets for which the credentials may be used",
    )
    if isinstance(source.auth, OAuth):
        _require(
            source.auth.password if source.auth.username else source.auth.client_secret,
            "auth: OAuth needs username and password, or client_secret",
        )


def _validate_definition(definition: Definition) -> None:
    owners: dict[str, str] = {}
    for name, band in definition.bands.items():
        check_band_name(name)
        for alias in (name, *band.aliases):
            owner = owners.setdefault(alias.lower(), name)
            _require(owner == name, f"definition: {alias!r} names both {owner!r} and {name!r}")
        _require(band.band is None or band.band >= 1, f"definition.bands.{name}.band: bands count from 1")
        _require(
            band.scale != 0 and math.isfinite((band.scale or 0) + (band.offset or 0)),
            f"definition.bands.{name}: scale and offset must be finite, and scale must not be 0",
        )
    if mask := definition.mask:
        _require(mask.band is None or mask.band >= 1, "definition.mask.band: bands count from 1")
        _require(mask.keep or mask.reject_bits, "definition.mask: set keep or reject_bits")
        _require(
            all(0 <= number < 16 for number in (*mask.reject_bits, *mask.nodata_bits))
            and all(0 <= value < 1 << 16 for value in (*(mask.keep or ()), *mask.nodata_values)),
            "definition.mask: expected bit numbers from 0 to 15 and values from 0 to 65535",
        )
