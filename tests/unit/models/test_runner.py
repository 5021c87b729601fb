import contextlib
import errno
import json
import os
import signal
import subprocess
import sys

import msgspec
import numpy as np
import psutil
import pytest

from nearcube.models import runner_main
from nearcube.models.fork_server import ForkServer
from nearcube.models.libraries import get_library_versions
from nearcube.models.protocol import ModelContractError
from nearcube.models.runner import ModelFailure, ModelRunner
from nearcube.storage.marker import CorruptObjectError
from tests.support.cluster import wait_until


def predict_values(model, cube_path):
    return json.loads(model.predict(cube_path)["prediction.json"])


def has_exited(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize(
    ("statement", "reason", "message"),
    [
        ("raise KeyError('crop')", "model_error", "line 7, in predict.*KeyError: 'crop'"),
        ("os.write(os.open('/dev/full', os.O_WRONLY), b'0')", "out_of_space", "No space left"),
        ("input()", "model_error", "EOFError"),
        ("sys.exit(0)", "model_crashed", "line 7, in predict.*SystemExit"),
        ("os._exit(3)", "model_crashed", "status 3"),
        ("os.kill(os.getpid(), 9)", "model_crashed", "signal 9"),
        ("ctypes.string_at(0)", "model_crashed", "signal 11.*line 7 in predict"),
        ("np.ones(1 << 26)", "model_crashed", "out of memory.*line 7, in predict"),
        (
            "data = mmap.mmap(-1, 1 << 27); np.frombuffer(data, 'u1')[:] = 1; time.sleep(600)",
            "model_crashed",
            "out of memory.*line 7 in predict",
        ),
        ("time.sleep(600)", "model_timeout", "within 2 s.*line 7 in predict"),
        ("[print('output') for _ in iter(int, 1) if print('output')]", "model_timeout", "within 2 s"),
    ],
)
def test_fault_fails_one_cell(load_statements, cube_path, tmp_path, statement, reason, message):
    trigger = tmp_path / "trigger"
    trigger.touch()
    model = load_statements(
        "print('output' * 100_000)",
        f"if os.path.exists({str(trigger)!r}):",
        f"    {statement}",
        "return {'value': 1}",
        timeout=2 if reason == "model_timeout" else 120,
        memory="64MiB",
    )
    with pytest.raises(ModelFailure, match=f"(?s){message}") as failure:
        model.predict(cube_path)
    assert failure.value.reason == reason
    assert "output" in failure.value.message and len(failure.value.message) < 8000
    trigger.unlink()
    assert predict_values(model, cube_path) == {"value": 1}


def test_a_full_disk_while_the_bundle_is_linked_keeps_its_errno(tmp_path, monkeypatch):
    (tmp_path / "bundle" / "weights").mkdir(parents=True)
    (tmp_path / "bundle" / "weights" / "layer").touch()

    def raise_out_of_space(*_arguments):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr(os, "symlink", raise_out_of_space)
    with pytest.raises(OSError) as failure:
        runner_main._link_bundle(tmp_path / "bundle", tmp_path / "runner" / "model")
    assert failure.value.errno == errno.ENOSPC


def test_leak_from_earlier_cells_fails_no_cell(load_statements, cube_path):
    model = load_statements("state.append(bytes(40 << 20))", "return {'value': 1}", memory="100MiB")
    assert [predict_values(model, cube_path) for _ in range(6)] == [{"value": 1}] * 6


def test_alternating_models_keep_separate_state(load_statements, cube_path):
    statements = "state.append(params['names'].pop())", "return {'state': state}"
    models = [load_statements(*statements, params={"names": [name]}) for name in "ab"]
    results = [predict_values(model, cube_path)["state"] for model in models * 2]
    assert results == [["a"], ["b"], ["a", "a"], ["b", "b"]]


def test_runner_inherits_no_credential_or_descriptor(load_statements, cube_path):
    load_statements("return {}")  # Another runner, whose connection the fork server holds.
    model = load_statements(
        "links = [os.path.realpath(f'/proc/self/fd/{name}') for name in os.listdir('/proc/self/fd')]",
        "return {'environment': open('/proc/self/environ').read(), 'links': links}",
    )
    values = predict_values(model, cube_path)
    assert "NEARCUBE_TOKEN" not in values["environment"]
    assert sum("socket:" in link or "anon_inode:" in link for link in values["links"]) == 1


def test_idle_runner_that_died_is_replaced(load_statements, cube_path):
    model = load_statements("return {'pid': os.getpid()}")
    pid = predict_values(model, cube_path)["pid"]
    os.kill(pid, signal.SIGKILL)
    assert predict_values(model, cube_path)["pid"] != pid


def test_model_may_fork(load_statements, cube_path):
    model = load_statements("state.append(1)", "if os.fork(): os.wait()", "return {'count': len(state)}")
    assert [predict_values(model, cube_path)["count"] for _ in range(3)] == [1, 2, 3]


@contextlib.contextmanager
def start_worker(fork_server, model, cube_path):
    """Run one prediction from another process, which exits with status 0 if it succeeds."""
    code = (
        "from nearcube.models.runner import ModelRunner; from nearcube.spec.stamps import *;"
        "from nearcube.spec.units import ModelLimits; import sys;"
        f"ModelRunner(sys.argv[1]).predict({model.stamp!r}, sys.argv[2], sys.argv[3], {model.limits!r})"
    )
    arguments = [fork_server.socket_path, model.bundle_directory, cube_path]
    with subprocess.Popen([sys.executable, "-c", code, *arguments]) as worker:
        try:
            yield worker
        finally:
            worker.kill()


def read_pids(path):
    wait_until(lambda: path.exists() and path.read_text().endswith("\n"))
    return [int(pid) for pid in path.read_text().split()]


def test_runner_and_descendants_die_with_worker(fork_server, load_statements, cube_path, tmp_path):
    model = load_statements(
        f"subprocess.run('sleep 600 & echo $PPID $! > {tmp_path}/pids', shell=True, start_new_session=True)",
        "time.sleep(600)",
    )
    with start_worker(fork_server, model, cube_path):
        runner_pid, orphan_pid = read_pids(tmp_path / "pids")
        assert os.getpgid(runner_pid) == os.getpgid(0)
        assert not has_exited(orphan_pid)
    wait_until(lambda: has_exited(runner_pid) and has_exited(orphan_pid))


def test_pause_does_not_count_towards_timeout(fork_server, load_statements, cube_path, tmp_path):
    model = load_statements(
        f"os.system('echo $PPID > {tmp_path}/pids')", "time.sleep(4.5)", "return {}", timeout=3
    )
    with start_worker(fork_server, model, cube_path) as worker:
        read_pids(tmp_path / "pids")
        worker.send_signal(signal.SIGSTOP)
        with pytest.raises(subprocess.TimeoutExpired):
            worker.wait(4)
        worker.send_signal(signal.SIGCONT)
        assert worker.wait(60) == 0


def test_lost_fork_server_is_not_charged_to_model(load_statements, cube_path, tmp_path):
    model = load_statements("return {'pid': os.getpid(), 'parent': os.getppid()}")
    with (
        contextlib.closing(ForkServer(tmp_path / "server")) as server,
        ModelRunner(server.socket_path) as model.runner,
    ):
        server.start()
        values = predict_values(model, cube_path)
        os.kill(values["parent"], signal.SIGKILL)
        wait_until(lambda: has_exited(values["pid"]) and has_exited(values["parent"]))
        with pytest.raises(ModelFailure) as failure:
            model.predict(cube_path)
        assert failure.value.reason == "worker_crashed"
        os.waitid(os.P_PID, values["parent"], os.WEXITED | os.WNOWAIT)
        server.start()
        assert predict_values(model, cube_path)["parent"] != values["parent"]


def test_corrupt_cube_is_reported_although_model_ignores_it(load_statements, cube_path, tmp_path):
    data = bytearray(cube_path.read_bytes())
    data[100] ^= 1
    (tmp_path / "corrupt").write_bytes(data)
    model = load_statements("try: cube.load()", "except Exception: pass", "return {}")
    with pytest.raises(CorruptObjectError):
        model.predict(tmp_path / "corrupt")


PREDICT = "def predict(cube): return {'value': 7}"


@pytest.mark.parametrize(
    ("texts", "entry_point"),
    [
        ({"crop model.v2.py": PREDICT}, "predict"),
        ({"random.py": PREDICT}, "predict"),
        ({"infer.py": PREDICT, "train.py": "raise SystemExit"}, "predict"),
        ({"a.py": PREDICT, "b.py": "predict = None"}, "a:predict"),
        ({"package/net.py": PREDICT}, "package.net.predict"),
        ({"__init__.py": "from .net import predict", "net.py": PREDICT}, "predict"),
        (
            {
                "model.py": "import helper\ndef predict(cube): return {'value': helper.WEIGHT}",
                "helper.py": "import os\nWEIGHT = int(open(os.path.dirname(__file__) + '/data/w').read())",
                "data/w": "7",
            },
            "predict",
        ),
        ({"model.py": "def run(cube): return {'value': int(open('w.txt').read())}", "w.txt": "7"}, "run"),
    ],
)
def test_entry_point_is_found(load_files, cube_path, texts, entry_point):
    assert predict_values(load_files(texts, entry_point=entry_point), cube_path) == {"value": 7}


@pytest.mark.parametrize(
    ("texts", "options", "message"),
    [
        ({"model.py": "import absent_library"}, {}, "No module named 'absent_library'"),
        ({"model.py": "def predict(:"}, {}, "SyntaxError"),
        ({"model.py": PREDICT}, {"entry_point": "perdict"}, "'perdict' is not defined.*predict"),
        ({"model.py": PREDICT}, {"params": {"threshold": 1}}, "unexpected keyword argument 'threshold'"),
        ({"model.py": PREDICT}, {"libraries": ["absent-library"]}, "'absent-library' is not installed"),
        ({"model.py": "predict = 1"}, {}, "not a callable"),
        ({"a.py": PREDICT, "b.py": PREDICT}, {}, "module:function"),
        ({"model.py": PREDICT, "random.py": ""}, {}, "random.py has the name of the library module"),
    ],
)
def test_check_reports_cause(load_files, texts, options, message):
    with pytest.raises(ModelFailure, match=message) as failure:
        load_files(texts, **options)
    assert failure.value.reason == "model_error"


def test_library_versions_must_match_stamp(load_statements, cube_path):
    model = load_statements("return {}", libraries=["NumPy"])
    assert model.stamp.library_versions == {"numpy": np.__version__}
    model.stamp = msgspec.structs.replace(model.stamp, library_versions={"numpy": "1.0"})
    with pytest.raises(ModelFailure, match=f"numpy 1.0, but this node has {np.__version__}"):
        model.predict(cube_path)
    with pytest.raises(ModelContractError, match="restart the node"):
        get_library_versions(model.stamp.model, {"numpy": "numpy-1.0.dist-info"})


def test_runner_releases_freed_memory_beyond_its_allowance(load_statements, cube_path):
    model = load_statements(
        "import psutil",
        "resident_bytes = psutil.Process().memory_info().rss",
        "state.append([np.ones(20 << 20, 'u1') for _ in range(20 if not state else 1)][-1])",
        "return {'resident_bytes': resident_bytes}",
    )
    first, second = (predict_values(model, cube_path)["resident_bytes"] for _ in range(2))
    assert second - first < 200 << 20
