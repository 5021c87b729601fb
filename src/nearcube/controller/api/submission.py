"""Handlers that accept, plan, cancel and delete jobs."""

import asyncio
import secrets

from aiohttp import BodyPartReader, web
from msgspec.structs import replace

from nearcube.catalog import keys
from nearcube.controller.api.routing import Route
from nearcube.controller.dry_run import summarize_plan
from nearcube.controller.job_results import get_job_status
from nearcube.controller.job_run import JobRun
from nearcube.controller.job_store import create_job_id
from nearcube.controller.leader import Leader
from nearcube.controller.plan import Plan
from nearcube.errors import ConflictError, InvalidRequestError
from nearcube.service.server import create_json_response, get_caller, read_json, require_admin
from nearcube.spec import limits
from nearcube.spec.encoding import decode, digest_bytes, encode, encode_canonical
from nearcube.spec.records import JobRecord
from nearcube.spec.results import FINAL_JOB_STATES, JobKind, JobStatus
from nearcube.spec.stamps import ExportSpec

_PART_LIMITS = {"request": limits.MAX_REQUEST_BYTES, "bundle": limits.MAX_BUNDLE_BYTES}


async def _read_submission(request: web.Request) -> tuple[bytes, dict[str, bytes]]:
    """Return the request's JSON, and its bundle, if any, by object id."""
    if not request.content_type.startswith("multipart/"):
        limits.check_size("the request", request.content_length or 0, limits.MAX_REQUEST_BYTES)
        return await request.read(), {}
    limits.check_size("the submission", request.content_length or 0, sum(_PART_LIMITS.values()))
    parts: dict[str, bytearray] = {}
    try:
        async for part in await request.multipart():
            if not isinstance(part, BodyPartReader) or part.name not in _PART_LIMITS or part.name in parts:
                raise ValueError("expected one part 'request' and at most one part 'bundle'")
            data = parts[part.name] = bytearray()
            while chunk := await part.read_chunk(1 << 20):
                data += chunk
                limits.check_size(f"the {part.name}", len(data), _PART_LIMITS[part.name])
    except ValueError as error:
        raise InvalidRequestError(f"Invalid multipart body: {error}") from error
    if "request" not in parts:
        raise InvalidRequestError("The multipart body lacks the part 'request'")
    bundle = bytes(parts.get("bundle", b""))
    return bytes(parts["request"]), {await asyncio.to_thread(digest_bytes, bundle): bundle} if bundle else {}


async def _accept_job(
    request: web.Request, leader: Leader, kind: JobKind, cell_count: int, inputs: dict[str, bytes | None]
) -> web.Response:
    user = get_caller(request).user
    key = request.headers.get("Idempotency-Key") or secrets.token_hex()
    job_id = create_job_id(user, ascii(key))
    await leader.jobs.accept_job(job_id, user, kind, cell_count, inputs)
    return create_json_response(get_job_status(leader.state, await leader.jobs.wait_until_settled(job_id)))


def _get_final_job(leader: Leader, job_id: str) -> JobRecord:
    job = leader.jobs.get_job(job_id)
    if job.status.state not in FINAL_JOB_STATES:
        raise ConflictError(f"Job {job_id} is {job.status.state}; wait for it or cancel it first")
    return job


def _require_owner(request: web.Request, leader: Leader) -> str:
    job_id = request.match_info["job_id"]
    if leader.jobs.get_job(job_id).status.user != get_caller(request).user:
        require_admin(request)
    return job_id


async def _submit_job(request: web.Request, leader: Leader) -> web.Response:
    kind = request.query.get("kind", "build")
    if kind not in ("build", "prefetch"):
        raise InvalidRequestError(f"kind must be 'build' or 'prefetch', not {kind!r}")
    request_json, bundles = await _read_submission(request)
    summary = await leader.planning.validate_request(request_json, next(iter(bundles), None))
    request_json, cell_count = summary.request_json, summary.cell_count
    inputs: dict[str, bytes | None] = {digest_bytes(request_json): request_json, **bundles}
    return await _accept_job(request, leader, "build" if kind == "build" else "prefetch", cell_count, inputs)


async def _plan_request(request: web.Request, leader: Leader) -> web.Response:
    state, user = leader.state, get_caller(request).user
    request_json, bundles = await _read_submission(request)
    summary = await leader.planning.validate_request(request_json, next(iter(bundles), None))
    async with state.roots.hold_objects(bundles):
        for object_id, bundle in bundles.items():
            await state.nodes.put_metadata(object_id, bundle)
        plan = decode(await leader.planning.create_plan(user, summary), Plan)
    job = JobRecord(JobStatus("dry-run", "planning", "build", user, 0.0), request="")
    return create_json_response(await summarize_plan(state, await asyncio.to_thread(JobRun, job, plan)))


async def _retry_job(request: web.Request, leader: Leader) -> web.Response:
    job = _get_final_job(leader, request.match_info["job_id"])
    generations = (await leader.jobs.get_results(job.status.job_id)).next_generations
    required = {keys.GENERATIONS + name: number for name, number in generations.items()}
    while required:
        entries = await leader.state.view.catalog.get_entries(list(required))
        revisions = {key: entries[key].revision if key in entries else 0 for key in required}
        for key, entry in entries.items():
            if decode(entry.value, int) >= required[key]:
                del required[key]
        writes = {key: encode(number) for key, number in required.items()}
        await leader.state.leadership.commit_batches(writes, revisions)
    inputs: dict[str, bytes | None] = dict.fromkeys(filter(None, (job.request, job.bundle)))
    return await _accept_job(request, leader, job.status.kind, job.status.cells.total, inputs)


async def _submit_export(request: web.Request, leader: Leader) -> web.Response:
    spec = await read_json(request, ExportSpec)
    if _get_final_job(leader, spec.job_id).status.kind != "build":
        raise InvalidRequestError(f"Job {spec.job_id} is not a build, so it has nothing to export")
    data = encode_canonical(spec)
    return await _accept_job(request, leader, "export", 1, {digest_bytes(data): data})


async def _cancel_job(request: web.Request, leader: Leader) -> web.Response:
    job_id = _require_owner(request, leader)
    await leader.jobs.update_job(
        job_id,
        lambda job: job if job.status.state in FINAL_JOB_STATES else replace(job, cancel_requested=True),
    )
    await leader.jobs.wait_until_final(job_id, timeout=5.0)
    return create_json_response(get_job_status(leader.state, await leader.jobs.wait_until_settled(job_id)))


async def _delete_job(request: web.Request, leader: Leader) -> web.Response:
    job = _get_final_job(leader, _require_owner(request, leader))
    job_id = job.status.job_id
    conditions = {keys.JOBS + job_id: leader.state.view.jobs.revisions[job_id]}
    # A failover can leave failure batches behind, and a later job with the same id would inherit them.
    await leader.jobs.delete_failures(job_id)
    await leader.state.leadership.commit(dict.fromkeys(conditions), conditions)
    return create_json_response(job.status)


ROUTES: list[Route] = [
    ("POST", "/v1/jobs", _submit_job),
    ("POST", "/v1/plan", _plan_request),
    ("POST", "/v1/exports", _submit_export),
    ("POST", "/v1/jobs/{job_id}/retry", _retry_job),
    ("POST", "/v1/jobs/{job_id}/cancel", _cancel_job),
    ("DELETE", "/v1/jobs/{job_id}", _delete_job),
]
