"""Frames in the uplink slots, where many radios send at once and repeaters capture the nearest."""

import math
from itertools import accumulate

from alternatives.rooted.access.agenda import Agenda
from alternatives.rooted.access.layout import GUARD_US, MAX_LATENESS_US, OPEN_SIZE_BYTES, Layout
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.access.volunteering import should_volunteer
from alternatives.rooted.context import NEVER_US, REPORT_SIZE_BYTES, SECOND_US
from alternatives.rooted.mesh_size import is_large_mesh, is_small_mesh
from alternatives.rooted.replication.backlog import Priority, Task
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.packing import Packer
from alternatives.rooted.replication.relaying import has_room_for_receipts, is_receipt
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.wire.envelope import OVERHEAD_SIZE_BYTES
from alternatives.rooted.wire.frames import (
    SUMMONS_SLOT,
    Entry,
    Header,
    Role,
    Schedule,
)
from alternatives.rooted.wire.header_codec import list_roster_repeaters

REPEATER_MEMORY_S = 300
MARGIN_DECAY_DB_PER_S = 0.05
MIN_DIRECT_MARGIN_DB = 2
REPEATER_REDUCTION_DB = 4  # At full power, a repeater would drown every radio in its slot.
PROMPT_SEND_COUNT = 3  # After so many sends, a message skips rounds at random.
# A sender with a backlog whose oldest entry stays unacknowledged is probably unheard.
MIN_BACKLOG_COUNT = 8
UNHEARD_SEND_COUNT = 6
UNHEARD_PROBABILITY = 0.2  # That it sends its entries in a round.
SPREAD_SEND_COUNT = 2  # After so many sends, a message may use any slot.
SPREAD_PROBABILITY = 0.5
DOUBLED_SEND_COUNT = 4  # Until then, a message goes twice in a round unless the mesh is large.
SUPPLY_GROWTH = 3
MAX_SUPPLY_ROUNDS = 7

OFFER_SIZE_BYTES = 66
ENTRY_OVERHEAD_BYTES = 5
MIN_WINDOW_COUNT = 2  # A new message need not wait for one whose acknowledgement was missed.
REQUEST_ADDRESS_COUNT = 14
MESSAGE_REQUEST_INTERVAL_S = 20
ROW_REQUEST_INTERVAL_S = 60
ECHO_TIMEOUT_ROUNDS = 5


class Uplink:
    def __init__(self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self._max_size_bytes = 0
        self._period_us = 0
        self._turn_count = self._invited_us = 0
        self._is_large = is_large_mesh(self._context.network)
        self._is_repair_round = self._is_volunteering = self._is_beat = False
        self._is_message = False
        self._deferred_tasks: set[Task] = set()
        self._layout: Layout | None = None  # Set while a second send in the round is to follow.
        self._is_small = is_small_mesh(self._context.network)
        self.request_server: Neighbour | None = None  # Set to send a request in this round.
        self.beacon_us = NEVER_US

    def find_repeater(self, now_us: int, excluded: int | None = None) -> Neighbour | None:
        """Return the roster repeater that most probably hears this node."""
        neighbours = self._state.neighbours
        since_us = now_us - self._context.scale_delay_us(REPEATER_MEMORY_S)
        best, best_db = None, -float("inf")
        for address in list_roster_repeaters(self._context.network):
            each = neighbours.table.get(address)
            if each is None or each.heard_us < since_us or address == excluded:
                continue
            margin_db = neighbours.get_two_way_margin_db(each)
            if margin_db >= MIN_DIRECT_MARGIN_DB:
                margin_db -= MARGIN_DECAY_DB_PER_S * (now_us - each.heard_us) / SECOND_US
                margin_db -= 4 * each.failure_count
                if margin_db > best_db:
                    best, best_db = each, margin_db
        return best

    def get_row_timeout_us(self, period_us: int) -> int:
        """Return how long the echo of a report may take."""
        publisher = self._state.publisher
        if self._is_own_urgent:
            return period_us * (1 + 2 * min(publisher.attempt_count, 4)) // 2
        if self._is_small:
            return period_us * (1 + self._context.rng.randint(0, min(publisher.attempt_count, 4)))
        return period_us * ECHO_TIMEOUT_ROUNDS

    def plan_report(self, layout: Layout, schedule: Schedule) -> None:
        self._period_us = layout.period_us
        if (slot := schedule.find_slot(self._context.address)) not in (None, SUMMONS_SLOT):
            assert slot is not None
            self._is_beat = slot < schedule.beat_slot_count
            self._invited_us = layout.get_slot_start_us(slot)
            self._agenda.plan_action(self._invited_us, self._send_report)

    def _send_report(self, now_us: int) -> None:
        state = self._state
        header = Header(Role.OFFER, REPEATER_REDUCTION_DB * self._context.is_repeater)
        packer = Packer(state, state.backlog, header, REPORT_SIZE_BYTES, now_us)
        if not self._is_beat and (
            state.publisher.has_report(now_us)
            or state.publisher.awaits_broadcast(state.router.root)
        ):
            packer.add_own_record()
            packer.add_items(
                lambda task: task.priority is Priority.NORMAL and task.due_us <= now_us
            )
        self._is_volunteering = False
        self._transmit_frame(packer, now_us)

    def begin_round(self, schedule: Schedule, now_us: int) -> None:
        rng = self._context.rng
        self._turn_count = schedule.turn_count
        self._is_repair_round = (
            bool(self._state.backlog) and rng.random() * 2**schedule.repair_level < 1
        )
        if not self._state.can_collect:
            self._prioritize_receipts(now_us)
        self._deferred_tasks = {
            task
            for task in self._state.backlog.items.values()
            if self._should_defer(task, schedule, now_us)
        }
        tasks = self._state.backlog.list_unacknowledged_tasks()
        self._deferred_tasks.update(self._list_later_tasks(tasks))
        is_unheard = len(tasks) >= MIN_BACKLOG_COUNT and tasks[0].send_count >= UNHEARD_SEND_COUNT
        if is_unheard and rng.random() > UNHEARD_PROBABILITY:
            self._deferred_tasks.update(tasks)
        slot = schedule.find_slot(self._context.address)
        self._is_volunteering = (
            should_volunteer(
                self._replicator, self.find_repeater(now_us) is None, self._invited_us, now_us
            )
            if slot is None
            else slot == SUMMONS_SLOT
        )

    def _prioritize_receipts(self, now_us: int) -> None:
        priority = Priority.URGENT if has_room_for_receipts(self._state) else Priority.NORMAL
        for item, task in self._state.backlog.items.items():
            if is_receipt(item):
                if priority < task.priority:
                    task.due_us = min(task.due_us, now_us)
                task.priority = priority

    @staticmethod
    def _list_later_tasks(tasks: list[Task]) -> list[Task]:
        """Go-back-N: entries beyond one frame wait, or each lost frame would leave a hole."""
        sizes_bytes = accumulate(
            ENTRY_OVERHEAD_BYTES + len(task.item.body or b"")
            for task in tasks
            if isinstance(task.item, Entry)
        )
        count = sum(
            size_bytes <= OFFER_SIZE_BYTES - OVERHEAD_SIZE_BYTES for size_bytes in sizes_bytes
        )
        return tasks[max(MIN_WINDOW_COUNT, count) :]

    def _should_defer(self, task: Task, schedule: Schedule, now_us: int) -> bool:
        """Hundreds of radios may hold an entry that is searched for, so at first few supply it."""
        item, state = task.item, self._state
        if self._is_small or state.router.children or not isinstance(item, Entry):
            return False
        if not item.is_backfill or item.id.sender == self._context.address:
            return False
        round_count = min((now_us - task.since_us) // schedule.period_us, MAX_SUPPLY_ROUNDS)
        return bool(
            self._context.rng.random() * len(self._context.network.roster)
            > SUPPLY_GROWTH**round_count
        )

    def _is_admitted(self, task: Task) -> bool:
        """Return whether `task` may use this round. Unlimited retries collapse the uplink."""
        if self._context.is_repeater and self._state.get_root_margin_db() > -math.inf:
            return task.priority is Priority.URGENT and self._is_repair_round  # Or in its poll.
        if task in self._deferred_tasks:
            return False
        return bool(
            task.priority is Priority.URGENT
            or self._is_repair_round
            or is_receipt(task.item)
            or (isinstance(task.item, Entry) and task.item.id.sender == self._context.address)
            or (task.item is None and self._state.router.children)
        )

    @property
    def _is_own_urgent(self) -> bool:
        """Whether the own row uses the message slots. In a large mesh, a status does not."""
        state = self._state
        return state.publisher.is_urgent and (state.owner.row.is_ended or not self._is_large)

    def _get_own_due_us(self) -> int:
        publisher = self._state.publisher
        if self._is_volunteering:
            return 0
        return publisher.get_due_us() if publisher.is_urgent else NEVER_US

    def plan_frame(self, layout: Layout, now_us: int) -> None:
        state, rng = self._state, self._context.rng
        due_us = min(self._get_own_due_us(), self.beacon_us)
        if state.backlog:
            due_us = min(
                due_us,
                *(each.due_us for each in state.backlog.list_tasks() if self._is_admitted(each)),
                NEVER_US,
            )
        if due_us > layout.uplink_us and self.request_server is None and due_us > now_us:
            return
        self._max_size_bytes, self._period_us = OFFER_SIZE_BYTES, layout.period_us
        packer = self._fill_frame(now_us, max(now_us, layout.uplink_us))
        airtime_us = self._context.radio.airtime_us[packer.size_bytes]
        # A parent cannot capture a leaf among reports, and no repeater hears a leaf among messages.
        is_leaf = self.find_repeater(now_us) is None and not state.can_collect
        # In a small mesh every report is strong, so a request that overlaps one is always lost.
        uses_window = self._is_message or (
            self._is_small
            and packer.content.request is not None
            and packer.size_bytes > OPEN_SIZE_BYTES
        )
        extension_us = 0 if uses_window or is_leaf else layout.open_extension_us
        width = max(1, -(-(airtime_us + GUARD_US - extension_us) // layout.slot_us))
        first = max(0, -(-(now_us - MAX_LATENESS_US // 2 - layout.uplink_us) // layout.slot_us))
        # A frame that is too long for its slots starts earlier, and so displaces reports.
        last = max(0, layout.slot_count - width)
        is_first_send, self._layout = self._layout is not layout, None
        if is_first_send and not is_leaf and self._can_send_twice(packer, layout, first):
            self._layout, self._max_size_bytes = layout, packer.size_bytes
            open_width = max(
                1, -(-(airtime_us + GUARD_US - layout.open_extension_us) // layout.slot_us)
            )
            index = layout.message_slot - open_width
            if any(task.send_count for task in packer.tasks):  # It displaces a report.
                index = rng.choice(range(index, min(index, first) - 1, -width))
            self._agenda.plan_action(layout.get_slot_start_us(index), self._send_frame)
            return
        if uses_window or is_leaf:
            if is_leaf or not self._should_spread_retry(packer):
                first = max(first, min(last, layout.message_slot))
        else:
            last = max(0, layout.message_slot - width)
            first = max(first, min(last, self._turn_count))
        if first > last:
            return
        self._max_size_bytes = self._context.radio.get_max_size_bytes(
            width * layout.slot_us + extension_us - GUARD_US
        )
        # Frames of one width start on one grid, because a frame that starts first blocks others.
        index = rng.choice(range(last, first - 1, -width))
        self._agenda.plan_action(layout.get_slot_start_us(index), self._send_frame)

    def _should_spread_retry(self, packer: Packer) -> bool:
        """The root adds windows only for messages that arrive, so a full one would stay full."""
        has_failed = any(task.send_count >= SPREAD_SEND_COUNT for task in packer.tasks)
        return self._is_large and has_failed and self._context.rng.random() < SPREAD_PROBABILITY

    def _can_send_twice(self, packer: Packer, layout: Layout, first_index: int) -> bool:
        """Where few repeaters listen, a message goes in the open slot too, a retry in any slot."""
        tasks = self._state.backlog.list_unacknowledged_tasks()
        return (
            not self._is_large
            and any(task.send_count < DOUBLED_SEND_COUNT for task in packer.tasks if task in tasks)
            and packer.size_bytes <= OFFER_SIZE_BYTES
            and first_index <= layout.message_slot - 2
        )

    def _fill_frame(self, now_us: int, due_us: int) -> Packer:
        state, router = self._state, self._state.router
        backlog, repeater = state.backlog, self.find_repeater(now_us)
        # Entries may have been written since the round began.
        self._deferred_tasks.update(self._list_later_tasks(backlog.list_unacknowledged_tasks()))
        self._is_message = backlog.get_due_us(Priority.URGENT) <= due_us or (
            self._is_own_urgent and self._get_own_due_us() <= due_us
        )
        route = None
        if repeater is None or self.beacon_us <= due_us:
            if repeater is None:
                router.choose_parent(now_us)
            route = router.describe_route(now_us)
        reduction_db = REPEATER_REDUCTION_DB * self._context.is_repeater
        header = Header(Role.OFFER, reduction_db, route)
        packer = Packer(state, backlog, header, self._max_size_bytes, now_us)

        def is_due(task: Task) -> bool:
            is_urgent = task.priority is Priority.URGENT
            return (
                task.due_us <= due_us and is_urgent == self._is_message and self._is_admitted(task)
            )

        packer.add_items(is_due)
        if self._get_own_due_us() <= due_us and self._is_own_urgent == self._is_message:
            packer.add_own_record()
        packer.add_rows(is_due)
        if self.request_server is not None and packer.is_empty:
            requester, server = self._replicator.requester, self.request_server.address
            request = requester.build_request(server, REQUEST_ADDRESS_COUNT)
            packer.add_fields(can_overflow=True, request=request)
        return packer

    def _send_frame(self, now_us: int) -> None:
        packer = self._fill_frame(now_us, now_us)
        if packer.header.route is not None:
            self.beacon_us = NEVER_US
        elif packer.is_empty:
            return
        self._transmit_frame(packer, now_us)
        if self._layout is not None:
            for task in self._state.backlog.list_unacknowledged_tasks():
                task.due_us = now_us
            self.plan_frame(self._layout, self._transmitter.idle_us)

    def _transmit_frame(self, packer: Packer, now_us: int) -> None:
        state, period_us = self._state, self._period_us
        if (record := packer.content.own_record) is not None:
            self._is_volunteering = False
            state.publisher.note_sent(record, now_us + self.get_row_timeout_us(period_us))
        if (request := packer.content.request) is not None:
            requester = self._replicator.requester
            interval_s = (
                MESSAGE_REQUEST_INTERVAL_S if requester.lacks_messages else ROW_REQUEST_INTERVAL_S
            )
            requester.note_request_sent(request, self._context.scale_delay_us(interval_s), now_us)

        def get_repeat_delay_us(task: Task) -> int:
            if task.priority is not Priority.URGENT:
                return self.get_row_timeout_us(period_us) + 2 * period_us
            # With one window, two messages that collided must part at once.
            prompt_count = PROMPT_SEND_COUNT if self._is_large else DOUBLED_SEND_COUNT
            backoff = min(max(0, task.send_count - prompt_count), 4)
            return period_us // 4 + period_us * self._context.rng.randint(0, backoff)

        self._transmitter.transmit(packer.seal_frame(get_repeat_delay_us), now_us)
