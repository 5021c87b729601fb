"""The fetcher process of a node: it owns the archive connections, and directs the ingest processes."""

import asyncio
import gc
import itertools
import logging
import os
import socket
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from nearcube.catalog import keys
from nearcube.catalog.connect import open_catalog
from nearcube.catalog.interface import Catalog
from nearcube.errors import UnavailableError
from nearcube.service.logs import configure_logging
from nearcube.service.peers import PeerSession
from nearcube.sources.transfer import ArchiveClient
from nearcube.sources.transfer_queue import Ticket
from nearcube.spec.encoding import decode
from nearcube.spec.settings import NodeSettings
from nearcube.spec.source import Source
from nearcube.spec.units import FetchUnit, FillResult, SceneFill, UnitReport
from nearcube.tiles.batching import gather_results
from nearcube.tiles.fetcher_process import Command, Reply, read_frame, write_frame
from nearcube.tiles.fill_context import FillContext, SourceState
from nearcube.tiles.scene_fill import fill_scene

logger = logging.getLogger(__name__)


class Fetcher:
    """Runs any number of fetch units at once."""

    def __init__(self, settings: NodeSettings, catalog: Catalog, session: PeerSession) -> None:
        self._catalog = catalog
        self._context = FillContext(settings, catalog, session)
        self._sources: dict[str, SourceState] = {}
        self._sequence = itertools.count()

    async def run_unit(self, unit: FetchUnit) -> UnitReport:
        """Fill the scenes of `unit`. When the last unit of a source returns, its sockets are closed."""
        tickets = [Ticket(unit.user, unit.job_id, next(self._sequence)) for _ in unit.fills]
        errors: list[str] = []

        async def run_fill(fill: SceneFill, ticket: Ticket) -> FillResult:
            try:
                may_fetch = unit.connection_count > 0
                return await fill_scene(self._context, source, unit.read_rule, fill, ticket, may_fetch)
            except UnavailableError as error:
                errors.append(str(error))
                return FillResult((None,) * len(fill.targets))

        async with self._use_source(unit) as source:
            results = await gather_results(map(run_fill, unit.fills, tickets))
        return UnitReport(fills=tuple(results), error=errors[0] if errors else None)

    @asynccontextmanager
    async def _use_source(self, unit: FetchUnit) -> AsyncIterator[SourceState | None]:
        if not unit.source:
            yield None
            return
        entry = await self._context.peers.read_entry(keys.SOURCES + unit.source)
        # A job that was planned before its source was removed can still read imported granules.
        source = decode(entry.value, Source) if entry else Source(unit.source)
        if source.name not in self._sources:
            self._sources[source.name] = SourceState(
                ArchiveClient(source, self._catalog, self._context.settings.name)
            )
        state = self._sources[source.name]
        state.archive.update_source(source)
        if not unit.connection_count:
            yield state
            return
        state.connection_counts.append(unit.connection_count)
        try:
            state.archive.set_connection_count(min(state.connection_counts))
            yield state
        finally:
            state.connection_counts.remove(unit.connection_count)
            state.archive.set_connection_count(min(state.connection_counts, default=0))


async def _serve_commands(connection: socket.socket) -> None:
    reader, writer = await asyncio.open_connection(sock=connection)
    settings = await read_frame(reader, NodeSettings)
    if settings is None:
        return
    configure_logging(settings.name)

    async def create_fetcher() -> Fetcher:
        return Fetcher(settings, await open_catalog(settings.catalog), PeerSession(settings))

    async def run_command(call_id: int, unit: FetchUnit) -> None:
        try:
            report = await (await asyncio.shield(fetcher)).run_unit(unit)
        except Exception as error:
            logger.exception("A fetch unit failed")
            report = UnitReport(
                error=f"{type(error).__name__} in the fetcher of {settings.name}; see its log"
            )
        write_frame(writer, Reply(call_id, report))
        tasks.pop(call_id, None)

    fetcher = asyncio.create_task(create_fetcher())
    tasks: dict[int, asyncio.Task[None]] = {}
    while command := await read_frame(reader, Command):
        if command.unit:
            tasks[command.call_id] = asyncio.create_task(run_command(command.call_id, command.unit))
        elif task := tasks.pop(command.call_id, None):
            task.cancel()
    os._exit(0)  # The daemon is gone. Its successor deletes the staged files, and no thread is worth a wait.


def main() -> None:
    """Serve the daemon at the other end of standard input, which is a socket."""
    connection = socket.socket(fileno=os.dup(sys.stdin.fileno()))
    # Ingest processes must not inherit the socket, or the daemon would not notice this process's death.
    os.dup2(os.open(os.devnull, os.O_RDONLY), sys.stdin.fileno())
    gc.freeze()  # Full collections then skip the imported modules.
    asyncio.run(_serve_commands(connection))
