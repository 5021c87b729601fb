"""Downloads and exports: resumption, protection of existing files, and failed nodes."""

import os
import shutil
import signal
import subprocess
import sys

import geopandas
import numpy as np
import pystac
import pytest
import rasterio
import xarray
from rio_cogeo import cog_validate

from nearcube.client import artifacts
from nearcube.errors import ConflictError, InvalidRequestError, UnavailableError

# Kills the process when it opens its Nth staged file.
INTERRUPTED_DOWNLOAD = """
import itertools, os, signal, sys, nearcube
counter = itertools.count()
def count_files(event, arguments):
    if event == "open" and ".partial" in str(arguments[0]) and next(counter) == int(sys.argv[3]):
        os.kill(os.getpid(), signal.SIGKILL)
sys.addaudithook(count_files)
nearcube.Client().get_job(sys.argv[1]).download(sys.argv[2])
"""


def read_tree(directory):
    """Return the content of every file by relative path, except that of the receipts."""
    paths = (path for path in directory.rglob("*") if path.is_file() and path.name != ".nearcube.json")
    return {path.relative_to(directory): path.read_bytes() for path in paths}


@pytest.fixture(scope="module")
def reference_directory(job, tmp_path_factory):
    directory = tmp_path_factory.mktemp("reference")
    assert job.download(directory).downloaded == len(job.list_cells())
    assert {path.name for path in directory.iterdir()} == {cell.cell_id for cell in job.list_cells()}
    return directory


@pytest.fixture
def cell_directory(reference_directory, tmp_path):
    """One cell of a complete download in `tmp_path`."""
    shutil.copytree(reference_directory, tmp_path, dirs_exist_ok=True)
    return min(tmp_path.iterdir())


def test_killed_download_leaves_whole_cells_and_resumes(deployment, job, reference_directory, tmp_path):
    expected_files = read_tree(reference_directory)
    command = [sys.executable, "-c", INTERRUPTED_DOWNLOAD, job.id, tmp_path, str(len(expected_files) - 5)]
    assert (
        subprocess.run(command, env=os.environ | deployment.cluster.environment).returncode == -signal.SIGKILL
    )

    cell_directories = list(tmp_path.glob("[!.]*"))
    for directory in cell_directories:
        assert read_tree(directory) == read_tree(reference_directory / directory.name)
    summary = job.download(tmp_path)
    assert summary.already_present == len(cell_directories) and summary.downloaded > 0
    assert read_tree(tmp_path) == expected_files


def test_cubes_are_added_to_a_download_of_predictions(deployment, job, reference_directory, tmp_path):
    first = deployment.cluster.run_json("download", job.id, tmp_path, "--predictions-only")
    assert {path.name for path in read_tree(tmp_path)} == {"prediction.tif"}

    second = job.download(tmp_path)
    assert read_tree(tmp_path) == read_tree(reference_directory)
    assert first["byte_count"] + second.byte_count == sum(map(len, read_tree(tmp_path).values()))


def test_deleted_chunk_is_restored_and_other_files_stay(job, cell_directory, tmp_path):
    (cell_directory / "notes.txt").write_text("mine")
    expected_files = read_tree(tmp_path)
    shutil.rmtree(cell_directory / "cube.zarr/B08/c")

    assert job.download(tmp_path).downloaded == 1
    assert read_tree(tmp_path) == expected_files


def test_conflicting_download_changes_nothing(job, failed_job, cell_directory, tmp_path):
    (cell_directory / "prediction.tif").write_text("edited")
    expected_files = read_tree(tmp_path)

    with pytest.raises(ConflictError, match="another request"):
        failed_job.download(tmp_path)
    with pytest.raises(ConflictError, match="was modified"):
        job.download(tmp_path)
    (cell_directory / ".nearcube.json").write_text('{"version": 2}')
    with pytest.raises(ConflictError, match="upgrade nearcube"):
        job.download(tmp_path)
    (cell_directory / ".nearcube.json").unlink()
    with pytest.raises(ConflictError, match="is not a download"):
        job.download(tmp_path)
    assert read_tree(tmp_path) == expected_files


@pytest.mark.parametrize(
    "corrupt", [lambda data: data[:100], lambda data: data + b"x", lambda data: data[::-1]]
)
def test_export_verifies_a_partial_file_before_it_resumes(job, tmp_path, corrupt):
    job.export(tmp_path / "first.tif")
    expected_data = (tmp_path / "first.tif").read_bytes()
    (tmp_path / ".second.tif.nearcube-partial").write_bytes(corrupt(expected_data))

    job.export(tmp_path / "second.tif")
    assert list(read_tree(tmp_path).values()) == [expected_data] * 2
    assert cog_validate(tmp_path / "second.tif", strict=True)[0]


def test_export_reports_failed_cells(deployment, failed_job, tmp_path):
    summary = deployment.cluster.run_json("export", failed_job.id, tmp_path / "cells.gpkg")

    table = geopandas.read_file(tmp_path / "cells.gpkg")
    assert summary["not_done"] == (table.state == "failed").sum() > 0
    assert list(table["mean"].isna()) == list(table.epsg == 32633)
    with pytest.raises(InvalidRequestError, match="no raster predictions"):
        failed_job.export(tmp_path / "map.tif")


def test_stac_collection_is_valid_and_locates_the_download(job, cell_directory, tmp_path):
    job.export(tmp_path / "collection.json")

    collection = pystac.Collection.from_file(tmp_path / "collection.json")
    assert collection.validate_all() == len(job.list_cells())
    assets = next(collection.get_items(cell_directory.name)).assets
    assert assets["cube"].get_absolute_href() == str(cell_directory / "cube.zarr")
    assert cog_validate(assets["prediction"].get_absolute_href(), strict=True)[0]


def test_stac_export_switches_all_items_at_once_and_deletes_the_earlier_ones(job, tmp_path, monkeypatch):
    path = tmp_path / "collection.json"
    job.export(path)
    expected = read_tree(tmp_path)
    (directory,) = tmp_path.glob("collection-items-*")
    earlier_directory = directory.rename(tmp_path / f"collection-items-{'0' * 12}")
    path.write_text(path.read_text().replace(directory.name, earlier_directory.name))
    earlier = read_tree(tmp_path)

    def interrupt_export(directories):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("nearcube.client.export_stac.sync_trees", interrupt_export)
        job.export(path)
    assert earlier.items() <= read_tree(tmp_path).items()

    (earlier_directory / "notes.json").write_text("{}")
    job.export(path)
    (earlier_directory / "notes.json").unlink()
    assert read_tree(tmp_path) == expected


def test_reads_survive_one_dead_node_and_fail_without_any(
    deployment, job, reference_directory, tmp_path, monkeypatch
):
    monkeypatch.setattr(artifacts, "RETRY_DELAYS", (0.0,))
    cube = job.open_cube(job.list_cells()[0].cell_id)
    try:
        deployment.cluster.kill_daemon("node0")
        job.download(tmp_path / "one")
        assert read_tree(tmp_path / "one") == read_tree(reference_directory)
        assert cube.B04.notnull().any()

        deployment.cluster.kill_daemon("node1")
        with pytest.raises(UnavailableError):
            cube.B08.load()
        with pytest.raises(UnavailableError, match="download again"):
            job.download(tmp_path / "none")
        assert not any((tmp_path / "none").iterdir())
    finally:
        deployment.cluster.start()


def test_zarr_v2_download_opens_in_gdal_and_resumes(job, tmp_path):
    cell = job.list_cells()[0]
    cube_directory = tmp_path / cell.cell_id / "cube.zarr"
    job.download(tmp_path, zarr_format=2)
    expected_files = read_tree(tmp_path)
    next(cube_directory.glob("B04/*.0.0")).unlink()
    with pytest.raises(ConflictError, match="not in Zarr format 3"):
        job.download(tmp_path)
    assert job.download(tmp_path, zarr_format=2).downloaded == 1
    assert read_tree(tmp_path) == expected_files

    expected = job.open_cube(cell.cell_id).B04
    np.testing.assert_allclose(xarray.open_zarr(cube_directory, chunks=None).B04, expected, rtol=1e-6)
    with rasterio.open(f'ZARR:"{cube_directory}":/B04') as dataset:
        assert (dataset.crs.to_epsg(), tuple(dataset.bounds)) == (cell.geobox.epsg, cell.geobox.bounds)
