"""Decides what a node passes on or acknowledges.

Under carrier sense, a node with children repeats all that is new to it. In rounds, repeaters hold
what they collect until the root has broadcast it.
"""

from dataclasses import replace

from alternatives.rooted.cells.records import Form, Record
from alternatives.rooted.context import DISTANT_PAST_US, SECOND_US
from alternatives.rooted.mesh_size import is_large_mesh, is_small_mesh
from alternatives.rooted.replication.backlog import UNTIL_ACKNOWLEDGED, Backlog, Priority, Task
from alternatives.rooted.replication.floods import OwnerFloodLimiter
from alternatives.rooted.replication.intake import RowNews
from alternatives.rooted.replication.overhearing import drop_overheard_item, drop_overheard_rows
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import (
    LOCAL_NOTICE_KINDS,
    MAX_REPAIR_LEVEL,
    SERIAL_BITS,
    SUMMONS_SLOT,
    Correction,
    Entry,
    EpochFloor,
    Item,
    Notice,
    NoticeKind,
    Role,
    Schedule,
)
from cellmesh.protocol.core.recipients import is_direct, list_recipients
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import MessageId

# How often a relay or the root sends something. Repeats of rows only use spare airtime.
ROW_SEND_COUNT = 4
ENTRY_SEND_COUNT = 3
DIRECT_SEND_COUNT = 4  # Unless the receipt arrives first.
TEXT_SEND_COUNT = 3
MAX_NARROW_COUNT = 16

SHUTDOWN_GUARD_COUNT = 30  # With more neighbours, a radio guards a shutdown less often.
SHUTDOWN_SEND_COUNT = 8
CONTROL_SEND_COUNT = 2
RECEIPT_SEND_COUNT = 4  # In rounds. No digest shows a lost receipt, and a query takes minutes.
# Under carrier sense these are limits: `repeats.py` ends the repeats once they are redundant.
MAX_ENTRY_SEND_COUNT = 4
MAX_CONTROL_SEND_COUNT = 3
# How often a repeater offers something that the root does not broadcast.
ROW_GATHER_COUNT = 2
ENTRY_GATHER_COUNT = 7
UNCOLLECTED_WAIT_ROUNDS = 20
FORWARD_WAIT_ROUNDS = 4.5
MAX_RECEIPT_WINDOW_COUNT = 2
SURE_MARGIN_DB = 14
MARGIN_PER_DECADE_DB = 14
MIN_THINNED_CORE_SIZE = 6
SERIAL_MEMORY_S = 150
MIN_CONTROL_INTERVAL_S = 5
MAX_COUNTED_WAIT_US = 45 * SECOND_US  # Before an acknowledgement, toward the receipt's timeout.
# A node that started this recently catches up on old data, which others need not hear again.
CATCH_UP_DURATION_US = 150 * SECOND_US


def is_receipt(item: Item | None) -> bool:
    """Return whether `item` is a receipt, or the query for one."""
    return isinstance(item, Notice) and item.kind in (NoticeKind.RECEIPT, NoticeKind.QUERY)


def is_message_burst(schedule: Schedule) -> bool:
    return schedule.window_count > MAX_RECEIPT_WINDOW_COUNT


def has_room_for_receipts(state: NodeState) -> bool:
    """Return whether receipts travel like messages. A large mesh has room only in its census."""
    schedule = state.schedule
    if schedule is None or is_message_burst(schedule):
        return False
    return schedule.repair_level == MAX_REPAIR_LEVEL or not is_large_mesh(state.context.network)


class Relaying:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = state.context
        self._serials_us: dict[tuple[Item, int], int] = {}
        self._control_us: dict[Item, int] = {}
        self._owner_floods = OwnerFloodLimiter(state)
        self._overheard_us: dict[MessageId, int] = {}
        self._collected_us: dict[MessageId, int] = {}  # Direct messages, heard from their senders.
        self._returned_receipts: list[Notice] = []
        for entry in state.outbox.list_pending_entries():
            self.add_own_entry(entry, 0)

    def add_own_entry(self, entry: Entry, now_us: int) -> None:
        self._state.backlog.add_item(entry, Priority.URGENT, now_us, now_us, UNTIL_ACKNOWLEDGED)

    def release_acknowledged_entries(self, now_us: int) -> None:
        state, backlog = self._state, self._state.backlog
        is_needed = state.router.is_relay and (state.router.is_root or not state.schedule)
        is_released = False
        for task in backlog.list_unacknowledged_tasks():
            if isinstance(task.item, Entry) and not state.outbox.is_pending(task.item.id):
                is_released = True
                # A sender that has missed acknowledgements may have missed the receipt too.
                wait_us = min(now_us - task.since_us, MAX_COUNTED_WAIT_US)
                state.outbox.await_receipt(task.item.id, now_us - wait_us)
                task.remaining_count = self._get_entry_send_count() * is_needed - task.send_count
                if task.remaining_count <= 0:
                    del backlog.items[task.item]
        if is_released:
            self.end_backoff(now_us)

    def end_backoff(self, now_us: int) -> None:
        """Under carrier sense, retry the own entries soon, because a link has begun to work."""
        if self._state.schedule is None:
            for task in self._state.backlog.list_unacknowledged_tasks():
                task.send_count = min(task.send_count, 1)
                delay_us = self._context.draw_delay_us(0.1, 0.5) * (1 + 3 * task.send_count)
                task.due_us = min(task.due_us, now_us + delay_us)

    def originate_item(
        self, item: Item, due_us: int, now_us: int, priority: Priority = Priority.NORMAL
    ) -> None:
        """Queue a control item that is to reach the whole mesh."""
        if not self._owner_floods.admit_item(item, now_us):
            return
        task = self._state.backlog.items.get(item)
        if task and task.send_count and not isinstance(item, Entry) and not self._state.schedule:
            del self._state.backlog.items[item]  # Its serial is spent, although no echo came.
        if not isinstance(item, Entry) and item not in self._state.backlog.items:
            serial = self._context.rng.getrandbits(SERIAL_BITS)
            if (item, serial) in self._serials_us:  # The neighbours would take it for an echo.
                serial = (serial + 1) % (1 << SERIAL_BITS)
            item = replace(item, serial=serial)
        is_supply = isinstance(item, Entry) and priority is not Priority.URGENT
        count = CONTROL_SEND_COUNT
        is_indirect = self._state.router.parent is not None and not self._state.can_collect
        if (self._state.schedule is None or is_indirect) and not is_supply:
            count = MAX_CONTROL_SEND_COUNT
        if self._state.schedule is not None and is_receipt(item):
            count = RECEIPT_SEND_COUNT
            if self._is_receipt_forwarded:
                priority = Priority.URGENT
        self._state.backlog.add_item(item, priority, due_us, now_us, count)

    def was_heard_since(self, item: Item, since_us: int) -> bool:
        return self._control_us.get(item, DISTANT_PAST_US) > since_us

    def expire_history(self, now_us: int) -> None:
        since_us = now_us - self._context.scale_delay_us(SERIAL_MEMORY_S)
        self._serials_us = {key: us for key, us in self._serials_us.items() if us > since_us}
        self._control_us = {key: us for key, us in self._control_us.items() if us > since_us}
        self._overheard_us = {key: us for key, us in self._overheard_us.items() if us > since_us}
        self._collected_us = {key: us for key, us in self._collected_us.items() if us > since_us}

    def note_rows(self, frame: Frame, news: list[RowNews], now_us: int) -> None:
        state, content = self._state, frame.content
        while self._returned_receipts and not frame.header.role.is_downlink:  # A pass cancels it.
            state.backlog.add_item(
                self._returned_receipts.pop(), Priority.URGENT, now_us, now_us, 1
            )
        if state.backlog.rows or state.replies.rows:
            drop_overheard_rows(self._state, frame, now_us)
        if state.can_collect and frame.header.role.is_downlink and not state.router.is_root:
            for record in content.records:
                state.announcements.note_record(record)
        for backlog in self._list_backlogs(frame):
            for record, is_urgent, is_change in news:
                task = backlog.rows.get(record.address)
                owed_count = task.remaining_count if task else 1
                self._add_row(backlog, record, is_urgent, now_us)
                if state.schedule and state.router.is_root and not is_change:
                    backlog.rows[record.address].remaining_count = owed_count
                slot = state.schedule and state.schedule.find_slot(record.address)
                is_open = now_us in state.open_span_us and slot in (None, SUMMONS_SLOT)
                if is_urgent or is_open or (frame.header.backlog_count is not None):
                    is_due = slot == SUMMONS_SLOT and not self._get_forward_delay_us(frame)
                    self._limit_wait(backlog.rows[record.address], now_us, is_due)
        if state.schedule and state.router.is_root and not frame.header.role.is_downlink:
            for record in content.records:  # A node still repeats it, so it may not have gone out.
                if (
                    record.is_ended
                    and record.address not in state.backlog.rows
                    and frame.header.role is not Role.REPLY
                ):
                    self._add_row(state.backlog, record, True, now_us)
        if news and news[0].record is content.own_record and content.own_record.is_ended:
            self._guard_shutdown(frame.sender, now_us)
        if content.own_record is not None and self._must_acknowledge(frame):
            self._echo_row(content.own_record, frame.session[1], now_us)
        if state.schedule is None and state.backlog.rows:
            self._note_row_holder(frame)

    def note_item(self, frame: Frame, item: Item, is_new: bool, now_us: int) -> bool:
        """Return whether `item` is a control item that this node has not yet heard."""
        drop_overheard_item(self._state, frame, item, now_us)
        is_unheard = self._queue_item(frame, item, is_new, now_us)
        state = self._state
        if state.can_collect:
            self._return_receipt(frame, item, now_us)
        if state.schedule is None and (task := state.backlog.items.get(item)) is not None:
            task.holders.add(frame.sender)
        return is_unheard

    def _queue_item(self, frame: Frame, item: Item, is_new: bool, now_us: int) -> bool:
        if isinstance(item, Entry):
            self._note_entry(frame, item, is_new, now_us)
            return False
        if isinstance(item, Notice) and item.kind in LOCAL_NOTICE_KINDS:
            if is_new and self._state.router.is_root and self._state.schedule is not None:
                self._state.backlog.add_item(item, Priority.REPAIR, now_us, now_us, 1)
            return False
        if (item, item.serial) in self._serials_us:
            return False
        self._serials_us[item, item.serial] = now_us
        interval_us = self._context.scale_delay_us(MIN_CONTROL_INTERVAL_S)
        if now_us - self._control_us.get(item, DISTANT_PAST_US) < interval_us:
            return False
        self._control_us[item] = now_us
        if isinstance(item, Notice) and item.kind is NoticeKind.RECEIPT:
            self._end_direct_repeats(item.id)
        if self._state.schedule is None and self._is_destination(item):
            return True
        if not self._owner_floods.admit_item(item, now_us):
            return True
        count = MAX_CONTROL_SEND_COUNT if self._state.schedule is None else 1
        if self._state.schedule is not None and is_receipt(item):
            count = CONTROL_SEND_COUNT if self._state.router.is_root else RECEIPT_SEND_COUNT
        is_forwarded = is_receipt(item) and self._is_receipt_forwarded
        priority = Priority.URGENT if is_forwarded or self._answers_loss(item) else Priority.NORMAL
        for backlog in self._list_backlogs(frame):
            due_us = now_us + self._draw_hold_us(priority)
            if is_forwarded:
                due_us += self._get_forward_delay_us(frame)
            send_count = MAX_CONTROL_SEND_COUNT if backlog is self._state.replies else count
            backlog.add_item(item, priority, due_us, now_us, send_count)
            self._limit_wait(backlog.items.get(item), now_us)
        return True

    def _return_receipt(self, frame: Frame, item: Item, now_us: int) -> None:
        """In a census the relays miss whole crews, so a repeater near the sender repeats it."""
        state = self._state
        if isinstance(item, Entry) and is_direct(item.recipient) and frame.sender == item.id.sender:
            self._collected_us[item.id] = now_us
        elif (
            isinstance(item, Notice)
            and item.kind is NoticeKind.RECEIPT
            and frame.header.role.is_downlink
            and self._collected_us.pop(item.id, None) is not None
            and state.schedule is not None
            and state.schedule.repair_level == MAX_REPAIR_LEVEL
            and self._is_receipt_forwarded
        ):
            self._returned_receipts.append(item)

    def _end_direct_repeats(self, message_id: MessageId) -> None:
        """The root repeats a direct message more often than others until its receipt arrives."""
        items, entry = self._state.backlog.items, self._state.rings.get_whole_entry(message_id)
        if entry is not None and (task := items.get(entry)) is not None and task.ends_with_stub:
            task.remaining_count = self._get_entry_send_count() - task.send_count
            if task.remaining_count <= 0:
                del items[entry]

    def _answers_loss(self, item: Item) -> bool:
        """Return whether `item` reports as found an entry that was lately reported lost."""
        return (
            isinstance(item, Notice)
            and item.kind is NoticeKind.FOUND
            and Notice(NoticeKind.LOST, item.id) in self._control_us
        )

    def _limit_wait(self, task: Task | None, now_us: int, is_due: bool = False) -> None:
        """The root does not know of an uninvited frame, so no poll may come for a long time."""
        state = self._state
        if task and state.schedule and state.is_core and not state.router.is_root:
            round_count = FORWARD_WAIT_ROUNDS if is_large_mesh(self._context.network) else 1.5
            round_count *= not is_due
            task.forward_us = min(
                task.forward_us, now_us + int(round_count * state.schedule.period_us)
            )

    def _note_row_holder(self, frame: Frame) -> None:
        state = self._state
        for record in filter(None, (frame.content.own_record, *frame.content.records)):
            task = state.backlog.rows.get(record.address)
            held = state.replica.records[record.address]
            if (
                task
                and held
                and (record.tick, record.is_ended) == (held.row.tick, held.row.is_ended)
            ):
                task.holders.add(frame.sender)

    @property
    def _is_peripheral(self) -> bool:
        """Whether this is a repeater in rounds that speaks only when it is polled."""
        state = self._state
        is_central = state.is_core or state.router.is_root
        return state.schedule is not None and state.can_collect and not is_central

    @property
    def _is_receipt_forwarded(self) -> bool:
        state = self._state
        return has_room_for_receipts(state) and state.is_core and not state.router.is_root

    def _is_destination(self, item: Notice | EpochFloor | Correction) -> bool:
        address = self._context.address
        if not isinstance(item, Notice):
            return item.address == address
        if item.kind is NoticeKind.QUERY:
            entry = self._state.rings.get_whole_entry(item.id)
            return entry is not None and entry.recipient == address
        return False

    def _guard_shutdown(self, address: int, now_us: int) -> None:
        """In rounds, a few radios repeat a shutdown that the root does not broadcast soon."""
        state, rng = self._state, self._context.rng
        if state.schedule is None or state.router.is_root or state.is_core:
            return
        if rng.random() * len(state.neighbours.table) < SHUTDOWN_GUARD_COUNT:
            due_us = now_us + int(state.schedule.period_us * rng.uniform(0.6, 2.5))
            state.backlog.add_row(address, Form.BRIEF, Priority.URGENT, due_us, now_us, 2)

    def _echo_row(self, record: Record, session_id: int, now_us: int) -> None:
        """An owner repeats its row until it hears it, although this node may already hold it."""
        held = self._state.replica.records[record.address]
        if held is not None and (held.row.session_id, held.row.tick) == (session_id, record.tick):
            due_us = now_us + self._draw_hold_us(Priority.NORMAL)
            form = min(record.form, Form.BRIEF)
            self._state.backlog.add_row(record.address, form, Priority.NORMAL, due_us, now_us, 1)

    def _list_backlogs(self, frame: Frame) -> list[Backlog]:
        """Return the backlogs that take what is new in `frame`."""
        state, router, role = self._state, self._state.router, frame.header.role
        if state.schedule is None or router.is_root:
            return [state.backlog] if router.is_relay else []
        is_collected = state.can_collect and role is Role.OFFER
        backlogs = [state.backlog] if is_collected or frame.sender in router.children else []
        if router.children and not state.can_collect:
            backlogs.append(state.replies)
        return backlogs

    def _must_acknowledge(self, frame: Frame) -> bool:
        state, header, address = self._state, frame.header, self._context.address
        if state.schedule is not None and state.can_collect:
            is_for_root = state.router.is_root and header.role is Role.GATHER
            return is_for_root or header.role is Role.OFFER
        return header.route is not None and header.route.parent == address

    def _get_entry_send_count(self) -> int:
        if self._state.schedule is None:
            return MAX_ENTRY_SEND_COUNT
        if not is_large_mesh(self._context.network):
            return ENTRY_SEND_COUNT
        return ENTRY_SEND_COUNT - 1

    def _awaits_receipt(self, entry: Entry, now_us: int) -> bool:
        return (
            is_direct(entry.recipient)
            and has_room_for_receipts(self._state)
            and entry.recipient != self._context.address
            and Notice(NoticeKind.RECEIPT, entry.id) not in self._control_us
            and self._state.replica.get_state(entry.recipient, now_us) is not OwnerState.GONE
        )

    def _is_narrow(self, entry: Entry) -> bool:
        """Return whether the root can aim its relays at all the recipients."""
        state = self._state
        if state.schedule is None or entry.recipient < 0:
            return False
        return len(list_recipients(self._context.network, entry.recipient)) <= MAX_NARROW_COUNT

    def _draw_hold_us(self, priority: Priority) -> int:
        """Return how long new data waits, to batch it and to separate neighbouring relays."""
        if self._state.schedule is not None:
            return 0
        if priority is Priority.URGENT:
            return self._context.draw_delay_us(0.03, 0.35)
        return self._context.draw_delay_us(0.3, 1.5)

    def _add_row(self, backlog: Backlog, record: Record, is_urgent: bool, now_us: int) -> None:
        state = self._state

        if state.schedule and state.can_collect and not (state.is_core or state.router.is_root):
            is_urgent = False  # It waits for this repeater's poll.
        elif state.schedule and not state.router.is_root and is_large_mesh(self._context.network):
            is_urgent = record.is_ended  # A status is not worth a frame of its own.
        # Only a complete record has a walk-in's name and key, so the root repeats the first.
        is_introduction = (
            record.member is not None
            and state.router.is_root
            and state.schedule is not None
            and record.address not in state.announcements.table
        )
        is_urgent |= is_introduction
        priority = Priority.URGENT if is_urgent else Priority.NORMAL
        if backlog is state.replies:
            count = 1
        elif state.schedule is not None and not state.router.is_root:
            count = ENTRY_GATHER_COUNT if is_urgent else ROW_GATHER_COUNT
        elif state.schedule and not (record.is_ended or is_small_mesh(self._context.network)):
            count = TEXT_SEND_COUNT
        else:
            count = SHUTDOWN_SEND_COUNT if record.is_ended else ROW_SEND_COUNT
        form = Form.COMPLETE if is_introduction else min(record.form, Form.BRIEF)
        backlog.add_row(
            record.address, form, priority, now_us + self._draw_hold_us(priority), now_us, count
        )

    def _note_entry(self, frame: Frame, entry: Entry, is_new: bool, now_us: int) -> None:
        state, router = self._state, self._state.router
        if entry.body is None:
            return
        # A reader may be about to abandon a range of a stream in which an entry was reported lost.
        is_found = (
            state.schedule is None
            and is_new
            and any(
                isinstance(item, Notice)
                and item.kind is NoticeKind.LOST
                and item.id[:2] == entry.id[:2]
                for item in self._control_us
            )
        )
        is_repair = entry.is_backfill and not is_found
        priority = Priority.REPAIR if is_repair else Priority.URGENT
        due_us = now_us + self._draw_hold_us(priority)
        backlogs = self._list_entry_backlogs(frame, entry, is_new, now_us)
        # The core nearly always hears a message too. A retry shows that it did not.
        if (
            state.schedule
            and self._is_peripheral
            and frame.header.role is Role.OFFER
            and not is_repair
        ):
            due_us = now_us + (UNCOLLECTED_WAIT_ROUNDS if is_new else 1) * state.schedule.period_us
            if entry in state.backlog.items and frame.sender == entry.id.sender:
                backlogs = [state.backlog]
        if state.schedule and state.is_core and not (router.is_root or is_repair):
            due_us += self._get_forward_delay_us(frame) * (entry not in state.backlog.items)
        if is_repair and now_us < CATCH_UP_DURATION_US:
            backlogs = []
        for backlog in backlogs:
            if is_repair or backlog is state.replies:
                count = 1 if is_repair else 2
            elif state.schedule and router.is_root and self._awaits_receipt(entry, now_us):
                count = DIRECT_SEND_COUNT
            elif state.schedule is None or router.is_root:
                count = self._get_entry_send_count()
            else:
                count = ENTRY_GATHER_COUNT
            backlog.add_item(entry, priority, due_us, now_us, count)
            if router.is_root and not is_repair and entry in backlog.items:
                backlog.items[entry].ends_with_stub = self._is_narrow(entry)
        if entry.is_backfill or self._is_peripheral or not self._must_acknowledge(frame):
            return
        if state.schedule is None and entry.id.sender != frame.sender:
            return
        if entry in state.backlog.items:
            state.backlog.add_item(entry, priority, due_us, now_us, 1)
        elif (
            state.schedule is None or router.is_root or state.is_core or not state.can_collect
        ) and state.rings.sync_entry(entry.id):
            state.backlog.add_item(Notice(NoticeKind.HELD, entry.id), priority, due_us, now_us, 1)

    def _list_entry_backlogs(
        self, frame: Frame, entry: Entry, is_new: bool, now_us: int
    ) -> list[Backlog]:
        """An entry that was only overheard from its sender stays new until a node passes it on.

        Otherwise this node, as the sender's next parent, would acknowledge it and end its path.
        """
        was_overheard = self._overheard_us.pop(entry.id, None) is not None
        if frame.sender != entry.id.sender:
            return self._list_backlogs(frame) if is_new else []
        if not (is_new or was_overheard):
            return []
        backlogs = self._list_backlogs(frame)
        if not backlogs:
            self._overheard_us[entry.id] = now_us
        return backlogs

    def _get_forward_delay_us(self, frame: Frame) -> int:
        """Hidden forwards collide, so a repeater that hears the sender weakly may wait a round."""
        state = self._state
        sender = state.neighbours.table[frame.sender]
        assert state.schedule is not None
        probability = 10 ** ((sender.margin_db - SURE_MARGIN_DB) / MARGIN_PER_DECADE_DB)
        if (
            len(state.schedule.core) < MIN_THINNED_CORE_SIZE
            or self._context.rng.random() < probability
        ):
            return 0
        return state.schedule.period_us // 2
