"""The archive's role in a run: permanent gaps, changed granules, transport faults and the oracle's copies.

The first acquisition date has the gaps, and only the last two dates ever change. A request for the dates
between them therefore has one right answer during the whole run.
"""

import json
import time

import urllib3

from tests.faults.history.history import poll_until
from tests.support.oracle import select_latest_processings

ASSETS = {"B04": "red", "B08": "nir", "B11": "swir16", "SCL": "scl"}
GAP_BAND = "B08"
MAX_CHANGE_COUNT = 3  # The pixel check tries every subset of the changes.
NORMAL_CONDITIONS = {
    "latency": 0.02,
    "outage": False,
    "search_outage": False,
    "max_connections": None,
    "error_fraction": 0,
    "truncate_fraction": 0,
    "stall_fraction": 0,
    "corrupted": [],
    "max_page_size": 20,
}
FAULT_CONDITIONS = {
    "outage": {"outage": True},
    "search_outage": {"outage": True, "search_outage": True},
    "throttle": {"max_connections": 1},
    "server_error": {"error_fraction": 0.3},
    "truncate": {"truncate_fraction": 0.3},
    "stall": {"stall_fraction": 0.1, "stall_seconds": 6},
}
FAULT_EVIDENCE = {
    "outage": lambda transfer: transfer.status == 503,
    "throttle": lambda transfer: transfer.status == 429,
    "server_error": lambda transfer: transfer.status == 500,
    "truncate": lambda transfer: transfer.sent_bytes < transfer.end - transfer.start,
    "stall": lambda transfer: transfer.finished_at - transfer.started_at > 2,
}
ARCHIVE_FAULTS = (*FAULT_CONDITIONS, "corrupt", "replace", "replace", "reprocess")


def get_date(item):
    return item["properties"]["datetime"][:10]


class CheckedArchive:
    """Controls `archive`, and keeps every revision of its files under `directory`/imagery."""

    def __init__(self, archive, directory, history):
        self.archive, self.directory, self._history = archive, directory, history
        self._pool = urllib3.PoolManager()
        self._changed_ids = []
        archive.reset_state()
        self.items = [self._save_item(item, "original") for item in archive.get_items()]
        self.dates = sorted(set(map(get_date, self.items)))
        self.gap_items = [item for item in self.items if get_date(item) == self.dates[0]][::2]
        latest_items = select_latest_processings(self.items)
        self._mutable_ids = [item["id"] for item in latest_items if get_date(item) in self.dates[-2:]]
        missing = [f"{item['id']}/{GAP_BAND}" for item in self.gap_items]
        archive.set_conditions(**NORMAL_CONDITIONS, missing=missing)
        history.add_event(
            "archive",
            items=self.items,
            gaps=[[item["id"], ASSETS[GAP_BAND]] for item in self.gap_items],
            first_mutable_date=self.dates[-2],
        )

    def _save_item(self, item, revision_name):
        """Copy the files of `item`, and return it with hrefs relative to the run's directory."""
        item = item | {"links": [], "assets": {key: item["assets"][key] for key in ASSETS.values()}}
        for key, asset in item["assets"].items():
            path = self.directory / "imagery" / revision_name / item["id"] / f"{key}.tif"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(self._pool.request("GET", asset["href"]).data)
            asset["href"] = str(path.relative_to(self.directory))
        return item

    def write_item_collection(self, date):
        """Return the path of an ItemCollection of `date`, for `store import`."""
        features = [item for item in self.items if get_date(item) == date]
        path = self.directory / f"import-{date}.json"
        path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
        return path

    def write_gap_files(self):
        """Return a directory with the missing granules, named as a fetch plan asks."""
        for item in self.gap_items:
            path = self.directory / "imagery" / "gaps" / item["id"] / f"{ASSETS[GAP_BAND]}.tif"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes((self.directory / item["assets"][ASSETS[GAP_BAND]]["href"]).read_bytes())
        return self.directory / "imagery" / "gaps"

    def inject_fault(self, name, generator):
        """Apply the archive fault `name`, and record whether the transfer log shows its effect."""
        with self._history.record_operation("fault", name=f"archive_{name}", role="archive") as event:
            if name == "replace":
                event["is_effective"] = self._replace_during_fetch(generator)
            elif name == "reprocess":
                event["is_effective"] = self.change_item(generator.choice(self._mutable_ids), None)
            else:
                event["is_effective"] = self._degrade_transfers(name, generator)

    def _degrade_transfers(self, name, generator):
        start_index = len(self.archive.get_transfers())
        corrupted = [f"{item_id}/B04" for item_id in generator.sample(self._mutable_ids, 3)]
        self.archive.set_conditions(**FAULT_CONDITIONS.get(name, {"corrupted": corrupted}))
        time.sleep(generator.uniform(2, 4))
        search_status = self._pool.request("GET", f"{self.archive.url}/search?limit=1", retries=False).status
        self.archive.set_conditions(**NORMAL_CONDITIONS)
        if name == "search_outage":
            return search_status == 503
        is_affected = FAULT_EVIDENCE.get(name, lambda transfer: transfer.granule in corrupted)
        timeout = 6 if name == "stall" else 0
        return poll_until(lambda: any(map(is_affected, self.archive.get_transfers(start_index))), timeout)

    def _find_partial_transfer(self, start_index):
        """Return the latest range request for a granule that may still change."""
        for transfer in reversed(self.archive.get_transfers(start_index)):
            is_partial = transfer.status == 206 and transfer.sent_bytes < transfer.file_size
            if is_partial and transfer.item_id in set(self._mutable_ids) - set(self._changed_ids):
                return transfer
        return None

    def _replace_during_fetch(self, generator):
        start_index = len(self.archive.get_transfers())
        if transfer := poll_until(lambda: self._find_partial_transfer(start_index), 5, 0.005):
            return self.change_item(transfer.item_id, transfer.band)
        return self.change_item(generator.choice(self._mutable_ids), "B04")

    def replace_fetched_granule(self):
        """Replace a granule of which the cluster has fetched a range; return whether there was one."""
        transfer = self._find_partial_transfer(0)
        return bool(transfer) and self.change_item(transfer.item_id, transfer.band, MAX_CHANGE_COUNT + 2)

    def change_item(self, item_id, band, max_change_count=MAX_CHANGE_COUNT):
        """Replace the file of `band`, or reprocess the scene if that is None."""
        if item_id in self._changed_ids or len(self._changed_ids) >= max_change_count:
            return False
        self._changed_ids.append(item_id)
        with self._history.record_operation("change", band=band, is_required=True) as event:
            if band:
                self.archive.replace_file(item_id, band)
            else:
                self.archive.reprocess_scene(item_id)
            acquisition = item_id.rsplit("_", 2)[0]
            latest_items = select_latest_processings(self.archive.get_items())
            item = next(item for item in latest_items if item["id"].startswith(acquisition))
            event["item"] = self._save_item(item, "changed")
        return True
