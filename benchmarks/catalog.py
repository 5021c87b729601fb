"""Catalog outages after member faults: `python -m benchmarks.catalog`.

Three members run on this machine under four writers and a watch. An outage is the longest gap between two
acknowledged commits, or between two watch deliveries. The history is checked after every fault.
"""

import argparse
import itertools
import json
import signal
import tempfile
import time
from collections import defaultdict

from tests.support.members import start_member_cluster

FAULTS = [
    *itertools.product(["kill", "pause", "partition"], ["leader", "follower"]),
    ("restart", "two"),
    ("restart", "all"),
]


def select_target_members(cluster, target):
    """Return the members to fail. A follower is the one that the client uses, if the client uses one."""
    leader, *followers = names = cluster.order_leader_first()
    address = cluster.run(cluster.workload.catalog._selector.get_session()).endpoint.address
    followers.sort(
        key=lambda name: cluster.configuration.machines[name].get_address("etcd_client") != address
    )
    return {"leader": [leader], "follower": followers[:1], "two": names[:2], "all": names}[target]


def measure_outage(cluster, kind, target):
    """Inject and end one fault, and return the outages of commits and of the watch, in seconds."""
    workload = cluster.workload
    target_names = select_target_members(cluster, target)
    timelines = (workload.acknowledgement_times, workload.watch_times)
    for times in timelines:
        del times[:-1]
    if kind == "pause":
        cluster.send_signal(*target_names, signal.SIGSTOP)
    elif kind == "partition":
        cluster.isolated_names = set(target_names)
    else:
        cluster.kill_members(*target_names)
    if kind != "restart":
        workload.wait_for_progress(40)
    cluster.isolated_names = set()
    if kind == "pause":
        cluster.send_signal(*target_names, signal.SIGCONT)
    elif kind != "partition":
        cluster.start_members(*target_names)
    cluster.check_recovery()
    time.sleep(1.5)
    return [round(max(end - start for start, end in itertools.pairwise(times)), 2) for times in timelines]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--targets", nargs="+", default=["leader", "follower", "two", "all"])
    options = parser.parse_args()
    results = defaultdict(list)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_member_cluster(directory, writer_count=4) as cluster,
    ):
        cluster.check_recovery()
        for _, (kind, target) in itertools.product(range(options.repeats), FAULTS):
            if target in options.targets:
                results[f"{kind} {target}"].append(measure_outage(cluster, kind, target))
    for fault, outages in results.items():
        commits, watches = map(sorted, zip(*outages, strict=True))
        print(json.dumps({"fault": fault, "commit_outage_seconds": commits, "watch_outage_seconds": watches}))


if __name__ == "__main__":
    main()
