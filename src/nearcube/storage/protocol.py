"""Paths and messages of a node's object endpoints."""

import struct
from typing import Annotated, Literal

import msgspec

from nearcube.spec.encoding import Record
from nearcube.spec.records import ObjectRecord
from nearcube.spec.results import ObjectLocation

BLOB_PATH = "/v1/blobs/{id}"
MARKER_PATH = "/v1/objects/{id}/{attempt}/marker"
FILES_PATH = "/v1/objects/{id}/{attempt}/files/"  # Followed by the logical file's name.
STREAM_PATH = "/v1/objects/stream"
COPY_PATH = "/internal/objects/copy"
NODE_RECORDS_PATH = "/internal/node-records"  # On the leader.

MAX_STREAM_OBJECTS = 100_000
# In a stream, each object is the size of its marker (0 if the node lacks it), the marker, and the extents.
MARKER_SIZE = struct.Struct("<Q")

BlobKind = Literal["metadata", "import"]


class StreamItem(Record, frozen=True, array_like=True):
    """One element of the JSON body of STREAM_PATH."""

    id: str
    attempt: str
    offset: Annotated[int, msgspec.Meta(ge=0)] = 0  # Of the first extent to send, to resume a transfer.


class Receipt(Record, frozen=True):
    """A node's statement that it holds durable copies; the reply to a list of locations at COPY_PATH.

    The node changes the revision of its `NodeRecord` before it counts any of them as gone.
    """

    node: str
    revision: int
    object_ids: frozenset[str]


class RecordQuery(Record, frozen=True):
    """The body of NODE_RECORDS_PATH. A `cursor` from another leader's `term` restarts the listing."""

    node: str
    term: int = 0
    cursor: int = 0


class RecordPage(Record, frozen=True):
    """Reply to `RecordQuery`: records that name the node, by object id."""

    records: dict[str, ObjectRecord]
    next_query: RecordQuery | None


def create_location(object_id: str, record: ObjectRecord, urls: tuple[str, ...]) -> ObjectLocation:
    """Return the location of the attempt in `record` at `urls`."""
    return ObjectLocation(object_id, record.attempt, record.marker_digest, record.size, urls)
