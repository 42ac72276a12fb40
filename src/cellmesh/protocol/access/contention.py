"""Carrier sense with backoff: the access method of small, deep and repeater-less meshes."""

from functools import partial
from operator import is_

from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from cellmesh.protocol.replication.backlog import Priority, Task
from cellmesh.protocol.replication.duty import AirtimeBudget
from cellmesh.protocol.replication.liveness import MAX_SPAN_COUNT
from cellmesh.protocol.replication.load import BUSY_LOAD
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.packing import Packer, TaskFilter
from cellmesh.protocol.replication.reconciliation import Reconciler
from cellmesh.protocol.replication.repeats import drop_redundant_tasks, is_receipt
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.envelope import Frame
from cellmesh.protocol.wire.frames import (
    MAX_FRAME_SIZE_BYTES,
    Entry,
    EpochFloor,
    Header,
    Notice,
    NoticeKind,
    Role,
    Topic,
)

SENSE_COUNT = 3  # One carrier sense can miss a frame.
FRAME_SIZE_BYTES = 140  # Longer frames meet more hidden terminals.
# A node that serves others may use (CHANNEL_SHARE - the load that it hears) / OWN_LOAD_WEIGHT.
CHANNEL_SHARE = 0.75
OWN_LOAD_WEIGHT = 1.4
MIN_RELAYS_SHARE = 0.5  # What a relay and those that it hears may always use together.
FAILURE_LOAD = 0.55
SERVING_CROWD_SIZE = 14
MAX_LEAF_LOAD = 0.85
MIN_LEAF_FACTOR = 0.3
LEAF_CHANNEL_SHARE = 0.6  # What all other nodes use together, at most.
RELAY_BURST_S = 1.6
LEAF_BURST_S = 2.5
RELAY_BEACON_INTERVAL_S = 12
FOLLOW_UP_S = 6  # After a frame with data, a relay's digest soon shows who missed it.
MAX_HOLD_OFF_S = 5
RECEIPT_DELAY_S = 30
RELAY_WINDOW_S = 1
HOLD_OFF_S = 1.3  # A leaf waits for the relays that pass on a frame; they may be hidden from it.
PROMPT_CROWD_SIZE = 14  # Up to this many nodes, each position is reported at once.
REPORT_DELAY_PER_NODE_S = 0.8
STABLE_VALUE_S = 33  # A value that has not changed for this long is unlikely to be replaced soon.
# A relay's interval between frames of rows.
BATCH_INTERVAL_S = 5
BATCH_INTERVAL_PER_RELAY_S = 1
BATCH_SHARE = 0.03  # Of the report delay.
RADIO_BATCH_FACTOR = 1.3
# A range has the age of its oldest evidence, so the next relay passes it on under a higher limit.
LIVENESS_AGES_S = (250, 400, 550, 700, 800)
LIVENESS_INTERVAL_US = 10 * SECOND_US
MAX_REPORT_DELAY_US = 360 * SECOND_US
# Radios of a large mesh stay silent after their boot, so that the repeaters can organize it.
BOOT_SILENCE_PER_MEMBER_S = 0.15
# Urgent frames bypass the ration. After this long, one of them takes other data along.
STARVATION_TIMEOUT_S = 20
# After this many unacknowledged frames, a sender retries only its oldest entries.
PROMPT_SEND_COUNT = 2
FLAT_COUNT = 1
RETRY_S = 1.4
RETRY_MAX_S = 3
PROBE_SEND_COUNT = 3
PROBE_ENTRY_COUNT = 2
DIGESTS_SIZE_BYTES = 5


def is_backfill(task: Task) -> bool:
    return isinstance(task.item, Entry) and task.item.is_backfill


def unblocks_neighbour(task: Task) -> bool:
    """Return whether a neighbour retries in vain until it gets the task's item."""
    item = task.item
    return isinstance(item, EpochFloor) or (
        isinstance(item, Notice) and item.kind in (NoticeKind.HELD, NoticeKind.FOUND)
    )


class ContentionAccess:
    def __init__(self, replicator: Replicator, transmitter: Transmitter) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._idle_count = 0
        self._backoff_us = 0
        self._ration = AirtimeBudget(LEAF_CHANNEL_SHARE, self._context.scale_delay_us(LEAF_BURST_S))
        self._reconciler = Reconciler(self._state, replicator.intake)
        self._silence_us = 0
        self._hold_off_us = 0
        self._liveness_us = LIVENESS_AGES_S[0] * SECOND_US
        self._sample_us = NEVER_US  # When to sense the carrier only to measure the load.
        self._reply_us = NEVER_US
        self._written_us = DISTANT_PAST_US
        self._batch_interval_us = 0
        self._batch_us = 0  # Until then, rows only go along with other data.
        self._starvation_us = NEVER_US
        self._are_rows_starved = False  # Items filled the last frame, so rows go first in the next.
        self._beacon_us = NEVER_US
        self._answer_us = NEVER_US  # When to show the route to a follower of a lesser root.
        self.is_sensing = False

    def start_access(self, now_us: int) -> None:
        context = self._context
        self._state.publisher.uses_fixes = False
        self.review_load(now_us)
        self._beacon_us = now_us + self._state.router.get_beacon_interval_us()
        if now_us == 0 and not context.is_repeater:
            member_count = max(0, len(context.network.roster) - PROMPT_CROWD_SIZE)
            silence_s = BOOT_SILENCE_PER_MEMBER_S * member_count
            self._silence_us = now_us + context.draw_delay_us(silence_s, 3 * silence_s)
        self._starvation_us = max(now_us, self._silence_us) + self._get_starvation_timeout_us()

    def review_load(self, now_us: int) -> None:
        """Share the channel by the number of nodes that may use it."""
        state, context = self._state, self._context
        neighbours = state.neighbours.table.values()
        crowd_size = len(context.network.roster)
        if now_us > self._silence_us > 0 and not any(each.is_repeater for each in neighbours):
            crowd_size = sum(record.is_shown for record in state.replica.known_records)
        crowd_size = max(crowd_size, len(neighbours)) + 1
        delay_s = REPORT_DELAY_PER_NODE_S * max(0, crowd_size - PROMPT_CROWD_SIZE)
        delay_us = min(context.scale_delay_us(delay_s), MAX_REPORT_DELAY_US)
        batch_s: float = BATCH_INTERVAL_S + BATCH_INTERVAL_PER_RELAY_S * self._count_relays(now_us)
        batch_s *= 1 if context.is_repeater else RADIO_BATCH_FACTOR
        self._batch_interval_us = context.scale_delay_us(batch_s) + int(BATCH_SHARE * delay_us)
        if now_us - self._written_us > STABLE_VALUE_S * SECOND_US:
            delay_us //= 2
        state.publisher.report_delay_us = delay_us
        get_load = state.load.get_load if state.router.is_relay else state.load.get_uplink_load
        load = get_load(now_us)
        spare_share = (CHANNEL_SHARE - load) / OWN_LOAD_WEIGHT
        share, burst_s = LEAF_CHANNEL_SHARE / crowd_size, LEAF_BURST_S
        if state.router.is_relay:
            share = max(MIN_RELAYS_SHARE / (2 + self._count_relays(now_us)), spare_share)
            burst_s = RELAY_BURST_S
        elif load < BUSY_LOAD and any(map(is_backfill, state.backlog.items.values())):
            share = max(share, spare_share * min(1, SERVING_CROWD_SIZE / crowd_size))
        elif crowd_size > PROMPT_CROWD_SIZE:
            burst_s *= max(0.3, PROMPT_CROWD_SIZE / crowd_size)
            factor = (MAX_LEAF_LOAD - load) / (MAX_LEAF_LOAD - BUSY_LOAD)
            share *= min(max(MIN_LEAF_FACTOR, factor), 1)
        has_reserve = state.duty.has_reserve(now_us)
        if not has_reserve:
            share = min(share, state.duty.share)
        is_recovered = state.duty.get_balance_us(now_us) > state.duty.burst_us // 2
        if not context.is_repeater and (is_recovered or not has_reserve):
            state.router.is_exhausted = not has_reserve
        self._reconciler.supplier.expire_history(now_us)
        self._ration.charge_airtime(0, now_us)
        self._ration.share, self._ration.burst_us = share, context.scale_delay_us(burst_s)

    @property
    def _rest_us(self) -> int:
        """Return the time until which frames wait unless they are urgent."""
        return max(self._ration.get_refill_us(), self._silence_us)

    def _count_relays(self, now_us: int) -> int:
        since_us = now_us - self._context.scale_delay_us(5 * RELAY_BEACON_INTERVAL_S)
        return sum(
            each.route is not None and each.route.is_relay and each.heard_us > since_us
            for each in self._state.neighbours.table.values()
        )

    def sample_load(self, now_us: int) -> None:
        """In a crowd, a leaf sends too seldom to notice congestion from its own attempts."""
        if self._state.publisher.report_delay_us:
            self._sample_us = now_us

    def note_write(self, now_us: int) -> None:
        self._written_us = now_us

    def note_content(self, frame: Frame, sender: Neighbour, now_us: int) -> None:
        state, content = self._state, frame.content
        self._reconciler.note_frame(frame, sender, now_us)
        if content.request is not None and content.request.server == frame.sender:
            self._reply_us = min(self._reply_us, self._reconciler.supplier.reply_us)
        if state.router.is_relay:
            return
        for record in content.records:  # As a relay, this node would continue from these.
            state.announcements.note_record(record)
        if sender.route is not None and sender.route.is_relay and content.items:
            end_us = now_us + self._context.draw_delay_us(HOLD_OFF_S, 2 * HOLD_OFF_S)
            limit_us = self._get_background_us() + self._context.scale_delay_us(MAX_HOLD_OFF_S)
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
            is_urgent = self._get_urgent_due_us() <= now_us
            window_s = 0.5 if is_urgent else RELAY_WINDOW_S if self._state.router.is_relay else 2.5
            self._backoff_us = now_us + self._context.draw_delay_us(0.1, window_s)
        elif self._idle_count + 1 < SENSE_COUNT:
            self._idle_count += 1
            self._context.effects.sense_carrier = self.is_sensing = True
        elif self._state.schedule is None and self._get_due_us() <= now_us:
            self._send_frame(now_us)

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

    def _get_due_us(self) -> int:
        state = self._state
        due_us = max(self._get_urgent_due_us(), state.duty.get_refill_us())
        if state.router.root is None:
            return due_us
        return min(due_us, self._reply_us, max(self._get_background_us(), self._hold_off_us))

    def _get_background_us(self) -> int:
        state = self._state
        batch_us = self._batch_us if state.router.is_relay else 0
        due_us = min(
            self._beacon_us,
            self._answer_us,
            max(state.publisher.get_due_us(), batch_us),
            max(self._reconciler.get_due_us(), batch_us - self._batch_interval_us // 3),
        )
        for task in state.backlog.list_tasks():
            if task.priority is Priority.REPAIR:
                due_us = min(due_us, task.due_us)
            elif is_receipt(task):
                due_us = min(due_us, max(self._get_receipt_due_us(task), batch_us))
            else:
                is_batched = task.item is None or task.send_count > 0
                due_us = min(due_us, max(task.due_us, batch_us * is_batched))
        return max(due_us, self._rest_us)

    def _get_receipt_due_us(self, task: Task) -> int:
        """Receipts and their queries wait for a pause in the repair of messages."""
        delay_us = self._context.scale_delay_us(RECEIPT_DELAY_S)
        calm_us = self._replicator.intake.backfill_heard_us + delay_us // 3
        return max(task.due_us, min(calm_us, task.since_us + delay_us))

    def _send_frame(self, now_us: int) -> None:
        state, router, publisher = self._state, self._state.router, self._state.publisher
        is_rested = now_us >= min(self._rest_us, self._starvation_us)
        if now_us >= self._reply_us:
            self._reply_us = NEVER_US
            is_rested |= self._ration.get_balance_us(now_us) > -self._ration.burst_us // 2
            has_reply = state.backlog.get_due_us() <= now_us
            if not (is_rested and has_reply) and self._get_due_us() > now_us:
                return
        has_own_data = publisher.get_due_us() <= now_us and (is_rested or publisher.is_urgent)
        own_tasks = state.backlog.list_unacknowledged_tasks()
        if all(task.due_us > now_us for task in own_tasks):
            own_tasks = []
        is_retry = (has_own_data and publisher.attempt_count > 0) or any(
            task.send_count and task.due_us <= now_us for task in own_tasks
        )
        # On a busy channel a further relay would only add collisions.
        if is_retry and router.parent and state.load.get_uplink_load(now_us) < FAILURE_LOAD:
            router.parent.failure_count += 1
        router.choose_parent(now_us)
        router.has_news = False
        header = Header(Role.OFFER, route=router.describe_route(now_us, is_score_steady=True))
        packer = Packer(state, state.backlog, header, FRAME_SIZE_BYTES, now_us)
        soon_us = now_us + self._context.scale_delay_us(1.5) * router.is_relay

        def is_due(task: Task) -> bool:
            due_us = self._get_receipt_due_us(task) if is_receipt(task) else task.due_us
            return due_us <= soon_us and not task.awaits_acknowledgement

        def is_urgent(task: Task) -> bool:
            return task.priority is Priority.URGENT and is_due(task)

        packer.add_items(lambda task: unblocks_neighbour(task) and is_due(task))
        self._add_own_entries(packer, own_tasks)
        packer.add_items(is_urgent)
        if has_own_data:
            packer.add_own_record()
        packer.add_rows(is_urgent)
        if is_rested:
            self._add_background(packer, is_due, now_us)
            self._starvation_us = now_us + self._get_starvation_timeout_us()
        if router.is_relay:
            self._add_liveness(packer, now_us)
            limit_bytes = max(packer.max_size_bytes, packer.size_bytes) + DIGESTS_SIZE_BYTES
            packer.max_size_bytes = min(MAX_FRAME_SIZE_BYTES, limit_bytes)
            packer.add_digests([Topic.HEADS])
        self._transmit_frame(packer, now_us)
        for task in own_tasks[1:]:
            task.due_us = own_tasks[0].due_us
        drop_redundant_tasks(state, now_us)

    def _get_starvation_timeout_us(self) -> int:
        return max(
            self._context.scale_delay_us(STARVATION_TIMEOUT_S),
            2 * self._state.publisher.report_delay_us,
        )

    @staticmethod
    def _add_own_entries(packer: Packer, tasks: list[Task]) -> None:
        """Go-back-N: no neighbour gets an entry without the unacknowledged ones before it."""
        is_probing = bool(tasks) and tasks[0].send_count >= PROBE_SEND_COUNT
        for task in tasks[:PROBE_ENTRY_COUNT] if is_probing else tasks:
            item_count = len(packer.content.items)
            packer.add_items(partial(is_, task))
            if len(packer.content.items) == item_count:
                return

    def _add_background(self, packer: Packer, is_due: TaskFilter, now_us: int) -> None:
        backlog = self._state.backlog

        def is_unsent(task: Task) -> bool:
            return is_due(task) and not task.send_count

        if (request := self._reconciler.build_request(self._batch_interval_us, now_us)) is not None:
            size_bytes = packer.size_bytes
            packer.add_fields(can_overflow=True, request=request)
            packer.max_size_bytes += min(packer.size_bytes - size_bytes, FRAME_SIZE_BYTES // 3)
        if self._are_rows_starved:
            packer.add_rows(is_unsent)
        packer.add_items(
            lambda task: task.priority is Priority.NORMAL and is_due(task) and not is_receipt(task)
        )
        if packer.content.items:
            packer.max_size_bytes += FRAME_SIZE_BYTES // 4
        reserve_bytes = FRAME_SIZE_BYTES // 3 * bool(backlog.count_unsent_rows())
        packer.max_size_bytes -= reserve_bytes
        packer.add_items(lambda task: is_due(task) and not is_receipt(task))
        packer.add_items(is_due)
        packer.max_size_bytes += reserve_bytes
        packer.add_rows(is_unsent)
        self._are_rows_starved = bool(packer.content.items) and not (
            self._are_rows_starved or packer.content.records
        )
        packer.add_rows(is_due)

    def _add_liveness(self, packer: Packer, now_us: int) -> None:
        """Where rows are slow, ranges of addresses keep their owners alive for a few bytes."""
        state, rng = self._state, self._context.rng
        if now_us < self._liveness_us or not state.publisher.report_delay_us:
            return
        since_us = now_us - rng.choice(LIVENESS_AGES_S) * SECOND_US
        addresses = [
            record.row.address
            for record in state.replica.known_records
            if state.replica.heard_us[record.row.address] > since_us
        ]
        if not addresses:
            return
        liveness = self._replicator.liveness.describe_evidence(addresses, now_us)
        first = rng.randint(0, max(0, len(liveness.spans) - MAX_SPAN_COUNT))
        limit_bytes, packer.max_size_bytes = packer.max_size_bytes, MAX_FRAME_SIZE_BYTES
        if packer.add_fields(
            liveness=liveness._replace(spans=liveness.spans[first : first + MAX_SPAN_COUNT])
        ):
            self._liveness_us = now_us + LIVENESS_INTERVAL_US
        packer.max_size_bytes = limit_bytes

    def _transmit_frame(self, packer: Packer, now_us: int) -> None:
        state = self._state
        airtime_us = self._context.radio.airtime_us[packer.size_bytes]
        if (record := packer.content.own_record) is not None:
            state.publisher.note_sent(record, now_us + airtime_us + self._draw_row_timeout_us())
        if packer.content.records or now_us >= self._batch_us:
            interval_us = self._batch_interval_us * self._context.rng.uniform(0.6, 1.4)
            self._batch_us = now_us + airtime_us + int(interval_us)
        if (request := packer.content.request) is not None:
            self._reconciler.note_request_sent(request, now_us)
        self._reconciler.supplier.note_sent(packer.content, now_us)
        self._transmitter.transmit(
            packer.seal_frame(lambda task: airtime_us + self._draw_repeat_delay_us(task)), now_us
        )
        self._rest_after_frame(airtime_us, now_us)
        if state.router.is_relay and (packer.content.items or packer.content.records):
            follow_up_us = self._context.draw_delay_us(FOLLOW_UP_S, 1.5 * FOLLOW_UP_S)
            self._beacon_us = min(
                self._beacon_us, now_us + follow_up_us + self._batch_interval_us // 2
            )

    def _rest_after_frame(self, airtime_us: int, now_us: int) -> None:
        context, router = self._context, self._state.router
        end_us = now_us + airtime_us
        self.review_load(now_us)
        self._ration.charge_airtime(int(airtime_us * context.rng.uniform(0.8, 1.2)), now_us)
        # The next hop forwards now, and its receivers may be hidden from this node.
        self._backoff_us = end_us + context.draw_delay_us(0.3, 0.7)
        interval_us = router.get_beacon_interval_us()
        if router.is_relay:
            interval_us = context.scale_delay_us(
                RELAY_BEACON_INTERVAL_S + 2 * self._count_relays(now_us)
            )
        self._beacon_us = end_us + int(interval_us * context.rng.uniform(0.6, 1.1))
        self._answer_us = NEVER_US

    def _draw_row_timeout_us(self) -> int:
        publisher = self._state.publisher
        backoff = min(1 + publisher.attempt_count / 4, 4)
        timeout_us = self._context.draw_delay_us(4 * backoff, 7 * backoff)
        timeout_us += int(backoff * publisher.report_delay_us / 4 * self._context.rng.random())
        timeout_us += self._batch_interval_us
        return timeout_us // 2 if self._state.owner.row.is_ended else timeout_us

    def _draw_repeat_delay_us(self, task: Task) -> int:
        if task.priority is not Priority.URGENT:
            # The next relay's batch is the acknowledgement of a row.
            batch_us = self._batch_interval_us // 2 if task.item is None else 0
            return self._context.draw_delay_us(3, 6) + batch_us
        backoff = min(max(1, task.send_count - FLAT_COUNT), 12)
        return self._context.draw_delay_us(RETRY_S * backoff, RETRY_MAX_S * backoff)
