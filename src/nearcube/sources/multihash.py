"""Hexadecimal multihashes, the format of STAC's `file:checksum`."""

import hashlib
from collections.abc import Callable
from typing import Any

import blake3

BLAKE3_PREFIX = "1e20"
SHA256_PREFIX = "1220"
SHA512_PREFIX = "1340"
SHA3_256_PREFIX = "1620"

# Constructors of hashlib-like objects, by function code and digest length.
HASH_FUNCTIONS: dict[str, Callable[..., Any]] = {
    BLAKE3_PREFIX: blake3.blake3,
    SHA256_PREFIX: hashlib.sha256,
    SHA512_PREFIX: hashlib.sha512,
    SHA3_256_PREFIX: hashlib.sha3_256,
    "1114": hashlib.sha1,
    "1440": hashlib.sha3_512,
    "c0e40240": hashlib.blake2b,
    "d50110": hashlib.md5,
}


def find_hash_prefix(multihash: str) -> str | None:
    """Return the key of HASH_FUNCTIONS with which the lower-case `multihash` starts."""
    return next((prefix for prefix in HASH_FUNCTIONS if multihash.startswith(prefix)), None)
