"""What the daemon provides for model runs: extracted bundles, the runners' fork server and memory."""

import asyncio
import secrets
import shutil
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from pathlib import Path

from aiohttp import web

from nearcube.errors import InvalidRequestError, UnavailableError
from nearcube.models.bundle import ExtractedBundle, extract_bundle
from nearcube.models.fork_server import ForkServer
from nearcube.models.runner import ModelFailure, ModelRunner
from nearcube.service.admission import FairSemaphore
from nearcube.service.server import create_message_response, read_message
from nearcube.spec.node_calls import ModelCheck
from nearcube.spec.results import ObjectLocation
from nearcube.storage.context import StorageContext
from nearcube.storage.marker import BLOB_FILE
from nearcube.storage.threads import DOWNLOAD_THREADS, ThreadPool

_WORKER_MEMORY_BYTES = 256 << 20  # Taken from the node's budget for each worker, up to half of it.
_IDLE_BUNDLE_COUNT = 8
_CHECK_THREADS = ThreadPool("model-check", 8)  # A check needs no worker, so it never waits for cells.
_VERIFICATION_THREADS = ThreadPool("bundle-verification", 8)


class ModelHost:
    """Prepares model runs for the workers, and checks models for the leader."""

    def __init__(self, context: StorageContext) -> None:
        settings = context.settings
        worker_bytes = min(settings.worker_count * _WORKER_MEMORY_BYTES, settings.memory_bytes // 2)
        self.memory = FairSemaphore(settings.memory_bytes - worker_bytes)
        self._context = context
        directory = Path(settings.data_dir, "models")
        shutil.rmtree(directory, ignore_errors=True)  # Never synced, so not trusted after a restart.
        self._bundle_directory = directory / "bundles"
        self._bundle_directory.mkdir(parents=True, exist_ok=True)
        # Retained memory is outside admission; a quarter fits in what the budget leaves to the page cache.
        retained_bytes = max(self.memory.capacity // (4 * settings.worker_count), _WORKER_MEMORY_BYTES)
        self._fork_server = ForkServer(directory / "runners", retained_bytes)
        self._extractions: dict[str, asyncio.Task[ExtractedBundle]] = {}  # Least recently used first.
        self._use_counts: Counter[str] = Counter()

    def start_fork_server(self) -> str:
        """Start the runners' fork server unless it is running, and return the path of its socket."""
        self._fork_server.start()
        return str(self._fork_server.socket_path)

    def close(self) -> None:
        """Stop the fork server and its runners."""
        self._fork_server.close()

    @asynccontextmanager
    async def open_bundle(self, location: ObjectLocation) -> AsyncIterator[ExtractedBundle]:
        """Yield the bundle at `location`, which is downloaded and extracted once."""
        extraction = self._extractions.pop(location.id, None)
        if extraction is None or (extraction.done() and extraction.exception()):
            extraction = asyncio.create_task(DOWNLOAD_THREADS.run(self._extract_bundle, location))
        self._extractions[location.id] = extraction
        self._use_counts += Counter([location.id])
        try:
            yield await asyncio.shield(extraction)
        finally:
            self._use_counts -= Counter([location.id])
            self._remove_idle_bundles()

    @asynccontextmanager
    async def guard_bundle(self, bundle: ExtractedBundle) -> AsyncIterator[None]:
        """Verify the files of `bundle` after the block, because a model may read them at any time.

        If one has changed, `UnavailableError` replaces the block's outcome, and the bundle is discarded.
        """
        try:
            yield
        except Exception:
            await self._verify_bundle(bundle)
            raise
        await self._verify_bundle(bundle)

    async def check_model(self, request: web.Request) -> web.Response:
        """Load the model of a `ModelCheck` and reply with its library versions."""
        check = await read_message(request, ModelCheck)

        def load_model(socket_path: str, bundle_directory: Path) -> dict[str, str]:
            with closing(ModelRunner(Path(socket_path))) as runner:
                return runner.check(check.model, bundle_directory)

        try:
            async with self.open_bundle(check.bundle) as bundle, self.guard_bundle(bundle):
                versions = await _CHECK_THREADS.run(load_model, self.start_fork_server(), bundle.directory)
        except ModelFailure as failure:
            error_type = InvalidRequestError if failure.reason.startswith("model_") else UnavailableError
            raise error_type(failure.message) from failure
        return create_message_response(versions)

    async def _verify_bundle(self, bundle: ExtractedBundle) -> None:
        if changed_name := await _VERIFICATION_THREADS.run(bundle.find_changed_file):
            for bundle_id, extraction in list(self._extractions.items()):
                if extraction.done() and not extraction.exception() and extraction.result() is bundle:
                    del self._extractions[bundle_id]
                    shutil.rmtree(bundle.directory, ignore_errors=True)
            raise UnavailableError(f"The model's file {changed_name} was damaged, or changed by the model")

    def _extract_bundle(self, location: ObjectLocation) -> ExtractedBundle:
        # Runners are keyed by directory, so a new name also replaces those that loaded a damaged file.
        directory = self._bundle_directory / f"{location.id}.{secrets.token_hex(4)}"
        with self._context.store.disk.reserve(location.size, is_metadata=True):
            return extract_bundle(self._context.remote.read_file(location, BLOB_FILE), directory)

    def _remove_idle_bundles(self) -> None:
        idle_ids = [
            bundle_id
            for bundle_id, extraction in self._extractions.items()
            if extraction.done() and bundle_id not in self._use_counts
        ]
        for bundle_id in idle_ids[:-_IDLE_BUNDLE_COUNT]:
            extraction = self._extractions.pop(bundle_id)
            if not extraction.exception():
                with self._context.store.create_staging_paths(1) as [path]:
                    extraction.result().directory.rename(path)
