"""A file's creation time, which `os.stat` does not return on Linux."""

import ctypes
import os
import struct
from pathlib import Path

AT_FDCWD = -100
STATX_BTIME = 0x800
STATX_FORMAT = struct.Struct("=I76xqI164x")  # `struct statx`: stx_mask, and stx_btime at offset 80.

_statx = getattr(ctypes.CDLL(None), "statx", None)


def read_birth_time_ns(path: Path) -> int | None:
    """Return None if `path` is missing, or the platform or filesystem has no birth times."""
    buffer = ctypes.create_string_buffer(STATX_FORMAT.size)
    if _statx is None or _statx(AT_FDCWD, os.fsencode(path), 0, STATX_BTIME, buffer) != 0:
        return None
    mask, seconds, nanoseconds = STATX_FORMAT.unpack(buffer.raw)
    return seconds * 10**9 + nanoseconds if mask & STATX_BTIME and seconds else None
