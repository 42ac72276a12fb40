"""The ring entries that this node holds, of all senders.

A sender's ring is a chain of streams, one for each session that sent. A stream's preface links to
the streams before it, so the order spans epochs, and an old disk can never reuse a message id.

A sender that lost its disk cannot link to all its earlier streams. Each holder therefore names
them whenever it sends entry 1 of the later stream, and an epoch floor names them to the sender.
"""

from dataclasses import dataclass, field, replace

from alternatives.rooted.context import NodeContext
from alternatives.rooted.mail.directory import Directory
from alternatives.rooted.wire.frames import (
    EVICTED_RECIPIENT,
    PREFACE_RECIPIENT,
    Entry,
    EpochFloor,
    Heads,
    Item,
    StreamHead,
)
from alternatives.rooted.wire.item_codec import decode_preface
from cellmesh.protocol.values import RING_SIZE, MessageId

STREAMS_KEY_PREFIX = "streams/"
ENTRY_KEY_PREFIX = "entry/"
MAX_ATTACHED_HEAD_COUNT = 2  # More would not fit into a frame beside the longest entry.


@dataclass(slots=True, eq=False)
class Stream:
    sender: int
    session_id: int
    entry_count: int = 0  # The highest number known to exist.
    cursor: int = 0  # The inbox has dealt with all entries up to this number.
    last_gap_number: int = 0
    preface: bytes | None = None  # Empty if entry 1 is a message; None if that is not yet known.
    links: Heads = ()
    unlinked_heads: Heads = ()  # The streams that holders have named as earlier ones.
    later_count: int = 0  # A lower bound of the number of messages in later streams.
    entries: dict[int, Entry] = field(default_factory=dict)
    synced_numbers: set[int] = field(default_factory=set)
    early_entries: list[Entry] = field(default_factory=list)  # They wait for entry 1.

    @property
    def last_evictable_number(self) -> int:
        return min(self.entry_count, self.entry_count + self.later_count - RING_SIZE)

    def get_id(self, number: int) -> MessageId:
        return MessageId(self.sender, self.session_id, number)

    def get_entry(self, number: int) -> Entry | None:
        if number == 1 and self.preface:
            return Entry(self.get_id(1), PREFACE_RECIPIENT, self.preface)
        return self.entries.get(number)

    def get_entry_or_stub(self, number: int) -> Entry | None:
        """For an evicted entry 1, return a stub that says that the stream has no preface."""
        entry = self.get_entry(number)
        if entry is None and number == 1 and self.preface is not None:
            return Entry(self.get_id(1), EVICTED_RECIPIENT, None)
        return entry

    def list_entries(self, first_number: int, entry_count: int) -> list[Entry]:
        """Return what a reader can use of a range. An `entry_count` of 0 has no limit."""
        end = first_number + (entry_count or self.entry_count)
        numbers = sorted(number for number in {1, *self.entries} if first_number <= number < end)
        return [
            entry
            for entry in map(self.get_entry_or_stub, numbers)
            if entry is not None
            and (entry.body is not None or (entry.recipient < 0 < self.last_evictable_number))
        ]


def _get_entry_key(message_id: MessageId) -> str:
    return ENTRY_KEY_PREFIX + "/".join(map(str, message_id))


class Rings:
    def __init__(self, context: NodeContext, directory: Directory) -> None:
        self._context = context
        self._directory = directory
        self.streams: dict[int, dict[int, Stream]] = {}  # By sender, then session; oldest first.
        for sender, records in context.load_records(STREAMS_KEY_PREFIX):
            streams = self.streams[int(sender)] = {
                record[0]: Stream(int(sender), *record) for record in records
            }
            for stream in list(streams.values()):
                self._read_preface(stream)
            self._order_streams(int(sender))
        for key, (recipient, body) in context.load_records(ENTRY_KEY_PREFIX):
            message_id = MessageId(*map(int, key.split("/")))
            stream = self.streams[message_id.sender][message_id.session_id]
            stream.entries[message_id.number] = Entry(message_id, recipient, body)
            stream.synced_numbers.add(message_id.number)

    def list_streams(self, sender: int) -> list[Stream]:
        return list(self.streams.get(sender, {}).values())

    def get_stream(self, message_id: MessageId) -> Stream | None:
        streams = self.streams.get(message_id.sender)
        return None if streams is None else streams.get(message_id.session_id)

    def get_whole_entry(self, message_id: MessageId) -> Entry | None:
        stream = self.get_stream(message_id)
        entry = None if stream is None else stream.get_entry(message_id.number)
        return None if entry is None or entry.body is None else entry

    def note_head(self, sender: int, head: StreamHead) -> bool:
        """Return whether `head` told of entries that were not known to exist."""
        streams = self.streams.get(sender, {})
        if sender == self._context.address and head.session_id not in streams:
            # The stream is from a lost disk, and so precedes those that were opened since.
            self.streams[sender] = {head.session_id: Stream(sender, head.session_id), **streams}
        is_new = self._extend_stream(sender, head)
        if is_new:
            self._order_streams(sender)
        return is_new

    def open_own_stream(self, session_id: int) -> None:
        address = self._context.address
        self.streams.setdefault(address, {}).setdefault(session_id, Stream(address, session_id))

    def note_heads(self, sender: int, heads: Heads) -> bool:
        """Like `note_head`, for `heads` in ring order."""
        is_own = sender == self._context.address  # Each new own stream is inserted at the front.
        return sum(self.note_head(sender, head) for head in heads[:: -1 if is_own else 1]) > 0

    def attach_heads(self, item: Item) -> Item:
        """Return `item` with the heads that its receivers need to order the sender's streams."""
        if isinstance(item, EpochFloor):
            return replace(item, heads=self.list_heads(item.address)[-MAX_ATTACHED_HEAD_COUNT:])
        if not isinstance(item, Entry) or item.id.number != 1:
            return item
        heads: list[StreamHead] = []
        for stream in self.list_streams(item.id.sender):
            heads = [head for head in heads if head not in stream.links]
            if stream.session_id == item.id.session_id:
                break
            heads.append(StreamHead(stream.session_id, stream.entry_count))
        return replace(item, unlinked_heads=tuple(heads[-MAX_ATTACHED_HEAD_COUNT:]))

    def defer_entry(self, entry: Entry) -> bool:
        """Set `entry` aside if it precedes the first of its stream; return whether it does."""
        stream = self.get_stream(entry.id)
        if entry.body is None or (stream is not None and stream.preface is not None):
            return False
        self.note_head(entry.id.sender, StreamHead(entry.id.session_id, entry.id.number))
        early_entries = self.streams[entry.id.sender][entry.id.session_id].early_entries
        if entry not in early_entries:
            early_entries[:] = (*early_entries[1 - RING_SIZE :], entry)
        return True

    def take_early_entries(self, message_id: MessageId) -> list[Entry]:
        stream = self.get_stream(message_id)
        if stream is None:
            return []
        entries, stream.early_entries = stream.early_entries, []
        return entries

    def list_links(self, sender: int, max_count: int) -> Heads:
        """Return what a new preface names: the heads, then the newest other streams, in order.

        The others keep the order if a whole stream is lost, its preface included.
        """
        heads = self.list_heads(sender)
        links = [
            link
            for stream in self.list_streams(sender)
            if (link := StreamHead(stream.session_id, stream.entry_count)) in heads
            or stream.last_evictable_number < stream.entry_count
        ]
        chosen = sorted(links, key=heads.__contains__)[-max_count:]
        return tuple(link for link in links if link in chosen)

    def add_entry(self, entry: Entry) -> bool:
        """Return whether `entry` told anything new."""
        sender, session_id, number = entry.id
        is_new = self.note_head(sender, StreamHead(session_id, number))
        stream = self.streams[sender][session_id]
        if entry.unlinked_heads:
            is_new |= self._note_unlinked_heads(stream, entry.unlinked_heads)
        if number == 1 and stream.preface is None:
            stream.preface = entry.body if entry.recipient == PREFACE_RECIPIENT else b""
            self._read_preface(stream)
            is_new = True
        # An evicted entry would otherwise be new again, and relayed, at each of its echoes.
        if entry.recipient >= 0 and number > min(stream.cursor, stream.last_evictable_number):
            held = stream.entries.get(number)
            if held is None or (held.body is None and entry.body is not None):
                stream.entries[number] = entry
                is_new = True
        if is_new:
            self._order_streams(sender)
        return is_new

    def sync_entry(self, message_id: MessageId) -> bool:
        """Put a held entry on disk. Return False if its body is not held."""
        stream, entry = self.get_stream(message_id), self.get_whole_entry(message_id)
        if stream is None or entry is None:
            return False
        if message_id.number not in stream.synced_numbers:
            self.store_body(stream, entry)
            self.save_streams(message_id.sender, is_deferred=False)
        return True

    def store_body(self, stream: Stream, entry: Entry) -> None:
        """The caller saves the sender's streams in the same sync. They include the prefaces."""
        if entry.id.number not in stream.synced_numbers and entry.recipient != PREFACE_RECIPIENT:
            record = (entry.recipient, entry.body)
            self._context.store_record(_get_entry_key(entry.id), record, entry.id)
        stream.synced_numbers.add(entry.id.number)

    def save_streams(self, sender: int, is_deferred: bool) -> None:
        records = [
            (each.session_id, each.entry_count, each.cursor, each.last_gap_number, each.preface)
            for each in self.streams[sender].values()
        ]
        save_record = self._context.defer_record if is_deferred else self._context.store_record
        save_record(f"{STREAMS_KEY_PREFIX}{sender}", records)

    def evict_entries(self, sender: int) -> list[MessageId]:
        evicted_ids = []
        for stream in self.list_streams(sender):
            if (last_number := stream.last_evictable_number) < 1:
                continue
            for number in [number for number in stream.entries if number <= last_number]:
                evicted_ids.append(message_id := stream.entries.pop(number).id)
                if number in stream.synced_numbers:
                    stream.synced_numbers.remove(number)
                    self._context.store_record(_get_entry_key(message_id), None, message_id)
        return evicted_ids

    def list_heads(self, sender: int) -> Heads:
        """Return the streams that no other stream follows in full."""
        streams = self.list_streams(sender)
        linked_heads = {link for stream in streams for link in stream.links}
        heads = [StreamHead(stream.session_id, stream.entry_count) for stream in streams]
        return tuple(head for head in heads if head not in linked_heads)

    def postpone_stream(self, stream: Stream) -> None:
        """Order `stream` and its successors last, because its lost preface may name any other."""
        streams, session_ids = self.streams[stream.sender], {stream.session_id}
        for each in list(streams.values()):
            links = (*each.links, *each.unlinked_heads)
            if each is stream or any(link.session_id in session_ids for link in links):
                session_ids.add(each.session_id)
                streams[each.session_id] = streams.pop(each.session_id)

    def _note_unlinked_heads(self, stream: Stream, heads: Heads) -> bool:
        """Return whether `heads` extended a stream. Of two opposite orders, the first stays."""
        is_new = self.note_heads(stream.sender, heads)
        is_contradicted = any(
            earlier.session_id == stream.session_id
            for head in heads
            for earlier in self.streams[stream.sender][head.session_id].unlinked_heads
        )
        if not (is_contradicted or stream.cursor or stream.sender == self._context.address):
            stream.unlinked_heads = heads
            self.postpone_stream(stream)
            self._order_streams(stream.sender)
        return is_new

    def _extend_stream(self, sender: int, head: StreamHead) -> bool:
        streams = self.streams.setdefault(sender, {})
        if head.session_id not in streams:
            streams[head.session_id] = Stream(sender, head.session_id)
        stream = streams[head.session_id]
        is_new = head.entry_count > stream.entry_count
        stream.entry_count = max(stream.entry_count, head.entry_count)
        return is_new

    def _read_preface(self, stream: Stream) -> None:
        if stream.preface:
            preface = decode_preface(self._context.network, stream.sender, stream.preface)
            stream.links = preface.links
            for link in preface.links:
                self._extend_stream(stream.sender, link)
            if preface.member is not None:
                self._directory.add_member(preface.member)

    def _order_streams(self, sender: int) -> None:
        """Put linked streams before those that name them; otherwise keep the discovery order."""
        streams = self.streams[sender]
        if len(streams) == 1:
            return
        ordered: dict[int, Stream] = {}
        visited: set[int] = set()
        stack = [(session_id, False) for session_id in reversed(streams)]
        while stack:
            session_id, are_links_ordered = stack.pop()
            if are_links_ordered:
                ordered[session_id] = streams[session_id]
            elif session_id not in visited:
                visited.add(session_id)
                stack.append((session_id, True))
                stack.extend((link.session_id, False) for link in streams[session_id].links[::-1])
        self.streams[sender] = ordered
        for stream in ordered.values():
            stream.later_count = 0
        for stream in reversed(ordered.values()):
            for link in stream.links:
                earlier = ordered[link.session_id]
                later_count = stream.later_count + stream.entry_count - 1
                earlier.later_count = max(earlier.later_count, later_count)
