"""Handlers that nodes call."""

import msgspec
from aiohttp import web

from nearcube.controller.api.routing import Route
from nearcube.controller.leader import Leader
from nearcube.controller.payloads import create_payload
from nearcube.service.server import create_message_response, read_message
from nearcube.spec.encoding import encode
from nearcube.storage.protocol import NODE_RECORDS_PATH, RecordPage, RecordQuery


async def _get_payloads(request: web.Request, leader: Leader) -> web.Response:
    payloads = {}
    for unit_id in await read_message(request, list[str]):
        if unit := leader.state.units.by_id.get(unit_id):
            with leader.state.isolate_job(unit.assignment.job_id):
                if payload := create_payload(leader.state, unit):
                    payloads[unit_id] = msgspec.Raw(encode(payload))
                    unit.uncollected_since = None
    return create_message_response(payloads)


async def _list_node_records(request: web.Request, leader: Leader) -> web.Response:
    view, query = leader.state.view, await read_message(request, RecordQuery)
    await view.catch_up()
    leader.state.leadership.check_term()
    term = view.leader.revisions[""]
    records, cursor = view.objects.find_by_node(query.node, query.cursor if query.term == term else 0)
    return create_message_response(
        RecordPage(records, RecordQuery(query.node, term, cursor) if records else None)
    )


ROUTES: list[Route] = [
    ("POST", "/internal/payloads", _get_payloads),
    ("POST", NODE_RECORDS_PATH, _list_node_records),
]
