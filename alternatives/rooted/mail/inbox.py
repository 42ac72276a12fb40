"""Delivery of each sender's messages in order, once each, with notices for the gaps."""

from alternatives.rooted.context import SECOND_US, NodeContext
from alternatives.rooted.mail.directory import Directory
from alternatives.rooted.mail.missing import MissingEntry
from alternatives.rooted.mail.rings import Rings, Stream
from alternatives.rooted.mesh_size import is_large_mesh
from alternatives.rooted.wire.frames import Entry, Notice, NoticeKind
from cellmesh.protocol.core.recipients import get_channel_code
from cellmesh.protocol.effects import GapNoticed, MessageDelivered
from cellmesh.protocol.text import decompress_text
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.crypto import decrypt_data

# How long a holder may take to answer a MISSING notice. Its backoff grows with the mesh.
MIN_SUPPLY_TIMEOUT_US = 50 * SECOND_US
SUPPLY_TIMEOUT_US = 30 * SECOND_US
SUPPLY_TIMEOUT_PER_OWNER_US = SECOND_US // 2
MAX_SUPPLY_TIMEOUT_US = 300 * SECOND_US
# How long a stream waits for a relay to name its unlinked predecessors.
RELAY_ORDER_TIMEOUT_S = 15
LEAF_ORDER_TIMEOUT_S = 40
MAX_ORDER_DELAY_S = 150


class Inbox:
    def __init__(self, context: NodeContext, directory: Directory, rings: Rings) -> None:
        self._context = context
        self._directory = directory
        self._rings = rings
        self._recipient_names = {context.address: context.member.name} | {
            get_channel_code(context.network, channel): channel
            for channel in context.member.channels
        }
        timeout_us = SUPPLY_TIMEOUT_US + SUPPLY_TIMEOUT_PER_OWNER_US * len(context.network.roster)
        self._supply_timeout_us = min(max(MIN_SUPPLY_TIMEOUT_US, timeout_us), MAX_SUPPLY_TIMEOUT_US)
        self.missing_entries: dict[MessageId, MissingEntry] = {}
        self._missing_ids: dict[int, list[MessageId]] = {}  # By sender.
        # (deadline, its limit) by the id of a stream's entry 1
        self._order_deadlines_us: dict[MessageId, tuple[int, int]] = {}
        self.receipts: list[Notice] = []  # To be sent.
        for sender in list(rings.streams):
            self.deliver_entries(sender, 0)
        self.track_own_entries(0)

    def repeat_receipt(self, message_id: MessageId) -> None:
        """Queue a receipt if the message is a direct one in this inbox."""
        stream, entry = self._rings.get_stream(message_id), self._rings.get_whole_entry(message_id)
        if (
            stream is not None
            and entry is not None
            and entry.recipient == self._context.address
            and stream.last_gap_number < message_id.number <= stream.cursor
        ):
            self.receipts.append(Notice(NoticeKind.RECEIPT, message_id))

    def deliver_entries(self, sender: int, now_us: int) -> None:
        if sender == self._context.address:
            return
        event_count = len(self._context.effects.events)
        streams = self._rings.list_streams(sender)
        if not all(map(self._advance_cursor, streams)) or sender in self._missing_ids:
            self._update_missing_entries(sender, streams, now_us)
        self._rings.save_streams(sender, len(self._context.effects.events) == event_count)

    def defer_stream(self, first_id: MessageId, is_relay: bool, now_us: int) -> None:
        """Deliver nothing of a new stream until `release_stream` or a timeout.

        A sender's retry shows that no relay has the entry yet, so it restarts the timeout.
        """
        stream, scale_delay_us = self._rings.get_stream(first_id), self._context.scale_delay_us
        if first_id in self._order_deadlines_us:
            _, limit_us = self._order_deadlines_us[first_id]
        elif stream is None or stream.preface is None:
            limit_us = now_us + scale_delay_us(MAX_ORDER_DELAY_S)
        else:
            return
        timeout_us = scale_delay_us(RELAY_ORDER_TIMEOUT_S if is_relay else LEAF_ORDER_TIMEOUT_S)
        self._order_deadlines_us[first_id] = (min(now_us + timeout_us, limit_us), limit_us)

    def release_stream(self, first_id: MessageId, now_us: int) -> None:
        if self._order_deadlines_us.pop(first_id, None) is not None:
            self.deliver_entries(first_id.sender, now_us)

    def release_overdue_streams(self, now_us: int) -> None:
        for first_id, (deadline_us, _) in list(self._order_deadlines_us.items()):
            if deadline_us <= now_us:
                self.release_stream(first_id, now_us)

    def track_own_entries(self, now_us: int) -> None:
        """A node that lost its disk fetches its own entries again, to pass them on."""
        address = self._context.address
        if not is_large_mesh(self._context.network):
            self._update_missing_entries(address, self._rings.list_streams(address), now_us)

    def note_found_entry(self, message_id: MessageId) -> None:
        """Start the timeouts of the ranges that may include the entry again."""
        for key in self._missing_ids.get(message_id.sender, ()):
            if key.session_id == message_id.session_id and key.number <= message_id.number:
                missing = self.missing_entries[key]
                if not missing.entry_count or message_id.number < key.number + missing.entry_count:
                    missing.forget_announcements()

    def note_announcement(
        self, notice: Notice, latest_session_id: int | None, extension_us: int, now_us: int
    ) -> None:
        """Take a MISSING or LOST notice.

        `latest_session_id` is that of its sender's row, and `extension_us` is added to the timeout.
        """
        missing = self.missing_entries.get(notice.id)
        if missing is not None:
            missing.announced_us = now_us
            is_lost = notice.kind is NoticeKind.LOST
            missing.note_announcement(is_lost, self._supply_timeout_us + extension_us, now_us)
            stream = self._rings.get_stream(notice.id)
            if missing.is_lost and stream is not None and notice.id.number == 1:
                self._rings.postpone_stream(stream)
                for latest in self._rings.list_streams(stream.sender):
                    if latest.session_id == latest_session_id:
                        self._rings.postpone_stream(latest)
            self.deliver_entries(notice.id.sender, now_us)

    def forget_announcements(self) -> None:
        """Start all timeouts again, because this node may have missed the answers."""
        for missing in self.missing_entries.values():
            missing.forget_announcements()

    def _update_missing_entries(self, sender: int, streams: list[Stream], now_us: int) -> None:
        """Track every missing range at once, so that their timeouts run concurrently."""
        previous = {key: self.missing_entries.pop(key) for key in self._missing_ids.pop(sender, ())}
        ranges: list[MissingEntry] = []
        blocking_count, is_own = 0, sender == self._context.address
        for stream in streams:
            expected_number = stream.cursor + 1
            for number in (*self._list_sufficient_numbers(stream), stream.entry_count + 1):
                if expected_number > 1 or stream.preface == b"":
                    expected_number = max(expected_number, stream.last_evictable_number + 1)
                if expected_number < number:
                    message_id = stream.get_id(expected_number)
                    missing = previous.get(message_id) or MissingEntry(message_id, now_us)
                    is_bounded = number <= stream.entry_count
                    missing.entry_count = number - expected_number if is_bounded else 0
                    if stream.early_entries and expected_number == 1:
                        missing.entry_count = (
                            min(each.id.number for each in stream.early_entries) - 1
                        )
                    ranges.append(missing)
                expected_number = number + 1
                entry = stream.entries.get(number)
                if entry and entry.recipient in self._recipient_names and not is_own:
                    blocking_count = len(ranges)
        has_loss = any(missing.is_lost for missing in ranges)
        for index, missing in enumerate(ranges):
            missing.is_beside_loss = has_loss
            missing.is_blocking = index < blocking_count
            missing.is_announceable = (
                index == 0 or ranges[0].announcement_count >= 2 or missing.is_lost
            )
            self.missing_entries[missing.id] = missing
        if ranges:
            self._missing_ids[sender] = [missing.id for missing in ranges]

    def _list_sufficient_numbers(self, stream: Stream) -> list[int]:
        """Return the numbers after the cursor that need not be fetched, in order."""
        if stream.cursor >= stream.entry_count:
            return []
        return sorted(
            number
            for number in {1, *stream.entries}
            if number > stream.cursor and self._get_sufficient_entry(stream, number)
        )

    def _get_sufficient_entry(self, stream: Stream, number: int) -> Entry | None:
        """Return the entry unless it is a stub whose body is needed. Repeaters need all bodies."""
        entry = stream.get_entry(number)
        if entry is None or entry.body is not None:
            return entry
        needs_body = self._context.is_repeater or entry.recipient in self._recipient_names
        return None if needs_body else entry

    def _advance_cursor(self, stream: Stream) -> bool:
        """Return whether the cursor has reached the end of the stream."""
        if not stream.cursor and stream.get_id(1) in self._order_deadlines_us:
            return False
        while stream.cursor < stream.entry_count:
            number = stream.cursor + 1
            if (entry := self._get_sufficient_entry(stream, number)) is not None:
                self._deliver_entry(stream, entry)
                continue
            missing = self.missing_entries.get(stream.get_id(number))
            if missing is not None and missing.is_abandoned:
                last_number = stream.entry_count
            elif number <= stream.last_evictable_number and (number > 1 or stream.preface == b""):
                last_number = stream.last_evictable_number
            else:
                return False
            held_numbers = self._list_sufficient_numbers(stream)
            self._notice_gap(stream, min([last_number, *(held - 1 for held in held_numbers)]))
        return True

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
            self._rings.store_body(stream, entry)  # It shares the sync of the inbox entry.
            if entry.recipient == context.address:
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
