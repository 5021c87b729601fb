"""Prometheus metrics of a node's work."""

from prometheus_client import Counter, Gauge, Histogram

UNITS = Gauge("nearcube_node_units", "Units that are assigned to the node.")
CELLS = Counter("nearcube_node_cells", "Cells that ended, by outcome.", ["outcome"])
CELLS_QUEUED = Gauge("nearcube_node_cells_queued", "Cells that wait for a worker.")
WORKERS_BUSY = Gauge("nearcube_node_workers_busy", "Worker slots in use.")
WORKER_CRASHES = Counter(
    "nearcube_node_worker_crashes", "Worker processes that exited or hung during a task."
)
TASK_SECONDS = Histogram(
    "nearcube_node_task_seconds", "Time that a worker took to write an object.", ["kind"]
)
ADOPTED_OBJECTS = Counter(
    "nearcube_node_adopted_objects", "Uncommitted objects that were saved without a rebuild."
)
