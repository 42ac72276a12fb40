"""Huge pages for the heap of an in-process run. See journal/simulator-speed.md.

Each reception visits another node's objects, so a large mesh misses the TLB far more often than a
small one. CPython's allocator never asks for huge pages, and most systems give none unasked.
"""

import contextlib
import ctypes
from pathlib import Path

_MADV_COLLAPSE = 25  # From <linux/mman.h>. Before Linux 6.1 the call fails, which only costs speed.
_MIN_REGION_SIZE_BYTES = 4 << 20  # Such a region holds an aligned huge page.

_libc = ctypes.CDLL(None)


def collapse_heap_pages() -> None:
    """Move this process's anonymous memory to huge pages. Without /proc, do nothing."""
    with contextlib.suppress(OSError):
        for line in Path("/proc/self/maps").read_bytes().splitlines():
            address_range, permissions, _, _, _, *name = line.split()
            start, end = (int(address, 16) for address in address_range.split(b"-"))
            is_heap = permissions == b"rw-p" and name in ([], [b"[heap]"])
            if is_heap and end - start >= _MIN_REGION_SIZE_BYTES:
                _libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), _MADV_COLLAPSE)
