"""Repeated, checked builds of full-size cells on one cluster."""

from collections import defaultdict
from contextlib import contextmanager

from benchmarks import harness
from benchmarks.workloads import PRODUCTS
from nearcube.simulator.archive import start_archive


class Session:
    """A cluster, its archive, and the measured runs by name."""

    def __init__(self, options, cluster, archive):
        self.cluster = cluster
        self.archive = archive
        self.checker = harness.AnswerChecker(archive.get_items(), options)
        self.runs = defaultdict(list)
        cluster.add_source(archive)

    def warm_up(self, request):
        """Build ten days of each product, so that no measured run includes imports or compilation."""
        request = request | {"dates": {"start": request["dates"]["start"], "end": "2024-01-10"}}
        for product in PRODUCTS.values():
            self.cluster.client.submit(request | product).wait(progress=False)
        self.cluster.delete_results(evict_tiles=True)

    def measure_build(self, name, request, *, is_resident=True):
        """Run a job, check its answers and its use of the archive, and record it as a run of `name`."""
        self.archive.clear_transfers()
        job, usage = self.cluster.measure_job(request)
        usage["fetched_mb"] = sum(transfer.sent_bytes for transfer in self.archive.get_transfers()) / 1e6
        usage["written_mb"] = sum(location.size for location in job.get_manifest().objects.values()) / 1e6
        self.record_run(name, usage)
        assert (usage["fetched_mb"] == 0) == is_resident, f"{name} fetched {usage['fetched_mb']} MB"
        self.checker.check_job(job, request)
        self.cluster.sync_files()
        return job

    def record_run(self, name, usage):
        harness.log_progress(f"{name}: {harness.format_json(usage)}")
        self.runs[name].append(usage)

    def summarize_runs(self):
        return {name: harness.summarize_runs(runs) for name, runs in self.runs.items()}


@contextmanager
def start_session(options, workload, node_count=1, **archive_settings):
    """Yield a `Session` with generated imagery, warm processes and an empty store."""
    with start_archive(workload.imagery, process_count=options.cores, **archive_settings) as archive:
        archive.generate_files()
        with harness.start_cluster(options, node_count=node_count) as cluster:
            session = Session(options, cluster, archive)
            session.warm_up(workload.request)
            yield session


def compute_ratios(summary, base_summary):
    """Return the ratios of the median wall and CPU times of two summaries."""
    return {
        name: summary[name]["median"] / base_summary[name]["median"]
        for name in ("wall_seconds", "cpu_seconds")
    }


def add_workload_options(parser, *, has_products=True):
    parser.add_argument(
        "--side", type=int, default=10, help="the region is a square of this many cells across"
    )
    parser.add_argument("--dates", type=int, default=48, help="number of acquisitions, 5 days apart")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each measurement")
    if has_products:
        parser.add_argument(
            "--products", nargs="+", choices=PRODUCTS, default=list(PRODUCTS), help="kinds of cube"
        )
