"""What the parts of a node's object service share."""

from collections.abc import Iterable
from pathlib import Path

from nearcube.catalog.interface import Catalog
from nearcube.service.http import HttpClient
from nearcube.service.peers import PeerSession
from nearcube.spec.records import ObjectRecord
from nearcube.spec.results import ObjectLocation
from nearcube.spec.settings import NodeSettings
from nearcube.storage.disk import DiskBudget
from nearcube.storage.peer_table import PeerTable
from nearcube.storage.protocol import Receipt, create_location
from nearcube.storage.registration import Registration
from nearcube.storage.remote import RemoteObjects
from nearcube.storage.store import Copy, ObjectStore
from nearcube.storage.threads import DISK_THREADS


class StorageContext:
    """One node's store, registration and connections."""

    def __init__(
        self, settings: NodeSettings, catalog: Catalog, peers: PeerSession, disk: DiskBudget
    ) -> None:
        self.settings = settings
        self.catalog = catalog
        self.peers = peers
        self.store = ObjectStore(Path(settings.data_dir), disk)
        self.registration = Registration(settings, catalog)
        self.peer_table = PeerTable(catalog, self.registration)
        self.ca_file = settings.tls.ca_file if settings.tls else None
        self.remote = RemoteObjects(HttpClient(settings.cluster_token, self.ca_file))

    async def issue_receipt(self, copies: Iterable[Copy]) -> Receipt:
        """Return a receipt for those of the durable `copies` that are still on disk."""
        # Read first: a deletion after the presence check is then followed by a later revision.
        revision = self.registration.revision
        return Receipt(
            self.settings.name, revision, await DISK_THREADS.run(self.store.confirm_copies, copies)
        )

    async def locate_object(self, object_id: str, record: ObjectRecord) -> ObjectLocation:
        """Return the location of `record`, live nodes first."""
        nodes = await self.peer_table.get_nodes()
        holders = sorted(
            (nodes[name] for name in record.nodes if name in nodes), key=lambda node: not node.is_live
        )
        return create_location(object_id, record, tuple(node.url for node in holders))
