"""Connection allocation, and the choice of scenes to fill."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from nearcube.catalog import keys
from nearcube.controller.fill_dispatch import allocate_connections, dispatch_fills
from nearcube.controller.group_tiles import GroupTiles
from nearcube.controller.plan import PlanCell, PlanGroup
from nearcube.controller.reports import apply_report
from nearcube.spec.cells import Cell, GeoBox
from nearcube.spec.encoding import encode
from nearcube.spec.records import ArchiveState
from nearcube.spec.units import FillResult, UnitReport
from tests.support.scheduling import SOURCE, SimulatedCluster, SimulatedNode

NODE_SETS = st.dictionaries(st.sampled_from("abcdef"), st.integers(1, 16), min_size=1)
NOON = 43200.0


@given(st.integers(1, 100), st.lists(NODE_SETS, min_size=1, max_size=5))
def test_connections_never_exceed_the_cap_while_nodes_come_and_go(max_connections, node_sets):
    held = {}
    for worker_counts in node_sets:
        held |= allocate_connections(max_connections, held, worker_counts)
        assert sum(held.values()) == max_connections
        assert min(held.values()) >= 1


def test_connections_spread_for_a_fast_archive_and_gather_for_a_slow_one():
    nodes = dict.fromkeys("abcd", 1)
    assert allocate_connections(4, {}, nodes) == {"a": 4}
    assert allocate_connections(4, {"a": 4}, nodes, is_archive_fast=True) == {"a": 1}
    assert allocate_connections(4, {"a": 1}, nodes, is_archive_fast=True) == nodes
    assert allocate_connections(4, nodes, nodes) == {"a": 1}
    assert allocate_connections(4, {"a": 1, "d": 1}, nodes) == {"a": 3}


def create_tiles(times, longitudes=(0.0, 0.1)):
    geobox = GeoBox(32631, 0, 0, 10, 1, 1)
    cells = [PlanCell(Cell(str(index), index, geobox, x), "", "", None) for index, x in enumerate(longitudes)]
    indices, masks = np.arange(len(times), dtype="<u4"), np.full(len(times), 0b11, "<u8")
    return GroupTiles(PlanGroup("group", tuple(cells), indices.tobytes(), masks.tobytes()), np.array(times))


def test_a_scene_is_filled_only_for_cells_that_earlier_scenes_of_its_day_do_not_cover():
    tiles = create_tiles([NOON, NOON + 86400, NOON + 5])
    assert tiles.get_fillable_masks().tolist() == [0b11, 0b11, 0]
    tiles.record_fill(0, stored_mask=0b11, covered_mask=0b01)
    assert tiles.get_fillable_masks().tolist() == tiles.get_missing_masks().tolist() == [0, 0b11, 0b10]


def test_no_scene_is_dropped_if_the_cells_disagree_on_solar_days():
    tiles = create_tiles([86399.0, 86000.0])
    tiles.record_fill(0, stored_mask=0b11, covered_mask=0b11)
    assert tiles.get_missing_masks().tolist() == [0, 0b11]


def test_moving_a_group_discards_its_tile_state():
    tiles = create_tiles([NOON])
    tiles.record_fill(0, stored_mask=0b11, covered_mask=0b11)
    tiles.assign_node("other", None)
    assert tiles.get_missing_masks().tolist() == [0b11]


async def test_held_scene_passes_the_archive_queue_once_in_an_outage(tmp_path):
    cluster = SimulatedCluster(tmp_path, {"a": SimulatedNode(), "b": SimulatedNode()})
    cluster.write_keys({keys.SOURCES + SOURCE.name: encode(SOURCE)})
    state, run = cluster.state, await cluster.add_job([[]], 1.0)
    held_key = run.plan.scenes[-1].key
    state.held_scenes["b"].add(held_key)

    async def dispatch_held_scene():
        run.dirty_groups.update(run.groups)
        await state.refresh_run(run)
        dispatch_fills(state, run)
        return state.units.by_claim.get(held_key)

    assert await dispatch_held_scene() is None and state.units.fetches
    cluster.write_keys({keys.ARCHIVES + SOURCE.name: encode(ArchiveState("outage"))})
    unit = await dispatch_held_scene()
    assert (unit.assignment.claims, unit.assignment.work.connection_count) == ((held_key,), 0)
    assert not apply_report(state, unit, UnitReport(fills=(FillResult((None,), needs_archive=True),)))
    state.units.remove_unit(unit)
    assert await dispatch_held_scene() is None
    assert len(run.plan.scenes) - 1 in run.fill_queues[False]
