"""Version vectors of one byte for each address. They show what differs, and which side is ahead.

A byte is 0 if nothing is held. Otherwise it has 5 bits of a counter, which is a row's tick or a
sender's entry count, and 3 bits of a salted hash. A wrong comparison only costs airtime.
"""

import struct
import zlib
from typing import NamedTuple

from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US
from cellmesh.protocol.cells.rows import Row
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import Summary, Topic

# A vector covers one page of addresses. Its first byte has the page's index and its sender's load.
PAGE_SIZE = 48
PAGE_BITS = 5
LOAD_LEVEL_COUNT = 8
COUNTER_MODULUS = 31
HASH_BITS = 3
HASH_MASK = (1 << HASH_BITS) - 1
MAX_LEAD = 12  # A larger difference between two counters has no reliable sign.
ROW_FORMAT = struct.Struct(">I?4q")
HEAD_FORMAT = struct.Struct(">II")


class Version(NamedTuple):
    counter: int
    checksum: int

    def encode_byte(self, salt: int) -> int:
        salted = self.checksum >> 2 * salt | self.checksum << 32 - 2 * salt
        return self.counter % COUNTER_MODULUS + 1 << HASH_BITS | salted & HASH_MASK


class Difference(NamedTuple):
    address: int
    own_counter: int | None  # None if this node holds nothing.
    other_counter: int | None  # Modulo COUNTER_MODULUS; None if the neighbour holds nothing.
    is_hash_equal: bool

    @property
    def lead(self) -> int:
        """Return by how much this node is ahead; 0 if that is unknown."""
        if self.own_counter is None or self.other_counter is None:
            return 0
        lead = (self.own_counter - self.other_counter + MAX_LEAD) % COUNTER_MODULUS - MAX_LEAD
        return lead if lead <= min(MAX_LEAD, self.own_counter) else 0


def get_page(summary: Summary) -> int:
    return summary.hashes[0] % (1 << PAGE_BITS)


def get_sender_load(summary: Summary) -> float:
    return ((summary.hashes[0] >> PAGE_BITS) + 0.5) / LOAD_LEVEL_COUNT


class Inventory:
    def __init__(self, state: NodeState) -> None:
        self._state = state

    def list_pages(self, topic: Topic) -> list[int]:
        state = self._state
        if topic is Topic.HEADS:
            addresses = list(state.rings.streams)
        else:
            addresses = [record.row.address for record in state.replica.known_records]
        return sorted({address // PAGE_SIZE for address in (*addresses, state.context.address)})

    def describe_page(self, topic: Topic, page: int, omitted: set[int], now_us: int) -> Summary:
        """The `omitted` addresses are described as absent, which asks for complete records."""
        salt = self._state.context.rng.getrandbits(4)
        values = bytes(
            0 if version is None or address in omitted else version.encode_byte(salt)
            for address, version in self._list_versions(topic, page, now_us)
        )
        level = min(int(self._state.load.get_load(now_us) * LOAD_LEVEL_COUNT), LOAD_LEVEL_COUNT - 1)
        return Summary(topic, salt, (level << PAGE_BITS | page, *values.rstrip(b"\0")))

    def compare_page(self, summary: Summary, now_us: int) -> list[Difference]:
        page, values = get_page(summary), list(summary.hashes[1:])
        values += [0] * (PAGE_SIZE - len(values))
        differences = []
        versions = self._list_versions(summary.topic, page, now_us)
        for (address, version), other in zip(versions, values, strict=False):
            own = 0 if version is None else version.encode_byte(summary.salt)
            if own != other:
                differences.append(
                    Difference(
                        address,
                        None if version is None else version.counter,
                        (other >> HASH_BITS) - 1 if other >> HASH_BITS else None,
                        (own ^ other) & HASH_MASK == 0,
                    )
                )
        return differences

    def get_row_age_us(self, address: int, now_us: int) -> int:
        """Return the age of the evidence in a held row."""
        record = self._state.replica.records[address]
        return 0 if record is None else now_us - record.whole_evidence_us

    def _list_versions(
        self, topic: Topic, page: int, now_us: int
    ) -> list[tuple[int, Version | None]]:
        addresses = range(len(self._state.replica.records))[page * PAGE_SIZE :][:PAGE_SIZE]
        if topic is Topic.HEADS:
            return [(address, self._get_ring_version(address)) for address in addresses]
        return [(address, self._get_row_version(address, now_us)) for address in addresses]

    def _get_row_version(self, address: int, now_us: int) -> Version | None:
        state = self._state
        record = state.replica.records[address]
        row: Row
        if address == state.context.address:
            row = state.owner.row
        elif record is None or now_us - state.replica.heard_us[address] >= GONE_TIMEOUT_US:
            return None
        else:
            row = record.whole_row
        return Version(row.tick, zlib.crc32(ROW_FORMAT.pack(row.session_id, *row.order[1:])))

    def _get_ring_version(self, sender: int) -> Version | None:
        rings = self._state.rings
        if sender not in rings.streams:
            return None
        checksum = sum(zlib.crc32(HEAD_FORMAT.pack(*head)) for head in rings.list_heads(sender))
        entry_count = sum(stream.entry_count for stream in rings.list_streams(sender))
        return Version(entry_count, checksum % (1 << 32))
