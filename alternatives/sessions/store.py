"""The entries that this node holds, on disk and indexed by the scopes that digests cover."""

from collections import deque
from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

from alternatives.sessions.context import DISTANT_PAST_US, NodeContext
from alternatives.sessions.entries import (
    Entry,
    Key,
    Message,
    MessageRequest,
    Receipt,
    Session,
    Site,
    StoredEntry,
    WalkIn,
)
from alternatives.sessions.mail.recipients import FIRST_HASHED_CODE, get_channel_code, is_direct
from cellmesh.protocol.provisioning import ADDRESS_BITS
from cellmesh.protocol.values import RING_SIZE, MessageId

ENTRY_KEY_PREFIX = "entries/"

# The other topics are recipient codes: the messages to a recipient, and the receipts for a sender.
CELLS_TOPIC = -1  # Sessions, their ends, cell writes and walk-ins.
UNDELIVERED_TOPIC = -2  # The direct messages that have no receipt.
SITES_TOPIC = -3

NUMBER_BITS = 10  # Separates the entries of one owner; a ring needs 7.
INDEX_BITS = ADDRESS_BITS + NUMBER_BITS
# Buckets of 16 owners have about as many entries as one digest can identify.
BUCKET_DEPTH = ADDRESS_BITS - 4
# A sender that is cut off with a ring of acknowledged messages can send one more ring.
RECEIPT_RING_SIZE = 2 * RING_SIZE
MAX_FORMER_ENTRY_COUNT = 8  # For each bucket.
MAX_HELD_REQUEST_COUNT = 256  # No relay still sends one that so many have followed.


class Scope(NamedTuple):
    """The entries of `topic` whose index starts with the `depth` bits of `prefix`."""

    topic: int
    depth: int = 0
    prefix: int = 0

    def contains_index(self, index: int) -> bool:
        return index >> INDEX_BITS - self.depth == self.prefix

    def list_ancestors(self) -> list["Scope"]:
        depths = range(get_bucket_depth(self.topic), self.depth)
        return [Scope(self.topic, depth, self.prefix >> self.depth - depth) for depth in depths]

    def get_bucket_scope(self) -> "Scope":
        depth = get_bucket_depth(self.topic)
        return Scope(self.topic, depth, self.prefix >> self.depth - depth)


def get_bucket_depth(topic: int) -> int:
    return BUCKET_DEPTH if topic < 0 else 0


@lru_cache(maxsize=4096)
def get_bucket_scope(topic: int, owner: int) -> Scope:
    return Scope(topic, ADDRESS_BITS, owner).get_bucket_scope()


def get_record_key(entry: Entry) -> str:
    return ENTRY_KEY_PREFIX + "/".join(map(str, entry.key))


class HeldEntry(NamedTuple):
    entry: Entry
    created_us: int  # A lower bound; DISTANT_PAST_US if unknown.
    received_us: int
    scope_index: int


def _get_number(entry: Entry) -> int:
    return entry.id.number if isinstance(entry, Message | Receipt) else 0


def _hold_entry(entry: Entry, created_us: int, received_us: int) -> HeldEntry:
    number = sum(entry.id) if isinstance(entry, Message | Receipt) else 0
    index = entry.owner << NUMBER_BITS | number % (1 << NUMBER_BITS)
    return HeldEntry(entry, created_us, received_us, index)


@dataclass(slots=True)
class Bucket:
    entries: dict[Key, HeldEntry] = field(default_factory=dict)  # In order of reception.
    former_entries: deque[HeldEntry] | None = None  # Those that were superseded or delivered.
    digest: int = 0  # The XOR of the fingerprints.
    changed_us: int = 0


class EntryStore:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.entries: dict[Key, HeldEntry] = {}
        self.buckets: dict[Scope, Bucket] = {}
        self.change_count = 0
        self._streams: dict[Key, tuple[int, ...]] = {}  # Numbers, by `_get_stream_key`.
        self._request_keys: dict[Key, None] = {}  # In order of reception.
        entries = [entry for _, entry in context.load_records(ENTRY_KEY_PREFIX, StoredEntry)]
        for entry in sorted(entries, key=_get_number):  # Nearly the order of reception.
            self._index_entry(_hold_entry(entry, DISTANT_PAST_US, 0))

    def get_entry(self, key: Key) -> Entry | None:
        held = self.entries.get(key)
        return None if held is None else held.entry

    def get_message(self, message_id: MessageId) -> Message | None:
        entry = self.get_entry(("message", *message_id))
        return entry if isinstance(entry, Message) else None

    def get_receipt(self, message_id: MessageId) -> Entry | None:
        return self.get_entry(("receipt", *message_id))

    def get_newest_message(self, message: Message) -> Entry:
        """Return the newest message of the stream of `message`, which must not be empty."""
        return self.entries[(*message.key[:-1], max(self._streams[_get_stream_key(message)]))].entry

    def get_bucket(self, scope: Scope) -> Bucket:
        if scope not in self.buckets:
            self.buckets[scope] = Bucket()
        return self.buckets[scope]

    def list_entries(self, scope: Scope) -> list[HeldEntry]:
        bucket = self.buckets.get(scope.get_bucket_scope())
        entries = () if bucket is None else bucket.entries.values()
        return [held for held in entries if scope.contains_index(held.scope_index)]

    def list_undelivered_messages(self) -> list[HeldEntry]:
        buckets = (each for key, each in self.buckets.items() if key.topic == UNDELIVERED_TOPIC)
        return [held for bucket in buckets for held in bucket.entries.values()]

    def has_undelivered_message(self, sender: int, recipient: int) -> bool:
        entries = (
            held.entry for held in self.list_entries(Scope(UNDELIVERED_TOPIC, ADDRESS_BITS, sender))
        )
        return any(isinstance(entry, Message) and entry.recipient == recipient for entry in entries)

    def list_undelivered_recipients(self) -> set[int]:
        entries = (held.entry for held in self.list_undelivered_messages())
        return {entry.recipient for entry in entries if isinstance(entry, Message)}

    def compute_digest(self, scope: Scope) -> int:
        if (bucket := self.buckets.get(scope)) is not None:
            return bucket.digest
        digest = 0
        for held in self.list_entries(scope):
            digest ^= held.entry.fingerprint
        return digest

    def is_new(self, entry: Entry) -> bool:
        if (held := self.entries.get(entry.key)) is not None:
            return entry.order > held.entry.order
        return not (isinstance(entry, Message) and self._is_behind_ring(entry))

    def add_entry(self, entry: Entry, created_us: int, now_us: int) -> list[Key]:
        """Store an entry that `is_new`; return the keys of the entries that it evicts."""
        if isinstance(entry, MessageRequest):
            return self._add_request(_hold_entry(entry, created_us, now_us))
        evicted = self._list_evicted_entries(entry)
        if (superseded := self.entries.get(entry.key)) is not None:
            self._remove_from_buckets(superseded, self._list_topics(entry), now_us)
        self._index_entry(_hold_entry(entry, created_us, now_us))
        if isinstance(entry, Session | Receipt | Site):
            self._context.defer_record(get_record_key(entry), entry)
        else:
            self._store_record(entry, entry)
        for each in evicted:
            self._remove_from_buckets(self.entries.pop(each.key), self._list_topics(each), now_us)
            self._store_record(each, None)
            stream_key = _get_stream_key(each)
            stream = self._streams[stream_key]
            self._streams[stream_key] = tuple(
                number for number in stream if number != each.id.number
            )
        return [each.key for each in evicted]

    def _add_request(self, held: HeldEntry) -> list[Key]:
        self._request_keys.pop(held.entry.key, None)
        self.entries[held.entry.key], self._request_keys[held.entry.key] = held, None
        evicted_keys = list(self._request_keys)[:-MAX_HELD_REQUEST_COUNT]
        for key in evicted_keys:
            del self.entries[key], self._request_keys[key]
        return evicted_keys

    def _is_behind_ring(self, entry: Message | Receipt) -> bool:
        numbers = self._streams.get(_get_stream_key(entry), ())
        return entry.id.number <= max(numbers, default=0) - _get_ring_size(entry)

    def _list_evicted_entries(self, new: Entry) -> list[Message | Receipt]:
        """Messages are kept by recipient and receipts are not, so a receipt outlives its ring.

        It does while its message is held. One that arrives behind the ring without its message is
        kept until a ring of such receipts has followed, so that it is acknowledged and forwarded.
        """
        if not isinstance(new, Message | Receipt):
            return []
        numbers = self._streams.get(_get_stream_key(new), ())
        floor = max(numbers, default=0) - _get_ring_size(new)
        ids = [
            new.id._replace(number=number)
            for number in numbers
            if number <= max(floor, new.id.number - _get_ring_size(new))
        ]
        if isinstance(new, Message):
            receipts = (Receipt(each) for each in ids if self.get_receipt(each))
            return [
                *filter(None, map(self.get_message, ids)),
                *filter(self._is_behind_ring, receipts),
            ]
        orphans = [Receipt(each) for each in ids if not self.get_message(each)]
        late_orphans = [each for each in orphans if each.id.number <= floor]
        return [*(each for each in orphans if each.id.number > floor), *late_orphans[:-RING_SIZE]]

    def _store_record(self, entry: Entry, value: Entry | None) -> None:
        subject = entry.id if isinstance(entry, Message) else None
        self._context.store_record(get_record_key(entry), value, subject)

    def _list_topics(self, entry: Entry) -> tuple[int, ...]:
        if isinstance(entry, Site):
            return (SITES_TOPIC,)
        if not isinstance(entry, Message):
            return (entry.owner if isinstance(entry, Receipt) else CELLS_TOPIC,)
        if is_direct(entry.recipient) and self.get_receipt(entry.id) is None:
            return (entry.recipient, UNDELIVERED_TOPIC)
        return (entry.recipient,)

    def _index_entry(self, held: HeldEntry) -> None:
        entry = held.entry
        is_replacement = entry.key in self.entries
        self.entries[entry.key] = held
        self.change_count += 1
        # Nodes keep different receipts behind the ring, so no digest covers those.
        is_listed = not (isinstance(entry, Receipt) and self._is_behind_ring(entry))
        if isinstance(entry, Receipt) and entry.id.number > RECEIPT_RING_SIZE:
            self._unlist_receipts(entry, held.received_us)
        for topic in self._list_topics(entry) if is_listed else ():
            bucket = self.get_bucket(get_bucket_scope(topic, entry.owner))
            bucket.entries[entry.key] = held
            bucket.digest ^= entry.fingerprint
            bucket.changed_us = held.received_us
        if isinstance(entry, Message | Receipt) and not is_replacement:
            stream_key = _get_stream_key(entry)
            self._streams[stream_key] = (*self._streams.get(stream_key, ()), entry.id.number)
        if isinstance(entry, Receipt) and (message := self.entries.get(("message", *entry.id))):
            self._remove_from_buckets(message, (UNDELIVERED_TOPIC,), held.received_us)
        # A relay advertises an empty bucket too, so that a holder of its messages supplies them.
        for channel in entry.member.channels if isinstance(entry, WalkIn) else ():
            if (topic := get_channel_code(self._context.network, channel)) >= FIRST_HASHED_CODE:
                self.get_bucket(Scope(topic))

    def _unlist_receipts(self, new: Receipt, now_us: int) -> None:
        for number in self._streams.get(_get_stream_key(new), ()):
            if number <= new.id.number - RECEIPT_RING_SIZE:
                self._remove_from_buckets(
                    self.entries[(*new.key[:-1], number)], (new.owner,), now_us
                )

    def _remove_from_buckets(self, held: HeldEntry, topics: tuple[int, ...], now_us: int) -> None:
        for topic in topics:
            bucket = self.get_bucket(get_bucket_scope(topic, held.entry.owner))
            if bucket.entries.pop(held.entry.key, None) is not None:
                bucket.digest ^= held.entry.fingerprint
                bucket.changed_us = now_us
                if bucket.former_entries is None:
                    bucket.former_entries = deque(maxlen=MAX_FORMER_ENTRY_COUNT)
                bucket.former_entries.append(held._replace(received_us=now_us))


def _get_ring_size(entry: Message | Receipt) -> int:
    return RING_SIZE if isinstance(entry, Message) else RECEIPT_RING_SIZE


def _get_stream_key(entry: Message | Receipt) -> Key:
    """A stream is one session's messages to one recipient, or the receipts for its messages."""
    return (*entry.id[:2], entry.recipient if isinstance(entry, Message) else "receipts")
