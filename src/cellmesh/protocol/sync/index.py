"""The held records by topic, in an order that all nodes share, so that they can compare ranges.

| Topic | Records | Key |
|---|---|---|
| A channel | Its messages | The stamp's second, then bits of the fingerprint |
| An address | The messages to and from that node, and the receipts for it | The same |
| `CELLS_TOPIC` | Every cell but rows and sites | The same |
| `ALL_TOPIC` | All of those, and the sites | The same |
| `ROWS_TOPIC` | Each owner's position and telemetry | The address |
| `LAST_ROWS_TOPIC` | Those of the owners that are not alive | The address |

A header is in no topic.
"""

import bisect
from collections import defaultdict
from collections.abc import Container, Iterable, Sequence
from functools import reduce
from operator import itemgetter, xor
from typing import NamedTuple

from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import (
    POSITION,
    RELAY_KINDS,
    SECOND_MS,
    TELEMETRY,
    Cell,
    Key,
    Message,
    Record,
    compute_fingerprint,
)
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.wire.frames import (
    ALL_TOPIC,
    CELLS_TOPIC,
    ROW_TOPICS,
    ROWS_TOPIC,
    SUBSECOND_KEY_BITS,
    SUMMARY_HASH_BITS,
)

CONVERTED_KEY_COUNT = 1 << 30  # A converted record has no time. These keys precede all others.
FILTER_HASH_COUNT = 3  # The best for 4 to 6 bits a record.
MASK_64 = (1 << 64) - 1


class IndexEntry(NamedTuple):
    key: int
    fingerprint: int
    records: tuple[Record, ...]


def list_topics(record: Record) -> tuple[int, ...]:
    """Return the topics of `record`, that of its readers first."""
    if isinstance(record, Cell):
        return (ALL_TOPIC,) if record.kind in RELAY_KINDS else (CELLS_TOPIC, ALL_TOPIC)
    if isinstance(record, Message):
        return () if record.body is None else (record.recipient, record.owner, ALL_TOPIC)
    return record.owner, ALL_TOPIC


def compute_digest(entries: Iterable[IndexEntry]) -> int:
    return reduce(xor, map(itemgetter(1), entries), 0)


def _mix_bits(value: int, salt: int) -> int:
    """Return a 64-bit hash. The finalizer is that of SplitMix64 (Steele, Lea and Flood, 2014)."""
    value = value + salt * 0x9E3779B97F4A7C15 & MASK_64
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK_64
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK_64
    return value ^ value >> 31


def compute_range_hash(digest: int, salt: int) -> int:
    return _mix_bits(digest, salt) >> 64 - SUMMARY_HASH_BITS


def is_range_match(value: int, count: int | None, salt: int, entries: Sequence[IndexEntry]) -> bool:
    """Return whether `entries` have the hash `value` of a summary, and its `count`, if any."""
    if count is not None and (count != len(entries) or not count):
        return count == len(entries)
    return compute_range_hash(compute_digest(entries), salt) == value


def omit_entries(entries: list[IndexEntry], keys: Container[Key]) -> list[IndexEntry]:
    return [each for each in entries if each.records[0].key not in keys]


def compute_filter_bits(entry: IndexEntry, size_bits: int, salt: int) -> int:
    value = _mix_bits(entry.fingerprint, salt)
    bits = 0
    for _ in range(FILTER_HASH_COUNT):
        bits |= 1 << value % size_bits
        value >>= 21
    return bits


def choose_bound(low: int, high: int) -> int:
    """Return the number above `low`, and up to `high`, with the most trailing zeros."""
    level = (low ^ high).bit_length() - 1
    return high >> level << level


def split_range(
    entries: Sequence[IndexEntry], start: int, end: int, sizes: Iterable[int]
) -> list[int]:
    """Return descending bounds, from `end`, of ranges with at most `sizes` of `entries` each.

    They end at `start`, or where `sizes` does. Equal keys stay together.
    """
    bounds, index = [end], len(entries)
    for size in sizes:
        if index <= size:
            return [*bounds, start]
        # The slack admits a bound with a shorter code.
        low, high = entries[index - size - 1].key, entries[index - (size + 1) // 2 - size // 4].key
        bound = choose_bound(low, high) if low < high else low
        if not start < bound < bounds[-1]:
            return [*bounds, start]
        bounds.append(bound)
        index = bisect.bisect_left(entries, (bound,))
    return bounds


class RecordIndex:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._entries: defaultdict[int, list[IndexEntry]] = defaultdict(list)
        # Of a row, for `ROWS_TOPIC`. Peers supply cells without one, and turns seldom repeat it.
        self.needs_proof = False

    def note_change(self, old: Record | None, new: Record | None) -> None:
        for topic in list_topics(old) if old else ():
            entries = self._entries[topic]
            del entries[bisect.bisect_left(entries, _create_entry(old)[:2])]
        if new and (topics := list_topics(new)):
            entry = _create_entry(new)
            for topic in topics:
                entries = self._entries[topic]
                entries.insert(bisect.bisect_left(entries, entry[:2]), entry)

    def count_records(self, topic: int) -> int:
        return len(self._entries.get(topic, ()))

    def list_entries(self, topic: int, start: int, end: int) -> list[IndexEntry]:
        if topic == ROWS_TOPIC:
            rows, presence = self.list_silent_rows(start, end, NEVER_US), self._state.presence
            return [
                x for x in rows if not (self.needs_proof and presence.has_unreadable_cells(x.key))
            ]
        if topic in ROW_TOPICS:
            return self.list_silent_rows(start, end, DISTANT_PAST_US)
        entries = self._entries.get(topic, [])
        return entries[bisect.bisect_left(entries, (start,)) : bisect.bisect_left(entries, (end,))]

    def list_silent_rows(self, start: int, end: int, since_us: int) -> list[IndexEntry]:
        """Return the rows of the owners that are not alive, or are unheard since `since_us`."""
        cells, is_live = self._state.store.cells, self._state.is_live
        positions, telemetry, heard_us = (
            cells[POSITION],
            cells[TELEMETRY],
            self._state.presence.heard_us,
        )
        rows = (
            (address, tuple(filter(None, (positions[address], telemetry[address]))))
            for address in range(start, min(end, MAX_NODE_COUNT))
            if (positions[address] or telemetry[address])
            and (since_us == NEVER_US or 0 <= heard_us[address] < since_us or not is_live(address))
        )
        return [IndexEntry(address, compute_fingerprint(row), row) for address, row in rows]


def _create_entry(record: Record | None) -> IndexEntry:
    assert record is not None
    fingerprint = compute_fingerprint(record)
    key = record.stamp // SECOND_MS << SUBSECOND_KEY_BITS | fingerprint % (1 << SUBSECOND_KEY_BITS)
    if key < CONVERTED_KEY_COUNT:
        key = fingerprint % CONVERTED_KEY_COUNT
    return IndexEntry(key, fingerprint, (record,))
