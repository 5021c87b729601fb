"""Messages of the member supervisors' API."""

from typing import Literal

from nearcube.spec.encoding import Record

STATUS_PATH = "/internal/member/status"  # None -> MemberStatus
PROMISE_PATH = "/internal/member/promise"  # Generation -> MemberStatus
RECOVER_PATH = "/internal/member/recover"  # Names of the members to recover without -> MemberStatus
REMOVE_PATH = "/internal/member/remove"  # Name of the member to remove from etcd -> MemberStatus

RECOVER_TIMEOUT = 120.0  # Seconds for which a call of RECOVER_PATH permits a recovery to begin.

MemberState = Literal[
    "unreachable",  # Assigned by the caller when the supervisor does not answer.
    "starting",  # The supervisor is stopping etcd or reading the logs.
    "waiting",  # etcd is stopped, and `log` describes the disk.
    "recovering",  # This member won the comparison of logs and is starting a new generation.
    "forming",  # The new generation has a leader, and accepts learners but no clients.
    "joining",  # This member is a learner.
    "serving",  # This member is a voter and reaches a quorum.
    "defragmenting",
    "no_quorum",  # This member is a voter and reaches no quorum.
]


class LogPosition(Record, frozen=True, order=True):
    """The last entry of a Raft log. The greater position is the more advanced, as in a Raft election."""

    term: int
    index: int
    cluster_id: int


class MemberStatus(Record, frozen=True):
    """What a supervisor reports about its member."""

    name: str
    state: MemberState
    pid: int | None = None  # The supervisor's, which leads the process group that etcd is in.
    data_dir: str | None = None
    leader: bool = False
    message: str = ""  # Why the member is waiting.
    generation: int = 0  # The highest that the member has promised or taken part in.
    log: LogPosition | None = None  # While waiting; None for an empty or damaged disk.
    damaged: bool = False
