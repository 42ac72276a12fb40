"""Carrier sense with backoff: the access method of small, deep and repeater-less meshes."""

from cellmesh.protocol.access.offers import OfferBuilder
from cellmesh.protocol.access.pacing import Pacing
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.replication.backlog import Priority
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.packing import Packer
from cellmesh.protocol.replication.reconciliation import Reconciler
from cellmesh.protocol.replication.repeats import drop_redundant_tasks, is_receipt
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.envelope import Frame

SENSE_COUNT = 3  # One carrier sense can miss a frame.
# The longest backoff from a busy channel.
URGENT_WINDOW_S = 0.5
RELAY_WINDOW_S = 1
LEAF_WINDOW_S = 2.5
HOLD_OFF_S = 1.3  # A leaf waits for the relays that pass on a frame; they may be hidden from it.
MAX_HOLD_OFF_S = 5
# Later sends of relayed urgent data wait for a rationed frame, or they jam their acknowledgements.
PROMPT_SEND_COUNT = 2
# At a higher load a retry is not held against the parent: a further relay would add collisions.
MAX_FAILURE_LOAD = 0.55


class ContentionAccess:
    def __init__(self, replicator: Replicator, transmitter: Transmitter) -> None:
        self._state = state = replicator.state
        self._context = state.context
        self._transmitter = transmitter
        self._pacing = Pacing(state)
        self._offers = OfferBuilder(replicator)
        self._reconciler = Reconciler(state, replicator.intake)
        self._idle_count = 0
        self._backoff_us = 0
        self._hold_off_us = 0
        self._batch_us = 0  # Until then, a relay's routine data only goes along with other data.
        self._sample_us = NEVER_US  # When to sense the carrier only to measure the load.
        self._reply_us = NEVER_US
        self._beacon_us = NEVER_US
        self._answer_us = NEVER_US  # When to show the route to a follower of a lesser root.
        self.is_sensing = False

    def start_access(self, now_us: int) -> None:
        self._state.publisher.uses_fixes = False
        self._pacing.start_access(now_us)
        self._beacon_us = now_us + self._state.router.get_beacon_interval_us()

    def review_load(self, now_us: int) -> None:
        self._pacing.review_load(now_us)
        self._reconciler.supplier.expire_history(now_us)
        # In a crowd, a leaf sends too seldom to notice congestion from its own attempts.
        if self._state.publisher.report_delay_us:
            self._sample_us = now_us

    def note_write(self, now_us: int) -> None:
        self._pacing.written_us = now_us

    def note_content(self, frame: Frame, sender: Neighbour, now_us: int) -> None:
        state, content = self._state, frame.content
        self._reply_us = min(self._reply_us, self._reconciler.note_frame(frame, sender, now_us))
        if state.router.is_relay:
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
        due_us = min(max(self._get_due_us(), self._backoff_us), self._sample_us)
        return max(due_us, self._transmitter.idle_us)

    def handle_timer(self, now_us: int) -> None:
        if now_us >= self.get_deadline_us():
            self._idle_count = 0
            self._context.effects.sense_carrier = self.is_sensing = True

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self.is_sensing = False
        if not self._idle_count:
            self._state.load.note_carrier_sense(is_busy, now_us)
            self._sample_us = NEVER_US
            if now_us < self.get_deadline_us():
                return
        if is_busy:
            window_s = RELAY_WINDOW_S if self._state.router.is_relay else LEAF_WINDOW_S
            if self._get_urgent_due_us() <= now_us:
                window_s = URGENT_WINDOW_S
            self._backoff_us = now_us + self._context.draw_delay_us(0.1, window_s)
        elif self._idle_count + 1 < SENSE_COUNT:
            self._idle_count += 1
            self._context.effects.sense_carrier = self.is_sensing = True
        elif self._state.schedule is None and self._get_due_us() <= now_us:
            self._send_frame(now_us)

    def _get_due_us(self) -> int:
        state = self._state
        due_us = max(self._get_urgent_due_us(), state.duty.get_refill_us())
        if state.router.root is None:
            return due_us
        return min(due_us, self._reply_us, max(self._get_routine_due_us(), self._hold_off_us))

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
        state = self._state
        batch_us = self._batch_us if state.router.is_relay else 0
        due_us = min(
            self._beacon_us,
            self._answer_us,
            max(state.publisher.get_due_us(), batch_us),
            max(self._reconciler.get_due_us(), batch_us - self._pacing.batch_interval_us // 2),
        )
        for task in state.backlog.list_tasks():
            is_batched = task.priority is not Priority.REPAIR and (
                task.item is None or task.send_count > 0 or is_receipt(task)
            )
            due_us = min(due_us, max(self._offers.get_due_us(task), batch_us * is_batched))
        return max(due_us, self._pacing.rest_us)

    def _send_frame(self, now_us: int) -> None:
        state, router, publisher = self._state, self._state.router, self._state.publisher
        is_reply = now_us >= self._reply_us
        is_rested = self._pacing.is_rested(is_reply, now_us)
        if is_reply:
            self._reply_us = NEVER_US
            has_reply = is_rested and state.backlog.get_due_us() <= now_us
            if not has_reply and self._get_due_us() > now_us:
                return
        has_own_row = publisher.get_due_us() <= now_us and (is_rested or publisher.is_urgent)
        own_tasks = state.backlog.list_unacknowledged_tasks()
        if all(task.due_us > now_us for task in own_tasks):
            own_tasks = []
        is_retry = (has_own_row and publisher.attempt_count > 0) or any(
            task.send_count and task.due_us <= now_us for task in own_tasks
        )
        if is_retry and router.parent and state.load.get_uplink_load(now_us) < MAX_FAILURE_LOAD:
            router.parent.failure_count += 1
        router.choose_parent(now_us)
        router.has_news = False
        packer = self._offers.fill_urgent(own_tasks, has_own_row, now_us)
        if is_rested:
            self._offers.add_routine(packer, self._reconciler.build_request(now_us), now_us)
            if (request := packer.content.request) is not None:
                request = self._reconciler.refresh_request(request, packer.content, now_us)
                self._offers.update_request(packer, request, now_us)
            self._pacing.note_routine_data(now_us)
        if router.is_relay:
            self._offers.add_liveness(packer, now_us)
        self._transmit_frame(packer, now_us)
        for task in own_tasks[1:]:
            task.due_us = own_tasks[0].due_us
        drop_redundant_tasks(state, now_us)

    def _transmit_frame(self, packer: Packer, now_us: int) -> None:
        context, pacing, content = self._context, self._pacing, packer.content
        airtime_us = context.radio.airtime_us[packer.size_bytes]
        end_us = now_us + airtime_us
        is_first_report = content.own_record is not None and not self._state.publisher.attempt_count
        if content.own_record is not None:
            retry_us = end_us + pacing.draw_row_timeout_us()
            self._state.publisher.note_sent(content.own_record, retry_us)
        if content.records or now_us >= self._batch_us:
            self._batch_us = end_us + int(pacing.batch_interval_us * context.rng.uniform(0.6, 1.4))
        self._reconciler.note_sent(content, now_us)
        self._transmitter.transmit(
            packer.seal_frame(lambda task: airtime_us + pacing.draw_repeat_delay_us(task)), now_us
        )
        pacing.charge_airtime(airtime_us, is_first_report, now_us)
        # The next hop forwards now, and its receivers may be hidden from this node.
        self._backoff_us = end_us + context.draw_delay_us(0.3, 0.7)
        has_sent_data = bool(content.items or content.records)
        self._beacon_us = end_us + pacing.draw_beacon_delay_us(has_sent_data, now_us)
        self._answer_us = NEVER_US
