"""Spare copies of a group's packs."""

from nearcube.spec.node_calls import TileCopy
from tests.unit.tiles.test_scene_fill import FIRST, SECOND, harness

__all__ = ["harness"]


async def copy_group(harness, max_bytes=1 << 30):
    node = harness.nodes["a"]
    while await node.session.call(
        node.settings.url, "/internal/tiles/copy", TileCopy("group", "b", max_bytes), bool
    ):
        pass


async def test_a_copy_builds_the_same_cells_and_later_adds_only_new_packs(harness):
    for position in FIRST, SECOND, SECOND:
        await harness.fill(position)
        await copy_group(harness)
        await harness.check_cell(position, "b")
        assert harness.nodes["b"].service.size_bytes == harness.nodes["a"].service.size_bytes


async def test_a_copy_that_does_not_fit_is_not_started(harness):
    await harness.fill(FIRST)
    await copy_group(harness, max_bytes=harness.nodes["a"].service.size_bytes - 1)
    assert harness.nodes["b"].service.size_bytes == 0


async def test_a_copy_is_evicted_before_older_tiles(harness):
    await harness.fill(SECOND, node="b", group_key="older")
    await harness.fill(FIRST)
    await copy_group(harness)
    harness.nodes["b"].service.evict(1)
    assert not await harness.is_stored(FIRST, "b")
    await harness.check_cell(SECOND, "b", "older")
