"""Connection slots, retries and the circuit breaker, against a scripted server."""

import asyncio
import itertools
import threading
import time

import numpy as np
import pytest

from nearcube.catalog import keys
from nearcube.sources.transfer import ArchiveClient
from nearcube.sources.transfer_file import GranuleError, RemoteFile
from nearcube.sources.transfer_limits import ConcurrencyLimit
from nearcube.sources.transfer_queue import Ticket
from nearcube.sources.transfer_spool import Spool
from nearcube.spec.encoding import decode
from nearcube.spec.records import ArchiveState
from nearcube.spec.source import BearerAuth, Source
from nearcube.tiles.ranges import TileSpans, choose_max_gap
from tests.support.tiles import start_file_server

DATA = b"II*\0" + np.random.default_rng(0).bytes(40_000)
TICKET = Ticket("user", "job", 0)


@pytest.fixture
async def create_client(server, catalog):
    server.files["file"] = DATA
    clients = []

    def create(connection_count=4, **settings):
        clients.append(
            ArchiveClient(Source("archive", server.url, **settings), catalog, f"node{len(clients)}")
        )
        clients[-1].set_connection_count(connection_count)
        return clients[-1]

    yield create
    await asyncio.gather(*(client.close() for client in clients))


@pytest.fixture
def fetch_file(server, tmp_path):
    counter = itertools.count()

    async def fetch(client, name="file", ticket=TICKET):
        file = RemoteFile(
            f"{server.url}/{name}", Spool(str(tmp_path / f"{next(counter)}.source")), (b"II*\0",)
        )
        await client.fetch_range(file, 0, None, ticket)
        assert file.is_complete
        return file.spool.read_prefix(1 << 30)

    return fetch


class ConcurrencyMeter:
    """Delays each response, and records how many requests were in progress."""

    def __init__(self):
        self.counts = []
        self._active = set()

    def delay_response(self, exchange):
        self._active.add(id(exchange))
        self.counts.append(count := len(self._active))
        time.sleep(0.02)
        self._active.discard(id(exchange))
        return count


async def wait_until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


async def test_sockets_never_exceed_the_connection_count(server, create_client, fetch_file):
    barrier = threading.Barrier(3, timeout=30)  # Passes only while all three slots are busy.
    server.intercept = lambda exchange: barrier.wait()
    client = create_client(3)
    assert await asyncio.gather(*(fetch_file(client) for _ in range(30))) == [DATA] * 30
    assert (server.socket_count, len(server.exchanges)) == (3, 30)
    client.set_connection_count(0)
    await wait_until(lambda: not server.open_sockets)


async def test_slots_are_shared_by_user_then_job_and_oldest_first(server, create_client, fetch_file):
    client = create_client(0)
    tickets = {
        f"{job}{sequence}": Ticket(user, job, sequence)
        for user, job, count in (("lab", "a", 4), ("lab", "b", 2), ("guest", "c", 3))
        for sequence in reversed(range(count))
    }
    server.files = dict.fromkeys(tickets, DATA)
    fetches = asyncio.gather(*(fetch_file(client, name, ticket) for name, ticket in tickets.items()))
    await asyncio.sleep(0)
    client.set_connection_count(1)
    await fetches
    assert " ".join(exchange.name for exchange in server.exchanges) == "a0 c0 b0 c1 a1 c2 b1 a2 a3"


async def test_broken_transfer_resumes(server, create_client, fetch_file):
    server.intercept = lambda exchange: setattr(exchange, "body", exchange.body[:2000])
    assert await fetch_file(create_client()) == DATA
    assert set(server.count_sends("file")) == {1}


async def test_broken_transfer_without_etag_restarts(server, create_client, fetch_file):
    replacement = DATA[:4] + DATA[:3:-1]

    def replace_file(exchange):
        if not server.exchanges:
            exchange.body, server.files["file"] = exchange.body[:2000], replacement

    server.create_etag, server.intercept = lambda data: None, replace_file
    assert await fetch_file(create_client()) == replacement


async def test_stalled_request_is_repeated(server, create_client, fetch_file, monkeypatch):
    monkeypatch.setattr("nearcube.sources.transfer.STALL_TIMEOUT", 0.3)
    released, counter = threading.Event(), itertools.count()
    server.intercept = lambda exchange: next(counter) or released.wait(60)
    assert await fetch_file(create_client()) == DATA
    released.set()


async def test_cancellation_frees_the_slot(server, create_client, fetch_file):
    started, released = threading.Event(), threading.Event()
    server.intercept = lambda exchange: started.is_set() or started.set() or released.wait(60)
    client = create_client(1)
    stalled = asyncio.create_task(fetch_file(client))
    await wait_until(started.is_set)
    stalled.cancel()
    assert await asyncio.wait_for(fetch_file(client), 15) == DATA
    released.set()


@pytest.mark.parametrize("status", [200, 400, 401, 403, 408, 429, 500, 503])
async def test_passing_error_is_retried(server, create_client, fetch_file, status):
    def send_error(exchange):
        if len(server.exchanges) < 3:
            exchange.set_response(status, b"<Error>SlowDown</Error>", {"ETag": '"error"'})

    server.intercept = send_error
    assert await fetch_file(create_client()) == DATA


@pytest.mark.parametrize(
    ("status", "expected_reason"),
    [(200, "source_corrupt"), (404, "imagery_missing")]
    + [(status, "archive_unavailable") for status in (400, 403, 429, 503)],
)
async def test_lasting_error_has_a_reason(
    server, create_client, fetch_file, monkeypatch, status, expected_reason
):
    monkeypatch.setattr("nearcube.sources.transfer._MAX_RETRY_DELAY", 0.02)
    server.intercept = lambda exchange: exchange.set_response(status, b"<Error/>")
    client = create_client(outage_timeout=0.5)
    errors = await asyncio.gather(
        *(fetch_file(client, "file?sig=secret") for _ in range(20)), return_exceptions=True
    )
    assert {error.reason for error in errors} == {expected_reason}
    assert "secret" not in repr(errors)
    server.intercept = lambda exchange: None
    client.update_source(Source("archive", server.url))
    assert await fetch_file(client, ticket=Ticket("user", "retry", 0)) == DATA


async def test_one_bad_file_does_not_stop_the_others(server, create_client, fetch_file):
    server.intercept = lambda exchange: exchange.name == "bad" and exchange.set_response(500)
    client = create_client()
    bad = asyncio.create_task(fetch_file(client, "bad"))
    await wait_until(lambda: len(server.exchanges) >= 5)
    assert await asyncio.wait_for(fetch_file(client, ticket=Ticket("user", "job", 1)), 30) == DATA
    bad.cancel()


@pytest.mark.parametrize(("status", "is_other_node"), [(403, False), (500, True)])
async def test_last_bad_file_is_not_taken_for_an_outage(
    server, create_client, fetch_file, monkeypatch, status, is_other_node
):
    monkeypatch.setattr("nearcube.sources.transfer._MAX_RETRY_DELAY", 0.02)
    server.intercept = lambda exchange: exchange.name == "bad" and exchange.set_response(status)
    client = create_client()
    await fetch_file(client)
    if is_other_node:
        await client.close()
        client = create_client()
    with pytest.raises(GranuleError, match=rf"HTTP {status}, in \d+ attempts"):
        await asyncio.wait_for(fetch_file(client, "bad"), 60)


async def test_retry_after_pauses_every_slot(server, create_client, fetch_file):
    times = []

    def throttle_once(exchange):
        times.append(time.monotonic())
        if len(times) == 1:
            exchange.set_response(429, headers={"retry-after": 1})

    server.intercept = throttle_once
    client = create_client(1)
    assert await asyncio.gather(fetch_file(client), fetch_file(client)) == [DATA] * 2
    assert times[1] - times[0] >= 1


def test_limit_settles_below_a_hard_cap_and_recovers():
    limit = ConcurrencyLimit()
    limit.maximum, throttled_count = 8, 0
    for _ in range(2000):
        if limit.value > 3:
            throttled_count += 1
            limit.record_throttling()
        else:
            limit.record_success()
    assert limit.value == 3
    assert throttled_count < 10
    for _ in range(5000):
        limit.record_success()
    assert limit.value == 8


async def test_outage_sends_one_probe_at_a_time_from_all_nodes(server, catalog, create_client, fetch_file):
    meter = ConcurrencyMeter()
    server.intercept = lambda exchange: meter.delay_response(exchange) and exchange.set_response(503)
    clients = [create_client() for _ in range(3)]
    fetches = asyncio.gather(*(fetch_file(client) for client in clients for _ in range(30)))
    # Before its breaker opens, a node sends its four requests and at most three more.
    await wait_until(lambda: len(meter.counts) >= 3 * 7 + 5)
    assert set(meter.counts[3 * 7 + 1 :]) == {1}
    assert decode((await catalog.get_entry(keys.ARCHIVES + "archive")).value, ArchiveState).state == "outage"
    server.intercept = lambda exchange: None
    assert await fetches == [DATA] * 90
    await asyncio.gather(*(client.close() for client in clients))
    assert decode((await catalog.get_entry(keys.ARCHIVES + "archive")).value, ArchiveState).state == "ok"


async def test_redirect_does_not_forward_the_credential(server, create_client, fetch_file, monkeypatch):
    monkeypatch.setenv("ARCHIVE_TOKEN", "secret")
    with start_file_server() as other:
        other.files["file"] = DATA
        server.intercept = lambda exchange: exchange.set_response(
            302, headers={"Location": f"{other.url}/file"}
        )
        assert await fetch_file(create_client(auth=BearerAuth("env:ARCHIVE_TOKEN"))) == DATA
    assert server.exchanges[0].request_headers["Authorization"] == "Bearer secret"
    assert "Authorization" not in other.exchanges[0].request_headers


async def test_redirect_cannot_name_a_local_file(server, create_client, fetch_file, tmp_path):
    (tmp_path / "private").write_bytes(DATA)
    location = (tmp_path / "private").as_uri()
    server.intercept = lambda exchange: exchange.set_response(302, headers={"Location": location})
    with pytest.raises(GranuleError, match="not HTTP"):
        await fetch_file(create_client())


@pytest.mark.parametrize(
    ("request_cost_bytes", "held_spans", "expected"),
    [
        (0, [], [(0, 2000), (2500, 3500), (9000, 10_000)]),
        (1000, [], [(0, 3500), (9000, 10_000)]),
        (6000, [], [(0, 3500), (9000, 10_000)]),  # The last gap would waste too many bytes.
        (100_000, [], [(0, 10_000)]),
        (100_000, [(2004, 2496)], [(0, 2000), (2500, 10_000)]),
    ],
)
def test_ranges_are_coalesced_by_cost(request_cost_bytes, held_spans, expected):
    spans = np.array([(0, 1000), (1008, 2000), (2500, 3500), (9000, 10_000)])
    file = TileSpans(spans, np.array(held_spans, np.int64).reshape(-1, 2))
    assert file.coalesce(choose_max_gap([file], request_cost_bytes)) == expected
