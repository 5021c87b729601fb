"""Handlers for cluster status, nodes, tokens, verification and garbage collection."""

from typing import Annotated, Literal

import msgspec
from aiohttp import web

from nearcube.catalog import keys
from nearcube.catalog.tokens import generate_token, get_token_key
from nearcube.controller.api.routing import Route
from nearcube.controller.garbage import collect_garbage
from nearcube.controller.leader import Leader
from nearcube.controller.leader_state import LeaderState
from nearcube.controller.repair import count_node_objects, count_under_replicated
from nearcube.controller.verification import verify_objects
from nearcube.errors import ConflictError, NotFoundError
from nearcube.service.server import create_json_response, read_json, require_admin
from nearcube.spec.encoding import decode, encode
from nearcube.spec.records import Heartbeat, TokenRecord


class _TokenOptions(msgspec.Struct, forbid_unknown_fields=True):
    user: Annotated[str, msgspec.Meta(pattern=r"\A\w[\w.@+-]{0,127}\Z")]
    role: Literal["user", "admin"] = "user"


class _VerifyOptions(msgspec.Struct, forbid_unknown_fields=True):
    job_id: str | None = None


class _CollectionOptions(msgspec.Struct, forbid_unknown_fields=True):
    evict_tiles: bool = False
    after_recovery: bool = False


def _get_node_state(state: LeaderState, name: str) -> str:
    if name not in state.view.nodes:
        raise NotFoundError(f"Node {name!r} is not registered")
    if name not in state.membership.up_nodes:
        return "lost" if state.membership.is_lost(name) else "down"
    if name not in state.view.drains:
        return "up"
    return "draining" if state.units.by_node[name] or count_node_objects(state, name) else "drained"


def _describe_node(state: LeaderState, name: str) -> dict[str, object]:
    description: dict[str, object] = {"name": name, "state": _get_node_state(state, name)}
    description |= msgspec.structs.asdict(state.view.nodes[name])
    description |= msgspec.structs.asdict(state.view.heartbeats.get(name, Heartbeat("", 0, 0, 0)))
    del description["boot_id"]
    return description


async def _get_cluster(_request: web.Request, leader: Leader) -> web.Response:
    state = leader.state
    controllers = [
        msgspec.structs.asdict(record)
        | {
            "leader": name == state.view.leader[""].name,
            "state": "down" if state.membership.is_controller_silent(name) else "up",
        }
        for name, record in sorted(state.view.controllers.items())
    ]
    return create_json_response(
        {
            "nodes": [_describe_node(state, name) for name in sorted(state.view.nodes)],
            "controllers": controllers,
            "archives": dict(state.view.archives),
            "under_replicated": count_under_replicated(state),
        }
    )


async def _set_drain(request: web.Request, leader: Leader) -> web.Response:
    require_admin(request)
    state, name = leader.state, request.match_info["name"]
    _get_node_state(state, name)
    remaining_count = len(state.view.nodes.keys() - state.view.drains.keys() - {name})
    if request.method == "POST" and remaining_count < state.replica_count:
        raise ConflictError(
            f"Draining node {name!r} would leave {remaining_count} nodes for {state.replica_count} copies"
        )
    await state.leadership.commit({keys.DRAINS + name: b"" if request.method == "POST" else None})
    return create_json_response(_describe_node(state, name))


async def _remove_node(request: web.Request, leader: Leader) -> web.Response:
    require_admin(request)
    state, name = leader.state, request.match_info["name"]
    description = _describe_node(state, name)
    if name in state.membership.up_nodes:
        raise ConflictError(f"Node {name!r} is running; drain and stop it first")
    if count := count_node_objects(state, name):
        raise ConflictError(f"{count} objects of node {name!r} are not yet copied to other nodes")
    await state.leadership.commit(
        {prefix + name: None for prefix in (keys.NODES, keys.HEARTBEATS, keys.DRAINS)}
    )
    return create_json_response(description)


async def _read_tokens(leader: Leader) -> dict[str, TokenRecord]:
    entries = await leader.state.view.catalog.read_prefix(keys.TOKENS)
    return {entry.key: decode(entry.value, TokenRecord) for entry in entries}


async def _create_token(request: web.Request, leader: Leader) -> web.Response:
    require_admin(request)
    options, token = await read_json(request, _TokenOptions), generate_token()
    await leader.state.leadership.commit(
        {get_token_key(token): encode(TokenRecord(options.user, options.role))}
    )
    return create_json_response({"token": token, "user": options.user, "role": options.role})


async def _list_tokens(request: web.Request, leader: Leader) -> web.Response:
    require_admin(request)
    return create_json_response(sorted((await _read_tokens(leader)).values(), key=lambda token: token.user))


async def _revoke_tokens(request: web.Request, leader: Leader) -> web.Response:
    require_admin(request)
    user, tokens = request.match_info["user"], await _read_tokens(leader)
    revoked_keys = [key for key, token in tokens.items() if token.user == user]
    if not revoked_keys:
        raise NotFoundError(f"User {user!r} has no token")
    if not any(token.role == "admin" and token.user != user for token in tokens.values()):
        raise ConflictError(f"User {user!r} is the only administrator; create another one's token first")
    await leader.state.leadership.commit_batches(dict.fromkeys(revoked_keys))
    return create_json_response({"user": user, "revoked": len(revoked_keys)})


async def _verify(request: web.Request, leader: Leader) -> web.Response:
    options = await read_json(request, _VerifyOptions) if request.body_exists else _VerifyOptions()
    if not options.job_id:
        require_admin(request)
    return create_json_response(await verify_objects(leader.state, leader.jobs, options.job_id))


async def _collect_garbage(request: web.Request, leader: Leader) -> web.Response:
    require_admin(request)
    options = await read_json(request, _CollectionOptions) if request.body_exists else _CollectionOptions()
    return create_json_response(
        await collect_garbage(leader.state, options.evict_tiles, options.after_recovery)
    )


ROUTES: list[Route] = [
    ("GET", "/v1/cluster", _get_cluster),
    ("POST", "/v1/nodes/{name}/drain", _set_drain),
    ("DELETE", "/v1/nodes/{name}/drain", _set_drain),
    ("DELETE", "/v1/nodes/{name}", _remove_node),
    ("POST", "/v1/tokens", _create_token),
    ("GET", "/v1/tokens", _list_tokens),
    ("DELETE", "/v1/tokens/{user}", _revoke_tokens),
    ("POST", "/v1/verify", _verify),
    ("POST", "/v1/gc", _collect_garbage),
]
