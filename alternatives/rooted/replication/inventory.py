"""Version vectors of one symbol for each address. They show what differs, and which side is ahead.

A symbol is 0 if nothing is held. Otherwise it has a counter, which is a row's tick or a sender's
entry count, and 3 bits of a salted hash. A wrong comparison only costs airtime.
"""

import struct
import zlib
from collections.abc import Collection
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

from alternatives.rooted.cells.rows import TICK_US, Row
from alternatives.rooted.context import SECOND_US
from alternatives.rooted.replication.congestion import LEVEL_COUNT
from alternatives.rooted.replication.sketch import (
    MAX_SYMBOL_COUNT,
    compute_sketch,
    get_sketch_size_bytes,
    recover_symbols,
)
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import SALT_BITS, Request, Summary, Topic

# A summary covers one page of addresses. Its first byte has the page's index, the coding and a
# level: the sender's congestion level for rows, and the slot count of its window for heads.
PAGE_SIZE = MAX_SYMBOL_COUNT
COUNTER_MODULUS = 30  # It keeps a symbol within the field of a sketch.
HASH_BITS = 3
HASH_MASK = (1 << HASH_BITS) - 1
MAX_LEAD = 12  # A larger difference between two counters has no reliable sign.
MAX_ROW_AGE_US = 880 * SECOND_US  # An older row counts as not held.
ROW_FORMAT = struct.Struct(">I?4q")


class Coding(IntEnum):
    VECTOR = 0  # All symbols, without trailing zeros.
    SKETCH = 1  # See `sketch.py`.
    EXCERPT = 2  # Pairs of an index and its symbol.


class Difference(NamedTuple):
    address: int
    own_counter: int | None  # None if this node holds nothing.
    other_counter: int | None  # Modulo COUNTER_MODULUS; None if the neighbour holds nothing.
    is_hash_equal: bool
    lead: int  # Positive if this node is ahead, negative if it is behind, 0 if that is unknown.

    @property
    def is_counter_equal(self) -> bool:
        own_counter = self.own_counter
        return own_counter is not None and own_counter % COUNTER_MODULUS == self.other_counter


class Comparison(NamedTuple):
    addresses: Collection[int]  # All that the summary describes.
    differences: list[Difference]


def get_page(summary: Summary) -> int:
    return summary.hashes[0] // LEVEL_COUNT // len(Coding)


def get_coding(summary: Summary) -> Coding:
    return Coding(summary.hashes[0] // LEVEL_COUNT % len(Coding))


def get_level(request: Request | None, topic: Topic) -> int | None:
    summaries = () if request is None else request.summaries
    return next((each.hashes[0] % LEVEL_COUNT for each in summaries if each.topic is topic), None)


def _encode_symbol(counter: int, checksum: int, salt: int) -> int:
    salted = checksum >> 2 * salt | checksum << 32 - 2 * salt
    return counter % COUNTER_MODULUS + 1 << HASH_BITS | salted & HASH_MASK


@lru_cache(maxsize=4096)
def _encode_row_symbol(row: Row, salt: int) -> int:
    checksum = zlib.crc32(ROW_FORMAT.pack(row.session_id, *row.order[1:]))
    return _encode_symbol(row.tick, checksum, salt)


def _compute_ring_lead(own_count: int, other_counter: int) -> int:
    lead = (own_count - other_counter + MAX_LEAD) % COUNTER_MODULUS - MAX_LEAD
    if own_count < COUNTER_MODULUS and lead > own_count:
        return lead - COUNTER_MODULUS
    return lead if lead <= MAX_LEAD else 0


def _compute_row_lead(own_tick: int, other_counter: int, age_us: int) -> int:
    """No later row, of this session or of the next, is more ticks on than this row is old."""
    elapsed_count = age_us // TICK_US
    lag = (other_counter - own_tick) % COUNTER_MODULUS
    if min(lag, other_counter) > elapsed_count:
        return COUNTER_MODULUS - lag
    return -lag if lag <= min(elapsed_count, MAX_LEAD) else 0


class Inventory:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._address = state.context.address
        self._sent_row = state.owner.row

    def note_own_row_sent(self) -> None:
        self._sent_row = self._state.owner.row

    def list_pages(self, topic: Topic) -> list[int]:
        state = self._state
        if topic is Topic.HEADS:
            addresses = list(state.rings.streams)
        else:
            addresses = [record.row.address for record in state.replica.known_records]
        return sorted({address // PAGE_SIZE for address in (*addresses, self._address)})

    def describe_page(
        self, topic: Topic, page: int, difference_count: int, omitted: Collection[int], now_us: int
    ) -> Summary:
        """Return a summary for a neighbour that differs in up to `difference_count` addresses.

        The `omitted` addresses are described as absent, which asks for complete records.
        """
        salt = self._state.context.rng.getrandbits(SALT_BITS)
        symbols = self._list_symbols(topic, page, salt, omitted, now_us)
        vector, size_bytes = bytes(symbols).rstrip(b"\0"), get_sketch_size_bytes(difference_count)
        if len(vector) <= size_bytes * 3 // 2:
            return Summary(topic, salt, (self._encode_prefix(topic, page, Coding.VECTOR), *vector))
        prefix = self._encode_prefix(topic, page, Coding.SKETCH)
        return Summary(topic, salt, (prefix, *compute_sketch(symbols, size_bytes)))

    def describe_addresses(
        self, topic: Topic, addresses: list[int], omitted: Collection[int], now_us: int
    ) -> Summary:
        """Return the shortest summary that includes `addresses`, which are of one page."""
        page = addresses[0] // PAGE_SIZE
        whole = self.describe_page(topic, page, PAGE_SIZE, omitted, now_us)
        if len(whole.hashes) <= 2 * len(addresses):
            return whole
        symbols = self._list_symbols(topic, page, whole.salt, omitted, now_us)
        indexes = [address % PAGE_SIZE for address in addresses]
        pairs = [value for index in indexes for value in (index, symbols[index])]
        return whole._replace(hashes=(self._encode_prefix(topic, page, Coding.EXCERPT), *pairs))

    def compare_summary(self, summary: Summary, now_us: int) -> Comparison | None:
        """Return None if `summary` is a sketch that is too small for the differences."""
        topic, page, values = summary.topic, get_page(summary), summary.hashes[1:]
        own_symbols = self._list_symbols(topic, page, summary.salt, (), now_us)
        first = page * PAGE_SIZE
        addresses: Collection[int] = range(first, first + len(own_symbols))
        if get_coding(summary) == Coding.EXCERPT:
            pairs = dict(zip(values[::2], values[1::2], strict=False))
            addresses = {first + index for index in pairs}
            symbols = [pairs.get(index, own) for index, own in enumerate(own_symbols)]
        elif get_coding(summary) == Coding.VECTOR:
            symbols = [*values, *[0] * PAGE_SIZE]
        elif own_symbols and (recovered := recover_symbols(own_symbols, values)):
            symbols = recovered
        else:
            return None
        differences = [
            self._describe_difference(topic, address, own, other, now_us)
            for address, (own, other) in enumerate(zip(own_symbols, symbols, strict=False), first)
            if own != other
        ]
        return Comparison(addresses, differences)

    def get_row_age_us(self, address: int, now_us: int) -> int:
        """Return the age of the evidence in a held row."""
        record = self._state.replica.records[address]
        return 0 if record is None else now_us - record.whole_evidence_us

    def get_row(self, address: int) -> Row | None:
        """For this node, return its last sent row: a later one waits for its report on purpose."""
        if address == self._address:
            row = self._state.owner.row
            return self._sent_row if self._sent_row.session_id == row.session_id else row
        record = self._state.replica.records[address]
        return None if record is None else record.whole_row

    def _encode_prefix(self, topic: Topic, page: int, coding: Coding) -> int:
        congestion = self._state.load.congestion
        level = congestion.level if topic is Topic.ROWS else congestion.slot_count
        return (page * len(Coding) + coding) * LEVEL_COUNT + level

    def _describe_difference(
        self, topic: Topic, address: int, own: int, other: int, now_us: int
    ) -> Difference:
        other_counter = (other >> HASH_BITS) - 1 if other >> HASH_BITS else None
        is_hash_equal = (own ^ other) & HASH_MASK == 0
        if not own:
            return Difference(address, None, other_counter, False, -1)
        row = self.get_row(address) if topic is Topic.ROWS else None
        counter = self._count_entries(address) if row is None else row.tick
        if other_counter is None:
            return Difference(address, counter, None, False, counter + 1)
        if row is None:
            lead = _compute_ring_lead(counter, other_counter)
        else:
            lead = _compute_row_lead(counter, other_counter, self.get_row_age_us(address, now_us))
        return Difference(address, counter, other_counter, is_hash_equal, lead)

    def _count_entries(self, sender: int) -> int:
        return sum(stream.entry_count for stream in self._state.rings.streams[sender].values())

    def _list_symbols(
        self, topic: Topic, page: int, salt: int, omitted: Collection[int], now_us: int
    ) -> list[int]:
        state, first = self._state, page * PAGE_SIZE
        addresses = range(len(state.replica.records))[first : first + PAGE_SIZE]
        symbols = [0] * len(addresses)
        if topic is Topic.HEADS:
            for sender, checksum in state.digests.list_hashes(topic).items():
                if sender in addresses and sender in state.rings.streams:
                    count = self._count_entries(sender)
                    symbols[sender - first] = _encode_symbol(count, checksum % (1 << 32), salt)
            return symbols
        since_us = now_us - MAX_ROW_AGE_US
        rows = [
            each.whole_row for each in state.replica.known_records if each.evidence_us > since_us
        ]
        for row in filter(None, (*rows, self.get_row(self._address))):
            if row.address in addresses and row.address not in omitted:
                symbols[row.address - first] = _encode_row_symbol(row, salt)
        return symbols
