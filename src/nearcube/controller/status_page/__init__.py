"""The status page: static files that hold no data and call the HTTP API with the viewer's token."""

from importlib.resources import files

from aiohttp import web

_STATIC_FILES = {
    "/": ("index.html", "text/html"),
    "/static/page.js": ("page.js", "text/javascript"),
    "/static/map.js": ("map.js", "text/javascript"),
    "/static/style.css": ("style.css", "text/css"),
}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}

PUBLIC_ROUTES = frozenset(_STATIC_FILES)


def add_routes(app: web.Application) -> None:
    """Serve the page at `/`. A browser sends no token for `PUBLIC_ROUTES`, so `app` must not require one."""
    app.add_routes(web.get(path, _get_static_file) for path in _STATIC_FILES)


async def _get_static_file(request: web.Request) -> web.Response:
    name, content_type = _STATIC_FILES[request.path]
    body = (files(__name__) / "static" / name).read_bytes()
    return web.Response(body=body, content_type=content_type, charset="utf-8", headers=_HEADERS)
