"""Retries, failover and configuration lookup, against scripted local servers."""

import json
import socket
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

import nearcube
from nearcube.client import connection
from nearcube.client.configuration import ConfigurationError, find_configuration
from nearcube.errors import InvalidRequestError


def encode_status(state, **fields):
    status = {"job_id": "j", "state": state, "kind": "build", "user": "u", "submitted_at": 0, **fields}
    return json.dumps(status).encode() + b"\n"


class ScriptedHandler(BaseHTTPRequestHandler):
    """Sends the server's next (status, body) reply, or closes the connection if that is None."""

    def do_GET(self):
        self.server.keys.append(self.headers["Idempotency-Key"])
        if reply := self.server.replies.pop(0):
            self.send_response(reply[0])
            self.end_headers()
            self.wfile.write(reply[1])

    do_POST = do_DELETE = do_GET


@pytest.fixture(autouse=True)
def clear_environment(monkeypatch, tmp_path):
    for name in ("NEARCUBE_URL", "NEARCUBE_TOKEN", "NEARCUBE_CONFIG"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))


@pytest.fixture
def server():
    with HTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
        server.url, server.keys = f"http://127.0.0.1:{server.server_port}", []
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


@pytest.fixture
def refusing_url():
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{unused_socket.getsockname()[1]}"


def test_call_fails_over_and_keeps_its_idempotency_key(server, refusing_url, tmp_path):
    path = tmp_path / "client.toml"
    path.write_text(f'url = "{refusing_url}"\nurls = ["{server.url}"]\ntoken = "t"')
    server.replies = [None, (503, b"{}"), (200, encode_status("planning")), (200, encode_status("planning"))]
    job = nearcube.Client(config=path).get_job("old")

    assert job.retry().id == job.retry().id == "j"
    assert server.keys[0] == server.keys[1] == server.keys[2] != server.keys[3]


def test_timeout_reports_the_reply_of_the_live_controller(server, refusing_url, tmp_path, monkeypatch):
    monkeypatch.setattr(connection, "RETRY_TIMEOUT", 0)
    path = tmp_path / "client.toml"
    path.write_text(f'url = "{server.url}"\nurls = ["{refusing_url}"]\ntoken = "t"')
    server.replies = [(503, b'{"error": "no second node"}')]
    with pytest.raises(nearcube.NearcubeError, match="no second node"):
        nearcube.Client(config=path).list_jobs()


def test_invalid_request_is_not_retried(server):
    server.replies = [(400, b'{"error": "bad band"}')]
    with pytest.raises(InvalidRequestError, match="bad band"):
        nearcube.Client(server.url, "t").list_jobs()


def test_deletion_whose_reply_was_lost_succeeds(server):
    server.replies = [None, (404, b"{}")]
    nearcube.Client(server.url, "t").get_job("j").delete()
    assert not server.replies


def test_wait_resumes_a_broken_stream_and_shows_the_archive_state(server, capsys):
    progress = {"cells_waiting": 5, "scenes_pending": 2, "archive_state": "outage"}
    running = encode_status("running", cells={"total": 5, "pending": 5}, progress=progress)
    server.replies = [(200, running + b'{"job_id'), None, (503, b"{}"), (200, encode_status("done"))]

    assert nearcube.Client(server.url, "t").get_job("j").wait(60).state == "done"
    assert "archive outage, 5 waiting for 2 scenes" in capsys.readouterr().err


def test_wait_reports_a_cluster_that_is_down(refusing_url, monkeypatch):
    monkeypatch.setattr(connection, "CONNECT_RETRY_TIMEOUT", 0.1)
    monkeypatch.setattr("nearcube.client.job.FIRST_CONNECT_TIMEOUT", 0.3)
    with pytest.raises(connection.ClusterDownError, match=f"Cannot connect to the cluster at {refusing_url}"):
        nearcube.Client(refusing_url, "t").get_job("j").wait()


def test_configuration_precedence(monkeypatch, tmp_path):
    with pytest.raises(ConfigurationError, match="No cluster is configured"):
        find_configuration()

    (tmp_path / "nearcube").mkdir()
    (tmp_path / "nearcube/client.toml").write_text('url = "http://default"\ntoken = "a"')
    assert find_configuration().url == "http://default"

    (tmp_path / "other.toml").write_text('\ufeffurl = "http://file"\r\ntoken = "b"\r\nca_file = "ca.pem"')
    monkeypatch.setenv("NEARCUBE_CONFIG", str(tmp_path / "other.toml"))
    assert find_configuration().ca_file == str(tmp_path / "ca.pem")

    monkeypatch.setenv("NEARCUBE_URL", "http://variable")
    with pytest.raises(ConfigurationError, match="No token"):  # The file's token is for another cluster.
        find_configuration()
    monkeypatch.setenv("NEARCUBE_TOKEN", "c\n")
    assert (find_configuration().url, find_configuration().token) == ("http://variable", "c")
    assert find_configuration(path=tmp_path / "other.toml").token == "b"
