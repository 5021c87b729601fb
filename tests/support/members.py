"""Real catalog members behind proxies, with a workload that checks every acknowledged write."""

import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import ssl
import tempfile
import threading
import time
from functools import partial
from unittest import mock

import msgspec

from nearcube.catalog.connect import open_catalog
from nearcube.cluster.credentials import find_credentials
from nearcube.cluster.daemon_settings import create_daemon_settings
from nearcube.cluster.member.settings import MemberAddress
from nearcube.cluster.member_client import MemberClient
from nearcube.cluster.ports import allocate_ports
from nearcube.cluster.processes import Daemon
from nearcube.cluster.provisioning import provision_cluster
from nearcube.errors import UnavailableError
from nearcube.service.tls import create_client_context, create_server_context
from tests.support.cluster import LocalCluster, wait_until


class Workload:
    """Concurrent writers of unique keys, and one watch that is never restarted."""

    def __init__(self, catalog, writer_count=2, write_interval=0.03):
        self.catalog = catalog
        self.acknowledged = {}  # Key to revision.
        self.acknowledgement_times = []
        self.watched = []
        self.watch_times = []
        self._keys = (f"key/{index}" for index in itertools.count())
        self._tasks = [asyncio.create_task(self._write_keys(write_interval)) for _ in range(writer_count)]
        self._tasks.append(asyncio.create_task(self._watch_keys()))

    async def write_key(self):
        key = next(self._keys)
        self.acknowledged[key] = await self.catalog.commit({key: 0}, {key: key.encode()})
        self.acknowledgement_times.append(time.monotonic())

    async def _write_keys(self, interval):
        while True:
            with contextlib.suppress(UnavailableError):
                await self.write_key()
            await asyncio.sleep(interval)

    async def _watch_keys(self):
        async for entries in self.catalog.watch_prefix("key/", 0):
            self.watched += [(entry.revision, entry.key) for entry in entries]
            self.watch_times.append(time.monotonic())

    def wait_for_progress(self, write_count=5):
        """Wait until `write_count` more writes have been acknowledged and watched."""
        acknowledged_count, watched_count = len(self.acknowledged), len(self.watched)
        wait_until(lambda: len(self.acknowledged) >= acknowledged_count + write_count)
        wait_until(lambda: len(self.watched) >= watched_count + write_count)

    async def check_history(self):
        """Check that everything acknowledged or watched is stored, and that the watch skipped nothing."""
        acknowledged = {(revision, key) for key, revision in self.acknowledged.items()}
        watched = list(self.watched)
        pages = self.catalog.scan_prefix("key/")
        stored = sorted([(entry.revision, entry.key) async for page in pages for entry in page])
        assert not acknowledged - set(stored), "acknowledged writes were lost"
        assert watched == stored[: len(watched)], "the watch differs from the stored history"


class MemberCluster(LocalCluster):
    """Members catalog0, catalog1 and so on. Controllers and nodes are not started."""

    def __init__(self, directory, member_count, loop):
        super().__init__(directory)
        self.names = [f"catalog{index}" for index in range(member_count)]
        self.isolated_names = set()  # Cut off from the other members, but not from clients.
        self.workload = None
        self._loop = loop
        self.proxies = []
        self._settings = {}
        self._relay_tasks = set()
        self._daemons = {name: Daemon(self.directory / "run", name, "catalog") for name in self.names}
        self.failpoint_directory = self.directory / "failpoints"
        self.failpoint_directory.mkdir(parents=True)
        (self.directory / "logs").mkdir()
        allocate = partial(allocate_ports, self.directory)
        machines = {name: {"roles": ["catalog"], "port": allocate()} for name in self.names}
        machines["unused"] = {"roles": ["controller", "node"], "port": allocate()}
        defaults = {"host": "127.0.0.1", "data_dir": "data/{name}"}
        configuration = provision_cluster(
            {"version": 1, "defaults": defaults, "machines": machines}, self.directory
        )
        self.client = MemberClient(configuration)

    def run(self, coroutine):
        """Run `coroutine` in the thread of the proxies and the workload."""
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result(120)

    async def start_proxies(self):
        """Route all traffic between members through proxies that know its source.

        Each supervisor is given its own addresses of the others. etcd's peer URLs are shared, so their
        proxies terminate TLS and read the source from the client certificate.
        """
        configuration = self.configuration
        machines = configuration.select_machines("catalog")
        client_contexts, peer_urls = {}, {}
        for machine in machines:
            tls = find_credentials(configuration, machine.name).get_tls_settings()
            client_contexts[machine.name] = create_client_context(tls)
            client_contexts[machine.name].load_cert_chain(tls.certificate_file)
            context = create_server_context(tls)
            context.load_verify_locations(tls.ca_file)
            context.verify_mode = ssl.CERT_REQUIRED
            relay = partial(self._relay_peer_connection, client_contexts, machine)
            peer_urls[machine.name] = f"https://{await self._start_proxy(relay, context)}"
        for source in machines:
            members = []
            for target in machines:
                api_address, client_address = [
                    await self._start_proxy(partial(self._relay_connection, source.name, target, listener))
                    for listener in ("catalog", "etcd_client")
                ]
                members.append(
                    MemberAddress(
                        target.name, f"https://{api_address}", client_address, peer_urls[target.name]
                    )
                )
            credentials = find_credentials(configuration, source.name)
            settings = create_daemon_settings(configuration, source, "catalog", credentials)
            self._settings[source.name] = msgspec.structs.replace(settings, members=tuple(members))

    async def _start_proxy(self, relay, context=None):
        self.proxies.append(await asyncio.start_server(relay, "127.0.0.1", 0, ssl=context))
        return f"127.0.0.1:{self.proxies[-1].sockets[0].getsockname()[1]}"

    async def _relay_peer_connection(self, client_contexts, target, reader, writer):
        source_name = dict(writer.get_extra_info("peercert")["subject"][0])["commonName"]
        await self._relay_connection(
            source_name, target, "etcd_peer", reader, writer, client_contexts[source_name]
        )

    async def _relay_connection(self, source_name, target, listener, reader, writer, context=None):
        async def relay_bytes(source, sink):
            with contextlib.closing(sink), contextlib.suppress(OSError):
                while data := await source.read(65536):
                    while (source_name in self.isolated_names) != (target.name in self.isolated_names):
                        await asyncio.sleep(0.1)
                    sink.write(data)
                    await sink.drain()

        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            self._relay_tasks.add(asyncio.current_task())  # The event loop references tasks weakly.
            port = target.get_port(listener)
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
            await asyncio.gather(relay_bytes(reader, target_writer), relay_bytes(target_reader, writer))

    def start_members(self, *names):
        for name in names:
            with (
                mock.patch.dict(os.environ, NEARCUBE_FAILPOINTS=str(self.failpoint_directory)),
                (self.directory / "logs" / f"{name}.log").open("ab") as log_file,
            ):
                self._daemons[name].start(self._settings[name], log_file)

    def kill_members(self, *names):
        """Kill the running members among `names` at the same moment."""
        for pid in [self._daemons[name].find_pid() for name in names]:
            if pid:
                os.killpg(pid, signal.SIGKILL)
        for name in names:
            self._daemons[name].kill_group()

    def start_workload(self, **options):
        async def create_workload():
            return Workload(await open_catalog(self.catalog_settings), **options)

        self.workload = self.run(create_workload())

    def get_statuses(self):
        return {status.name: status for status in self.client.get_statuses()}

    def wait_for_state(self, state, *names):
        def is_reached():
            statuses = self.get_statuses()
            return all(statuses[name].state == state for name in names)

        wait_until(is_reached, timeout=90, interval=0.1)

    def order_leader_first(self):
        """Return the members' names, starting with the leader's."""
        leader = wait_until(lambda: [name for name, status in self.get_statuses().items() if status.leader])[
            0
        ]
        return sorted(self.names, key=lambda name: name != leader)

    def copy_disk(self, name):
        """Return the path of a crash-consistent copy of the running member's data directory."""
        copy = tempfile.mkdtemp(dir=self.directory)
        self.send_signal(name, signal.SIGSTOP)
        shutil.copytree(
            self.get_data_directory(name), copy, ignore=shutil.ignore_patterns("*.tmp"), dirs_exist_ok=True
        )
        self.send_signal(name, signal.SIGCONT)
        return copy

    def replace_disk(self, name, copy=None):
        """Replace the stopped member's data directory with `copy`, or with nothing."""
        shutil.rmtree(self.get_data_directory(name), ignore_errors=True)
        if copy:
            os.rename(copy, self.get_data_directory(name))

    def arm_failpoint(self, name):
        """Make the first member that reaches the failpoint die. Return a function that says if one has."""
        path = self.failpoint_directory / f"member.{name}.kill"
        path.touch()
        return lambda: not path.exists() and len(self.get_pids()) < len(self.names)

    def check_recovery(self, *names):
        """Wait until `names`, by default all members, serve again, and check the workload's history."""
        self.wait_for_state("serving", *(names or self.names))
        self.workload.wait_for_progress()
        self.run(self.workload.check_history())


@contextlib.contextmanager
def start_member_cluster(directory, member_count=3, **workload_options):
    """Yield a serving `MemberCluster` with a running workload."""
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever)
    cluster = MemberCluster(directory, member_count, loop)

    async def close_connections():
        if cluster.workload:
            await cluster.workload.catalog.close()
        for server in cluster.proxies:
            server.close()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    thread.start()
    try:
        cluster.run(cluster.start_proxies())
        cluster.start_members(*cluster.names)
        cluster.wait_for_state("serving", *cluster.names)
        cluster.start_workload(**workload_options)
        yield cluster
    finally:
        cluster.kill_members(*cluster.names)
        cluster.run(close_connections())
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
