"""The HTTP API through which supervisors and operators reach a member."""

import hmac

from aiohttp import web

from nearcube.catalog.tokens import CLUSTER_CALLER
from nearcube.cluster.member import protocol
from nearcube.cluster.member.context import MemberContext
from nearcube.cluster.member.join import remove_member
from nearcube.errors import AuthenticationError, ConflictError, NotFoundError
from nearcube.service import server
from nearcube.spec.records import TokenRecord


class MemberApi:
    """Handlers of the paths in `protocol`. Only the cluster token is accepted: there may be no catalog."""

    def __init__(self, member: MemberContext) -> None:
        self._member = member

    def create_application(self) -> web.Application:
        """Return the application that serves the API."""
        application = server.create_application(self._authenticate)
        application.router.add_post(protocol.STATUS_PATH, self._get_status)
        application.router.add_post(protocol.PROMISE_PATH, self._promise_generation)
        application.router.add_post(protocol.RECOVER_PATH, self._exclude_members)
        application.router.add_post(protocol.REMOVE_PATH, self._remove_member)
        return application

    async def _authenticate(self, token: str) -> TokenRecord:
        if not hmac.compare_digest(token, self._member.settings.cluster_token):
            raise AuthenticationError("A catalog member accepts only the cluster token")
        return CLUSTER_CALLER

    async def _get_status(self, _request: web.Request) -> web.Response:
        return server.create_message_response(self._member.get_status())

    async def _promise_generation(self, request: web.Request) -> web.Response:
        generation = await server.read_message(request, int)
        member = self._member
        if member.state != "waiting" or generation <= member.generation:
            raise ConflictError(f"{member.settings.name} is {member.state} in generation {member.generation}")
        member.promise_generation(generation)
        return await self._get_status(request)

    async def _exclude_members(self, request: web.Request) -> web.Response:
        self._member.exclude_members(await server.read_message(request, frozenset[str]))
        return await self._get_status(request)

    async def _remove_member(self, request: web.Request) -> web.Response:
        name = await server.read_message(request, str)
        if not await remove_member(self._member, self._member.local, name):
            raise NotFoundError(f"etcd has no member {name!r}")
        return await self._get_status(request)
