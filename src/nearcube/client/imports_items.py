"""Finding the items, and the local file of each asset, under a path."""

import dataclasses
import json
import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import Executor
from pathlib import Path
from typing import Any
from urllib.parse import unquote, urlsplit

import msgspec

from nearcube.client.imports_names import FileName, FileNameParser
from nearcube.client.imports_rasters import RASTER_SUFFIXES, RasterInfo, inspect_raster
from nearcube.errors import InvalidRequestError
from nearcube.sources.imports import DERIVED_PROPERTY
from nearcube.sources.profiles import create_profile
from nearcube.sources.stac import Asset, Item
from nearcube.spec.source import Source

_JSON_SUFFIXES = (".json", ".geojson")
_LEVEL_1_NAME = re.compile(r"MSIL1C|_L1C(_|$)|^L[COTE]0\d_L1")


@dataclasses.dataclass
class LocalItem:
    """An item whose assets are all local raster files."""

    document: dict[str, Any]  # STAC, without links.
    paths: dict[str, Path]  # By asset key.


class ItemFinder:
    """Reads STAC items, or derives them from file names, and inspects their files."""

    def __init__(self, source: Source, executor: Executor) -> None:
        self.skipped_counts: Counter[str] = Counter()  # Assets or files by reason: remote, absent or unused.
        self.rasters: dict[Path, RasterInfo] = {}
        self._source = source
        self._profile = create_profile(source)
        self._executor = executor

    def find_items(self, path: Path) -> list[LocalItem]:
        """Return the items under the absolute `path`. Raise InvalidRequestError if any is invalid."""
        files = sorted(_list_files(path, set())) if path.is_dir() else [path]
        raster_paths = [file for file in files if file.suffix.lower() in RASTER_SUFFIXES]
        json_paths = [file for file in files if file.suffix.lower() in _JSON_SUFFIXES]
        if documents := list(_read_stac_items(json_paths, set())):
            items = [self._select_local_assets(*entry) for entry in documents]
            used_paths = {file for item in items for file in item.paths.values()}
            self.skipped_counts["unused"] += len(set(raster_paths) - used_paths)
            self._inspect_rasters(sorted(used_paths))
        else:
            items = self._derive_items(raster_paths, path if path.is_dir() else path.parent)
        return self._check_items([item for item in items if item.paths])

    def _inspect_rasters(self, paths: list[Path]) -> None:
        self.rasters.update(zip(paths, self._executor.map(inspect_raster, paths), strict=True))

    def _check_items(self, items: list[LocalItem]) -> list[LocalItem]:
        """Return `items` without repeats, which a catalog and an ItemCollection in one directory cause."""
        unique: dict[str, LocalItem] = {}
        for item in items:
            item_id = item.document["id"]
            if unique.setdefault(item_id, item).paths != item.paths:
                raise InvalidRequestError(f"two items have the id {item_id!r} but different files")
            if self._source.profile != "generic":
                self._check_reflectance(item)
            for key, path in item.paths.items():
                item.document["assets"][key] |= self.rasters[path].describe_grid()
            if not item.document.get("geometry") and not item.document.get("bbox"):
                outlines = [self.rasters[path].compute_outline() for path in item.paths.values()]
                polygons = [[ring] for index, ring in enumerate(outlines) if ring not in outlines[:index]]
                item.document["geometry"] = {"type": "MultiPolygon", "coordinates": polygons}
        return list(unique.values())

    def _check_reflectance(self, item: LocalItem) -> None:
        """Refuse files to which the profile's default conversion does not apply."""
        item_id, profile_name = item.document["id"], self._source.profile
        if _LEVEL_1_NAME.search(item_id):
            raise InvalidRequestError(f"{item_id!r} is a Level-1 product, but {profile_name} is Level-2")
        for key in sorted(item.paths.keys() & self._profile.band_aliases):
            path, fields = item.paths[key], item.document["assets"][key]
            raster = self.rasters[path]
            fields["data_type"] = raster.dtype
            asset = msgspec.convert(fields, Asset, strict=False)
            scale = asset.get_reflectance_conversion(0, item.document["properties"])[0]
            if len(raster.bands) > 1 or (scale is None and raster.dtype not in ("uint16", "int16")):
                raise InvalidRequestError(
                    f"{path} has {len(raster.bands)} band(s) of {raster.dtype}, but {profile_name} expects "
                    "one band that has 16-bit integers or a declared scale; use the profile generic"
                )

    def _select_local_assets(self, document: dict[str, Any], item_path: Path) -> LocalItem:
        assets, paths = {}, {}
        try:
            item = msgspec.json.decode(msgspec.json.encode(document), type=Item, strict=False)
            for key, imported_key in self._profile.select_assets(item).items():
                asset = item.decode_asset(key)
                has_raster_suffix = urlsplit(asset.href).path.lower().endswith(RASTER_SUFFIXES)
                if not has_raster_suffix and not re.search("tiff|jp2", asset.type or ""):
                    continue
                if path := _find_asset_file(asset.href, str(item.id), item_path.parent):
                    paths[imported_key] = path
                    assets[imported_key] = document["assets"][key] | {"alternate": None}
                else:
                    self.skipped_counts["remote" if _is_remote(asset.href) else "absent"] += 1
        except ValueError as error:
            raise InvalidRequestError(f"{item_path}: invalid STAC item: {error}") from None
        metadata = {"id": str(item.id), "geometry": item.geometry, "bbox": item.bbox}
        return LocalItem({**metadata, "properties": item.properties, "assets": assets}, paths)

    def _derive_items(self, paths: list[Path], root: Path) -> list[LocalItem]:
        parser = FileNameParser(self._source)
        names = {path: name for path in paths if (name := parser.parse_path(path, root))}
        self._inspect_rasters(list(names))
        groups: dict[tuple[str, str], dict[str, Path]] = defaultdict(dict)
        for path, name in names.items():
            item_id = self._get_item_id(path, name)
            if (other_path := groups[item_id, name.time].setdefault(name.asset, path)) != path:
                raise InvalidRequestError(
                    f"{other_path} and {path} are both asset {name.asset!r} of item {item_id!r}; rename one"
                )
        items = [self._derive_item(*identity, files) for identity, files in groups.items()]
        self.skipped_counts["unused"] += len(paths) - sum(len(item.paths) for item in items)
        return items

    def _get_item_id(self, path: Path, name: FileName) -> str:
        if name.has_location:
            return name.item_id
        longitude, latitude = self.rasters[path].compute_outline()[0]
        return f"{name.item_id}_{longitude:.4f}_{latitude:.4f}"

    def _derive_item(self, item_id: str, time: str, files: dict[str, Path]) -> LocalItem:
        keys = self._profile.select_assets(Item(item_id, assets=dict.fromkeys(files, msgspec.Raw(b"{}"))))
        paths = {imported_key: files[key] for key, imported_key in keys.items()}
        assets = {
            key: {
                "type": "image/jp2" if path.suffix.lower() == ".jp2" else "image/tiff",
                "bands": self.rasters[path].bands,
                "proj:epsg": self.rasters[path].crs.to_epsg(),
            }
            for key, path in paths.items()
        }
        properties = {"datetime": time, DERIVED_PROPERTY: True}
        return LocalItem({"id": item_id, "properties": properties, "assets": assets}, paths)


def _list_files(directory: Path, visited: set[Path]) -> Iterator[Path]:
    """Yield the files under `directory`, following symbolic links and skipping hidden entries."""
    visited.add(directory.resolve())
    for path in directory.iterdir():
        if path.name.startswith("."):
            continue
        if not path.is_dir():
            yield path
        elif path.resolve() not in visited:
            yield from _list_files(path, visited)


def _read_stac_items(paths: list[Path], visited: set[Path]) -> Iterator[tuple[dict[str, Any], Path]]:
    """Yield the items in the JSON files `paths` and in the local catalogs that they link to."""
    for path in paths:
        if path in visited:
            continue
        visited.add(path)
        try:
            document = json.loads(path.read_bytes(), parse_constant=str)
        except (ValueError, RecursionError) as error:
            raise InvalidRequestError(f"{path} is not valid JSON: {error}") from None
        match document:
            case {"type": "Feature", "id": _, "assets": dict()}:
                yield document, path
            case {"features": list(features)}:
                items = (
                    item for item in features if isinstance(item, dict) and {"id", "assets"} <= item.keys()
                )
                yield from ((item, path) for item in items)
            case {"type": "Catalog" | "Collection", "links": list(links)}:
                yield from _read_stac_items(list(_find_linked_paths(links, path.parent)), visited)


def _find_linked_paths(links: list[Any], directory: Path) -> Iterator[Path]:
    for link in links:
        match link:
            case {"rel": "child" | "item", "href": str(href)} if not _is_remote(href):
                yield _find_asset_file(href, "", directory) or directory / href


def _is_remote(href: str) -> bool:
    return "://" in href and not href.startswith("file://")


def _find_asset_file(href: str, item_id: str, directory: Path) -> Path | None:
    """Return the file of `href`. A remote href matches a downloaded copy whose path contains `item_id`."""
    url_path = unquote(urlsplit(href).path)
    if _is_remote(href):
        name = url_path.rpartition("/")[2]
        candidates = [directory / item_id / name]
        if directory.name == item_id or name.startswith(f"{item_id.removesuffix('_SR')}_"):
            candidates.append(directory / name)
    else:
        candidates = [directory / href, directory / url_path]
    return next((Path(os.path.normpath(path)) for path in candidates if path.is_file()), None)
