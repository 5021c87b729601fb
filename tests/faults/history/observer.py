"""Polls every controller separately, so that a stale or cut-off one is asked too."""

import random
import threading

from tests.faults.history.history import get_time

FINAL_STATES = ("done", "failed", "cancelled")


class Observer:
    """Records job lists and manifests. A reply equal to the last recorded one is left out."""

    def __init__(self, api, history):
        self._api, self._history = api, history
        self.variants = {}  # Of accepted jobs, by id.
        self.deleted_ids = set()  # Jobs whose deletion has been requested.
        self.final_states = {}
        self.manifests = {}
        self._last_replies = {}
        self._geoboxes = {}
        self._lock = threading.Lock()

    def list_retained_ids(self):
        return [job_id for job_id in list(self.variants) if job_id not in self.deleted_ids]

    def list_active_ids(self):
        return [job_id for job_id in self.list_retained_ids() if job_id not in self.final_states]

    def list_cells(self, job_id, state):
        return [cell for cell in self.manifests.get(job_id, {}).get("cells", []) if cell["state"] == state]

    def _record_reply(self, kind, start, **fields):
        key = kind, fields.get("job_id")
        with self._lock:
            if self._last_replies.get(key) != fields:
                self._last_replies[key] = fields
                self._history.add_event(kind, start, **fields)

    def _record_manifest(self, job_id, start, manifest):
        cells = {}
        for cell in manifest["cells"]:
            if self._geoboxes.get(cell["cell_id"]) != cell["geobox"]:
                self._history.add_event("geobox", cell_id=cell["cell_id"], geobox=cell["geobox"])
                self._geoboxes[cell["cell_id"]] = cell["geobox"]
            names = ("state", "reason", "message", "cube_stamp", "prediction_stamp")
            is_final = cell["state"] in FINAL_STATES
            cells[cell["cell_id"]] = {name: cell[name] for name in names} if is_final else None
        markers = {stamp: location["marker_digest"][:16] for stamp, location in manifest["objects"].items()}
        self._record_reply("manifest", start, job_id=job_id, cells=cells, markers=markers)
        self.manifests[job_id] = manifest

    def fetch_manifest(self, job_id):
        start = get_time()
        manifest = self._api.call_controller("GET", f"/v1/jobs/{job_id}/manifest")
        self._last_replies.pop(("manifest", job_id), None)
        self._record_manifest(job_id, start, manifest)
        return manifest

    def poll_controller(self, url):
        """Read the job list, the manifests of the active jobs, and that of one other job."""
        start, retained_ids, active_ids = get_time(), self.list_retained_ids(), self.list_active_ids()
        status, response = self._api.send_request("GET", f"{url}/v1/jobs", timeout=2)
        if status != 200:
            return
        jobs = {
            job["job_id"]: [job["state"], *map(job["cells"].get, ("total", "done", "failed")), job["error"]]
            for job in response.json()
            if job["kind"] == "build"
        }
        self._record_reply("job_list", start, jobs=jobs, retained_count=len(retained_ids))
        for job_id in active_ids + random.sample(retained_ids, min(1, len(retained_ids))):
            start = get_time()
            status, response = self._api.send_request("GET", f"{url}/v1/jobs/{job_id}/manifest", timeout=2)
            if status == 200:
                self._record_manifest(job_id, start, response.json())
            elif status == 404:
                self._record_reply("not_found", start, job_id=job_id, message=response.data.decode())
            elif status is None:
                return
            if status in (200, 409) and job_id in jobs and jobs[job_id][0] in FINAL_STATES:
                self.final_states[job_id] = jobs[job_id][0]
