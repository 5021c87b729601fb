"""Reduction of a STAC item to the versioned granules that a recipe reads."""

from collections.abc import Mapping

import blake3
import msgspec
import shapely
from msgspec.structs import replace

from nearcube.errors import InvalidRequestError
from nearcube.sources.crops import find_crop_extent
from nearcube.sources.hrefs import create_signing_href, remove_credentials, resolve_remote_href, select_href
from nearcube.sources.imports import DERIVED_PROPERTY
from nearcube.sources.item_lookup import create_lookup_url
from nearcube.sources.profiles.base import Conversion, Profile
from nearcube.sources.stac import Asset, Item
from nearcube.spec.recipe import Recipe
from nearcube.spec.scenes import Crop, Granule, Scene
from nearcube.spec.source import Source

PENDING_ETAG = ""  # Of a granule that has no version until the archive is asked for its ETag.


def create_id(*parts: object) -> str:
    """Return the first 32 digits of the digest of `parts`, which hold no mapping."""
    return blake3.blake3(msgspec.json.encode(parts)).hexdigest(16)


class ItemReducer:
    """Builds the scene of one item, as the archive lists it, as it was imported, or both."""

    def __init__(
        self,
        source: Source,
        profile: Profile,
        generations: Mapping[str, int],
        listed: Item | None,
        imported: Item | None,
        document_url: str,
    ) -> None:
        item = listed or imported
        assert item is not None
        self._item, self._listed, self._imported = item, listed, imported
        self._profile = profile
        self._source = source
        self._generations = generations
        self._scene_key = create_id(source.name, source.collection, str(item.id))
        self_href = next(iter(item.get_hrefs("self")), "")
        self._item_url = resolve_remote_href(self_href, document_url) or document_url
        self._conversions: dict[str, Conversion] = {}  # By band.
        self._first_asset: Asset | None = None
        self._crop_extents: dict[str, shapely.Geometry] = {}  # By imported asset.
        self._uses_crops = False
        self.processing = profile.get_processing(item)

    def create_scenes(
        self, recipe: Recipe, time: float, footprint: shapely.Geometry, area_index: shapely.STRtree
    ) -> list[Scene]:
        """Return the scenes that the area may read. Some granules may still have PENDING_ETAG.

        There is one scene, unless an imported file is a crop of the archive's item.
        """
        scene = self._create_scene(recipe, time)
        if not self._crop_extents:
            return [scene]
        extent = shapely.intersection_all(list(self._crop_extents.values()))
        uncovered = footprint.difference(extent)
        scenes = []
        if area_index.query(uncovered, predicate="intersects").size:
            scenes.append(replace(scene, crop=Crop(uncovered.wkb, False)))
        if area_index.query(extent, predicate="intersects").size:
            self._uses_crops = True
            scenes.append(replace(self._create_scene(recipe, time), crop=Crop(uncovered.wkb, True)))
        return scenes

    def _create_scene(self, recipe: Recipe, time: float) -> Scene:
        bands = tuple([self._create_granule(band) for band in recipe.source_bands])
        mask = self._create_granule(None) if recipe.read_rule.mask else None
        evidence: tuple[Granule, ...] = ()
        if any(conversion.is_doubtful for conversion in self._conversions.values()):
            evidence = self._create_evidence()
        item = self._item
        tile, epsg = self._profile.get_tile(item), item.get_epsg(self._first_asset)
        return Scene(self._scene_key, str(item.id), time, tile, epsg, bands, mask, evidence)

    def _create_evidence(self) -> tuple[Granule, Granule]:
        """Return the granules whose pixels decide the offset of every band."""
        red_band = self._profile.resolve_band("red")
        red = self._create_granule(red_band)
        has_certain_offset = any(item.offset and not item.is_doubtful for item in self._conversions.values())
        # Imports can mix files of different origins in one scene. Red then proves nothing about the others.
        if has_certain_offset or (red.href and not self._conversions[red_band].is_doubtful):
            raise InvalidRequestError(
                f"the item {self._item.id!r} mixes files whose offset is known with others; "
                "import all of its bands from one product, or set the source's boa_offset"
            )
        return red, self._create_granule(None)

    def _find_asset(self, item: Item | None, band: str | None) -> tuple[str, int, Asset | None]:
        if item is None:
            return "", 0, None
        key, index = (
            self._profile.locate_mask(item) if band is None else self._profile.locate_band(item, band)
        )
        asset = item.decode_asset(key) if key in item.assets else None
        self._first_asset = self._first_asset or asset
        return key, index, asset

    def _create_granule(self, band: str | None) -> Granule:
        """Return the granule of `band`, or of the mask for None."""
        key, index, listed = self._find_asset(self._listed, band)
        granule = self._create_listed_granule(band, key, index, listed) if listed else None
        imported_key, imported_index, imported = self._find_asset(self._imported, band)
        if imported is None:
            return granule or self._create_absent_granule(key or imported_key)
        if granule and granule.checksum in (imported.checksum, *imported.checksums):
            return replace(granule, href=imported.href, size=imported.size, checksum=imported.checksum)
        if self._listed and self._imported and not self._uses_crops:
            extent = find_crop_extent(self._listed, key, self._imported, imported_key)
            if extent is not None:
                self._crop_extents[imported_key] = extent
                return granule or self._create_absent_granule(key or imported_key)

        item = self._get_imported_metadata(imported)
        # A file that came without metadata is taken to follow the conventions of the asset that it replaces.
        has_conversion = imported.get_conversion(imported_index, item.properties)[:2] != (None, None)
        described = imported
        if (
            listed
            and not has_conversion
            and self._profile.get_processing(item).version == self.processing.version
        ):
            described = replace(listed, type=imported.type)
        return Granule(
            create_id(self._scene_key, imported_key, imported.checksum),
            imported_key,
            imported.href,
            imported.size,
            imported.checksum,
            None,
            imported_index,
            *self._get_conversion(item, band, described, imported_index),
        )

    def _create_absent_granule(self, key: str) -> Granule:
        return Granule(create_id(self._scene_key, key, "absent"), key, "")

    def _get_imported_metadata(self, asset: Asset) -> Item:
        """Return the item whose properties describe the imported `asset`."""
        assert self._imported is not None
        item = replace(self._imported, properties=asset.item_properties or self._imported.properties)
        if DERIVED_PROPERTY in item.properties or not any(self._profile.get_processing(item)):
            item.properties = self._item.properties | item.properties
        return item

    def _create_listed_granule(self, band: str | None, key: str, index: int, asset: Asset) -> Granule | None:
        href = self._create_stored_href(key, asset)
        if not href:
            return None
        checksum = asset.checksum.lower() if asset.checksum else None
        generation = self._generations.get(f"{self._scene_key}/{key}", 0)
        return Granule(
            create_id(self._scene_key, key, checksum or (self.processing, asset.size), generation),
            key,
            href,
            asset.size,
            checksum,
            None if checksum or any(self.processing) else PENDING_ETAG,
            index,
            *self._get_conversion(self._item, band, asset, index),
        )

    def _create_stored_href(self, key: str, asset: Asset) -> str:
        """Return the location of `asset` in a form that may be stored and shown to users."""
        url = resolve_remote_href(select_href(asset, self._source.s3), self._item_url)
        if remove_credentials(url) == url:
            return url
        item_id, document_url = str(self._item.id), self._item_url
        if not self._item.get_links("self"):
            document_url = create_lookup_url(document_url, self._source.collection, self._item)
        return create_signing_href(url, document_url, item_id, key)

    def _get_conversion(
        self, item: Item, band: str | None, asset: Asset, index: int
    ) -> tuple[float, float, float | None]:
        if band is None:
            return 1.0, 0.0, None
        processing = self.processing if item is self._item else self._profile.get_processing(item)
        conversion = self._conversions[band] = self._profile.get_conversion(
            item, processing, band, asset, index
        )
        return conversion[:3]
