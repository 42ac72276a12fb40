"""Delivery of each sender's messages in order, once each, with notices for the gaps."""

from dataclasses import dataclass

from cellmesh.protocol.context import NEVER_US, SECOND_US, NodeContext
from cellmesh.protocol.effects import GapNoticed, MessageDelivered
from cellmesh.protocol.mail.directory import Directory
from cellmesh.protocol.mail.recipients import get_channel_code
from cellmesh.protocol.mail.rings import Rings, Stream
from cellmesh.protocol.text import decompress_text
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.crypto import decrypt_data
from cellmesh.protocol.wire.frames import Entry, Notice, NoticeKind

# A missing entry that holds up later ones is abandoned once the whole mesh has been asked for it
# this often and this long: soon if its sender says that it is lost, late if the sender is silent.
LOST_ANNOUNCEMENT_COUNT = 3
LOST_TIMEOUT_US = 75 * SECOND_US
SILENT_ANNOUNCEMENT_COUNT = 30
SILENT_TIMEOUT_US = 2 * 3600 * SECOND_US


@dataclass(slots=True)
class MissingEntry:
    """The first entry of a sender that the inbox waits for."""

    id: MessageId
    since_us: int
    request_count: int = 0
    requested_us: int = -NEVER_US
    announced_us: int = -NEVER_US
    announcement_count: int = 0
    lost_us: int = NEVER_US


class Inbox:
    def __init__(self, context: NodeContext, directory: Directory, rings: Rings) -> None:
        self._context = context
        self._directory = directory
        self._rings = rings
        self._recipient_names = {context.address: context.member.name} | {
            get_channel_code(context.network, channel): channel
            for channel in context.member.channels
        }
        self.missing_entries: dict[int, MissingEntry] = {}  # By sender.
        self.receipts: list[Notice] = []  # To be sent.
        for sender in list(rings.streams):
            self.deliver_entries(sender, 0)

    def has_delivered(self, message_id: MessageId) -> bool:
        stream, entry = self._rings.get_stream(message_id), self._rings.get_whole_entry(message_id)
        return (
            stream is not None
            and entry is not None
            and entry.recipient == self._context.address
            and stream.last_gap_number < message_id.number <= stream.cursor
        )

    def deliver_entries(self, sender: int, now_us: int) -> None:
        if sender == self._context.address:
            return
        event_count = len(self._context.effects.events)
        missing_id = next(
            filter(None, map(self._advance_cursor, self._rings.list_streams(sender))), None
        )
        if missing_id is None:
            self.missing_entries.pop(sender, None)
        elif sender not in self.missing_entries or self.missing_entries[sender].id != missing_id:
            self.missing_entries[sender] = MissingEntry(missing_id, now_us)
        self._rings.save_streams(sender, len(self._context.effects.events) == event_count)

    def note_announcement(self, notice: Notice, now_us: int) -> None:
        """Take a MISSING or LOST notice from a log that reaches other nodes."""
        missing = self.missing_entries.get(notice.id.sender)
        if missing is None or missing.id != notice.id:
            return
        if notice.kind is NoticeKind.LOST and missing.lost_us == NEVER_US:
            missing.lost_us = now_us
            missing.announcement_count = 0
        missing.announced_us = now_us
        missing.announcement_count += 1
        is_lost = (
            missing.announcement_count >= LOST_ANNOUNCEMENT_COUNT
            and now_us - missing.lost_us >= LOST_TIMEOUT_US
        )
        is_silent = (
            missing.announcement_count >= SILENT_ANNOUNCEMENT_COUNT
            and now_us - missing.since_us >= SILENT_TIMEOUT_US
        )
        if (is_lost or is_silent) and self._blocks_later_entries(missing.id):
            self._abandon_entry(missing.id, now_us)

    def _blocks_later_entries(self, message_id: MessageId) -> bool:
        """Return whether any entry is known to exist after `message_id`."""
        return any(
            stream.get_id(stream.entry_count) != message_id and stream.cursor < stream.entry_count
            for stream in self._rings.list_streams(message_id.sender)
        )

    def _abandon_entry(self, message_id: MessageId, now_us: int) -> None:
        stream = self._rings.get_stream(message_id)
        assert stream is not None
        self._notice_gap(stream, message_id.number)
        self._rings.save_streams(stream.sender, is_deferred=False)
        self.deliver_entries(stream.sender, now_us)

    def _get_sufficient_entry(self, stream: Stream, number: int) -> Entry | None:
        """Return the entry unless it is a stub whose body is needed. Repeaters need all bodies."""
        entry = stream.get_entry(number)
        if entry is None or entry.body is not None:
            return entry
        needs_body = self._context.is_repeater or entry.recipient in self._recipient_names
        return None if needs_body else entry

    def _advance_cursor(self, stream: Stream) -> MessageId | None:
        """Return the id of the entry at which the stream is blocked, if any."""
        while stream.cursor < stream.entry_count:
            number = stream.cursor + 1
            if (entry := self._get_sufficient_entry(stream, number)) is not None:
                self._deliver_entry(stream, entry)
            elif number <= stream.last_evictable_number and (number > 1 or stream.preface == b""):
                held_numbers = [
                    held - 1
                    for held in stream.entries
                    if held > number and self._get_sufficient_entry(stream, held)
                ]
                self._notice_gap(stream, min([stream.last_evictable_number, *held_numbers]))
            else:
                return stream.get_id(number)
        return None

    def _deliver_entry(self, stream: Stream, entry: Entry) -> None:
        context = self._context
        if entry.recipient in self._recipient_names:
            try:
                text = self._read_text(entry)
            except ValueError:
                self._notice_gap(stream, entry.id.number)
                return
            sender_name = self._directory.get_name(stream.sender)
            recipient_name = self._recipient_names[entry.recipient]
            context.emit_event(MessageDelivered(entry.id, sender_name, recipient_name, text))
            if entry.recipient == context.address:
                self._rings.sync_entry(entry.id)
                self.receipts.append(Notice(NoticeKind.RECEIPT, entry.id))
        stream.cursor = entry.id.number

    def _read_text(self, entry: Entry) -> str:
        body = entry.body
        if body is not None and entry.recipient == self._context.address:
            key = self._directory.get_pairwise_key(entry.id.sender)
            body = decrypt_data(key, *entry.id, body, b"")
        if body is None:
            raise ValueError(f"cannot decrypt message {entry.id}")
        return decompress_text(body)

    def _notice_gap(self, stream: Stream, last_number: int) -> None:
        sender_name = self._directory.get_name(stream.sender)
        self._context.emit_event(
            GapNoticed(
                stream.sender, sender_name, stream.session_id, stream.cursor + 1, last_number
            )
        )
        stream.cursor = stream.last_gap_number = last_number
