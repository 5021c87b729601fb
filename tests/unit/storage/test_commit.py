import asyncio
import io
import os
from collections import Counter
from types import SimpleNamespace

import pytest

from nearcube.catalog import keys
from nearcube.errors import ConflictError, OutOfSpaceError, UnavailableError
from nearcube.spec.node_calls import Sweep, SweepResult
from nearcube.storage.registration import Registration
from nearcube.storage.store import Copy
from tests.support.storage import await_condition, flip_bit, start_storage_nodes


def intercept_first_object_commit(node, interceptor):
    """Replace the node's first transaction on an object key by `interceptor(send_transaction)`."""
    commit, interceptors = node.catalog.commit, [interceptor]

    async def intercept(conditions, writes):
        if not interceptors or not any(key.startswith(keys.OBJECTS) for key in writes):
            return await commit(conditions, writes)
        return await interceptors.pop()(lambda: commit(conditions, writes))

    node.catalog.commit = intercept


async def assert_saved_twice(nodes, object_id):
    record = await nodes[0].read_record(object_id)
    holders = [node for node in nodes if node.name in record.nodes]
    digests = [node.store.verify_copy(Copy(object_id, record.attempt)).marker_digest for node in holders]
    assert digests == [record.marker_digest] * 2


async def test_commits_are_batched_and_spread_over_the_peers(three_nodes):
    node = three_nodes[0]
    objects = [node.install_object(bytes([index])) for index in range(120)]
    records = await asyncio.gather(*(node.commit_object(*item) for item in objects))
    assert Counter(name for record in records for name in record.nodes) == {
        "node0": 120,
        "node1": 60,
        "node2": 60,
    }
    entries = await node.catalog.get_entries([keys.OBJECTS + object_id for object_id, _ in objects])
    assert len({entry.revision for entry in entries.values()}) == 2
    for object_id, _ in objects:
        await assert_saved_twice(three_nodes, object_id)


async def test_the_first_commit_wins_unless_its_record_is_replaceable(two_nodes):
    first_node, second_node = two_nodes
    location = await first_node.save_object(b"first")
    _, record = second_node.install_object(b"second", location.id)
    revision = (await first_node.catalog.get_entry(keys.OBJECTS + location.id)).revision
    for stale_revision in 0, revision - 1:
        saved = await second_node.commit_object(location.id, record, replaceable_revision=stale_revision)
        assert saved.marker_digest == location.marker_digest
    await second_node.commit_object(location.id, record, replaceable_revision=revision)
    assert (await first_node.read_record(location.id)).marker_digest == record.marker_digest


async def test_a_revoked_assignment_fails_only_its_own_objects(two_nodes):
    node = two_nodes[0]
    revision = await node.catalog.commit({}, {"unit/node0/a": b"", "unit/node0/b": b""})
    await node.catalog.commit({}, {"unit/node0/a": None})
    revoked, assigned = node.install_object(b"a"), node.install_object(b"b")
    results = await asyncio.gather(
        node.commit_object(*revoked, {"unit/node0/a": revision}),
        node.commit_object(*assigned, {"unit/node0/b": revision}),
        return_exceptions=True,
    )
    assert isinstance(results[0], ConflictError)
    assert await node.read_record(revoked[0]) is None
    await assert_saved_twice(two_nodes, assigned[0])


@pytest.mark.parametrize("is_applied", [False, True])
async def test_an_unknown_transaction_outcome_is_resolved(two_nodes, is_applied):
    async def lose_reply(send_transaction):
        if is_applied:
            await send_transaction()
        raise UnavailableError("timeout")

    intercept_first_object_commit(two_nodes[0], lose_reply)
    await assert_saved_twice(two_nodes, (await two_nodes[0].save_object(b"cube")).id)


async def test_a_sweep_between_the_receipt_and_the_transaction_causes_a_new_copy(two_nodes):
    async def sweep_first(send_transaction):
        assert (await two_nodes[1].call_endpoint("sweep", Sweep([]), SweepResult)).deleted_count == 1
        return await send_transaction()

    intercept_first_object_commit(two_nodes[0], sweep_first)
    await assert_saved_twice(two_nodes, (await two_nodes[0].save_object(b"cube")).id)


async def test_a_commit_between_a_sweeps_last_read_and_its_deletions_keeps_the_copy(two_nodes):
    node, peer = two_nodes
    object_id, record = node.install_object(b"cube")
    await node.commit_object(object_id, record)
    await node.catalog.commit({}, {keys.OBJECTS + object_id: None})
    get_entries, revision = peer.catalog.get_entries, peer.context.registration.revision

    async def commit_after_read(entry_keys):
        entries = await get_entries(entry_keys)
        if keys.OBJECTS + object_id in entry_keys and peer.context.registration.revision > revision:
            await node.commit_object(object_id, record)
        return entries

    peer.catalog.get_entries = commit_after_read
    assert (await peer.call_endpoint("sweep", Sweep([]), SweepResult)).deleted_count == 0
    await assert_saved_twice(two_nodes, object_id)


async def test_a_peer_that_restarts_without_the_copy_invalidates_its_receipt(two_nodes):
    node, peer = two_nodes

    async def restart_first(send_transaction):
        await peer.stop()
        peer.store.delete_copy(*peer.store.list_copies(""))
        await peer.start()
        return await send_transaction()

    intercept_first_object_commit(node, restart_first)
    await assert_saved_twice(two_nodes, (await node.save_object(b"cube")).id)


async def test_nothing_is_committed_until_a_peer_has_the_second_copy(two_nodes):
    node, peer = two_nodes
    await peer.stop()
    object_id, record = node.install_object(b"cube")
    commit = asyncio.create_task(node.commit_object(object_id, record))
    await asyncio.wait([commit], timeout=0.5)
    assert await node.read_record(object_id) is None
    await peer.start()
    await commit
    await assert_saved_twice(two_nodes, object_id)


async def test_a_node_that_reaches_no_live_peer_reports_it_and_keeps_its_copy(two_nodes, monkeypatch):
    async def refuse_call(*arguments):
        raise UnavailableError("partitioned")

    node = two_nodes[0]
    node.context.peers.call = refuse_call
    monkeypatch.setattr("nearcube.storage.committer.ISOLATION_TIMEOUT", 0.1)
    object_id, record = node.install_object(b"cube")
    with pytest.raises(UnavailableError, match="partitioned"):
        await node.commit_object(object_id, record)
    assert node.store.verify_copy(Copy(object_id, record.attempt)) == record


async def test_a_peer_that_does_not_answer_is_replaced_and_then_avoided(three_nodes):
    node, stalled_peer, _ = three_nodes
    stalled_requests = []

    async def stall(copies):
        stalled_requests.append(copies)
        await asyncio.Event().wait()

    stalled_peer.context.issue_receipt = stall
    for index in range(20):
        assert (await node.commit_object(*node.install_object(bytes([index])))).nodes == ("node0", "node2")
    assert len(stalled_requests) <= 2


async def test_a_draining_peer_is_used_only_if_no_other_is_left(three_nodes):
    node = three_nodes[0]
    await node.catalog.commit({}, {keys.DRAINS + "node1": b""})
    await node.context.peer_table.get_nodes(max_age=0)
    for _ in range(5):
        assert (await node.commit_object(*node.install_object(b"cube"))).nodes == ("node0", "node2")
    await three_nodes[2].stop()
    assert (await node.commit_object(*node.install_object(b"cube"))).nodes == ("node0", "node1")


async def test_a_full_peer_fails_only_the_objects_that_do_not_fit(tmp_path):
    async with start_storage_nodes(tmp_path, 2, quotas={1: 5000}) as (node, _):
        large, small = node.install_object(bytes(10_000)), node.install_object(b"small")
        results = await asyncio.gather(
            node.commit_object(*large), node.commit_object(*small), return_exceptions=True
        )
        assert isinstance(results[0], OutOfSpaceError)
        assert results[1].nodes == ("node0", "node1")


async def test_job_metadata_is_saved_after_tiny_cubes_fill_every_disk(tmp_path):
    async with start_storage_nodes(tmp_path, 2, quotas={0: 20_000, 1: 20_000}) as nodes:
        for node in nodes:
            with pytest.raises(OutOfSpaceError):
                while True:
                    with node.store.disk.reserve(300):
                        node.install_object(b"cube")
        put_blob, urls = nodes[0].context.remote.put_blob, [node.settings.url for node in nodes]
        with pytest.raises(OutOfSpaceError):
            await asyncio.to_thread(put_blob, urls, bytes(1000), "import")
        await assert_saved_twice(nodes, (await asyncio.to_thread(put_blob, urls, bytes(1000), "metadata")).id)


async def test_a_copy_that_is_damaged_before_its_commit_is_not_saved(two_nodes):
    node = two_nodes[0]
    object_id, record = node.install_object(b"cube")
    flip_bit(node.store.get_path(Copy(object_id, record.attempt)), 0)
    with pytest.raises(UnavailableError, match="lost before its commit"):
        await node.commit_object(object_id, record)
    assert await node.read_record(object_id) is None


async def test_a_daemon_stops_when_another_registers_its_name(two_nodes):
    node = two_nodes[0]
    old_registration = Registration(node.settings, node.catalog)
    await old_registration.register()
    await Registration(node.settings, node.catalog).register()
    with pytest.RaisesGroup(ConflictError):
        await old_registration.send_heartbeats(node.store.disk)


@pytest.mark.skipif(not os.path.exists("/dev/full"), reason="Needs /dev/full")
async def test_enospc_despite_a_reservation_commits_nothing_and_leaks_nothing(two_nodes, monkeypatch):
    node, peer = two_nodes
    full_nodes = [node, peer]

    def open_file(path, mode):
        file = io.FileIO(path, mode)
        if any(path.startswith(full_node.settings.data_dir) for full_node in full_nodes):
            file.close()
            return io.FileIO("/dev/full", "w")
        return file

    object_id, record = node.install_object(bytes(3 << 20))
    monkeypatch.setattr("nearcube.storage.block_writer.io", SimpleNamespace(FileIO=open_file))
    with pytest.raises(OutOfSpaceError, match="No space left"):
        await node.commit_object(object_id, record)
    with pytest.raises(OutOfSpaceError, match="No space left"):
        await asyncio.to_thread(node.context.remote.put_blob, [node.settings.url], b"blob", "import")
    assert await node.catalog.read_prefix(keys.OBJECTS) == peer.store.list_copies("") == []
    assert node.store.disk._reserved_bytes == peer.store.disk._reserved_bytes == 0

    async def is_staging_empty():
        return not any(os.listdir(f"{item.settings.data_dir}/staging") for item in two_nodes)

    await await_condition(is_staging_empty)
    full_nodes.clear()
    await node.commit_object(object_id, record)
    await assert_saved_twice(two_nodes, object_id)
