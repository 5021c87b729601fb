"""Reading and extending the write-ahead log of a stopped etcd.

etcd offers no way to learn a log's last entry without starting the member, which lets it vote. A segment is a
sequence of frames: a little-endian length with the padding in its top byte, and a protobuf `Record` whose
CRC-32C continues that of the previous record. The format is the same from etcd 3.4 on.
"""

import itertools
import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import google_crc32c
from google.protobuf import descriptor_pb2, message, message_factory

from nearcube.cluster.member.protocol import LogPosition
from nearcube.errors import NearcubeError
from nearcube.service.files import write_private_file

_METADATA, _ENTRY, _HARD_STATE, _CRC, _SNAPSHOT = range(1, 6)  # Values of `Record.type`.
_CONFIGURATION_CHANGE = 1  # Value of `Entry.type`.
_ALIGNMENT = 8
_SECTOR_BYTES = 512

# Fields in the order of their numbers. `data` is bytes and the others are integers.
_MESSAGE_FIELDS = {
    "Record": ("type", "crc", "data"),
    "Metadata": ("member_id", "cluster_id"),
    "Entry": ("type", "term", "index", "data"),
    "HardState": ("term", "vote", "commit"),
    "Snapshot": ("index", "term"),
    "ConfChange": ("id", "type", "member_id", "data"),
}


def _create_message_types() -> dict[str, Any]:
    file = descriptor_pb2.FileDescriptorProto(name="etcd_wal.proto")
    for message_name, field_names in _MESSAGE_FIELDS.items():
        message_type = file.message_type.add(name=message_name)
        for number, name in enumerate(field_names, 1):
            field = message_type.field.add(name=name, number=number)
            field.type = field.TYPE_BYTES if name == "data" else field.TYPE_UINT64
    return dict(message_factory.GetMessages([file]))


_MESSAGES = _create_message_types()


class DamagedLogError(NearcubeError):
    """A log has an invalid record that an interrupted write cannot explain."""


@dataclass
class _Segment:
    """What the valid frames of a segment hold."""

    size: int = 0
    crc: int = 0
    member_id: int = 0
    cluster_id: int = 0
    last_entry: tuple[int, int] | None = None  # Term and index.
    last_snapshot: tuple[int, int] = (0, 0)


def _is_torn(content: bytes, start: int, end: int) -> bool:
    """Return whether part of `content[start:end]` never reached the disk."""
    boundaries = [
        start,
        *range(start + _SECTOR_BYTES - start % _SECTOR_BYTES, min(end, len(content)), _SECTOR_BYTES),
        end,
    ]
    return end > len(content) or any(
        not any(content[low:high]) for low, high in itertools.pairwise(boundaries)
    )


def _read_records(path: Path) -> Iterator[tuple[Any, int]]:
    """Yield each verified record of a segment with the offset of its end."""
    content = path.read_bytes()
    end = crc = 0
    while header := int.from_bytes(content[end : end + _ALIGNMENT], "little"):
        size = header % (1 << 56)
        start = end + _ALIGNMENT
        end = start + size + -size % _ALIGNMENT
        try:
            record = _MESSAGES["Record"].FromString(content[start : start + size])
            crc = record.crc if record.type == _CRC else google_crc32c.extend(crc, record.data)
            is_valid = record.crc == crc and _METADATA <= record.type <= _SNAPSHOT and end <= len(content)
        except message.DecodeError:
            is_valid = False
        if not is_valid:
            if _is_torn(content, start, end):
                return
            raise DamagedLogError(f"{path} has an invalid record at offset {start}")
        yield record, end


def _read_segment(path: Path) -> _Segment:
    segment = _Segment()
    for record, end in _read_records(path):
        segment.size, segment.crc = end, record.crc
        if record.type == _ENTRY:
            entry = _MESSAGES["Entry"].FromString(record.data)
            segment.last_entry = (entry.term, entry.index)
        elif record.type == _SNAPSHOT:
            snapshot = _MESSAGES["Snapshot"].FromString(record.data)
            segment.last_snapshot = max(segment.last_snapshot, (snapshot.term, snapshot.index))
        elif record.type == _METADATA:
            metadata = _MESSAGES["Metadata"].FromString(record.data)
            segment.member_id, segment.cluster_id = metadata.member_id, metadata.cluster_id
    return segment


def list_segments(etcd_directory: Path) -> list[Path]:
    """Return the log's segment files, oldest first."""
    return sorted((etcd_directory / "member" / "wal").glob("*.wal"))


def read_position(etcd_directory: Path) -> LogPosition | None:
    """Return the position of the log in etcd's data directory, or None if it has no entry."""
    positions = []
    for segment in map(_read_segment, reversed(list_segments(etcd_directory))):
        # A snapshot received from the leader is ahead of the entries that precede it.
        term, index = max(segment.last_entry or (0, 0), segment.last_snapshot)
        if index:
            positions.append(LogPosition(term, index, segment.cluster_id))
        if segment.last_entry:
            break
    return max(positions, default=None)


def commit_log(etcd_directory: Path, term: int) -> None:
    """Atomically mark the whole log as committed, move it to `term`, and make its owner a voter.

    `--force-new-cluster` discards the entries after the stored commit index. That index lags and is not
    fsynced, so acknowledged writes would be lost. It also panics on a log whose owner is not a voter. etcd
    ignores whichever of the two appended membership changes does not apply.
    """
    position = read_position(etcd_directory)
    if position is None:
        raise DamagedLogError(f"{etcd_directory} holds no log")
    path = list_segments(etcd_directory)[-1]
    segment = _read_segment(path)
    records = []
    index = position.index
    for change in ({"peerURLs": ["https://127.0.0.1:0"]}, {"isPromote": True}):
        index += 1
        context = json.dumps({"id": segment.member_id, **change}).encode()
        data = _MESSAGES["ConfChange"](member_id=segment.member_id, data=context).SerializeToString()
        records.append(
            (_ENTRY, _MESSAGES["Entry"](type=_CONFIGURATION_CHANGE, term=term, index=index, data=data))
        )
    records.append((_HARD_STATE, _MESSAGES["HardState"](term=term, commit=index)))

    content = bytearray(path.read_bytes()[: segment.size])
    crc = segment.crc
    for record_type, payload in records:
        data = payload.SerializeToString()
        crc = google_crc32c.extend(crc, data)
        record = _MESSAGES["Record"](type=record_type, crc=crc, data=data).SerializeToString()
        padding = -len(record) % _ALIGNMENT
        header = len(record) | ((0x80 | padding) << 56 if padding else 0)
        content += header.to_bytes(_ALIGNMENT, "little") + record + bytes(padding)
    write_private_file(path, bytes(content))
