"""The archive's HTTP server and its control endpoints."""

import asyncio
import ipaddress
import signal
import tempfile
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from nearcube.errors import NearcubeError, PermissionDeniedError
from nearcube.simulator.fields import create_field_collection
from nearcube.simulator.file_api import FileApi
from nearcube.simulator.items import create_item
from nearcube.simulator.settings import ArchiveSettings, Conditions
from nearcube.simulator.stac_api import StacApi, encode_response
from nearcube.simulator.state import ArchiveState

_STATE = web.AppKey("state", ArchiveState)
_control_routes = web.RouteTableDef()


@web.middleware
async def _guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        if request.path.startswith("/control") and not ipaddress.ip_address(request.remote or "").is_loopback:
            raise PermissionDeniedError("/control accepts loopback connections only")
        return await handler(request)
    except (NearcubeError, msgspec.MsgspecError) as error:
        status = error.http_status if isinstance(error, NearcubeError) else 400
        return web.json_response({"error": str(error)}, status=status)


@_control_routes.patch("/control/conditions")
async def _update_conditions(request: web.Request) -> web.Response:
    state = request.app[_STATE]
    if changes := msgspec.json.decode(await request.read(), type=dict):
        state.set_conditions(
            msgspec.convert(msgspec.structs.asdict(state.conditions) | changes, Conditions, strict=False)
        )
    return encode_response(state.conditions)


@_control_routes.get("/control/transfers")
async def _list_transfers(request: web.Request) -> web.Response:
    start = msgspec.convert(request.query.get("start", 0), int, strict=False)
    return encode_response(request.app[_STATE].transfers[start:])


@_control_routes.delete("/control/transfers")
async def _clear_transfers(request: web.Request) -> web.Response:
    request.app[_STATE].transfers.clear()
    return encode_response(None)


@_control_routes.get("/control/items")
async def _list_items(request: web.Request) -> web.Response:
    state, url = request.app[_STATE], str(request.url.origin())
    items = (create_item(state, scene, url, f"{url}/direct") for scene in reversed(state.listed_scenes))
    return encode_response(await asyncio.gather(*items))


@_control_routes.post("/control/fields")
async def _list_fields(request: web.Request) -> web.Response:
    imagery = request.app[_STATE].imagery
    body = msgspec.json.decode(await request.read(), type=dict[str, tuple[float, float, float, float] | None])
    return encode_response(create_field_collection(imagery, body.get("bbox") or imagery.bbox))


@_control_routes.post("/control/generate")
async def _generate_files(request: web.Request) -> web.Response:
    state = request.app[_STATE]

    async def generate_scene(item_id: str) -> int:
        granules = (state.get_granule(item_id, band) for band in state.imagery.bands)
        return sum([(await state.files.describe_file(granule))[0] for granule in granules])

    return encode_response(sum(await asyncio.gather(*map(generate_scene, state.scenes))))


async def _serve_archive(
    state: ArchiveState, settings: ArchiveSettings, report_url: Callable[[str], None]
) -> None:
    application = web.Application(middlewares=[_guard_request], client_max_size=64 * 1024**2)
    application[_STATE] = state
    application.add_routes(_control_routes)
    StacApi(state).add_routes(application)
    FileApi(state).add_routes(application)
    stop_event = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        await web.TCPSite(runner, settings.host, settings.port, backlog=1024).start()
        report_url(f"http://{settings.host}:{runner.addresses[0][1]}")
        await stop_event.wait()
    finally:
        await runner.cleanup()


def run_archive(settings: ArchiveSettings, report_url: Callable[[str], None]) -> None:
    """Serve until SIGINT or SIGTERM. `report_url` is called once the server accepts connections."""
    with tempfile.TemporaryDirectory(prefix="nearcube-simulator-") as temporary_directory:
        state = ArchiveState(settings, Path(settings.cache_directory or temporary_directory))
        with closing(state.files):
            asyncio.run(_serve_archive(state, settings, report_url))
