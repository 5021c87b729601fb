"""Handlers that report on jobs."""

import asyncio
import contextlib
import time
from typing import get_args

import msgspec
import numpy as np
import pyproj
from aiohttp import web

from nearcube.controller import planner
from nearcube.controller.api.routing import Route
from nearcube.controller.job_results import get_job_status, iterate_cell_states
from nearcube.controller.leader import Leader
from nearcube.errors import ConflictError, NotFoundError
from nearcube.service.server import create_json_response
from nearcube.spec.request import get_request_schema
from nearcube.spec.results import FINAL_JOB_STATES, CellResult, CellState

_STATE_CODES = {state: code for code, state in enumerate(get_args(CellState))}
_EVENT_INTERVAL = 0.2
_KEEPALIVE_INTERVAL = 1.5


def _create_compressed_response(body: bytes, content_type: str = "application/json") -> web.Response:
    response = web.Response(body=body, content_type=content_type, zlib_executor_size=1 << 16)
    response.enable_compression()
    return response


async def _list_jobs(_request: web.Request, leader: Leader) -> web.Response:
    jobs = leader.state.view.jobs
    while job_id := next((job_id for job_id, job in jobs.items() if leader.jobs.is_unsettled(job)), None):
        with contextlib.suppress(NotFoundError):
            await leader.jobs.wait_until_settled(job_id)
    statuses = [get_job_status(leader.state, job) for job in jobs.values()]
    return create_json_response(sorted(statuses, key=lambda status: status.submitted_at))


async def _get_status(request: web.Request, leader: Leader) -> web.Response:
    job = await leader.jobs.wait_until_settled(request.match_info["job_id"])
    return create_json_response(get_job_status(leader.state, job))


async def _stream_events(request: web.Request, leader: Leader) -> web.StreamResponse:
    job_id = request.match_info["job_id"]
    status = get_job_status(leader.state, await leader.jobs.wait_until_settled(job_id))
    response = web.StreamResponse(headers={"Content-Type": "application/x-ndjson"})
    await response.prepare(request)
    sent_status, confirmed_at = None, time.monotonic()
    while True:
        # A leader that is cut off from the catalog must end the stream, not repeat an old status.
        if time.monotonic() - confirmed_at > _KEEPALIVE_INTERVAL:
            await leader.state.view.catch_up()
            sent_status, confirmed_at = None, time.monotonic()
        job = leader.jobs.get_job(job_id)
        if not leader.jobs.is_unsettled(job):
            status = get_job_status(leader.state, job)
        if status != sent_status:
            await response.write(msgspec.json.encode(sent_status := status) + b"\n")
        if status.state in FINAL_JOB_STATES:
            return response
        await leader.jobs.wait_until_final(job_id, _EVENT_INTERVAL)


async def _list_cells(request: web.Request, leader: Leader) -> web.Response:
    cells = (await leader.jobs.get_results(request.match_info["job_id"])).cells
    if state := request.query.get("state"):
        cells = [cell for cell in cells if cell.state == state]
    return _create_compressed_response(msgspec.json.encode(cells))


async def _get_fetch_plan(request: web.Request, leader: Leader) -> web.Response:
    results = await leader.jobs.get_results(request.match_info["job_id"])
    return _create_compressed_response(msgspec.json.encode(results.fetch_plan))


async def _get_manifest(request: web.Request, leader: Leader) -> web.Response:
    manifest = await leader.jobs.create_manifest(request.match_info["job_id"])
    return _create_compressed_response(msgspec.json.encode(manifest))


async def _get_request(request: web.Request, leader: Leader) -> web.Response:
    job = leader.jobs.get_job(request.match_info["job_id"])
    return _create_compressed_response(await leader.state.nodes.read_metadata(job.request))


async def _get_pinned_request(request: web.Request, leader: Leader) -> web.Response:
    state, job = leader.state, leader.jobs.get_job(request.match_info["job_id"])
    if job.plan is None:
        raise ConflictError(f"Job {job.status.job_id} has no plan, so it has no versions to pin")
    request_json, plan = await asyncio.gather(*map(state.nodes.read_metadata, (job.request, job.plan)))
    return _create_compressed_response(await state.planners.run(planner.pin_request, request_json, plan))


async def _get_cell_states(request: web.Request, leader: Leader) -> web.Response:
    job = await leader.jobs.wait_until_settled(request.match_info["job_id"])
    if job.results is None and (run := leader.state.runs.get(job.status.job_id)):
        states = [state for _, _, state in iterate_cell_states(run)]
    else:
        states = [cell.state for cell in (await leader.jobs.get_results(job.status.job_id)).cells]
    return _create_compressed_response(
        bytes(map(_STATE_CODES.__getitem__, states)), "application/octet-stream"
    )


def _encode_outlines(cells: list[CellResult]) -> bytes:
    codes = np.array([cell.geobox.epsg for cell in cells])
    bounds = np.array([cell.geobox.bounds for cell in cells]).reshape(-1, 4)
    corners = np.empty((len(cells), 4, 2), "<f4")
    for code in np.unique(codes).tolist():
        selected = bounds[codes == code]
        transformer = pyproj.Transformer.from_crs(code, 4326, always_xy=True)
        coordinates = transformer.transform(selected[:, [0, 2, 2, 0]], selected[:, [3, 3, 1, 1]])
        corners[codes == code] = np.stack(coordinates, axis=-1)
    return corners.tobytes()


async def _get_cell_outlines(request: web.Request, leader: Leader) -> web.Response:
    cells = (await leader.jobs.get_results(request.match_info["job_id"])).cells
    return web.Response(body=await asyncio.to_thread(_encode_outlines, cells))


async def _get_request_schema(_request: web.Request, _leader: Leader) -> web.Response:
    return create_json_response(get_request_schema())


ROUTES: list[Route] = [
    ("GET", "/v1/jobs", _list_jobs),
    ("GET", "/v1/jobs/{job_id}", _get_status),
    ("GET", "/v1/jobs/{job_id}/events", _stream_events),
    ("GET", "/v1/jobs/{job_id}/cells", _list_cells),
    ("GET", "/v1/jobs/{job_id}/fetch-plan", _get_fetch_plan),
    ("GET", "/v1/jobs/{job_id}/manifest", _get_manifest),
    ("GET", "/v1/jobs/{job_id}/request", _get_request),
    ("GET", "/v1/jobs/{job_id}/pinned-request", _get_pinned_request),
    ("GET", "/v1/jobs/{job_id}/cell-states", _get_cell_states),
    ("GET", "/v1/jobs/{job_id}/cell-outlines", _get_cell_outlines),
    ("GET", "/v1/request-schema", _get_request_schema),
]
