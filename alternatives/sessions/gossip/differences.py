"""Anti-entropy of entries by digests. It has no frames of its own, so it adds no airtime.

A digest is the XOR of a scope's fingerprints. A node that holds more than its sender solves
the difference over GF(2) for the entries that the sender lacks. A node that cannot solve it lacks
something itself, and sends its own digest as a request. If neither can, each holds something that
the other lacks: a relay then lists the scope in an inventory, or splits it if it is too large.

Each frame salts the fingerprints, so a false solution does not recur with the next digest.
"""

import hashlib
from collections.abc import Iterable, Iterator, Sequence

from alternatives.sessions.entries import FINGERPRINT_BITS, Entry, Message
from alternatives.sessions.store import INDEX_BITS, UNDELIVERED_TOPIC, EntryStore, HeldEntry, Scope
from alternatives.sessions.wire.frames import INVENTORY_HASH_BITS

# A difference that is not a sum of these many candidates seems to be one with probability 2^-7.
MAX_CANDIDATE_COUNT = FINGERPRINT_BITS - 7
MAX_PART_ENTRY_COUNT = 16  # With the former entries, a part's difference is then always solvable.
GOLDEN_RATIO_64 = 0x9E3779B97F4A7C15  # 2^64 / phi, which spreads close salts over 64 bits.


def sum_fingerprints(entries: Iterable[HeldEntry], salt: int) -> int:
    """Return the XOR of the fingerprints' multiply-shift hashes. `salt` 0 leaves them unchanged.

    The carries make the hash non-linear over GF(2). A linear one would preserve false solutions.
    """
    multiplier = (salt * GOLDEN_RATIO_64 + (1 << FINGERPRINT_BITS)) % (1 << 2 * FINGERPRINT_BITS)
    total = 0
    for held in entries:
        total ^= held.entry.fingerprint * multiplier
    return (total >> FINGERPRINT_BITS) % (1 << FINGERPRINT_BITS)


def compute_salted_digest(store: EntryStore, scope: Scope, salt: int) -> int:
    return sum_fingerprints(store.list_entries(scope), salt)


def solve_difference(values: Sequence[int], difference: int) -> list[int] | None:
    """Return the indexes of `values` whose XOR is `difference`, by Gaussian elimination."""
    basis: dict[int, tuple[int, int]] = {}  # By bit length: a sum, and the mask of its terms.

    def reduce_value(value: int, mask: int) -> tuple[int, int]:
        while (row := basis.get(value.bit_length())) is not None:
            value, mask = value ^ row[0], mask ^ row[1]
        return value, mask

    for index, value in enumerate(values):
        value, mask = reduce_value(value, 1 << index)
        if value:
            basis[value.bit_length()] = (value, mask)
    remainder, mask = reduce_value(difference, 0)
    return None if remainder else [index for index in range(len(values)) if mask >> index & 1]


def find_missing_entries(
    store: EntryStore, scope: Scope, digest: int, salt: int = 0
) -> list[HeldEntry] | None:
    """Return what a node with `digest` lacks, or None if that does not explain the difference."""
    entries = store.list_entries(scope)
    difference = sum_fingerprints(entries, salt) ^ digest
    former_entries = store.get_bucket(scope.get_bucket_scope()).former_entries or ()
    groups = [[held] for held in former_entries if scope.contains_index(held.scope_index)]
    # The oldest entries count as one candidate, which a node with an empty disk lacks as a whole.
    old_count = max(0, len(entries) + len(groups) + 1 - MAX_CANDIDATE_COUNT)
    groups += [entries[:old_count], *([held] for held in entries[old_count:])]
    if old_count and len(entries) < MAX_CANDIDATE_COUNT:  # This solves for any subset.
        single_entries = [[held] for held in entries]
        missing_entries = _solve_groups(store, scope, single_entries, difference, salt)
        if missing_entries:
            return missing_entries
    return _solve_groups(store, scope, groups, difference, salt)


def _solve_groups(
    store: EntryStore, scope: Scope, groups: list[list[HeldEntry]], difference: int, salt: int
) -> list[HeldEntry] | None:
    indexes = solve_difference([sum_fingerprints(group, salt) for group in groups], difference)
    if indexes is None:
        return None
    keys = dict.fromkeys(
        _get_successor(store, scope, held.entry).key for index in indexes for held in groups[index]
    )
    return [store.entries[key] for key in keys if key in store.entries]


def _get_successor(store: EntryStore, scope: Scope, entry: Entry) -> Entry:
    if scope.topic == UNDELIVERED_TOPIC and isinstance(entry, Message):
        return store.get_receipt(entry.id) or entry
    return entry


def hash_entry(entry: Entry, salt: int) -> int:
    data = hashlib.blake2s(salt.to_bytes(12) + entry.fingerprint.to_bytes(4), digest_size=2)
    return int.from_bytes(data.digest()) % (1 << INVENTORY_HASH_BITS)


def split_scope(store: EntryStore, scope: Scope) -> Iterator[Scope]:
    """Halve `scope` until its parts are small; yield those that have entries."""
    entry_count = len(store.list_entries(scope))
    if entry_count > MAX_PART_ENTRY_COUNT and scope.depth < INDEX_BITS:
        for bit in range(2):
            yield from split_scope(
                store, Scope(scope.topic, scope.depth + 1, 2 * scope.prefix + bit)
            )
    elif entry_count:
        yield scope
