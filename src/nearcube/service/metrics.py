"""Prometheus request metrics. /metrics also exposes whatever a daemon adds to the default registry."""

import time

import prometheus_client
from aiohttp import web
from aiohttp.typedefs import Handler

_REQUEST_COUNT = prometheus_client.Counter(
    "nearcube_http_requests", "HTTP requests served.", ["method", "route", "status"]
)
_REQUEST_SECONDS = prometheus_client.Histogram(
    "nearcube_http_request_seconds", "Time spent in the request handler.", ["method", "route"]
)


@web.middleware
async def record_request_metrics(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Count and time a request. Labels use the route's template, so their number is bounded."""
    resource = request.match_info.route.resource
    labels = (request.method, resource.canonical) if resource else ("any", "unmatched")
    status = "aborted"
    start_time = time.perf_counter()
    try:
        response = await handler(request)
        status = str(response.status)
        return response
    finally:
        _REQUEST_COUNT.labels(*labels, status).inc()
        _REQUEST_SECONDS.labels(*labels).observe(time.perf_counter() - start_time)


async def get_metrics(_request: web.Request) -> web.Response:
    """Serve the default registry in the Prometheus text format."""
    return web.Response(
        body=prometheus_client.generate_latest(),
        headers={"Content-Type": prometheus_client.CONTENT_TYPE_LATEST},
    )
