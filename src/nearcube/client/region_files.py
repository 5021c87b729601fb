"""Reading vector files. GeoJSON needs no geometry library, which keeps `submit` quick to start."""

import json
import zipfile
from pathlib import Path
from typing import Any

import msgspec

from nearcube.errors import InvalidRequestError
from nearcube.spec import limits
from nearcube.spec.region_forms import FeatureCollection, convert_property, normalize_geojson
from nearcube.spec.request import decode_json
from nearcube.spec.request_values import suggest_name


def read_features(path: Path) -> FeatureCollection:
    """Read a GeoJSON, GeoPackage, Shapefile (zipped or not) or GeoParquet file, in its own CRS.

    The suffix `#name` selects one layer of a file that has several.
    """
    layer = None
    if not path.exists() and "#" in path.name[1:]:
        name, _, layer = path.name.rpartition("#")
        path = path.with_name(name)
    try:
        byte_count = path.stat().st_size
        if path.suffix.lower() in (".geojson", ".json"):
            limits.check_size("the file", byte_count, limits.MAX_REQUEST_BYTES)
            document = decode_json(path.read_bytes())
        else:
            if layer is None:
                limits.check_size("the file", byte_count, limits.MAX_REQUEST_BYTES)
            is_parquet = path.suffix.lower() in (".parquet", ".geoparquet")
            document = _convert_table(*(_read_parquet(path) if is_parquet else _read_layer(path, layer)))
        return FeatureCollection(**normalize_geojson(document))
    except OSError as error:
        raise InvalidRequestError(f"cannot read {path}: {error.strerror or error}") from None
    except (ValueError, RuntimeError, zipfile.BadZipFile) as error:  # pyogrio's errors are RuntimeErrors.
        raise InvalidRequestError(f"{path}: {error}") from None


def _read_parquet(path: Path) -> tuple[Any, str, Any]:
    """Return an Arrow table, the name of its WKB column, and the CRS."""
    import pyarrow.parquet

    with pyarrow.parquet.ParquetFile(path) as parquet_file:
        if b"geo" not in (parquet_file.metadata.metadata or {}):
            raise ValueError("the file has no GeoParquet metadata")
        metadata = json.loads(parquet_file.metadata.metadata[b"geo"])
        geometry_name = metadata.get("primary_column")
        if geometry_name not in parquet_file.schema_arrow.names:
            raise ValueError(f"the file lacks its geometry column, {geometry_name!r}")
        column = metadata["columns"][geometry_name]
        if column["encoding"] != "WKB":
            raise ValueError(f"geometry encoding {column['encoding']!r} is not supported; save it as WKB")
        return parquet_file.read(), geometry_name, column.get("crs", "OGC:CRS84")


def _read_layer(path: Path, layer: str | None) -> tuple[Any, str, Any]:
    """Return an Arrow table, the name of its WKB column, and the CRS."""
    import pyogrio

    datasets = [str(path.absolute())]
    if path.suffix.lower() == ".zip":
        with zipfile.ZipFile(path) as archive:
            members = [name for name in archive.namelist() if not Path(name).name.startswith(".")]
        datasets = [
            f"/vsizip/{datasets[0]}/{name}" for name in members if name.lower().endswith((".shp", ".gpkg"))
        ]
    layers = [
        (name, dataset)
        for dataset in datasets
        for name, geometry_type in pyogrio.list_layers(dataset)
        if geometry_type
    ]
    names = [name for name, _ in layers]
    if layer is not None and layer not in names:
        raise ValueError(f"unknown layer {layer!r}; {suggest_name(layer, names)}")
    matches = [(name, dataset) for name, dataset in layers if layer in (None, name)]
    if not matches:
        raise ValueError("the file has no layer with geometry")
    if len(matches) > 1:
        raise ValueError(
            f"the file has the layers {', '.join(names)}; select one, as in {path.name}#{names[0]}"
        )
    metadata, table = pyogrio.read_arrow(matches[0][1], layer=matches[0][0])
    return table, metadata["geometry_name"] or "wkb_geometry", metadata["crs"]


def _convert_table(table: Any, geometry_name: str, crs_definition: Any) -> dict[str, Any]:
    """Return the GeoJSON of an Arrow `table`, with dates as ISO 8601 text and NaN as null."""
    import pyproj
    import shapely

    crs = pyproj.CRS.from_user_input(crs_definition).to_2d() if crs_definition else None
    if crs is None or crs.name.startswith("Undefined"):
        raise ValueError("the file declares no CRS; assign one (a Shapefile needs its .prj file)")
    authority = crs.to_authority()
    geometries = shapely.from_wkb(table[geometry_name].to_pylist(), on_invalid="fix")
    columns = table.drop_columns([geometry_name]).to_pydict()
    columns = msgspec.json.decode(msgspec.json.encode(columns, enc_hook=convert_property))
    features = [
        {
            "type": "Feature",
            "geometry": msgspec.json.decode(geometry) if geometry else None,
            "properties": {name: values[index] for name, values in columns.items()},
        }
        for index, geometry in enumerate(shapely.to_geojson(shapely.force_2d(geometries)))
    ]
    return {
        "type": "FeatureCollection",
        "crs": ":".join(authority) if authority else crs.to_wkt(),
        "features": features,
    }
