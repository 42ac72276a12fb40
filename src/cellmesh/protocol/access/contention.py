"""Carrier sense with backoff: the access method of small, deep and repeater-less meshes."""

from cellmesh.protocol.access.offers import OfferBuilder
from cellmesh.protocol.access.pacing import Pacing
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import NEVER_US, REPORT_SIZE_BYTES
from cellmesh.protocol.replication.backlog import Priority
from cellmesh.protocol.replication.congestion import MIN_SAMPLING_CHILD_COUNT, SAMPLE_INTERVAL_S
from cellmesh.protocol.replication.inventory import get_congestion_level
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.packing import Packer
from cellmesh.protocol.replication.reconciliation import Reconciler
from cellmesh.protocol.replication.repeats import drop_redundant_tasks, is_receipt
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.envelope import Frame
from cellmesh.protocol.wire.frames import Request

SENSE_COUNT = 3  # One carrier sense can miss a frame.
# The longest backoff from a busy channel.
URGENT_WINDOW_S = 0.5
RELAY_WINDOW_S = 1
LEAF_WINDOW_S = 2.5
HOLD_OFF_S = 1.3  # A leaf waits for the relays that pass on a frame; they may be hidden from it.
MAX_HOLD_OFF_S = 5
GRANT_START_S = 0.3
GRANT_S = 2  # The airtime of a full frame, with the time to start it.
QUEUE_PAUSE_S = 3.5  # A relay with more to send waits this long for a grant.
MAX_CALM_LEVEL = 1  # Above this congestion level, a leaf's long frame needs a grant.
RELAY_WEIGHT = 12
DEFERRAL_S = 8
MAX_DEFERRAL_S = 45
STREAM_PAUSE = 1
GAP_SHARE = 0.6  # Of the batch interval.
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
        self._gap_us = 0  # Until then, a relay collects requests and control items.
        self._grant_us = 0  # Until then, this node may start the frame that a neighbour granted.
        self._deferral_us = 0  # Until then, a leaf leaves the channel to its busy parent.
        self._served_us = 0  # When that parent was last idle, or this node last asked it.
        self._grantee: int | None = None
        self._reservation_us = 0  # Until then, the channel belongs to that neighbour.
        # A leaf's remaining wait, in mean waits of its congestion level, as of this time.
        self._wait_factor, self._wait_start_us = 1.0, 0
        self._has_queue = False  # The last frame left out data that was due.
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
        if self._state.router.is_relay and len(self._state.router.children) >= MIN_SAMPLING_CHILD_COUNT:
            self._sample_us = min(self._sample_us, now_us)
        else:
            self._sample_us = NEVER_US
            self._state.load.congestion.reset_level()
        if self._state.router.is_root:
            self._state.load.congestion.parent_level = 0

    def get_repair_us(self) -> int:
        """Return when this node last supplied or received a session that was missing."""
        return self._reconciler.get_repair_us()

    def note_write(self, now_us: int) -> None:
        self._pacing.written_us = now_us

    def note_content(self, frame: Frame, sender: Neighbour, now_us: int) -> None:
        state, content = self._state, frame.content
        reply_us = self._reconciler.note_frame(frame, sender, now_us)
        if state.router.is_relay and not self._has_queue:
            reply_us = max(reply_us, self._gap_us)
        self._reply_us = min(self._reply_us, reply_us)
        if frame.sender == self._grantee and now_us < self._reservation_us:
            self._reservation_us = now_us + self._context.draw_delay_us(0.1, 0.6)
        if content.request is not None and content.request.server == frame.sender:
            self._note_request(content.request, sender, now_us)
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
        due_us = min(max(self._get_due_us(), self._backoff_us, self._reservation_us), self._sample_us)
        return max(due_us, self._transmitter.idle_us)

    def handle_timer(self, now_us: int) -> None:
        if now_us >= self.get_deadline_us():
            self._idle_count = 0
            self._context.effects.sense_carrier = self.is_sensing = True

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self.is_sensing = False
        if not self._idle_count:
            self._state.load.note_carrier_sense(is_busy, now_us)
            if now_us >= self._sample_us:
                neighbour_count = len(self._state.neighbours.table)
                self._state.load.congestion.note_sample(is_busy, neighbour_count)
                self._schedule_sample(now_us)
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

    def _schedule_sample(self, since_us: int) -> None:
        if self._sample_us != NEVER_US:
            delay_us = self._context.draw_delay_us(SAMPLE_INTERVAL_S / 2, 3 * SAMPLE_INTERVAL_S / 2)
            self._sample_us = since_us + delay_us

    def _note_request(self, request: Request, sender: Neighbour, now_us: int) -> None:
        """Follow a grant, and the parent's congestion level."""
        state, context = self._state, self._context
        if context.address in request.addresses:
            self._reply_us = self._backoff_us = self._reservation_us = now_us
            self._grant_us = now_us + context.scale_delay_us(GRANT_START_S)
        elif request.addresses:
            self._grantee = request.addresses[0]
            self._reservation_us = now_us + context.draw_delay_us(GRANT_S, GRANT_S + 0.5)
        if sender is state.router.parent and request.summaries and not state.router.is_root:
            if request.is_mutual or request.addresses:
                limit_us = self._served_us + context.scale_delay_us(MAX_DEFERRAL_S)
                self._deferral_us = min(now_us + context.scale_delay_us(DEFERRAL_S), max(limit_us, self._deferral_us))
            else:
                self._served_us, self._deferral_us = now_us, min(self._deferral_us, now_us)
            congestion = state.load.congestion
            elapsed_us = now_us - max(self._get_need_us(), self._wait_start_us)
            self._wait_factor -= min(max(0, elapsed_us) / self._get_mean_wait_us(), self._wait_factor)
            self._wait_start_us = now_us
            congestion.parent_level = get_congestion_level(request.summaries[0])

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
        due_us = self._get_need_us()
        wait_us = int(self._wait_factor * self._get_mean_wait_us())
        return max(max(due_us, self._wait_start_us) + wait_us, self._pacing.rest_us)

    def _get_mean_wait_us(self) -> int:
        weight = RELAY_WEIGHT if self._state.router.is_relay else 1
        return self._state.load.congestion.get_mean_wait_us() // weight

    def _get_need_us(self) -> int:
        state = self._state
        batch_us, gap_us = (self._batch_us, self._gap_us) if state.router.is_relay else (0, self._deferral_us)
        due_us = min(
            self._beacon_us,
            self._answer_us,
            max(state.publisher.get_due_us(), batch_us),
            max(self._reconciler.get_due_us(), gap_us),
        )
        for task in state.backlog.list_tasks():
            is_batched = task.priority is not Priority.REPAIR and (
                task.item is None or task.send_count > 0 or is_receipt(task)
            )
            is_spaced = task.priority is not Priority.URGENT and not self._has_queue
            earliest_us = batch_us if is_batched and not self._has_queue else gap_us * is_spaced
            due_us = min(due_us, max(self._offers.get_due_us(task), earliest_us))
        return due_us

    def _send_frame(self, now_us: int) -> None:
        state, router, publisher = self._state, self._state.router, self._state.publisher
        is_reply = now_us >= self._reply_us
        is_granted = now_us < self._grant_us
        is_rested = self._pacing.is_rested(is_reply, now_us)
        if is_reply:
            self._reply_us = NEVER_US
            has_reply = is_rested and (is_granted or state.backlog.get_due_us() <= now_us)
            if not has_reply and self._get_due_us() > now_us:
                return
        has_own_row = publisher.get_due_us() <= now_us and (is_rested or publisher.is_urgent)
        own_tasks = state.backlog.list_unacknowledged_tasks()
        if all(task.due_us > now_us for task in own_tasks):
            own_tasks = []
        is_retry = (has_own_row and publisher.attempt_count > 0) or any(
            task.send_count and task.due_us <= now_us for task in own_tasks
        )
        if is_retry and router.parent and not self._is_congested(now_us):
            router.parent.failure_count += 1
        router.choose_parent(now_us)
        router.has_news = False
        packer = self._offers.fill_urgent(own_tasks, has_own_row, now_us)
        if is_rested:
            is_brief = (
                not (is_granted or router.is_relay)
                and state.load.congestion.parent_level > MAX_CALM_LEVEL
                and not self._reconciler.supplier.serves_others
            )
            request = self._reconciler.build_request(is_granted, now_us)
            if is_brief and now_us < self._deferral_us and request is not None and len(request.ranges) + sum(len(each.hashes) for each in request.summaries) > 9:
                request = None
            self._offers.add_routine(packer, request, is_brief, now_us)
            self._pacing.note_routine_data(now_us)
        if (request := packer.content.request) is not None:
            self._offers.replace_request(
                packer, self._reconciler.refresh_request(request, packer.content, now_us)
            )
        if router.is_relay:
            self._offers.add_liveness(packer, now_us)
        self._transmit_frame(packer, now_us)
        for task in own_tasks[1:]:
            task.due_us = own_tasks[0].due_us
        drop_redundant_tasks(state, now_us)

    def _is_congested(self, now_us: int) -> bool:
        load = self._state.load
        return load.get_load(now_us) > MAX_FAILURE_LOAD or load.congestion.parent_level > MAX_CALM_LEVEL + 1

    def _transmit_frame(self, packer: Packer, now_us: int) -> None:
        context, pacing, content = self._context, self._pacing, packer.content
        airtime_us = context.radio.airtime_us[packer.size_bytes]
        end_us = now_us + airtime_us
        pacing.charge_airtime(airtime_us, now_us)
        if content.own_record is not None:
            retry_us = end_us + pacing.draw_row_timeout_us()
            self._state.publisher.note_sent(content.own_record, retry_us)
        if content.records or now_us >= self._batch_us:
            self._batch_us = end_us + int(pacing.batch_interval_us * context.rng.uniform(0.6, 1.4))
        if content.request is not None:
            self._served_us = now_us
            self._gap_us = end_us + int(GAP_SHARE * pacing.batch_interval_us)
            self._has_queue = content.request.is_mutual and self._state.router.is_relay
        self._reconciler.note_sent(content, now_us)
        self._transmitter.transmit(
            packer.seal_frame(lambda task: airtime_us + pacing.draw_repeat_delay_us(task)), now_us
        )
        # The next hop forwards now, and its receivers may be hidden from this node.
        self._backoff_us = end_us + context.draw_delay_us(0.3, 0.7)
        if content.request is not None and content.request.addresses:
            self._grantee = content.request.addresses[0]
            self._reservation_us = end_us + context.scale_delay_us(GRANT_S)
        elif self._has_queue and STREAM_PAUSE and self._state.router.list_adjacent_relays():
            self._backoff_us = end_us + context.draw_delay_us(GRANT_S, QUEUE_PAUSE_S)
        self._schedule_sample(end_us)
        # The wait after a frame grows with its airtime.
        self._wait_factor = context.rng.uniform(0, 2) + max(0, airtime_us / context.radio.airtime_us[REPORT_SIZE_BYTES] - 1.3)
        self._grant_us, self._wait_start_us = 0, end_us
        has_sent_data = bool(content.items or content.records)
        self._beacon_us = end_us + pacing.draw_beacon_delay_us(has_sent_data, now_us)
        self._answer_us = NEVER_US
