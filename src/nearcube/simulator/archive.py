"""Starts a simulated archive as a child process and controls a running one."""

import os
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from shutil import copyfileobj
from typing import Any

import msgspec
import urllib3

from nearcube.errors import InvalidRequestError, UnavailableError
from nearcube.service.http import translate_transport_errors
from nearcube.simulator.settings import COLLECTION, ArchiveSettings, Conditions, Imagery, Transfer


class Archive:
    """A handle on the simulated archive whose STAC API is at `url`."""

    collection = COLLECTION
    profile = "sentinel-2-l2a"

    def __init__(self, url: str) -> None:
        self.url = url.rstrip("/")
        self._pool = urllib3.PoolManager(maxsize=8, retries=False)

    def set_conditions(self, **changes: object) -> Conditions:
        """Change the named fields of `Conditions` and return all of them."""
        return msgspec.convert(self._call_control("PATCH", "conditions", changes), Conditions)

    def reset_state(self) -> None:
        """Restore the default conditions and empty the transfer log."""
        self.set_conditions(**msgspec.structs.asdict(Conditions()))
        self.clear_transfers()

    def reprocess_scene(self, item_id: str) -> None:
        """List a newer processing of the item's acquisition, with a new id and other pixels."""
        self.set_conditions(reprocessed=[*self.set_conditions().reprocessed, item_id])

    def replace_file(self, item_id: str, band: str) -> None:
        """Give a file other bytes under the same URL."""
        self.set_conditions(replaced=[*self.set_conditions().replaced, f"{item_id}/{band}"])

    def get_transfers(self, start: int = 0) -> list[Transfer]:
        """Return the finished file requests in order of completion, from index `start`."""
        return msgspec.convert(self._call_control("GET", f"transfers?start={start}"), list[Transfer])

    def clear_transfers(self) -> None:
        """Empty the transfer log."""
        self._call_control("DELETE", "transfers")

    def get_items(self) -> list[dict[str, Any]]:
        """Return the listed items, oldest first, with hrefs that are exempt from conditions and the log."""
        return list(self._call_control("GET", "items"))

    def get_fields(self, bbox: tuple[float, float, float, float] | None = None) -> dict[str, Any]:
        """Return the labelled fields inside `bbox`, by default the archive's extent, as GeoJSON."""
        return dict(self._call_control("POST", "fields", {"bbox": bbox}))

    def generate_files(self) -> int:
        """Generate every file ahead of its first request and return their total size in bytes."""
        return int(self._call_control("POST", "generate"))

    def download_items(self, directory: Path) -> list[dict[str, Any]]:
        """Save each listed item and its files in `directory`/<item id>; return them with local hrefs."""

        def download_item(item: dict[str, Any]) -> dict[str, Any]:
            item_directory = directory.resolve() / item["id"]
            item_directory.mkdir(parents=True, exist_ok=True)
            for asset in item["assets"].values():
                path = item_directory / asset["href"].rpartition("/")[2]
                with path.open("wb") as file:
                    copyfileobj(self._send_request("GET", asset["href"]), file, 1 << 20)
                asset["href"] = str(path)
            item["links"] = []
            (item_directory / "item.json").write_bytes(msgspec.json.encode(item))
            return item

        with ThreadPoolExecutor(8) as executor:
            return list(executor.map(download_item, self.get_items()))

    def _send_request(self, method: str, url: str, body: object = None) -> urllib3.BaseHTTPResponse:
        data = None if body is None else msgspec.json.encode(body)
        with translate_transport_errors(url):
            response = self._pool.request(method, url, body=data, preload_content=False)
        if response.status != 200:
            error_type = InvalidRequestError if response.status == 400 else UnavailableError
            raise error_type(f"{method} {url} returned {response.status}: {response.data.decode()}")
        return response

    def _call_control(self, method: str, path: str, body: object = None) -> Any:
        return msgspec.json.decode(self._send_request(method, f"{self.url}/control/{path}", body).data)


@contextmanager
def start_archive(imagery: Imagery | None = None, **settings: Any) -> Iterator[Archive]:
    """Run an archive until the context, or this process, ends. `settings` are fields of `ArchiveSettings`."""
    encoded_settings = msgspec.json.encode(ArchiveSettings(imagery or Imagery(), **settings))
    command = [sys.executable, "-m", "nearcube.simulator"]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}  # Its idle threads spin after the import.
    with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdin and process.stdout
        try:
            process.stdin.write(encoded_settings + b"\n")
            process.stdin.flush()
            url = process.stdout.readline().decode().strip()
            if not url:
                raise UnavailableError(f"the simulated archive exited with status {process.wait()}")
            yield Archive(url)
        finally:
            process.terminate()
