"""A member's data directory: its promised generation, and one etcd data directory for each join."""

import logging
import secrets
import shutil
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

import msgspec

from nearcube.catalog.etcd_endpoint import get_generation
from nearcube.cluster.member.protocol import LogPosition
from nearcube.cluster.member.wal import DamagedLogError, read_position
from nearcube.errors import NearcubeError
from nearcube.service.files import create_private_directory, update_private_file
from nearcube.spec.encoding import Record

logger = logging.getLogger(__name__)

LAYOUT_VERSION = 1


class _MemberFile(Record, frozen=True):
    version: int
    generation: int


@dataclass(frozen=True)
class DiskContents:
    """The most advanced readable log of a member."""

    etcd_directory: Path | None = None
    position: LogPosition | None = None
    generation: int = 0  # The highest promised or found in a log.
    damaged: bool = False  # Some log is unusable, so a more advanced one may have existed.


class MemberDisk:
    """The directory `root`. A join never overwrites the previous log, so interrupting it loses nothing."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self._member_path = root / "member.json"

    def read_contents(self, unusable_directories: Collection[Path] = ()) -> DiskContents:
        """Read the logs, while etcd is stopped."""
        generation = self._read_generation()
        logs = []
        damaged = False
        for directory in self.root.glob("etcd-*"):
            try:
                if directory in unusable_directories:
                    raise DamagedLogError(f"etcd repeatedly failed to recover from {directory}")
                if position := read_position(directory):
                    logs.append((position, directory))
            except (DamagedLogError, OSError) as error:
                logger.error("Ignoring a damaged log: %s", error)
                damaged = True
        if not logs:
            return DiskContents(generation=generation, damaged=damaged)
        position, directory = max(logs)
        return DiskContents(directory, position, max(generation, get_generation(position.term)), damaged)

    def _read_generation(self) -> int:
        try:
            member_file = msgspec.json.decode(self._member_path.read_bytes(), type=_MemberFile)
        except (FileNotFoundError, ValueError):
            return 0  # As on an empty disk: the other members hold the same promise.
        if member_file.version > LAYOUT_VERSION:
            raise NearcubeError(
                f"{self.root} has layout version {member_file.version};"
                f" this release reads up to {LAYOUT_VERSION}"
            )
        return member_file.generation

    def write_generation(self, generation: int) -> None:
        """Durably record the promise of `generation`."""
        update_private_file(self._member_path, msgspec.json.encode(_MemberFile(LAYOUT_VERSION, generation)))

    def create_etcd_directory(self, kept_directory: Path | None) -> Path:
        """Delete every etcd data directory but `kept_directory`, and return a new one."""
        for directory in self.root.glob("etcd-*"):
            if directory != kept_directory:
                # Renamed first, so that a partly deleted directory is never taken for a log.
                directory.rename(self.root / f"deleted-{directory.name}")
        for directory in self.root.glob("deleted-*"):
            shutil.rmtree(directory)
        directory = self.root / f"etcd-{secrets.token_hex(4)}"
        create_private_directory(directory / "member" / "snap")  # etcd does not fsync these directories.
        return directory
