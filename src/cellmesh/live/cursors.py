"""Inbox cursors that no other disk of the node issues. See journal/inbox-identity.md.

A boot cannot tell an old disk from a current one, so a cursor must not follow from the disk alone.
It is the Unix time in microseconds or, if the clock is behind or stopped, a random step ahead.
Readers look a cursor up by equality, so a wrong clock cannot make them skip an entry.
"""

import bisect
import secrets
import time
from functools import partial
from typing import TYPE_CHECKING

from cellmesh.client.model import MIN_UNIQUE_CURSOR
from cellmesh.errors import InputError
from cellmesh.storage.store import Store

if TYPE_CHECKING:
    from cellmesh.live.node_store import NodeStore

# The year 2112. It leaves 2**27 random steps below 2**53, JavaScript's limit for exact integers.
MAX_CLOCK_CURSOR = 2**52
MIN_STEP = 2  # So that `cursor - 1` is never a cursor.
MAX_RANDOM_STEP = 2**26


def allocate_cursor(previous_cursor: int) -> int:
    min_cursor = max(previous_cursor + MIN_STEP, MIN_UNIQUE_CURSOR + 1)
    start_us = time.time_ns() // 1000
    time.sleep(MIN_STEP / 1e6)  # A running clock then gives each entry of one commit its own value.
    time_us = time.time_ns() // 1000
    if start_us < time_us and min_cursor <= time_us <= MAX_CLOCK_CURSOR:
        return time_us
    return min_cursor + secrets.randbelow(MAX_RANDOM_STEP)


def count_read_entries(
    store: "NodeStore", after_cursor: int, after_received_at: float | None
) -> int:
    """Return the number of entries up to `after_cursor`, or refuse a cursor that `store` lacks.

    A value below `MIN_UNIQUE_CURSOR` is an ordinal, which earlier releases issued as the cursor.
    If another disk may have issued it, only `after_received_at` identifies the entry.
    """
    size = store.get_inbox_size()
    if after_cursor < MIN_UNIQUE_CURSOR:
        is_identified = after_received_at is not None or store.has_issued_ordinal(after_cursor)
        count, is_known = after_cursor, after_cursor <= size and is_identified
    else:
        ordinals = range(1, size + 1)
        count = bisect.bisect(ordinals, after_cursor, key=partial(read_cursor, store))
        is_known = read_cursor(store, count) == after_cursor or (
            count < size and read_cursor(store, count + 1) == after_cursor + 1
        )
    if not is_known:
        newest_cursor = read_cursor(store, size)
        raise InputError(
            f"the inbox has no entry at {after_cursor=} ({newest_cursor=}); "
            "if the node's disk was replaced, read again from 0"
        )
    if after_received_at is not None:
        if not count:
            raise InputError("after_received_at needs the after_cursor of an entry")
        if store.read_inbox(count - 1, 1)[0].wall_clock_s != after_received_at:
            raise InputError(
                f"the entry at {after_cursor=} does not have {after_received_at=}; "
                "the node's disk was replaced, so read again from 0"
            )
    return count


def read_cursor(store: Store, ordinal: int) -> int:
    """Return the cursor of the entry at `ordinal`, which counts from 1. Return 0 for 0."""
    return store.read_inbox(ordinal - 1, 1)[0].cursor if ordinal else 0
