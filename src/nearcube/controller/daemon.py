"""The controller process: serves the API, follows the catalog, and leads when elected."""

import asyncio
import gc
import logging
import os
import time
from collections.abc import Callable
from pathlib import Path

from prometheus_client import Gauge

from nearcube.catalog.connect import open_catalog
from nearcube.catalog.tokens import TokenTable
from nearcube.controller import planner, status_page
from nearcube.controller.api import administration, internal, queries, sources, submission
from nearcube.controller.api.routing import LeaderRouter
from nearcube.controller.election import LeadershipLostError, acquire_leadership, send_heartbeats
from nearcube.controller.leader import Leader
from nearcube.controller.leader_state import LeaderState
from nearcube.controller.membership import Membership
from nearcube.controller.node_client import NodeClient
from nearcube.controller.repair import count_under_replicated
from nearcube.controller.view import CatalogView
from nearcube.errors import UnavailableError
from nearcube.service.peers import PeerSession
from nearcube.service.process_pool import ProcessPool
from nearcube.service.server import create_application, start_server
from nearcube.spec.records import ControllerRecord
from nearcube.spec.settings import ControllerSettings

logger = logging.getLogger(__name__)

_RELOAD_INTERVAL = 0.2
_GAUGES: list[tuple[str, str, Callable[[LeaderState], int]]] = [
    ("leader", "1 on the leader", lambda state: 1),
    ("running_jobs", "Planned jobs that are not final", lambda state: len(state.runs) + len(state.exports)),
    ("active_units", "Assigned units", lambda state: len(state.units.by_id)),
    ("nodes_up", "Nodes with a recent heartbeat", lambda state: len(state.membership.up_nodes)),
    ("nodes_registered", "Registered nodes", lambda state: len(state.view.nodes)),
    ("under_replicated_objects", "Objects with too few copies on nodes that are up", count_under_replicated),
]


async def run_controller(settings: ControllerSettings) -> None:
    """Run a controller until cancelled."""
    gc.freeze()  # Full collections stall the event loop; spare them the imported modules.
    catalog = await open_catalog(settings.catalog)
    tokens, peers = TokenTable(catalog, settings.cluster_token), PeerSession(settings)
    router = LeaderRouter(settings.name, peers)
    application = create_application(tokens.authenticate, public_routes=status_page.PUBLIC_ROUTES)
    application.on_response_prepare.append(router.add_controllers_header)
    status_page.add_routes(application)
    for module in submission, queries, sources, administration, internal:
        for method, path, handler in module.ROUTES:
            application.router.add_route(method, path, router.wrap_handler(handler))
    for name, description, measure in _GAUGES:
        _register_gauge(router, name, description, measure)
    server = await start_server(application, settings)
    planners = ProcessPool(planner.__name__)
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(tokens.run())
            tasks.create_task(planners.run(os.getpid))  # Starts a planner before the first request.
            while True:
                try:
                    await _serve_view(
                        settings, CatalogView(catalog, Path(settings.data_dir)), router, peers, planners
                    )
                except* UnavailableError as errors:
                    logger.warning("Rebuilding the view: %s", errors.exceptions[0])
                router.view = router.leader = None
                await asyncio.sleep(_RELOAD_INTERVAL)
    finally:
        await server.cleanup()
        await peers.close()
        await catalog.close()


def _register_gauge(
    router: LeaderRouter, name: str, description: str, measure: Callable[[LeaderState], int]
) -> None:
    gauge = Gauge(f"nearcube_{name}", f"{description}; 0 on a standby")
    gauge.set_function(lambda: measure(router.leader.state) if router.leader else 0)


async def _serve_view(
    settings: ControllerSettings,
    view: CatalogView,
    router: LeaderRouter,
    peers: PeerSession,
    planners: ProcessPool,
) -> None:
    """Load `view`, then alternate between standby and leader for as long as it follows the catalog."""
    started_at = time.monotonic()
    await view.load()
    logger.info("Loaded the view", extra={"load_seconds": time.monotonic() - started_at})
    membership = Membership(view, settings)
    nodes = NodeClient(peers, view, membership)
    record = ControllerRecord(settings.name, settings.url, os.getpid())
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(view.follow())
        await view.wait_for_revision(await view.catalog.get_revision())
        tasks.create_task(send_heartbeats(view.catalog, record))
        router.view = view
        while True:
            leadership = await acquire_leadership(view, membership, record)
            logger.info("Elected leader")
            router.leader = Leader(
                LeaderState(view, membership, nodes, planners, leadership, settings.replica_count)
            )
            try:
                await router.leader.run()
            except* LeadershipLostError:
                logger.warning("Another controller is now the leader")
            router.leader = None
