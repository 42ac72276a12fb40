"""Sparse version vectors of the rings, which show a server exactly which entries a node lacks.

Each sender has a code of 4 bits of its entry count and 1 bit of a salted hash of its heads. A wrong
comparison costs only airtime, and another salt corrects it.
"""

from alternatives.rooted.replication.digests import shorten_hash
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import HEAD_CODE_BITS, SALT_BITS, HeadVector, Topic
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

COUNT_MODULUS = 1 << HEAD_CODE_BITS - 1
MAX_LEAD = 9  # A larger difference modulo `COUNT_MODULUS` more probably means a lag.
LAG_SALT_MODULUS = 4  # Such a sender is reported for one in so many salts.


class HeadVectors:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._first_address = state.context.address  # The offset spreads the readers' pages.

    def describe_page(self, size_bytes: float, like: HeadVector | None = None) -> HeadVector:
        """Return the next page, or one within the range of `like`, with codes of `size_bytes`."""
        first = self._first_address if like is None else like.first_address
        end = MAX_NODE_COUNT if like is None else like.address_count
        salt, size_bits = self._state.context.rng.getrandbits(SALT_BITS), 0
        codes: list[tuple[int, int]] = []
        for offset in self._list_offsets(first):
            gap = offset - (codes[-1][0] + 1 if codes else 0)
            size_bits += HEAD_CODE_BITS + 2 * (gap + 2).bit_length() - 2
            if offset >= end or (codes and size_bits > 8 * size_bytes):
                end = min(end, offset)
                break
            codes.append((offset, self._compute_code((first + offset) % MAX_NODE_COUNT, salt)))
        return HeadVector(first, end, salt, tuple(codes))

    def advance_page(self, last: HeadVector) -> None:
        self._first_address = (last.first_address + last.address_count) % MAX_NODE_COUNT

    def find_leads(self, vector: HeadVector) -> dict[int, int]:
        """Return the senders that differ, each with the number of entries that `vector` lacks."""
        codes, leads = dict(vector.codes), {}
        for offset in self._list_offsets(vector.first_address):
            sender = (vector.first_address + offset) % MAX_NODE_COUNT
            if offset >= vector.address_count:
                break
            if offset not in codes:
                leads[sender] = self._count_entries(sender)
            elif codes[offset] != self._compute_code(sender, vector.salt):
                lead = (self._count_entries(sender) - (codes[offset] >> 1)) % COUNT_MODULUS
                if lead <= MAX_LEAD or vector.salt % LAG_SALT_MODULUS == 0:
                    leads[sender] = lead * (lead <= MAX_LEAD)
        return leads

    def count_lags(self, vector: HeadVector) -> int:
        """Return the number of senders of which `vector` shows entries that this node lacks."""
        senders = {
            (vector.first_address + each) % MAX_NODE_COUNT: code for each, code in vector.codes
        }
        return sum(
            sender not in self._state.rings.streams
            or (self._count_entries(sender) - (code >> 1)) % COUNT_MODULUS > MAX_LEAD
            for sender, code in senders.items()
        )

    def _list_offsets(self, first_address: int) -> list[int]:
        return sorted((each - first_address) % MAX_NODE_COUNT for each in self._state.rings.streams)

    def _count_entries(self, sender: int) -> int:
        return sum(stream.entry_count for stream in self._state.rings.list_streams(sender))

    def _compute_code(self, sender: int, salt: int) -> int:
        heads_hash = self._state.digests.list_hashes(Topic.HEADS).get(sender, 0)
        return self._count_entries(sender) % COUNT_MODULUS << 1 | shorten_hash(heads_hash, salt, 1)
