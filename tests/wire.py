"""Speaks to a node's data port without the client library."""

import ctypes
import re

_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
_xxh3.argtypes, _xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64

GREETING = b"SEAMGR\x01\x00"


def opening(*messages: bytes) -> bytes:
    """The greeting, and a frame for each packed message."""
    frames = (message + _xxh3(message, len(message)).to_bytes(8, "little") for message in messages)
    return GREETING + b"".join(len(frame).to_bytes(4, "little") + frame for frame in frames)


def token_in(received: bytes) -> int | None:
    """That of a stream's record, in which it is the first 64-bit number after the model's id."""
    found = re.search(rb"[0-9a-f]{64}.*?\xcf(.{8})", received, re.DOTALL)
    return int.from_bytes(found[1], "big") if found else None
