"""One term of the leader: its services and background tasks."""

import asyncio

from nearcube.controller.job_lifecycle import JobLifecycle
from nearcube.controller.job_store import JobStore
from nearcube.controller.leader_state import LeaderState
from nearcube.controller.planning import Planning
from nearcube.controller.repair import run_repair
from nearcube.controller.scheduler import Scheduler
from nearcube.controller.tile_replication import TileReplication


class Leader:
    """What the API handlers use while this controller leads."""

    def __init__(self, state: LeaderState) -> None:
        self.state = state
        self.jobs = JobStore(state)
        self.planning = Planning(state)
        self._scheduler = Scheduler(state)

    async def run(self) -> None:
        """Lead until cancelled. When the term ends, raises a group with a `LeadershipLostError`."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.state.leadership.monitor_term())
            tasks.create_task(self._scheduler.run())
            tasks.create_task(JobLifecycle(self.state, self.jobs, self.planning).run())
            tasks.create_task(run_repair(self.state))
            tasks.create_task(TileReplication(self.state).run())
