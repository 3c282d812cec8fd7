"""Speaks to a node's data port without the client library."""

import ctypes

_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
_xxh3.argtypes, _xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64

GREETING = b"SEAMGR\x01\x00"


def opening(*messages: bytes) -> bytes:
    """The greeting, and a frame for each packed message."""
    frames = (message + _xxh3(message, len(message)).to_bytes(8, "little") for message in messages)
    return GREETING + b"".join(len(frame).to_bytes(4, "little") + frame for frame in frames)
