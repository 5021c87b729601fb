"""Atomic replacement of an exported STAC collection and its items."""

import glob
import os
import re
from contextlib import suppress
from pathlib import Path
from typing import IO

import msgspec

from nearcube.client.download_directory import check_relative_path, sync_trees
from nearcube.exports.options import get_item_directory_prefix
from nearcube.service.files import sync_directory


def publish_collection(file: IO[bytes], partial_path: Path, path: Path) -> None:
    """Save the items in `file`, which is open at `partial_path`, and then rename its collection to `path`.

    After an interruption, `path` is the earlier or the new collection, with all of its own items.
    """
    file.seek(0)
    collection = file.readline()
    item_paths = [
        path.parent / check_relative_path(link["href"].removeprefix("./"))
        for link in msgspec.json.decode(collection)["links"]
        if link["rel"] == "item"
    ]
    item_directory = item_paths[0].parent
    item_directory.mkdir(exist_ok=True)
    staged_path = item_directory / ".nearcube-partial"
    for item_path, line in zip(item_paths, file, strict=True):
        staged_path.write_bytes(line)
        staged_path.replace(item_path)
    sync_trees([item_directory])
    sync_directory(path.parent)
    pattern = f"{glob.escape(get_item_directory_prefix(path.name))}*/*.json"
    unlinked_paths = set(path.parent.glob(pattern)).difference(item_paths)
    stale_paths = [item_path for item_path in unlinked_paths if _is_exported_item(item_path, path.name)]
    file.truncate(len(collection))
    os.fsync(file.fileno())
    partial_path.replace(path)
    sync_directory(path.parent)
    for item_path in stale_paths:
        item_path.unlink(missing_ok=True)
    for directory in {item_path.parent for item_path in stale_paths}:
        with suppress(OSError):  # It also holds the user's files.
            directory.rmdir()


def _is_exported_item(path: Path, collection_name: str) -> bool:
    """Return whether an export to `collection_name` wrote `path`."""
    suffix = path.parent.name.removeprefix(get_item_directory_prefix(collection_name))
    try:
        item = msgspec.json.decode(path.read_bytes())
        return bool(
            re.fullmatch(r"(-[0-9a-f]{12})?", suffix)
            and item["id"] == path.stem
            and "nearcube:stamp" in item["assets"]["cube"]
            and item["links"][0]["href"] == f"../{collection_name}"
        )
    except (OSError, msgspec.DecodeError, LookupError, TypeError):
        return False
