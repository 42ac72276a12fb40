"""Rateless transfer of the session table, after a cold start or to a reader that lost its disk.

A relay sends random XORs of the sessions that it holds in one block of addresses. Each is useful to
every reader that still lacks any of them, whichever those are and whichever relay sent it. A reader
collects them until Gaussian elimination yields its missing sessions.
"""

import hashlib
import random
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache, reduce
from itertools import compress
from operator import xor

import msgspec

from alternatives.sessions.cells.replica import GONE_TIMEOUT_US
from alternatives.sessions.entries import SESSION_ID_BITS, SHORT_ID_BITS, Session
from alternatives.sessions.state import ReplicatedState
from alternatives.sessions.wire.frame_codec import FrameBody
from alternatives.sessions.wire.frames import CHECK_BITS, ParityRequest, SessionParity
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

BLOCK_SIZE = 100  # The set of a block's addresses then takes at most a tenth of a frame.
MAX_UNVERIFIED_COUNT = 8  # For each block. Any one verified item confirms most of the block.
MAX_DISPUTED_COUNT = 8  # For each block. Each held session that is solved for costs one more sum.


def _pack_session(session: Session) -> int:
    """The first session of a new disk, the usual one in a cold start, packs into its id."""
    lineage = session.epoch - 1 << SHORT_ID_BITS | session.inherited_history_id
    return lineage << SESSION_ID_BITS | session.session_id


def _unpack_session(owner: int, value: int) -> Session:
    lineage, session_id = divmod(value, 1 << SESSION_ID_BITS)
    epoch, history_id = divmod(lineage, 1 << SHORT_ID_BITS)
    return Session(owner, epoch + 1, session_id, history_id)


def _compute_check(values: Sequence[int]) -> int:
    data = msgspec.json.encode(values)
    return int.from_bytes(hashlib.blake2s(data, digest_size=CHECK_BITS // 8).digest())


@lru_cache(maxsize=256)
def _get_coefficients(salt: int, index: int, count: int) -> tuple[int, ...]:
    data = hashlib.shake_128(salt.to_bytes(12) + index.to_bytes(2)).digest(count)
    return tuple(byte & 1 for byte in data)


def _sum_values(values: Iterable[int], coefficients: Iterable[int]) -> int:
    return reduce(xor, compress(values, coefficients), 0)


@dataclass(slots=True)
class _Block:
    """An equation is its right side, shifted above one bit for each unknown address."""

    equations: dict[int, int] = field(default_factory=dict)  # Fully reduced, by pivot bit.
    unverified_items: deque[SessionParity] = field(
        default_factory=lambda: deque(maxlen=MAX_UNVERIFIED_COUNT)
    )

    def add_equation(self, equation: int) -> bool:
        """Return whether the equation is consistent with the others."""
        for pivot, other in self.equations.items():
            if equation & pivot:
                equation ^= other
        if not equation % (1 << MAX_NODE_COUNT):
            return not equation
        new_pivot = equation & -equation
        for pivot, other in self.equations.items():
            if other & new_pivot:
                self.equations[pivot] = other ^ equation
        self.equations[new_pivot] = equation
        return True

    def get_value(self, address: int) -> int | None:
        value, unknowns = divmod(self.equations.get(1 << address, 0), 1 << MAX_NODE_COUNT)
        return value if unknowns == 1 << address else None


class SessionCoder:
    def __init__(self, state: ReplicatedState, owner_count: int) -> None:
        self._state = state
        self.block_count = -(-owner_count // BLOCK_SIZE)
        self._blocks: dict[int, _Block] = {}
        self._failed_indexes: set[int] = set()  # Of the blocks that have had a contradiction.
        self._omitted_addresses: set[int] = set()

    def update_omitted_addresses(self, now_us: int) -> None:
        """Leave recent restarts out of the sums, since other relays may hold their predecessors."""
        addresses = {
            record.session.owner
            for record in filter(None, self._state.replica.records)
            if record.required_evidence_us > 0 and record.learned_us > now_us - GONE_TIMEOUT_US
        }
        is_few = len(addresses) <= MAX_DISPUTED_COUNT * self.block_count
        self._omitted_addresses = addresses if is_few else set()

    def add_parity(self, body: FrameBody, rng: random.Random) -> None:
        """Fill `body` with sums of a random block."""
        self.add_sums(body, rng.randrange(self.block_count), MAX_NODE_COUNT, 0)

    def add_sums(self, body: FrameBody, index: int, max_count: int, reserved_bits: int) -> bool:
        """Add as many sums of block `index` as fit; return whether any did."""
        addresses = range(index, MAX_NODE_COUNT, self.block_count)
        known = self._get_values(each for each in addresses if each not in self._omitted_addresses)
        if len(known) == 1:
            return False  # A sum of one session is longer than the session.
        values, salt = list(known.values()), body.origin.salt
        sums = tuple(
            _sum_values(values, _get_coefficients(salt, number, len(values)))
            for number in range(min(body.free_bits // SESSION_ID_BITS, len(values), max_count))
        )
        item = SessionParity(self.block_count, tuple(known), sums, _compute_check(values))
        while item.sums and not body.add_item(item, None, reserved_bits):
            item = item._replace(sums=item.sums[:-1])
        return bool(item.sums)

    def list_requests(self, min_count: int, now_us: int) -> list[ParityRequest]:
        """Return a request for each block that lacks the sessions of `min_count` live owners."""
        list_unknown_owners = self._state.sessions.list_unknown_owners
        addresses = [
            address
            for address, heard_us in enumerate(self._state.replica.heard_us)
            if heard_us > now_us - GONE_TIMEOUT_US
        ]
        counts = Counter(each % self.block_count for each in list_unknown_owners(addresses))
        requests = []
        for index in [key for key, count in counts.items() if count >= min_count]:
            pivots = self._blocks[index].equations if index in self._blocks else ()
            equation_count = len(list_unknown_owners([each.bit_length() - 1 for each in pivots]))
            requests.append(ParityRequest(index, max(1, counts[index] - equation_count)))
        return requests

    def merge_parity(self, item: SessionParity, salt: int, now_us: int) -> int:
        """Take the sessions that can now be solved for; return how many were unknown."""
        known, index = self._get_values(item.addresses), item.addresses[0] % self.block_count
        if len(known) == len(item.addresses):
            self._merge_values(item, known, now_us)
            return 0  # Parity cannot replace an outdated session; digests do that.
        all_known = self._get_values(range(index, MAX_NODE_COUNT, self.block_count))
        for address in self._list_disputed_addresses(index, all_known):
            known.pop(address, None)
            all_known.pop(address, None)
        block = self._blocks.setdefault(index, _Block())
        block.unverified_items.append(item)
        terms = [
            known[key] << MAX_NODE_COUNT if key in known else 1 << key for key in item.addresses
        ]
        equations = [
            _sum_values(terms, _get_coefficients(salt, number, len(terms)))
            ^ value << MAX_NODE_COUNT
            for number, value in enumerate(item.sums)
        ]
        # Substitute the sessions that arrived in other ways since the earlier equations.
        unknowns = reduce(int.__or__, block.equations.values(), 0)
        equations += (
            value << MAX_NODE_COUNT | 1 << key
            for key, value in all_known.items()
            if unknowns >> key & 1
        )
        # A contradiction means that an owner has restarted meanwhile.
        is_valid = all(map(block.add_equation, equations))
        is_valid = is_valid and self._verify_block(block, all_known, now_us)
        if not is_valid:
            self._failed_indexes.add(index)
        if not (is_valid and block.unverified_items):
            del self._blocks[index]
        return len(item.addresses) - len(known)

    def _list_disputed_addresses(self, index: int, addresses: Iterable[int]) -> list[int]:
        """Return the owners of which a relay may hold another session, which voids any solution.

        This node is one, after a lost disk. So is any restarted owner of a block that has failed.
        """
        state = self._state
        sessions = map(
            state.sessions.get_session, addresses if index in self._failed_indexes else ()
        )
        owners = [session.owner for session in sessions if session and session.epoch > 1]
        owners.sort(key=lambda owner: -state.store.entries["session", owner].created_us)
        return [state.owner.session.owner, *owners[:MAX_DISPUTED_COUNT]]

    def _verify_block(self, block: _Block, known: dict[int, int], now_us: int) -> bool:
        """Merge the items that are fully solved; return whether all their checks match."""
        for item in list(block.unverified_items):
            solved = {key: block.get_value(key) for key in item.addresses if key not in known}
            values = {key: value for key, value in solved.items() if value is not None}
            if len(values) == len(solved):
                block.unverified_items.remove(item)
                if not self._merge_values(item, known | values, now_us):
                    return False
        return True

    def _merge_values(self, item: SessionParity, values: dict[int, int], now_us: int) -> bool:
        if _compute_check([values[address] for address in item.addresses]) != item.check:
            return False
        state = self._state
        for address in item.addresses:
            if address == state.owner.session.owner:
                state.acknowledge_entry(_unpack_session(address, values[address]))
            elif not state.is_session_fresh(address):
                state.merge_fresh_session(_unpack_session(address, values[address]), now_us)
        return True

    def _get_values(self, addresses: Iterable[int]) -> dict[int, int]:
        state = self._state
        sessions = map(state.sessions.get_session, filter(state.is_session_fresh, addresses))
        return {session.owner: _pack_session(session) for session in sessions if session}
