"""The mutable state of a running archive."""

import fnmatch
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from nearcube.errors import NotFoundError
from nearcube.simulator.file_cache import FileCache
from nearcube.simulator.rendering import SimulatedGranule
from nearcube.simulator.scenes import add_processings, create_scenes
from nearcube.simulator.settings import ArchiveSettings, Conditions, Transfer


class PatternSet:
    """A set of names, given literally or as glob patterns."""

    def __init__(self, entries: Iterable[str]) -> None:
        self._names = set(entries)
        self._patterns = [entry for entry in self._names if set(entry) & set("*?[")]

    def __contains__(self, name: str) -> bool:
        return name in self._names or any(fnmatch.fnmatchcase(name, pattern) for pattern in self._patterns)


class ArchiveState:
    """The scenes, files, conditions and transfer log that the HTTP handlers share."""

    def __init__(self, settings: ArchiveSettings, cache_directory: Path) -> None:
        self.imagery = settings.imagery
        self.asset_urls = settings.asset_urls
        self.transfers: list[Transfer] = []
        self._seeded_scenes = create_scenes(self.imagery)
        self.set_conditions(settings.conditions)
        first_granule = self.get_granule(next(iter(self._seeded_scenes)), self.imagery.bands[0])
        self.files = FileCache(first_granule, cache_directory, settings.cache_bytes, settings.process_count)

    def set_conditions(self, conditions: Conditions) -> None:
        """Apply `conditions` to all later requests."""
        self.scenes = add_processings(self._seeded_scenes, conditions.reprocessed)
        self.conditions = conditions
        self.missing = PatternSet(conditions.missing)
        self.corrupted = PatternSet(conditions.corrupted)
        self.hidden = PatternSet(conditions.hidden)
        self._revisions = Counter(conditions.replaced)
        listed = (scene for scene in self.scenes.values() if scene.id not in self.hidden)
        self.listed_scenes = sorted(listed, key=lambda scene: (scene.time, scene.id), reverse=True)
        self.listed_ids = np.array([scene.id for scene in self.listed_scenes], str)
        self.listed_times = np.array([scene.time.timestamp() for scene in self.listed_scenes])
        self.listed_footprints = np.array([scene.footprint for scene in self.listed_scenes], object)

    def get_granule(self, item_id: str, band: str) -> SimulatedGranule:
        """Return the current revision of a granule."""
        if item_id not in self.scenes or band not in self.imagery.bands:
            raise NotFoundError(f"granule {item_id}/{band} does not exist")
        return SimulatedGranule(
            self.imagery, self.scenes[item_id], band, self._revisions[f"{item_id}/{band}"]
        )
