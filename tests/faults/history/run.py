"""Records the history of one seed."""

import random
import threading
import time
import traceback
import uuid
from contextlib import ExitStack, contextmanager, redirect_stderr
from functools import partial
from urllib.parse import urlsplit

from nearcube.simulator.archive import Archive, start_archive
from tests.faults.history.api import RECOVERY_TIMEOUT, Api
from tests.faults.history.faults import FaultInjector
from tests.faults.history.history import History, poll_until, serve_invocation_log
from tests.faults.history.imagery import ARCHIVE_FAULTS, CheckedArchive
from tests.faults.history.isolation import ROUTER_HOST, start_router
from tests.faults.history.machines import LAYOUTS, Cluster
from tests.faults.history.planted_bugs import plant_bug
from tests.faults.history.requests import RequestFactory
from tests.faults.history.schedule import ISOLATED_FAULTS, create_episodes, create_imagery
from tests.faults.history.workload import Workload


@contextmanager
def repeat_in_threads(history, tasks):
    """Call the function of each (function, interval) in `tasks` repeatedly, until the context ends."""
    stop_event = threading.Event()

    def repeat_function(function, interval):
        with history.record_operation("thread", is_required=True):
            while not stop_event.wait(interval):
                function()

    threads = [threading.Thread(None, repeat_function, str(task[0]), task, daemon=True) for task in tasks]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop_event.set()
    if not poll_until(lambda: not any(thread.is_alive() for thread in threads), RECOVERY_TIMEOUT):
        names = [thread.name for thread in threads if thread.is_alive()]
        history.add_event("thread", error="TimeoutError", message=f"clients are stuck: {names}")


def list_client_tasks(workload, seed, client_count):
    def create_generator(name):
        return random.Random(f"{name} {seed}")

    def inject_archive_fault(generator):
        workload.archive.inject_fault(generator.choice(ARCHIVE_FAULTS), generator)

    return [
        *((partial(workload.run_job_cycle, create_generator(index)), 0.5) for index in range(client_count)),
        *((partial(workload.run_read, create_generator(f"reader {index}")), 1) for index in range(2)),
        (workload.run_import, 8),
        (partial(inject_archive_fault, create_generator("archive")), 6),
    ]


def start_cluster(stack, options, seed, directory):
    """Start the machines of `seed`, and return the cluster and its episodes."""
    unsupported_names = set() if options.isolated else set(ISOLATED_FAULTS)
    episodes = create_episodes(seed, options.episodes, options.faults, unsupported_names)
    generator = random.Random(f"cluster {seed}")
    layout, node_loss_timeout = generator.choice(list(LAYOUTS)), generator.choice([10, 30])
    cluster = Cluster(directory / "cluster", options.layout or layout, node_loss_timeout, options.isolated)
    if options.plant:
        plant_bug(options.plant, cluster.directory / "source")
    for machine in cluster.machines:
        if options.plant:
            machine.environment["PYTHONPATH"] += f":{cluster.directory / 'source'}"
        machine.start_daemons()
        stack.callback(machine.kill_processes)
    return cluster, episodes


def record_history(options, seed, directory):
    """Run the workload of `seed` on a new cluster with faults, or on the one in `options.config`."""
    history = History(directory / "history.jsonl")
    host = ROUTER_HOST if options.isolated else options.host
    bind_host = host if host == "127.0.0.1" else "0.0.0.0"
    if options.isolated:
        start_router()
    log_path = directory / "clients.log"
    with log_path.open("w", buffering=1) as log, redirect_stderr(log), ExitStack() as stack:
        cluster, episodes = (None, []) if options.config else start_cluster(stack, options, seed, directory)
        archive_url = options.archive_url
        if not archive_url:
            settings = {
                "host": bind_host,
                "port": options.archive_port,
                "cache_directory": str(directory / "archive"),
            }
            archive_url = stack.enter_context(
                start_archive(create_imagery(seed, options.large_files), **settings)
            ).url
            archive_url = archive_url.replace(bind_host, "127.0.0.1")
        archive = CheckedArchive(Archive(archive_url), directory, history)
        if options.large_files:
            archive.archive.set_conditions(bytes_per_second=3e6)
        log_port = stack.enter_context(serve_invocation_log(history, bind_host, options.log_port))
        requests = RequestFactory(directory, archive.dates, f"check-{uuid.uuid4().hex[:6]}", [host, log_port])
        api = Api(options.config or cluster.directory / "client.toml", history)
        workload = Workload(api, history, archive, requests)
        injector = FaultInjector(cluster, workload)
        try:
            assert not cluster or injector.wait_for_recovery(), "the cluster did not start"
            workload.register_sources(f"http://{host}:{urlsplit(archive_url).port}")
            observer_tasks = [(partial(workload.observer.poll_controller, url), 0.3) for url in api.urls]
            stack.enter_context(repeat_in_threads(history, observer_tasks))
            workload.run_first_jobs()
            with repeat_in_threads(history, list_client_tasks(workload, seed, options.clients)):
                for faults in episodes:
                    assert injector.run_episode(faults), "the cluster did not recover"
                if not cluster:
                    print(f"Inject faults during the next {options.duration} s.", flush=True)
                    with (
                        # New predictions at all times show when commits resume after a fault.
                        repeat_in_threads(history, [(workload.run_new_model, 0.2)] * 2),
                        history.record_operation("fault", name="external", role="machine"),
                    ):
                        time.sleep(options.duration)
            workload.run_final_audit()
            transfers = archive.archive.get_transfers()
            history.add_event(
                "audit_finished",
                refused_count=sum(transfer.status == 412 for transfer in transfers),
                range_count=sum(
                    transfer.status == 206 and 0 < transfer.start < transfer.end < transfer.file_size
                    for transfer in transfers
                ),
            )
        except Exception as error:
            traceback.print_exc()
            history.add_event("run", error=type(error).__name__, message=str(error))
