"""The archive, cluster, request and image of the demo."""

import datetime
import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from importlib.resources import files
from pathlib import Path
from typing import NamedTuple

from nearcube.client.api import Client
from nearcube.cluster import launcher
from nearcube.cluster.local_configuration import LocalOptions
from nearcube.cluster.provisioning import CLIENT_FILE_NAME
from nearcube.simulator.archive import start_archive
from nearcube.simulator.settings import Imagery

IMAGERY = Imagery(
    seed=3,
    bbox=(11.92, 48.0, 12.08, 48.06),  # Crosses the border between UTM zones 32 and 33.
    start=datetime.date(2024, 3, 1),
    end=datetime.date(2024, 9, 30),
    bands=("B04", "B08", "B11", "SCL"),
    tile_size=768,
    block_size=256,
    overviews=False,
    cloud_cover=0.3,
)
_REGION_OUTLINE = [
    (11.925, 48.018), (11.96, 48.003), (12.01, 48.008), (12.06, 48.004), (12.076, 48.03),
    (12.05, 48.056), (11.995, 48.051), (11.94, 48.057), (11.925, 48.018),
]  # fmt: skip


class DemoEnvironment(NamedTuple):
    """A running cluster whose source "demo" is a simulated archive, and a request for it."""

    client: Client
    configuration_path: Path
    request_path: Path


@contextmanager
def start_environment(directory: Path) -> Iterator[DemoEnvironment]:
    """Run the archive, and a cluster in `directory`, until the context ends."""
    with ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        stack.callback(launcher.stop_cluster, directory)
        startup = executor.submit(launcher.start_cluster, directory, LocalOptions(nodes=1, workers=2))
        archive = stack.enter_context(start_archive(IMAGERY))
        archive.generate_files()
        startup.result()
        client = stack.enter_context(Client(config=directory / CLIENT_FILE_NAME))
        source = {
            "name": "demo",
            "url": archive.url,
            "collection": archive.collection,
            "profile": archive.profile,
        }
        client.connection.call("PUT", "/v1/sources/demo", source)
        yield DemoEnvironment(client, directory / CLIENT_FILE_NAME, _write_request(directory))


def _write_request(directory: Path) -> Path:
    request = {
        "source": "demo",
        "region": {"type": "Polygon", "coordinates": [_REGION_OUTLINE]},
        "dates": {"start": str(IMAGERY.start), "end": str(IMAGERY.end)},
        "bands": ["B04", "B08", "B11"],
        "grid": {"cell_size": [120, 110]},
        "composite": {"period": "month", "method": "median"},
        "model": {"path": str(files("nearcube.models") / "examples" / "crop_model.py")},
    }
    path = directory / "request.json"
    path.write_text(json.dumps(request, indent=2))
    return path


def write_image(mosaic_path: Path, image_path: Path) -> None:
    """Save a paletted mosaic as a PNG in which nodata is transparent."""
    import rasterio.shutil

    with rasterio.Env(GDAL_PAM_ENABLED=False):
        rasterio.shutil.copy(mosaic_path, image_path, driver="PNG")
