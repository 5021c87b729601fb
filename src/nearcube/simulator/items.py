"""STAC items with the fields of Earth Search's Sentinel-2 Collection 1."""

import datetime
from typing import Any

import msgspec
import shapely

from nearcube.simulator.bands import BANDS, MASK_BAND
from nearcube.simulator.rendering import SimulatedGranule
from nearcube.simulator.scenes import SimulatedScene
from nearcube.simulator.settings import COLLECTION
from nearcube.simulator.state import ArchiveState

_EXTENSIONS = [
    f"https://stac-extensions.github.io/{name}/schema.json"
    for name in ("eo/v1.1.0", "file/v2.1.0", "grid/v1.1.0", "projection/v1.1.0", "raster/v1.1.0")
]


def _create_asset(granule: SimulatedGranule, files_url: str) -> dict[str, Any]:
    geobox, band = granule.geobox, BANDS[granule.band]
    raster_band = {"nodata": 0, "data_type": "uint8", "spatial_resolution": geobox.resolution}
    asset = {
        "href": f"{files_url}/{granule.scene.id}/{granule.band}.tif",
        "type": "image/tiff; application=geotiff; profile=cloud-optimized",
        "roles": ["data"],
        "gsd": geobox.resolution,
        "proj:shape": [geobox.height, geobox.width],
        "proj:transform": [geobox.resolution, 0, geobox.left, 0, -geobox.resolution, geobox.top],
        "raster:bands": [raster_band],
    }
    if granule.band != MASK_BAND:
        raster_band.update(data_type="uint16", scale=0.0001, offset=-granule.scene.value_offset / 10000)
        common_name = "rededge" if band.asset.startswith("rededge") else band.asset
        asset["roles"] = ["data", "reflectance"]
        asset["eo:bands"] = [
            {"name": granule.band, "common_name": common_name, "center_wavelength": band.wavelength}
        ]
    return asset


def _create_properties(scene: SimulatedScene) -> dict[str, Any]:
    generation_time = scene.overpass.time + datetime.timedelta(days=30 * scene.sequence, hours=6)
    sensed, generated = f"{scene.overpass.time:%Y%m%dT%H%M%S}", f"{generation_time:%Y%m%dT%H%M%S}"
    satellite, baseline, tile = scene.satellite, scene.baseline, scene.tile.name
    product = f"{satellite}_MSIL2A_{sensed}_N{baseline.replace('.', '')}_R022_T{tile}_{generated}"
    return {
        "datetime": scene.time,
        "created": generation_time,
        "updated": generation_time,
        "platform": f"sentinel-{satellite[1:].lower()}",
        "constellation": "sentinel-2",
        "instruments": ["msi"],
        "eo:cloud_cover": round(100 * scene.overpass.cloud_cover, 2),
        "proj:epsg": scene.tile.zone.epsg,
        "mgrs:utm_zone": int(tile[:2]),
        "mgrs:latitude_band": tile[2],
        "mgrs:grid_square": tile[3:],
        "grid:code": f"MGRS-{tile}",
        "s2:product_type": "S2MSI2A",
        "s2:processing_baseline": baseline,
        "s2:generation_time": generation_time,
        "s2:product_uri": f"{product}.SAFE",
        "s2:datatake_id": f"G{satellite}_{sensed}_{scene.overpass.index:06}_N{baseline}",
        "s2:datastrip_id": f"{satellite}_OPER_MSI_L2A_DS_2APS_{generated}_S{sensed}_N{baseline}",
    }


async def create_item(
    state: ArchiveState, scene: SimulatedScene, api_url: str, files_url: str
) -> dict[str, Any]:
    """Return the item of `scene`, for encoding with msgspec. Its hrefs start with `files_url`."""
    assets = {}
    for band in state.imagery.bands:
        granule = state.get_granule(scene.id, band)
        asset = assets[BANDS[band].asset] = _create_asset(granule, files_url)
        if state.imagery.checksums:
            size, digest = await state.files.describe_file(granule)
            asset.update({"file:size": size, "file:checksum": f"1220{digest}"})
    collection_url = f"{api_url}/collections/{COLLECTION}"
    return {
        "type": "Feature",
        "stac_version": "1.0.0",
        "stac_extensions": _EXTENSIONS,
        "id": scene.id,
        "collection": COLLECTION,
        "bbox": scene.footprint.bounds,
        "geometry": msgspec.Raw(shapely.to_geojson(scene.footprint)),
        "properties": _create_properties(scene),
        "assets": assets,
        "links": [
            {"rel": "self", "type": "application/geo+json", "href": f"{collection_url}/items/{scene.id}"},
            {"rel": "collection", "type": "application/json", "href": collection_url},
            {"rel": "root", "type": "application/json", "href": api_url},
        ],
    }
