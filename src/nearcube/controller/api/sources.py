"""Handlers for sources and imports."""

import asyncio

import msgspec
import zstandard
from aiohttp import web

from nearcube.catalog import keys
from nearcube.controller.api.routing import Route
from nearcube.controller.leader import Leader
from nearcube.errors import ConflictError, InvalidRequestError, NotFoundError
from nearcube.service.server import create_json_response, read_json, require_admin
from nearcube.sources.imports import create_import_record, merge_import_records
from nearcube.sources.validation import validate_source
from nearcube.spec import limits
from nearcube.spec.encoding import decode, encode
from nearcube.spec.records import ImportRecord
from nearcube.spec.source import Source


def _get_source(request: web.Request, leader: Leader) -> Source:
    name = request.match_info["name"]
    if name not in leader.state.view.sources:
        raise NotFoundError(f"Source {name!r} is not registered")
    return leader.state.view.sources[name]


def _encode_value(subject: str, record: object) -> bytes:
    data = encode(record)
    limits.check_size(subject, len(data), limits.MIB)
    return data


def _derive_record(record: ImportRecord) -> ImportRecord:
    """Return the record of the item in `record`. An invalid item would fail every plan over its area."""
    try:
        return create_import_record(msgspec.json.decode(zstandard.decompress(record.item), type=dict))
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise InvalidRequestError(f"The item {record.item_id!r} is invalid: {error}") from error


async def _list_sources(_request: web.Request, leader: Leader) -> web.Response:
    return create_json_response([source for _, source in sorted(leader.state.view.sources.items())])


async def _put_source(request: web.Request, leader: Leader) -> web.Response:
    require_admin(request)
    source = await read_json(request, Source)
    if source.name != request.match_info["name"]:
        raise InvalidRequestError(f"The source's name {source.name!r} differs from the name in the URL")
    validate_source(source)
    await leader.state.leadership.commit({keys.SOURCES + source.name: _encode_value("the source", source)})
    return create_json_response(source)


async def _delete_source(request: web.Request, leader: Leader) -> web.Response:
    require_admin(request)
    source = _get_source(request, leader)
    if job_ids := [run.job_id for run in leader.state.runs.values() if run.plan.source == source.name]:
        raise ConflictError(f"Source {source.name!r} is used by running jobs: {', '.join(job_ids)}")
    await leader.state.leadership.commit(
        {keys.SOURCES + source.name: None, keys.ARCHIVES + source.name: None}
    )
    return create_json_response(source)


async def _register_imports(request: web.Request, leader: Leader) -> web.Response:
    require_admin(request)
    state, source = leader.state, _get_source(request, leader)
    submitted = await read_json(request, list[ImportRecord])
    records = await asyncio.to_thread(lambda: [_derive_record(record) for record in submitted])
    object_ids = {object_id for record in records for object_id in record.object_ids}
    pending: dict[str, ImportRecord] = {}
    for record in records:
        key = f"{keys.IMPORTS}{source.name}/{record.item_id}"
        pending[key] = merge_import_records(pending[key], record) if key in pending else record
    async with state.roots.hold_objects(object_ids):
        if absent_ids := object_ids - state.view.objects.get_objects(object_ids).keys():
            raise ConflictError(
                f"Object {min(absent_ids)} is not stored. If gc ran during the upload, repeat the import"
            )
        while pending:
            entries = await state.view.catalog.get_entries(list(pending))
            merged = pending | {
                key: merge_import_records(decode(entry.value, ImportRecord), pending[key])
                for key, entry in entries.items()
            }
            writes = {
                key: _encode_value(f"item {record.item_id!r}", record) for key, record in merged.items()
            }
            revisions = {key: entries[key].revision if key in entries else 0 for key in pending}
            for key in await state.leadership.commit_batches(writes, revisions):
                del pending[key]
    return create_json_response({"imported": len(records)})


async def _delete_imports(request: web.Request, leader: Leader) -> web.Response:
    require_admin(request)
    prefix = f"{keys.IMPORTS}{request.match_info['name']}/"
    import_keys = {prefix + item_id for item_id in await read_json(request, list[str])}
    entries = await leader.state.view.catalog.get_entries(list(import_keys))
    await leader.state.leadership.commit_batches(dict.fromkeys(entries))
    absent_ids = sorted(key.removeprefix(prefix) for key in import_keys - entries.keys())
    return create_json_response({"removed": len(entries), "absent": absent_ids})


ROUTES: list[Route] = [
    ("GET", "/v1/sources", _list_sources),
    ("PUT", "/v1/sources/{name}", _put_source),
    ("DELETE", "/v1/sources/{name}", _delete_source),
    ("POST", "/v1/sources/{name}/imports", _register_imports),
    ("POST", "/v1/sources/{name}/imports/remove", _delete_imports),
]
