"""Seeded requests that overlap in cells, dates, bands and models."""

import hashlib
import json
from pathlib import Path

from tests.faults.history import model

# Inside the simulator's default extent. The middle ones cross from UTM zone 32 to 33.
REGIONS = [[round(west, 3), 48.006, round(west + 0.018, 3), 48.013] for west in (11.965, 11.98, 11.99, 12.0)]
SMALL_REGION = {"bbox": [11.99, 48.01, 11.991, 48.011]}
OPTIONS = {
    "region": [{"bbox": bbox} for bbox in REGIONS],
    "bands": [["B04"], ["B04", "B08"], ["B08", "B04"], ["B11", "B04"], ["NDVI"]],
    "mask": [{"keep": [4, 5, 6, 7]}, {"keep": [4]}, {"keep": [4, 5, 6, 7], "buffer": 40}, "none"],
    "composite": ["none", {"period": "month", "method": "median"}, {"period": "month", "method": "mean"}],
}
ENTRY_POINTS = ["predict_nonce"] * 4 + ["predict_raster"] * 2 + ["predict_or_raise", None]
CUBE_FIELDS = ("source", "dates", "bands", "mask", "composite")
MODEL_FIELDS = ("entry_point", "revision", "parameter")


def get_label(variant, fields=CUBE_FIELDS + MODEL_FIELDS):
    """Return a digest of `fields`: by default, everything but the region."""
    return hashlib.sha256(json.dumps([variant[name] for name in fields]).encode()).hexdigest()[:12]


class RequestFactory:
    """Draws variants, which are flat descriptions of requests, and turns them into requests."""

    def __init__(self, directory, dates, source_prefix, log_address):
        self.dates, self._directory, self._log_address = dates, directory, log_address
        self.sources = {name: f"{source_prefix}-{name}" for name in ("ranges", "patched", "mirror", "local")}
        self.imported_dates = []
        for revision in range(2):
            code = Path(model.__file__).read_text().replace("REVISION = 0", f"REVISION = {revision}")
            self._get_model_path(revision).parent.mkdir(parents=True)
            self._get_model_path(revision).write_text(code)

    def _get_model_path(self, revision):
        return self._directory / "models" / str(revision) / "model.py"

    def create_base_variant(self, **changes):
        variant = {name: values[0] for name, values in OPTIONS.items()}
        variant.update(source=self.sources["ranges"], dates={"start": self.dates[1], "end": self.dates[-3]})
        return variant | {"entry_point": "predict_nonce", "revision": 0, "parameter": 0} | changes

    def mutate_variant(self, variant, generator):
        """Change up to three fields, so that many pairs of requests differ in exactly one."""
        date_ranges = [{"start": start, "end": end} for start in self.dates[:3] for end in self.dates[-4:]]
        options = OPTIONS | {
            "source": list(self.sources.values())[: 4 if self.imported_dates else 3],
            "dates": date_ranges,
            "entry_point": ENTRY_POINTS,
            "revision": range(2),
            "parameter": range(3),
        }
        names = generator.choices([*options, "source", "dates", "dates"], k=generator.choice([1, 1, 2, 3]))
        variant = variant | {name: generator.choice(options[name]) for name in names}
        if variant["source"] == self.sources["local"]:
            variant["dates"] = {"start": self.imported_dates[0], "end": self.imported_dates[-1]}
        return variant

    def list_neighbours(self, variant):
        """Return a variant for each stamped field, which differs from the base `variant` only in that."""
        changes = [(name, OPTIONS[name][1]) for name in ("bands", "mask", "composite")]
        changes += [("mask", OPTIONS["mask"][2]), ("composite", OPTIONS["composite"][2])]
        changes += [("dates", variant["dates"] | {key: self.dates[3]}) for key in ("start", "end")]
        changes += [("revision", 1), ("parameter", 1), ("entry_point", "predict_or_raise")]
        return [variant | {name: value} for name, value in changes]

    def is_stable(self, variant):
        """Return whether the granule versions of `variant` stay the same during the run."""
        return self.dates[0] < variant["dates"]["start"] and variant["dates"]["end"] < self.dates[-2]

    def create_request(self, variant):
        request = {name: variant[name] for name in ("region", *CUBE_FIELDS)}
        request["grid"] = {"cell_size": [60, 55]}
        if entry_point := variant["entry_point"]:
            params = {"parameter": variant["parameter"]}
            if entry_point == "predict_nonce":
                params.update(label=get_label(variant), log_address=self._log_address)
            path = str(self._get_model_path(variant["revision"]))
            request["model"] = {"path": path, "entry_point": entry_point, "params": params}
        return request
