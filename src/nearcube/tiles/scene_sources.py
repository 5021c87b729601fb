"""The source files of one scene's fill: granules in the archive, and imported ones in the object store."""

import asyncio
from contextlib import suppress

from nearcube.catalog import keys
from nearcube.errors import UnavailableError
from nearcube.sources.transfer_file import GranuleError
from nearcube.sources.transfer_queue import Ticket
from nearcube.sources.transfer_spool import Spool
from nearcube.spec.encoding import decode, encode
from nearcube.spec.records import ObjectRecord
from nearcube.spec.results import ObjectLocation
from nearcube.spec.scenes import IMPORT_SCHEME, Granule, Scene
from nearcube.storage.protocol import create_location
from nearcube.tiles import ingest_tasks
from nearcube.tiles.batching import gather_results
from nearcube.tiles.fill_context import FillContext, SourceState
from nearcube.tiles.granule_fetch import GranuleFetch
from nearcube.tiles.ingest_tasks import (
    HEADER_ATTACHMENT,
    PIN_ATTACHMENT,
    Failures,
    HeldPack,
    ImportedFile,
    SpooledFile,
    TileRequest,
)
from nearcube.tiles.pins import Pin, ScenePins
from nearcube.tiles.ranges import choose_max_gap

_IMPORT_PREFIX = f"{IMPORT_SCHEME}://"


def index_granules(scene: Scene) -> dict[str, Granule]:
    """Return one granule for each file that a fill of `scene` may read, by id."""
    return {granule.id: granule for granule in (*scene.offset_evidence, *scene.granules)}


class SceneSources:
    """Without `source`, there are no files, and the fill only copies. Granule errors go into `failures`."""

    def __init__(
        self, context: FillContext, source: SourceState | None, scene: Scene, ticket: Ticket, file_prefix: str
    ) -> None:
        self.failures: Failures = {}
        self.spools: list[Spool] = []
        self._context = context
        self._source = source
        self._scene_key = scene.key
        self._granules = index_granules(scene)
        self.archive_ids = {
            key
            for key, granule in self._granules.items()
            if source and not granule.href.startswith(_IMPORT_PREFIX)
        }
        self._ticket = ticket
        self._file_prefix = file_prefix
        self._fetches: dict[str, GranuleFetch] = {}
        self._imports: dict[str, ImportedFile] = {}
        self._catalog_pins = ScenePins({}, 0)
        self._held_pins: dict[str, Pin] = {}

    @property
    def fetched_byte_count(self) -> int:
        """Bytes received from the archive."""
        return sum(fetch.fetched_byte_count for fetch in self._fetches.values())

    async def prepare(self, held_packs: list[HeldPack]) -> None:
        """Locate the imports, and take over the pins and headers of earlier fills."""
        if self.archive_ids:
            self._catalog_pins = await self._context.pins.read_pins(self._scene_key)
        pins, headers = dict(self._catalog_pins.pins), {}
        for name, value in {item for pack in held_packs for item in pack.listing.attachments.items()}:
            if (granule_id := name.removeprefix(PIN_ATTACHMENT)) in self._granules:
                pin = self._held_pins[granule_id] = decode(value, Pin)
                if not pins.setdefault(granule_id, pin).matches(pin):
                    self.failures[granule_id] = "source_changed", "stored tiles come from different files"
            elif name.startswith(HEADER_ATTACHMENT):
                headers[name.removeprefix(HEADER_ATTACHMENT)] = value
        if self._source is None:
            return
        for index, granule_id in enumerate(self.archive_ids):
            path = self._context.paths.get_staged_path(f"{self._file_prefix}.{index}.source")
            self.spools.append(Spool(path))
            fetch = self._fetches[granule_id] = GranuleFetch(
                self._granules[granule_id],
                pins.get(granule_id),
                self.spools[-1],
                self._source.archive,
                self._source.hints,
                self._ticket,
                lambda file: self._context.run_task(self._ticket, 0, ingest_tasks.is_valid_raster, file),
            )
            if granule_id in headers:
                fetch.restore_header(headers[granule_id])
        await self._locate_imports()

    def get_files(self) -> dict[str, SpooledFile | ImportedFile]:
        """Return the files of which bytes are at hand, by granule id."""
        files = self._imports | {
            key: file for key, fetch in self._fetches.items() if (file := fetch.spooled_file)
        }
        return {key: file for key, file in files.items() if key not in self.failures}

    async def fetch_tiles(self, requests: dict[str, TileRequest | None]) -> bool:
        """Serve `requests`. Return whether any of them gave only a header."""
        spans = {
            key: self._fetches[key].locate_tiles(request) for key, request in requests.items() if request
        }
        request_cost_bytes = self._source.archive.link.request_cost_bytes if self._source else 0
        max_gap = choose_max_gap(spans.values(), request_cost_bytes)

        async def fetch_granule(granule_id: str) -> None:
            ranges = spans[granule_id].coalesce(max_gap) if granule_id in spans else None
            try:
                await self._fetches[granule_id].fetch_bytes(ranges)
            except GranuleError as error:
                self.failures[granule_id] = error.reason, str(error)

        await gather_results(map(fetch_granule, requests))
        return any(
            request is None and key not in self.failures and not self._fetches[key].is_complete
            for key, request in requests.items()
        )

    def create_attachments(self, granule_ids: list[str]) -> dict[str, bytes]:
        """Return the pins and the new headers to store with the blocks of `granule_ids`."""
        pins, attachments = self._get_pins(), {}
        for granule_id in granule_ids:
            # A verified declared checksum is part of the granule id, which every block is tied to.
            if (pin := pins.get(granule_id)) and (pin.checksum or "") != self._granules[granule_id].checksum:
                attachments[PIN_ATTACHMENT + granule_id] = encode(pin)
            if (fetch := self._fetches.get(granule_id)) and fetch.new_header:
                attachments[HEADER_ATTACHMENT + granule_id] = fetch.new_header
        return attachments

    async def commit_pins(self) -> None:
        """Make the pins of the granules that have not failed durable."""
        if self.archive_ids:
            await self._context.pins.add_pins(self._scene_key, self._catalog_pins, self._get_pins())

    def _get_pins(self) -> dict[str, Pin]:
        pins = self._held_pins | {key: fetch.pin for key, fetch in self._fetches.items() if fetch.pin}
        return {key: pin for key, pin in pins.items() if key not in self.failures}

    async def _locate_imports(self) -> None:
        parts = {
            key: granule.href.removeprefix(_IMPORT_PREFIX).split("/")
            for key, granule in self._granules.items()
            if key not in self.archive_ids
        }
        object_ids = list({object_id for object_id, _, _ in parts.values()})
        locations = dict(
            zip(object_ids, await asyncio.gather(*map(self._locate_object, object_ids)), strict=True)
        )
        for granule_id, (object_id, offset, size) in parts.items():
            if location := locations[object_id]:
                self._imports[granule_id] = ImportedFile(location, int(offset), int(size))
            else:
                self.failures[granule_id] = "imagery_missing", "the imported file is lost; import it again"

    async def _locate_object(self, object_id: str) -> ObjectLocation | None:
        entry = await self._context.peers.read_entry(keys.OBJECTS + object_id)
        if entry is None:
            return None
        record, urls = decode(entry.value, ObjectRecord), []
        for node in record.nodes:
            with suppress(UnavailableError):
                urls.append(await self._context.peers.get_url(node))
        return create_location(object_id, record, tuple(urls))
