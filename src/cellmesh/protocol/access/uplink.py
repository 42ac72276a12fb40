"""Frames in the uplink slots, where many radios send at once and repeaters capture the nearest."""

import math

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.layout import GUARD_US, MAX_LATENESS_US, Layout
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.access.turns import find_turn_slot
from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.mesh_size import is_large_mesh, is_small_mesh
from cellmesh.protocol.replication.backlog import Priority, Task
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.packing import Packer
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import Header, Notice, NoticeKind, Role, Schedule
from cellmesh.protocol.wire.header_codec import list_roster_repeaters

REPEATER_MEMORY_S = 300
MARGIN_DECAY_DB_PER_S = 0.05
MIN_DIRECT_MARGIN_DB = 2
# A first attempt that would arrive stronger is sent at lower power, so that weak radios can win.
FIRST_MARGIN_DB = 22
MAX_FIRST_REDUCTION_DB = 8

REPEATER_REDUCTION_DB = 4  # At full power, a repeater would drown every radio in its slot.

BEAT_INTERVAL_US = 110 * SECOND_US  # An owner with nothing to report uses a turn this often.
RETRY_INTERVAL_US = 25 * SECOND_US
RETRY_COUNT = 7  # Frames of omitted owners in one round.
EXPIRING_US = 80 * SECOND_US  # An owner that is omitted for this long gets three times its share.
MIN_OMITTED_COUNT = 10
RETRY_WEIGHT = 60  # Over the members: the chance of a retry in a round of a medium mesh.
INTRODUCTION_PROBABILITY = 0.2

OFFER_SIZE_BYTES = 66
REQUEST_ADDRESS_COUNT = 14
MESSAGE_REQUEST_INTERVAL_S = 20
ROW_REQUEST_INTERVAL_S = 60
POLL_CYCLE_PER_REPEATER_S = 1.8  # How long a report may wait for a poll.


class Uplink:
    def __init__(self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self._max_size_bytes = 0
        self._period_us = 0
        self._turn_slot: int | None = None
        self._turn_count = 0
        self._sent_us = 0
        self._is_large = is_large_mesh(self._context.network)
        self._is_introducing = False
        self._is_repair_round = self._is_retry_round = self._needs_beat = False
        self._is_message = False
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
        repeater_count = len(list_roster_repeaters(self._context.network))
        cycle_s = POLL_CYCLE_PER_REPEATER_S * repeater_count
        if self._is_small:
            return period_us // 8 + period_us * self._context.rng.randint(
                0, min(publisher.attempt_count // 3, 4)
            )
        return 2 * period_us + self._context.draw_delay_us(0.8 * cycle_s, 1.2 * cycle_s)

    def begin_round(self, schedule: Schedule, now_us: int) -> None:
        state, rng, liveness = self._state, self._context.rng, self._replicator.liveness
        self._turn_slot = find_turn_slot(self._context.network, schedule, self._context.address)
        self._turn_count = schedule.turn_count
        self._is_repair_round = bool(state.backlog) and rng.random() * 2**schedule.repair_level < 1
        self._needs_beat = (
            self._turn_slot is not None
            and now_us - self._sent_us > BEAT_INTERVAL_US
            and not state.can_collect
        )
        self._is_retry_round = self._is_small
        # A repeater that the root has not confirmed speaks up, so that it can join the core.
        self._is_introducing = (
            state.can_collect
            and state.publisher.is_unknown
            and rng.random() < INTRODUCTION_PROBABILITY
        )
        omitted_us = now_us - liveness.omitted_since_us
        if omitted_us >= 0 and now_us - self._sent_us > RETRY_INTERVAL_US:
            # The more owners are omitted, the less each retries, so the load is bounded.
            draw = rng.random() * max(liveness.omitted_count, MIN_OMITTED_COUNT)
            self._needs_beat |= draw < RETRY_COUNT * (1 + 2 * (omitted_us > EXPIRING_US))
        elif state.publisher.attempt_count and not (self._is_small or self._is_large):
            self._is_retry_round = rng.random() * len(self._context.network.roster) < RETRY_WEIGHT

    def _is_admitted(self, task: Task) -> bool:
        """Return whether `task` may use this round. Unlimited retries collapse the uplink."""
        if self._context.is_repeater and self._state.get_root_margin_db() > -math.inf:
            return task.priority is Priority.URGENT and self._is_repair_round  # Or in its poll.
        is_receipt = isinstance(task.item, Notice) and task.item.kind is NoticeKind.RECEIPT
        return bool(
            task.priority is Priority.URGENT
            or self._is_repair_round
            or (is_receipt and not task.send_count)
            or (task.item is None and self._state.router.children)
        )

    @property
    def _is_own_urgent(self) -> bool:
        """Whether the own row uses the message slots. In a large mesh, a status does not."""
        state = self._state
        return state.publisher.is_urgent and (state.owner.row.is_ended or not self._is_large)

    def _get_own_due_us(self) -> int:
        publisher = self._state.publisher
        if self._is_introducing:
            return 0
        if (
            self._context.is_repeater
            and not publisher.is_urgent
            and self._state.get_root_margin_db() > -math.inf
        ):
            return NEVER_US
        if publisher.is_urgent or (
            (publisher.attempt_count or self._is_small)
            and self._is_retry_round
            and self._turn_slot is None
            and not publisher.is_unknown
        ):
            return publisher.get_due_us()
        return NEVER_US if self._turn_slot is None else publisher.get_turn_due_us()

    def plan_frame(self, layout: Layout, now_us: int) -> None:
        state, rng = self._state, self._context.rng
        due_us = 0 if self._needs_beat else min(self._get_own_due_us(), self.beacon_us)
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
        width = -(-(airtime_us + GUARD_US) // layout.slot_us)
        first = max(0, -(-(now_us - MAX_LATENESS_US // 2 - layout.uplink_us) // layout.slot_us))
        last = (layout.slot_count if self._is_message else layout.message_slot) - width
        if self.find_repeater(now_us) is None and not state.can_collect:
            # Its parent cannot capture it among reports, and no repeater hears it among messages.
            last = layout.slot_count - width
            first = max(first, min(last, layout.message_slot))
        elif self._is_introducing and not self._is_message:
            first = last = rng.randint(first, max(first, last))
        elif self._turn_slot is not None and not self._is_message:
            last = min(last, self._turn_slot)
            first = max(first, last)
        elif self._is_message:
            first = max(first, min(last, layout.message_slot))
        else:
            first = max(first, min(last, self._turn_count))
        if first > max(0, last):
            return
        self._max_size_bytes = self._context.radio.get_max_size_bytes(
            width * layout.slot_us - GUARD_US
        )
        # Frames of one width start on one grid, because a frame that starts first blocks others.
        index = rng.choice(range(max(0, last), first - 1, -width))
        self._agenda.plan_action(layout.get_slot_start_us(index), self._send_frame)

    def _fill_frame(self, now_us: int, due_us: int) -> Packer:
        state, router = self._state, self._state.router
        backlog, repeater = state.backlog, self.find_repeater(now_us)
        self._is_message = backlog.get_due_us(Priority.URGENT) <= due_us or (
            self._is_own_urgent and self._get_own_due_us() <= due_us
        )
        route = None
        if repeater is None or self.beacon_us <= due_us:
            if repeater is None:
                router.choose_parent(now_us)
            route = router.describe_route(now_us)
        reduction_db = REPEATER_REDUCTION_DB * self._context.is_repeater
        if repeater is not None and route is None and not self._is_small and not self._is_retry():
            excess_db = state.neighbours.get_power_reduction_db(repeater, FIRST_MARGIN_DB)
            reduction_db = max(reduction_db, min(excess_db, MAX_FIRST_REDUCTION_DB))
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

    def _is_retry(self) -> bool:
        if not self._is_message:
            return self._state.publisher.attempt_count > 0
        return any(task.send_count for task in self._state.backlog.list_tasks())

    def _send_frame(self, now_us: int) -> None:
        state, period_us = self._state, self._period_us
        packer = self._fill_frame(now_us, now_us)
        if packer.is_empty and packer.header.route is None and not self._needs_beat:
            return
        self._sent_us, self._needs_beat = now_us, False
        if packer.header.route is not None:
            self.beacon_us = NEVER_US
        if (record := packer.content.own_record) is not None:
            self._turn_slot = None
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
            backoff = min(max(0, task.send_count - (1 if self._is_small else 4)), 4)
            return period_us // 4 + period_us * self._context.rng.randint(0, backoff)

        self._transmitter.transmit(packer.seal_frame(get_repeat_delay_us), now_us)
