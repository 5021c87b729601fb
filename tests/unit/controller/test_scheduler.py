from nearcube.catalog import keys
from tests.support.scheduling import GROUP_CELL_COUNT, SimulatedCluster, SimulatedNode


async def test_an_unreadable_report_aborts_only_its_job(tmp_path):
    cluster = SimulatedCluster(tmp_path, {"a": SimulatedNode()})
    aborted_run = await cluster.add_job([["a"]], 0.1)
    other_run = await cluster.add_job([["a"]], 0.1, end_day=29)
    state = cluster.state

    def corrupt_reports():
        for unit in state.units.by_id.values():
            if unit.assignment.job_id == aborted_run.job_id and not state.job_errors:
                cluster.write_keys({keys.REPORTS + unit.id: b"corrupt"})

    await cluster.run_jobs(observe_step=corrupt_reports)
    assert list(state.job_errors) == [aborted_run.job_id]
    assert other_run.counts["done"] == GROUP_CELL_COUNT


async def test_prefetched_cells_stay_done_when_their_node_leaves(tmp_path):
    cluster = SimulatedCluster(tmp_path, {"a": SimulatedNode()})
    run = await cluster.add_job([["a"]], 0.1)
    run.is_prefetch = True
    await cluster.state.refresh_run(run)
    run.unplace_group(run.groups[0])
    await cluster.state.refresh_run(run)
    assert (run.counts["done"], run.counts["waiting"]) == (GROUP_CELL_COUNT, 0)
