"""The body of a worker process: it runs one task at a time and replies with a record or an error."""

import logging
import os
import pickle
import socket
import traceback
from contextlib import nullcontext
from functools import cache, lru_cache
from pathlib import Path

from nearcube.errors import InvalidRequestError, NearcubeError, UnavailableError
from nearcube.models.runner import ModelFailure, ModelRunner
from nearcube.raster.cube import build_cube
from nearcube.raster.errors import CorruptPackError, MissingTilesError, UnavailableGranulesError
from nearcube.service.failpoints import check_failpoint
from nearcube.service.http import HttpClient
from nearcube.spec.encoding import decode
from nearcube.spec.records import ObjectRecord
from nearcube.spec.scenes import unpack_scene
from nearcube.storage.disk import is_out_of_space
from nearcube.storage.marker import BLOB_FILE
from nearcube.storage.object_file import MAX_EXTENT_BYTES, ObjectReader, ObjectWriter
from nearcube.storage.remote import RemoteObjects
from nearcube.worker import tasks

logger = logging.getLogger(__name__)

# Consecutive cells share their scenes, and the builder caches by the identity of these objects.
_unpack_scene = lru_cache(maxsize=4096)(unpack_scene)
_get_model_runner = cache(ModelRunner)


def serve_tasks(connection: socket.socket) -> None:
    """Run the tasks that arrive on `connection` until it closes."""
    stream = connection.makefile("rb")
    while prefix := stream.read(tasks.MESSAGE_SIZE.size):
        task = pickle.loads(stream.read(*tasks.MESSAGE_SIZE.unpack(prefix)))
        try:
            reply = tasks.encode_message(_run_task(task))
        except Exception as error:
            reply = tasks.encode_message(_convert_error(error))
        connection.sendall(reply)


def _run_task(task: tasks.Task) -> ObjectRecord:
    with ObjectWriter(task.output_path) as writer:
        match task:
            case tasks.CubeTask():
                _write_cube(task, writer)
            case tasks.PredictionTask():
                _write_prediction(task, writer)
            case tasks.ExportTask():
                _write_export(task, writer)
        check_failpoint("commit.data_written")
        return writer.finish(task.header)


@lru_cache(maxsize=4)
def _decode_pack_paths(data: bytes) -> dict[str, list[str]]:
    return decode(data, dict[str, list[str]])


def _write_cube(task: tasks.CubeTask, writer: ObjectWriter) -> None:
    scenes = [_unpack_scene(scene) for scene in task.scenes]
    pack_paths = _decode_pack_paths(task.pack_paths)
    with ObjectReader(task.base_path) if task.base_path else nullcontext() as base_reader:
        build_cube(task.cell, task.recipe, scenes, pack_paths, task.unavailable, writer, base_reader)
    if task.link_path:
        os.link(task.output_path, task.link_path)


def _write_prediction(task: tasks.PredictionTask, writer: ObjectWriter) -> None:
    runner = _get_model_runner(Path(task.model_socket_path))
    files = runner.predict(task.stamp, Path(task.bundle_directory), Path(task.cube_path), task.limits)
    for name, data in files.items():
        writer.append(name, data)


def _write_export(task: tasks.ExportTask, writer: ObjectWriter) -> None:
    from nearcube.exports.writer import write_export  # Its libraries would slow every node's start.

    path = Path(task.scratch_directory, f"export.{task.unit.spec.format}")
    path.parent.mkdir()
    write_export(task.unit, RemoteObjects(HttpClient(task.token, task.ca_file)), path)
    writer.append(BLOB_FILE, b"")
    with path.open("rb") as file:
        while data := file.read(MAX_EXTENT_BYTES):
            writer.append(BLOB_FILE, data)


def _convert_error(error: Exception) -> NearcubeError:
    """Return the error that the daemon can unpickle without importing the pixel libraries."""
    match error:
        case ModelFailure():
            return tasks.TaskFailedError(error.reason, error.message)
        case UnavailableGranulesError():
            granules = tuple(error.granules)
            message = f"{len(granules)} required granule(s) are unavailable: {granules[0].message}"
            return tasks.TaskFailedError(granules[0].reason, message, granules)
        case MissingTilesError():
            logger.warning("Tiles must be filled again: %s", error)
            return tasks.TilesRequiredError((str(error.path),) if isinstance(error, CorruptPackError) else ())
        case InvalidRequestError():
            return tasks.TaskFailedError("invalid_request", str(error))
        case UnavailableError():
            return UnavailableError(str(error))
    if is_out_of_space(error):
        return tasks.TaskFailedError("out_of_space", str(error))
    logger.error("A task raised an unexpected error", exc_info=error)
    return tasks.TaskFailedError("worker_crashed", "".join(traceback.format_exception(error)))
