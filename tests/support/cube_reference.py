"""docs/cubes.md in plain NumPy, on whole rasters."""

import itertools
import math
import warnings

import numpy as np
import pyproj

from nearcube.spec.scenes import compute_solar_day


def _locate_points(raster, crs, x, y):
    header = raster.layer.header
    if header.crs != crs:
        x, y = pyproj.Transformer.from_crs(crs, header.crs, always_xy=True).transform(x, y)
    a, b, c, d, e, f = header.transform
    columns, rows = np.einsum("ij,j...", np.linalg.inv([[a, b], [d, e]]), [x - c, y - f]).transpose(2, 0, 1)
    return rows, columns


def _sample_nearest(values, rows, columns):
    rows, columns = (np.floor(axis + 1e-8).astype(int) + 1 for axis in (rows, columns))
    padded = np.pad(values, 1, constant_values=np.nan)
    return padded[rows.clip(0, len(padded) - 1), columns.clip(0, padded.shape[1] - 1)]


def _classify_mask(raster, rule):
    """Return NaN for no data, 0 for rejected and 1 for clear."""
    pixels = raster.pixels.astype(np.int64)
    has_data = (pixels != raster.layer.header.nodata) | np.isin(pixels, rule.keep or ())
    has_data &= ~np.isin(pixels, rule.nodata_values) & (pixels & rule.nodata_bits == 0)
    is_clear = (pixels & rule.reject_bits == 0) & (rule.keep is None or np.isin(pixels, rule.keep))
    rows, columns = np.indices(pixels.shape, sparse=True)
    width, _, _, _, height, _ = raster.layer.header.transform
    for row, column in np.argwhere(has_data & ~is_clear) if rule.buffer else ():
        is_clear &= ((rows - row) * height) ** 2 + ((columns - column) * width) ** 2 > rule.buffer**2
    return np.where(has_data, is_clear, np.nan)


def _round_values(values, recipe):
    rounded = np.rint(values).clip(-32767, 32767) if recipe.dtype == "int16" else values.astype("f4")
    return rounded.astype(float)


def _resample_band(raster, mask, states, recipe, geobox, x, y):
    granule, header = raster.granule, raster.layer.header
    unit = 1e4 if recipe.dtype == "int16" else 1
    values = raster.pixels.astype(float) * round(granule.scale * unit, 12) + round(granule.offset * unit, 8)
    has_data = np.isfinite(values) & (raster.pixels != header.nodata)
    values = _round_values(np.where(has_data, values, np.nan), recipe)
    rows, columns = _locate_points(raster, f"EPSG:{geobox.epsg}", x, y)
    nearest = _sample_nearest(values, rows, columns)
    if recipe.read_rule.resampling == "nearest":
        return nearest
    a, _, c, _, e, f = header.transform
    if states is not None:
        centre_rows, centre_columns = np.indices(values.shape) + 0.5
        centres = _locate_points(mask, header.crs, c + a * centre_columns, f + e * centre_rows)
        values = np.where(_sample_nearest(states, *centres) == 1, values, np.nan)
    radii = [max(geobox.resolution / abs(step), 1) for step in (e, a)]
    total = total_weight = 0
    for down, right in itertools.product(*(range(-math.ceil(r), math.ceil(r) + 1) for r in radii)):
        tap_rows, tap_columns = np.floor(rows) + down + 0.5, np.floor(columns) + right + 0.5
        taps = _sample_nearest(values, tap_rows, tap_columns)
        weights = (1 - abs(tap_rows - rows) / radii[0]).clip(0) * ~np.isnan(taps)
        weights *= (1 - abs(tap_columns - columns) / radii[1]).clip(0)
        total, total_weight = total + weights * np.nan_to_num(taps), total_weight + weights
    is_interpolated = ~np.isnan(nearest) & (total_weight > 1e-4)
    return np.where(is_interpolated, _round_values(total / total_weight, recipe), nearest)


def _compute_day(recipe, sources, geobox):
    rows, columns = np.indices((geobox.height, geobox.width)) + 0.5
    x, y = geobox.left + columns * geobox.resolution, geobox.top - rows * geobox.resolution
    mosaic_states = np.full(x.shape, np.nan)
    bands = np.full((len(recipe.source_bands), *x.shape), np.nan)
    for source in sources:
        states, is_selected = None, np.isnan(bands)
        if recipe.read_rule.mask:
            states = _classify_mask(source.mask, recipe.read_rule.mask)
            sampled = _sample_nearest(states, *_locate_points(source.mask, f"EPSG:{geobox.epsg}", x, y))
            is_selected = np.isnan(mosaic_states) & (sampled == 1)
            mosaic_states = np.where(np.isnan(mosaic_states), sampled, mosaic_states)
        values = [_resample_band(band, source.mask, states, recipe, geobox, x, y) for band in source.bands]
        bands = np.where(is_selected, values, bands)
    result = {"clear_count": mosaic_states == 1 if recipe.read_rule.mask else ~np.isnan(bands[0])}
    unit = 1e4 if recipe.dtype == "int16" else 1
    for band in recipe.bands:
        values, *others = bands[list(band.inputs)]
        if band.name == "EVI":
            values = 2.5 * unit * (values - others[0]) / (values + 6 * others[0] - 7.5 * others[1] + unit)
        elif others:
            values = unit * (values - others[0]) / (values + others[0])
        result[band.name] = _round_values(np.where(np.isfinite(values), values, np.nan), recipe)
    return result


def _fill_gaps(values, labels, recipe):
    filled = values.copy()
    for before, after in itertools.combinations(range(len(labels)), 2):
        is_gap = np.isnan(values[before + 1 : after]).all(0) & (after - before - 1 <= recipe.max_gap)
        for step in range(before + 1, after):
            total = values[before] * (labels[after] - labels[step])
            total += values[after] * (labels[step] - labels[before])
            estimate = _round_values(total / (labels[after] - labels[before]), recipe)
            filled[step] = np.where(is_gap & ~np.isnan(estimate), estimate, filled[step])
    return filled


def _get_label(recipe, day):
    start = np.datetime64(recipe.start).astype(int)
    if recipe.composite.period == "month":
        return np.datetime64(int(day), "D").astype("M8[M]").astype("M8[D]").astype(int)
    return (
        start if recipe.composite.period == "all" else day - (day - start) % int(recipe.composite.period[:-1])
    )


def compute_reference(recipe, sources, cell):
    """Return each (time, y, x) variable in stored units, with NaN for nodata."""
    shape = cell.geobox.height, cell.geobox.width
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", RuntimeWarning)
        groups = itertools.groupby(sources, lambda item: compute_solar_day(item.scene.time, cell.longitude))
        days = {day: _compute_day(recipe, group, cell.geobox) for day, group in groups}
        labels, result = list(days), {}
        periods, reduce = [[day] for day in days.values()], np.nanmean
        if recipe.composite:
            first, last = (np.datetime64(date).astype(int) for date in (recipe.start, recipe.end))
            labels = sorted({_get_label(recipe, day) for day in range(first, last + 1)})
            periods = [[days[day] for day in days if _get_label(recipe, day) == label] for label in labels]
            reduce = np.nanmedian if recipe.composite.method == "median" else np.nanmean
            counts = [sum((day["clear_count"] for day in period), np.zeros(shape)) for period in periods]
            result["clear_count"] = np.array(counts)
        for band in recipe.bands:
            stacks = [[np.full(shape, np.nan), *(day[band.name] for day in period)] for period in periods]
            values = result[band.name] = _round_values(
                np.array([reduce(stack, 0) for stack in stacks]), recipe
            )
            if recipe.max_gap:
                result[band.name] = _fill_gaps(values, labels, recipe)
                result[f"{band.name}_filled"] = (np.isnan(values) & ~np.isnan(result[band.name])) * 1.0
    return result
