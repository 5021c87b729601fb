"""What the concurrent clients do before, during and after the faults."""

import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import msgspec

from nearcube.client.request_files import prepare_submission
from nearcube.errors import UnavailableError
from tests.faults.history.api import RECOVERY_TIMEOUT
from tests.faults.history.history import poll_until
from tests.faults.history.imagery import NORMAL_CONDITIONS
from tests.faults.history.observer import Observer
from tests.faults.history.readers import Reader
from tests.faults.history.requests import OPTIONS, SMALL_REGION
from tests.support.cluster import run_cli

MAX_CONNECTIONS = 4
MAX_ACTIVE_JOBS = 8
MAX_RETRY_COUNT = 6  # Each retry can discover another changed granule.


class Workload:
    """The clients' operations. One with `is_required` runs when the cluster has no excuse to fail it."""

    def __init__(self, api, history, archive, requests):
        self.api, self.history, self.archive, self._requests = api, history, archive, requests
        self.observer = Observer(api, history)
        self._reader = Reader(api, self.observer, history, archive.directory)
        self._recent_variant = requests.create_base_variant()
        self._first_job_ids = []
        self._pending_imports = [archive.dates[1], "gaps", archive.dates[2], archive.dates[3]]

    def register_sources(self, archive_url):
        for role, name in self._requests.sources.items():
            source = {"name": name, "profile": "sentinel-2-l2a", "whole_granules": role == "mirror"}
            if role != "local":
                source.update(url=archive_url, collection="sentinel-2-l2a", max_connections=MAX_CONNECTIONS)
            self.api.call_controller("PUT", f"/v1/sources/{name}", json=source)
        job_ids = [job["job_id"] for job in self.api.call_controller("GET", "/v1/jobs")]
        self.history.add_event("earlier_jobs", job_ids=job_ids)

    def submit_job(self, variant, retried_id=None, key=None):
        """Submit `variant`, or retry the job `retried_id`, until the cluster answers. Return the job id."""
        key = key or uuid.uuid4().hex
        fields = {"variant": variant, "key": key, "is_stable": self._requests.is_stable(variant)}
        with self.history.record_operation("submit", retried_id=retried_id, **fields) as event:
            path, options = f"/v1/jobs/{retried_id}/retry", {"headers": {"Idempotency-Key": key}}
            if not retried_id:
                path, submission = "/v1/jobs", prepare_submission(self._requests.create_request(variant))
                if submission.bundle:
                    options["fields"] = {"request": submission.request_json, "bundle": submission.bundle}
                else:
                    options["json"] = msgspec.json.decode(submission.request_json)
            event["job_id"] = self.api.call_controller("POST", path, **options)["job_id"]
        if job_id := event.get("job_id"):
            self.observer.variants[job_id] = variant
        return job_id

    def wait_for_jobs(self, job_ids):
        with self.history.record_operation("wait", is_required=True):
            if not poll_until(lambda: self.observer.final_states.keys() >= set(job_ids), RECOVERY_TIMEOUT):
                stuck_ids = set(job_ids) - self.observer.final_states.keys()
                statuses = [self.api.call_controller("GET", f"/v1/jobs/{job_id}") for job_id in stuck_ids]
                cluster = self.api.call_controller("GET", "/v1/cluster")
                self.history.add_event("diagnosis", jobs=statuses, cluster=cluster)
                raise TimeoutError(f"{len(stuck_ids)} jobs are stuck, such as {statuses[0]}")

    def collect_garbage(self, evict_tiles):
        with self.history.record_operation("gc", evict_tiles=evict_tiles) as event:
            event["reply"] = self.api.call_controller("POST", "/v1/gc", json={"evict_tiles": evict_tiles})

    def verify_objects(self):
        with self.history.record_operation("verify") as event:
            event["reply"] = self.api.call_controller("POST", "/v1/verify", json={}, timeout=60)

    def _record_transfers(self, kind, start_index=0):
        transfers = msgspec.to_builtins(self.archive.archive.get_transfers(start_index))
        latency = NORMAL_CONDITIONS["latency"]
        self.history.add_event(kind, transfers=transfers, max_connections=MAX_CONNECTIONS, latency=latency)

    def run_first_jobs(self):
        """Run overlapping cold jobs without faults, and count each artifact's copies when it is done."""
        variants = [
            self._requests.create_base_variant(region=OPTIONS["region"][index], bands=OPTIONS["bands"][bands])
            for index, bands in ((1, 0), (2, 0), (2, 1))
        ]
        with ThreadPoolExecutor() as executor:
            self._first_job_ids = list(executor.map(self.submit_job, variants))
        copy_counts = {}

        def count_new_copies():
            is_finished = not self.observer.list_active_ids()
            for job_id in self._first_job_ids:
                for stamp, location in self.observer.manifests.get(job_id, {}).get("objects", {}).items():
                    if stamp not in copy_counts:
                        copy_counts[stamp] = self._reader.count_copies(location)
            return is_finished

        poll_until(count_new_copies, RECOVERY_TIMEOUT)
        self.wait_for_jobs(self._first_job_ids)
        self.history.add_event("copies", counts=copy_counts)
        self._record_transfers("fault_free_transfers")
        self._reader.download_job(self._first_job_ids[0], is_required=True)

    def run_new_model(self):
        self.wait_for_jobs([self.submit_job(self._requests.create_base_variant(parameter=uuid.uuid4().hex))])

    def run_probe_job(self):
        """Require that a new job finishes, and that a saved one can be read."""
        self.run_new_model()
        self._reader.download_job(self._first_job_ids[0], is_required=True)

    def run_job_cycle(self, generator):
        """Submit one job, and perhaps repeat, cancel, retry or delete it."""
        if len(self.observer.list_active_ids()) >= MAX_ACTIVE_JOBS:
            return
        variant = self._recent_variant = self._requests.mutate_variant(self._recent_variant, generator)
        key = uuid.uuid4().hex
        job_id = self.submit_job(variant, key=key)
        if generator.random() < 0.2:
            self.submit_job(variant, key=key)
        if generator.random() < 0.15:
            time.sleep(generator.uniform(0, 1.5))
            with self.history.record_operation("cancel", job_id=job_id):
                self.api.call_controller("POST", f"/v1/jobs/{job_id}/cancel", accepted_statuses=[409])
        if not (state := poll_until(lambda: self.observer.final_states.get(job_id), 8)):
            return
        if state != "done" and generator.random() < 0.6:
            self.submit_job(variant, retried_id=job_id)
        if generator.random() < 0.35:
            self.observer.deleted_ids.add(job_id)
            with self.history.record_operation("delete", job_id=job_id):
                self.api.call_controller("DELETE", f"/v1/jobs/{job_id}", accepted_statuses=[404])
            self.collect_garbage(evict_tiles=generator.random() < 0.5)

    def run_read(self, generator):
        """Read from any job, even one that is running or that another client is about to delete."""
        job_ids = self.observer.list_retained_ids()
        job_id = generator.choice(generator.choice([job_ids, job_ids[-5:]]))
        if not (cells := self.observer.list_cells(job_id, "done")):
            return
        method = generator.choice(["open", "open", "download", "export"])
        if method == "export" and job_id in self.observer.final_states and cells[0]["prediction_stamp"]:
            self._reader.export_job(job_id)
        elif method == "download":
            self._reader.download_job(job_id)
        else:
            self._reader.open_cell(job_id, generator.choice(cells))

    def run_import(self):
        """Import the next date into the source without an archive, or the gaps into the patched source."""
        if not self._pending_imports:
            return
        name = self._pending_imports[0]
        source = self._requests.sources["patched" if name == "gaps" else "local"]
        path = self.archive.write_gap_files() if name == "gaps" else self.archive.write_item_collection(name)
        with self.history.record_operation("import", name=name, source=source):
            environment = {"NEARCUBE_CONFIG": str(self.api.config_path)}
            arguments = "store", "import", "--source", source, path
            result = run_cli(*arguments, environment=environment, expected_status=None)
            if result.returncode:
                is_clean_error = result.returncode == 1 and "Traceback" not in result.stderr
                raise (UnavailableError if is_clean_error else RuntimeError)(result.stderr)
            self._pending_imports.pop(0)
            if name != "gaps":
                self._requests.imported_dates.append(name)

    def _retry_changed_job(self):
        def has_changed_source(job_id):
            return any(
                cell["reason"] == "source_changed" for cell in self.observer.list_cells(job_id, "failed")
            )

        with self.history.record_operation("retry_after_change", is_required=True):
            job_id = next(filter(has_changed_source, self.observer.list_retained_ids()), None)
            for _ in range(MAX_RETRY_COUNT):
                if not has_changed_source(job_id):
                    return
                job_id = self.submit_job(self.observer.variants[job_id], retried_id=job_id)
                self.wait_for_jobs([job_id])
                self.observer.fetch_manifest(job_id)
            raise RuntimeError(f"job {job_id} fails as source_changed after {MAX_RETRY_COUNT} retries")

    def _count_all_copies(self):
        counts = {}

        def count_missing_copies():
            for job_id in self.observer.list_retained_ids():
                for stamp, location in self.observer.fetch_manifest(job_id)["objects"].items():
                    if counts.get(stamp, 0) < 2:
                        counts[stamp] = self._reader.count_copies(location)
            return min(counts.values()) >= 2

        with self.history.record_operation("copies", counts=counts, is_required=True):
            poll_until(count_missing_copies, RECOVERY_TIMEOUT, 3)

    def run_final_audit(self):
        """Require that everything accepted is final, replicated, readable and reused."""
        self.wait_for_jobs(self.observer.list_retained_ids())
        self._retry_changed_job()
        self.collect_garbage(evict_tiles=True)
        if dates := self._requests.imported_dates:
            source, date_range = self._requests.sources["local"], {"start": dates[0], "end": dates[-1]}
            bands = ["B04", "B08", "B11"]
            variant = self._requests.create_base_variant(source=source, dates=date_range, bands=bands)
            self.wait_for_jobs([self.submit_job(variant)])
        variant = self._requests.create_base_variant(region=SMALL_REGION, entry_point="predict_raster")
        self.wait_for_jobs(list(map(self.submit_job, [variant, *self._requests.list_neighbours(variant)])))
        self._count_all_copies()
        for job_id in self.observer.list_retained_ids():
            self._reader.download_job(job_id, is_required=True)
            with self.history.record_operation("fetch_plan", job_id=job_id, is_required=True) as event:
                event["plan"] = self.api.call_controller("GET", f"/v1/jobs/{job_id}/fetch-plan")
        start_index = len(self.archive.archive.get_transfers())
        variants = [
            self.observer.variants[job_id]
            for job_id in self.observer.list_retained_ids()
            if self.observer.final_states.get(job_id) == "done"
        ]
        variants = list(filter(self._requests.is_stable, variants))
        self.wait_for_jobs(
            list(map(self.submit_job, random.Random(0).sample(variants, min(5, len(variants)))))
        )
        self._record_transfers("rerun_transfers", start_index)
        self.verify_objects()
