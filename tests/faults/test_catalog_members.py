"""No acknowledged catalog write is lost, and service resumes, while real etcd members fail."""

import os
import random
import signal
import time

import psutil
import pytest

from nearcube.catalog.retry import retry_unavailable
from tests.support.cluster import wait_until
from tests.support.members import start_member_cluster

JOIN_STEPS = ["after_remove", "after_add", "before_promote", "after_promote"]
RECOVERY_STEPS = ["after_promise", "after_commit_log", "before_serving"]


@pytest.fixture
def cluster(tmp_path):
    with start_member_cluster(tmp_path) as cluster:
        cluster.workload.wait_for_progress()
        yield cluster


def test_commits_and_watch_continue_whichever_member_is_paused_or_partitioned(cluster):
    for name in cluster.order_leader_first():
        cluster.send_signal(name, signal.SIGSTOP)
        cluster.workload.wait_for_progress()
        cluster.send_signal(name, signal.SIGCONT)
        cluster.check_recovery()
    for name in cluster.order_leader_first():
        cluster.isolated_names = {name}
        cluster.wait_for_state("no_quorum", name)
        cluster.workload.wait_for_progress()
        cluster.isolated_names = set()
        cluster.check_recovery()


def test_member_rejoins_after_only_etcd_or_only_the_supervisor_dies(cluster):
    leader = cluster.order_leader_first()[0]
    supervisor = psutil.Process(cluster.get_pids()[leader])
    (first_etcd,) = supervisor.children()
    first_etcd.kill()
    wait_until(lambda: set(supervisor.children()) - {first_etcd})
    cluster.check_recovery()

    (orphan,) = supervisor.children()
    supervisor.kill()
    cluster.start_members(leader)
    cluster.check_recovery()
    assert not orphan.is_running() or orphan.status() == psutil.STATUS_ZOMBIE


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_stale_disk_and_lagging_member_wait_for_the_only_complete_log(cluster, disk):
    stale, lagging, complete = cluster.names
    copy = cluster.copy_disk(stale) if disk == "old" else None
    cluster.isolated_names = {lagging}
    cluster.workload.wait_for_progress(20)
    cluster.kill_members(stale, complete)
    cluster.replace_disk(stale, copy)
    cluster.wait_for_state("no_quorum", lagging)
    cluster.isolated_names = set()
    cluster.start_members(stale)

    cluster.wait_for_state("waiting", stale)
    acknowledged_count = len(cluster.workload.acknowledged)
    time.sleep(4)  # Several election timeouts.
    assert len(cluster.workload.acknowledged) == acknowledged_count
    assert f"{complete} is unreachable" in cluster.get_statuses()[stale].message

    cluster.start_members(complete)
    cluster.check_recovery()


def append_torn_record(path):
    """Append a 2000-byte record to a log segment, of which only the first bytes reach the disk."""
    size = len(path.read_bytes().rstrip(b"\0"))
    with path.open("r+b") as file:
        file.seek(size + -size % 8)
        file.write((2000).to_bytes(8, "little") + b"torn" * 100)


def test_last_write_before_a_power_cut_survives(tmp_path):
    """No later write flushes the commit index, so every log holds the write as uncommitted."""
    with start_member_cluster(tmp_path, writer_count=0) as cluster:
        cluster.run(retry_unavailable(cluster.workload.write_key))
        cluster.kill_members(*cluster.names)
        for name in cluster.names:
            append_torn_record(max(cluster.get_data_directory(name).rglob("*.wal"), key=os.path.getmtime))
        cluster.start_members(*cluster.names)
        cluster.wait_for_state("serving", *cluster.names)
        cluster.run(cluster.workload.check_history())


def test_two_members_restart_at_once(cluster):
    names = cluster.order_leader_first()[:2]
    cluster.kill_members(*names)
    cluster.start_members(*names)
    cluster.check_recovery()


def test_member_dies_at_each_step_of_a_join(cluster):
    name = cluster.names[0]
    for step in JOIN_STEPS:
        cluster.kill_members(name)
        has_died = cluster.arm_failpoint(step)
        cluster.start_members(name)
        wait_until(has_died)
        cluster.workload.wait_for_progress()
    cluster.start_members(name)
    cluster.check_recovery()


@pytest.mark.parametrize("step", ["after_remove", "before_promote"])
def test_power_cut_during_a_join_also_destroys_a_voters_disk(cluster, step):
    leader, _, joiner = cluster.order_leader_first()
    cluster.kill_members(joiner)
    has_died = cluster.arm_failpoint(step)
    cluster.start_members(joiner)
    wait_until(has_died)
    cluster.workload.wait_for_progress()
    cluster.kill_members(*cluster.names)
    cluster.replace_disk(leader)
    cluster.start_members(*cluster.names)
    cluster.check_recovery()


def test_log_of_a_learner_is_recovered_when_no_other_is_left(tmp_path):
    with start_member_cluster(tmp_path, writer_count=0) as cluster:
        cluster.run(retry_unavailable(cluster.workload.write_key))
        *voters, learner = cluster.names
        cluster.kill_members(learner)
        has_died = cluster.arm_failpoint("before_promote")
        cluster.start_members(learner)
        wait_until(has_died)
        cluster.kill_members(*cluster.names)
        for name in voters:
            cluster.replace_disk(name)
        cluster.start_members(*cluster.names)
        cluster.wait_for_state("serving", *cluster.names)
        cluster.run(cluster.workload.check_history())


def test_power_cut_at_each_step_of_a_recovery(cluster):
    for step in [*RECOVERY_STEPS, "before_promote"]:
        cluster.kill_members(*cluster.names)
        has_died = cluster.arm_failpoint(step)
        cluster.start_members(*cluster.names)
        wait_until(has_died)
    # The learner that just died must not keep the third member from joining.
    cluster.check_recovery(*cluster.get_pids())


@pytest.mark.parametrize("file_pattern", ["member/wal/*.wal", "member/snap/db"])
def test_flipped_bit_on_the_most_advanced_member_is_not_copied(cluster, file_pattern):
    time.sleep(0.5)  # etcd writes its database in batches.
    damaged = cluster.order_leader_first()[0]
    cluster.kill_members(*cluster.names)
    for path in cluster.get_data_directory(damaged).glob(f"etcd-*/{file_pattern}"):
        content = path.read_bytes()
        assert b"\tkey/1" in content  # The value, after its length.
        path.write_bytes(content.replace(b"\tkey/1", b"\tkey/0"))
    cluster.start_members(*cluster.names)
    cluster.check_recovery()


def test_operator_recovers_from_the_loss_of_two_members(cluster):
    survivor, *lost_names = cluster.order_leader_first()
    command = ["catalog", "recover", "--config", cluster.directory, "--without", lost_names[0]]
    assert "needs no recovery" in cluster.run_cli(*command, expected_status=1).stderr
    cluster.kill_members(*lost_names)
    cluster.wait_for_state("no_quorum", survivor)
    assert "exactly the unreachable" in cluster.run_cli(*command, expected_status=2).stderr

    cluster.run_cli(*command, "--without", lost_names[1])
    cluster.check_recovery(survivor)
    cluster.start_members(*lost_names)
    cluster.check_recovery()


def inject_random_fault(cluster, generator, copies):
    """Inject one fault that damages at most one disk, and end it."""
    target_names = generator.sample(cluster.names, generator.choice([1, 1, 2, len(cluster.names)]))
    kind = generator.choice(["kill", "kill", "pause", "partition"])
    if kind == "partition":
        cluster.isolated_names = set(target_names[:2])
    elif kind == "pause":
        for name in target_names:
            cluster.send_signal(name, signal.SIGSTOP)
    else:
        cluster.kill_members(*target_names)
    time.sleep(generator.uniform(0, 2.5))
    cluster.isolated_names = set()
    for name in target_names:
        if kind == "kill":
            if name in copies:
                cluster.replace_disk(name, copies.pop(name))
            cluster.start_members(name)
        else:
            cluster.send_signal(name, signal.SIGCONT)


@pytest.mark.parametrize("seed", range(int(os.environ.get("NEARCUBE_MEMBER_SCHEDULES", 1))))
def test_random_faults_overlap_the_recovery_from_earlier_ones(tmp_path, seed):
    generator = random.Random(seed)
    with start_member_cluster(tmp_path, member_count=3 if seed % 3 else 5) as cluster:
        name = generator.choice(cluster.names)
        copies = {name: cluster.copy_disk(name) if generator.random() < 0.6 else None}
        for _ in range(8):
            time.sleep(generator.uniform(0, 4))
            inject_random_fault(cluster, generator, copies)
        cluster.check_recovery()
