"""Prometheus metrics of the object store."""

from prometheus_client import Counter, Gauge, Histogram

COMMITS = Counter("nearcube_object_commits", "Objects that this node committed.", ["kind"])
COMMIT_SECONDS = Histogram(
    "nearcube_object_commit_seconds", "Time from the local copy to the catalog commit."
)
HEDGED_COPIES = Counter(
    "nearcube_object_hedged_copies", "Second copies also sent to another peer after a delay."
)
DAMAGED_COPIES = Counter("nearcube_object_damaged_copies", "Copies that were found absent or corrupt.")
SWEPT_COPIES = Counter("nearcube_object_swept_copies", "Copies deleted because no record names them.")
RECEIVED_BYTES = Counter("nearcube_object_received_bytes", "Bytes of objects copied from other nodes.")
SENT_BYTES = Counter("nearcube_object_sent_bytes", "Bytes of objects sent to nodes and clients.")
DISK_BYTES = Gauge("nearcube_disk_bytes", "Disk space of the node by use.", ["use"])
