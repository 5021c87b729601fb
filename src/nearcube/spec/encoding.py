"""Record base class, binary encoding and digests."""

from functools import cache
from typing import Any, TypeVar

import blake3
import msgspec

T = TypeVar("T")


class Record(msgspec.Struct, frozen=True, gc=False):
    """Immutable value, encoded by field name so that a later release can add fields with defaults."""


def encode(value: object) -> bytes:
    """Encode `value` as MessagePack, the format of catalog values and of messages between daemons."""
    return msgspec.msgpack.encode(value)


@cache
def _get_decoder(value_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(value_type)


def decode(data: bytes | memoryview, value_type: type[T]) -> T:
    """Decode and validate MessagePack `data` as `value_type`."""
    decoder: msgspec.msgpack.Decoder[T] = _get_decoder(value_type)  # type: ignore[arg-type]
    return decoder.decode(data)


def encode_canonical(value: object) -> bytes:
    """Encode `value` as JSON with sorted keys and no whitespace."""
    return msgspec.json.encode(value, order="sorted")


def digest_bytes(data: bytes | memoryview) -> str:
    """Return the BLAKE3 digest of `data` as 64 hexadecimal digits."""
    return blake3.blake3(data).hexdigest()


def digest_value(value: object) -> str:
    """Return the digest of the canonical JSON of `value`."""
    return digest_bytes(encode_canonical(value))
