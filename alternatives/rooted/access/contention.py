"""Carrier sense with backoff: the access method of small, deep and repeater-less meshes."""

from alternatives.rooted.access.offers import OfferBuilder
from alternatives.rooted.access.pacing import Pacing
from alternatives.rooted.access.reservations import Reservations
from alternatives.rooted.access.throttle import Throttle
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.context import NEVER_US
from alternatives.rooted.replication.backlog import Priority
from alternatives.rooted.replication.inventory import get_level
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.packing import Packer
from alternatives.rooted.replication.reconciliation import Reconciler
from alternatives.rooted.replication.repeats import drop_redundant_tasks, is_receipt
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import Topic

SENSE_COUNT = 3  # One carrier sense can miss a frame.
# The longest backoff from a busy channel.
URGENT_WINDOW_S = 0.5
RELAY_WINDOW_S = 1
LEAF_WINDOW_S = 2.5
HOLD_OFF_S = 1.3  # A leaf waits for the relays that pass on a frame; they may be hidden from it.
MAX_HOLD_OFF_S = 5
GAP_SHARE = 0.6  # Of the batch interval.
# Later sends of relayed urgent data wait for a rationed frame, or they jam their acknowledgements.
PROMPT_SEND_COUNT = 2
# At a higher load a retry is not held against the parent: a further relay would add collisions.
MAX_FAILURE_LOAD = 0.55
MAX_PROMPT_LOAD = 0.25  # Below it, urgent data does not wait for the slot of bids.
CALM_GAP_DIVISOR = 3  # Below that load, the gap is this much shorter.


class ContentionAccess:
    def __init__(self, replicator: Replicator, transmitter: Transmitter) -> None:
        self._state = state = replicator.state
        self._context = state.context
        self._transmitter = transmitter
        self._pacing = Pacing(state)
        self._throttle = Throttle(state)
        self._reservations = Reservations(state)
        self._offers = OfferBuilder(replicator)
        self._reconciler = Reconciler(state, replicator.intake)
        self._idle_count = 0
        self._backoff_us = 0
        self._hold_off_us = 0
        self._batch_us = 0  # Until then, a relay's routine data only goes along with other data.
        self._gap_us = 0  # Until then, a relay collects requests and control items.
        self._has_queue = False  # The last frame of this relay left out data that was due.
        self._reply_us = NEVER_US
        self._beacon_us = NEVER_US
        self._answer_us = NEVER_US  # When to show the route to a neighbour with a worse one.
        self.is_sensing = False

    def start_access(self, now_us: int) -> None:
        self._state.publisher.uses_fixes = False
        self._pacing.start_access(now_us)
        self._reconciler.start_access()
        self._beacon_us = now_us + self._state.router.get_beacon_interval_us()

    def review_load(self, now_us: int) -> None:
        self._pacing.review_load(now_us)
        self._throttle.review_role(now_us)
        self._reservations.review_window()
        self._reconciler.supplier.expire_history(now_us)
        self._state.router.load = self._state.load.get_load(now_us)

    def get_repair_us(self) -> int:
        """Return when this node last supplied or received a session that was missing."""
        return self._reconciler.get_repair_us()

    def note_write(self, now_us: int) -> None:
        self._pacing.written_us = now_us

    def note_content(self, frame: Frame, sender: Neighbour, now_us: int) -> None:
        state, content, router = self._state, frame.content, self._state.router
        request, is_parent = content.request, sender is router.parent
        reply_us = self._reconciler.note_frame(frame, sender, now_us)
        if router.is_relay and not self._has_queue:
            reply_us = max(reply_us, self._gap_us)
        if self._reconciler.has_new_bid:
            reply_us = min(reply_us, now_us)
        self._reply_us = min(self._reply_us, reply_us)
        if self._reconciler.supplier.has_failed_uplink:
            self._reservations.note_failure(now_us)
        has_data = is_parent and not router.is_root and self._has_uplink_data(now_us)
        if self._reservations.note_frame(content, sender, has_data, now_us):
            self._reply_us = self._backoff_us = now_us
        level = get_level(request, Topic.ROWS) if is_parent and not router.is_root else None
        if level is not None and level != state.load.congestion.parent_level:
            self._throttle.note_parent_level(level, self._get_need_us(), now_us)
        if router.is_relay:
            return
        for record in content.records:  # As a relay, this node would continue from these.
            state.announcements.note_record(record)
        if sender.route is not None and sender.route.is_relay and content.items:
            end_us = now_us + self._context.draw_delay_us(HOLD_OFF_S, 2 * HOLD_OFF_S)
            limit_us = self._get_routine_due_us() + self._context.scale_delay_us(MAX_HOLD_OFF_S)
            self._hold_off_us = min(end_us, limit_us)

    def note_route(self, is_lesser: bool, now_us: int) -> None:
        """Take a neighbour's route, after the router has."""
        state = self._state
        if is_lesser:
            spread_s = 1.5 if state.router.is_relay else 2 + len(state.neighbours.table)
            due_us = now_us + self._context.draw_delay_us(0.1, spread_s)
            self._answer_us = min(self._answer_us, due_us)
        elif not state.router.is_relay and self._context.rng.random() < 0.5:
            self._answer_us = NEVER_US
        self.schedule_route_news(now_us)

    def schedule_route_news(self, now_us: int) -> None:
        router = self._state.router
        if router.has_news:
            router.has_news = False
            spread_s = 1.5 if router.is_relay else 2 + len(self._state.neighbours.table) / 2
            self._beacon_us = min(
                self._beacon_us, now_us + self._context.draw_delay_us(0.1, spread_s)
            )

    def get_deadline_us(self) -> int:
        due_us = max(self._get_due_us(), self._backoff_us, self._reservations.reserved_us)
        return max(min(due_us, self._throttle.sample_us), self._transmitter.idle_us)

    def handle_timer(self, now_us: int) -> None:
        if now_us >= self.get_deadline_us():
            self._idle_count = 0
            self._context.effects.sense_carrier = self.is_sensing = True

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self.is_sensing = False
        if not self._idle_count:
            self._state.load.note_carrier_sense(is_busy, now_us)
            self._throttle.note_carrier_sense(is_busy, now_us)
            if now_us < self.get_deadline_us():
                return
        if is_busy:
            window_s = RELAY_WINDOW_S if self._state.router.is_relay else LEAF_WINDOW_S
            if self._get_urgent_due_us() <= now_us or now_us < self._reservations.window_end_us:
                window_s = URGENT_WINDOW_S
            self._backoff_us = now_us + self._context.draw_delay_us(0.1, window_s)
        elif self._idle_count + 1 < SENSE_COUNT:
            self._idle_count += 1
            self._context.effects.sense_carrier = self.is_sensing = True
        elif self._state.schedule is None and self._get_due_us() <= now_us:
            if self._reservations.is_bidding(now_us):
                self._send_bid(now_us)
            else:
                self._send_frame(now_us)

    def _has_uplink_data(self, now_us: int) -> bool:
        state = self._state
        return (
            self._reconciler.supplier.serves_parent
            or self._reconciler.get_due_us() <= now_us
            or bool(state.backlog.list_unacknowledged_tasks())
            or (state.publisher.attempt_count > 1 and state.publisher.get_due_us() <= now_us)
        )

    def _get_due_us(self) -> int:
        slot_end_us = self._reservations.slot_end_us
        due_us = max(
            self._get_urgent_due_us(),
            self._state.duty.get_refill_us(),
            slot_end_us * (self._state.router.load > MAX_PROMPT_LOAD),
        )
        if self._state.router.root is None:
            return due_us
        routine_us = self._reservations.get_start_us(
            max(self._get_routine_due_us(), self._backoff_us), self._hold_off_us
        )
        return min(due_us, max(min(self._reply_us, routine_us), slot_end_us))

    def _get_urgent_due_us(self) -> int:
        state = self._state
        due_us = min(
            (
                task.due_us
                for task in state.backlog.list_tasks()
                if task.priority is Priority.URGENT
                and (task.send_count < PROMPT_SEND_COUNT or task.awaits_acknowledgement)
            ),
            default=NEVER_US,
        )
        return min(due_us, state.publisher.get_due_us()) if state.publisher.is_urgent else due_us

    def _get_routine_due_us(self) -> int:
        state, throttle = self._state, self._throttle
        row_us = max(state.publisher.get_due_us(), self._batch_us * state.router.is_relay)
        due_us = min(
            throttle.get_start_us(row_us, True), throttle.get_start_us(self._get_need_us(), False)
        )
        return max(due_us, self._pacing.rest_us)

    def _get_need_us(self) -> int:
        """Return when routine data is due, whatever the ration and the congestion."""
        state = self._state
        is_batching = state.router.is_relay and not self._has_queue
        batch_us, gap_us = (self._batch_us, self._gap_us) if is_batching else (0, 0)
        due_us = min(
            self._beacon_us,
            self._answer_us,
            max(state.publisher.get_due_us(), batch_us),
            max(self._reconciler.get_due_us(), gap_us),
        )
        for task in state.backlog.list_tasks():
            if task.priority is not Priority.REPAIR and (
                task.item is None or task.send_count > 0 or is_receipt(task)
            ):
                earliest_us = batch_us
            else:
                earliest_us = gap_us * (task.priority is not Priority.URGENT)
            due_us = min(due_us, max(self._offers.get_due_us(task), earliest_us))
        return due_us

    def _send_bid(self, now_us: int) -> None:
        self._reply_us = NEVER_US
        if self._pacing.is_rested(True, True, now_us):
            self._transmit_frame(self._offers.fill_bid(now_us), now_us)

    def _send_frame(self, now_us: int) -> None:
        state, router, publisher = self._state, self._state.router, self._state.publisher
        is_reply, is_granted = now_us >= self._reply_us, self._reservations.is_granted(now_us)
        is_rested = self._pacing.is_rested(is_reply, is_granted, now_us)
        if is_reply:
            self._reply_us = NEVER_US
            has_reply = (
                is_granted or self._reconciler.has_bids or state.backlog.get_due_us() <= now_us
            )
            if not (is_rested and has_reply) and self._get_due_us() > now_us:
                return
        has_own_row = publisher.get_due_us() <= now_us and (is_rested or publisher.is_urgent)
        has_own_row |= is_granted and publisher.attempt_count > 0
        own_tasks = state.backlog.list_unacknowledged_tasks()
        if not is_granted and all(task.due_us > now_us for task in own_tasks):
            own_tasks = []
        if not is_granted and (
            (has_own_row and publisher.attempt_count > 0)
            or any(task.send_count and task.due_us <= now_us for task in own_tasks)
        ):
            self._note_retry(now_us)
        router.choose_parent(now_us, is_beaconing=True)
        router.has_news = False
        packer = self._offers.fill_urgent(own_tasks, has_own_row, now_us)
        if is_rested:
            self._add_routine(packer, is_granted, now_us)
        if router.is_relay:
            self._offers.add_liveness(packer, now_us)
        self._transmit_frame(packer, now_us)
        for task in own_tasks[1:]:
            task.due_us = own_tasks[0].due_us
        drop_redundant_tasks(state, now_us)

    def _note_retry(self, now_us: int) -> None:
        state = self._state
        self._reservations.note_failure(now_us)
        is_congested = self._throttle.is_congested or state.load.get_load(now_us) > MAX_FAILURE_LOAD
        if state.router.parent is not None and not is_congested:
            state.router.parent.failure_count += 1

    def _add_routine(self, packer: Packer, is_granted: bool, now_us: int) -> None:
        reconciler = self._reconciler
        is_brief = self._throttle.is_congested and not (
            is_granted or self._state.router.is_relay or reconciler.supplier.has_other_items(now_us)
        )
        has_own_row = packer.content.own_record is not None
        request = reconciler.build_request(has_own_row, is_granted, now_us)
        self._offers.add_routine(packer, request, is_brief, now_us)
        self._pacing.note_routine_data(now_us)

    def _transmit_frame(self, packer: Packer, now_us: int) -> None:
        context, pacing, content = self._context, self._pacing, packer.content
        airtime_us = context.radio.airtime_us[packer.size_bytes]
        end_us = now_us + airtime_us
        if content.own_record is not None:
            retry_us = end_us + pacing.draw_row_timeout_us()
            self._state.publisher.note_sent(content.own_record, retry_us)
        if content.records or now_us >= self._batch_us:
            self._batch_us = end_us + int(pacing.batch_interval_us * context.rng.uniform(0.6, 1.4))
        if content.request is not None:
            is_busy = self._state.router.load > MAX_PROMPT_LOAD or self._state.router.is_exhausted
            self._gap_us = end_us + int(GAP_SHARE * pacing.batch_interval_us) // (
                1 if is_busy else CALM_GAP_DIVISOR
            )
            self._has_queue = content.request.is_mutual and bool(content.items or content.records)
        self._reconciler.note_sent(content, now_us)
        self._transmitter.transmit(
            packer.seal_frame(lambda task: airtime_us + pacing.draw_repeat_delay_us(task)), now_us
        )
        pacing.charge_airtime(airtime_us, now_us)
        self._throttle.note_sent(airtime_us, now_us)
        self._reservations.note_sent(content, end_us)
        # The next hop forwards now, and its receivers may be hidden from this node.
        self._backoff_us = end_us + context.draw_delay_us(0.45, 0.8)
        has_sent_data = bool(content.items or content.records)
        self._beacon_us = end_us + pacing.draw_beacon_delay_us(has_sent_data, now_us)
        self._answer_us = NEVER_US
