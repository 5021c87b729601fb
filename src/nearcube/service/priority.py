"""CPU priority of the processes that compute pixels."""

import os

_NICENESS = 10


def lower_priority() -> None:
    """Let the node daemon, whose latency every commit and small job waits for, preempt this process."""
    os.nice(_NICENESS)
