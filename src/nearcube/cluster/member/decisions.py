"""The rules of the member protocol, as functions of the members' statuses."""

import time
from collections.abc import Sequence

from nearcube.cluster.member.protocol import MemberStatus
from nearcube.errors import ConflictError


class ConditionTimer:
    """Measures how long a polled condition has held without interruption."""

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._start_time: float | None = None

    def has_expired(self, condition: bool) -> bool:
        """Record an observation, and return whether `condition` has held for the timeout."""
        now = time.monotonic()
        self._start_time = (self._start_time or now) if condition else None
        return self._start_time is not None and now - self._start_time >= self._timeout


def select_quorum_members(statuses: Sequence[MemberStatus]) -> list[MemberStatus]:
    """Return the members that report a quorum."""
    return [status for status in statuses if status.state in ("serving", "forming")]


def choose_winner(statuses: Sequence[MemberStatus], is_forced: bool = False) -> MemberStatus:
    """Return the member with the most advanced log, or raise `ConflictError` with the reason to wait.

    An acknowledged write is on a majority of disks, and any of them may since have been replaced by an old
    copy. Only a comparison of all logs is certain to include one that still has the write.
    """
    if pending := [f"{status.name} is {status.state}" for status in statuses if status.state != "waiting"]:
        raise ConflictError(f"no quorum, so all logs must be compared, but {' and '.join(pending)}")
    logs = {status.name: status.log for status in statuses if status.log}
    if len({log.cluster_id for log in logs.values()}) > 1:
        holders = ", ".join(f"{name} has {log.cluster_id:x}" for name, log in sorted(logs.items()))
        raise ConflictError(f"the disks hold different catalogs ({holders}); move the wrong one away")
    damaged_names = sorted(status.name for status in statuses if status.damaged)
    if damaged_names and (not logs or (len(damaged_names) > 1 and not is_forced)):
        remedy = (
            "`nearcube catalog recover` accepts the possible loss"
            if logs
            else "fix the logged cause or restore a backup"
        )
        raise ConflictError(f"the logs of {', '.join(damaged_names)} are unusable; {remedy}")
    candidates = [status for status in statuses if not logs or status.log == max(logs.values())]
    return min(candidates, key=lambda status: status.name)
