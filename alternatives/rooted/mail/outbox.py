"""This node's own ring: sending, acknowledgements and receipts."""

from alternatives.rooted.cells.owner import Owner
from alternatives.rooted.context import SECOND_US, NodeContext
from alternatives.rooted.mail.directory import Directory
from alternatives.rooted.mail.rings import Rings
from alternatives.rooted.wire.frames import MAX_HEAD_COUNT, PREFACE_RECIPIENT, Entry, Preface
from alternatives.rooted.wire.item_codec import encode_preface
from cellmesh.protocol.core.recipients import is_direct
from cellmesh.protocol.effects import MessageAcknowledged, ReceiptReceived
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import RING_SIZE, MessageId, WriteRefusedError
from cellmesh.protocol.wire.bits import MAX_UNSIGNED
from cellmesh.protocol.wire.crypto import encrypt_data

STATE_KEY_PREFIX = "sent/"
QUERY_BACKOFF = 1.5
MAX_QUERY_FACTOR = 10
MAX_QUERY_DELAY_US = 600 * SECOND_US


class Outbox:
    def __init__(
        self, context: NodeContext, owner: Owner, directory: Directory, rings: Rings
    ) -> None:
        self._context = context
        self._owner = owner
        self._directory = directory
        self._rings = rings
        self.states = {
            MessageId(context.address, *map(int, key.split("/"))): WriteState(state)
            for key, state in context.load_records(STATE_KEY_PREFIX)
        }
        # (start of the wait for the receipt, factor of its timeout)
        self._query_times_us: dict[MessageId, tuple[int, float]] = {}

    def send_message(self, now_us: int, recipient_name: str, text: str) -> list[Entry]:
        """Return the new entries: the message, after a preface if it opens a stream."""
        context = self._context
        recipient = self._directory.resolve_recipient(recipient_name)
        key = self._get_key(recipient) if is_direct(recipient) else None
        self._require_space()
        self._renew_unlinked_session(now_us)
        row = self._owner.row
        stream = self._rings.get_stream(MessageId(context.address, row.session_id, 1))
        entries = []
        if stream is None:
            preface = Preface(self._rings.list_links(context.address, MAX_HEAD_COUNT), row.member)
            if preface != Preface():
                preface_id = MessageId(context.address, row.session_id, 1)
                body = encode_preface(context.network, preface)
                entries.append(Entry(preface_id, PREFACE_RECIPIENT, body))
        number = (len(entries) if stream is None else stream.entry_count) + 1
        message_id = MessageId(context.address, row.session_id, number)
        body = compress_text(text)
        if key is not None:
            body = encrypt_data(key, *message_id, body, b"")
        entries.append(Entry(message_id, recipient, body))
        self._rings.open_own_stream(row.session_id)
        for entry in entries:
            self._rings.add_entry(entry)
            self._rings.sync_entry(entry.id)
            self._set_state(entry.id, WriteState.PENDING)
        self.evict_entries()
        return entries

    def evict_entries(self) -> None:
        for message_id in self._rings.evict_entries(self._context.address):
            self._query_times_us.pop(message_id, None)
            if message_id in self.states:
                self._set_state(message_id, None)

    def is_pending(self, message_id: MessageId) -> bool:
        return self.states.get(message_id) is WriteState.PENDING

    def list_pending_entries(self) -> list[Entry]:
        """Return the unacknowledged entries in ring order."""
        return [
            entry
            for stream in self._rings.list_streams(self._context.address)
            for number in sorted({1, *stream.entries})
            if self.is_pending(stream.get_id(number)) and (entry := stream.get_entry(number))
        ]

    def acknowledge_entry(self, message_id: MessageId) -> None:
        entry = self._rings.get_whole_entry(message_id)
        if entry is None or not self.is_pending(message_id):
            return
        if entry.recipient == PREFACE_RECIPIENT:
            self._set_state(message_id, None)
        else:
            self._set_state(message_id, WriteState.ACKNOWLEDGED)
            self._context.emit_event(MessageAcknowledged(message_id))

    def confirm_delivery(self, message_id: MessageId) -> None:
        self.acknowledge_entry(message_id)
        if self.states.get(message_id) is WriteState.ACKNOWLEDGED:
            self._set_state(message_id, WriteState.DELIVERED)
            self._context.emit_event(ReceiptReceived(message_id))

    def list_unconfirmed_entries(self, timeout_us: int, now_us: int) -> list[Entry]:
        """Return the acknowledged direct messages whose receipt is overdue, longest first."""
        entries = []
        for message_id, state in self.states.items():
            if state is not WriteState.ACKNOWLEDGED:
                continue
            entry = self._rings.get_whole_entry(message_id)
            if entry is not None and is_direct(entry.recipient):
                since_us, factor = self._query_times_us.setdefault(message_id, (now_us, 1))
                if now_us >= since_us + min(factor * timeout_us, MAX_QUERY_DELAY_US):
                    entries.append(entry)
        return sorted(entries, key=lambda entry: self._query_times_us[entry.id])

    def await_receipt(self, message_id: MessageId, since_us: int) -> None:
        if self.states.get(message_id) is WriteState.ACKNOWLEDGED:
            self._query_times_us[message_id] = (since_us, 1)

    def note_query(self, message_id: MessageId, now_us: int) -> None:
        if message_id in self._query_times_us:
            factor = min(self._query_times_us[message_id][1] * QUERY_BACKOFF, MAX_QUERY_FACTOR)
            self._query_times_us[message_id] = (now_us, factor)

    def _renew_unlinked_session(self, now_us: int) -> None:
        """Only a new stream can link to own entries that came back after a wipe or restore.

        A stream that has used all its entry numbers needs a successor too.
        """
        row = self._owner.row
        session_ids = [head.session_id for head in self._rings.list_heads(row.address)]
        stream = self._rings.get_stream(MessageId(row.address, row.session_id, 1))
        is_full = stream is not None and stream.entry_count >= MAX_UNSIGNED
        if is_full or (row.session_id in session_ids and len(session_ids) > 1):
            self._owner.renew_session(now_us, row.epoch + 1)

    def _get_key(self, address: int) -> bytes:
        try:
            return self._directory.get_pairwise_key(address)
        except ValueError as error:
            raise WriteRefusedError(f"cannot encrypt for address={address}: {error}") from error

    def _require_space(self) -> None:
        """Refuse a message that would move an unacknowledged one out of the ring."""
        for stream in self._rings.list_streams(self._context.address):
            last_number = stream.entry_count + stream.later_count + 1 - RING_SIZE
            if any(n <= last_number and self.is_pending(stream.get_id(n)) for n in stream.entries):
                raise WriteRefusedError(
                    f"the ring is full: the oldest of its {RING_SIZE} messages is unacknowledged"
                )

    def _set_state(self, message_id: MessageId, state: WriteState | None) -> None:
        if state is None:
            del self.states[message_id]
        else:
            self.states[message_id] = state
        key = f"{STATE_KEY_PREFIX}{message_id.session_id}/{message_id.number}"
        self._context.store_record(key, state)
