"""Validation and planning. These functions run in the controller's child processes."""

import itertools
import time
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple
from urllib.parse import urlsplit

import numpy as np
import shapely
from numpy.typing import NDArray

from nearcube.controller.plan import Plan, PlanCell, PlanGroup, PlanScene, StampTemplate, order_cell_scenes
from nearcube.errors import InvalidRequestError
from nearcube.sources.discovery import find_scenes
from nearcube.sources.errors import ArchiveResponseError, ArchiveUnavailableError
from nearcube.sources.recipes import resolve_recipe
from nearcube.sources.slices import AREA_MARGIN
from nearcube.spec.cells import Cell, CellGroup
from nearcube.spec.encoding import decode, digest_bytes, digest_value, encode, encode_canonical
from nearcube.spec.grid import compute_footprints, select_groups
from nearcube.spec.recipe import Recipe
from nearcube.spec.records import ImportRecord
from nearcube.spec.region import digest_region
from nearcube.spec.request import (
    Request,
    create_model_limits,
    create_model_spec,
    decode_json,
    encode_request,
    parse_request,
)
from nearcube.spec.request_features import check_features
from nearcube.spec.results import CellFailureError, FailureReason
from nearcube.spec.scenes import CROP_SUFFIX, IMPORT_SCHEME, Crop, Scene, pack_scene, unpack_scene
from nearcube.spec.source import Source
from nearcube.spec.stamps import ModelSpec

_JOIN_BATCH_GROUPS = 100  # Bounds the number of (cell, footprint) pairs in memory.


class PlanningError(CellFailureError):
    """Planning failed for a `reason` that fails every cell."""

    def __init__(self, reason: FailureReason, message: str) -> None:
        super().__init__(reason, message)
        self.http_status = 400 if reason == "model_error" else 424


class SearchDeniedError(PlanningError):
    """The archive answered 403, with which some archives report their connection limit."""


class RequestSummary(NamedTuple):
    """What the controller needs to know about a valid request before planning it."""

    request_json: bytes  # Canonical.
    source: Source
    recipe: Recipe
    model: ModelSpec | None
    pinned_plan: str | None
    cell_count: int
    search_bounds: tuple[float, ...]


@dataclass(frozen=True)
class PlanningInput:
    """A request and the catalog state that planning reads."""

    summary: RequestSummary
    library_versions: dict[str, str]
    imports: list[bytes]  # Encoded ImportRecords.
    generations: dict[str, int]
    pinned_plan: bytes | None


class _FoundScene(NamedTuple):
    tile: str
    item_id: str
    epsg: int
    version: bytes
    planned: PlanScene
    crop: Crop | None


def pin_request(request_json: bytes, plan_data: bytes) -> bytes:
    """Return a request with a `pin` section that names the scene versions of its plan."""
    scenes = (unpack_scene(item.packed) for item in decode(plan_data, Plan).scenes)
    versions = {scene.pin_name: scene.compute_version() for scene in scenes}
    pin = {"plan": digest_bytes(plan_data), "scenes": versions}
    return encode_canonical(decode_json(request_json) | {"pin": pin})


def summarize_request(
    request_json: bytes, sources: dict[str, Source], bundle_id: str | None
) -> RequestSummary:
    """Resolve a request against its source, or raise `InvalidRequestError`."""
    request = parse_request(request_json)
    if request.source not in sources:
        names = ", ".join(sorted(sources)) or "none; an administrator adds one with `nearcube source add`"
        raise InvalidRequestError(f"Source {request.source!r} is not registered. Sources: {names}")
    source = sources[request.source]
    pinned_plan = request.pin.plan if request.pin else None
    model = create_model_spec(request, bundle_id)
    recipe = resolve_recipe(source, request)
    check_features(model.features if model else (), recipe)
    cells = [cell for group in select_groups(request) for cell in group.cells]
    bounds = shapely.total_bounds(compute_footprints(cells)) + AREA_MARGIN * np.array([-1, -1, 1, 1])
    if source.url:  # An import applies throughout the archive's item, which its own bounds do not delimit.
        bounds = np.array([-np.inf, -np.inf, np.inf, np.inf])
    return RequestSummary(
        encode_request(request), source, recipe, model, pinned_plan, len(cells), tuple(bounds.tolist())
    )


def list_cells(request_json: bytes) -> list[Cell]:
    """Return the cells of a request in plan order."""
    return [cell for group in select_groups(parse_request(request_json)) for cell in group.cells]


def create_plan(inputs: PlanningInput) -> tuple[bytes, float]:
    """Search the source; return the encoded `Plan` and, for the log, the time at which the search ended."""
    request = parse_request(inputs.summary.request_json)
    groups = select_groups(request)
    footprints = compute_footprints([cell for group in groups for cell in group.cells])
    try:
        scenes = _find_request_scenes(inputs, request, footprints)
        scenes = itertools.chain(list(itertools.islice(scenes, 1)), scenes)  # The first one ends the search.
        searched_at = time.time()
        return encode(assemble_plan(inputs, request, groups, footprints, scenes)), searched_at
    except ArchiveUnavailableError as error:
        is_denied = isinstance(error, ArchiveResponseError) and error.status == 403
        raise (SearchDeniedError if is_denied else PlanningError)(
            "archive_unavailable", str(error)
        ) from error


def assemble_plan(
    inputs: PlanningInput,
    request: Request,
    groups: list[CellGroup],
    cell_footprints: NDArray[np.object_],
    scenes: Iterable[tuple[Scene, shapely.Geometry]],
) -> Plan:
    """Return the plan of `groups` over the search results `scenes`, whatever their order."""
    region = digest_region(request) if request.reuse == "request" else None
    template = StampTemplate(inputs.summary.recipe, region, inputs.summary.model, inputs.library_versions)
    import_ids: set[str] = set()
    found = [_reduce_scene(scene, footprint, import_ids) for scene, footprint in scenes]
    # Filling tile by tile completes cells early, and fills a mosaic's first scene before those it hides.
    found.sort(key=lambda scene: (scene.tile, scene.item_id))
    plan_groups = list(_join_scenes(template, groups, cell_footprints, found))
    return Plan(
        request.source,
        template,
        create_model_limits(request),
        plan_groups,
        [scene.planned for scene in found],
        sorted(import_ids),
        inputs.generations,
    )


def _find_request_scenes(
    inputs: PlanningInput, request: Request, footprints: NDArray[np.object_]
) -> Iterator[tuple[Scene, shapely.Geometry]]:
    versions = dict(request.pin.scenes) if request.pin else None
    if versions is not None and inputs.pinned_plan is not None:
        plan = decode(inputs.pinned_plan, Plan)
        if plan.source == request.source and plan.template.recipe == inputs.summary.recipe:
            stored = ((unpack_scene(item.packed), shapely.from_wkb(item.footprint)) for item in plan.scenes)
            return _select_pinned_scenes(stored, versions)
    scenes = find_scenes(
        inputs.summary.source,
        inputs.summary.recipe,
        shapely.geometrycollections(footprints),
        (decode(record, ImportRecord) for record in inputs.imports),
        inputs.generations,
        None if versions is None else {name.removesuffix(CROP_SUFFIX) for name in versions},
    )
    return scenes if versions is None else _select_pinned_scenes(scenes, versions)


def _select_pinned_scenes(
    scenes: Iterable[tuple[Scene, shapely.Geometry]], versions: dict[str, str]
) -> Iterator[tuple[Scene, shapely.Geometry]]:
    for scene, footprint in scenes:
        if versions.get(scene.pin_name) == scene.compute_version():
            del versions[scene.pin_name]
            yield scene, footprint
    if versions:
        raise InvalidRequestError(
            f"pin: {len(versions)} pinned scene versions, such as {min(versions)}, are not available for "
            "this request's source, region, dates, bands and mask"
        )


def _reduce_scene(scene: Scene, footprint: shapely.Geometry, import_ids: set[str]) -> _FoundScene:
    hrefs = [granule.href for granule in (*scene.granules, *scene.offset_evidence) if granule.href]
    object_ids = [urlsplit(href).netloc for href in hrefs if href.startswith(f"{IMPORT_SCHEME}:")]
    import_ids.update(object_ids)
    import_id = object_ids[-1] if object_ids and len(object_ids) == len(hrefs) else None
    planned = PlanScene(scene.key, scene.time, footprint.wkb, import_id, pack_scene(scene))
    version = bytes.fromhex(scene.compute_version())
    return _FoundScene(scene.tile, scene.item_id, scene.epsg or 0, version, planned, scene.crop)


def _join_scenes(
    template: StampTemplate,
    groups: list[CellGroup],
    cell_footprints: NDArray[np.object_],
    scenes: Sequence[_FoundScene],
) -> Iterator[PlanGroup]:
    times = np.array([scene.planned.time for scene in scenes], np.float64)
    epsg_codes = np.array([scene.epsg for scene in scenes], np.int64)
    versions = np.frombuffer(b"".join(scene.version for scene in scenes), np.uint8).reshape(-1, 32)
    overlaps = _intersect_footprints(groups, cell_footprints, scenes)
    for group, (indices, cell_masks) in zip(groups, overlaps, strict=True):
        order = np.argsort(epsg_codes[indices] != group.cells[0].geobox.epsg, kind="stable")
        indices, cell_masks = indices[order], cell_masks[order]
        group_times, group_versions = times[indices], versions[indices]
        cells = []
        for cell in group.cells:
            positions, days = order_cell_scenes(cell, cell_masks, group_times)
            digest = digest_bytes(group_versions[positions].tobytes() + days.astype("<i4").tobytes())
            cube_id = digest_value(template.create_cube_stamp(cell, digest))
            prediction = template.create_prediction_stamp(cube_id)
            cells.append(PlanCell(cell, digest, cube_id, digest_value(prediction) if prediction else None))
        arrays = indices.astype("<u4").tobytes(), cell_masks.astype("<u8").tobytes()
        yield PlanGroup(group.key, tuple(cells), *arrays)


def _intersect_footprints(
    groups: list[CellGroup], cell_footprints: NDArray[np.object_], scenes: Sequence[_FoundScene]
) -> Iterator[tuple[NDArray[np.intp], NDArray[np.uint64]]]:
    """Yield, for each group, the indices of the scenes that intersect it and their cell masks."""
    shape_indices: dict[tuple[bytes, Crop | None], int] = {}  # Most dates of a tile share one footprint.
    shape_keys = ((scene.planned.footprint, scene.crop) for scene in scenes)
    scene_shapes = np.array(
        [shape_indices.setdefault(key, len(shape_indices)) for key in shape_keys], np.intp
    )
    shapes = shapely.from_wkb(np.array([wkb for wkb, _ in shape_indices], object))
    crops = [
        (index, shapely.from_wkb(crop.uncovered), crop.is_used)
        for (_, crop), index in shape_indices.items()
        if crop
    ]
    first_cell = 0
    for first_group in range(0, len(groups), _JOIN_BATCH_GROUPS):
        batch = groups[first_group : first_group + _JOIN_BATCH_GROUPS]
        rows = np.repeat(np.arange(len(batch)), [len(group.cells) for group in batch])
        bits = np.array([1 << cell.index for group in batch for cell in group.cells], np.uint64)
        tree = shapely.STRtree(cell_footprints[first_cell : first_cell + len(bits)])
        first_cell += len(bits)
        hit_shapes, hit_cells = tree.query(shapes, predicate="intersects")
        masks = np.zeros((len(batch), len(shapes)), np.uint64)
        np.bitwise_or.at(masks, (rows[hit_cells], hit_shapes), bits[hit_cells])
        for index, uncovered, is_used in crops:
            outside_cells = tree.query(uncovered, predicate="intersects")
            outside_masks = np.zeros(len(batch), np.uint64)
            np.bitwise_or.at(outside_masks, rows[outside_cells], bits[outside_cells])
            masks[:, index] &= ~outside_masks if is_used else outside_masks
        candidates = np.flatnonzero(np.isin(scene_shapes, hit_shapes))
        for row in masks[:, scene_shapes[candidates]]:
            yield candidates[row != 0], row[row != 0]
