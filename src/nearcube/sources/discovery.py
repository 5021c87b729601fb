"""The scenes of a request: the archive's items and the imported ones, reduced and versioned."""

import math
import sys
import threading
from collections.abc import Iterable, Iterator, Mapping, Set
from contextlib import closing

import numpy as np
import shapely

from nearcube.errors import InvalidRequestError
from nearcube.sources.acquisitions import Candidate, get_datastrip, select_processings
from nearcube.sources.errors import ArchiveUnavailableError
from nearcube.sources.etags import resolve_etags
from nearcube.sources.footprints import compute_acquisition_time, create_footprint
from nearcube.sources.granules import PENDING_ETAG, ItemReducer
from nearcube.sources.imports import ITEM_ERRORS, decode_imported_item, merge_import_records
from nearcube.sources.profiles import create_profile
from nearcube.sources.search import search_archive
from nearcube.sources.session import ArchiveSession
from nearcube.sources.slices import AREA_MARGIN, Slice, compute_time_range, create_slices
from nearcube.sources.stac import Item
from nearcube.spec.recipe import Recipe
from nearcube.spec.records import ImportRecord
from nearcube.spec.request_values import suggest_name
from nearcube.spec.scenes import DAY_SECONDS, Scene, pack_scene, unpack_scene
from nearcube.spec.source import Source

MAX_GRANULE_COUNT = 2_500_000
_MAX_PROCESSINGS = 2  # Of an acquisition, on average: the limit that applies before they are compared.


def find_scenes(
    source: Source,
    recipe: Recipe,
    area: shapely.Geometry,
    imports: Iterable[ImportRecord] = (),
    generations: Mapping[str, int] | None = None,
    pinned_item_ids: Set[str] | None = None,
    cancel: threading.Event | None = None,
) -> Iterator[tuple[Scene, shapely.Geometry]]:
    """Yield each scene that intersects `area`, with its footprint, ordered by time and item id.

    Geometries are in EPSG:4326, split at the antimeridian. The scenes include those of the recipe's solar
    days at every longitude of `area`, so the caller filters them for each cell. With `pinned_item_ids`, only
    those items are yielded, even if they have been reprocessed since. The result is complete, or else
    ArchiveUnavailableError is raised, as it is soon after `cancel` is set.
    """
    if area.is_empty:
        return
    collector = _SceneCollector(source, recipe, area, imports, generations or {}, pinned_item_ids)
    with closing(ArchiveSession(source, cancel)) as session:
        if source.url:
            slice_batches = collector.generate_slices(session.thread_count)
            search_archive(session, source.url, slice_batches, collector.add_listed_items)
        candidates = collector.select_candidates()
        resolved_scenes = session.map_parallel(
            lambda packed: resolve_etags(session, unpack_scene(packed)),
            [packed for item in candidates if item.needs_etags for packed in item.packed_scenes],
        )
        candidates.reverse()
        while candidates:  # Each candidate is released as the caller stores its scene.
            candidate = candidates.pop()
            for packed in candidate.packed_scenes:
                scene = next(resolved_scenes) if candidate.needs_etags else unpack_scene(packed)
                yield scene, candidate.footprint


class _SceneCollector:
    """Filters items as their pages arrive, and keeps each one only as a packed scene."""

    def __init__(
        self,
        source: Source,
        recipe: Recipe,
        area: shapely.Geometry,
        imports: Iterable[ImportRecord],
        generations: Mapping[str, int],
        pinned_item_ids: Set[str] | None,
    ) -> None:
        self._time_range = compute_time_range(recipe.start, recipe.end, area)
        self._source, self._recipe, self._generations = source, recipe, generations
        self._profile = create_profile(source)
        self._area_parts = shapely.get_parts(shapely.get_parts(area))  # A collection may hold multipolygons.
        self._area_index = shapely.STRtree(self._area_parts)
        self._pinned_item_ids = pinned_item_ids
        self._imports: dict[str, ImportRecord] = {}
        for record in imports:
            self._imports[record.item_id] = merge_import_records(self._imports.get(record.item_id), record)
        self._lock = threading.Lock()
        self._item_ids: set[str] = set()
        self._candidates: list[Candidate] = []
        # Requested bands that only the items can validate and that none has had so far.
        self._unseen_bands = set() if self._profile.band_aliases else set(recipe.source_bands)
        self._asset_keys: set[str] = set()

    def generate_slices(self, connection_count: int) -> Iterator[list[Slice]]:
        """Yield the slices of the area, and then those of the imports that the archive has not listed.

        An imported file spans its whole tile and has the date in its name, so the archive's item, whose
        footprint and time take precedence, may lie outside the request.
        """
        start, end = self._time_range
        yield create_slices(self._area_parts, start, end, connection_count)
        footprints = list(map(create_footprint, self._iterate_unlisted_imports()))
        if len(parts := shapely.get_parts(np.array(footprints, object))):
            yield create_slices(parts, start - DAY_SECONDS, end + DAY_SECONDS, connection_count)

    def add_listed_items(self, items: list[Item], document_url: str) -> None:
        """Add items of the archive, ignoring repeats. Thread-safe."""
        with self._lock:
            for item in items:
                item_id = str(item.id)
                if item_id not in self._item_ids:
                    self._item_ids.add(item_id)
                    record = self._imports.pop(item_id, None)
                    self._add_item(item, decode_imported_item(record) if record else None, document_url)

    def select_candidates(self) -> list[Candidate]:
        """Add the imported items that the archive did not list, and hand over the final scenes."""
        for item in self._iterate_unlisted_imports():
            self._add_item(None, item, "")
        candidates, self._candidates = self._candidates, []
        if self._pinned_item_ids is None:
            candidates = list(select_processings(candidates))
        candidates = [candidate for candidate in candidates if candidate.intersects_area]
        self._check_granule_count(len(candidates))
        if candidates and self._unseen_bands:
            band = min(self._unseen_bands)
            hint = suggest_name(band, sorted(self._asset_keys))
            raise InvalidRequestError(f"bands: no item of source {self._source.name!r} has {band!r}; {hint}")
        return sorted(candidates, key=lambda candidate: (candidate.time, candidate.item_id))

    def _iterate_unlisted_imports(self) -> Iterator[Item]:
        """Yield the imported items near the area that the archive has not listed so far."""
        for record in self._imports.values():
            if self._compute_area_distance(shapely.box(*record.bounds)) <= AREA_MARGIN:
                yield decode_imported_item(record)

    def _add_item(self, listed: Item | None, imported: Item | None, document_url: str) -> None:
        item = listed or imported
        assert item is not None
        if self._pinned_item_ids is not None and str(item.id) not in self._pinned_item_ids:
            return
        try:
            if item.id == "":
                raise ValueError("it has no id")
            footprint = create_footprint(item)
            distance = self._compute_area_distance(footprint)
            if distance > AREA_MARGIN:
                return
            time = compute_acquisition_time(item, footprint)
            if not self._time_range[0] <= time <= self._time_range[1]:
                return
            reducer = ItemReducer(
                self._source, self._profile, self._generations, listed, imported, document_url
            )
            scenes = reducer.create_scenes(self._recipe, time, footprint, self._area_index)
        except InvalidRequestError:
            raise
        except ITEM_ERRORS as error:
            raise ArchiveUnavailableError(
                f"the item {item.id!r} of source {self._source.name!r} is invalid: {error}"
            ) from None
        if self._unseen_bands and scenes:
            bands = zip(self._recipe.source_bands, scenes[-1].bands, strict=True)
            keys = item.assets.keys() | (imported.assets if imported else ())
            self._unseen_bands -= {band for band, granule in bands if granule.asset in keys}
            self._asset_keys = keys
        self._candidates.append(
            Candidate(
                str(item.id),
                time,
                sys.intern(self._profile.get_tile(item)),
                sys.intern(self._profile.get_platform(item)),
                get_datastrip(item),
                reducer.processing,
                footprint,
                distance == 0,
                tuple(map(pack_scene, scenes)),
                PENDING_ETAG
                in [granule.etag for scene in scenes for granule in scene.granules + scene.offset_evidence],
            )
        )
        self._check_granule_count(len(self._candidates) // _MAX_PROCESSINGS)

    def _compute_area_distance(self, footprint: shapely.Geometry) -> float:
        # One nearest part suffices, whereas a range query would list the hundreds of cells under a scene.
        nearest_index = self._area_index.nearest(footprint)
        return (
            math.inf if nearest_index is None else float(footprint.distance(self._area_parts[nearest_index]))
        )

    def _check_granule_count(self, scene_count: int) -> None:
        granule_count = scene_count * (len(self._recipe.source_bands) + bool(self._recipe.read_rule.mask))
        if granule_count > MAX_GRANULE_COUNT:
            raise InvalidRequestError(
                f"the request needs {granule_count:,} granules or more; the limit is {MAX_GRANULE_COUNT:,}. "
                "Split the region or the date range"
            )
