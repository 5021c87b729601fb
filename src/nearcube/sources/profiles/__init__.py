"""Profiles: what the items of a kind of imagery mean."""

from nearcube.sources.profiles.base import Profile
from nearcube.sources.profiles.generic import GenericProfile
from nearcube.sources.profiles.landsat import LandsatProfile
from nearcube.sources.profiles.sentinel2 import Sentinel2Profile
from nearcube.spec.source import Source


def create_profile(source: Source) -> Profile:
    """Return the profile of `source`."""
    if source.profile == "sentinel-2-l2a":
        return Sentinel2Profile(source.boa_offset)
    if source.profile == "landsat-c2-l2":
        return LandsatProfile()
    return GenericProfile(source.definition)
