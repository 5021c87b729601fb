"""Derives JPEG 2000 items, Landsat items and tabular models from simulated Sentinel-2 items."""

import copy
import json

import joblib
import numpy as np
import rasterio
import shapely
import skl2onnx
from sklearn.ensemble import RandomForestClassifier

from nearcube.simulator.geography import project_geometry

LANDSAT_BANDS = {"blue": "blue", "red": "red", "nir": "nir08", "swir16": "swir16"}  # By Sentinel-2 asset.
QA_FILL, QA_CLEAR, QA_CLOUD = 1, 21824, 22280


def _rewrite_assets(item, directory, suffix, convert_raster):
    """Return a copy of `item` whose files went through `convert_raster(key, asset, pixels, transform)`."""
    item = copy.deepcopy(item)
    directory.mkdir(exist_ok=True)
    for key, asset in item["assets"].items():
        with rasterio.open(asset["href"]) as source:
            pixels, options = convert_raster(key, asset, source.read(1), source.transform)
            options.update(crs=source.crs, count=1, dtype=pixels.dtype, height=len(pixels), width=len(pixels))
        asset["href"] = str(directory / f"{item['id']}_{key}{suffix}")
        with rasterio.open(asset["href"], "w", **options) as target:
            target.write(pixels, 1)
    return item


def write_jpeg2000_item(item, directory):
    """Save `item` with lossless JPEG 2000 files, and return it."""

    def convert_raster(key, asset, pixels, transform):
        asset["type"] = "image/jp2"
        return pixels, {"driver": "JP2OpenJPEG", "transform": transform, "quality": 100, "reversible": True}

    item = _rewrite_assets(item, directory, ".jp2", convert_raster)
    (directory / f"{item['id']}.json").write_text(json.dumps(item))
    return item


def write_landsat_item(item, directory):
    """Save `item` as a Landsat 8 scene three times as wide; return it as the oracle reads it."""
    _, _, left, _, _, top = item["assets"]["red"]["proj:transform"]
    size = item["assets"]["red"]["proj:shape"][0]
    landsat_transform = rasterio.Affine(30, 0, left - 15, 0, -30, top + 15)  # Centres are multiples of 30 m.

    def convert_raster(key, asset, pixels, transform):
        factor = round(transform.a / 10)
        pixels = pixels.repeat(factor, 0).repeat(factor, 1)
        asset.update({"gsd": 30, "proj:shape": [size, size], "proj:transform": landsat_transform[:6]})
        if key == "scl":
            pixels = np.select([pixels == 0, (pixels >= 4) & (pixels <= 7)], [QA_FILL, QA_CLEAR], QA_CLOUD)
            asset["raster:bands"] = [{"nodata": QA_FILL}]
        else:
            reflectance = pixels * 1e-4 + asset["raster:bands"][0]["offset"]
            pixels = (reflectance + 0.2) / 2.75e-5 * (pixels != 0)
            asset["raster:bands"] = [{"nodata": 0, "scale": 2.75e-5, "offset": -0.2}]
            asset["eo:bands"] = [{"name": LANDSAT_BANDS[key]}]
        options = {"driver": "GTiff", "tiled": True, "compress": "deflate", "predictor": 2, "zlevel": 1}
        return pixels.astype(np.uint16), options | {"transform": landsat_transform}

    item = _rewrite_assets(item, directory, ".TIF", convert_raster)
    epsg, time = item["properties"]["proj:epsg"], item["properties"]["datetime"]
    footprint = project_geometry(
        shapely.box(*rasterio.transform.array_bounds(size, size, landsat_transform)), epsg, 4326
    )
    item.update(geometry=footprint.__geo_interface__, bbox=footprint.bounds)
    date = time[:10].replace("-", "")
    landsat_item = item | {
        "id": f"LC08_L2SP_194026_{date}_{date}_02_T1",
        "collection": "landsat-c2-l2",
        "properties": {"datetime": time, "platform": "landsat-8", "proj:epsg": epsg},
        "assets": {LANDSAT_BANDS.get(key, "qa_pixel"): asset for key, asset in item["assets"].items()},
    }
    (directory / f"{landsat_item['id']}.json").write_text(json.dumps(landsat_item))
    return item


def get_feature_matrix(expected_cube, bands):
    """Return the (pixel, feature) reflectances of an oracle cube: each of `bands` at each time step."""
    planes = np.concatenate([expected_cube.bands[band] for band in bands])
    return planes.reshape(len(planes), -1).T * np.float32(1e-4)


def write_forest_models(features, directory, seed):
    """Train a forest on brightness quartiles, save it as model.joblib and model.onnx, and return it."""
    features = features[np.isfinite(features).all(axis=1)][::50]
    brightness = features.sum(axis=1)
    labels = np.digitize(brightness, np.quantile(brightness, [0.25, 0.5, 0.75]))
    # The shift keeps the thresholds off the stored values, where float32 and float64 could disagree.
    forest = RandomForestClassifier(20, max_depth=8, random_state=seed).fit(features + 2e-5, labels)
    joblib.dump(forest, directory / "model.joblib")
    (directory / "model.onnx").write_bytes(skl2onnx.to_onnx(forest, features[:1]).SerializeToString())
    return forest
