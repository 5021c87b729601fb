"""Values of catalog keys. `nearcube.catalog.keys` names the key of each."""

from typing import Literal

from nearcube.spec.encoding import Record
from nearcube.spec.results import JobStatus

ObjectKind = Literal["cube", "prediction", "export", "import", "metadata"]
Role = Literal["user", "admin", "cluster"]


class ObjectRecord(Record, frozen=True, array_like=True):
    """The committed attempt of an object. An object is saved if and only if this record exists."""

    kind: ObjectKind
    attempt: str
    marker_digest: str
    size: int
    nodes: tuple[str, ...]  # Never empty: the node that loses the last copy deletes the record.
    job_id: str = ""  # The producer.
    lineage: str = ""  # `BuildCell.lineage`, for cubes and predictions.


class NodeRecord(Record, frozen=True):
    """A node's registration. The key's revision is the node's incarnation, on which commits are fenced."""

    url: str
    boot_id: str  # Random for each start of the daemon.
    pid: int
    data_dir: str
    worker_count: int


class Heartbeat(Record, frozen=True):
    """Written every HEARTBEAT_INTERVAL by a node that has reconciled its disk with the catalog."""

    boot_id: str
    free_bytes: int  # Includes evictable tiles.
    object_bytes: int
    tile_bytes: int


HEARTBEAT_INTERVAL = 1.0


class ControllerRecord(Record, frozen=True):
    """A controller's registration, rewritten as its heartbeat; also the value of the leader key."""

    name: str
    url: str
    pid: int


class TokenRecord(Record, frozen=True):
    """The holder of a token."""

    user: str
    role: Role


class ArchiveState(Record, frozen=True):
    """A source's circuit breaker and measured speed, shared by the fetching nodes."""

    state: Literal["ok", "throttled", "outage"]
    message: str = ""
    bytes_per_second: float | None = None  # Of one connection.
    probing_node: str = ""
    request_seconds: float | None = None  # Mean duration of a request.
    served_href: str = ""  # A file that was served, by which any node can tell a bad file from an outage.


class ImportRecord(Record, frozen=True):
    """An imported STAC item, whose asset hrefs use IMPORT_SCHEME."""

    item_id: str
    date: str  # UTC date of acquisition, ISO 8601.
    item: bytes  # Zstandard-compressed JSON.
    object_ids: tuple[str, ...]
    bounds: tuple[float, float, float, float] = (-180.0, -90.0, 180.0, 90.0)  # Of the footprint.


class JobRecord(Record, frozen=True):
    """An accepted job. The string fields are ids of metadata objects."""

    status: JobStatus  # Counts are stored when the job is final.
    request: str
    bundle: str | None = None
    plan: str | None = None
    results: str | None = None
    cancel_requested: bool = False
