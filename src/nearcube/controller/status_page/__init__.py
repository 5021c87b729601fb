"""The status page: static files that hold no data and call the HTTP API with the viewer's token."""

from importlib.resources import files

from aiohttp import web
from aiohttp.typedefs import Handler

from nearcube.service.server import allow_anonymous

_CONTENT_TYPES = {"html": "text/html", "js": "text/javascript", "css": "text/css"}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def add_routes(app: web.Application) -> None:
    """Serve the page at `/`, and its scripts and style sheet under `/static/`."""
    for file in (files(__name__) / "static").iterdir():
        path = "/" if file.name == "index.html" else f"/static/{file.name}"
        content_type = _CONTENT_TYPES[file.name.rpartition(".")[2]]
        app.router.add_get(path, allow_anonymous(_create_handler(file.read_bytes(), content_type)))


def _create_handler(body: bytes, content_type: str) -> Handler:
    async def serve_file(request: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=_HEADERS)

    return serve_file
