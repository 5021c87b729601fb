"""The foreground supervisor of one machine's daemons."""

import asyncio
import logging
import time

from nearcube.cluster.bootstrap import bootstrap_catalog
from nearcube.cluster.configuration import ClusterConfiguration
from nearcube.cluster.credentials import FILE_NAMES, Credentials, find_credentials
from nearcube.cluster.daemon_settings import create_daemon_settings
from nearcube.cluster.privileges import switch_user
from nearcube.cluster.processes import Daemon, find_daemons, stop_daemons
from nearcube.service.files import lock_directory, update_private_file
from nearcube.service.logs import configure_logging
from nearcube.service.supervision import run_until_signal
from nearcube.spec.settings import ServiceSettings

logger = logging.getLogger(__name__)

_MAX_RESTART_DELAY = 5.0
_STABLE_RUN_SECONDS = 10.0  # A daemon that ran this long is restarted at once.


def run_machine(configuration: ClusterConfiguration, name: str, catalog_only: bool = False) -> None:
    """Run the daemons of the machine `name` until SIGTERM or SIGINT."""
    machine = configuration.get_machine(name)
    data_directory = configuration.get_data_directory(machine)
    run_directory = data_directory / "run"
    # Read before the user changes, so that the originals can be readable by root only.
    secrets_directory = find_credentials(configuration, name).directory
    secrets = {file_name: (secrets_directory / file_name).read_bytes() for file_name in FILE_NAMES}
    switch_user(machine, data_directory)
    configure_logging(name)
    with lock_directory(run_directory):
        credentials = Credentials(run_directory / "secrets")
        for file_name, data in secrets.items():
            update_private_file(credentials.directory / file_name, data)
        settings = {
            Daemon(run_directory, name, role): create_daemon_settings(
                configuration, machine, role, credentials
            )
            for role in machine.roles
            if role == "catalog" or not catalog_only
        }

        async def supervise_daemons() -> None:
            operations = [_keep_running(daemon, settings[daemon]) for daemon in settings]
            if any(daemon.role == "controller" for daemon in settings):
                operations.append(bootstrap_catalog(configuration, credentials))
            await asyncio.gather(*operations)

        stop_daemons(find_daemons(run_directory))
        try:
            asyncio.run(run_until_signal(supervise_daemons()))
        finally:
            stop_daemons(settings)


async def _keep_running(daemon: Daemon, settings: ServiceSettings) -> None:
    delay = 0.0
    while True:
        start_time = time.monotonic()
        try:
            process = daemon.start(settings)
            while process.poll() is None:
                await asyncio.sleep(0.1)
            logger.error("The %s daemon exited with status %d", daemon.role, process.returncode)
        except OSError as error:
            logger.error("Cannot start the %s daemon: %s", daemon.role, error)
        is_stable = time.monotonic() - start_time > _STABLE_RUN_SECONDS
        delay = 0.0 if is_stable else min(2 * delay + 0.25, _MAX_RESTART_DELAY)
        await asyncio.sleep(delay)
