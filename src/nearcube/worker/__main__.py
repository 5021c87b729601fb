"""Entry point of the node daemon: `python -m nearcube.worker SETTINGS.json`."""

from nearcube.service.server import run_daemon
from nearcube.spec.settings import NodeSettings
from nearcube.worker.daemon import run_node

if __name__ == "__main__":
    run_daemon(NodeSettings, run_node)
