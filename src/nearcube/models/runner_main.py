"""The body of a runner process, which loads one model and applies it to one cube after another."""

import faulthandler
import importlib
import os
import signal
import tempfile
import traceback
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec
import numpy as np
import xarray

from nearcube.errors import InvalidRequestError
from nearcube.models import process_control
from nearcube.models.fork_server import MIN_MMAP_THRESHOLD, RETAINED_BYTES_VARIABLE
from nearcube.models.libraries import check_library_versions, get_library_versions
from nearcube.models.outputs import encode_prediction
from nearcube.models.protocol import Call, ModelContractError, Reply
from nearcube.models.python_model import load_python_model
from nearcube.models.tabular import TabularModel
from nearcube.raster.dataset import open_cube
from nearcube.spec.encoding import decode, encode
from nearcube.spec.stamps import CubeStamp, ModelSpec
from nearcube.storage.disk import is_out_of_space
from nearcube.storage.marker import CorruptObjectError, Extent
from nearcube.storage.object_file import ObjectReader

Predictor = Callable[[xarray.Dataset, CubeStamp], dict[str, bytes]]

_TRIM_TIMEOUT = 2.0  # Idle seconds before free memory is returned to the kernel.
_IDLE_TIMEOUT = 120.0  # Further idle seconds before the runner exits.
_MAX_MMAP_THRESHOLD = 1 << 30
_LIMIT_TO_THRESHOLD_RATIO = 16  # Keeps the heap's fragmentation small beside the model's memory limit.
_PACKAGE_DIRECTORY = Path(__file__).parent


class _CubeReader(ObjectReader):
    """Records a failed read, which the model might catch and ignore."""

    read_error: Exception | None = None

    def read_extent(self, extent: Extent) -> bytes:
        try:
            return super().read_extent(extent)
        except (CorruptObjectError, OSError) as error:
            self.read_error = error
            raise


def _load_predictor(model: ModelSpec, directory: Path) -> Predictor:
    if model.kind == "sample":
        from nearcube.models.sample import Sampler  # Only sampling needs pyarrow and pyproj.

        return Sampler(model, directory).predict_cube
    if model.kind != "python":
        return TabularModel(model, directory).predict_cube
    predict = load_python_model(model, directory)
    return lambda cube, stamp: encode_prediction(predict(cube), stamp.geobox)


def _format_exception(error: BaseException, directory: Path) -> str:
    """Return the traceback from the first frame outside this package, with paths relative to `directory`."""
    frames = error.__traceback__
    while frames and (
        Path(frames.tb_frame.f_code.co_filename).parent == _PACKAGE_DIRECTORY
        or frames.tb_frame.f_globals.get("__name__", "").startswith("importlib")
    ):
        frames = frames.tb_next
    return (
        "".join(traceback.format_exception(type(error), error, frames)).replace(f"{directory}/", "").strip()
    )


class _Runner:
    def __init__(self, channel: Connection, directory: Path, initial_distributions: dict[str, str]) -> None:
        self._channel = channel
        self._directory = directory
        self._initial_distributions = initial_distributions
        self._initial_data_size = process_control.get_data_size()
        self._loaded_data_size = self._initial_data_size
        self._retained_bytes = int(os.environ[RETAINED_BYTES_VARIABLE])
        self._pid = os.getpid()
        self._library_versions: dict[str, str] = {}
        self._predictor: Predictor | None = None

    def answer_call(self, call: Call) -> None:
        """Send every reply to `call`."""
        self._send_reply(Reply("accepted"))
        # Arrays in the heap reuse the pages of the previous cell. See journal/models.md.
        threshold = min((call.memory_bytes or 0) // _LIMIT_TO_THRESHOLD_RATIO, self._retained_bytes)
        process_control.set_mmap_threshold(min(max(threshold, MIN_MMAP_THRESHOLD), _MAX_MMAP_THRESHOLD))
        try:
            process_control.limit_data_size(call.memory_bytes and call.memory_bytes + self._initial_data_size)
            try:
                reply = self._execute_call(call)
            finally:
                process_control.limit_data_size(None)
        except (ModelContractError, InvalidRequestError) as error:
            reply = Reply("error", str(error))
        except BaseException as error:
            message = _format_exception(error, self._directory).encode(errors="backslashreplace").decode()
            if isinstance(error, MemoryError):
                reply = Reply("out_of_memory", message)
            elif is_out_of_space(error):
                reply = Reply("out_of_space", message)
            else:
                reply = Reply("error" if isinstance(error, Exception) else "exited", message)
        # By itself, glibc trims only the top of the heap.
        if process_control.get_data_size() - self._loaded_data_size > self._retained_bytes:
            process_control.release_free_memory()
        self._send_reply(reply)

    def _send_reply(self, reply: Reply) -> None:
        if os.getpid() != self._pid:  # The model forked, and the child returned from the entry point too.
            os._exit(0)
        self._channel.send_bytes(encode(reply))

    def _execute_call(self, call: Call) -> Reply:
        if self._predictor is None:
            self._library_versions = get_library_versions(call.model, self._initial_distributions)
            _link_bundle(Path(call.bundle_directory), self._directory)
            os.chdir(self._directory)
            self._predictor = _load_predictor(call.model, self._directory)
            self._loaded_data_size = process_control.get_data_size()
        if call.library_versions is not None:
            check_library_versions(self._library_versions, call.library_versions)
        self._send_reply(Reply("loaded"))
        if call.cube_path is None:
            return Reply("done", library_versions=self._library_versions)
        return _predict_cube(self._predictor, call.cube_path)


def _link_bundle(bundle_directory: Path, directory: Path) -> None:
    """Create a private tree of links, in which files that the model creates do not change the bundle."""
    directory.mkdir(parents=True)
    for path in sorted(bundle_directory.rglob("*")):  # Not shutil.copytree, whose errors lose their errno.
        link = directory / path.relative_to(bundle_directory)
        if path.is_dir():
            link.mkdir()
        else:
            link.symlink_to(path)


def _predict_cube(predictor: Predictor, cube_path: str) -> Reply:
    try:
        reader = _CubeReader(cube_path)
    except (CorruptObjectError, FileNotFoundError) as error:
        return Reply("corrupt_cube", str(error.args[-1]))
    with reader:
        try:
            files = predictor(
                open_cube(reader), msgspec.json.decode(reader.marker.header.stamp, type=CubeStamp)
            )
        except Exception:
            if reader.read_error is None:
                raise
    if reader.read_error:
        return Reply("corrupt_cube", str(reader.read_error.args[-1]))
    return Reply("done", files=files)


def serve_calls(
    channel_descriptor: int, scratch_directory: Path, initial_distributions: dict[str, str]
) -> None:
    """Answer calls until the channel closes or stays idle."""
    faulthandler.enable()
    faulthandler.register(signal.SIGUSR1)
    os.environ["HOME"] = os.environ["TMPDIR"] = tempfile.tempdir = str(scratch_directory)
    np.random.seed()  # Forked runners would otherwise share one sequence.
    importlib.invalidate_caches()
    channel = Connection(channel_descriptor)
    runner = _Runner(channel, scratch_directory / "model", initial_distributions)
    while True:
        if not channel.poll(_TRIM_TIMEOUT):
            process_control.release_free_memory()
            if not channel.poll(_IDLE_TIMEOUT):
                return
        try:
            call = decode(channel.recv_bytes(), Call)
        except EOFError:
            return
        runner.answer_call(call)
