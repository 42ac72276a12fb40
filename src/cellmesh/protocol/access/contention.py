"""Carrier sense with backoff: for small or deep meshes, and wherever rounds do not reach."""

from collections.abc import Callable

from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.pace import CONTENTION_BLOCK_INTERVAL_US
from cellmesh.protocol.replication.replicator import MAX_BLOCK_SIZE_BYTES, Replicator
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, BlockFrame, BlockRole, Entry

# Each sense misses a busy channel with a probability near 0.1, so several are needed.
SENSE_COUNT = 3
PROMPT_WINDOW_S = 0.5  # Frames with a backoff window up to this skip the first backoff.
MIN_ROW_BLOCK_INTERVAL_US = 5 * SECOND_US
# A reader that missed a block with a message learns of it from the next one.
FOLLOW_UP_INTERVAL_US = 3 * SECOND_US
PROBE_DELAY_US = CONTENTION_BLOCK_INTERVAL_US + 4 * SECOND_US
DEPENDENT_BLOCK_COUNT = 3  # After this many blocks that nobody flooded to it, a node takes a lease.
MIN_REPORT_MARGIN_DB = 4
UNSOLICITED_ROLES = (
    BlockRole.ORIGINAL,
    BlockRole.FIRST_PASS,
    BlockRole.SECOND_PASS,
    BlockRole.FLOOD,
)

# When a frame is due, the longest backoff after a busy channel, and how to build the frame.
Activity = tuple[int, float, Callable[[int], Transmission | None]]


class ContentionAccess:
    reaction_delay_us = 20_000

    def __init__(self, replicator: Replicator, transmitter: Transmitter) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._backoff_end_us = 0
        self._remaining_sense_count = 0
        self._is_backing_off = False
        self._is_follow_up_due = False
        self._last_block_airtime_us = 0
        self._request_hold_us = 0
        self._dependent_count = 0
        self._renewal: tuple[int, Neighbour] | None = None

    def get_deadline_us(self, now_us: int) -> int:
        if self._remaining_sense_count:
            return NEVER_US
        due_us = min(activity[0] for activity in self._list_activities())
        return max(due_us, self._backoff_end_us, self._transmitter.idle_us)

    def handle_timer(self, now_us: int) -> None:
        self._replicator.server.drop_expired_jobs(now_us)
        if self.get_deadline_us(now_us) > now_us:
            return
        window_s = min(each[1] for each in self._list_activities() if each[0] <= now_us)
        if window_s > PROMPT_WINDOW_S and not self._is_backing_off:
            # One frame can make many nodes due at the same instant.
            self._is_backing_off = True
            self._backoff_end_us = now_us + self._context.draw_delay_us(0, window_s / 2)
        else:
            self._remaining_sense_count = SENSE_COUNT
            self._context.effects.sense_carrier = True

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        due_activities = [each for each in self._list_activities() if each[0] <= now_us]
        self._remaining_sense_count -= 1
        self._is_backing_off = is_busy
        if is_busy or not due_activities:
            self._remaining_sense_count = 0
            window_s = min((activity[1] for activity in due_activities), default=0.1)
            self._backoff_end_us = now_us + self._context.draw_delay_us(window_s / 8, window_s)
        elif self._remaining_sense_count:
            self._context.effects.sense_carrier = True
        elif any(
            self._transmitter.transmit(build(now_us), now_us) for _, _, build in due_activities
        ):
            pause_us = self._context.draw_delay_us(0.1, 0.8)
            self._backoff_end_us = self._transmitter.idle_us + pause_us
        else:
            self._backoff_end_us = now_us + self._context.draw_delay_us(0.5, 1.5)

    def cancel_carrier_sense(self) -> None:
        self._remaining_sense_count = 0

    def note_block_frame(
        self, frame: BlockFrame, sender: Neighbour, is_new: bool, now_us: int
    ) -> None:
        state, header = self._state, frame.block.header
        log = state.follower.log
        is_newest = log is not None and header.id.number == log.newest_number
        if frame.role in UNSOLICITED_ROLES:
            self._dependent_count = 0
        elif is_new and is_newest:
            self._dependent_count += 1
        if frame.role is BlockRole.LEASE:
            self._renewal = None
        elif frame.role is BlockRole.EXPIRING_LEASE and is_new and self._is_dependent:
            delay_us = self._context.draw_delay_us(1, 5 + len(state.neighbours.table))
            self._renewal = self._renewal or (now_us + delay_us, sender)
        if is_new:
            crowd_s = 0.5 if frame.role is BlockRole.REPLY else 1 + len(state.neighbours.table) / 16
            self._request_hold_us = now_us + self._context.draw_delay_us(0.6, 0.6 + crowd_s)
            if is_newest:
                self._schedule_relay(frame, sender, now_us)

    @property
    def _is_dependent(self) -> bool:
        return self._dependent_count >= DEPENDENT_BLOCK_COUNT

    def _schedule_relay(self, frame: BlockFrame, sender: Neighbour, now_us: int) -> None:
        state, server = self._state, self._replicator.server
        block_id, neighbours = frame.block.header.id, state.neighbours
        if (role := server.get_lease_role(now_us)) is not None:
            due_us = now_us + self._context.draw_delay_us(0.03, 0.4)
            server.schedule_block(block_id, role, due_us, -1, now_us)
        elif frame.role is not BlockRole.REPLY and state.duty.has_reserve(now_us):
            # Weak, and so distant, receivers go first: they reach the most new nodes.
            nearness = min(max(sender.margin_db, 0), 40) / 40
            if self._context.is_repeater:
                window_s = 0.2 + 0.06 * neighbours.repeater_count
            elif not neighbours.repeater_count:
                window_s = 0.4 + 0.08 * len(neighbours.table)
            else:
                return
            delay_us = self._context.draw_delay_us(nearness * window_s / 2, window_s)
            overheard_limit = 2 if self._context.is_repeater else 1
            server.schedule_block(
                block_id, BlockRole.FLOOD, now_us + delay_us, overheard_limit, now_us
            )

    def _list_activities(self) -> list[Activity]:
        """Return what the node may transmit, in order of priority."""
        state, replicator = self._state, self._replicator
        crowd_s = 1.5 + len(state.neighbours.table) / 12
        reply_us = min((job.due_us for job in replicator.server.jobs), default=NEVER_US)
        activities: list[Activity] = [(reply_us, 0.5, self._build_reply)]
        if replicator.sequencer.is_active:
            return [(self._get_block_due_us(), 0.15, self._build_block), *activities]
        activities.append((replicator.sequencer.get_takeover_us(), 1.0, self._build_block))
        if state.follower.log is not None:
            offer_us = min(state.custody.get_due_us(), state.publisher.get_due_us())
            activities[:0] = [(state.custody.get_entry_due_us(), 0.4, self._build_offer)]
            activities.append((self._get_request_due_us(), crowd_s / 2, self._build_request))
            activities.append((offer_us, crowd_s, self._build_offer))
        return activities

    def _get_block_due_us(self) -> int:
        state, last_us = self._state, self._replicator.sequencer.last_block_us
        # Relays need the channel for as long as the block took, several times over.
        relay_time_us = self._last_block_airtime_us * (2 + min(state.neighbours.repeater_count, 3))
        due_us = last_us + CONTENTION_BLOCK_INTERVAL_US - 2 * SECOND_US
        if self._is_follow_up_due:
            due_us = last_us + max(FOLLOW_UP_INTERVAL_US, relay_time_us)
        pacing_us = int(self._last_block_airtime_us / state.duty.duty_cycle)
        background_us = min(state.custody.get_due_us(), state.publisher.get_due_us())
        background_us = max(background_us, last_us + max(MIN_ROW_BLOCK_INTERVAL_US, pacing_us))
        entry_us = max(state.custody.get_entry_due_us(), last_us + relay_time_us)
        return min(due_us, background_us, entry_us)

    def _build_block(self, now_us: int) -> Transmission | None:
        replicator, sequencer = self._replicator, self._replicator.sequencer
        was_active, interval_us = sequencer.is_active, now_us - sequencer.last_block_us
        log = replicator.extend_log(now_us, MAX_BLOCK_SIZE_BYTES)
        if was_active:
            sequencer.adapt_report_delay(self._context.options.contention_row_rate, interval_us)
        items = log.get_block(log.newest_number).batch.items
        self._is_follow_up_due = not was_active or any(isinstance(item, Entry) for item in items)
        transmission = replicator.server.build_block_frame(
            log, log.newest_number, BlockRole.ORIGINAL, now_us
        )
        assert transmission is not None
        self._last_block_airtime_us = self._context.radio.airtime_us[len(transmission.payload)]
        return transmission

    def _build_reply(self, now_us: int) -> Transmission | None:
        server = self._replicator.server
        job = min(server.jobs, key=lambda job: job.due_us)
        return server.build_reply(job, now_us, MAX_FRAME_SIZE_BYTES)

    def _build_offer(self, now_us: int) -> Transmission | None:
        state, uplink = self._state, self._replicator.uplink
        has_own_row = state.publisher.get_due_us() <= now_us
        _, parent = state.neighbours.get_route(now_us)
        if (
            has_own_row
            and state.custody.get_due_us() > now_us
            and state.publisher.attempt_count < 2
            and state.neighbours.repeater_count > 0
            and not self._context.is_repeater
            and parent is not None
            and parent.rank == 0
            and state.neighbours.get_two_way_margin_db(parent) >= MIN_REPORT_MARGIN_DB
            and (report := uplink.build_report(now_us))
        ):
            return report
        return uplink.build_offer(now_us, MAX_FRAME_SIZE_BYTES, has_own_row=has_own_row)

    def _get_probe_us(self) -> int:
        log = self._state.follower.log
        return NEVER_US if log is None else log.newest_arrival_us + PROBE_DELAY_US

    def _get_request_due_us(self) -> int:
        due_us = min(self._replicator.requester.get_need_us(), self._get_probe_us())
        if self._renewal is not None:
            due_us = min(due_us, self._renewal[0])
        return max(due_us, self._request_hold_us)

    def _build_request(self, now_us: int) -> Transmission | None:
        requester = self._replicator.requester
        renewal, self._renewal = self._renewal, None
        is_probe = self._get_probe_us() <= now_us
        transmission = requester.build_request(
            now_us,
            is_next_block_due=is_probe,
            requests_lease=self._is_dependent or renewal is not None,
            server=None if renewal is None or requester.failure_count else renewal[1],
        )
        backoff = min(1 + requester.failure_count, 6) * (1 + len(self._state.neighbours.table) / 60)
        self._request_hold_us = now_us + self._context.draw_delay_us(3 * backoff, 4.5 * backoff)
        return transmission
