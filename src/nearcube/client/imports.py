"""`store import`: uploading local imagery to the nodes and registering it with a source."""

import itertools
import os
import tempfile
import warnings
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from rasterio.errors import NotGeoreferencedWarning

from nearcube.client.connection import Connection, quote_segment
from nearcube.client.imports_items import ItemFinder, LocalItem
from nearcube.client.imports_rasters import compute_multihashes, embed_sidecars
from nearcube.errors import InvalidRequestError, UnavailableError
from nearcube.sources import multihash
from nearcube.sources.imports import create_import_href, create_import_record
from nearcube.spec.encoding import Record, digest_bytes
from nearcube.spec.records import ImportRecord
from nearcube.spec.request_values import suggest_name
from nearcube.spec.source import Source
from nearcube.storage.remote import RemoteObjects

BlobUploader = Callable[[bytes | Path], str]  # Returns the object id.

_THREAD_COUNT = 8
_MAX_PACKED_BYTES = 32 << 20  # Files share a blob up to this size. A larger file is uploaded without a copy.
_RECORD_BATCH_SIZE = 100


class ImportSummary(Record, frozen=True):
    """What an import stored."""

    items: int
    assets: int
    bytes: int  # Of the local files.
    asset_keys: dict[str, int]  # Number of items that have each asset.
    skipped: dict[str, int]  # Assets that are "remote" or "absent", and raster files that are "unused".


def import_imagery(
    connection: Connection,
    source_name: str,
    path: str | os.PathLike[str],
    report_progress: Callable[[int, int], None] | None = None,
) -> ImportSummary:
    """Import the STAC items or raster files at `path` into a source. Idempotent.

    Every file is checked before the first upload, so invalid input changes nothing. `report_progress`
    receives the number of uploaded items and their total.
    """
    sources = {source.name: source for source in connection.call("GET", "/v1/sources", None, list[Source])}
    if source_name not in sources:
        raise InvalidRequestError(f"unknown source {source_name!r}; {suggest_name(source_name, sources)}")
    executor = ThreadPoolExecutor(_THREAD_COUNT, "import")
    try:
        local_import = LocalImport(sources[source_name], Path(os.path.abspath(path)), executor)
        batch = []
        for count, record in enumerate(local_import.upload_items(_create_uploader(connection)), 1):
            batch.append(record)
            if len(batch) == _RECORD_BATCH_SIZE or count == local_import.summary.items:
                connection.call("POST", f"/v1/sources/{quote_segment(source_name)}/imports", batch)
                batch = []
            if report_progress:
                report_progress(count, local_import.summary.items)
    except OSError as error:
        raise InvalidRequestError(f"cannot import {error.filename or path}: {error.strerror}") from None
    finally:
        executor.shutdown(cancel_futures=True)
    return local_import.summary


def _create_uploader(connection: Connection) -> BlobUploader:
    """Return a function that stores blobs through the nodes in turn."""
    urls = [node["url"] for node in connection.call("GET", "/v1/cluster")["nodes"] if node["state"] == "up"]
    if not urls:
        raise UnavailableError("no node is up; see `nearcube cluster status`")
    remote = RemoteObjects(connection.http)
    rotations = itertools.cycle([urls[index:] + urls[:index] for index in range(len(urls))])
    return lambda blob: remote.put_blob(next(rotations), blob, "import").id


class LocalImport:
    """The validated and hashed files of an import."""

    def __init__(self, source: Source, path: Path, executor: Executor) -> None:
        self._source, self._executor = source, executor
        path.stat()
        finder = ItemFinder(source, executor)
        with warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning):
            self._items = finder.find_items(path)
        self._rasters = finder.rasters
        skipped = {reason: finder.skipped_counts[reason] for reason in ("remote", "absent", "unused")}
        if not self._items:
            raise InvalidRequestError(
                f"{path} has no local GeoTIFF or JPEG 2000 file of a band of {source.profile}: "
                f"{skipped['remote']} assets are remote, {skipped['absent']} are absent, "
                f"and {skipped['unused']} files belong to no band"
            )
        for item in self._items:
            _create_record(item, {key: {"href": create_import_href("", 0, 0)} for key in item.paths})
        files = [
            (path, item.document["assets"][key]) for item in self._items for key, path in item.paths.items()
        ]
        self._multihashes = dict(executor.map(self._hash_file, files))
        keys = Counter(key for item in self._items for key in item.paths)
        size = sum(path.stat().st_size for path in self._multihashes)
        self.summary = ImportSummary(len(self._items), len(files), size, dict(sorted(keys.items())), skipped)

    def upload_items(self, upload_blob: BlobUploader) -> Iterator[ImportRecord]:
        """Upload blobs in parallel, and yield the record of each item whose files are stored."""
        blobs = [list(_group_into_blobs(item.paths)) for item in self._items]
        results = self._executor.map(
            lambda paths: self._upload_files(paths, upload_blob), itertools.chain(*blobs)
        )
        for item, item_blobs in zip(self._items, blobs, strict=True):
            yield _create_record(
                item, {key: value for _ in item_blobs for key, value in next(results).items()}
            )

    def _hash_file(self, file: tuple[Path, dict[str, Any]]) -> tuple[Path, dict[str, str]]:
        """Verify a file's declared checksum, and compute those that the source's archive may declare."""
        path, asset = file
        declared = (asset.get("file:checksum") or "").lower()
        declared_prefix = multihash.find_hash_prefix(declared)
        prefixes = {multihash.BLAKE3_PREFIX, declared_prefix or multihash.BLAKE3_PREFIX}
        if self._source.url and not declared_prefix:
            prefixes.add(multihash.SHA256_PREFIX)
            if self._source.profile == "landsat-c2-l2":
                prefixes.add(multihash.SHA512_PREFIX)
            elif path.suffix.lower() == ".jp2":
                prefixes.add(multihash.SHA3_256_PREFIX)
        multihashes = compute_multihashes(path, prefixes)
        if declared_prefix and multihashes[declared_prefix] != declared:
            raise InvalidRequestError(
                f"{path} does not match its asset's file:checksum; download it again, "
                "or remove file:checksum if the file was edited on purpose"
            )
        return path, multihashes

    def _upload_files(self, paths: dict[str, Path], upload_blob: BlobUploader) -> dict[str, Any]:
        """Store `paths` as one blob, and return the fields that locate and identify each asset."""
        with tempfile.TemporaryDirectory(prefix="nearcube-import-") as directory:
            files = [
                self._prepare_file(path, Path(directory, f"{i}.tif")) for i, path in enumerate(paths.values())
            ]
            sizes = [path.stat().st_size for path, _ in files]
            if len(files) == 1:
                path, multihashes = files[0]
                object_id = upload_blob(path)
                _check_unchanged(path, object_id, multihashes)
            else:
                object_id = upload_blob(b"".join(itertools.starmap(_read_unchanged, files)))
        return {
            key: {
                "href": create_import_href(object_id, sum(sizes[:index]), sizes[index]),
                "file:size": sizes[index],
                "file:checksum": multihashes[multihash.BLAKE3_PREFIX],
                "nearcube:checksums": sorted(multihashes.values()),
            }
            for index, (key, (_, multihashes)) in enumerate(zip(paths, files, strict=True))
        }

    def _prepare_file(self, path: Path, scratch_path: Path) -> tuple[Path, dict[str, str]]:
        """Return a self-contained form of `path`, and its multihashes."""
        if not self._rasters[path].needs_sidecars:
            return path, self._multihashes[path]
        embed_sidecars(path, scratch_path)
        return scratch_path, compute_multihashes(scratch_path, [multihash.BLAKE3_PREFIX])


def _check_unchanged(path: Path, digest: str, multihashes: dict[str, str]) -> None:
    if multihash.BLAKE3_PREFIX + digest not in multihashes.values():
        raise InvalidRequestError(f"{path} changed during the import; import it again")


def _read_unchanged(path: Path, multihashes: dict[str, str]) -> bytes:
    data = path.read_bytes()
    _check_unchanged(path, digest_bytes(data), multihashes)
    return data


def _group_into_blobs(paths: dict[str, Path]) -> Iterator[dict[str, Path]]:
    group: dict[str, Path] = {}
    group_size = 0
    for size, key in sorted((path.stat().st_size, key) for key, path in paths.items()):
        if group and group_size + size > _MAX_PACKED_BYTES:
            yield group
            group, group_size = {}, 0
        group[key] = paths[key]
        group_size += size
    yield group


def _create_record(item: LocalItem, stored_fields: dict[str, Any]) -> ImportRecord:
    assets = {key: asset | stored_fields[key] for key, asset in item.document["assets"].items()}
    return create_import_record(item.document | {"assets": assets})
