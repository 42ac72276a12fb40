"""Hashes that show whether, and roughly where, two nodes' states differ."""

import struct
import zlib
from functools import lru_cache
from itertools import combinations

from alternatives.rooted.cells.owner import Owner
from alternatives.rooted.cells.replica import Replica
from alternatives.rooted.cells.rows import Row
from alternatives.rooted.mail.rings import Rings
from alternatives.rooted.wire.frames import BUCKET_HASH_BITS, DIGEST_BITS, Summary, Topic

HEAD_FORMAT = struct.Struct(">HII")
ROW_FORMAT = struct.Struct(">HI4q")
HASH_BITS = 32
MULTIPLIER = 0x9E3779B1
MAX_EARLY_COUNT = 4
SPARE_BUCKET_COUNT = 4


def shorten_hash(total: int, salt: int, size_bits: int) -> int:
    multiplier = pow(MULTIPLIER, salt + 1, 1 << HASH_BITS)
    return total * multiplier % (1 << HASH_BITS) >> HASH_BITS - size_bits


@lru_cache(maxsize=2048)
def _hash_versions(address: int, session_id: int, sequences: tuple[int, ...]) -> int:
    return zlib.crc32(ROW_FORMAT.pack(address, session_id, *sequences))


def _hash_row(row: Row) -> int:
    return _hash_versions(row.address, row.session_id, row.order[2:])


class Digests:
    def __init__(self, owner: Owner, replica: Replica, rings: Rings) -> None:
        self._owner = owner
        self._replica = replica
        self._rings = rings
        self._head_hashes: dict[int, int] = {}
        # The senders whose last entries the root may not have, with their hashes before these.
        self._early_hashes: dict[int, int] = {}
        for sender in rings.streams:
            self.update_heads(sender)

    def update_heads(self, sender: int) -> None:
        self._early_hashes.setdefault(sender, self._head_hashes.get(sender, 0))
        if len(self._early_hashes) > MAX_EARLY_COUNT:
            del self._early_hashes[next(iter(self._early_hashes))]
        self._head_hashes[sender] = sum(
            zlib.crc32(HEAD_FORMAT.pack(sender, *head)) for head in self._rings.list_heads(sender)
        )

    def confirm_heads(self, sender: int) -> None:
        """Take a sign that the root has the last entry of `sender`."""
        self._early_hashes.pop(sender, None)

    def match_root_heads(self, digest: int) -> tuple[int, ...] | None:
        """Return the senders in which this node is ahead, or None if `digest` differs otherwise."""
        total, early = sum(self._head_hashes.values()), self._early_hashes
        for count in range(len(early) + 1):
            for senders in combinations(early, count):
                change = sum(early[each] - self._head_hashes[each] for each in senders)
                if shorten_hash(total + change, 0, DIGEST_BITS) == digest:
                    self._early_hashes = {each: early[each] for each in senders}
                    return senders
        return None

    def list_hashes(self, topic: Topic) -> dict[int, int]:
        """Return a hash for each sender's heads, or for each readable row's versions."""
        if topic is Topic.HEADS:
            return self._head_hashes
        rows = [record.row for record in self._replica.known_records if record.is_shown]
        if not self._owner.row.is_ended:
            rows.append(self._owner.row)
        return {row.address: _hash_row(row) for row in rows}

    def compute_digest(self, topic: Topic) -> int:
        return shorten_hash(sum(self.list_hashes(topic).values()), 0, DIGEST_BITS)

    def summarize(self, topic: Topic, salt: int, bucket_count: int) -> Summary:
        totals = [0] * bucket_count
        for address, value in self.list_hashes(topic).items():
            totals[address % bucket_count] += value
        hashes = tuple(shorten_hash(total, salt, BUCKET_HASH_BITS) for total in totals)
        return Summary(topic, salt, hashes)

    def summarize_rows(self, salt: int, max_bucket_count: int) -> Summary:
        bucket_count = min(len(self.list_hashes(Topic.ROWS)) + SPARE_BUCKET_COUNT, max_bucket_count)
        return self.summarize(Topic.ROWS, salt, bucket_count)

    def find_differing_buckets(self, summary: Summary) -> set[int]:
        own = self.summarize(summary.topic, summary.salt, len(summary.hashes))
        return {index for index, value in enumerate(own.hashes) if value != summary.hashes[index]}
