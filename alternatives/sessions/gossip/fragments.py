"""Fragmentation and reassembly of the entries that do not fit into a frame."""

import hashlib
from functools import lru_cache

from alternatives.sessions.access.slots import SlotKind, get_slot_grid
from alternatives.sessions.entries import CellWrite, Entry, Message
from alternatives.sessions.wire.frame_codec import (
    ENTRY_HASH_BITS,
    FrameBody,
    decode_entry,
    encode_entry,
)
from alternatives.sessions.wire.frames import Fragment, FrameOrigin, Item, Update
from cellmesh.protocol.provisioning import Network
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.bits import MalformedFrameError

# A header with the session, a tag, and at most 10 bytes of age, hash, index, count and size.
FRAGMENT_OVERHEAD_BYTES = 20
ENTRY_OVERHEAD_BYTES = 10  # The header and the tag alone.
MAX_TRACKED_ENTRY_COUNT = 256  # Of each kind: incomplete, and complete. The oldest is forgotten.
HEAD_SIZE_BYTES = 8  # Two entries get the same masks with a probability of 2^-64.


def _hash_entry(data: bytes) -> int:
    return int.from_bytes(hashlib.blake2s(data, digest_size=4).digest()) % (1 << ENTRY_HASH_BITS)


def _mask_bytes(data: bytes, seed: bytes) -> bytes:
    mask = hashlib.shake_128(seed).digest(len(data))
    return (int.from_bytes(data) ^ int.from_bytes(mask)).to_bytes(len(data))


@lru_cache(maxsize=MAX_TRACKED_ENTRY_COUNT)
def _scramble_bytes(data: bytes) -> bytes:
    """Make each byte depend on all of `data`, by a Feistel network that is its own inverse.

    Entries with a common text and the same hash then share no fragment.
    """
    head, tail = data[:HEAD_SIZE_BYTES], data[HEAD_SIZE_BYTES:]
    head = _mask_bytes(head, tail)
    tail = _mask_bytes(tail, head)
    return _mask_bytes(head, tail) + tail


class Fragmenter:
    def __init__(self, network: Network, window_size_bytes: int) -> None:
        self._network = network
        self._part_size_bytes = window_size_bytes - FRAGMENT_OVERHEAD_BYTES
        self._parts: dict[tuple[int, int], dict[int, bytes]] = {}  # By hash and part count.
        self._entries: dict[int, Entry] = {}  # By hash.

    def get_entry(self, fragment: Fragment) -> Entry | None:
        """Return the entry that this node has split or reassembled under the fragment's hash."""
        entry = self._entries.get(fragment.entry_hash)
        is_part = entry and fragment in self.split_entry(entry)
        return entry if is_part else None

    def get_message_id(self, content: Entry | Fragment) -> MessageId | None:
        """Return the id of a message, or of the last one that had the hash of a fragment."""
        entry = self._entries.get(content.entry_hash) if isinstance(content, Fragment) else content
        return entry.id if isinstance(entry, Message) else None

    def split_entry(self, entry: Entry) -> list[Fragment]:
        data, size_bytes = encode_entry(self._network, entry), self._part_size_bytes
        entry_hash, data = self._remember_entry(data, entry), _scramble_bytes(data)
        parts = [data[start : start + size_bytes] for start in range(0, len(data), size_bytes)]
        return [Fragment(entry_hash, index, len(parts), part) for index, part in enumerate(parts)]

    def add_fragment(self, fragment: Fragment) -> Entry | None:
        """Return the fragment's entry, once this node has all its parts."""
        if (entry := self.get_entry(fragment)) is not None:
            return entry
        key = (fragment.entry_hash, fragment.part_count)
        parts = self._parts.setdefault(key, {})
        parts[fragment.part_index] = fragment.data
        if len(parts) < fragment.part_count:
            if len(self._parts) > MAX_TRACKED_ENTRY_COUNT:
                del self._parts[next(iter(self._parts))]
            return None
        data = _scramble_bytes(b"".join(part for _, part in sorted(self._parts.pop(key).items())))
        if _hash_entry(data) != fragment.entry_hash:
            return None
        try:
            entry = decode_entry(self._network, data)
        except MalformedFrameError:
            return None
        self._remember_entry(data, entry)
        return entry

    def list_message_ids(self, items: list[Item]) -> tuple[MessageId, ...]:
        contents = (item.content for item in items if isinstance(item, Update))
        entries = (
            self.get_entry(each) if isinstance(each, Fragment) else each for each in contents
        )
        return tuple(dict.fromkeys(entry.id for entry in entries if isinstance(entry, Message)))

    def _remember_entry(self, data: bytes, entry: Entry) -> int:
        entry_hash = _hash_entry(data)
        self._entries[entry_hash] = entry
        if len(self._entries) > MAX_TRACKED_ENTRY_COUNT:
            del self._entries[next(iter(self._entries))]
        return entry_hash


def count_windows(network: Network, write: CellWrite, age_us: int) -> int:
    """Return how many windows the owner of `write` needs to send it once, at `age_us`."""
    size_bytes = get_slot_grid(network).sizes_bytes[SlotKind.WINDOW]
    origin = FrameOrigin(write.owner, write.session.session_id, time_us=age_us, is_turn=False)
    if FrameBody(network, origin, size_bytes - ENTRY_OVERHEAD_BYTES).add_item(Update(write, 0)):
        return 1
    return len(Fragmenter(network, size_bytes).split_entry(write))
