import asyncio
import shutil
from pathlib import Path

from nearcube.catalog import keys
from nearcube.spec.encoding import encode
from nearcube.spec.node_calls import ObjectCheck, ObjectCheckResult, Replication, Sweep, SweepResult
from nearcube.storage.records import replace_nodes
from tests.support.storage import await_condition, flip_bit


async def set_nodes(node, object_id, names):
    record = replace_nodes(await node.read_record(object_id), names)
    await node.catalog.commit({}, {keys.OBJECTS + object_id: encode(record)})


async def test_a_node_with_an_old_disk_leaves_newer_records_before_it_answers(two_nodes, tmp_path):
    node, peer = two_nodes
    old_location = await node.save_object(b"old")
    leftover = Path(peer.settings.data_dir, "staging", "leftover")
    leftover.write_bytes(b"half a cube")
    shutil.copytree(peer.settings.data_dir, tmp_path / "snapshot")
    new_location = await node.save_object(b"new")
    await peer.stop()
    shutil.rmtree(peer.settings.data_dir)
    (tmp_path / "snapshot").rename(peer.settings.data_dir)
    await peer.start()
    assert (await node.read_record(old_location.id)).nodes == ("node0", "node1")
    assert (await node.read_record(new_location.id)).nodes == ("node0",)
    assert peer.store.disk.object_bytes == old_location.size
    assert not leftover.exists()


async def test_a_check_drops_a_corrupt_copy_and_replication_restores_it(two_nodes):
    node, peer = two_nodes
    location, _ = await asyncio.gather(node.save_object(b"damaged"), node.save_object(b"intact"))
    flip_bit(peer.get_path(location), 0)
    for read_data, damaged_ids in (False, []), (True, [location.id]):
        result = await peer.call_endpoint("check", ObjectCheck(None, read_data), ObjectCheckResult)
        assert result == ObjectCheckResult(2, damaged_ids)
    assert (await node.read_record(location.id)).nodes == ("node0",)
    assert await peer.call_endpoint("replicate", Replication([location.id, "0" * 64]), list[str]) == [
        location.id
    ]
    assert (await node.read_record(location.id)).nodes == ("node0", "node1")
    assert peer.get_path(location).read_bytes() == node.get_path(location).read_bytes()


async def test_a_sweep_deletes_only_copies_that_nothing_needs(two_nodes):
    node, peer = two_nodes
    saved, unnamed, deleted, adoptable = await asyncio.gather(
        *map(node.save_object, [b"a", b"b", b"c", b"d"])
    )
    _, losing_attempt = peer.install_object(b"other", saved.id)
    await set_nodes(node, unnamed.id, ["node0"])
    await node.catalog.commit({}, {keys.OBJECTS + deleted.id: None, keys.OBJECTS + adoptable.id: None})
    result = await peer.call_endpoint("sweep", Sweep([adoptable.id]), SweepResult)
    assert result == SweepResult(2, deleted.size + losing_attempt.size)
    assert set(peer.store.list_copies("")) == {
        (item.id, item.attempt) for item in (saved, unnamed, adoptable)
    }
    assert (await node.read_record(unnamed.id)).nodes == ("node0", "node1")


async def test_a_returning_node_restores_an_object_whose_named_copies_are_lost(two_nodes):
    node, peer = two_nodes
    location = await node.save_object(b"cube")
    await peer.stop()
    await set_nodes(node, location.id, ["lost0", "lost1"])
    await peer.start()

    async def is_restored():
        return "node1" in (await node.read_record(location.id)).nodes

    await await_condition(is_restored)


async def test_records_are_rebuilt_from_markers_without_new_copies(three_nodes):
    locations = [await node.save_object(bytes([index])) for index, node in enumerate(three_nodes * 4)]
    expected = [await three_nodes[0].read_record(location.id) for location in locations]
    await three_nodes[0].catalog.commit({}, {keys.OBJECTS + location.id: None for location in locations})
    for node in three_nodes:
        await node.call_endpoint("adopt", None, list[str])
    assert await three_nodes[0].catalog.get_entry(keys.RECOVERY)
    for location, expected_record in zip(locations, expected, strict=True):
        record = await three_nodes[0].read_record(location.id)
        assert set(record.nodes) == set(expected_record.nodes)
        assert replace_nodes(record, ()) == replace_nodes(expected_record, ())


async def test_the_scrub_finds_damaged_and_absent_copies_despite_an_unreadable_one(two_nodes, monkeypatch):
    node, peer = two_nodes
    damaged, absent, intact = await asyncio.gather(*map(node.save_object, [b"a", b"b", b"c"]))
    flip_bit(peer.get_path(damaged), 0)
    peer.get_path(absent).unlink()
    unreadable_path = peer.get_path(intact).with_suffix(".loop")
    unreadable_path.symlink_to(unreadable_path)
    for name in "_SCRUB_DELAY", "_SCRUB_INTERVAL":
        monkeypatch.setattr(f"nearcube.storage.integrity.{name}", 0)

    async def are_records_corrected():
        records = [await node.read_record(location.id) for location in (damaged, absent, intact)]
        return [record.nodes for record in records] == [("node0",), ("node0",), ("node0", "node1")]

    async with asyncio.TaskGroup() as tasks:
        scrub = tasks.create_task(peer.service.checker.scrub_copies())
        await await_condition(are_records_corrected)
        scrub.cancel()
    assert not peer.get_path(damaged).exists()
