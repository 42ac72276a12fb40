"""The order in which a reader gets one sender's messages, and its gap and reset notices.

A message passes once the messages that it links to have. One for this reader enters the inbox as
it passes. Without a lost disk a sender's messages form one chain; a message that passes without
following the last one that did reveals a fork.

Cursors and gaps decide only when a message is delivered, and with which mark. Its id decides
whether: each held message that is addressed to this reader and readable is in the inbox exactly
once, unless it is blocked.

No message enters the inbox, unless marked late, before each earlier one of its disk for this reader
has entered it or has a gap notice. Only another disk's messages can overtake one without that. The
reset notice stands for it then, because no link may name it.
"""

from collections.abc import Callable
from itertools import groupby
from typing import Any, NamedTuple

import msgspec

from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.clock import MAX_UNDATED_US, MILLISECOND_US
from cellmesh.protocol.core.delivered import DeliveredIds
from cellmesh.protocol.core.directory import BodyCodec, Directory
from cellmesh.protocol.core.grid import get_coordinates
from cellmesh.protocol.core.last_messages import MIN_LISTED_DISTANCE
from cellmesh.protocol.core.recipients import is_direct
from cellmesh.protocol.core.records import FORK, LOSS, Cell, Link, Message, Receipt
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.effects import GapNoticed, HistoryReset, MessageDelivered
from cellmesh.protocol.values import RING_SIZE, pack_position

CURSOR_KEY_PREFIX = "cursors/"
MAX_CURSOR_LIST_SIZE = 2 * RING_SIZE  # The oldest element then concerns no message of any ring.


class Gap(NamedTuple):
    """The numbers above `after_number`, up to `last_number`, that have passed as missing.

    They are those of `session_id`, and unless `is_exact`, those of the chain's earlier sessions.
    """

    chain_id: int
    after_number: int
    last_number: int
    max_stamp: int
    session_id: int | None = None
    next_session_id: int | None = None  # That of the message which waited for them.
    is_exact: bool = False

    def includes_message(self, message: Message) -> bool:
        if message.session_id == self.session_id:
            return self.after_number < message.number <= self.last_number
        return (
            not self.is_exact
            and message.session_id != self.next_session_id
            and message.chain_id == self.chain_id
            and self.after_number < message.number <= self.last_number
            and message.stamp <= self.max_stamp
        )


class EarlyDelivery(NamedTuple):
    number: int
    stamp: int
    chain_id: int


class Cursor(msgspec.Struct, array_like=True):
    """What a reader has made of one sender's messages. The lists end with the newest element."""

    passed_numbers: dict[int, int] = {}  # By session: each number up to this one has passed.
    tip: Link | None = None  # The last message that passed.
    chain_id: int = 0  # Of `tip`.
    gaps: list[Gap] = []
    reset_sessions: list[int] = []  # Those that revealed a fork.
    is_reset_due: bool = False  # The last has no notice, since the inbox has no message.
    receipt_link: Link | None = None  # The first direct message that the next receipt may cover.
    is_forked: bool = False  # No delivery since a fork is proven to be the newest.
    tip_stamp: int = 0  # Negative if `tip` is converted: its number counts in its session only.
    # By session: the highest message that was delivered before it passed. A joined channel's
    # retained one is, and the store may release it before the earlier ones pass.
    early_deliveries: dict[int, EarlyDelivery] = {}

    def note_late_delivery(self, message: Message) -> None:
        deliveries, session_id = self.early_deliveries, message.session_id
        if message.number > self.passed_numbers.get(session_id, 0):
            delivery = EarlyDelivery(message.number, message.stamp, message.chain_id)
            deliveries[session_id] = max(delivery, deliveries.pop(session_id, delivery))
            if len(deliveries) > MAX_CURSOR_LIST_SIZE:
                del deliveries[next(iter(deliveries))]

    def is_behind_delivery(self) -> bool:
        return any(
            each.number > self.passed_numbers.get(session_id, 0)
            for session_id, each in self.early_deliveries.items()
        )

    def precedes_early_delivery(self, message: Message) -> bool:
        """A converted number counts in its session only."""
        return any(
            each.number > message.number
            and (
                session_id == message.session_id
                or (each.chain_id == message.chain_id and 0 <= message.stamp <= each.stamp)
            )
            for session_id, each in self.early_deliveries.items()
        )

    def precedes_tip(self, message: Message) -> bool:
        """The links of converted messages are incomplete, so one can pass after a later one."""
        is_earlier = self.tip is not None and message.stamp < min(0, self.tip_stamp)
        return is_earlier and self.chain_id == message.chain_id


class Hole(NamedTuple):
    """What `message` waits for: the message `link`, which is its own if it lacks only its text."""

    message: Message
    link: Link

    @property
    def is_recovered(self) -> bool:
        """The sender has only heard of it, after a lost disk."""
        links = self.message.links
        return self.link in links[1:] and self.link != links[0] and self.message.stamp >= 0

    @property
    def max_stamp(self) -> int:
        """Converted messages repeat their numbers, so only the stamp sets `message` apart."""
        return self.message.stamp - (self.message.stamp < 0 and self.link != self.message.link)


def _is_covered(message: Message, notice: Cell) -> bool:
    """Return whether `message` is stamped up to `notice`. An undated stamp has no such order."""
    is_undated = 0 <= message.stamp < MAX_UNDATED_US // MILLISECOND_US <= notice.stamp
    return message.stamp <= notice.stamp and not is_undated


def _append_bounded(elements: list[Any], element: Any) -> None:
    elements.append(element)
    del elements[:-MAX_CURSOR_LIST_SIZE]


class Inbox:
    """`publish_record` gets the receipts and the fork cells that this reader makes."""

    def __init__(
        self,
        context: NodeContext,
        store: RecordStore,
        directory: Directory,
        codec: BodyCodec,
        publish_record: Callable[[Receipt | Cell], None],
        confirm_delivery: Callable[[Message], None],
    ) -> None:
        self._context = context
        self._store = store
        self._directory = directory
        self._codec = codec
        self._publish_record = publish_record
        self._confirm_delivery = confirm_delivery
        self.recipient_names = directory.own_recipients
        self._cursors: dict[int, Cursor] = {
            int(sender): cursor
            for sender, cursor in context.load_records(CURSOR_KEY_PREFIX, Cursor)
        }
        self._delivered_ids = DeliveredIds(context)
        self._delivered_us: dict[int, int] = {}  # By sender: the last delivery of this boot.
        # By sender, lowest first: the messages that have not passed.
        self.blocked_messages: dict[int, list[Message]] = {}

    def is_addressed(self, message: Message) -> bool:
        is_revoked = message.owner in self._directory.revoked_addresses
        return message.recipient in self.recipient_names and not is_revoked

    def note_fork(self, fork: Cell) -> None:
        cursor = self._get_cursor(fork.owner)
        if not (cursor.is_forked and fork.value in cursor.passed_numbers):
            self._add_reset(fork.owner, cursor, fork.value)

    def note_superseded_message(self, message: Message) -> None:
        """Take one that is below the ring. If its number has passed without it, a disk was lost."""
        cursor = self._get_cursor(message.owner)
        is_complete = max(len(cursor.passed_numbers), len(cursor.gaps)) < MAX_CURSOR_LIST_SIZE
        if (
            is_complete
            and cursor.tip is not None
            and cursor.tip[1] >= message.number
            and min(cursor.tip_stamp, message.stamp) >= 0
            and not self._has_passed(cursor, message)
        ):
            self._cross_fork(cursor, message)

    def advance_cursor(self, sender: int, now_us: int) -> None:
        """Pass, and deliver, each message of `sender` that can."""
        cursor, ring = self._get_cursor(sender), self._store.rings.get(sender, {})
        self._deliver_late_messages(sender, now_us)
        if sender in self._directory.revoked_addresses:
            self._report_refused_messages(sender)
        blocked = [each for each in ring.values() if not self._has_passed(cursor, each)]
        blocked.sort(key=_get_rank)
        index = 0
        while index < len(blocked):  # A raised stamp can rank a message above its successors.
            if self._pass_message(cursor, blocked[index], blocked, now_us):
                passed, blocked_count = blocked[index], len(blocked)
                blocked = [
                    each
                    for each in blocked
                    if each.session_id != passed.session_id or each.number > passed.number
                ]
                if len(blocked) < blocked_count - 1:  # It has skipped a blocked one.
                    self._deliver_late_messages(sender, now_us)
                index = 0
            else:
                index += 1
        for message in reversed(blocked):
            if self._is_on_other_branch(cursor, message, message.number):
                self._cross_fork(cursor, message)
        if blocked:
            self.blocked_messages[sender] = blocked
        else:
            self.blocked_messages.pop(sender, None)

    def has_blocked_call(self, sender: int) -> bool:
        return any(each.is_urgent for each in self.blocked_messages.get(sender, ()))

    def can_deliver(self, message: Message) -> bool:
        """Return whether `message` is for this reader, is readable, and is not in the inbox."""
        return (
            self.is_addressed(message)
            and message.key not in self._delivered_ids
            and self._open_text(message) is not None
        )

    def list_holes(self, blocked: list[Message]) -> list[Hole]:
        """Return what some of one sender's blocked messages wait for, lowest first."""
        holes, messages, visited = [], list(blocked), {each.link for each in blocked}
        while messages:
            current = messages.pop()
            cursor, ring = self._cursors[current.owner], self._store.rings[current.owner]
            if self.is_addressed(current) and self._open_text(current) is None:
                holes.append(Hole(current, current.link))
            for link in self._list_awaited_links(cursor, current):
                if link not in ring:
                    holes.append(Hole(current, link))
                elif link not in visited:
                    visited.add(link)
                    messages.append(ring[link])
        if blocked and not holes:  # Two holders have linked converted messages in a cycle.
            last = max((ring[link] for link in visited), key=_get_rank)
            holes.append(Hole(last, self._list_awaited_links(cursor, last)[0]))

        def get_order(hole: Hole) -> tuple[Any, ...]:
            """A raised stamp can rank a message above one that waits for it."""
            is_waiting = hole.link == hole.message.link and self._list_awaited_links(
                cursor, hole.message
            )
            return bool(is_waiting), hole.message.rank, hole.link[1]

        return sorted(holes, key=get_order)

    def find_hole_start(self, hole: Hole) -> int:
        """Return the lowest number that may be missing just below `hole.link`."""
        cursor, (session_id, number) = self._cursors[hole.message.owner], hole.link
        if hole.link == hole.message.link:
            return number
        if session_id in cursor.passed_numbers:
            return cursor.passed_numbers[session_id] + 1
        is_continued = cursor.tip_stamp >= 0 and cursor.chain_id == hole.message.chain_id
        return cursor.tip[1] + 1 if cursor.tip and is_continued and cursor.tip[1] < number else 1

    def skip_hole(self, hole: Hole, now_us: int) -> None:
        """Pass `hole` and whatever is missing below it, with a gap notice unless it is needless."""
        message, (session_id, number) = hole
        sender, cursor = message.owner, self._cursors[message.owner]
        first_number, passed_number = (
            self.find_hole_start(hole),
            cursor.passed_numbers.get(session_id),
        )
        is_return = passed_number is not None and cursor.tip and cursor.tip[0] != session_id
        is_unrelated = passed_number is None and self._is_on_other_branch(cursor, message, number)
        # A sender that has lost a disk may have lost higher numbers too.
        is_earlier = passed_number is None and 0 <= message.stamp < cursor.tip_stamp
        if is_return or is_unrelated or hole.is_recovered or is_earlier:
            self._cross_fork(cursor, message)
        elif passed_number is None and self._may_hide_fork(sender, cursor):
            cursor.is_forked = True  # The hole proves no further fork.
            if not cursor.reset_sessions:
                self._add_reset(sender, cursor, message.session_id)
        is_exact = passed_number is not None or hole.link == message.link
        gap = Gap(
            message.chain_id,
            first_number - 1,
            number,
            hole.max_stamp,
            session_id,
            message.session_id,
            is_exact,
        )
        if self._is_for_others(cursor, hole):
            _append_bounded(cursor.gaps, gap)
        else:
            self._add_gap(sender, cursor, gap)
        self._move_tip(cursor, hole.link, message)
        self.advance_cursor(sender, now_us)

    def _get_cursor(self, sender: int) -> Cursor:
        return self._cursors.get(sender) or self._cursors.setdefault(sender, Cursor())

    def _store_cursor(self, sender: int) -> None:
        """It joins the sync of the message, or of the inbox entry, that has changed it."""
        self._context.require_record(f"{CURSOR_KEY_PREFIX}{sender}", self._cursors[sender])

    def _is_in_gap(self, cursor: Cursor, message: Message) -> bool:
        return any(
            gap.includes_message(message) and not self._is_beside_gap(gap, message)
            for gap in cursor.gaps
        )

    def _is_beside_gap(self, gap: Gap, message: Message) -> bool:
        """Return whether the session of `message` reaches the gap's number or exceeds its stamp.

        It is then of another disk, and no notice stands for what it links to.
        """
        return (
            message.session_id != gap.session_id
            and min(message.stamp, gap.max_stamp) >= 0
            and any(
                each.number >= gap.last_number or each.stamp > gap.max_stamp
                for each in self._store.rings.get(message.owner, {}).values()
                if each.session_id == message.session_id
            )
        )

    def _has_passed(self, cursor: Cursor, message: Message) -> bool:
        passed_number = cursor.passed_numbers.get(message.session_id, 0)
        return message.number <= passed_number or self._is_in_gap(cursor, message)

    def _is_for_others(self, cursor: Cursor, hole: Hole) -> bool:
        """Return whether the first message that waits for `hole` proves that it is for others."""
        blocked = filter(self.is_addressed, self.blocked_messages.get(hole.message.owner, ()))
        first = min(blocked, key=lambda each: each.number, default=hole.message)
        return (
            first.last_messages is not None
            and first.recipient not in self._directory.unskippable_recipients
            and hole.link[1] <= first.number - MIN_LISTED_DISTANCE
            and hole in self.list_holes([first])
            and all(
                number <= cursor.passed_numbers.get(session_id, 0)
                for recipient, (session_id, number) in first.last_messages
                if recipient in self.recipient_names
            )
        )

    def _add_gap(self, sender: int, cursor: Cursor, gap: Gap) -> None:
        assert gap.session_id is not None
        self._flush_resets(sender, cursor)
        name, first_number = self._directory.get_name(sender), (gap.after_number + 1) * gap.is_exact
        # A retained message of a channel that this reader has joined is delivered before it passes.
        last_number, notices = gap.last_number, []
        # After a fork, or with a delivery below the gap, the session need not continue the tip.
        first_key = (sender, gap.session_id, gap.after_number + 1)
        is_beside_tip = not gap.is_exact and (
            cursor.is_forked or self._delivered_ids.find_previous_number(first_key)
        )
        while last_number > (0 if is_beside_tip else gap.after_number):
            key = (sender, gap.session_id, last_number + 1)
            delivered_number = self._delivered_ids.find_previous_number(key)
            if delivered_number < last_number:
                number = max(first_number, delivered_number and delivered_number + 1)
                notices.append(GapNoticed(sender, name, gap.session_id, number, last_number))
            last_number = delivered_number - 1
        for notice in reversed(notices):
            self._context.emit_event(notice)
        _append_bounded(cursor.gaps, gap)
        self._store_cursor(sender)

    def _report_refused_messages(self, sender: int) -> None:
        """Give gap notices for a revoked sender's undelivered messages, which may be forged."""
        cursor, delivered_ids = self._cursors[sender], self._delivered_ids
        refused = [
            each
            for each in sorted(self._store.list_messages(sender), key=_get_rank)
            if each.recipient in self.recipient_names
            and each.key not in delivered_ids
            and not any(
                gap.session_id == each.session_id and gap.includes_message(each)
                for gap in cursor.gaps
            )
        ]
        # No notice spans a delivery.
        runs = groupby(refused, lambda x: (x.session_id, delivered_ids.find_previous_number(x.key)))
        for (session_id, delivered_number), run in runs:
            first, last = min(messages := list(run)), max(messages)
            passed_number = min(first.number - 1, cursor.passed_numbers.get(session_id, 0))
            after_number = max(passed_number, delivered_number)
            is_exact = session_id in cursor.passed_numbers or delivered_number > 0
            if not cursor.reset_sessions and self._follows_loss(last):
                self._add_reset(sender, cursor, session_id)
            gap = Gap(last.chain_id, after_number, last.number, last.stamp, session_id)
            self._add_gap(sender, cursor, gap._replace(is_exact=is_exact))
            self._move_tip(cursor, last.link, last)

    def _list_awaited_links(self, cursor: Cursor, message: Message) -> list[Link]:
        """The skipped messages may be for any node that is not a reader of `message`."""
        links, ring = message.links, self._store.rings[message.owner]
        if message.skip_count and (
            not self.is_addressed(message)
            or message.recipient in self._directory.unskippable_recipients
        ):
            links = ((message.session_id, message.number - 1),)
        return [
            link
            for link in links
            if link[1] > cursor.passed_numbers.get(link[0], 0)
            and not (link in ring and self._is_in_gap(cursor, ring[link]))
        ]

    def _follows_tip(self, cursor: Cursor, message: Message) -> bool:
        return (
            cursor.tip is None or cursor.tip[0] == message.session_id or cursor.tip in message.links
        )

    def _follows_loss(self, message: Message) -> bool:
        loss = self._store.cells[LOSS][message.owner]
        return loss is not None and 0 <= loss.stamp < message.stamp

    def _is_first_after_loss(self, cursor: Cursor, message: Message) -> bool:
        """It follows a loss cell, or a recovered message that may not be the lost disk's last."""
        loss = self._store.cells[LOSS][message.owner]
        if loss is not None and self._follows_loss(message):
            is_new_boot = message.session_id not in cursor.passed_numbers
            # No message since the loss has passed, so each earlier notice was of another loss.
            if not cursor.reset_sessions or (is_new_boot and cursor.tip_stamp < loss.stamp):
                return True
        links = message.links
        if not links or message.stamp < 0:
            return False
        if message.session_id in cursor.passed_numbers:  # See `Outbox.announce_loss`.
            return links[0][0] == message.session_id and links[1:] == links[:1]
        if len(links) == 1:  # A disk that knows of its restore starts a chain.
            return links[0] == cursor.tip and message.chain_id != cursor.chain_id
        # An earlier notice can be of this loss only if the present disk has sent since the loss.
        sent, recovered = map(self._store.rings[message.owner].get, links[:2])
        has_sent = sent is not None and recovered is not None and sent.rank > recovered.rank
        return not (has_sent and any(link[0] in cursor.reset_sessions for link in links))

    def _is_on_other_branch(self, cursor: Cursor, message: Message, number: int) -> bool:
        """Return whether `number` of the chain of `message` cannot follow the last that passed."""
        return (
            cursor.tip is not None
            and message.session_id not in cursor.passed_numbers
            and (
                cursor.chain_id != message.chain_id
                or (cursor.tip[1] >= number and cursor.tip_stamp >= 0)
            )
        )

    def _may_hide_fork(self, sender: int, cursor: Cursor) -> bool:
        """Return whether a session after a hole may be of a lost disk, whose clock was ahead."""
        has_lost_disk = bool(cursor.reset_sessions) or self._store.get_fork_stamp(sender) >= 0
        return has_lost_disk and sender in self._delivered_ids.senders and cursor.tip_stamp >= 0

    def _pass_message(
        self, cursor: Cursor, message: Message, blocked: list[Message], now_us: int
    ) -> bool:
        is_addressed = self.is_addressed(message)
        if self._list_awaited_links(cursor, message):
            return False
        text = self._open_text(message) if is_addressed else None
        if is_addressed and text is None:
            return False
        # In one chain, nothing below a message that passes is still blocked, unless it is skipped.
        if not self._follows_tip(cursor, message) or any(
            each.session_id != message.session_id
            and (
                0 <= each.stamp < message.stamp
                or (not message.links and each.chain_id != message.chain_id)
            )
            for each in blocked
        ):
            self._cross_fork(cursor, message)
        elif self._is_first_after_loss(cursor, message):
            self._add_reset(message.owner, cursor, message.session_id)
        if text is not None and message.key not in self._delivered_ids:
            if self._store.get_created_us(message) >= self._delivered_us.get(message.owner, 0):
                cursor.is_forked = False  # It was sent after all that the inbox has.
            is_late = self._is_overtaken(cursor, message)
            has_delivery = message.owner in self._delivered_ids.senders
            # A notice from number 0 includes the earlier sessions, also those of a lost disk.
            is_noticed = bool(cursor.reset_sessions) and any(
                gap.includes_message(message)
                or (not gap.is_exact and gap.chain_id != message.chain_id)
                for gap in cursor.gaps
                if message.stamp <= gap.max_stamp
            )
            is_order_unknown = not is_late and (is_noticed or (cursor.is_forked and has_delivery))
            self._deliver_message(cursor, message, text, is_late, is_order_unknown, now_us)
        self._move_tip(cursor, message.link, message)
        return True

    def _is_overtaken(self, cursor: Cursor, message: Message) -> bool:
        """A later one can precede it if it is converted, or retained of a joined channel."""
        return cursor.precedes_early_delivery(message) or (
            cursor.precedes_tip(message)
            and any(
                each.key in self._delivered_ids and each.stamp > message.stamp
                for each in self._store.list_messages(message.owner)
            )
        )

    def _move_tip(self, cursor: Cursor, link: Link, message: Message) -> None:
        numbers = cursor.passed_numbers
        numbers[link[0]] = max(link[1], numbers.pop(link[0], 0))
        if len(numbers) > MAX_CURSOR_LIST_SIZE:
            del numbers[next(iter(numbers))]
        if not cursor.precedes_tip(message):
            cursor.tip, cursor.chain_id, cursor.tip_stamp = link, message.chain_id, message.stamp
        self._store_cursor(message.owner)

    def _cross_fork(self, cursor: Cursor, message: Message) -> None:
        """A return to a branch, or to one below the last notice, is no further fork."""
        if message.stamp < 0 and (cursor.tip is None or message.chain_id == cursor.chain_id):
            return  # Of a converted message, only the chain id proves a lost disk.
        if message.owner in self._directory.revoked_addresses:
            return  # Its gap notices move the tip in any order, and its messages may be forged.
        fork, session_id = self._store.cells[FORK][message.owner], message.session_id
        is_noticed = (
            session_id in cursor.passed_numbers
            or self._precedes_noticed_loss(cursor, message)
            or (
                fork is not None
                and _is_covered(message, fork)
                and (cursor.is_forked or cursor.reset_sessions[-1:] == [fork.value])
            )
        )
        cursor.is_forked = True
        if not (is_noticed and cursor.reset_sessions) and session_id not in cursor.reset_sessions:
            self._add_reset(message.owner, cursor, session_id)
            self._publish_record(Cell(message.owner, FORK, message.stamp, session_id))

    def _precedes_noticed_loss(self, cursor: Cursor, message: Message) -> bool:
        loss = self._store.cells[LOSS][message.owner]
        return (
            loss is not None
            and _is_covered(message, loss)
            and loss.stamp < cursor.tip_stamp
            and cursor.tip is not None
            and cursor.tip[0] in cursor.reset_sessions
        )

    def _add_reset(self, sender: int, cursor: Cursor, session_id: int) -> None:
        if session_id not in cursor.reset_sessions:
            _append_bounded(cursor.reset_sessions, session_id)
            cursor.is_reset_due = True
            cursor.is_forked |= cursor.is_behind_delivery()
            if sender in self._delivered_ids.senders or cursor.gaps:
                self._flush_resets(sender, cursor)
            self._store_cursor(sender)

    def _flush_resets(self, sender: int, cursor: Cursor) -> None:
        if cursor.is_reset_due:
            name = self._directory.get_name(sender)
            self._context.emit_event(HistoryReset(sender, name, cursor.reset_sessions[-1]))
            cursor.is_reset_due = False

    def _open_text(self, message: Message) -> str | None:
        """Return None while the body, or the key of a direct message's sender, is missing."""
        if message.body is None:
            return None
        if not is_direct(message.recipient):
            return self._codec.open_body(message.id, message.body, None)
        member = self._directory.get_member(message.owner)
        if member is None:
            return None
        return self._codec.open_body(message.id, message.body, member.public_key)

    def _deliver_late_messages(self, sender: int, now_us: int) -> None:
        """Deliver what has passed, or left the ring, while it was unreadable or for others."""
        cursor, ring = self._cursors[sender], self._store.rings.get(sender, {})
        due_messages = [
            each
            for each in self._store.list_messages(sender)
            if self.is_addressed(each)
            and each.key not in self._delivered_ids
            and (each.link not in ring or self._has_passed(cursor, each))
        ]
        for message in sorted(due_messages, key=_get_rank):
            if (text := self._open_text(message)) is not None:
                if cursor.reset_sessions and cursor.tip and cursor.tip[0] != message.session_id:
                    cursor.is_forked = True  # It may be later than those that have yet to pass.
                self._deliver_message(cursor, message, text, True, False, now_us)
                cursor.note_late_delivery(message)
                self._store_cursor(sender)

    def _deliver_message(
        self,
        cursor: Cursor,
        message: Message,
        text: str,
        is_late: bool,
        is_order_unknown: bool,
        now_us: int,
    ) -> None:
        sender, sent_us = message.owner, self._store.get_created_us(message)
        network, point = self._context.network, message.position
        self._flush_resets(sender, cursor)
        self._context.emit_event(
            MessageDelivered(
                message.id,
                self._directory.get_name(sender),
                self.recipient_names[message.recipient],
                text,
                None if sent_us == DISTANT_PAST_US else now_us - sent_us,
                is_late,
                is_order_unknown,
                message.is_urgent,
                message.needs_confirmation,
                pack_position(*get_coordinates(network, point)) if point else None,
            )
        )
        self._delivered_us[sender] = now_us
        self._delivered_ids.add_id(message.key)
        if is_direct(message.recipient):
            self._publish_record(self._extend_receipt(cursor, message))
        elif message.needs_confirmation:
            self._confirm_delivery(message)

    def _extend_receipt(self, cursor: Cursor, message: Message) -> Receipt:
        """Return a receipt for `message` and the deliveries before it, back to the last gap."""
        session_id, first_number = cursor.receipt_link or message.link
        if (
            session_id != message.session_id
            or first_number > message.number
            or message.recipient != self._context.address
            or any(
                gap.after_number < message.number and first_number <= gap.last_number
                for gap in cursor.gaps
            )
        ):
            first_number = message.number
        if message.recipient == self._context.address:
            cursor.receipt_link = (message.session_id, first_number)
        return Receipt(*message[:2], first_number, message.stamp, message.number, message.recipient)


def _get_rank(message: Message) -> tuple[int, ...]:
    return message.rank
