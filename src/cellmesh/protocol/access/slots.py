"""What a node sends in the shared slots of a round: requests, reports, messages and replies."""

import bisect
import math
from collections.abc import Callable
from functools import partial

from cellmesh.protocol.access.flooding import BlockFlooding
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.replication.custody import is_urgent
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.pace import GUARD_US
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import (
    MAX_FRAME_SIZE_BYTES,
    MESSAGE_SLOT_COUNT,
    Entry,
    Schedule,
)

MESSAGE_FRAME_OVERHEAD_BYTES = 13
MAX_MESSAGE_FRAME_SIZE_BYTES = 110  # Unless one message alone is larger.
MAX_SLOT_OFFER_SIZE_BYTES = 44  # Two slots.
UNPOLLED_ROUND_COUNT = 20  # After this many rounds without a poll, a repeater uses the slots.
MAX_POWER_REDUCTION_DB = 40
MIN_REQUEST_PROBABILITY = 0.25
MIN_WIDE_PROBABILITY = 0.08
POLL_WAIT_US = 100 * SECOND_US


class SlotSender:
    def __init__(
        self,
        replicator: Replicator,
        transmitter: Transmitter,
        flooding: BlockFlooding,
        add_action: Callable[[int, Callable[[int], object]], None],
    ) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._options = self._context.options
        self._pace = replicator.state.pace
        self._transmitter = transmitter
        self._flooding = flooding
        self._add_action = add_action
        self._unpolled_round_count = 0
        self._has_wide_frame = False  # For the message slots, in a round without wide slots.

    def plan_round(self, schedule: Schedule, start_us: int) -> None:
        slot_us = self._pace.slot_us
        message_us = start_us + schedule.message_slot * slot_us
        gather_us = message_us + MESSAGE_SLOT_COUNT * slot_us
        self._unpolled_round_count += 1
        self._has_wide_frame = False
        is_repair_round = schedule.is_polled and self._pace.get_repair_countdown(start_us) == 0
        repair_slot_count = schedule.repair_slot_count if is_repair_round else 0
        if not self._state.is_sequencer and (schedule.is_polled or not self._context.is_repeater):
            self._plan_request(start_us, is_repair_round or not schedule.is_polled)
            self._plan_report(schedule, repair_slot_count, start_us)
            self._add_action(message_us, self._plan_messages)
            if self._measure_messages(message_us) > MAX_SLOT_OFFER_SIZE_BYTES:
                self._plan_long_message(start_us, gather_us)
        if repair_slot_count:
            end_us = start_us + (1 + repair_slot_count) * slot_us
            self._add_action(start_us + slot_us, partial(self._send_reply, end_us, False))
        if schedule.is_polled and not self._context.is_repeater:
            end_us = start_us + schedule.gather_end_slot * slot_us
            self._add_action(message_us, partial(self._plan_late_reply, gather_us, end_us))

    def plan_poll(self, time_us: int, size_bytes: int) -> None:
        self._unpolled_round_count = 0
        self._add_action(time_us, partial(self._answer_poll, size_bytes))

    def _answer_poll(self, size_bytes: int, now_us: int) -> None:
        state = self._state
        # The slot is reserved anyway, so the own row goes early rather than in a shared slot.
        has_own_row = state.publisher.get_due_us() <= now_us + 10 * self._pace.block_interval_us
        offer = self._replicator.uplink.build_offer(
            now_us, size_bytes, has_own_row=has_own_row, is_poll_answer=True
        )
        self._transmitter.transmit(offer, now_us)

    def _is_next_block_due(self, now_us: int) -> bool:
        log, interval_us = self._state.follower.log, self._pace.block_interval_us
        if self._pace.is_polled:
            interval_us = interval_us * (7 if self._flooding.is_dependent else 3) // 4
        return log is not None and now_us - log.newest_arrival_us > interval_us

    def _plan_request(self, start_us: int, is_repair_round: bool) -> None:
        requester = self._replicator.requester
        is_due = min(requester.get_need_us(), self._flooding.renewal_us) <= start_us
        if not (is_due or self._is_next_block_due(start_us)):
            return
        server = requester.choose_server(start_us)
        if server is None or not (is_repair_round or self._can_overlap(server)):
            return
        # Neighbours that fail together would keep colliding, so each skips more and more rounds.
        failure_count = requester.failure_count + requester.is_awaiting
        probability = max(MIN_REQUEST_PROBABILITY, self._options.request_backoff**failure_count)
        if (
            start_us - requester.stream_us < self._pace.block_interval_us
            and not self._is_next_block_due(start_us)
        ):
            probability = self._options.stream_request_probability
        if self._context.rng.random() < probability:
            self._add_action(start_us, self._send_request)

    def _send_request(self, now_us: int) -> None:
        requester, flooding = self._replicator.requester, self._flooding
        lessor = flooding.take_renewal()
        request = requester.build_request(
            now_us,
            is_next_block_due=self._is_next_block_due(now_us),
            requests_lease=flooding.is_dependent,
            server=None if requester.is_awaiting else lessor,
        )
        self._transmitter.transmit(request, now_us)

    def _plan_report(self, schedule: Schedule, repair_slot_count: int, start_us: int) -> None:
        """Frames start together: a receiver that has locked on one misses all that start later."""
        state, slot_us, rng = self._state, self._pace.slot_us, self._context.rng
        wide_slot_count = min(
            schedule.wide_slot_count, (schedule.message_slot - 2 - repair_slot_count) // 2
        )
        first_wide_slot = schedule.message_slot - 2 * wide_slot_count
        message_us = start_us + schedule.message_slot * slot_us
        own_due_us, background_due_us = self._get_own_due_us(), self._get_background_due_us()
        if background_due_us > message_us and self._can_report():
            slot = rng.randrange(1, first_wide_slot)
            if (
                slot <= repair_slot_count
                and state.publisher.report_delay_us < self._pace.block_interval_us
            ):
                slot = rng.randrange(1 + repair_slot_count, first_wide_slot)
            if slot > repair_slot_count and own_due_us <= start_us + slot * slot_us:
                self._add_action(start_us + slot * slot_us, self._send_report)
        elif min(own_due_us, background_due_us) <= message_us:
            # Wide slots are few, and the sequencer cannot see them collapse.
            attempt_count = state.publisher.attempt_count if own_due_us <= message_us else 0
            if rng.random() > max(MIN_WIDE_PROBABILITY, self._options.wide_backoff**attempt_count):
                return
            if schedule.wide_slot_count:
                if (index := rng.randrange(schedule.wide_slot_count)) < wide_slot_count:
                    self._add_action(
                        start_us + (first_wide_slot + 2 * index) * slot_us, self._send_wide_frame
                    )
            else:
                is_known = state.publisher.base_row is not None
                self._has_wide_frame = (
                    is_known and attempt_count < 2 and not self._has_failed_items()
                )

    def _has_failed_items(self) -> bool:
        custody = self._state.custody
        return bool(custody.rows) or any(
            task.attempt_count > 1 or task.is_forced for task in custody.items.values()
        )

    def _get_own_due_us(self) -> int:
        """A repeater's row normally goes with its next poll."""
        publisher = self._state.publisher
        is_waiting = self._context.is_repeater and not publisher.is_urgent
        return publisher.get_due_us() + is_waiting * POLL_WAIT_US

    def _can_report(self) -> bool:
        """Return whether the own row fits a report, and a collector is likely to hear it."""
        state, publisher = self._state, self._state.publisher
        _, parent = state.neighbours.get_route(self._pace.anchor_us)
        is_collected = state.neighbours.repeater_count > 0 or (
            parent is not None and parent.rank == 0
        )
        is_failing = (
            publisher.attempt_count >= self._options.report_attempt_count
            and publisher.attempt_count % 4 == 0
        )
        return (
            is_collected
            and not is_failing
            and publisher.base_row is not None
            and not publisher.is_urgent
        )

    @property
    def _is_collector(self) -> bool:
        """A repeater that polls reach hands in others' rows and items when it is polled."""
        _, parent = self._state.neighbours.get_route(self._pace.anchor_us)
        is_near = parent is not None and parent.rank == 0
        return self._context.is_repeater and (
            is_near or self._unpolled_round_count < UNPOLLED_ROUND_COUNT
        )

    def _get_background_due_us(self) -> int:
        """In a deep mesh a forwarder sends others' rows and items in the open part of the round."""
        custody = self._state.custody
        if self._is_collector:
            return NEVER_US
        tasks = [task for item, task in custody.items.items() if not is_urgent(item, task)]
        if self._pace.is_polled:
            tasks += custody.rows.values()
        return min((task.due_us for task in tasks), default=NEVER_US)

    def _send_report(self, now_us: int) -> None:
        if self._state.publisher.get_due_us() <= now_us:
            self._transmitter.transmit(self._replicator.uplink.build_report(now_us), now_us)

    def _send_wide_frame(self, now_us: int) -> None:
        has_own_row = self._state.publisher.get_due_us() <= now_us + SECOND_US
        for size_bytes in (MAX_SLOT_OFFER_SIZE_BYTES, MAX_FRAME_SIZE_BYTES):
            offer = self._replicator.uplink.build_offer(
                now_us,
                size_bytes,
                has_own_row=has_own_row,
                has_entries=False,
                has_background=not self._is_collector,
            )
            if self._transmitter.transmit(offer, now_us):
                return

    def _measure_messages(self, due_by_us: int) -> int:
        """Return the size of a frame with the messages that are due, or 0."""
        size_bytes = 0
        for item, task in self._state.custody.items.items():
            if isinstance(item, Entry) and is_urgent(item, task) and task.due_us <= due_by_us:
                if self._is_collector and not task.is_own:
                    continue
                entry_size_bytes = len(item.body or b"") + (4 if task.is_own else 10)
                if size_bytes and size_bytes + entry_size_bytes > MAX_MESSAGE_FRAME_SIZE_BYTES:
                    break
                size_bytes += entry_size_bytes
        return size_bytes and min(size_bytes + MESSAGE_FRAME_OVERHEAD_BYTES, MAX_FRAME_SIZE_BYTES)

    def plan_new_message(self, now_us: int) -> None:
        """Let a long message that was written after the round began start early enough."""
        schedule = self._pace.schedule
        if schedule is not None and not self._state.is_sequencer:
            start_us = self._pace.get_round_start_us(now_us)
            end_us = start_us + (schedule.message_slot + MESSAGE_SLOT_COUNT) * self._pace.slot_us
            if self._measure_messages(now_us) > MAX_SLOT_OFFER_SIZE_BYTES:
                self._plan_long_message(now_us, end_us)

    def _plan_long_message(self, now_us: int, end_us: int) -> None:
        size_bytes = self._measure_messages(end_us)
        time_us = end_us - self._context.radio.airtime_us[size_bytes] - GUARD_US
        if time_us >= now_us:
            self._add_action(time_us, partial(self._send_messages, size_bytes))

    def _plan_messages(self, now_us: int) -> None:
        """Messages end with the message slots, so that a long one overlaps reports, not polls."""
        if self._measure_messages(now_us + SECOND_US):
            self._send_messages(MAX_SLOT_OFFER_SIZE_BYTES, now_us)
        elif self._has_wide_frame:
            self._send_wide_frame(now_us)

    def _send_messages(self, size_bytes: int, now_us: int) -> None:
        limits_bytes = [size_bytes]
        if size_bytes > MAX_SLOT_OFFER_SIZE_BYTES:
            limits_bytes.append(MAX_FRAME_SIZE_BYTES)
        for limit_bytes in limits_bytes:
            offer = self._replicator.uplink.build_offer(
                now_us,
                limit_bytes,
                has_own_row=self._state.owner.row.is_ended,
                has_background=False,
            )
            if self._transmitter.transmit(offer, now_us):
                return

    def _plan_late_reply(self, start_us: int, end_us: int, now_us: int) -> None:
        if self._replicator.server.jobs:
            self._add_action(start_us, partial(self._send_reply, end_us, True))

    def _send_reply(self, end_us: int, is_overlapped: bool, now_us: int) -> None:
        """An overlapped reply shares the air with the polls, and must be faint at the sequencer."""
        server, airtime_us = self._replicator.server, self._context.radio.airtime_us
        server.drop_expired_jobs(now_us)
        jobs = [job for job in server.jobs if job.due_us <= now_us + 2 * self._pace.slot_us]
        if not jobs:
            return
        job = min(jobs, key=lambda job: (job.request.has_more, job.due_us))
        reduction_db = 0
        if is_overlapped:
            margin_db = min(
                each.margin_db for each in jobs if each.request.start == job.request.start
            )
            surplus_db = margin_db - self._options.radio_target_db
            needed_db = self.get_sequencer_margin_db() - self._options.harmless_db
            reduction_db = int(min(max(surplus_db, needed_db, 0), MAX_POWER_REDUCTION_DB))
            if needed_db > 0 and margin_db - reduction_db < self._options.min_overlap_db:
                return
        size_bytes = bisect.bisect_right(airtime_us, end_us - now_us - GUARD_US) - 1
        if is_overlapped and size_bytes < server.measure_reply(job):
            return
        self._transmitter.transmit(
            server.build_reply(job, now_us, size_bytes, reduction_db), now_us
        )

    def _can_overlap(self, server: Neighbour) -> bool:
        """Predict whether `server` can answer during the polls; it hears much the same nodes."""
        reduction_db = max(0, self.get_sequencer_margin_db() - self._options.harmless_db)
        return not (server.is_repeater or self._context.is_repeater) and (
            server.margin_db - reduction_db >= self._options.min_overlap_db
        )

    def get_sequencer_margin_db(self) -> float:
        """Return the margin with which the sequencer hears this node at full power."""
        log, neighbours = self._state.follower.log, self._state.neighbours
        sequencer = None if log is None else neighbours.table.get(log.newest_header.sequencer)
        return -math.inf if sequencer is None else neighbours.get_two_way_margin_db(sequencer)
