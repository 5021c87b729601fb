"""The documented HTTP API without the product's client, so that every reply is seen as it was sent."""

import itertools
import time
import tomllib

import urllib3

from tests.faults.history.history import get_time

RECOVERY_TIMEOUT = 150  # Seconds after which an operation counts as stuck.
RETRY_STATUSES = (None, 503, 507)


class Api:
    """Calls the cluster in the client configuration `config_path`."""

    def __init__(self, config_path, history):
        self.config_path, self._history = config_path, history
        config = tomllib.loads(config_path.read_text())
        self.urls = list(dict.fromkeys([config["url"], *config.get("urls", [])]))
        self._token = config["token"]
        ca_file = str(config_path.parent / config["ca_file"]) if "ca_file" in config else None
        self._pool = urllib3.PoolManager(num_pools=32, maxsize=16, retries=False, ca_certs=ca_file)
        self._url_cycle = itertools.cycle(self.urls)
        self._failure_times = {}

    def _select_url(self):
        """Return the next controller, preferring one without a transport fault in the last 10 s."""
        for url in itertools.islice(self._url_cycle, len(self.urls) + 1):
            if get_time() - self._failure_times.get(url, 0) > 10:
                break
        return url

    def send_request(self, method, url, headers=None, timeout=5, **options):
        """Return the status and the response, or two Nones after a transport fault."""
        headers = {"Authorization": f"Bearer {self._token}"} | (headers or {})
        timeouts = urllib3.Timeout(connect=1, read=timeout)
        try:
            response = self._pool.request(method, url, headers=headers, timeout=timeouts, **options)
        except urllib3.exceptions.HTTPError:
            return None, None
        if response.status >= 300 and response.status not in (404, 409, *RETRY_STATUSES):
            message = f"{method} {url}: {response.status} {response.data[:500]}"
            self._history.add_event("unexpected_status", message=message)
        return response.status, response

    def call_controller(self, method, path, accepted_statuses=(), timeout=20, **options):
        """Return the JSON reply, trying the controllers in turn for as long as the API asks for a retry."""
        deadline = get_time() + RECOVERY_TIMEOUT
        while get_time() < deadline:
            url = self._select_url()
            status, response = self.send_request(method, url + path, timeout=timeout, **options)
            if status is None:
                self._failure_times[url] = get_time()
            if status not in RETRY_STATUSES:
                if status >= 300 and status not in accepted_statuses:
                    raise RuntimeError(f"{method} {path}: {status} {response.data[:500]}")
                return response.json()
            time.sleep(0.2)
        raise TimeoutError(f"{method} {path}: {response and response.data} after {RECOVERY_TIMEOUT} s")
