"""Every message of a run: who sent it, which disks held it, and which inboxes showed it."""

import copy
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass, field, fields
from itertools import groupby, pairwise, zip_longest
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from cellmesh.analysis.history.reading import NULL, Event, History
from cellmesh.analysis.history.schema import EventType, MessageKey
from cellmesh.analysis.intervals import NEVER_US, SECOND_US, Integers, IntervalSet
from cellmesh.analysis.truth.lifecycle import MAX_REPORT_DELAY_US
from cellmesh.analysis.truth.roster import RosterHistory

RING_SIZE = 128
MIN_DUE_US = 120 * SECOND_US  # No delivery is counted if a roster change cancels it this soon.


@dataclass(eq=False, slots=True)
class Message:
    sender: int
    session_id: int  # `NULL` if the send was refused.
    number: int
    sent_us: int
    recipient: str
    text: str
    readers: Integers  # The nodes that it is addressed to, sorted.
    order: int  # Its index among its sender's sends.
    # Bit `order` is set for each earlier message that the sender's disk knew of at this send.
    known_predecessors: int = 0
    ring_exit_us: int = NEVER_US  # When a whole ring of later messages had been sent.
    acknowledged_us: int = NEVER_US
    holdings: dict[int, list[list[int]]] = field(default_factory=dict)  # [start_us, end_us]
    lost_disks: set[int] = field(default_factory=set)  # Nodes that lost it to a wipe or restore.
    evictions: list[tuple[int, int]] = field(default_factory=list)  # (node, time_us)
    delivered_us: dict[int, int] = field(default_factory=dict)  # The first, by reader.
    gap_noticed_us: dict[int, int] = field(default_factory=dict)
    is_urgent: bool = False
    needs_confirmation: bool = False
    are_flags_ignored: bool = False
    confirmed_us: dict[int, int] = field(default_factory=dict)  # When the sender first knew.
    # By reader: when the sender's revocation, or a change of channels, ended an open delivery.
    cancelled_us: dict[int, int] = field(default_factory=dict)

    @property
    def is_refused(self) -> bool:
        return self.session_id == NULL

    @property
    def is_direct(self) -> bool:
        return not self.recipient.startswith("#")

    @property
    def has_left_sender(self) -> bool:
        return len(self.holdings) > (self.sender in self.holdings)

    def knows_message(self, other: "Message") -> bool:
        """Return whether the sender's disk knew of its `other` message at this send."""
        return bool(self.known_predecessors >> other.order & 1)

    def get_first_held_us(self, node: int) -> int:
        return self.holdings[node][0][0] if node in self.holdings else NEVER_US

    def is_held(self, node: int, time_us: int) -> bool:
        return any(start <= time_us < end for start, end in self.holdings.get(node, ()))

    def get_resolved_us(self, reader: int) -> int:
        return min(
            self.delivered_us.get(reader, NEVER_US), self.gap_noticed_us.get(reader, NEVER_US)
        )

    def is_addressed_to(self, node: int) -> bool:
        index = bisect_left(self.readers, node)
        return index < len(self.readers) and self.readers[index] == node

    def list_holdings(self) -> IntervalSet:
        return IntervalSet.from_rows(
            [(node, start, end) for node, spans in self.holdings.items() for start, end in spans]
        )

    def describe(self) -> str:
        return (
            f"message(session_id={self.session_id} number={self.number} "
            f"to={self.recipient} sent_s={self.sent_us / 1e6:.3f})"
        )


class ResetNotice(NamedTuple):
    event: Event
    newest_order: int  # Of that sender's messages in the inbox before the notice, or -1.
    earlier_messages: frozenset[Message]  # Those messages.


class LateDelivery(NamedTuple):
    """A delivery to an inbox that already had its gap notice, or later messages of its sender."""

    event: Event
    message: Message
    later_messages: list[Message]
    overtaken_us: int  # When the first of them entered that inbox, or `NEVER_US`.
    noticed_us: int  # When its gap notice did, or `NEVER_US`.
    resets: list[ResetNotice]  # For its sender, in that inbox.


@dataclass(eq=False, slots=True)
class Disk:
    """One node's messages and inbox, from a wipe or restore to the next, as they are at its end."""

    records: dict[str, Message] = field(default_factory=dict)
    inbox: dict[Message, int] = field(default_factory=dict)  # With the delivery time.
    newest_orders: dict[int, int] = field(default_factory=dict)  # In the inbox, by sender.
    noticed_us: dict[Message, int] = field(default_factory=dict)
    resets: list[ResetNotice] = field(default_factory=list)
    start_us: int = 0
    end_us: int = NEVER_US

    def get_resolved_us(self, message: Message) -> int:
        return min(self.inbox.get(message, NEVER_US), self.noticed_us.get(message, NEVER_US))

    def copy(self) -> "Disk":
        return Disk(*(copy.copy(getattr(self, each.name)) for each in fields(self)))


class MessageLedger:
    """A node holds a message while it is in a record of its store or in its inbox."""

    def __init__(self, history: History, roster: RosterHistory) -> None:
        self._roster = roster
        self.messages: list[Message] = []  # By sender, then in send order.
        self.by_key: dict[MessageKey, Message] = {}
        self.reused_keys: list[Message] = []
        self.duplicates: list[tuple[Event, Message]] = []
        self.late_deliveries: list[LateDelivery] = []
        self.disks: list[list[Disk]] = [[Disk()] for _ in range(history.node_count)]  # By node.
        self.notices_of_delivered: list[tuple[Event, Message]] = []
        self.by_session: defaultdict[tuple[int, int], list[Message]] = defaultdict(list)
        self.by_sender: defaultdict[int, list[Message]] = defaultdict(list)  # In send order.
        self._read_sends(history)
        self._read_known_predecessors(history)
        disk_events = history.iterate_events(
            EventType.MESSAGE_SYNCED,
            EventType.MESSAGE_EVICTED,
            EventType.MESSAGE_DELIVERED,
            EventType.GAP_NOTICED,
            EventType.HISTORY_RESET,
            EventType.WIPE,
            EventType.SNAPSHOT,
            EventType.RESTORE,
        )
        for node, events in groupby(disk_events, attrgetter("node")):
            replay = _DiskReplay(self, node)
            for event in events:
                replay.apply_event(event)
        for disks in self.disks:
            disks[-1].end_us = history.end_us
        for event in history.iterate_events(
            EventType.MESSAGE_ACKNOWLEDGED, EventType.RECEIPT_RECEIVED
        ):
            if (message := self.find_message(event)) and message.sender == event.node:
                message.acknowledged_us = min(message.acknowledged_us, event.time_us)
        self._read_confirmations(history)
        for message in self.messages if roster.requests else ():
            self._cancel_deliveries(message)
        synced_messages = self._list_sends_before_stops(history)
        for sender, messages in self.by_sender.items():
            accepted = [message for message in messages if not message.is_refused]
            # A message that waits for its recipient's key has no body to store, but fills the ring.
            # The next send proves that, if it continues the numbers, or else a later stop.
            stored = [
                message
                for message, following in zip_longest(accepted, accepted[1:])
                if sender in message.holdings
                or message in synced_messages
                or (following is not None and following.number == message.number + 1)
            ]
            for message, successor in zip(stored, stored[RING_SIZE:], strict=False):
                message.ring_exit_us = successor.sent_us
        for (sender, session_id, number), message in self.by_key.items():
            later = self.by_key.get((sender, session_id, number + RING_SIZE))
            if later and later.order - message.order >= RING_SIZE:  # Numbers may skip.
                message.ring_exit_us = min(message.ring_exit_us, later.sent_us)

    def find_message(self, event: Event) -> Message | None:
        return self.by_key.get((event.owner, event.session_id, event.number))

    def list_numbered_messages(self, notice: Event) -> list[Message]:
        """Return the messages of a gap notice's own session that are in its range."""
        messages = self.by_session.get((notice.owner, notice.session_id), [])
        get_number = attrgetter("number")
        first_index = bisect_left(messages, notice.number, key=get_number)
        return messages[first_index : bisect_right(messages, notice.last_number, key=get_number)]

    def list_noticed_messages(self, notice: Event) -> list[Message]:
        """Return the messages in a gap notice's range that are addressed to its reader."""
        session_messages = self.by_session.get((notice.owner, notice.session_id), [])
        messages = self.list_numbered_messages(notice)
        if notice.number == 0 and session_messages:
            first, last = session_messages[0], (messages or session_messages[:1])[-1]
            messages += self._list_predecessors(first, last, notice.last_number)
        return [
            message
            for message in messages
            if message.is_addressed_to(notice.node)
            and message.sent_us <= notice.time_us
            and not self.was_off_channel(message, notice.node, notice.time_us)
        ]

    def was_off_channel(self, message: Message, node: int, end_us: int) -> bool:
        """Return whether the roster had `node` off the channel at some time since the send."""
        leave_us = self._roster.find_leave_us(node, message.recipient, message.sent_us)
        return leave_us < NEVER_US and leave_us <= end_us

    def _cancel_deliveries(self, message: Message) -> None:
        revoked_us = self._roster.revoked_us.get(message.sender, NEVER_US)
        for node in message.readers.tolist():
            if message.get_resolved_us(node) == NEVER_US and node not in message.confirmed_us:
                leave_us = self._roster.find_leave_us(node, message.recipient, message.sent_us)
                if (cancelled_us := min(revoked_us, leave_us)) < NEVER_US:
                    message.cancelled_us[node] = cancelled_us
        due_us = message.sent_us + MIN_DUE_US
        former_readers = [node for node, each in message.cancelled_us.items() if each < due_us]
        message.readers = np.setdiff1d(message.readers, np.array(former_readers, np.int64))

    def _list_members(self, provisioned: list[int], channel: str, time_us: int) -> Integers:
        members = set(provisioned)
        for node in self._roster.list_reassigned_nodes():
            memberships = self._roster.list_memberships(node, channel, time_us, time_us)
            if memberships:
                members = members | {node} if all(memberships) else members - {node}
        return np.array(sorted(members), np.int64)

    def _list_predecessors(self, first: Message, last: Message, last_number: int) -> list[Message]:
        """Return what a range from 0 to `last_number` covers before the session's `first` message.

        A sender that continued its numbers from a header knew the lower ones without holding them.
        The range's `last` message also follows what the session had recovered from a lost disk.
        """
        earlier = [
            message
            for message in self.messages
            if message.sender == first.sender
            and message.order < first.order
            and not message.is_refused
        ]
        is_continued = any(message.number == first.number - 1 for message in earlier)
        return [
            message
            for message in earlier
            if (last.knows_message(message) and first.number - 1 <= last_number)
            or (is_continued and message.number <= min(first.number - 1, last_number))
        ]

    def _list_sends_before_stops(self, history: History) -> set[Message | None]:
        """Return each last send before a node stops that has had the time for its sync."""
        types = (EventType.MESSAGE_SENT, EventType.CRASH, EventType.PAUSE, EventType.STOP)
        return {
            self.find_message(event)
            for event, following in pairwise(history.iterate_events(*types))
            if event.type is EventType.MESSAGE_SENT
            and following.type is not EventType.MESSAGE_SENT
            and event.node == following.node
            and following.time_us > event.time_us + MAX_REPORT_DELAY_US
        }

    def _read_known_predecessors(self, history: History) -> None:
        """The range of a gap notice depends on them, so this precedes the replay of any reader."""
        events = history.iterate_events(
            EventType.MESSAGE_SENT,
            EventType.MESSAGE_SYNCED,
            EventType.WIPE,
            EventType.SNAPSHOT,
            EventType.RESTORE,
        )
        for node, node_events in groupby(events, attrgetter("node")):
            known_mask = snapshot_mask = 0
            for event in node_events:
                message = self.find_message(event) if event.owner == node else None
                match event.type:
                    case EventType.MESSAGE_SENT if message:
                        message.known_predecessors = known_mask
                    case EventType.MESSAGE_SYNCED if message:
                        known_mask |= message.known_predecessors | 1 << message.order
                    case EventType.SNAPSHOT:
                        snapshot_mask = known_mask
                    case EventType.WIPE | EventType.RESTORE:
                        known_mask = snapshot_mask if event.type is EventType.RESTORE else 0

    def _read_confirmations(self, history: History) -> None:
        for event in history.iterate_events(
            EventType.MESSAGE_CONFIRMED, EventType.RECEIPT_RECEIVED
        ):
            if (message := self.find_message(event)) and message.sender == event.node:
                is_receipt = event.type is EventType.RECEIPT_RECEIVED
                for reader in message.readers.tolist() if is_receipt else (event.value,):
                    message.confirmed_us.setdefault(reader, event.time_us)

    def _read_sends(self, history: History) -> None:
        members: defaultdict[str, list[int]] = defaultdict(list)
        for index, node in enumerate(history.scenario.nodes):
            for recipient in {node.name, *node.channels}:
                members[recipient].append(index)
        for event in history.iterate_events(
            EventType.MESSAGE_SENT,
            EventType.MESSAGE_REFUSED,
            EventType.URGENCY_REQUESTED,
            EventType.CONFIRMATION_REQUESTED,
            EventType.FLAGS_IGNORED,
        ):
            if event.type is EventType.FLAGS_IGNORED:
                self.messages[-1].are_flags_ignored = True
                continue
            if event.type is EventType.URGENCY_REQUESTED:
                self.messages[-1].is_urgent = True
                continue
            if event.type is EventType.CONFIRMATION_REQUESTED:
                self.messages[-1].needs_confirmation = True
                continue
            readers = self._list_members(members[event.recipient], event.recipient, event.time_us)
            message = Message(
                event.node,
                event.session_id,
                event.number,
                event.time_us,
                event.recipient,
                event.text,
                readers[readers != event.node],
                len(self.by_sender[event.node]),
            )
            self.messages.append(message)
            self.by_sender[event.node].append(message)
            if not message.is_refused:
                key = (event.node, event.session_id, event.number)
                if self.by_key.setdefault(key, message) is not message:
                    self.reused_keys.append(message)
                self.by_session[key[:2]].append(message)
        for messages in self.by_session.values():
            messages.sort(key=attrgetter("number"))


class _DiskReplay:
    """Follows one node's disk through its events, and writes the outcome into the ledger."""

    def __init__(self, ledger: MessageLedger, node: int) -> None:
        self._ledger = ledger
        self._node = node
        self._disk = ledger.disks[node][0]
        self._snapshot = Disk()
        self._reference_counts: dict[Message, int] = {}

    def apply_event(self, event: Event) -> None:
        message = self._ledger.find_message(event)
        match event.type:
            case EventType.MESSAGE_SYNCED | EventType.MESSAGE_EVICTED:
                if replaced := self._disk.records.pop(event.key, None):
                    self._release_message(replaced, event.time_us)
                if message and event.type is EventType.MESSAGE_SYNCED:
                    self._disk.records[event.key] = message
                    self._hold_message(message, event.time_us)
            case EventType.MESSAGE_DELIVERED if message:
                self._deliver_message(message, event)
            case EventType.GAP_NOTICED:
                self._find_delivered_in_range(event)
                for missed in self._ledger.list_noticed_messages(event):
                    if missed not in self._disk.inbox:
                        missed.gap_noticed_us.setdefault(self._node, event.time_us)
                        self._disk.noticed_us.setdefault(missed, event.time_us)
            case EventType.HISTORY_RESET:
                earlier = frozenset(each for each in self._disk.inbox if each.sender == event.owner)
                reset = ResetNotice(event, self._disk.newest_orders.get(event.owner, -1), earlier)
                self._disk.resets.append(reset)
            case EventType.SNAPSHOT:
                self._snapshot = self._disk.copy()
            case EventType.WIPE:
                self._replace_disk(Disk(), event.time_us)
            case EventType.RESTORE:
                self._replace_disk(self._snapshot.copy(), event.time_us)

    def _find_delivered_in_range(self, notice: Event) -> None:
        """A range from number 0 stands for what the inbox lacks, so only its end must be absent."""
        for message in self._ledger.list_numbered_messages(notice):
            is_claimed = notice.number > 0 or message.number == notice.last_number
            if is_claimed and message in self._disk.inbox:
                self._ledger.notices_of_delivered.append((notice, message))
                return

    def _deliver_message(self, message: Message, event: Event) -> None:
        disk = self._disk
        if message in disk.inbox:
            self._ledger.duplicates.append((event, message))
            return
        later_messages = []
        if message.order < disk.newest_orders.get(message.sender, 0):
            later_messages = [
                other
                for other in disk.inbox
                if other.sender == message.sender and other.order > message.order
            ]
        else:
            disk.newest_orders[message.sender] = message.order
        if later_messages or message in disk.noticed_us:
            delivery = LateDelivery(
                event,
                message,
                later_messages,
                disk.inbox[later_messages[0]] if later_messages else NEVER_US,
                disk.noticed_us.get(message, NEVER_US),
                [reset for reset in disk.resets if reset.event.owner == message.sender],
            )
            self._ledger.late_deliveries.append(delivery)
        disk.inbox[message] = event.time_us
        message.delivered_us.setdefault(self._node, event.time_us)
        self._hold_message(message, event.time_us)

    def _hold_message(self, message: Message, time_us: int) -> None:
        self._reference_counts[message] = self._reference_counts.get(message, 0) + 1
        spans = message.holdings.setdefault(self._node, [])
        if spans and spans[-1][1] >= time_us:
            spans[-1][1] = NEVER_US
            if message.evictions[-1:] == [(self._node, time_us)]:  # It moved to another record.
                message.evictions.pop()
        else:
            spans.append([time_us, NEVER_US])

    def _release_message(self, message: Message, time_us: int) -> None:
        self._reference_counts[message] -= 1
        if not self._reference_counts[message]:
            del self._reference_counts[message]
            message.evictions.append((self._node, time_us))
            message.holdings[self._node][-1][1] = time_us

    def _replace_disk(self, disk: Disk, time_us: int) -> None:
        previous_messages, self._reference_counts = self._reference_counts, {}
        self._disk.end_us = disk.start_us = time_us
        self._disk = disk
        self._ledger.disks[self._node].append(disk)
        for message in (*disk.records.values(), *disk.inbox):
            self._hold_message(message, time_us)
        for message in previous_messages.keys() - self._reference_counts.keys():
            message.holdings[self._node][-1][1] = time_us
            message.lost_disks.add(self._node)
