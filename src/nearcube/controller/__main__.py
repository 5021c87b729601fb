"""`python -m nearcube.controller SETTINGS_FILE`."""

from nearcube.controller.daemon import run_controller
from nearcube.service.server import run_daemon
from nearcube.spec.settings import ControllerSettings

if __name__ == "__main__":
    run_daemon(ControllerSettings, run_controller)
