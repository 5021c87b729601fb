"""The STAC API: landing page, collection, items and paged search."""

import asyncio
import datetime
from typing import Annotated, Any

import msgspec
import numpy as np
import shapely
from aiohttp import web

from nearcube.errors import InvalidRequestError, NotFoundError, UnavailableError
from nearcube.simulator.items import create_item
from nearcube.simulator.scenes import SimulatedScene, derive_seed
from nearcube.simulator.settings import COLLECTION
from nearcube.simulator.state import ArchiveState

_GEOJSON = "application/geo+json"
_CONFORMANCE = [
    f"https://api.stacspec.org/v1.0.0/{name}"
    for name in ("core", "collections", "item-search", "ogcapi-features")
]


class _Search(msgspec.Struct):
    collections: list[str] | None = None
    ids: list[str] | None = None
    bbox: tuple[float, float, float, float] | None = None
    intersects: dict[str, Any] | None = None
    interval: str | None = msgspec.field(default=None, name="datetime")
    limit: Annotated[int, msgspec.Meta(ge=1)] = 10
    token: str | None = None  # Id of the last item of the previous page.


def encode_response(value: object, content_type: str = "application/json") -> web.Response:
    """Return `value` as a JSON response."""
    return web.Response(body=msgspec.json.encode(value), content_type=content_type)


def _parse_query(request: web.Request) -> dict[str, Any]:
    parameters: dict[str, Any] = dict(request.query)
    for name in parameters.keys() & {"collections", "ids", "bbox"}:
        parameters[name] = parameters[name].split(",")
    if "intersects" in parameters:
        parameters["intersects"] = msgspec.json.decode(parameters["intersects"])
    return parameters


def _parse_instant(text: str, default: float) -> float:
    return default if text in ("", "..") else msgspec.convert(text, datetime.datetime).timestamp()


def _find_scenes(state: ArchiveState, search: _Search) -> list[SimulatedScene]:
    matches = np.full(
        len(state.listed_scenes), search.collections is None or COLLECTION in search.collections
    )
    if search.ids is not None:
        matches &= np.isin(state.listed_ids, search.ids)
    if search.interval:
        instants = search.interval.split("/")
        matches &= state.listed_times >= _parse_instant(instants[0], -np.inf)
        matches &= state.listed_times <= _parse_instant(instants[-1], np.inf)
    if search.bbox or search.intersects:
        area = shapely.box(*search.bbox) if search.bbox else shapely.geometry.shape(search.intersects)
        shapely.prepare(area)
        matches[matches] = shapely.intersects(area, state.listed_footprints[matches])
    return [state.listed_scenes[index] for index in np.flatnonzero(matches)]


class StacApi:
    """The handlers of the STAC API."""

    def __init__(self, state: ArchiveState) -> None:
        self._state = state

    def add_routes(self, application: web.Application) -> None:
        """Register the handlers."""
        collection_path = f"/collections/{COLLECTION}"
        application.router.add_get("/", self._get_landing_page)
        application.router.add_get("/conformance", self._get_landing_page)
        application.router.add_get("/collections", self._list_collections)
        application.router.add_get(collection_path, self._get_collection)
        application.router.add_get(collection_path + "/items", self._search_items)
        application.router.add_get(collection_path + "/items/{item_id}", self._get_item)
        application.router.add_get("/search", self._search_items)
        application.router.add_post("/search", self._search_items)

    async def _admit_request(self, request: web.Request) -> str:
        """Apply the conditions and return the API's URL."""
        await asyncio.sleep(self._state.conditions.latency)
        if self._state.conditions.search_outage:
            raise UnavailableError("simulated outage")
        return str(request.url.origin())

    async def _get_landing_page(self, request: web.Request) -> web.Response:
        url = await self._admit_request(request)
        paths = {"self": "", "root": "", "data": "/collections", "child": f"/collections/{COLLECTION}"}
        links = [{"rel": rel, "type": "application/json", "href": url + path} for rel, path in paths.items()]
        for method in ("GET", "POST"):
            links.append({"rel": "search", "type": _GEOJSON, "href": f"{url}/search", "method": method})
        return encode_response(
            {
                "type": "Catalog",
                "stac_version": "1.0.0",
                "id": "nearcube-simulator",
                "description": "A simulated imagery archive",
                "conformsTo": _CONFORMANCE,
                "links": links,
            }
        )

    def _create_collection(self, url: str) -> dict[str, Any]:
        imagery = self._state.imagery
        return {
            "type": "Collection",
            "stac_version": "1.0.0",
            "id": COLLECTION,
            "description": "Simulated Sentinel-2 Level-2A scenes",
            "license": "CC0-1.0",
            "extent": {
                "spatial": {"bbox": [imagery.bbox]},
                "temporal": {"interval": [[f"{imagery.start}T00:00:00Z", f"{imagery.end}T23:59:59Z"]]},
            },
            "links": [
                {"rel": "root", "type": "application/json", "href": url},
                {"rel": "self", "type": "application/json", "href": f"{url}/collections/{COLLECTION}"},
                {"rel": "items", "type": _GEOJSON, "href": f"{url}/collections/{COLLECTION}/items"},
            ],
        }

    async def _list_collections(self, request: web.Request) -> web.Response:
        collection = self._create_collection(await self._admit_request(request))
        return encode_response({"collections": [collection], "links": []})

    async def _get_collection(self, request: web.Request) -> web.Response:
        return encode_response(self._create_collection(await self._admit_request(request)))

    async def _create_item(self, scene: SimulatedScene, url: str) -> dict[str, Any]:
        asset_urls = self._state.asset_urls or (url,)
        asset_url = asset_urls[derive_seed(scene.id) % len(asset_urls)]
        return await create_item(self._state, scene, url, f"{asset_url.rstrip('/')}/files")

    async def _get_item(self, request: web.Request) -> web.Response:
        url = await self._admit_request(request)
        item_id = request.match_info["item_id"]
        if item_id not in self._state.scenes or item_id in self._state.hidden:
            raise NotFoundError(f"item {item_id} does not exist")
        return encode_response(await self._create_item(self._state.scenes[item_id], url), _GEOJSON)

    async def _search_items(self, request: web.Request) -> web.Response:
        url = await self._admit_request(request)
        try:
            parameters = await request.json() if request.method == "POST" else _parse_query(request)
            search = msgspec.convert(parameters, _Search, strict=False)
            remaining = matches = _find_scenes(self._state, search)
            if search.token:
                last = self._state.scenes[search.token]
                remaining = [scene for scene in matches if (scene.time, scene.id) < (last.time, last.id)]
        except (ValueError, KeyError, msgspec.MsgspecError, shapely.errors.ShapelyError) as error:
            raise InvalidRequestError(f"invalid search: {error}") from error
        page = remaining[: min(search.limit, self._state.conditions.max_page_size)]
        links = []
        if len(page) < len(remaining):
            link: dict[str, Any] = {"rel": "next", "type": _GEOJSON, "method": request.method}
            if request.method == "POST":
                link.update(href=str(request.url), body=parameters | {"token": page[-1].id}, merge=False)
            else:
                link.update(href=str(request.url.update_query(token=page[-1].id)))
            links.append(link)
        items = await asyncio.gather(*(self._create_item(scene, url) for scene in page))
        counts = {"numberMatched": len(matches), "numberReturned": len(items)}
        return encode_response(
            {"type": "FeatureCollection", "features": items, "links": links} | counts, _GEOJSON
        )
