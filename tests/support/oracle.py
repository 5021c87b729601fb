"""An independent reference for Sentinel-2 cubes, in plain rasterio and NumPy.

It follows docs/cubes.md and shares no code with the product. It projects every pixel centre with pyproj and
computes in float64, so it is slow.
"""

import datetime
import math
import warnings
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import lru_cache

import numpy as np
import pyproj
import rasterio
import shapely

NODATA = -32768
SCALE = 1e-4
DEFAULT_KEEP = (4, 5, 6, 7)
# Inputs are in stored units.
INDICES = {
    "NDVI": (("B08", "B04"), lambda nir, red: 10000 * (nir - red) / (nir + red)),
    "NDRE": (("B08", "B05"), lambda nir, edge: 10000 * (nir - edge) / (nir + edge)),
    "EVI": (
        ("B08", "B04", "B02"),
        lambda nir, red, blue: 25000 * (nir - red) / (nir + 6 * red - 7.5 * blue + 10000),
    ),
}


@dataclass
class ExpectedCube:
    """Arrays are (time, y, x) in stored units, with NaN for nodata."""

    dates: list
    bands: dict
    clear_count: np.ndarray | None
    used_assets: set  # (item id, asset key) of each band file that contributed a pixel.
    filled: dict = field(default_factory=dict)


@lru_cache
def get_transformer(source_epsg, target_epsg):
    return pyproj.Transformer.from_crs(source_epsg, target_epsg, always_xy=True)


@lru_cache(maxsize=4)
def project_pixel_centres(geobox, epsg):
    x, y = np.meshgrid(
        geobox.left + (np.arange(geobox.width) + 0.5) * geobox.resolution,
        geobox.top - (np.arange(geobox.height) + 0.5) * geobox.resolution,
        sparse=epsg == geobox.epsg,
    )
    return (x, y) if epsg == geobox.epsg else get_transformer(geobox.epsg, epsg).transform(x, y)


class SourceWindow:
    """The pixels of a file under a cell and at least `margin` metres around it; zero outside the file."""

    def __init__(self, item, asset, geobox, margin):
        self.geobox, self.epsg = geobox, item["properties"]["proj:epsg"]
        x, y = project_pixel_centres(geobox, self.epsg)
        with rasterio.open(item["assets"][asset]["href"]) as dataset:
            top, left = dataset.index(x.min() - margin, y.max() + margin)
            bottom, right = dataset.index(x.max() + margin, y.min() - margin)
            top, left, bottom, right = top - 2, left - 2, bottom + 3, right + 3
            self.pixels = np.zeros((bottom - top, right - left), dataset.dtypes[0])
            rows = np.clip([top, bottom], 0, dataset.height)
            columns = np.clip([left, right], 0, dataset.width)
            if np.ptp(rows) and np.ptp(columns):
                target = slice(*(rows - top)), slice(*(columns - left))
                self.pixels[target] = dataset.read(1, window=(tuple(rows), tuple(columns)))
            self.left, self.top = dataset.xy(top, left, offset="ul")
            self.resolution = dataset.res[0]
            self.file_centre = np.reshape(dataset.bounds, (2, 2)).mean(axis=0)
        self.rows, self.columns = self.locate_points(x, y)

    def locate_points(self, x, y):
        return (self.top - y) / self.resolution, (x - self.left) / self.resolution

    def get_pixel_centres(self):
        rows, columns = np.indices(self.pixels.shape) + 0.5
        return self.left + columns * self.resolution, self.top - rows * self.resolution

    def sample_nearest(self, pixels, points=None):
        """Return `pixels`, which are on this window's grid, at `points` or at the cell's pixel centres."""
        rows, columns = self.locate_points(*points) if points else (self.rows, self.columns)
        return pixels[(rows + 1e-8).astype(int), (columns + 1e-8).astype(int)]

    def measure_output_pixel(self):
        """Return an output pixel's size in source rows and in source columns, at the file's centre."""
        x, y = get_transformer(self.epsg, self.geobox.epsg).transform(*self.file_centre)
        step = self.geobox.resolution
        points = get_transformer(self.geobox.epsg, self.epsg).transform([x, x + step, x], [y, y, y - step])
        return [np.hypot(*(axis[1:] - axis[0])).round(6) for axis in self.locate_points(*np.array(points))]

    def sample_bilinear(self, pixels, is_usable):
        total = weight_total = 0
        row_neighbours, column_neighbours = map(
            list_neighbours, (self.rows, self.columns), self.measure_output_pixel()
        )
        for rows, row_weights in row_neighbours:
            for columns, column_weights in column_neighbours:
                weights = row_weights * column_weights * is_usable[rows, columns]
                total += weights * np.nan_to_num(pixels[rows, columns])
                weight_total += weights
        nearest = self.sample_nearest(pixels)
        return np.where(np.isnan(nearest) | (weight_total <= 1e-4), nearest, total / weight_total)


def list_neighbours(positions, ratio):
    """Return the (indices, weights) of the source pixels around `positions` on one axis."""
    radius = ratio if ratio > 1.05 else 1
    first = np.floor(positions + 0.5 - radius).astype(int)
    indices = [first + step for step in range(math.ceil(2 * radius))]
    return [(index, np.maximum(0, 1 - abs(index + 0.5 - positions) / radius)) for index in indices]


def round_to_stored(values):
    return np.where(np.isfinite(values), np.clip(np.rint(values), -32767, 32767), np.nan).astype(np.float32)


def read_mask(item, geobox, options):
    """Return the mask's window and which of its pixels are clear."""
    distance = options.get("buffer", 0)
    window = SourceWindow(item, "scl", geobox, distance + 2 * geobox.resolution + 200)
    has_data = window.pixels != 0
    is_clear = has_data & np.isin(window.pixels, options.get("keep", DEFAULT_KEEP))
    is_rejected = has_data & ~is_clear
    radius = int(distance / window.resolution)
    for row_shift in range(-radius, radius + 1):
        for column_shift in range(-radius, radius + 1):
            if np.hypot(row_shift, column_shift) * window.resolution <= distance:
                is_clear &= ~np.roll(is_rejected, (row_shift, column_shift), (0, 1))
    return window, is_clear


def find_asset(item, band):
    return next(
        key for key, asset in item["assets"].items() if asset.get("eo:bands", [{}])[0].get("name") == band
    )


def read_band(item, asset, geobox, resampling, mask):
    window = SourceWindow(item, asset, geobox, 2 * geobox.resolution)
    conversion = item["assets"][asset]["raster:bands"][0]
    values = np.rint((window.pixels * conversion["scale"] + conversion["offset"]) / SCALE)
    values[window.pixels == 0] = np.nan
    if resampling == "nearest":
        return window.sample_nearest(values)
    is_usable = window.pixels != 0
    if mask:
        mask_window, is_clear = mask
        is_usable &= mask_window.sample_nearest(is_clear, window.get_pixel_centres())
    return window.sample_bilinear(values, is_usable)


def select_latest_processings(items):
    latest = {}
    order = ("s2:processing_baseline", "s2:generation_time")
    for item in sorted(items, key=lambda item: [item["properties"][name] for name in order]):
        latest[item["properties"]["grid:code"], item["properties"]["datetime"]] = item
    return list(latest.values())


def group_by_solar_day(items, geobox):
    """Return the items that touch the cell, by solar day and in mosaic order."""
    to_degrees = get_transformer(geobox.epsg, 4326).transform
    box = shapely.box(*geobox.bounds)
    outline = shapely.transform(box.segmentize(box.length / 32), to_degrees, interleaved=False)
    solar_offset = datetime.timedelta(hours=to_degrees(box.centroid.x, box.centroid.y)[0] / 15)

    def get_mosaic_order(item):
        return item["properties"]["proj:epsg"] != geobox.epsg, item["properties"]["grid:code"], item["id"]

    days = defaultdict(list)
    for item in sorted(select_latest_processings(items), key=get_mosaic_order):
        if outline.intersects(shapely.geometry.shape(item["geometry"])):
            days[
                (datetime.datetime.fromisoformat(item["properties"]["datetime"]) + solar_offset).date()
            ].append(item)
    return days


def mosaic_day(items, geobox, request, used_assets):
    """Return one solar day's plane of each requested band, and where the day is clear."""
    shape, mask_options = (geobox.height, geobox.width), request.get("mask", {})
    inputs = {name: INDICES.get(name, ((name,), np.positive)) for name in request["bands"]}
    planes = {band: np.full(shape, np.nan) for bands, _ in inputs.values() for band in bands}
    is_assigned, is_clear = np.zeros(shape, bool), np.zeros(shape, bool)
    for item in items:
        if mask := mask_options != "none" and read_mask(item, geobox, mask_options):
            window, is_source_clear = mask
            is_selected = window.sample_nearest(is_source_clear) & ~is_assigned
            is_assigned |= window.sample_nearest(window.pixels) != 0
            is_clear |= is_selected
        for band, plane in planes.items():
            if not mask:
                is_selected = np.isnan(plane)
            if is_selected.any():
                asset = find_asset(item, band)
                used_assets.add((item["id"], asset))
                values = read_band(item, asset, geobox, request.get("resampling", "nearest"), mask)
                np.copyto(plane, round_to_stored(values), where=is_selected)
    if mask_options == "none":
        is_clear = ~np.isnan(next(iter(planes.values())))
    results = {
        name: round_to_stored(formula(*map(planes.get, bands))) for name, (bands, formula) in inputs.items()
    }
    return results, is_clear


def get_period_label(day, start, period):
    if period == "month":
        return day.replace(day=1)
    return start if period == "all" else day - datetime.timedelta((day - start).days % int(period[:-1]))


def fill_gaps(values, dates, max_gap):
    """Interpolate runs of at most `max_gap` steps in place, linearly in days; return their flags."""
    is_gap = np.isnan(values)
    for before in range(len(dates)):
        for after in range(before + 2, min(before + max_gap + 2, len(dates))):
            is_run = ~is_gap[before] & ~is_gap[after] & is_gap[before + 1 : after].all(axis=0)
            difference = values[after].astype(float) - values[before]
            for step in range(before + 1, after):
                change = difference * (dates[step] - dates[before]).days / (dates[after] - dates[before]).days
                values[step][is_run] = np.rint(values[before] + change)[is_run]
    return is_gap & ~np.isnan(values)


def build_expected_cube(items, geobox, request, thread_count=1):
    """Return the cube of the cell `geobox` for `request`, a dict with canonical band names."""
    start, end = (datetime.date.fromisoformat(str(request["dates"][key])) for key in ("start", "end"))
    all_days = [start + datetime.timedelta(index) for index in range((end - start).days + 1)]
    items_by_day = group_by_solar_day(items, geobox)
    composite = None if request.get("composite") == "none" else request.get("composite")
    steps = defaultdict(list)
    for day in all_days:
        if composite or day in items_by_day:
            label = get_period_label(day, start, composite["period"]) if composite else day
            steps[label] += [items_by_day[day]] if day in items_by_day else []
    shape = (len(steps), geobox.height, geobox.width)
    bands = {name: np.full(shape, np.nan, np.float32) for name in request["bands"]}
    cube = ExpectedCube(list(steps), bands, np.zeros(shape, int) if composite else None, set())

    def build_step(step, days):
        with rasterio.Env(GDAL_DISABLE_READDIR_ON_OPEN="EMPTY_DIR", CPL_VSIL_CURL_NON_CACHED="/vsicurl/"):
            mosaics = [mosaic_day(day_items, geobox, request, cube.used_assets) for day_items in days]
        for name, values in bands.items():
            stack = np.array([planes[name] for planes, _ in mosaics], float)
            if len(stack) == 1:
                values[step] = stack[0]
            elif len(stack):
                reduce_stack = np.nanmean if composite.get("method") == "mean" else np.nanmedian
                values[step] = round_to_stored(reduce_stack(stack, axis=0))
        if composite:
            cube.clear_count[step] = sum(is_clear for _, is_clear in mosaics)

    # All-NaN slices and divisions by zero give nodata.
    with (
        warnings.catch_warnings(action="ignore", category=RuntimeWarning),
        ThreadPoolExecutor(thread_count) as executor,
    ):
        list((executor.map if thread_count > 1 else map)(build_step, range(len(steps)), steps.values()))
    if max_gap := request.get("gap_fill", {}).get("max_gap"):
        cube.filled = {name: fill_gaps(values, cube.dates, max_gap) for name, values in bands.items()}
    return cube


def list_differences(dataset, expected, tolerance=0):
    """Describe how `dataset`, a cube decoded by xarray, differs from `expected` by more than `tolerance`."""
    dates = dataset["time"].values.astype("datetime64[D]").tolist()
    if dates != expected.dates:
        return [
            f"time: {len(dates)} steps differ from the expected ones in {set(dates) ^ set(expected.dates)}"
        ]
    if set(dataset.data_vars) != set(expected.bands):
        return [f"variables: {list(dataset.data_vars)}, expected {list(expected.bands)}"]
    variables = expected.bands | {f"{name}_filled": flags for name, flags in expected.filled.items()}
    if expected.clear_count is not None:
        variables["clear_count"] = expected.clear_count
    differences = []
    for name, expected_values in variables.items():
        is_band = name in expected.bands
        values = np.rint(dataset[name].values / (SCALE if is_band else 1))
        is_wrong = ~np.isclose(values, expected_values, rtol=0, atol=tolerance * is_band, equal_nan=True)
        if is_wrong.any():
            index = tuple(np.argwhere(is_wrong)[0].tolist())
            differences.append(
                f"{name}: {is_wrong.sum()} of {is_wrong.size} values differ; "
                f"at {index} it is {values[index]}, expected {expected_values[index]}"
            )
    return differences


def get_tolerance(request):
    """Return the allowed error in stored units.

    The product sums bilinear weights in float32, which can change a value by 1. A later step that rounds half
    to even can double that: 0.5 becomes 0, and 1.5 becomes 2.
    """
    if request.get("resampling") != "bilinear":
        return 0
    return (
        2 if isinstance(request.get("composite"), dict) or request.get("gap_fill", {}).get("max_gap") else 1
    )


def list_job_differences(job, cells, items, request):
    """Describe how the cubes of `cells` in `job` differ from the expected ones."""
    return [
        f"{cell.cell_id} {difference}"
        for cell in cells
        for difference in list_differences(
            job.open_cube(cell.cell_id),
            build_expected_cube(items, cell.geobox, request),
            get_tolerance(request),
        )
    ]
