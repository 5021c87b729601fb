"""Collects the inputs of a plan and runs the planner."""

import asyncio
import dataclasses
import logging
import random
from collections import defaultdict

import msgspec

from nearcube.catalog import keys
from nearcube.controller import planner
from nearcube.controller.leader_state import LeaderState
from nearcube.errors import InvalidRequestError, UnavailableError
from nearcube.spec.encoding import decode, digest_value
from nearcube.spec.node_calls import ModelCheck
from nearcube.spec.stamps import ModelSpec

logger = logging.getLogger(__name__)

_PLANS_PER_SOURCE = 16
_PLANS_PER_USER = 4  # Of one source, so that one user's batch of jobs does not delay the others.
_CONCURRENT_VALIDATIONS = 8
_MODEL_CHECK_TIMEOUT = 660.0
_FETCH_POLL_INTERVAL = 0.1


class Planning:
    """Admission and inputs for the planner processes."""

    def __init__(self, state: LeaderState) -> None:
        self._state = state
        self._validations = asyncio.Semaphore(_CONCURRENT_VALIDATIONS)
        self._source_slots: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(_PLANS_PER_SOURCE)
        )
        self._user_slots: defaultdict[tuple[str, str], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(_PLANS_PER_USER)
        )
        self._exclusive_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        # By the digest of a model that declares no library: the node and boot id that loaded it.
        self._model_checks: dict[str, tuple[str, str]] = {}

    async def validate_request(self, request_json: bytes, bundle_id: str | None) -> planner.RequestSummary:
        """Resolve a request against its source, or raise `InvalidRequestError`."""
        sources = dict(self._state.view.sources)
        async with self._validations:
            return await self._state.planners.run(planner.summarize_request, request_json, sources, bundle_id)

    async def create_plan(self, user: str, summary: planner.RequestSummary) -> bytes:
        """Check the model, then return the encoded plan of a request."""
        state, source = self._state, summary.source
        library_versions = await self._check_model(summary.model) if summary.model else {}
        async with self._user_slots[source.name, user], self._source_slots[source.name]:
            pinned_plan = None
            if summary.pinned_plan and any(
                job.plan == summary.pinned_plan for job in state.view.jobs.values()
            ):
                pinned_plan = await state.nodes.read_metadata(summary.pinned_plan)
            imports = state.view.imports.find_records(
                source.name, summary.recipe.start, summary.recipe.end, summary.search_bounds
            )
            generations = await self._read_generations(source.name)
            inputs = planner.PlanningInput(summary, library_versions, imports, generations, pinned_plan)
            try:
                plan, searched_at = await state.planners.run(planner.create_plan, inputs)
            except planner.SearchDeniedError:
                plan, searched_at = await self._create_plan_exclusively(inputs)
        logger.info("Planned a request of %d cells", summary.cell_count, extra={"searched_at": searched_at})
        return plan

    async def _create_plan_exclusively(self, inputs: planner.PlanningInput) -> tuple[bytes, float]:
        """Plan over one connection while no fill has any, so that no connection limit can explain a 403."""
        state, source = self._state, msgspec.structs.replace(inputs.summary.source, max_connections=1)
        inputs = dataclasses.replace(inputs, summary=inputs.summary._replace(source=source))
        async with self._exclusive_locks[source.name]:
            state.paused_sources.add(source.name)
            try:
                while any(
                    work.source == source.name and work.connection_count
                    for work in state.units.fetches.values()
                ):
                    await asyncio.sleep(_FETCH_POLL_INTERVAL)
                return await state.planners.run(planner.create_plan, inputs)
            finally:
                state.paused_sources.remove(source.name)
                state.scheduler_wakeup.set()

    async def _read_generations(self, source_name: str) -> dict[str, int]:
        """Return the generation numbers of a source by "<scene key>/<asset>"."""
        prefix = f"{keys.GENERATIONS}{source_name}/"
        return {
            entry.key.removeprefix(prefix): decode(entry.value, int)
            async for page in self._state.view.catalog.scan_prefix(prefix)
            for entry in page
        }

    async def _check_model(self, model: ModelSpec) -> dict[str, str]:
        membership, nodes = self._state.membership, self._state.nodes
        digest = digest_value(model)
        if (check := self._model_checks.get(digest)) and membership.is_running(*check):
            return {}
        if not membership.schedulable_nodes:
            raise UnavailableError("No node is up")
        name, node = random.choice(list(membership.schedulable_nodes.items()))
        body = ModelCheck(model, nodes.locate_object(model.bundle))
        try:
            versions = await nodes.call_node(
                name, "/internal/models/check", body, dict[str, str], _MODEL_CHECK_TIMEOUT
            )
        except InvalidRequestError as error:
            raise planner.PlanningError("model_error", str(error)) from error
        if not versions:  # A declared library can be upgraded while the node runs.
            self._model_checks[digest] = (name, node.boot_id)
        return versions
