"""Placement and dispatch finish jobs close to the optimum, in simulated time."""

import pytest

from nearcube.catalog import keys
from tests.support.scheduling import GROUP_CELL_COUNT, SimulatedCluster, SimulatedNode

CUBE_SECONDS = 0.1
SLOW_BYTES_PER_SECOND = 100e6  # Copying a cell's tiles then takes longer than CUBE_SECONDS.
MODEL_SECONDS = 5.0


def create_ring(names, groups_per_node):
    """Return two holders for each group, with a different peer for each group of a node."""
    return [
        (name, names[(index + distance) % len(names)])
        for distance in range(1, groups_per_node + 1)
        for index, name in enumerate(names)
    ]


def compute_optimum(cluster, cell_count, cell_seconds):
    return (
        cell_count * cell_seconds / sum(node.worker_count / node.slowdown for node in cluster.nodes.values())
    )


@pytest.fixture
def create_cluster(tmp_path):
    def create(*slowdowns, time_step=CUBE_SECONDS / 4):
        nodes = {chr(ord("a") + index): SimulatedNode(slowdown) for index, slowdown in enumerate(slowdowns)}
        return SimulatedCluster(tmp_path, nodes, time_step)

    return create


@pytest.mark.parametrize("slowdowns", [(1,) * 8, (1, 2, 3, 1, 2, 1, 3, 2), (10, 1, 1, 1, 1, 1, 1, 1)])
async def test_replicas_balance_unequal_nodes_without_copies(create_cluster, slowdowns):
    cluster = create_cluster(*slowdowns)
    cluster.state.copy_bytes_per_second = SLOW_BYTES_PER_SECOND
    run = await cluster.add_job(create_ring(list(cluster.nodes), 3), CUBE_SECONDS)
    assert await cluster.run_jobs() < 1.15 * compute_optimum(cluster, run.cell_count, CUBE_SECONDS)
    assert run.totals["cells_moved"] == 0


async def test_cheap_cells_stay_on_their_only_holder(create_cluster):
    cluster = create_cluster(1, 1, 1)
    cluster.state.copy_bytes_per_second = SLOW_BYTES_PER_SECOND
    await cluster.add_job(["a", "a"], CUBE_SECONDS)
    await cluster.run_jobs()
    assert cluster.built_counts == {"a": 2 * GROUP_CELL_COUNT}


async def test_an_expensive_model_spreads_one_node_s_groups(create_cluster):
    cluster = create_cluster(*[1] * 8, time_step=0.25)
    run = await cluster.add_job(["a"] * 4, MODEL_SECONDS)
    assert await cluster.run_jobs() < 1.35 * compute_optimum(cluster, run.cell_count, MODEL_SECONDS)
    assert set(cluster.start_counts.values()) == {1}


@pytest.mark.parametrize(
    ("holders", "cell_seconds"), [(create_ring("abcd", 2), CUBE_SECONDS), ("abcd", MODEL_SECONDS)]
)
async def test_the_cells_of_a_stalled_node_are_built_elsewhere(create_cluster, holders, cell_seconds):
    cluster = create_cluster(1, 1, 1, 300, time_step=cell_seconds / 4)
    run = await cluster.add_job(holders, cell_seconds)
    assert await cluster.run_jobs() < 2.5 * compute_optimum(cluster, run.cell_count, cell_seconds)
    assert max(cluster.start_counts.values()) == 2
    assert run.counts["done"] == run.cell_count


async def test_a_drained_node_s_cells_go_to_its_replicas(create_cluster):
    cluster = create_cluster(1, 1, 1)
    run = await cluster.add_job(["ab", "ac", "a"], CUBE_SECONDS)
    cluster.write_keys({keys.DRAINS + "a": b""})
    await cluster.run_jobs()
    assert "a" not in cluster.built_counts
    assert run.totals["cells_moved"] == GROUP_CELL_COUNT


async def test_jobs_with_equal_stamps_build_each_once(create_cluster):
    cluster = create_cluster(1, 2, 1, 2)
    runs = [await cluster.add_job(create_ring("abcd", 1), CUBE_SECONDS, f"user{index}") for index in range(5)]
    await cluster.run_jobs()
    assert sorted(cluster.start_counts.values()) == [1] * runs[0].cell_count


async def test_a_hot_group_spreads_beyond_its_holders(create_cluster):
    cluster = create_cluster(*[1] * 12)
    for index in range(20):
        await cluster.add_job(["ab"], CUBE_SECONDS, f"user{index}", end_day=index + 1)
    on_holders_seconds = 20 * GROUP_CELL_COUNT * CUBE_SECONDS / 4
    assert await cluster.run_jobs() < on_holders_seconds / 2
    assert set(cluster.start_counts.values()) == {1}


async def test_queues_of_a_long_job_outlast_a_failover(create_cluster):
    cluster = create_cluster(1, 1, time_step=0.5)
    await cluster.add_job(["a", "b"] * 5, 1.0)
    depths = {}
    await cluster.run_jobs(
        observe_step=lambda: depths.update({cluster.time: cluster.state.units.cell_counts["a"].total()})
    )
    assert (
        min(depth for time, depth in depths.items() if 10 < time < 30) >= 4 * cluster.nodes["a"].worker_count
    )


async def test_new_groups_are_placed_in_proportion_to_workers(tmp_path):
    cluster = SimulatedCluster(
        tmp_path, {"a": SimulatedNode(worker_count=2), "b": SimulatedNode(worker_count=6)}
    )
    run = await cluster.add_job(["a"] + [""] * 7, CUBE_SECONDS)
    assert run.groups[0].tiles.node == "a"
    assert sorted(group.tiles.node for group in run.groups) == ["a"] * 2 + ["b"] * 6


async def test_done_cells_stay_done_until_their_holders_are_given_up(create_cluster):
    cluster = create_cluster(1, 1)
    cluster.state.copy_bytes_per_second = SLOW_BYTES_PER_SECOND
    run = await cluster.add_job(["a"], CUBE_SECONDS)
    await cluster.run_jobs()
    cluster.silence_nodes("a", 120)
    later_run = await cluster.add_job(["b"], CUBE_SECONDS)
    run.dirty_groups.update(run.groups)
    await cluster.state.refresh_run(run)
    assert run.counts["done"] == GROUP_CELL_COUNT
    assert not later_run.groups[0].done_mask | later_run.groups[0].unbuilt_mask
    cluster.silence_nodes("a", 120)
    await cluster.run_jobs()
    assert cluster.built_counts["b"] == GROUP_CELL_COUNT
