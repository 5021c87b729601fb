"""The demo and the tutorial, run as a user runs them, and checked against the simulator's true fields."""

import json
import os
import re
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import geopandas
import imagecodecs
import numpy as np
import pandas
import psutil
import rasterio

from nearcube.cli.demo_environment import IMAGERY
from nearcube.simulator.fields import create_field_collection
from tests.support.cluster import LocalCluster, run_cli

TUTORIAL_PATH = Path(__file__).parents[3] / "docs/tutorial.md"
EXAMPLE_MODEL_CLASSES = {
    "wheat": "winter crop",
    "rapeseed": "winter crop",
    "maize": "summer crop",
    "grassland": "grassland or forest",
    "forest": "grassland or forest",
    "bare": "bare or built-up",
    "water": "water",
}


def read_field_classes(mosaic_path, fields):
    with rasterio.open(mosaic_path) as dataset:
        names = json.loads(dataset.tags()["CLASS_NAMES"])
        centres = fields.to_crs(dataset.crs).centroid.get_coordinates().values
        return np.array([names.get(str(value[0])) for value in dataset.sample(centres)])


def test_demo_maps_the_simulated_fields_and_stops_everything(tmp_path):
    environment = {"TMPDIR": str(tmp_path)}
    report = json.loads(run_cli("demo", "--json", cwd=tmp_path, environment=environment).stdout)

    fields = geopandas.GeoDataFrame.from_features(
        create_field_collection(IMAGERY, (11.95, 48.01, 12.05, 48.05)), 4326
    )
    assert (
        read_field_classes(report["mosaic"], fields) == fields.crop.map(EXAMPLE_MODEL_CLASSES)
    ).mean() > 0.9
    image = imagecodecs.png_decode(Path(report["map"]).read_bytes())
    assert len(np.unique(image.view(np.uint32))) == 6  # Five classes and the transparent surroundings.
    assert [path.name for path in tmp_path.glob("nearcube*")] == ["nearcube-demo"]
    environments = (process.info["environ"] or {} for process in psutil.process_iter(["environ"]))
    assert not any(environment.items() <= other.items() for other in environments)


def test_tutorial(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    script = "".join(re.findall(r"```bash\n(.*?)```", TUTORIAL_PATH.read_text(), re.DOTALL))
    environment = {name: value for name, value in os.environ.items() if not name.startswith("NEARCUBE_")}
    environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
    shell = subprocess.Popen(
        ["bash", "-exc", script.replace("8790", str(port))], cwd=tmp_path, env=environment, process_group=0
    )
    try:
        assert shell.wait(500) == 0
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGTERM)
        LocalCluster(tmp_path / "cluster").kill_all_daemons()

    unseen_fields = geopandas.read_file(tmp_path / "fields.geojson")[1::2]
    for name in ("june.tif", "july.tif"):
        assert (read_field_classes(tmp_path / name, unseen_fields) == unseen_fields.crop).mean() > 0.8
    assert (pandas.read_csv(tmp_path / "june.csv").coverage == 1).all()
    samples = geopandas.read_parquet(tmp_path / "samples.parquet")
    assert "NDVI_2024-07-01" in samples
    assert set(samples.cell_id) <= {path.name for path in (tmp_path / "results").iterdir()}
