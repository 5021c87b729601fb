"""Authentication, error mapping and metrics, through both clients and real TLS."""

import asyncio

import pytest
from aiohttp import web

from nearcube import errors
from nearcube.cluster.credentials import find_credentials
from nearcube.cluster.provisioning import initialize_cluster
from nearcube.service import server
from nearcube.service.http import HttpClient
from nearcube.service.peers import PeerSession
from nearcube.spec.records import TokenRecord
from nearcube.spec.settings import CatalogSettings, ServiceSettings

ERROR_TYPES = [
    errors.NearcubeError,
    errors.InvalidRequestError,
    errors.NotFoundError,
    errors.ConflictError,
    errors.UnavailableError,
    errors.OutOfSpaceError,
]


async def authenticate(token):
    if token not in ("user", "admin", "cluster"):
        raise errors.AuthenticationError("unknown token")
    return TokenRecord(token, token)


async def echo_message(request):
    return server.create_message_response(await server.read_message(request, list[int]))


async def raise_error(request):
    raise getattr(errors, request.match_info["name"], RuntimeError)("the cause")


async def get_admin(request):
    server.require_admin(request)
    return server.create_json_response(server.get_caller(request))


async def fail_while_streaming(request):
    response = web.StreamResponse()
    await response.prepare(request)
    await response.write(b"first half")
    raise errors.NotFoundError("second half")


async def get_page(_request):
    return web.Response(text="page")


@pytest.fixture
async def settings(tmp_path, unused_tcp_port):
    settings = ServiceSettings(
        name="test",
        bind_host="127.0.0.1",
        port=unused_tcp_port,
        url=f"https://127.0.0.1:{unused_tcp_port}",
        data_dir=str(tmp_path),
        catalog=CatalogSettings(),
        cluster_token="cluster",
        replica_count=1,
        tls=find_credentials(initialize_cluster(tmp_path, ["127.0.0.1"], {})).get_tls_settings(),
    )
    application = server.create_application(authenticate, public_routes=["/page"])
    application.router.add_post("/internal/echo", echo_message)
    application.router.add_route("*", "/v1/errors/{name}", raise_error)
    application.router.add_get("/v1/admin", get_admin)
    application.router.add_get("/v1/stream", fail_while_streaming)
    application.router.add_get("/page", get_page)
    runner = await server.start_server(application, settings)
    yield settings
    await runner.cleanup()


@pytest.fixture
async def peers(settings):
    peers = PeerSession(settings)
    yield peers
    await peers.close()


async def send_request(settings, token, path, method="GET"):
    client = HttpClient(token, settings.tls.ca_file)
    return (await asyncio.to_thread(client.request, method, settings.url + path)).data


@pytest.mark.parametrize("token", ["", "unknown", "é"])
async def test_only_public_routes_work_without_a_valid_token(settings, token):
    assert await send_request(settings, token, "/page") == b"page"
    for path in ("/health", "/metrics", "/v1/admin", "/absent"):
        with pytest.raises(errors.AuthenticationError):
            await send_request(settings, token, path)


async def test_roles_limit_routes(settings, peers):
    assert await peers.call(settings.url, "/internal/echo", [1, 2], list[int]) == [1, 2]
    for path in ("/internal/echo", "/%69nternal/echo"):
        with pytest.raises(errors.PermissionDeniedError):
            await send_request(settings, "admin", path, "POST")
    assert b'"admin"' in await send_request(settings, "admin", "/v1/admin")
    with pytest.raises(errors.PermissionDeniedError):
        await send_request(settings, "user", "/v1/admin")


@pytest.mark.parametrize("error_type", ERROR_TYPES)
async def test_both_clients_raise_the_servers_error(settings, peers, error_type):
    path = f"/v1/errors/{error_type.__name__}"
    for call in (send_request(settings, "user", path), peers.call(settings.url, path, None, int)):
        with pytest.raises(errors.NearcubeError, match=r"^the cause$") as caught:
            await call
        assert caught.type is error_type


async def test_unexpected_error_is_not_disclosed_and_is_counted_by_route(settings):
    with pytest.raises(errors.NearcubeError, match=r"^Internal error"):
        await send_request(settings, "user", "/v1/errors/other")
    metrics = await send_request(settings, "user", "/metrics")
    assert b'nearcube_http_requests_total{method="GET",route="/v1/errors/{name}",status="500"}' in metrics


async def test_invalid_message_is_refused(settings, peers):
    with pytest.raises(errors.InvalidRequestError):
        await peers.call(settings.url, "/internal/echo", "text", list[int])


async def test_failed_stream_does_not_look_complete(settings):
    with pytest.raises(errors.UnavailableError):
        await send_request(settings, "user", "/v1/stream")


async def test_certificate_of_another_cluster_is_refused(settings, tmp_path):
    client = find_credentials(initialize_cluster(tmp_path / "other", ["127.0.0.1"], {})).create_http_client()
    with pytest.raises(errors.UnavailableError, match="certificate verify failed"):
        await asyncio.to_thread(client.request, "GET", f"{settings.url}/page")
