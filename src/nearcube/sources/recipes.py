"""Resolution of a request against the profile of its source."""

from collections.abc import Iterable

from nearcube.errors import InvalidRequestError
from nearcube.sources.profiles import create_profile
from nearcube.sources.profiles.base import Profile
from nearcube.sources.validation import check_input
from nearcube.spec.recipe import INDEX_INPUTS, Composite, MaskRule, OutputBand, ReadRule, Recipe
from nearcube.spec.request import Request
from nearcube.spec.source import MaskDefinition, Source

_MAX_SCL_CLASS = 11


def resolve_recipe(source: Source, request: Request) -> Recipe:
    """Return the canonical recipe of `request`, or raise InvalidRequestError."""
    profile = create_profile(source)
    source_bands: dict[str, int] = {}
    bands: dict[str, OutputBand] = {}
    for requested_name in request.bands:
        name, inputs = _resolve_output(profile, requested_name.strip())
        check_input(name not in bands, f"bands: {requested_name!r} is a duplicate of {name!r}; remove one")
        bands[name] = OutputBand(name, tuple(source_bands.setdefault(b, len(source_bands)) for b in inputs))
    for name in bands if request.gap_fill else ():
        check_input(
            f"{name}_filled" not in bands, f"bands: gap_fill uses the name '{name}_filled' for its flags"
        )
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
        check_input(
            options.keep is None and options.reject_bits is None and not options.buffer,
            f"mask: the source {source.name!r} defines no mask asset; remove the key or write 'none'",
        )
        return None
    if source.profile == "sentinel-2-l2a":
        check_input(
            options.reject_bits is None, "mask.reject_bits: SCL holds classes, not bits; use mask.keep"
        )
        check_input(
            max(options.keep or (0,)) <= _MAX_SCL_CLASS, f"mask.keep: SCL classes are 0 to {_MAX_SCL_CLASS}"
        )
    elif source.profile == "landsat-c2-l2":
        check_input(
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
