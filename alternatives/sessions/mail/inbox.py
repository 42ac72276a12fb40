"""Delivery of each sender's messages in order, once each, with notices for gaps and resets."""

from graphlib import CycleError, TopologicalSorter
from typing import NamedTuple

import msgspec

from alternatives.sessions.context import DISTANT_PAST_US, NodeContext
from alternatives.sessions.entries import Link, Message, Receipt, Session, get_short_id
from alternatives.sessions.mail.directory import Directory
from alternatives.sessions.mail.recipients import get_channel_code, is_direct
from cellmesh.protocol.effects import GapNoticed, HistoryReset, MessageDelivered
from cellmesh.protocol.text import decompress_text
from cellmesh.protocol.values import RING_SIZE, MessageId
from cellmesh.protocol.wire.crypto import decrypt_data

SENDER_KEY_PREFIX = "inbox/"
MAX_ABSENT_LINK_COUNT = 6  # Of a migrated message: as many sessions as a header of format 1 names.


class SenderState(msgspec.Struct, array_like=True):
    cursors: dict[int, int] = {}  # By session id: the last number delivered or gap-noticed.
    last_gap_numbers: dict[int, int] = {}  # By session id.
    last_session: Session | None = None  # Of the last delivery in order.
    unordered_ids: list[int] = []  # Sessions that are known to be separated by a lost disk.
    is_reset_due: bool = False
    has_reset: bool = False
    earlier_ids: list[int] = []  # Sessions that provably precede a delivered message.
    # By session id: the last number that left the ring of record format 1 on this disk.
    evicted_numbers: dict[int, int] = {}
    gap_ranges: dict[int, list[tuple[int, int]]] = {}  # By session id: (first, last number).
    is_cursor_migrated: bool = False  # Then `last_session` may have had no message to this reader.
    # (session id, number) of the held messages that a cursor has passed, but the inbox lacks.
    withheld_ids: list[tuple[int, int]] = []
    unannounced_history_id: int = 0  # Of the first delivery, if no reset notice preceded it.

    def list_gap_ranges(self, session_id: int) -> list[tuple[int, int]]:
        """A migrated record has only the end of the last range."""
        last_number = self.last_gap_numbers.get(session_id, 0)
        return self.gap_ranges.get(session_id, [(1, last_number)] if last_number else [])

    def is_gap_after_deliveries(self, link: Link) -> bool:
        """Return whether `link` had a gap notice, and no delivery is known to follow it."""
        last_number = self.last_gap_numbers.get(link.session_id, 0)
        return (
            link.number <= last_number == self.cursors[link.session_id]
            and link.session_id not in self.earlier_ids
        )

    def may_lack_link(self, session_id: int) -> bool:
        """Return whether a gap at another session's start may hide a link to `session_id`."""
        gap_ranges = map(self.list_gap_ranges, self.last_gap_numbers.keys() - {session_id})
        return any(first_number <= 1 for each in gap_ranges for first_number, _ in each)


class ReceivedMessage(NamedTuple):
    message: Message
    sent_us: int  # A lower bound; DISTANT_PAST_US if unknown.
    received_us: int


def _sort_messages(messages: list[ReceivedMessage]) -> None:
    """Sort in send order. Migrated sessions all have epoch 0, so their links order them."""
    sorter: TopologicalSorter[int] = TopologicalSorter()
    for message, _, _ in messages:
        if not message.session.epoch:
            session_id = message.session.session_id
            sorter.add(session_id, *{link.session_id for link in message.links} - {session_id})
    try:
        ranks = {session_id: rank for rank, session_id in enumerate(sorter.static_order())}
    except CycleError:  # Holders may disagree on the order across a lost disk.
        ranks = {}
    messages.sort(
        key=lambda each: (
            each.message.session.epoch,
            ranks.get(each.message.session.session_id, 0),
            each.message.number,
        )
    )


def _may_hide_links(message: Message, link: Link, cursors: dict[int, int]) -> bool:
    """Return whether the first messages of the session of `link` may name missing ones."""
    if message.are_links_complete and any(
        each.number <= cursors.get(each.session_id, 0) for each in message.links
    ):
        return False
    session = message.session
    is_first = get_short_id(link.session_id) == session.history_id
    # A sender that learns of a lost disk starts a new history on its present one.
    return not is_first or (message.has_lost_disk and session.epoch > 1)


class Inbox:
    def __init__(self, context: NodeContext, directory: Directory) -> None:
        self._context = context
        self._directory = directory
        self.recipient_names = {context.address: context.member.name} | {
            get_channel_code(context.network, channel): channel
            for channel in context.member.channels
        }
        self._senders: dict[int, SenderState] = {
            int(sender): state
            for sender, state in context.load_records(SENDER_KEY_PREFIX, SenderState)
        }
        self._delivered_us: dict[tuple[int, int], int] = {}  # By (sender, session id).
        self._started_us: dict[tuple[int, int], int] = {}  # Upper bounds, by the same key.
        self._arrived_us: dict[tuple[int, int], int] = {}  # Of a missing message, by the same key.
        # By blocked sender: the last arrival of any message that was sent before the wait began.
        self._backlog_us: dict[int, int] = {}
        self._overheard_ids: dict[int, set[MessageId]] = {}  # Each renews that time only once.
        self._lost_sessions: set[Session] = set()  # They precede the loss, so need no notice of it.
        self._fresh_sessions: set[tuple[int, int]] = set()  # Had a delivery sent since the boot.
        # By sender: the session of a reset notice that no message has followed.
        self._reset_session_ids: dict[int, int] = {}
        self._overtaken_sessions: set[Session] = set()  # Possibly, and before any reset notice.
        self.blocked_messages: dict[int, list[ReceivedMessage]] = {}  # By sender, in send order.
        self._keyless_messages: dict[int, list[ReceivedMessage]] = {}  # Gap-noticed, by sender.
        self._stored_withheld_ids = {
            (sender, *key) for sender, state in self._senders.items() for key in state.withheld_ids
        }
        self.receipts: list[Receipt] = []  # To be published.

    def add_message(self, message: Message, sent_us: int, now_us: int) -> None:
        """Take a message that has just been stored."""
        if self._is_addressed(message):
            self._directory.note_public_key(message)
            self.note_session_start(message.session, now_us)
            state = self._get_state(message.owner)
            state.is_reset_due |= message.has_lost_disk and not state.has_reset
            for sender in self.blocked_messages:
                self._note_backlog(sender, sent_us, now_us)
            messages = self.blocked_messages.setdefault(message.owner, [])
            if any(
                message.id[:2] == each.id[:2] and message.id < each.id for each, _, _ in messages
            ):
                self._arrived_us[message.id[:2]] = now_us
            messages.append(ReceivedMessage(message, sent_us, now_us))
            _sort_messages(messages)
            self.deliver_messages(message.owner, now_us)
            if state.last_session is not None:
                self._detect_restore(state.last_session, now_us)

    def note_overheard_message(self, message_id: MessageId, sent_us: int, now_us: int) -> None:
        """A sender may upload its backlog to other readers before the message that is missing."""
        if message_id.sender in self.blocked_messages:
            ids = self._overheard_ids.setdefault(message_id.sender, set())
            if message_id not in ids and self._note_backlog(message_id.sender, sent_us, now_us):
                ids.add(message_id)

    def replace_message(self, message: Message, now_us: int) -> None:
        """Take a copy with more exact links than the stored one had."""
        messages = self.blocked_messages.get(message.owner, [])
        messages[:] = (
            each._replace(message=message) if each.message.id == message.id else each
            for each in messages
        )
        _sort_messages(messages)
        self.deliver_messages(message.owner, now_us)

    def was_evicted(self, message: Message) -> bool:
        """Return whether `message` had left this disk's ring of record format 1."""
        numbers = self._get_state(message.owner).evicted_numbers
        return not message.session.epoch and message.number <= numbers.get(message.id.session_id, 0)

    def restore_message(self, message: Message) -> None:
        """Take a message that was found on the disk."""
        if self._is_addressed(message):
            self._directory.note_public_key(message)
            cursors = self._get_state(message.owner).cursors
            is_withheld = message.id in self._stored_withheld_ids
            if message.number > cursors.get(message.session.session_id, 0) or is_withheld:
                self.add_message(message, DISTANT_PAST_US, 0)

    def note_session_start(self, session: Session, started_us: int) -> None:
        """Take an upper bound of the time at which `session` started."""
        key, cursors = (session.owner, session.session_id), self._get_state(session.owner).cursors
        if key in self._started_us or session.session_id not in cursors:
            self._started_us[key] = min(started_us, self._started_us.get(key, started_us))

    def note_unordered_sessions(
        self, first: Session, second: Session, is_second_later: bool, now_us: int
    ) -> None:
        """Take two sessions that a lost disk separates."""
        state = self._get_state(first.owner)
        # A history that starts above epoch 1 reports a loss, which may precede `first`.
        is_second_later &= second.epoch == 1 or second.inherited_history_id != 0
        if is_second_later and not (state.is_reset_due or first.session_id in state.unordered_ids):
            self._lost_sessions.add(first)
        if new_ids := {first.session_id, second.session_id}.difference(state.unordered_ids):
            is_announced = state.has_reset and first.history_id != second.history_id
            if not (is_second_later or is_announced):
                self._notice_possible_overtaking(first if second == state.last_session else second)
            for session_id in new_ids.difference(state.cursors):
                self._started_us.setdefault((first.owner, session_id), now_us)
            state.unordered_ids += sorted(new_ids)
            state.is_reset_due = True
            self._context.store_record(f"{SENDER_KEY_PREFIX}{first.owner}", state)

    def note_lost_disk(self, sender: int) -> None:
        """Take another node's report. The notice precedes the next delivery of a new session."""
        if not self.has_reset(sender):
            state = self._get_state(sender)
            state.is_reset_due = True
            self._context.store_record(f"{SENDER_KEY_PREFIX}{sender}", state)

    def precedes_disk_loss(self, session: Session) -> bool:
        return session in self._lost_sessions

    def list_missing_links(self, message: Message) -> list[Link]:
        cursors = self._get_state(message.owner).cursors
        links = self._list_own_links(message)
        return [link for link in links if link.number > cursors.get(link.session_id, 0)]

    def get_cursor(self, sender: int, session_id: int) -> int:
        """Return the last number that was delivered or gap-noticed."""
        return self._get_state(sender).cursors.get(session_id, 0)

    def get_arrival_us(self, sender: int, session_id: int) -> int:
        """Return when a message of the session last arrived that precedes a blocked one."""
        return self._arrived_us.get((sender, session_id), 0)

    def get_progress_us(self, message: Message) -> int:
        """Return the last delivery from the session of `message`, or arrival from a backlog.

        For a message that may be overtaken, only the arrival of a predecessor counts.
        """
        arrived_us = self._backlog_us.get(message.owner, 0)
        if self.may_be_overtaken(message):
            arrived_us = self.get_arrival_us(*message.id[:2])
        return max(self._delivered_us.get(message.id[:2], 0), arrived_us)

    def may_be_overtaken(self, message: Message) -> bool:
        """Return whether a later message may have been delivered before any reset notice."""
        return message.session in self._overtaken_sessions

    def is_sent_since_boot(self, sender: int, link: Link) -> bool:
        """Return whether a missing message provably follows the boot, so no lost disk had it."""
        return (sender, link.session_id) in self._fresh_sessions

    def is_in_history(self, message: Message, link: Link) -> bool:
        """Return whether `link` is known to name a message on the disk that sent `message`."""
        session = message.session
        is_same_session = link.session_id == session.session_id
        if not message.has_lost_disk or message.are_links_held or is_same_session:
            return True
        last = self._get_state(session.owner).last_session
        if last is not None and last.session_id == link.session_id:
            return last.history_id == session.history_id
        return get_short_id(link.session_id) == session.history_id

    def has_reset(self, sender: int) -> bool:
        """Return whether `sender` is known to have lost a disk."""
        state = self._get_state(sender)
        return state.has_reset or state.is_reset_due

    def is_beyond_ring(self, sender: int) -> bool:
        """Return whether the first blocked message waits only for messages that left the ring.

        That is unknown if the gap includes a session's start, and no link names an earlier one.
        """
        message, cursors = self.blocked_messages[sender][0].message, self._get_state(sender).cursors
        links = self.list_missing_links(message)
        names_predecessor = message.session.epoch == 1 or any(
            link.session_id != message.id.session_id for link in self._list_own_links(message)
        )
        return bool(links) and all(
            self.has_left_ring(sender, link)
            and (link.session_id in cursors or link.recipient == sender or names_predecessor)
            for link in links
        )

    def has_left_ring(self, sender: int, link: Link) -> bool:
        """Return whether a blocked message is at least a ring ahead of `link`.

        A message that is not migrated names no recipient only for what its sender has evicted.
        """
        return any(
            (
                message.session.session_id == link.session_id
                and message.number >= link.number + RING_SIZE
            )
            or (link.recipient == sender and message.session.epoch > 0 and link in message.links)
            for message, _, _ in reversed(self.blocked_messages.get(sender, []))
        )

    def deliver_messages(self, sender: int, now_us: int) -> None:
        messages = self.blocked_messages.setdefault(sender, [])
        if sender in self._keyless_messages and self._directory.get_public_key(sender):
            messages += self._keyless_messages.pop(sender)
            _sort_messages(messages)
        while self._directory.get_member(sender) and (
            ready := [each for each in messages if not self.list_missing_links(each.message)]
        ):
            messages.remove(ready[0])
            self._deliver_message(ready[0].message, ready[0].sent_us, now_us)
        if not messages:
            self.blocked_messages.pop(sender, None)
            self._overheard_ids.pop(sender, None)
        self._store_withheld_ids(sender, messages + self._keyless_messages.get(sender, []))

    def skip_gap(self, sender: int, now_us: int) -> None:
        """Deliver the first blocked message, after notices for whatever it waits for."""
        received = self.blocked_messages[sender].pop(0)
        message, sent_us, _ = received
        while links := self.list_missing_links(message):
            link = links[-1]
            may_hide_links = _may_hide_links(message, link, self._get_state(sender).cursors)
            self._notice_gap(sender, link.session_id, link.number, may_hide_links)
        self._deliver_message(message, sent_us, now_us)
        if is_direct(message.recipient) and self._directory.get_public_key(sender) is None:
            self._keyless_messages.setdefault(sender, []).append(received)
        self.deliver_messages(sender, now_us)

    def _store_withheld_ids(self, sender: int, messages: list[ReceivedMessage]) -> None:
        """Record which of the undelivered `messages` a boot would take for delivered ones."""
        if (state := self._senders.get(sender)) is None:
            return
        keys = (each.message.id[1:] for each in messages)
        withheld_ids = [key for key in keys if key[1] <= state.cursors.get(key[0], 0)]
        if withheld_ids != state.withheld_ids:
            state.withheld_ids = withheld_ids
            self._context.store_record(f"{SENDER_KEY_PREFIX}{sender}", state)

    def _note_backlog(self, sender: int, sent_us: int, now_us: int) -> bool:
        """Renew the wait for `sender` if it began after `sent_us`; return whether it did."""
        if is_backlog := sent_us < min(each.received_us for each in self.blocked_messages[sender]):
            self._backlog_us[sender] = now_us
        return is_backlog

    def _is_addressed(self, message: Message) -> bool:
        return message.recipient in self.recipient_names and message.owner != self._context.address

    def _list_own_links(self, message: Message) -> list[Link]:
        """Return the links of `message` that apply to this reader, newest first.

        A reset notice before the first message of its history stands for `lost_numbers`.
        """
        links = [
            link
            for link in message.links
            if link.recipient in self.recipient_names or link.recipient == message.owner
        ]
        if message.lost_numbers and (
            message.session.history_id == self._get_state(message.owner).unannounced_history_id
        ):
            links += (Link(message.owner, *each) for each in message.lost_numbers)
        return links

    def _get_state(self, sender: int) -> SenderState:
        if sender not in self._senders:
            self._senders[sender] = SenderState()
        return self._senders[sender]

    def _deliver_message(self, message: Message, sent_us: int, now_us: int) -> None:
        context, (sender, session_id, number) = self._context, message.id
        state = self._get_state(sender)
        is_late = number <= state.cursors.get(session_id, 0)
        if is_late and self.was_evicted(message):  # The inbox has it, or its gap notice.
            has_delivery = number > state.last_gap_numbers.get(session_id, 0)
            if has_delivery and message.recipient == context.address:
                self.receipts.append(Receipt(message.id))
            return
        try:
            text = self._read_text(message)
        except ValueError:
            if not is_late:
                self._notice_gap(sender, session_id, number)
            return
        if message.recipient == context.address:
            gap_ranges = state.list_gap_ranges(session_id)
            is_noticed = any(first <= number <= last for first, last in gap_ranges)
            if is_late and message.session.epoch and not is_noticed:
                return  # Its successor has no link to it, so this node's earlier disk passed it.
            self.receipts.append(Receipt(message.id))
        may_lack_link = state.may_lack_link(session_id) or not message.session.epoch
        if not is_late and may_lack_link and self._is_overtaken(state, message):
            state.cursors[session_id], is_late = number, True
        if not is_late:
            self._detect_restore(message.session, now_us)
            self._notice_reset(state, message)
            if state.last_session is None and not state.has_reset:
                state.unannounced_history_id = message.session.history_id
            state.cursors[session_id], state.last_session = number, message.session
            state.is_cursor_migrated = False
        self._record_earlier_sessions(state, message, sent_us)
        is_late |= state.has_reset and session_id in state.earlier_ids
        unproven_ids = state.cursors.keys() - {session_id, *state.earlier_ids}
        is_order_unknown = not is_late and state.has_reset and bool(unproven_ids)
        session_key = (sender, session_id)
        self._reset_session_ids.pop(sender, None)
        self._delivered_us[session_key] = now_us
        if sent_us >= 0:
            self._fresh_sessions.add(session_key)
        context.store_record(f"{SENDER_KEY_PREFIX}{sender}", state)
        context.emit_event(
            MessageDelivered(
                message.id,
                self._directory.get_name(sender),
                self.recipient_names[message.recipient],
                text,
                None if sent_us == DISTANT_PAST_US else now_us - sent_us,
                is_late,
                is_order_unknown,
            )
        )

    def _record_earlier_sessions(self, state: SenderState, message: Message, sent_us: int) -> None:
        """Sessions never overlap, so one that had started by `sent_us` precedes `message`."""
        earlier_ids = {link.session_id for link in message.links} | {
            session_id
            for session_id in (*state.cursors, *state.unordered_ids)
            if self._started_us.get((message.owner, session_id), 0) <= sent_us
        }
        state.earlier_ids += sorted(earlier_ids - {message.session.session_id, *state.earlier_ids})

    @staticmethod
    def _is_overtaken(state: SenderState, message: Message) -> bool:
        """Return whether a later session of the same disk has had a delivery.

        Of two migrated sessions, the later names the earlier, unless its links are truncated.
        """
        session, last = message.session, state.last_session
        if last is None or state.is_reset_due or session.history_id != last.history_id:
            return False
        if session.session_id in state.unordered_ids:
            return False  # A restored disk reuses epochs.
        if session.epoch or last.epoch or session == last or state.is_cursor_migrated:
            return session.epoch < last.epoch
        absent_count = sum(link.recipient == message.owner for link in message.links)
        return absent_count < MAX_ABSENT_LINK_COUNT and all(
            link.session_id != last.session_id for link in message.links
        )

    def _notice_reset(self, state: SenderState, message: Message) -> None:
        """Report a lost disk, unless `message` provably follows the last delivered message."""
        session, last = message.session, state.last_session
        session_id = session.session_id
        has_delivery = state.cursors.get(session_id, 0) > state.last_gap_numbers.get(session_id, 0)
        # A notice for another session does not stand for this one, which may be the later.
        needs_no_notice = has_delivery or session_id in state.earlier_ids
        is_new_loss = message.has_lost_disk and not state.has_reset
        if not is_new_loss and (session == last or (state.has_reset and needs_no_notice)):
            return
        is_successor = not is_new_loss and self._is_successor(state, message)
        is_due = state.is_reset_due or session_id in state.unordered_ids
        if not is_successor or (is_due and session not in self._lost_sessions):
            state.is_reset_due &= session in self._lost_sessions
            state.has_reset = True
            state.unordered_ids = sorted({*state.unordered_ids, session_id})
            self._emit_reset(session)

    def _detect_restore(self, later: Session, now_us: int) -> None:
        """Take a session with a deliverable message, whose links lead to every earlier one.

        A blocked message of an earlier session is therefore not on the disk that ran `later`.
        """
        state = self._get_state(later.owner)
        for message, _, _ in self.blocked_messages.get(later.owner, []):
            session = message.session
            if (
                0 < session.epoch < later.epoch
                and message.number > state.cursors.get(session.session_id, 0)
                and not state.may_lack_link(session.session_id)
            ):
                self.note_unordered_sessions(session, later, False, now_us)

    def _notice_possible_overtaking(self, session: Session) -> None:
        """Report a lost disk at once, if the last delivery may follow messages of `session`.

        Those may be blocked or lost, so the notice cannot wait for the sender's next message.
        """
        state = self._get_state(session.owner)
        last = state.last_session
        if last is None or (state.has_reset and last.session_id in state.unordered_ids):
            return
        if session.history_id != last.history_id or session.epoch <= last.epoch:
            self._overtaken_sessions.add(session)
        if session.owner not in self._reset_session_ids:
            self._emit_reset(session)

    def _emit_reset(self, session: Session) -> None:
        sender, session_id = session.owner, session.session_id
        if self._reset_session_ids.get(sender) != session_id:
            self._reset_session_ids[sender] = session_id
            sender_name = self._directory.get_name(sender)
            self._context.emit_event(HistoryReset(sender, sender_name, session_id))

    def _is_successor(self, state: SenderState, message: Message) -> bool:
        if (last := state.last_session) is None:
            return True
        if message.session.history_id != last.history_id:
            return False
        if not last.epoch:
            return (
                True  # A migrated cursor also counts the messages to others, so no link names it.
            )
        links = self._list_own_links(message)
        last_id = (last.session_id, state.cursors[last.session_id])
        return any((link.session_id, link.number) == last_id for link in links) or any(
            state.is_gap_after_deliveries(link) for link in links[:1]
        )

    def _read_text(self, message: Message) -> str:
        body: bytes | None = message.body
        if message.recipient == self._context.address:
            key = self._directory.get_pairwise_key(message.owner)
            body = decrypt_data(key, *message.id, message.body, b"")
        if body is None:
            raise ValueError(f"cannot decrypt message {message.id}")
        return decompress_text(body)

    def _notice_gap(
        self, sender: int, session_id: int, last_number: int, may_hide_links: bool = False
    ) -> None:
        """No message names every earlier session, so a gap at a session's start stands for them."""
        state, sender_name = self._get_state(sender), self._directory.get_name(sender)
        cursor = state.cursors.get(session_id, 0)
        first_number = 0 if may_hide_links and not cursor else cursor + 1
        self._context.emit_event(
            GapNoticed(sender, sender_name, session_id, first_number, last_number)
        )
        gap_ranges = state.list_gap_ranges(session_id)
        state.gap_ranges[session_id] = [*gap_ranges, (first_number, last_number)]
        state.cursors[session_id] = state.last_gap_numbers[session_id] = last_number
        self._context.store_record(f"{SENDER_KEY_PREFIX}{sender}", state)
