"""The catalog records of imported items."""

import datetime
from typing import Any

import msgspec
import zstandard

from nearcube.errors import InvalidRequestError
from nearcube.sources.footprints import compute_acquisition_time, create_footprint
from nearcube.sources.stac import Item
from nearcube.spec.encoding import encode_canonical
from nearcube.spec.records import ImportRecord
from nearcube.spec.scenes import IMPORT_SCHEME

# Property of an item whose id, time and footprint were derived from files that came without STAC.
DERIVED_PROPERTY = "nearcube:derived"
ITEM_ERRORS = (ValueError, TypeError, IndexError, OverflowError)  # What malformed item metadata raises.


def create_import_href(object_id: str, offset: int, size: int) -> str:
    """Return the href of a file stored at `offset` in a blob."""
    return f"{IMPORT_SCHEME}://{object_id}/{offset}/{size}"


def create_import_record(document: dict[str, Any]) -> ImportRecord:
    """Return the record of the STAC item `document`, whose assets are all imported."""
    data = encode_canonical(document)
    try:
        item = msgspec.json.decode(data, type=Item)
        footprint = create_footprint(item)
        time = compute_acquisition_time(item, footprint)
        object_ids = {item.decode_asset(key).href.split("/")[2] for key in item.assets}
    except ITEM_ERRORS as error:
        raise InvalidRequestError(f"the item {document.get('id')!r} is invalid: {error}") from None
    date = datetime.datetime.fromtimestamp(time, datetime.UTC).date().isoformat()
    compressed = zstandard.compress(data)
    return ImportRecord(str(item.id), date, compressed, tuple(sorted(object_ids)), footprint.bounds)


def decode_imported_item(record: ImportRecord) -> Item:
    """Return the item that `record` holds."""
    return msgspec.json.decode(zstandard.decompress(record.item), type=Item)


def merge_import_records(old: ImportRecord | None, new: ImportRecord) -> ImportRecord:
    """Return `old` with the assets of `new` added or replaced. Idempotent.

    The metadata is that of `new`, unless only `old` came from STAC. Each asset keeps the properties with
    which it was imported, because they determine its value conversion.
    """
    if old is None:
        return new
    old_item, new_item = (msgspec.json.decode(zstandard.decompress(record.item)) for record in (old, new))
    is_old_derived, is_new_derived = (DERIVED_PROPERTY in item["properties"] for item in (old_item, new_item))
    merged = dict(old_item if is_new_derived and not is_old_derived else new_item)
    if merged["properties"] != old_item["properties"] and not is_old_derived:
        for asset in old_item["assets"].values():
            asset.setdefault("nearcube:properties", old_item["properties"])
    merged["assets"] = old_item["assets"] | new_item["assets"]
    return create_import_record(merged)
