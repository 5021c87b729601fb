"""Bugs that the checker must find. Each is an edit to a copy of the source, which only the daemons import."""

import shutil
from pathlib import Path

import nearcube

# Name: file, original text, replacement.
PLANTED_BUGS = {
    "marker_before_data": ("storage/store.py", "os.fsync(file.fileno())", "pass"),
    "no_fencing": ("storage/committer.py", "catalog.commit, conditions,", "catalog.commit, {},"),
    "stamp_without_model_code": (
        "spec/encoding.py",
        "blake3.blake3(data)",
        """blake3.blake3(__import__("re").sub(b'^({"algorithm".*)"bundle":"[0-9a-f]+"', rb"\\1", data))""",
    ),
    "done_before_second_copy": ("storage/committer.py", "replica_count > 1", "replica_count > 2"),
}


def plant_bug(name, directory):
    """Copy the package into `directory`, with the bug `name`."""
    relative_path, original_text, replacement = PLANTED_BUGS[name]
    path = shutil.copytree(Path(nearcube.__file__).parent, directory / "nearcube") / relative_path
    assert path.read_text().count(original_text) == 1, f"{relative_path} has changed; update the bug {name}"
    path.write_text(path.read_text().replace(original_text, replacement))
