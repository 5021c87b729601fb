import errno
import tempfile
from pathlib import Path
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from nearcube.errors import OutOfSpaceError
from nearcube.storage import object_file
from nearcube.storage.disk import DiskBudget
from nearcube.storage.marker import CorruptObjectError, NewerFormatError, ObjectHeader
from nearcube.storage.object_file import ObjectReader, ObjectWriter
from tests.support.storage import flip_bit


def write_object(path, appends):
    with ObjectWriter(path) as writer:
        offsets = [writer.append(name, data) for name, data in appends]
        return writer.finish(ObjectHeader("0" * 64, "a", "cube")), offsets


def read_object(path):
    with ObjectReader(path) as reader:
        return {name: reader.read_file(name) for name in reader.marker.files}


@settings(deadline=None)
@given(
    st.lists(st.tuples(st.sampled_from("abc"), st.binary(max_size=20))),
    st.integers(-50, 50),
    st.none() | st.integers(-50, 50),
)
def test_ranges_of_interleaved_files_equal_slices(appends, start, end):
    with tempfile.TemporaryDirectory() as directory, mock.patch.object(object_file, "MAX_EXTENT_BYTES", 7):
        path = Path(directory, "object")
        record, offsets = write_object(path, appends)
        expected = {}
        for (name, data), offset in zip(appends, offsets, strict=True):
            assert offset == len(expected.setdefault(name, b""))
            expected[name] += data
        assert record.size == path.stat().st_size
        assert read_object(path) == expected
        with ObjectReader(path, record.marker_digest) as reader:
            for name, data in expected.items():
                assert reader.read_file(name, start, end) == data[start:end]


def test_a_flipped_bit_or_a_truncation_at_any_offset_is_detected(tmp_path):
    path = tmp_path / "object"
    write_object(path, [("a", b"first"), ("b", b"second"), ("a", b"third")])
    content = path.read_bytes()
    for offset in range(len(content)):
        path.write_bytes(content)
        flip_bit(path, offset)
        with pytest.raises(CorruptObjectError):
            read_object(path)
        path.write_bytes(content[:offset])
        with pytest.raises(CorruptObjectError):
            read_object(path)


def test_a_newer_format_is_refused_and_not_taken_for_damage(tmp_path, monkeypatch):
    monkeypatch.setattr(object_file, "FORMAT_VERSION", 2)
    write_object(tmp_path / "object", [])
    with pytest.raises(NewerFormatError, match="format version 2"):
        read_object(tmp_path / "object")


class Cache:
    size_bytes = 600

    def evict(self, byte_count):
        freed_bytes = min(byte_count, self.size_bytes - 100)  # 100 bytes are in use.
        self.size_bytes -= freed_bytes
        return freed_bytes


def test_reservations_evict_only_the_shortfall_and_respect_the_quota(tmp_path):
    disk = DiskBudget(tmp_path, 1111)  # 111 bytes are for metadata only.
    disk.cache = Cache()
    with pytest.raises(OutOfSpaceError):
        disk.reserve(1001)
    assert disk.cache_bytes == 600
    with disk.reserve(500):
        assert disk.cache_bytes == 500
        with pytest.raises(OutOfSpaceError):
            disk.reserve(401)
    with pytest.raises(OutOfSpaceError), disk.reserve(1):
        raise OSError(errno.ENOSPC, "No space left on device")
    assert disk.get_free_bytes() == 900
