"""The fetch protocol of one scene: take inventory, fetch in stages, decode, pin, deliver."""

import asyncio
import logging
import secrets
from collections import Counter
from contextlib import AsyncExitStack
from functools import reduce

from nearcube.errors import NearcubeError, UnavailableError
from nearcube.service.failpoints import check_failpoint
from nearcube.sources.transfer_queue import Ticket
from nearcube.spec.encoding import encode
from nearcube.spec.recipe import ReadRule
from nearcube.spec.results import FailureReason
from nearcube.spec.scenes import Scene, unpack_scene
from nearcube.spec.units import FillResult, FillTarget, GranuleFailure, SceneFill
from nearcube.storage.disk import is_out_of_space
from nearcube.tiles import ingest_tasks
from nearcube.tiles.batching import gather_results
from nearcube.tiles.fill_context import FillContext, SourceState
from nearcube.tiles.ingest_tasks import Failures, HeldPack, SceneWork, SpooledFile, WrittenPack
from nearcube.tiles.messages import Delivery, DeliveryStatus, InventoryQuery
from nearcube.tiles.receipts import Receipt, hash_rule
from nearcube.tiles.scene_sources import SceneSources, index_granules
from nearcube.tiles.store import delete_files

logger = logging.getLogger(__name__)

_MAX_ATTEMPTS = 3
# Source bytes of one ingest task. It bounds the task's memory, and spreads a large scene over the cores.
_BATCH_BYTES = 96 << 20
_JPEG2000_COST = 8  # Relative to deflated bytes; less than the true 30, to keep the number of packs low.
_PLAN_RANK, _WRITE_RANK = 0, 1  # Planning goes first, because connections wait for it.


class _ArchiveRequiredError(Exception):
    """A fill that has no connections needs bytes of the archive."""


async def fill_scene(
    context: FillContext,
    source: SourceState | None,
    read_rule: ReadRule,
    fill: SceneFill,
    ticket: Ticket,
    may_fetch: bool,
) -> FillResult:
    """Run `fill`, or raise `UnavailableError`. Without `source`, only copy what its holders have."""
    scene = unpack_scene(fill.scene)
    fetched_byte_count = 0
    for remaining_count in reversed(range(_MAX_ATTEMPTS)):
        attempt = _Attempt(context, source, read_rule, fill, scene, ticket, may_fetch)
        failures = attempt.sources.failures
        try:
            await attempt.run()
            # A repetition fetches only the granules that failed to decode, as the others are now stored.
            if "stale" not in attempt.statuses.values() and not attempt.has_damaged_transfer:
                break
        except _ArchiveRequiredError:
            return FillResult((None,) * len(fill.targets), needs_archive=True)
        except (NearcubeError, OSError) as error:
            logger.warning("The fill of %s failed: %s", scene.item_id, error)
            if remaining_count:
                continue
            if isinstance(error, UnavailableError) or source is None:
                raise UnavailableError(str(error)) from error
            reason: FailureReason = "out_of_space" if is_out_of_space(error) else "worker_crashed"
            failures = dict.fromkeys(index_granules(scene), (reason, str(error)))
            attempt.covered_masks = dict.fromkeys(range(len(fill.targets)), 0)
        finally:
            fetched_byte_count += attempt.sources.fetched_byte_count
    return FillResult(
        tuple(map(attempt.covered_masks.get, range(len(fill.targets)))),
        _describe_failures(scene, failures),
        fetched_byte_count,
        tuple(
            {fill.targets[position].node for position, status in attempt.statuses.items() if status == "full"}
        ),
    )


def _describe_failures(scene: Scene, failures: Failures) -> tuple[GranuleFailure, ...]:
    return tuple(
        GranuleFailure(
            key, scene.key, failures[key][0], f"{scene.item_id}, asset {granule.asset}: {failures[key][1]}"
        )
        for key, granule in index_granules(scene).items()
        if key in failures
    )


class _Attempt:
    def __init__(
        self,
        context: FillContext,
        source: SourceState | None,
        read_rule: ReadRule,
        fill: SceneFill,
        scene: Scene,
        ticket: Ticket,
        may_fetch: bool,
    ) -> None:
        self._context = context
        self._source = source
        self._read_rule = read_rule
        self._fill = fill
        self._scene = scene
        self._ticket = ticket
        self._may_fetch = may_fetch
        self._file_prefix = secrets.token_hex(8)
        self._staged_names = {ingest_tasks.get_decoded_name(self._file_prefix)}
        self._targets: dict[int, FillTarget] = {}  # Those whose node answers, by position in the fill.
        self._held_packs: list[HeldPack] = []
        self._admission = AsyncExitStack()
        self._uses_archive = False
        self.sources = SceneSources(context, source, scene, ticket, self._file_prefix)
        self.statuses: dict[int, DeliveryStatus] = {}  # By position in the fill, as is the next.
        self.covered_masks: dict[int, int] = {}
        self.has_damaged_transfer = False

    async def run(self) -> None:
        async with self._admission:
            ticket = self._ticket
            slot = self._context.local_scenes.acquire(ticket.user, ticket.job_id, rank=(ticket.sequence,))
            await self._admission.enter_async_context(slot)
            try:
                await self._take_inventory()
                if self._targets:
                    await self.sources.prepare(self._held_packs)
                    await self._fetch_stages()
                    await self._store_packs()
            finally:
                await asyncio.to_thread(self._delete_staged_files)

    def _delete_staged_files(self) -> None:
        delete_files(map(self._context.paths.get_staged_path, self._staged_names))
        for spool in self.sources.spools:
            spool.discard()

    async def _take_inventory(self) -> None:
        peers, targets = self._context.peers, self._fill.targets
        group_key = None if self._source else targets[0].group.key
        query = InventoryQuery(self._scene.key, frozenset(index_granules(self._scene)), group_key)
        nodes = list({*self._fill.holders, *(target.node for target in targets)})
        replies = await asyncio.gather(
            *(peers.list_packs(node, query) for node in nodes), return_exceptions=True
        )
        listings = {}
        for node, reply in zip(nodes, replies, strict=True):
            if not isinstance(reply, BaseException):
                listings[node] = reply
            elif not (self._source and isinstance(reply, UnavailableError)):
                raise reply
        self._targets = {
            position: target for position, target in enumerate(targets) if target.node in listings
        }
        indices = {
            (target.node, target.group.key): index for index, target in enumerate(self._targets.values())
        }
        for node, packs in listings.items():
            url = await peers.get_url(node)
            self._held_packs += [HeldPack(pack, url, indices.get((node, pack.group_key))) for pack in packs]

    async def _fetch_stages(self) -> None:
        scene, sources = self._scene, self.sources
        if not sources.archive_ids and len(self._split_batches()) == 1:
            return
        held_ids = {layer.granule_id for pack in self._held_packs for layer, _ in pack.listing.layers}
        unknown_ids = sources.archive_ids - held_ids - sources.get_files().keys()
        first_granules = (scene.mask,) if scene.mask and not self._keeps_whole_granules() else scene.granules
        await self._fetch_tiles({granule.id: None for granule in first_granules if granule.id in unknown_ids})
        check_failpoint("fetch.first_stage_received")
        while not self._has_mask_failed():
            plan = await self._context.run_task(
                self._ticket, _PLAN_RANK, ingest_tasks.plan_scene, self._encode_work()
            )
            self._record_failures(plan.failures)
            has_new_headers = await self._fetch_tiles(plan.requests)
            if plan.is_last_stage and not has_new_headers:
                return
        if scene.mask and sources.failures[scene.mask.id][0] in ("imagery_missing", "archive_unavailable"):
            # The fetch plan must list every granule that a retry may need, not the mask alone.
            unchecked_ids = unknown_ids - sources.get_files().keys() - sources.failures.keys()
            if sources.failures[scene.mask.id][0] == "archive_unavailable":
                sources.failures.update(dict.fromkeys(unchecked_ids, sources.failures[scene.mask.id]))
            else:
                await self._fetch_tiles(dict.fromkeys(unchecked_ids))

    async def _fetch_tiles(self, requests: dict[str, ingest_tasks.TileRequest | None]) -> bool:
        if not self._may_fetch and any(index_granules(self._scene)[key].href for key in requests):
            raise _ArchiveRequiredError
        if requests and self._source and not self._uses_archive:
            self._uses_archive = True
            scene_count = (
                2 * min(self._source.connection_counts, default=1) + 2 * self._context.settings.worker_count
            )
            limit = self._source.scene_limits.setdefault(self._ticket.job_id, asyncio.Semaphore(scene_count))
            await self._admission.aclose()
            await self._admission.enter_async_context(limit)
        return await self.sources.fetch_tiles(requests)

    async def _store_packs(self) -> None:
        if self._has_mask_failed():
            self.covered_masks = dict.fromkeys(self._targets, 0)
            return
        work, batches = self._encode_work(), self._split_batches()
        self._staged_names |= {
            ingest_tasks.get_pack_name(self._file_prefix, batch_index, target_index)
            for batch_index in range(len(batches))
            for target_index in range(len(self._targets))
        }

        async def write_batch(index: int, granule_ids: list[str]) -> list[WrittenPack]:
            arguments = work, index, granule_ids, self.sources.create_attachments(granule_ids)
            packs, failures = await self._context.run_task(
                self._ticket, _WRITE_RANK, ingest_tasks.write_packs, *arguments
            )
            self._record_failures(failures)
            return packs

        packs_by_batch = await gather_results(
            write_batch(index, batch) for index, batch in enumerate(batches)
        )
        check_failpoint("fetch.packs_staged")
        await self.sources.commit_pins()
        check_failpoint("fetch.pinned")
        await gather_results(
            self._deliver_packs(index, position, [packs[index] for packs in packs_by_batch])
            for index, position in enumerate(self._targets)
        )
        check_failpoint("fetch.delivered")

    async def _deliver_packs(self, target_index: int, position: int, packs: list[WrittenPack]) -> None:
        target = self._targets[position]
        receipt = reduce(Receipt.merge, (pack.receipt for pack in packs))
        delivery = Delivery(
            target.group.key,
            self._scene.key,
            {name: size for pack in packs for name, size in pack.sizes.items()},
            frozenset(pack.listing.name for pack in self._held_packs if pack.target_index == target_index),
            {hash_rule(self._read_rule, self._scene): receipt},
        )
        status: DeliveryStatus = "stored"
        if delivery.packs or delivery.base_packs:
            try:
                status = await self._context.peers.deliver_packs(target.node, delivery)
            except UnavailableError as error:
                logger.warning("Cannot deliver the tiles of %s: %s", self._scene.item_id, error)
                return
        if target.node == self._context.settings.name:
            self._staged_names -= delivery.packs.keys()  # The daemon has moved or deleted them.
        self.statuses[position] = status
        if status == "stored":
            self.covered_masks[position] = receipt.covered_mask

    def _split_batches(self) -> list[list[str]]:
        """Group the granules into ingest tasks. The first has the mask and the offset evidence."""
        granules = index_granules(self._scene)
        costs: Counter[str] = Counter()
        for key, file in self.sources.get_files().items():
            size = (
                sum(end - start for start, end in file.ranges) if isinstance(file, SpooledFile) else file.size
            )
            costs[key] = size * (_JPEG2000_COST if ".jp2" in granules[key].href else 1)
        for pack in self._held_packs:
            for layer, ids in pack.listing.layers if pack.target_index is None else ():
                costs[layer.granule_id] += len(ids) // 4 * layer.block_size**2
        first_ids = {granule.id for granule in (self._scene.mask, *self._scene.offset_evidence) if granule}
        batches = [list(first_ids - self.sources.failures.keys())]
        for key in granules:
            if key not in first_ids and key not in self.sources.failures:
                batch_cost = sum(costs[other_key] for other_key in batches[-1])
                if batch_cost > _BATCH_BYTES // 4 and batch_cost + costs[key] > _BATCH_BYTES:
                    batches.append([])
                batches[-1].append(key)
        return batches

    def _record_failures(self, failures: Failures) -> None:
        self.sources.failures.update(failures)
        self.has_damaged_transfer |= any(
            reason == "source_corrupt" and key in self.sources.archive_ids
            for key, (reason, _) in failures.items()
        )

    def _has_mask_failed(self) -> bool:
        return self._scene.mask is not None and self._scene.mask.id in self.sources.failures

    def _keeps_whole_granules(self) -> bool:
        return self._source is not None and self._source.archive.source.whole_granules

    def _encode_work(self) -> bytes:
        return encode(
            SceneWork(
                self._context.settings,
                self._file_prefix,
                self._scene,
                self._read_rule,
                [target.group for target in self._targets.values()],
                self._keeps_whole_granules(),
                self._held_packs,
                self.sources.get_files(),
                frozenset(self.sources.failures),
            )
        )
