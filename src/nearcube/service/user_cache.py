"""The location of files that speed up or assist later commands, and may be deleted at any time."""

import os
from pathlib import Path


def get_cache_directory() -> Path:
    """Return nearcube's directory in the user's cache."""
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "nearcube"
