import asyncio
import os
import random
import time

import pytest

from nearcube.catalog import keys
from nearcube.errors import InvalidRequestError, NotFoundError, UnavailableError
from nearcube.service.http import HttpClient
from nearcube.storage.remote import RemoteObjects
from tests.support.storage import await_condition, flip_bit

DATA = random.Random(1).randbytes(11_500_000)


class CountingClient(HttpClient):
    request_count = 0

    def request(self, *arguments, **options):
        self.request_count += 1
        return super().request(*arguments, **options)


@pytest.fixture
def http():
    return CountingClient("cluster-token")


def stream_data(http, locations):
    results = {}
    for streamed in RemoteObjects(http).stream_objects(locations):
        try:
            results[streamed.location.id] = b"".join(part.data for part in streamed.parts)
        except UnavailableError:
            results[streamed.location.id] = None
    return results


async def wait_for_nodes(node, object_id, expected_nodes):
    async def has_nodes():
        record = await node.read_record(object_id)
        return (record.nodes if record else ()) == expected_nodes

    await await_condition(has_nodes)


async def test_ranges_equal_slices(two_nodes, http):
    location = await two_nodes[0].save_object(DATA)
    remote = RemoteObjects(http)
    for start, end in (0, None), (5, 6), (1_000_000, 2_200_000), (-10, None), (7, 7), (0, 10**9):
        assert await asyncio.to_thread(remote.read_file, location, "data", start, end) == DATA[start:end]
    with pytest.raises(NotFoundError, match="no file 'other'"):
        await asyncio.to_thread(remote.read_file, location, "other")


async def test_a_slow_reader_gets_every_byte_in_order(two_nodes, http):
    def read_slowly(location):
        parts = []
        for streamed in RemoteObjects(http).stream_objects([location]):
            for part in streamed.parts:
                parts.append(part.data)
                time.sleep(0.02)
        return b"".join(parts)

    assert await asyncio.to_thread(read_slowly, await two_nodes[0].save_object(DATA * 3)) == DATA * 3
    assert http.request_count == 1


async def test_a_bulk_read_takes_one_request_and_survives_a_dead_node(two_nodes, http):
    contents = [DATA, b"", *(bytes([index]) * index for index in range(30))]
    locations = await asyncio.gather(*map(two_nodes[0].save_object, contents))
    expected = {location.id: data for location, data in zip(locations, contents, strict=True)}
    assert await asyncio.to_thread(stream_data, http, locations) == expected
    assert http.request_count == 1
    await two_nodes[0].stop()
    assert await asyncio.to_thread(stream_data, http, locations) == expected
    assert http.request_count == 3


@pytest.mark.parametrize("is_bulk", [False, True])
@pytest.mark.parametrize(
    "damage",
    [
        lambda path: flip_bit(path, 10),
        lambda path: flip_bit(path, len(DATA) - 1),
        lambda path: flip_bit(path, len(DATA) + 20),
        lambda path: os.truncate(path, 1000),
        os.unlink,
    ],
    ids=["first_extent", "last_extent", "marker", "truncated", "absent"],
)
async def test_a_damaged_copy_fails_over_and_leaves_its_record(two_nodes, http, damage, is_bulk):
    node = two_nodes[0]
    location, next_location = await node.save_object(DATA), await node.save_object(b"next")
    damage(node.get_path(location))
    if is_bulk:
        results = await asyncio.to_thread(stream_data, http, [location, next_location])
        assert results == {location.id: DATA, next_location.id: b"next"}
    else:
        assert await asyncio.to_thread(RemoteObjects(http).read_file, location, "data") == DATA
    await wait_for_nodes(node, location.id, ("node1",))


async def test_an_object_without_an_intact_copy_is_an_error_and_is_no_longer_saved(two_nodes, http):
    location, next_location = await two_nodes[0].save_object(b"lost"), await two_nodes[0].save_object(b"next")
    for node in two_nodes:
        flip_bit(node.get_path(location), 0)
    results = await asyncio.to_thread(stream_data, http, [location, next_location])
    assert results == {location.id: None, next_location.id: b"next"}
    await wait_for_nodes(two_nodes[0], location.id, ())
    with pytest.raises(UnavailableError, match=location.id):
        await asyncio.to_thread(stream_data, http, [location])


async def test_the_node_sends_no_wrong_byte_to_a_client_that_does_not_verify(two_nodes):
    node = two_nodes[0]
    location = await node.save_object(DATA)
    flip_bit(node.get_path(location), len(DATA) - 1)
    received = bytearray()
    url = f"{node.settings.url}/v1/objects/{location.id}/{location.attempt}/files/data"
    with pytest.raises(Exception, match="not completed"):
        async with node.context.peers.session.get(url) as response:
            async for chunk in response.content.iter_any():
                received += chunk
    assert DATA.startswith(received)


@pytest.mark.parametrize("data", [b"", DATA], ids=["empty", "large"])
async def test_a_repeated_upload_rewrites_the_record_and_restores_a_lost_copy(
    three_nodes, http, data, tmp_path
):
    async def upload_blob(node, source):
        location = await asyncio.to_thread(
            RemoteObjects(http).put_blob, [node.settings.url], source, "import"
        )
        assert await asyncio.to_thread(RemoteObjects(http).read_file, location, "data") == data
        assert sum(node.get_path(location).exists() for node in three_nodes) == 2
        return location, (await node.catalog.get_entry(keys.OBJECTS + location.id)).revision

    (tmp_path / "file").write_bytes(data)
    location, revision = await upload_blob(three_nodes[0], tmp_path / "file")
    for node in three_nodes:
        assert (await upload_blob(node, data))[1] > revision
    three_nodes[0].get_path(location).unlink()
    assert (await upload_blob(three_nodes[0], data))[0] == location


async def test_invalid_uploads_and_ids_are_refused(two_nodes, http):
    url = two_nodes[0].settings.url
    for method, path, message in [
        ("PUT", f"/v1/blobs/{'0' * 64}?kind=import", "has the digest"),
        ("PUT", f"/v1/blobs/{'0' * 64}?kind=cube", "kind must be"),
        ("GET", "/v1/objects/not-an-id/a/marker", "invalid object id"),
    ]:
        with pytest.raises(InvalidRequestError, match=message):
            await asyncio.to_thread(http.request, method, url + path, body=b"data")
    assert two_nodes[0].store.list_copies("") == []
