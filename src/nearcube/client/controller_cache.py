"""The controller URLs that a cluster last announced, for clients that are configured with only one."""

import hashlib
from contextlib import suppress
from pathlib import Path

from nearcube.service.files import update_private_file
from nearcube.service.user_cache import get_cache_directory

# A client works without the cache. RuntimeError means that the user has no home directory.
_CACHE_ERRORS = (OSError, ValueError, RuntimeError)


class ControllerCache:
    """The entry is keyed by `token` too, so a new cluster at the same `url` does not inherit it."""

    def __init__(self, url: str, token: str) -> None:
        self._url = url
        self._key = hashlib.sha256(f"{url} {token}".encode()).hexdigest()
        self.urls: list[str] = []
        with suppress(*_CACHE_ERRORS):
            self.urls = self._get_path().read_text().split()

    def update_urls(self, urls: list[str]) -> None:
        """Store `urls` if they include the configured URL. Behind a tunnel they would name other hosts."""
        if self._url in urls and urls != self.urls:
            self.urls = urls
            with suppress(*_CACHE_ERRORS):
                if len(urls) > 1:
                    update_private_file(self._get_path(), "\n".join(urls).encode())
                else:
                    self._get_path().unlink()

    def _get_path(self) -> Path:
        return get_cache_directory() / "controllers-1" / self._key
