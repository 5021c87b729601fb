"""What every daemon shares: authentication, error responses, the HTTP listener and the entry point."""

import asyncio
import contextlib
import logging
import resource
import sys
from collections.abc import Awaitable, Callable, Collection, Coroutine
from pathlib import Path
from typing import Any, Protocol, TypeVar

import msgspec
from aiohttp import web
from aiohttp.http_exceptions import BadHttpMessage
from aiohttp.typedefs import Handler

from nearcube.errors import AuthenticationError, InvalidRequestError, NearcubeError, PermissionDeniedError
from nearcube.service.files import lock_directory
from nearcube.service.logs import configure_logging
from nearcube.service.metrics import get_metrics, record_request_metrics
from nearcube.service.peers import MESSAGE_CONTENT_TYPE
from nearcube.service.supervision import monitor_supervisor, run_until_signal
from nearcube.service.temporary_files import redirect_temporary_files
from nearcube.service.tls import create_server_context
from nearcube.spec.encoding import decode, encode
from nearcube.spec.records import TokenRecord
from nearcube.spec.settings import ServiceSettings

T = TypeVar("T")
SettingsT = TypeVar("SettingsT", bound="DaemonSettings")

logger = logging.getLogger(__name__)

_CALLER_KEY = web.RequestKey("caller", TokenRecord)
_OPEN_FILE_LIMIT = 65536


class DaemonSettings(Protocol):
    """The settings that `run_daemon` reads."""

    @property
    def name(self) -> str: ...

    @property
    def data_dir(self) -> str: ...


def create_json_response(value: object, status: int = 200) -> web.Response:
    """Return a response whose body is `value` as JSON."""
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


def create_message_response(value: object) -> web.Response:
    """Return the MessagePack reply to a `PeerSession.call`."""
    return web.Response(body=encode(value), content_type=MESSAGE_CONTENT_TYPE)


async def read_message(request: web.Request, message_type: type[T]) -> T:
    """Decode the MessagePack body of a `PeerSession.call`."""
    try:
        return decode(await request.read(), message_type)
    except msgspec.DecodeError as error:
        raise InvalidRequestError(f"Invalid request body: {error}") from error


async def read_json(request: web.Request, body_type: type[T]) -> T:
    """Decode and validate a JSON request body. Integers must fit into MessagePack's 64 bits."""
    try:
        body = msgspec.json.decode(await request.read(), type=body_type)
        encode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, OverflowError, RecursionError) as error:
        raise InvalidRequestError(f"Invalid request body: {error}") from error
    return body


def get_caller(request: web.Request) -> TokenRecord:
    """Return the holder of the request's token."""
    return request[_CALLER_KEY]


def require_admin(request: web.Request) -> None:
    """Raise `PermissionDeniedError` unless the caller has the role admin or cluster."""
    if get_caller(request).role == "user":
        raise PermissionDeniedError(f"{request.method} {request.path} requires an administrator's token")


@web.middleware
async def _convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except NearcubeError as error:
        status, message = error.http_status, str(error)
    except web.HTTPError as error:
        status, message = error.status, error.text or error.reason
    except web.HTTPException:
        raise
    except (web.RequestPayloadError, BadHttpMessage) as error:
        status, message = 400, f"Invalid request body: {error}"
    except ConnectionError as error:
        status, message = 503, f"Connection lost: {error}"
    except Exception:
        logger.exception("Unhandled error", extra={"method": request.method, "path": request.path})
        status, message = 500, "Internal error; the server's log has the traceback"
    if request.writer.output_size and request.transport:
        # Part of a response is sent. Only a broken connection tells the client that it is incomplete.
        request.transport.abort()
    return create_json_response({"error": message}, status)


async def _get_health(_request: web.Request) -> web.Response:
    return create_json_response({"status": "ok"})


def create_application(
    authenticate: Callable[[str], Awaitable[TokenRecord]],
    *,
    public_routes: Collection[str] = (),
    max_body_bytes: int = 256 << 20,
) -> web.Application:
    """Return an application with /health and /metrics, in which every route requires a bearer token.

    Routes under /internal/ require the cluster token. The route templates in `public_routes` require none,
    and must serve only static files. `max_body_bytes` limits `request.read()`, not streamed bodies.
    """

    @web.middleware
    async def authenticate_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        route = request.match_info.route.resource
        template = route.canonical if route else ""
        if template not in public_routes:
            scheme, _, token = request.headers.get("Authorization", "").partition(" ")
            if scheme.lower() != "bearer" or not token.isascii():
                raise AuthenticationError("The request needs the header 'Authorization: Bearer TOKEN'")
            caller = request[_CALLER_KEY] = await authenticate(token.strip())
            if template.startswith("/internal/") and caller.role != "cluster":
                raise PermissionDeniedError(f"{template} requires the cluster token")
        return await handler(request)

    application = web.Application(
        middlewares=[record_request_metrics, _convert_errors, authenticate_request],
        client_max_size=max_body_bytes,
    )
    application.router.add_get("/health", _get_health)
    application.router.add_get("/metrics", get_metrics)
    return application


async def start_server(application: web.Application, settings: ServiceSettings) -> web.AppRunner:
    """Listen on the address in `settings`. Await `cleanup()` of the result to stop."""
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.5, read_bufsize=1 << 20)
    await runner.setup()
    context = create_server_context(settings.tls) if settings.tls else None
    await web.TCPSite(runner, settings.bind_host, settings.port, ssl_context=context, backlog=1024).start()
    return runner


def _raise_open_file_limit() -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = _OPEN_FILE_LIMIT if hard_limit == resource.RLIM_INFINITY else min(_OPEN_FILE_LIMIT, hard_limit)
    with contextlib.suppress(ValueError):  # macOS enforces a lower limit than it reports.
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, limit), hard_limit))


def _describe_error(error: BaseException) -> str:
    if isinstance(error, BaseExceptionGroup):
        return "; ".join(map(_describe_error, error.exceptions))
    return str(error) or type(error).__name__


def run_daemon(
    settings_type: type[SettingsT], async_main: Callable[[SettingsT], Coroutine[Any, Any, None]]
) -> None:
    """Run `async_main` with the settings file in `sys.argv[1]` until it returns or a signal cancels it.

    `data_dir` is created and locked first. An exception is logged and gives exit status 1.
    """
    settings = msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=settings_type)
    configure_logging(settings.name)
    _raise_open_file_limit()
    monitor_supervisor()
    try:
        with lock_directory(Path(settings.data_dir)):
            logger.info("Starting")
            redirect_temporary_files(Path(settings.data_dir, "tmp"))
            asyncio.run(run_until_signal(async_main(settings)))
    except Exception as error:
        logger.exception("Stopped by an error: %s", _describe_error(error))
        sys.exit(1)
    logger.info("Stopped")
