"""Turns off each rule of the build dispatcher by itself, in simulated time (journal/scheduling.md).

Run `python -m experiments.scheduling.ablate_rules`. Prints wall time over that of a perfect balance.
"""

import asyncio
import random
import statistics
import tempfile
from pathlib import Path
from unittest.mock import patch

from nearcube.controller import build_dispatch
from tests.support.scheduling import SimulatedCluster, SimulatedNode

DISPATCHER = build_dispatch.BuildDispatcher
VARIANTS = {
    "every rule": (build_dispatch, "__doc__", ""),
    "no replicas": (DISPATCHER, "_assign_replica_cells", lambda *_: False),
    "no copies": (DISPATCHER, "_is_copy_cheap", lambda *_: False),
    "no revocation": (DISPATCHER, "find_stragglers", lambda *_: []),
    "no reordering": (build_dispatch, "_REORDERED_GROUPS", 0),
    "queues do not shrink": (build_dispatch, "_MIN_QUEUE_SECONDS", 6.0),
}
# Seconds of a cell, groups, and the slowdown of node `index`.
SCENARIOS = {
    "speeds of 1-3x": (0.1, 48, lambda index, generator: generator.uniform(1, 3)),
    "one 10x slower": (0.1, 48, lambda index, generator: 1 if index else 10),
    "one stalled": (0.1, 48, lambda index, generator: 1 if index else 100),
    "5 s model, 4 groups": (5.0, 4, lambda index, generator: 1),
}


async def measure_ratio(scenario, seed, copy_count):
    cell_seconds, group_count, choose_slowdown = scenario
    generator = random.Random(seed)
    nodes = {f"n{index}": SimulatedNode(choose_slowdown(index, generator)) for index in range(16)}
    holders = [
        (f"n{index % 16}", f"n{(index + generator.randrange(1, 16)) % 16}")[:copy_count]
        for index in range(group_count)
    ]
    with tempfile.TemporaryDirectory() as directory:
        cluster = SimulatedCluster(Path(directory), nodes, cell_seconds / 5)
        run = await cluster.add_job(holders, cell_seconds)
        rate = sum(node.worker_count / node.slowdown for node in nodes.values()) / cell_seconds
        return await cluster.run_jobs() * rate / run.cell_count


def main():
    print("| Variant |", " | ".join(SCENARIOS), "|")
    for name, replacement in VARIANTS.items():
        copy_count = 1 if name == "no replicas" else 2
        with patch.object(*replacement):
            ratios = [
                statistics.mean(asyncio.run(measure_ratio(scenario, seed, copy_count)) for seed in range(3))
                for scenario in SCENARIOS.values()
            ]
        print(f"| {name} |", " | ".join(f"{ratio:.2f}" for ratio in ratios), "|", flush=True)


if __name__ == "__main__":
    main()
