"""A node's registration, whose revision fences commits, and its heartbeats."""

import asyncio
import logging
import os
import secrets
from collections import deque

from nearcube.catalog import keys
from nearcube.catalog.interface import Catalog
from nearcube.catalog.retry import retry_unavailable
from nearcube.errors import ConflictError, UnavailableError
from nearcube.spec.encoding import decode, encode
from nearcube.spec.records import HEARTBEAT_INTERVAL, Heartbeat, NodeRecord
from nearcube.spec.settings import NodeSettings
from nearcube.storage.disk import DiskBudget

logger = logging.getLogger(__name__)

_LIVENESS_HEARTBEATS = 3


class Registration:
    """Owns this node's `NodeRecord`."""

    def __init__(self, settings: NodeSettings, catalog: Catalog) -> None:
        self.boot_id = secrets.token_hex(8)
        self.boot_revision = 0
        self.revision = 0
        self._settings = settings
        self._catalog = catalog
        self._key = keys.NODES + settings.name
        self._heartbeat_revisions = deque([0] * _LIVENESS_HEARTBEATS, maxlen=_LIVENESS_HEARTBEATS)

    @property
    def liveness_revision(self) -> int:
        """The revision of one of this node's recent heartbeats. A peer with a later heartbeat is live."""
        return self._heartbeat_revisions[0]

    async def wait_for_liveness(self) -> None:
        """Wait until `liveness_revision` is known. Before that, every peer appears live."""
        while not self.liveness_revision:
            await asyncio.sleep(HEARTBEAT_INTERVAL / 10)

    async def register(self) -> None:
        """Write the record. Afterwards, no commit can succeed with a receipt that this node gave earlier."""
        settings = self._settings
        value = encode(
            NodeRecord(settings.url, self.boot_id, os.getpid(), settings.data_dir, settings.worker_count)
        )
        revision = None
        while revision is None:
            conditions = {self._key: await self._read_revision()}
            revision = await retry_unavailable(self._catalog.commit, conditions, {self._key: value})
        self.revision = max(self.revision, revision)
        self.boot_revision = self.boot_revision or revision

    async def send_heartbeats(self, disk: DiskBudget) -> None:
        """Write heartbeats until the record is removed or another daemon registers under this name."""
        # One that waits for a dead catalog member must not delay the next, so they run concurrently.
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(self._send_heartbeat(disk))
                await asyncio.sleep(HEARTBEAT_INTERVAL)

    async def _send_heartbeat(self, disk: DiskBudget) -> None:
        free_bytes = max(disk.get_free_bytes() + disk.cache_bytes, 0)
        value = encode(Heartbeat(self.boot_id, free_bytes, disk.object_bytes, disk.cache_bytes))
        writes = {keys.HEARTBEATS + self._settings.name: value}
        try:
            while (revision := await self._catalog.commit({self._key: self.revision}, writes)) is None:
                self.revision = await self._read_revision()
            self._heartbeat_revisions.append(revision)
        except UnavailableError as error:
            logger.warning("Cannot write the heartbeat: %s", error)

    async def _read_revision(self) -> int:
        entry = await retry_unavailable(self._catalog.get_entry, self._key)
        if self.boot_revision and (entry is None or decode(entry.value, NodeRecord).boot_id != self.boot_id):
            raise ConflictError(
                f"node {self._settings.name} was removed, or another daemon registered its name"
            )
        return entry.revision if entry else 0
